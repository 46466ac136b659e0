#include "coordinator/control/heartbeats/lag_meter.h"

#include <algorithm>

namespace codedlm::coordinator {
namespace {

using std::chrono::milliseconds;
using Seconds = std::chrono::duration<double>;

constexpr Duration kProbePeriod = milliseconds(10);
constexpr Duration kMinStallTime = 4 * kProbePeriod;
constexpr Duration kLoopWindow = milliseconds(1200);
// A shorter window suffices if it has this many stalls, so that a single pause does not.
constexpr Duration kShortLoopWindow = milliseconds(500);
constexpr int kShortWindowStallCount = 4;
// Stalls recur if they end within this time of each other.
constexpr Duration kStallWindow = 2 * kLoopWindow;

constexpr Duration kRoundWindow = milliseconds(1500);
// The reference also covers this window, so that it shows a common slowdown first.
constexpr Duration kShortRoundWindow = kRoundWindow / 2;
constexpr Duration kMinOwnBusyTime = milliseconds(1000);
constexpr Duration kMinReferenceBusyTime = milliseconds(300);
// An idle coordinator does not notice that the devices have become slow.
constexpr Duration kMaxIdleTime = milliseconds(500);

// One more round than have ended, so that a round longer than the window has a finite latency.
double ComputeMeanLatency(const RoundTotals::Class& first, const RoundTotals::Class& last) {
  return Seconds(last.open_time - first.open_time).count() /
         static_cast<double>(last.accepted_count - first.accepted_count + 1);
}

LagSample CombineWorst(LagSample worst, const LagSample& sample) {
  worst.replica_delay = std::max(worst.replica_delay, sample.replica_delay);
  worst.ping_delay = std::max(worst.ping_delay, sample.ping_delay);
  worst.running_fraction = std::min(worst.running_fraction, sample.running_fraction);
  for (const auto field : {&RoundCost::seconds_per_byte, &RoundCost::interactive_latency_seconds,
                           &RoundCost::bulk_latency_seconds}) {
    const auto [low, high] = std::minmax({worst.round_cost.*field, sample.round_cost.*field});
    worst.round_cost.*field = low > 0 ? high : 0;
  }
  return worst;
}

}  // namespace

LagMeter::LagMeter(EventLoop& loop)
    : loop_(loop),
      start_time_(loop.GetTime()),
      probe_timer_(loop, kProbePeriod, [this] { RecordProbe(); }) {}

void LagMeter::RecordProbe() {
  const TimePoint time = loop_.GetTime();
  if (!probe_times_.empty() && time - probe_times_.back() > kMinStallTime)
    stalls_.emplace_back(time, time - probe_times_.back());
  while (!stalls_.empty() && time - stalls_.front().first > kStallWindow) stalls_.pop_front();
  probe_times_.push_back(time);
  while (time - probe_times_.front() > kLoopWindow) probe_times_.pop_front();
}

void LagMeter::RecordRoundTotals(const RoundTotals& totals) {
  const TimePoint time = loop_.GetTime();
  if (!round_totals_.empty()) {
    const Duration added_time = totals.busy_time - round_totals_.back().second.busy_time;
    if (added_time > Duration::zero()) last_busy_time_ = time;
    if (added_time < Duration::zero()) round_totals_.clear();
  }
  round_totals_.emplace_back(time, totals);
  while (time - round_totals_.front().first > kRoundWindow) round_totals_.pop_front();
}

LagMeter::Measurement LagMeter::MeasureLag(Duration replica_delay, Duration ping_delay) {
  const TimePoint time = loop_.GetTime();
  LagSample sample{replica_delay, MeasureRunningFraction(),
                   MeasureRoundCost(kRoundWindow, kMinReferenceBusyTime), ping_delay,
                   MeasureRecurringStallTime()};
  samples_.emplace_back(time, sample);
  while (time - samples_.front().first > kWorstSampleWindow) samples_.pop_front();
  LagSample worst = sample;
  for (const auto& [sample_time, other] : samples_) worst = CombineWorst(worst, other);
  sample.round_cost = MeasureRoundCost(kShortRoundWindow, Duration());
  worst = CombineWorst(worst, sample);
  sample.round_cost = MeasureRoundCost(kRoundWindow, kMinOwnBusyTime);
  return {sample, worst};
}

Duration LagMeter::MeasureRecurringStallTime() const {
  Duration total_time{};
  Duration longest_time{};
  for (const auto& [end_time, duration] : stalls_) {
    if (loop_.GetTime() - end_time > kStallWindow) continue;
    total_time += duration;
    longest_time = std::max(longest_time, duration);
  }
  return total_time - longest_time;
}

double LagMeter::MeasureRunningFraction() const {
  if (loop_.GetTime() - start_time_ < kLoopWindow) return 1;
  return std::min(MeasureRunningFraction(kLoopWindow, 0),
                  MeasureRunningFraction(kShortLoopWindow, kShortWindowStallCount));
}

double LagMeter::MeasureRunningFraction(Duration window, int min_stall_count) const {
  const auto first = std::ranges::lower_bound(probe_times_, loop_.GetTime() - window);
  int stall_count = 0;
  for (auto probe = first; probe != probe_times_.end(); ++probe) {
    if (probe != probe_times_.begin() && *probe - probe[-1] > kMinStallTime) ++stall_count;
  }
  if (stall_count < min_stall_count) return 1;
  return std::min(1.0, Seconds((probe_times_.end() - first) * kProbePeriod) / window);
}

RoundCost LagMeter::MeasureRoundCost(Duration window, Duration min_busy_time) const {
  if (round_totals_.empty() || loop_.GetTime() - last_busy_time_ > kMaxIdleTime) return {};
  const TimePoint start_time = round_totals_.back().first - window;
  const RoundTotals& first = std::ranges::find_if(round_totals_, [&](const auto& entry) {
                               return entry.first >= start_time;
                             })->second;
  const RoundTotals& last = round_totals_.back().second;
  const Duration busy_time = last.busy_time - first.busy_time;
  if (busy_time < min_busy_time) return {};
  const uint64_t result_bytes = last.accepted_bytes - first.accepted_bytes + last.max_open_bytes;
  return {Seconds(busy_time).count() / static_cast<double>(std::max<uint64_t>(result_bytes, 1)),
          ComputeMeanLatency(first.interactive, last.interactive),
          ComputeMeanLatency(first.bulk, last.bulk)};
}

}  // namespace codedlm::coordinator
