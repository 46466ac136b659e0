#pragma once

#include <cstdint>
#include <functional>
#include <vector>

#include "base/event_loop.h"
#include "base/random.h"

namespace codedlm::testing {

// An inclusive range of delays.
struct DurationRange {
  Duration min{};
  Duration max{};
};

// Virtual time and the only source of randomness of one simulation. Single-threaded. It must
// outlive every loop and network that uses it.
class Scheduler {
 public:
  explicit Scheduler(uint64_t seed) : random_(seed) {}
  Scheduler(const Scheduler&) = delete;
  Scheduler& operator=(const Scheduler&) = delete;

  TimePoint GetTime() const { return time_; }
  SplitMix64& GetRandom() { return random_; }
  Duration DrawDuration(DurationRange range);

  // Events with equal times run in the order of these calls.
  void ScheduleEvent(Duration delay, EventLoop::Task task);

  void RunFor(Duration duration);
  // Evaluates `condition` after each event. Returns false if `timeout` passes first.
  bool RunUntil(const std::function<bool()>& condition, Duration timeout);

  // A hash of the time and creation order of every event run so far. Two runs of one seed differ
  // in it if the simulated code is not deterministic.
  uint64_t GetTraceHash() const { return trace_hash_; }

 private:
  struct Event {
    TimePoint time;
    uint64_t sequence = 0;
    EventLoop::Task task;
  };

  // Returns false, and advances to `deadline`, if no event is due by then.
  bool RunNextEvent(TimePoint deadline);

  SplitMix64 random_;
  // Not the epoch, which protocol logic may use for "never".
  TimePoint time_ = TimePoint() + std::chrono::hours(1);
  std::vector<Event> events_;  // A heap with the earliest event on top.
  uint64_t next_sequence_ = 0;
  uint64_t trace_hash_ = 0;
};

}  // namespace codedlm::testing
