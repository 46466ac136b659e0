#include "testing/fakes/scheduler.h"

#include <algorithm>
#include <tuple>
#include <utility>

namespace codedlm::testing {
namespace {

constexpr auto kIsLater = [](const auto& left, const auto& right) {
  return std::tie(left.time, left.sequence) > std::tie(right.time, right.sequence);
};

}  // namespace

Duration Scheduler::DrawDuration(DurationRange range) {
  const auto span = static_cast<uint64_t>((range.max - range.min).count());
  return range.min + Duration(random_.DrawBelow(span + 1));
}

void Scheduler::ScheduleEvent(Duration delay, EventLoop::Task task) {
  events_.push_back({time_ + std::max(delay, Duration::zero()), next_sequence_++, std::move(task)});
  std::push_heap(events_.begin(), events_.end(), kIsLater);
}

void Scheduler::RunFor(Duration duration) {
  const TimePoint deadline = time_ + duration;
  while (RunNextEvent(deadline)) {
  }
}

bool Scheduler::RunUntil(const std::function<bool()>& condition, Duration timeout) {
  const TimePoint deadline = time_ + timeout;
  while (!condition()) {
    if (!RunNextEvent(deadline)) return condition();
  }
  return true;
}

bool Scheduler::RunNextEvent(TimePoint deadline) {
  if (events_.empty() || events_.front().time > deadline) {
    time_ = deadline;
    return false;
  }
  std::pop_heap(events_.begin(), events_.end(), kIsLater);
  const Event event = std::move(events_.back());
  events_.pop_back();
  time_ = event.time;
  trace_hash_ =
      SplitMix64::ComputeOutput(trace_hash_ ^ time_.time_since_epoch().count(), event.sequence);
  event.task();
  return true;
}

}  // namespace codedlm::testing
