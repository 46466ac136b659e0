#pragma once

#include <algorithm>
#include <cstdint>
#include <type_traits>

namespace codedlm {

// Exponential backoff. `Delay` is a duration or a tick count.

// Returns twice `delay`, within the limits. A zero `delay` therefore starts at `min_delay`.
template <typename Delay>
constexpr Delay IncreaseBackoff(Delay delay, std::type_identity_t<Delay> min_delay,
                                std::type_identity_t<Delay> max_delay) {
  return std::clamp<Delay>(2 * delay, min_delay, max_delay);
}

// Returns `min_delay` doubled `retry_count` times, but at most `max_delay`.
template <typename Delay>
constexpr Delay ComputeBackoff(uint32_t retry_count, Delay min_delay,
                               std::type_identity_t<Delay> max_delay) {
  Delay delay = min_delay;
  for (; retry_count > 0 && delay < max_delay; --retry_count) {
    delay = IncreaseBackoff(delay, min_delay, max_delay);
  }
  return delay;
}

}  // namespace codedlm
