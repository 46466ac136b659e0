#pragma once

#include <array>
#include <chrono>
#include <cstdint>
#include <string_view>

namespace codedlm::coordinator {

// In the order of model::MatrixKind.
inline constexpr std::array<std::string_view, 5> kRoundMatrixNames = {"qkv", "output", "gate_up",
                                                                      "down", "head"};
// A lane's weight round: from the previous round's last result to its last input; the devices' wait
// for other owners; until the first share; until the last group has its shares; and the rest.
inline constexpr std::array<std::string_view, 5> kRoundPhaseNames = {
    "input", "merge", "first_reply", "last_reply", "check"};

// Totals of an engine's foreground rounds since its start. A round is open from when its whole
// input is sent until it is accepted, fails or is cancelled.
struct RoundTotals {
  struct Class {
    uint64_t accepted_count = 0;
    std::chrono::nanoseconds open_time{};  // Summed over the rounds, also those that are open.
  };

  struct Breakdown {
    uint64_t round_count = 0;
    std::array<std::chrono::nanoseconds, kRoundPhaseNames.size()> phase_times{};
  };

  std::array<Breakdown, kRoundMatrixNames.size()> breakdowns;
  Class interactive;
  Class bulk;
  std::chrono::nanoseconds busy_time{};  // In which at least one round was open.
  uint64_t accepted_bytes = 0;           // Of the results.
  uint64_t max_open_bytes = 0;           // Of the largest result that is outstanding now.
};

}  // namespace codedlm::coordinator
