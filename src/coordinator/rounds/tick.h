#pragma once

#include <chrono>
#include <cstdint>

namespace codedlm::coordinator {

// The engine counts its timeouts in ticks of one timer. A coordinator that is itself paused does
// not tick, so on waking it does not blame its peers for the lost time.
inline constexpr std::chrono::milliseconds kTickPeriod{100};

constexpr uint64_t ConvertToTicks(std::chrono::milliseconds duration) {
  return duration / kTickPeriod;
}

// A delay of this length is reported as a pause.
inline constexpr uint64_t kPauseTicks = ConvertToTicks(std::chrono::seconds(3));

}  // namespace codedlm::coordinator
