#pragma once

#include <cstdint>
#include <deque>
#include <optional>
#include <span>
#include <string>

#include "base/memory_damage.h"
#include "coordinator/engine/session.h"
#include "coordinator/rounds/accuser.h"
#include "model/model.h"

namespace codedlm::coordinator {

// Returns whether the session's job was intact, and repairs it.
bool VerifyJob(Session& session, DamageCounter& damage);

// Returns a writer that passes to `write_evidence` only the evidence that ConfirmEvidence accepts,
// so that damage to the state of a round excludes no device.
EvidenceWriter MakeConfirmingWriter(EvidenceWriter write_evidence, const model::ModelConfig& config,
                                    std::shared_ptr<DamageCounter> damage);

// Decides whether computed chunks may be committed, and whether this coordinator's memory is fit
// to own requests.
class IntegrityMonitor {
 public:
  // `damage` outlives this object.
  IntegrityMonitor(model::Model model, text::TextCodec codec, DamageCounter& damage)
      : model_(std::move(model)), codec_(std::move(codec)), damage_(damage) {}

  // Call before `chunks` are computed.
  void RecordStart(std::span<const SessionChunk> chunks) const;
  // Checks the long-lived state from which `chunks` were computed, and repairs it. Sets to 0 the
  // row_count of each chunk that must be discarded; its session can then run again. The model is
  // checked once per call, so pass all chunks that end together.
  void VerifyChunks(std::span<SessionChunk> chunks);

  void HandleTick();
  // Returns why another coordinator should have the requests, or an empty string.
  std::string DescribeImpairment() const;
  // Returns why no chunk passes its checks, or an empty string.
  std::string DescribePause() const;

 private:
  // Returns the epoch in which a chunk must have started, or nullopt if none is valid.
  std::optional<uint64_t> VerifyModel();
  bool VerifySampler(Session& session);

  model::Model model_;
  text::TextCodec codec_;
  DamageCounter& damage_;
  uint64_t tick_ = 0;
  uint64_t recorded_count_ = 0;
  std::deque<uint64_t> recent_damage_ticks_;
  uint64_t verified_epoch_ = model_.GetDamageEpoch();
  Status model_error_;
  uint64_t model_error_tick_ = 0;
  uint32_t model_error_count_ = 0;  // Consecutive.
};

}  // namespace codedlm::coordinator
