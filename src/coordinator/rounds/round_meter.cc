#include "coordinator/rounds/round_meter.h"

#include <algorithm>

namespace codedlm::coordinator {
namespace {

RoundTotals::Class& GetRoundClass(RoundTotals& totals, const Round& round) {
  return round.spec.request.is_bulk() ? totals.bulk : totals.interactive;
}

}  // namespace

void RoundMeter::UpdateTotals() {
  const Duration elapsed = loop_.GetTime() - update_time_;
  update_time_ += elapsed;
  bool is_busy = false;
  totals_.max_open_bytes = 0;
  for (const auto& [id, round] : active_rounds_) {
    if (round->spec.request.is_background() || round->state == RoundState::kSendingInput) continue;
    is_busy = true;
    GetRoundClass(totals_, *round).open_time += elapsed;
    totals_.max_open_bytes = std::max<uint64_t>(totals_.max_open_bytes, round->spec.reply_bytes);
  }
  if (is_busy) totals_.busy_time += elapsed;
}

void RoundMeter::RecordPhases(const Round& round) {
  const RoundAttempt& attempt = round.attempt;
  const TimePoint now = loop_.GetTime();
  TimePoint time = std::exchange(result_times_[round.spec.request.lane()], now);
  if (round.spec.request.weights().matrix_index() == 0) time = attempt.input_time;
  RoundTotals::Breakdown& breakdown =
      totals_.breakdowns[static_cast<size_t>(round.spec.matrix_kind)];
  ++breakdown.round_count;
  const std::array end_times = {attempt.input_time, attempt.input_time + attempt.held_time,
                                attempt.first_reply_time, attempt.verification_time, now};
  for (size_t phase = 0; phase < end_times.size(); ++phase) {
    const TimePoint end_time = std::clamp(end_times[phase], time, now);
    breakdown.phase_times[phase] += end_time - std::exchange(time, end_time);
  }
}

void RoundMeter::RecordAcceptance(const Round& round) {
  UpdateTotals();
  if (round.spec.request.is_background()) return;
  ++GetRoundClass(totals_, round).accepted_count;
  totals_.accepted_bytes += round.spec.reply_bytes;
}

}  // namespace codedlm::coordinator
