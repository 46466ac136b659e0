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
// for other owners; until the first share; until half of the devices have sent all their shares;
// until 90% have; until the last group has its shares; and the rest.
inline constexpr std::array<std::string_view, 7> kRoundPhaseNames = {
    "input", "merge", "first_reply", "half", "most", "tail", "check"};
inline constexpr size_t kTailPhaseIndex = 5;

// Why a round's last shares were last: a device was late or failed, so others were asked; the last
// device had more work than the median one; or it was slower with no more work.
enum class TailCause { kFault, kMoreWork, kSlowerDevice };
inline constexpr std::array<std::string_view, 3> kTailCauseNames = {"fault", "more_work",
                                                                    "slower_device"};

// Totals of an engine's foreground rounds since its start. A round is open from when its whole
// input is sent until it is accepted, fails or is cancelled.
struct RoundTotals {
  struct Breakdown {
    uint64_t round_count = 0;
    std::array<std::chrono::nanoseconds, kRoundPhaseNames.size()> phase_times{};
  };

  struct Class {
    uint64_t accepted_count = 0;
    std::chrono::nanoseconds open_time{};  // Summed over the rounds, also those that are open.
    std::array<Breakdown, kRoundMatrixNames.size()> breakdowns{};
    std::array<std::chrono::nanoseconds, kTailCauseNames.size()> tail_times{};
  };

  Class interactive;
  Class bulk;
  std::chrono::nanoseconds busy_time{};  // In which at least one round was open.
  uint64_t accepted_bytes = 0;           // Of the results.
  uint64_t max_open_bytes = 0;           // Of the largest result that is outstanding now.
};

}  // namespace codedlm::coordinator
