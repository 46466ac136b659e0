#pragma once

#include <deque>
#include <utility>

#include "base/event_loop.h"
#include "coordinator/control/heartbeats/demotion_rule.h"
#include "coordinator/generator/round_totals.h"

namespace codedlm::coordinator {

// After an election, the replicas' reads succeed within 500 ms of each other.
inline constexpr Duration kWorstSampleWindow = std::chrono::milliseconds(700);

// Measures this coordinator's LagSample over sliding windows. It decides nothing.
class LagMeter {
 public:
  struct Measurement {
    // For this coordinator's own demotion. It has a round cost only after a second of rounds.
    LagSample current;
    // For the others' demotion. It has a round cost only if rounds have run throughout.
    LagSample recent_worst;
  };

  explicit LagMeter(EventLoop& loop);

  // `totals` may restart from zero.
  void RecordRoundTotals(const RoundTotals& totals);
  // Call with each heartbeat.
  Measurement MeasureLag(Duration replica_delay, Duration ping_delay);

 private:
  template <typename T>
  using History = std::deque<std::pair<TimePoint, T>>;  // Oldest first.

  void RecordProbe();
  Duration MeasureRecurringStallTime() const;
  double MeasureRunningFraction() const;
  // Returns 1 if the loop has stalled fewer than `min_stall_count` times within `window`.
  double MeasureRunningFraction(Duration window, int min_stall_count) const;
  // Returns no measurement if rounds were open for less than `min_busy_time`, or not recently.
  RoundCost MeasureRoundCost(Duration window, Duration min_busy_time) const;

  EventLoop& loop_;
  const TimePoint start_time_;
  std::deque<TimePoint> probe_times_;  // When `probe_timer_` has fired.
  History<Duration> stalls_;           // The end time and the duration of each.
  History<RoundTotals> round_totals_;
  TimePoint last_busy_time_;  // When a round was last known to be open.
  History<LagSample> samples_;
  PeriodicTimer probe_timer_;
};

}  // namespace codedlm::coordinator
