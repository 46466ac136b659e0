#pragma once

#include <cstdint>
#include <map>
#include <string>

#include "base/event_loop.h"

namespace codedlm::api {

// A token bucket for each client.
class RateLimiter {
 public:
  static constexpr size_t kMaxClientCount = 4096;

  RateLimiter(uint32_t requests_per_second, uint32_t burst_size)
      : interval_(Duration(std::chrono::seconds(1)) / requests_per_second),
        burst_duration_(interval_ * burst_size) {}

  // Counts one request of `client` and returns true, or returns false if its bucket is empty.
  bool TryAcquire(const std::string& client, TimePoint now);

 private:
  Duration interval_;
  Duration burst_duration_;
  std::map<std::string, TimePoint> refill_times_;  // When each bucket is full again.
};

}  // namespace codedlm::api
