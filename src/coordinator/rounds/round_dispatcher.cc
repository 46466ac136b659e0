#include "coordinator/rounds/round_dispatcher.h"

#include <algorithm>
#include <limits>

namespace codedlm::coordinator {
namespace {

using Seconds = std::chrono::duration<double>;

// Without a link limit, deadlines are set as on such a link.
constexpr uint32_t kNominalMbitPerSecond = 1000;
// Packet headers, and the parity shares' longer values.
constexpr double kReplyOverheadFactor = 1.1;
// What one more device costs a round: this time for each row, and this part of a round trip, since
// the round ends with its slowest device.
constexpr Seconds kDeviceCostPerRow{15e-6};
constexpr double kDeviceCostPerRoundTrip = 0.125;
// A device that is behind with one owner's rounds is also behind with the others'. See
// journal/device-backlogs.md.
constexpr int kBacklogWeight = 3;

uint32_t CountMicroseconds(Duration duration) { return duration / std::chrono::microseconds(1); }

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

void RoundDispatcher::RecordLoadReports(const Round& round) {
  const proto::RoundRequest& request = round.spec.request;
  // The next round usually starts before a streamed one ends, but not on every owner.
  if (!request.has_weights() || request.weights().is_streamed()) return;
  LoadReports reports{};
  for (uint32_t slot = 0; slot < reports.size(); ++slot) {
    // Not every owner has the other slots' replies yet.
    if (round.attempt.first_tiles[slot].shares != 0)
      reports[slot] = round.attempt.load_reports[slot];
  }
  load_reports_[request.lane()] = NormalizeLoadReports(reports);
}

LoadReport RoundDispatcher::FindLoadReport(const Round& round, uint32_t slot) const {
  const proto::RoundRequest& request = round.spec.request;
  const auto reports = load_reports_.find(request.lane());
  // The owners need not have had their last passes together. A bulk round waits so long in the
  // devices' queues that their speeds have changed again.
  if (reports == load_reports_.end() || request.weights().matrix_index() == 0 || request.is_bulk())
    return {};
  return reports->second[slot];
}

double RoundDispatcher::GetPlannedCorrection(const Round& round, uint32_t slot) const {
  return round.spec.merge ? round.spec.merge->cost_corrections[slot]
                          : timings_.GetCostCorrection(slot);
}

double RoundDispatcher::GetPlannedCost(const Round& round, uint32_t slot) const {
  if (const double cost = FindLoadReport(round, slot).cost; cost > 0)
    return cost * GetPlannedCorrection(round, slot);
  return round.spec.merge ? round.spec.merge->device_costs[slot] : timings_.GetRelativeCost(slot);
}

BySlot<double> RoundDispatcher::GetPlannedWork(const Round& round) const {
  BySlot<double> work{};
  coding::ForEachSlot(round.attempt.timed_slots, [&](uint32_t slot) {
    work[slot] = std::popcount(round.attempt.first_tiles[slot].shares) * GetRoleCost(round, slot);
  });
  return work;
}

double RoundDispatcher::GetParityCost(const Round& round) const {
  const RoundSpec& spec = round.spec;
  const double cost = spec.merge ? spec.merge->parity_cost : timings_.GetParityCost();
  return cost == 0 || spec.request.has_cache() ? spec.parity_cost : cost;
}

double RoundDispatcher::GetRoleCost(const Round& round, uint32_t slot) const {
  const coding::Code& code = devices_.GetCode();
  const uint32_t role = code.GetRole(slot, round.spec.layout.shape.rotation);
  return code.IsParityRole(role) ? GetParityCost(round) : 1;
}

void RoundDispatcher::SendInput(Round& round) {
  if (round.sent_part_count == 0) {
    round.attempt.first_tiles = PlanRequests(round).tiles;
    RecordRequests(round, round.attempt.first_tiles);
    round.attempt.timed_slots = round.attempt.replies.GetPendingShareSlots();
  }
  SendRequest(round, round.attempt.first_tiles, RequestKind::kFirst);
  round.sent_part_count = round.input_part_count;
  round.sent_input_bytes = round.encoded_input.size();
}

std::optional<coding::SlotMask> RoundDispatcher::RequestMissingTiles(Round& round) {
  const TilePlan plan = PlanRequests(round);
  if (plan.lacks_shares) return std::nullopt;
  SendRequest(round, plan.tiles, RequestKind::kHedge);
  return RecordRequests(round, plan.tiles);
}

void RoundDispatcher::RequestAllShares(Round& round, coding::SlotMask slots) {
  TileAssignment tiles{};
  slots &= GetEligibleSlots(round) & ~round.attempt.failed_slots;
  coding::ForEachSlot(devices_.SelectUncongestedSlots(slots), [&](uint32_t slot) {
    tiles[slot].shares =
        round.spec.layout.GetAllTiles() & ~round.attempt.replies.GetRequestedTiles()[slot].shares;
  });
  SendRequest(round, tiles, RequestKind::kAllShares);
  RecordRequests(round, tiles);
}

TilePlan RoundDispatcher::PlanRequests(const Round& round) const {
  const coding::Code& code = devices_.GetCode();
  const RoundSpec& spec = round.spec;
  const RoundAttempt& attempt = round.attempt;
  const TimePoint now = loop_.GetTime();
  const coding::SlotMask eligible_slots = GetEligibleSlots(round);
  const coding::SlotMask open_slots =
      devices_.SelectUncongestedSlots(eligible_slots & ~attempt.failed_slots);
  TileDemand demand{
      .tile_count = spec.layout.GetTileCount(),
      .required = {code.GetDataShardCount(), devices_.GetQuorumSize()},
      .requested = attempt.replies.GetRequestedTiles(),
      .candidate_slots = open_slots & ~attempt.late_slots & ~timings_.GetSilentSlots(now)};
  coding::ForEachSlot(
      attempt.replies.GetRequestedSlots() & ~attempt.failed_slots & ~devices_.GetExcludedSlots(),
      [&](uint32_t slot) {
        demand.reliable[slot] = coding::HasSlot(eligible_slots & ~attempt.late_slots, slot)
                                    ? demand.requested[slot]
                                    : attempt.replies.FindCompleteTiles(slot);
      });
  const bool is_first_request = attempt.replies.GetRequestedSlots() == 0;
  // A latency-bound round ends with the slowest of its paths, however its tiles are divided. It
  // asks the devices with the shortest paths for whole shares, and need not wait for the last of
  // them.
  const bool is_latency_bound = is_first_request && !spec.request.is_bulk() &&
                                !spec.request.is_background() &&
                                devices_.GetExcessRoundTrip() * code.GetDataShardCount() >
                                    spec.share_time + GetReplyTime(round);
  // The shares' latency decides who is late, so one device, or f liars, must not send all of them.
  auto& [share_count, reply_count] = demand.required;
  const uint32_t preferred_count =
      std::max({share_count + (is_latency_bound ? 1 : 0), devices_.GetLiarLimit() + 1, 2U});
  share_count =
      std::clamp(coding::CountSlots(demand.candidate_slots), share_count, preferred_count);
  reply_count = std::max(reply_count, share_count);
  SetCosts(round, is_latency_bound, demand);
  const auto plan_tiles = [&] {
    return is_first_request && spec.merge ? PlanCommonTiles(demand, eligible_slots)
                                          : PlanTiles(demand);
  };

  const coding::SlotMask demoted_slots =
      demand.candidate_slots & (timings_.GetDemotedSlots(now) | devices_.FindSuspendedSlots());
  demand.candidate_slots &= ~demoted_slots;
  TilePlan plan = plan_tiles();
  if ((plan.lacks_shares || plan.lacks_digests) && demoted_slots != 0) {
    demand.candidate_slots |= demoted_slots;
    plan = plan_tiles();
  }
  if (plan.lacks_shares) return {.lacks_shares = true};
  // Whichever device wakes first then confirms the result, and the lane continues meanwhile.
  coding::ForEachSlot(plan.lacks_digests ? open_slots : 0, [&](uint32_t slot) {
    plan.tiles[slot].digests =
        spec.layout.GetAllTiles() & ~demand.requested[slot].GetTiles() & ~plan.tiles[slot].shares;
  });
  return plan;
}

void RoundDispatcher::SetCosts(const Round& round, bool is_latency_bound,
                               TileDemand& demand) const {
  const RoundSpec& spec = round.spec;
  const bool is_first_request = round.attempt.replies.GetRequestedSlots() == 0;
  const Seconds tile_time = Seconds(std::max(spec.share_time, Duration(1))) / demand.tile_count;
  coding::ForEachSlot(GetEligibleSlots(round), [&](uint32_t slot) {
    if (is_first_request && spec.request.is_bulk())
      demand.backlogs[slot] = kBacklogWeight * EstimateDeviceBacklog(slot) / tile_time;
    // The devices run the lanes' gate-and-up rounds in turn, and let other rounds overtake.
    if (is_first_request && spec.merge && spec.matrix_kind == model::MatrixKind::kGateUp) {
      const double tile_product_count = 1.0 * spec.layout.tile_length *
                                        spec.input_layout.column_count * spec.merge->row_count /
                                        spec.merge->lane_count;
      demand.backlogs[slot] =
          FindLoadReport(round, slot).backlog / tile_product_count / GetRoleCost(round, slot);
    }
    demand.tile_costs[slot] =
        GetPlannedCost(round, slot) * (is_latency_bound ? 1 : GetRoleCost(round, slot));
  });
  if (is_latency_bound) {
    demand.device_cost = std::numeric_limits<double>::infinity();
  } else if (is_first_request && spec.merge) {
    // Its owners differ in their rows and round trips, and each pays for only its own replies.
    demand.device_cost = kDeviceCostPerRow / tile_time;
  } else if (is_first_request) {
    demand.device_cost =
        (kDeviceCostPerRow * round.row_count + kDeviceCostPerRoundTrip * devices_.GetRoundTrip()) /
        tile_time;
  }
}

Duration RoundDispatcher::EstimateDeviceBacklog(uint32_t slot) const {
  Duration backlog{};
  for (const auto& [id, round] : active_rounds_) {
    if (round->spec.request.is_background()) continue;
    backlog += round->spec.share_time * round->attempt.replies.CountUnstartedTiles(slot) /
               round->spec.layout.GetTileCount();
  }
  return backlog;
}

coding::SlotMask RoundDispatcher::RecordRequests(Round& round, const TileAssignment& tiles) {
  RoundAttempt& attempt = round.attempt;
  coding::SlotMask slots = 0;
  const TimePoint now = loop_.GetTime();
  coding::ForEachSlot(devices_.GetCode().GetAllSlots(), [&](uint32_t slot) {
    if (tiles[slot].GetTiles() == 0) return;
    slots |= coding::MakeSlotMask(slot);
    attempt.replies.AddRequest(slot, tiles[slot]);
    attempt.generations[slot] = devices_.GetGeneration(slot);
    attempt.request_times[slot] = now;
    if (tiles[slot].shares != 0 && attempt.latencies[slot] == Duration())
      attempt.timed_slots &= ~coding::MakeSlotMask(slot);
  });
  return slots;
}

void RoundDispatcher::SendRequest(const Round& round, const TileAssignment& tiles,
                                  RequestKind kind) {
  coding::SlotMask slots = 0;
  coding::ForEachSlot(devices_.GetCode().GetAllSlots(), [&](uint32_t slot) {
    if (tiles[slot].GetTiles() != 0) slots |= coding::MakeSlotMask(slot);
  });
  if (slots == 0) return;
  proto::CoordinatorMessage message;
  proto::RoundRequest& request = *message.mutable_round();
  request = round.spec.request;
  for (const coding::TileSelection selection : std::span(tiles).first(std::bit_width(slots))) {
    request.add_share_tiles(selection.shares);
    request.add_digest_tiles(selection.digests);
  }
  request.set_round_id(round.attempt.id);
  request.set_parity_cost(static_cast<float>(GetParityCost(round)));
  const bool is_first = kind == RequestKind::kFirst;
  request.set_first_input_part(is_first ? round.sent_part_count : 0);
  request.set_input_part_count(round.input_part_count - request.first_input_part());
  if (is_first && round.spec.merge) {
    request.set_hold_microseconds(CountMicroseconds(round.attempt.hold_limit));
    // A device without tiles here may be holding another owner's round for this one.
    slots |= devices_.SelectUncongestedSlots(devices_.GetReadySlots() &
                                             ~timings_.GetSilentSlots(loop_.GetTime()));
  } else {
    request.clear_merged_lane();
  }
  if (!request.is_background())
    request.set_keep_alive_microseconds(CountMicroseconds(timings_.GetSilenceLimit() / 2));
  if (kind != RequestKind::kHedge && tuning_.link_mbit_per_s > 0) {
    request.set_reply_microseconds(CountMicroseconds(GetReplyTime(round)) * kReplyOverheadFactor);
    if (round.state == RoundState::kSendingInput)
      request.set_reply_delay_microseconds(CountMicroseconds(round.attempt.reply_delay));
  }
  const ByteView input =
      ByteView(round.encoded_input).subspan(is_first ? round.sent_input_bytes : 0);
  // A relay saves the link half of the copies or more, but adds about one round trip.
  const Duration saved_time = GetReplyTime(round) * input.size() * coding::CountSlots(slots) / 2 /
                              std::max<uint64_t>(round.spec.reply_bytes, 1);
  devices_.SendMessage(slots, message, MakeSharedBytes(CopyBytes(input)),
                       request.is_bulk() || saved_time > devices_.GetRoundTrip());
}

coding::SlotMask RoundDispatcher::FindLateSlots(Round& round) const {
  if (round.spec.request.is_background()) return 0;
  RoundAttempt& attempt = round.attempt;
  const TimePoint now = loop_.GetTime();
  const Duration limit = timings_.GetSilenceLimit();
  const coding::SlotMask slots =
      attempt.replies.GetRequestedSlots() & ~attempt.late_slots & ~attempt.failed_slots;
  const coding::SlotMask pending_slots = slots & attempt.replies.GetPendingSlots();
  uint32_t silent_count = 0;
  coding::ForEachSlot(pending_slots, [&](uint32_t slot) {
    if (timings_.GetLastReplyTime(slot) <= std::max(attempt.input_time, now - limit))
      ++silent_count;
  });
  if (2 * silent_count > coding::CountSlots(slots)) attempt.silence_time = now;

  coding::SlotMask late_slots = 0;
  coding::ForEachSlot(pending_slots, [&](uint32_t slot) {
    const TimePoint request_time = std::max(attempt.input_time, attempt.request_times[slot]);
    // A hedge needs about as long for its first reply as the first request did.
    const TimePoint start_time = attempt.silence_time + (request_time - attempt.input_time);
    bool is_late = now > std::max(start_time, timings_.GetLastReplyTime(slot)) + limit;
    if (attempt.median_latency) {
      const bool has_sent_shares = !coding::HasSlot(attempt.replies.GetPendingShareSlots(), slot);
      is_late |= now > request_time + 4 * *attempt.median_latency +
                           (has_sent_shares ? GetTimeout(round) : limit);
    }
    if (is_late) late_slots |= coding::MakeSlotMask(slot);
  });
  return late_slots;
}

bool RoundDispatcher::HasTimedOut(const Round& round) const {
  const RoundAttempt& attempt = round.attempt;
  return (!attempt.median_latency || round.spec.request.is_background()) &&
         loop_.GetTime() > attempt.input_time + GetTimeout(round);
}

Duration RoundDispatcher::GetTimeout(const Round& round) const {
  return round.attempt.hold_limit + round.attempt.reply_delay + timings_.GetRoundTimeout() +
         2 * GetReplyTime(round);
}

}  // namespace codedlm::coordinator
