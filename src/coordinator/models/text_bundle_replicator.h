#pragma once

#include <functional>
#include <map>
#include <optional>
#include <set>

#include "base/event_loop.h"
#include "base/task_runner.h"
#include "base/transport.h"
#include "coordinator/models/model_exchange.pb.h"
#include "coordinator/models/model_library.h"

namespace codedlm::coordinator {

// Keeps the text bundle of each model that has retained answers on this coordinator's disk. It
// extracts a bundle from the local model file, or else copies it from another coordinator.
class TextBundleReplicator {
 public:
  using ProgressByPeer = std::map<uint32_t, proto::ModelProgress>;

  // `on_loaded` gets the model of each bundle that is on the disk.
  TextBundleReplicator(EventLoop& loop, Transport& peers, TaskRunner& disk,
                       const ModelLibrary& library, std::function<void(SharedModel)> on_loaded);

  // Blocks; call it before the loop runs. The bundle of `current_digest` is extracted again.
  void LoadBundles(const Digest& current_digest);
  // Call periodically. `list_used_digests` is called only if this coordinator lacks the bundle of
  // one of its `readable_models`, or of a peer's.
  void RunTick(const std::map<Digest, SharedModel>& readable_models, const ProgressByPeer& progress,
               const std::function<std::set<Digest>()>& list_used_digests);
  void DeleteBundles(const std::set<Digest>& kept_digests);
  void HandleMessage(uint32_t peer_id, const proto::ModelMessage& message,
                     const SharedBytes& payload);

 private:
  struct Transfer {
    Digest digest{};
    uint32_t source_id = 0;
    Bytes content;
  };

  void ExtractBundle(const Digest& digest, SharedModel known_model,
                     std::optional<uint32_t> source_id);
  void RequestFragment();
  void SendFragment(uint32_t peer_id, const proto::ModelFragment& request);
  void AppendFragment(uint32_t peer_id, const proto::ModelFragment& fragment,
                      const SharedBytes& payload);
  void FinishAttempt(const Digest& digest, const Result<SharedModel>& model);

  EventLoop& loop_;
  Transport& peers_;
  TaskRunner& disk_;
  const ModelLibrary& library_;
  std::function<void(SharedModel)> on_loaded_;
  std::set<Digest> stored_digests_;
  std::map<Digest, uint32_t> attempt_counts_;  // Selects the next bundle, and its source.
  std::optional<Transfer> transfer_;
  bool is_writing_ = false;
  TimePoint next_attempt_time_;
  CallbackGuard guard_;
};

}  // namespace codedlm::coordinator
