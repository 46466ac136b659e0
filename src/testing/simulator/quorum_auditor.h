#pragma once

#include <cstdint>
#include <map>
#include <vector>

#include "coding/code.h"
#include "coordinator/generator/generator.h"
#include "model/model.h"
#include "protocol/device.pb.h"
#include "testing/faulty_device/reply_format.h"
#include "testing/faulty_device/transport_decorator.h"

namespace codedlm::testing {

// Watches one engine's connections to the devices, and counts the correct shares of each LM head
// round by recomputing them. A result can be right without a quorum, so comparing tokens cannot
// show that the quorum rule is applied; this can.
class QuorumAuditor final : public TransportDecorator {
 public:
  // `head_shards` has the LM head's shard of each slot, and outlives this object.
  QuorumAuditor(Transport& inner, const coding::Code& code, const model::ModelConfig& config,
                const std::vector<Bytes>& head_shards)
      : TransportDecorator(inner),
        spec_{.config = config, .code = code},
        head_shards_(head_shards) {}

  void SetSlotRecords(const std::vector<coordinator::SlotRecord>& records);
  // Call when the engine reports tokens. Returns whether as many rows of the lanes' current LM head
  // rounds, not counted before, have had a quorum of correct shares or digests in every tile.
  bool ConsumeVerifiedRows(size_t token_count);

  void SendFrame(uint32_t slot, Frame frame) override;

 private:
  struct HeadRow {
    std::vector<int8_t> input;
    // By round id, since a stage can have several attempts, and then by tile.
    std::map<uint64_t, std::vector<coding::SlotMask>> correct_slots;
    bool has_had_quorum = false;
  };
  struct HeadStage {
    uint64_t stage = 0;
    ReplyFormat format;
    std::vector<HeadRow> rows;
  };

  void UpdateQuorum(HeadRow& row) const;
  void RecordRequest(const proto::RoundRequest& request, ByteView input);
  void RecordPiece(HeadStage& stage, uint64_t round_id, uint32_t slot, const PieceValues& piece);
  void OnFrame(uint32_t slot, Frame frame) override;

  const device::ServiceSpec spec_;
  const std::vector<Bytes>& head_shards_;
  coding::SlotMask excluded_slots_ = 0;
  std::map<uint32_t, HeadStage> stages_;  // By lane.
  size_t consumed_count_ = 0;             // Of the rows of stages_ that have had a quorum.
};

}  // namespace codedlm::testing
