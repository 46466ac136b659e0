#pragma once

#include <bit>
#include <cmath>
#include <cstdint>
#include <initializer_list>

#include "base/event_loop.h"
#include "base/random.h"

namespace codedlm::testing {

// The distributions that scenarios are drawn from. Ranges are inclusive.
class ScenarioRandom : public SplitMix64 {
 public:
  using SplitMix64::SplitMix64;

  bool DrawBoolean(double probability) { return DrawFraction() < probability; }
  uint32_t DrawInteger(uint32_t min, uint32_t max) {
    return min + static_cast<uint32_t>(DrawBelow(max - min + 1));
  }
  template <typename T>
  T DrawChoice(std::initializer_list<T> choices) {
    return choices.begin()[DrawBelow(choices.size())];
  }
  Duration DrawTime(Duration max) { return Duration(DrawBelow(max.count() + 1)); }
  Duration DrawLogUniform(Duration min, Duration max) {
    const double ratio = static_cast<double>(max.count()) / static_cast<double>(min.count());
    return std::chrono::duration_cast<Duration>(min * std::pow(ratio, DrawFraction()));
  }
  // Returns `count` of the bits of `mask`, which must have that many.
  uint64_t DrawSubset(uint64_t mask, uint32_t count) {
    uint64_t subset = 0;
    for (; count > 0; --count) {
      uint64_t rest = mask & ~subset;
      for (uint64_t skipped = DrawBelow(std::popcount(rest)); skipped > 0; --skipped)
        rest &= rest - 1;
      subset |= rest & -rest;
    }
    return subset;
  }
};

}  // namespace codedlm::testing
