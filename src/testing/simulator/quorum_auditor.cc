#include "testing/simulator/quorum_auditor.h"

#include <algorithm>
#include <utility>

namespace codedlm::testing {

void QuorumAuditor::SetSlotRecords(const std::vector<coordinator::SlotRecord>& records) {
  excluded_slots_ = probation_slots_ = 0;
  for (uint32_t slot = 0; slot < records.size(); ++slot) {
    if (records[slot].is_excluded) {
      excluded_slots_ |= coding::MakeSlotMask(slot);
    } else if (records[slot].is_on_probation) {
      probation_slots_ |= coding::MakeSlotMask(slot);
    }
  }
  for (auto& [key, row] : rows_) UpdateQuorum(row);
}

bool QuorumAuditor::RecordStage(uint32_t lane, uint64_t stage) {
  uint64_t& current_stage = stages_[lane];
  if (stage > current_stage) {
    current_stage = stage;
    std::erase_if(rows_, [lane](const auto& entry) { return entry.second.lane == lane; });
  }
  return stage == current_stage;
}

void QuorumAuditor::RecordInput(uint32_t lane, RowKey key, HeadInput input, uint32_t tile_count) {
  rows_.try_emplace(key,
                    HeadRow{lane, std::move(input), std::vector<coding::SlotMask>(tile_count)});
}

const HeadInput* QuorumAuditor::FindInput(RowKey key) const {
  const auto position = rows_.find(key);
  return position == rows_.end() ? nullptr : &position->second.input;
}

void QuorumAuditor::RecordCorrectTile(RowKey key, uint32_t tile, uint32_t slot) {
  HeadRow& row = rows_.at(key);
  row.correct_slots.at(tile) |= coding::MakeSlotMask(slot);
  UpdateQuorum(row);
}

bool QuorumAuditor::ConsumeVerifiedRow(const HeadInput& input) {
  for (auto& [key, row] : rows_) {
    bool is_own_row = row.input == input;
    if (is_own_row && row.has_had_quorum && !std::exchange(row.is_consumed, true)) return true;
  }
  return false;
}

void QuorumAuditor::UpdateQuorum(HeadRow& row) const {
  // Written out, so that a defect in Code::GetQuorumSize cannot hide itself.
  const uint32_t max_faulty_count = code_.GetMaxFaultyCount();
  const auto has_quorum_without = [&](coding::SlotMask ignored_slots, uint32_t liar_count) {
    return std::ranges::all_of(row.correct_slots, [&](coding::SlotMask slots) {
      return coding::CountSlots(slots & ~ignored_slots) >= code_.GetDataShardCount() + liar_count;
    });
  };
  const coding::SlotMask convicted_slots = excluded_slots_ | probation_slots_;
  row.has_had_quorum |= has_quorum_without(
      convicted_slots,
      max_faulty_count - std::min(max_faulty_count, coding::CountSlots(convicted_slots)));
  // Devices on probation count only if there are more than f, and then no exclusion lowers the
  // quorum.
  if (coding::CountSlots(probation_slots_) > max_faulty_count)
    row.has_had_quorum |= has_quorum_without(excluded_slots_, max_faulty_count);
}

}  // namespace codedlm::testing
