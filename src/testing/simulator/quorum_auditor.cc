#include "testing/simulator/quorum_auditor.h"

#include <algorithm>
#include <utility>

#include "coding/packed_integers.h"
#include "coding/weight_shard.h"

namespace codedlm::testing {

void QuorumAuditor::SetSlotRecords(const std::vector<coordinator::SlotRecord>& records) {
  excluded_slots_ = 0;
  for (uint32_t slot = 0; slot < records.size(); ++slot) {
    if (records[slot].is_excluded) excluded_slots_ |= coding::MakeSlotMask(slot);
  }
  for (auto& [lane, stage] : stages_) {
    for (HeadRow& row : stage.rows) UpdateQuorum(row);
  }
}

bool QuorumAuditor::ConsumeVerifiedRows(size_t token_count) {
  size_t row_count = 0;
  for (const auto& [lane, stage] : stages_) {
    row_count += std::ranges::count(stage.rows, true, &HeadRow::has_had_quorum);
  }
  const bool is_verified = row_count >= consumed_count_ + token_count;
  consumed_count_ = std::min(row_count, consumed_count_ + token_count);
  return is_verified;
}

void QuorumAuditor::UpdateQuorum(HeadRow& row) const {
  // Written out, so that a defect in Code::GetQuorumSize cannot hide itself.
  const uint32_t max_faulty_count = spec_.code.GetMaxFaultyCount();
  const uint32_t quorum_size = spec_.code.GetDataShardCount() + max_faulty_count -
                               std::min(max_faulty_count, coding::CountSlots(excluded_slots_));
  for (const auto& [round_id, tiles] : row.correct_slots) {
    row.has_had_quorum |= std::ranges::all_of(tiles, [&](coding::SlotMask slots) {
      return coding::CountSlots(slots & ~excluded_slots_) >= quorum_size;
    });
  }
}

void QuorumAuditor::SendFrame(uint32_t slot, Frame frame) {
  proto::CoordinatorMessage message;
  CODEDLM_CHECK(message.ParseFromString(frame.header));
  if (message.round().has_weights()) RecordRequest(message.round(), *frame.payload);
  TransportDecorator::SendFrame(slot, std::move(frame));
}

void QuorumAuditor::RecordRequest(const proto::RoundRequest& request, ByteView input) {
  const auto known = stages_.find(request.lane());
  // A late wrong digest makes the engine ask for the share of an earlier round.
  if (known != stages_.end() && request.stage() < known->second.stage) return;
  // The lane has started another pass.
  if (known != stages_.end() && known->second.stage < request.stage()) {
    const size_t row_count = std::ranges::count(known->second.rows, true, &HeadRow::has_had_quorum);
    consumed_count_ -= std::min(consumed_count_, row_count);
    stages_.erase(known);
  }
  if (request.weights().matrix_index() != spec_.config.GetMatrixCount() - 1) return;
  HeadStage& stage =
      stages_
          .try_emplace(request.lane(),
                       HeadStage{request.stage(), ReplyFormat::Create(spec_, request).value(),
                                 std::vector<HeadRow>(request.weights().row_count())})
          .first->second;
  const size_t column_count = spec_.config.hidden_size;
  std::vector<int8_t> values(request.input_row_count() * column_count);
  CODEDLM_CHECK(coding::DecodeInputRows(input, column_count, values));
  for (uint32_t i = 0; i < request.input_row_count(); ++i) {
    HeadRow& row = stage.rows.at(request.first_input_row() + i);
    row.input.assign(&values[i * column_count], &values[i * column_count] + column_count);
    row.correct_slots.try_emplace(request.round_id(), stage.format.layout.GetTileCount(), 0);
  }
}

void QuorumAuditor::RecordPiece(HeadStage& stage, uint64_t round_id, uint32_t slot,
                                const PieceValues& piece) {
  HeadRow& row = stage.rows[piece.row];
  const auto tiles = row.correct_slots.find(round_id);
  if (tiles == row.correct_slots.end()) return;
  const coding::WeightShardView shard = *coding::WeightShardView::Parse(head_shards_[slot]);
  coding::ForEachSlot(piece.tiles.GetTiles(), [&](uint32_t tile) {
    const kernels::RowRange rows = stage.format.layout.GetRange(tile);
    const Bytes expected = coding::ComputeWeightShare(shard, row.input, rows);
    const bool is_correct =
        coding::HasSlot(piece.tiles.shares, tile)
            ? coding::PackIntegers(
                  std::span(piece.values).subspan(rows.first_row, rows.row_count)) == expected
            : coding::ReadPieceDigest(piece.bytes, piece.tiles, tile) ==
                  coding::ComputeShareDigest(expected);
    if (is_correct) tiles->second[tile] |= coding::MakeSlotMask(slot);
  });
  UpdateQuorum(row);
}

void QuorumAuditor::OnFrame(uint32_t slot, Frame frame) {
  proto::DeviceMessage message;
  const bool is_reply = message.ParseFromString(frame.header) && message.has_reply();
  const uint64_t round_id = message.reply().round_id();
  for (auto& [lane, stage] : stages_) {
    if (!is_reply || !stage.rows.front().correct_slots.contains(round_id)) continue;
    const auto pieces = stage.format.DecodeReply(message.reply(), *frame.payload);
    for (const PieceValues& piece : pieces.value_or(std::vector<PieceValues>())) {
      RecordPiece(stage, round_id, slot, piece);
    }
  }
  TransportDecorator::OnFrame(slot, std::move(frame));
}

}  // namespace codedlm::testing
