#include "api/rate_limiter.h"

#include <algorithm>

namespace codedlm::api {

bool RateLimiter::TryAcquire(const std::string& client, TimePoint now) {
  if (refill_times_.size() >= kMaxClientCount && !refill_times_.contains(client)) {
    // Forgetting the fullest bucket grants the fewest extra requests.
    refill_times_.erase(std::min_element(
        refill_times_.begin(), refill_times_.end(),
        [](const auto& left, const auto& right) { return left.second < right.second; }));
  }
  TimePoint& refill_time = refill_times_.try_emplace(client, now).first->second;
  const TimePoint next_refill_time = std::max(refill_time, now) + interval_;
  if (next_refill_time > now + burst_duration_) return false;
  refill_time = next_refill_time;
  return true;
}

}  // namespace codedlm::api
