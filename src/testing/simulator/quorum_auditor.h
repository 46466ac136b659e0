#pragma once

#include <cstdint>
#include <map>
#include <vector>

#include "coding/code.h"
#include "coordinator/engine/generator.h"
#include "model/model.h"
#include "protocol/device.pb.h"
#include "testing/faulty_device/transport_decorator.h"

namespace codedlm {

// Watches one engine's connections to the devices, and counts the correct shares of each LM head
// round by recomputing them. A result can be right without a quorum, so comparing tokens cannot
// show that the quorum rule is applied; this can.
class QuorumAuditor final : public TransportDecorator {
 public:
  // `head_shards` has the LM head's shard of each slot, and outlives this object.
  QuorumAuditor(Transport& inner, const Code& code, const ModelConfig& config,
                const std::vector<Bytes>& head_shards)
      : TransportDecorator(inner),
        code_(code),
        head_matrix_index_(config.GetMatrixCount() - 1),
        head_shards_(head_shards) {}

  void SetSlotRecords(const std::vector<SlotRecord>& records);
  // Call when the engine reports the tokens of one pass. Returns whether the pass has an LM head
  // stage, and whether that of each lane has a quorum of correct shares or digests for every row.
  bool ConsumeVerifiedPass();

  void SendFrame(uint32_t slot, Frame frame) override;

 private:
  struct HeadRound {
    proto::WeightRound::Part part = proto::WeightRound::WHOLE;
    SharedBytes input;
    SlotMask correct_slots = 0;
    bool has_had_quorum = false;
  };
  struct HeadStage {
    uint64_t stage = 0;
    std::map<uint64_t, HeadRound> rounds;  // By round id.
  };

  static bool IsStageVerified(const HeadStage& stage);
  // The exclusions may change between the acceptance of one half and of the other.
  void UpdateQuorum(HeadRound& round) const;
  void RecordRequest(const proto::RoundRequest& request, const SharedBytes& input);
  void OnFrame(uint32_t slot, Frame frame) override;

  const Code code_;
  const uint32_t head_matrix_index_;
  const std::vector<Bytes>& head_shards_;
  SlotMask excluded_slots_ = 0;
  uint64_t first_stage_ = 0;              // Of the current pass, in lane 0.
  std::map<uint32_t, HeadStage> stages_;  // By lane.
};

}  // namespace codedlm
