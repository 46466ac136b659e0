#include "coordinator/rounds/round_meter.h"

#include <algorithm>

namespace codedlm::coordinator {
namespace {

constexpr double kMoreWorkFactor = 1.1;

RoundTotals::Class& GetRoundClass(RoundTotals& totals, const Round& round) {
  return round.spec.request.is_bulk() ? totals.bulk : totals.interactive;
}

// A cache round without a spare device waits out every stall of a device. Owners differ in how many
// such blocks they have, so its cost says nothing about their links.
bool IsMetered(const Round& round, const DevicePool& devices) {
  if (round.spec.request.is_background()) return false;
  return !round.spec.request.has_cache() ||
         coding::CountSlots(round.spec.candidate_slots & devices.GetUsableSlots()) >
             devices.GetQuorumSize();
}

// Returns when half of the timed devices had sent all their shares, and when 90% had, but at most
// all except one. A time that has not come is the maximum.
std::pair<TimePoint, TimePoint> FindFinishTimes(const RoundAttempt& attempt) {
  BySlot<TimePoint> times;
  times.fill(TimePoint::max());
  int count = 0;
  coding::ForEachSlot(attempt.timed_slots, [&](uint32_t slot) {
    if (attempt.latencies[slot] != Duration())
      times[count] = attempt.input_time + attempt.latencies[slot];
    ++count;
  });
  std::sort(times.begin(), times.begin() + count);
  return {times[std::max((count + 1) / 2 - 1, 0)],
          times[std::max(std::min((9 * count + 9) / 10, count - 1) - 1, 0)]};
}

TailCause FindTailCause(const Round& round, const BySlot<double>& planned_work) {
  if (round.state != RoundState::kCollecting) return TailCause::kFault;
  const RoundAttempt& attempt = round.attempt;
  const double last_work =
      planned_work[std::ranges::max_element(attempt.latencies) - attempt.latencies.begin()];
  uint32_t lighter_count = 0;
  coding::ForEachSlot(attempt.timed_slots, [&](uint32_t slot) {
    if (planned_work[slot] * kMoreWorkFactor < last_work) ++lighter_count;
  });
  return 2 * lighter_count >= coding::CountSlots(attempt.timed_slots) ? TailCause::kMoreWork
                                                                      : TailCause::kSlowerDevice;
}

}  // namespace

void RoundMeter::UpdateTotals() {
  const TimePoint now = loop_.GetTime();
  const Duration elapsed = now - std::clamp(devices_.GetBurstEndTime(), update_time_, now);
  update_time_ = now;
  bool is_busy = false;
  totals_.max_open_bytes = 0;
  for (const auto& [id, round] : active_rounds_) {
    if (!IsMetered(*round, devices_) || round->state == RoundState::kSendingInput) continue;
    is_busy = true;
    GetRoundClass(totals_, *round).open_time += elapsed;
    totals_.max_open_bytes = std::max<uint64_t>(totals_.max_open_bytes, round->spec.reply_bytes);
  }
  if (is_busy) totals_.busy_time += elapsed;
}

void RoundMeter::RecordPhases(const Round& round, const BySlot<double>& planned_work) {
  const RoundAttempt& attempt = round.attempt;
  const TimePoint now = loop_.GetTime();
  TimePoint time = std::exchange(result_times_[round.spec.request.lane()], now);
  if (round.spec.request.weights().matrix_index() == 0) time = attempt.input_time;
  if (round.spec.request.is_background()) return;
  RoundTotals::Class& totals = GetRoundClass(totals_, round);
  RoundTotals::Breakdown& breakdown =
      totals.breakdowns[static_cast<size_t>(round.spec.matrix_kind)];
  ++breakdown.round_count;
  const auto [half_time, most_time] = FindFinishTimes(attempt);
  // A device that others have replaced never finishes, and the wait for them is the tail.
  const TimePoint last_time =
      std::min(attempt.verification_time, attempt.input_time + std::ranges::max(attempt.latencies));
  const std::array end_times = {attempt.input_time,
                                attempt.input_time + attempt.held_time,
                                attempt.first_reply_time,
                                std::min(half_time, last_time),
                                std::min(most_time, last_time),
                                attempt.verification_time,
                                now};
  static_assert(end_times.size() == kRoundPhaseNames.size());
  for (size_t phase = 0; phase < end_times.size(); ++phase) {
    const TimePoint end_time = std::clamp(end_times[phase], time, now);
    const Duration duration = end_time - std::exchange(time, end_time);
    breakdown.phase_times[phase] += duration;
    if (phase == kTailPhaseIndex)
      totals.tail_times[static_cast<size_t>(FindTailCause(round, planned_work))] += duration;
  }
}

void RoundMeter::RecordAcceptance(const Round& round) {
  UpdateTotals();
  if (!IsMetered(round, devices_)) return;
  ++GetRoundClass(totals_, round).accepted_count;
  totals_.accepted_bytes += round.spec.reply_bytes;
}

}  // namespace codedlm::coordinator
