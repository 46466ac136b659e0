#pragma once

#include <algorithm>

#include "base/event_loop.h"

namespace codedlm::coordinator {

// Bounds the time that an owner waits for other owners: a token bucket that gains a fixed fraction
// of the elapsed time.
class HoldBudget {
 public:
  explicit HoldBudget(double fraction) : fraction_(fraction) {}

  // Returns how long a wait that starts now may take, if no wait may exceed `capacity`.
  Duration GetBalance(TimePoint now, Duration capacity) const {
    return std::max(capacity - GetDebt(now), Duration::zero());
  }
  void RecordWait(TimePoint now, Duration wait) {
    debt_ = GetDebt(now - wait) + wait;
    debt_time_ = now - wait;
  }

 private:
  Duration GetDebt(TimePoint now) const {
    const Duration elapsed = std::max(now - debt_time_, Duration::zero());
    return std::max(debt_ - std::chrono::duration_cast<Duration>(elapsed * fraction_),
                    Duration::zero());
  }

  double fraction_;
  Duration debt_{};
  TimePoint debt_time_;
};

}  // namespace codedlm::coordinator
