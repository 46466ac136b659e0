#pragma once

#include <cstdint>
#include <map>
#include <utility>
#include <vector>

#include "coding/code.h"
#include "coordinator/generator/device_records.h"

namespace codedlm::testing {

// One row of the LM head's input. It identifies the token that is sampled from the row's product.
using HeadInput = std::vector<int8_t>;

// Decides whether each of one engine's tokens had a quorum of correct shares. A result can be right
// without a quorum, so comparing tokens cannot show that the quorum rule is applied; this can. It
// knows no message format: HeadRoundTap reports the traffic to it.
class QuorumAuditor {
 public:
  struct RowKey {
    uint64_t round_id = 0;
    uint32_t row = 0;
    bool operator<(const RowKey& other) const {
      return std::pair(round_id, row) < std::pair(other.round_id, other.row);
    }
  };

  explicit QuorumAuditor(const coding::Code& code) : code_(code) {}

  void SetSlotRecords(const std::vector<coordinator::SlotRecord>& records);
  // Call at the start of each pass. A later stage discards the rows of the lane. Returns false for
  // an earlier stage.
  bool RecordStage(uint32_t lane, uint64_t stage);
  // Adds a row of an LM head round to the current stage of `lane`, unless it is known.
  void RecordInput(uint32_t lane, RowKey key, HeadInput input, uint32_t tile_count);
  // Returns null unless the row is in the current stage of a lane.
  const HeadInput* FindInput(RowKey key) const;
  // For a share or a digest of a row that FindInput finds.
  void RecordCorrectTile(RowKey key, uint32_t tile, uint32_t slot);

  // Call for each sampled token, with the input that the reference has for it. Returns whether a
  // row with that input, which no other token has used, has had a quorum in every tile.
  bool ConsumeVerifiedRow(const HeadInput& input);

 private:
  struct HeadRow {
    uint32_t lane = 0;
    HeadInput input;
    std::vector<coding::SlotMask> correct_slots;  // By tile.
    bool has_had_quorum = false;
    bool is_consumed = false;
  };

  void UpdateQuorum(HeadRow& row) const;

  const coding::Code code_;
  coding::SlotMask excluded_slots_ = 0;
  coding::SlotMask probation_slots_ = 0;
  std::map<uint32_t, uint64_t> stages_;  // By lane.
  std::map<RowKey, HeadRow> rows_;
};

}  // namespace codedlm::testing
