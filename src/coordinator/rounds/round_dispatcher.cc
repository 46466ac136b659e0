#include "coordinator/rounds/round_dispatcher.h"

#include <algorithm>
#include <cmath>

namespace codedlm::coordinator {
namespace {

using Seconds = std::chrono::duration<double>;

// Without a link limit, deadlines are set as on such a link.
constexpr uint32_t kNominalMbitPerSecond = 1000;
// Packet headers, and the parity shares' longer values.
constexpr double kReplyOverheadFactor = 1.1;

// journal/streamed-rounds.md has the measurements behind these values.
constexpr Seconds kMinLastFrameTime{400e-6};
constexpr double kFrameGrowthFactor = 1.5;
// What one more device costs a round, for each row.
constexpr Seconds kDeviceCostPerRow{15e-6};
// A device that computes for this part of the reply time does not delay the round.
constexpr double kFreeComputeFraction = 0.5;
// A receipt can wait behind other replies, in the device's socket and in the switch.
constexpr Duration kReceiptTolerance = std::chrono::milliseconds(5);

uint32_t CountInputRows(const Round& round) {
  const kernels::RowRange last = round.groups[round.input_group_count - 1].rows;
  return last.first_row + last.row_count;
}

}  // namespace

coding::SlotMask RoundDispatcher::GetEligibleSlots(const Round& round) const {
  return round.spec.candidate_slots &
         (round.spec.request.has_weights() ? devices_.GetReadySlots() : devices_.GetUsableSlots());
}

Duration RoundDispatcher::GetReplyTime(const Round& round) const {
  const uint32_t rate =
      tuning_.link_mbit_per_s > 0 ? tuning_.link_mbit_per_s : kNominalMbitPerSecond;
  return Duration(round.spec.reply_bytes * 8000 / rate);
}

LagTolerance RoundDispatcher::ComputeLagTolerance(const Round& round) const {
  const Duration time = GetReplyTime(round);
  const Duration frame_period =
      std::min(time / 3, std::max<Duration>(time / round.row_count, std::chrono::milliseconds(1)));
  const Duration lag = timings_.GetLagTolerance();
  if (!round.spec.request.needs_receipt()) return {lag + frame_period, lag + frame_period};
  // After its receipt, a device may have to finish other long rounds first.
  return {lag + kReceiptTolerance, lag + frame_period + timings_.GetPeakLatency()};
}

// Each frame costs the coordinator CPU time, and its work on the last frame overlaps no transfer.
// So the last frame is short, and each earlier one is longer than the next.
std::vector<uint32_t> RoundDispatcher::PlanFrameEnds(const Round& round) const {
  const Seconds row_time = GetReplyTime(round) / round.row_count;
  Seconds min_time = kMinLastFrameTime;
  std::vector<uint32_t> end_rows;
  uint32_t end_row = round.row_count;
  for (size_t index = round.groups.size() - 1; index > 0; --index) {
    const uint32_t first_row = round.groups[index].rows.first_row;
    const Seconds time = (end_row - first_row) * row_time;
    if (time < min_time || first_row < end_row - first_row) continue;
    end_rows.push_back(end_row = first_row);
    min_time = time * kFrameGrowthFactor;
  }
  return end_rows;
}

void RoundDispatcher::SendInput(Round& round) {
  if (round.sent_row_count == 0) {
    round.attempt.first_tiles = PlanRequests(round).value_or(TileAssignment{});
    RecordRequests(round, round.attempt.first_tiles);
  }
  SendRequest(round, round.attempt.first_tiles, round.sent_row_count, round.sent_input_bytes, true);
  round.sent_row_count = CountInputRows(round);
  round.sent_input_bytes = round.encoded_input.size();
}

std::optional<coding::SlotMask> RoundDispatcher::RequestMissingTiles(Round& round) {
  const std::optional<TileAssignment> tiles = PlanRequests(round);
  if (!tiles) return std::nullopt;
  SendRequest(round, *tiles, 0, 0, false);
  return RecordRequests(round, *tiles);
}

void RoundDispatcher::RequestAllTiles(Round& round, coding::SlotMask slots) {
  TileAssignment tiles{};
  slots &= GetEligibleSlots(round) & ~round.attempt.failed_slots;
  coding::ForEachSlot(devices_.SelectUncongestedSlots(slots), [&](uint32_t slot) {
    tiles[slot].shares =
        round.spec.tiles.GetAllTiles() & ~round.attempt.replies.GetRequestedTiles()[slot].shares;
  });
  SendRequest(round, tiles, 0, 0, true);
  RecordRequests(round, tiles);
}

std::optional<TileAssignment> RoundDispatcher::PlanRequests(const Round& round) const {
  const coding::Code& code = devices_.GetCode();
  const RoundSpec& spec = round.spec;
  const RoundAttempt& attempt = round.attempt;
  const coding::SlotMask pending_slots = attempt.replies.GetPendingSlots();
  const coding::SlotMask working_slots = GetEligibleSlots(round) & ~attempt.late_slots;
  const bool uses_digests =
      size_t{round.row_count} * spec.tiles.segment_length >= tuning_.min_digest_value_count;
  TileDemand demand{
      .tile_count = spec.tiles.GetTileCount(),
      .share_count = uses_digests ? code.GetDataShardCount() : devices_.GetQuorumSize(),
      .reply_count = devices_.GetQuorumSize(),
      .requested = attempt.replies.GetRequestedTiles(),
      .reliable_slots = attempt.replies.GetRequestedSlots() & (working_slots | ~pending_slots) &
                        ~attempt.failed_slots & ~devices_.GetExcludedSlots(),
      .candidate_slots = devices_.SelectUncongestedSlots(
          working_slots & ~attempt.failed_slots & ~timings_.GetSilentSlots(loop_.GetTime()))};
  // A sole device would set the pace by which its own lateness is judged.
  if (coding::CountSlots(demand.candidate_slots) > 1)
    demand.reply_count = std::max(2U, demand.reply_count);
  coding::ForEachSlot(demand.candidate_slots, [&](uint32_t slot) {
    const bool is_parity = code.IsParityRole(code.GetRole(slot, spec.rotation));
    demand.tile_costs[slot] = timings_.GetSlowdown(slot) * (is_parity ? spec.parity_cost : 1);
  });
  if (attempt.replies.GetRequestedSlots() == 0) {
    const Seconds tile_time = Seconds(std::max(spec.share_time, Duration(1))) / demand.tile_count;
    demand.device_cost = kDeviceCostPerRow * round.row_count / tile_time;
    if (tuning_.link_mbit_per_s > 0) {
      demand.free_load = kFreeComputeFraction * Seconds(GetReplyTime(round)) / tile_time;
    }
  }
  const coding::SlotMask demoted_slots =
      demand.candidate_slots & timings_.GetDemotedSlots(loop_.GetTime());
  demand.candidate_slots &= ~demoted_slots;
  std::optional<TileAssignment> tiles = PlanTiles(demand);
  if (tiles || demoted_slots == 0) return tiles;
  demand.candidate_slots |= demoted_slots;
  return PlanTiles(demand);
}

coding::SlotMask RoundDispatcher::RecordRequests(Round& round, const TileAssignment& tiles) {
  coding::SlotMask slots = 0;
  coding::ForEachSlot(devices_.GetCode().GetAllSlots(), [&](uint32_t slot) {
    if (tiles[slot].GetTiles() == 0) return;
    slots |= coding::MakeSlotMask(slot);
    round.attempt.replies.AddRequest(slot, tiles[slot]);
    round.attempt.generations[slot] = devices_.GetGeneration(slot);
  });
  return slots;
}

void RoundDispatcher::SendRequest(const Round& round, const TileAssignment& tiles,
                                  uint32_t first_row, size_t first_byte, bool is_paced) {
  proto::CoordinatorMessage message;
  proto::RoundRequest& request = *message.mutable_round();
  request = round.spec.request;
  coding::SlotMask slots = 0;
  coding::ForEachSlot(devices_.GetCode().GetAllSlots(), [&](uint32_t slot) {
    request.add_share_tiles(tiles[slot].shares);
    request.add_digest_tiles(tiles[slot].digests);
    if (tiles[slot].GetTiles() != 0) slots |= coding::MakeSlotMask(slot);
  });
  if (slots == 0) return;
  request.set_round_id(round.attempt.id);
  request.set_needs_receipt(round.state == RoundState::kSendingInput &&
                            round.spec.request.needs_receipt());
  request.set_first_input_row(first_row);
  request.set_input_row_count(CountInputRows(round) - first_row);
  if (is_paced && tuning_.link_mbit_per_s > 0) {
    request.set_has_long_frames(timings_.IsNetworkSlow());
    if (!request.has_long_frames()) {
      for (const uint32_t row : PlanFrameEnds(round)) request.add_frame_end_rows(row);
    }
    request.set_reply_delay_microseconds(round.state == RoundState::kSendingInput
                                             ? round.attempt.reply_delay /
                                                   std::chrono::microseconds(1)
                                             : 0);
    request.set_reply_microseconds(GetReplyTime(round) * kReplyOverheadFactor /
                                   std::chrono::microseconds(1));
  }
  devices_.SendMessage(
      slots, message,
      MakeSharedBytes(CopyBytes(ByteView(round.encoded_input).subspan(first_byte))));
}

}  // namespace codedlm::coordinator
