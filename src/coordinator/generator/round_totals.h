#pragma once

#include <chrono>
#include <cstdint>

namespace codedlm::coordinator {

// Totals of an engine's foreground rounds since its start. A round is open from when its whole
// input is sent until it is accepted, fails or is cancelled.
struct RoundTotals {
  struct Class {
    uint64_t accepted_count = 0;
    std::chrono::nanoseconds open_time{};  // Summed over the rounds, also those that are open.
  };

  Class interactive;
  Class bulk;
  std::chrono::nanoseconds busy_time{};  // In which at least one round was open.
  uint64_t accepted_bytes = 0;           // Of the results.
  uint64_t max_open_bytes = 0;           // Of the largest result that is outstanding now.
};

}  // namespace codedlm::coordinator
