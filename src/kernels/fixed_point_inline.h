#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>

#include "kernels/lanes.h"

// Helpers shared by the fixed_point*.cc files only.

namespace codedlm::kernels {

// ComputeExp2 returns 0 from this argument on.
inline constexpr uint32_t kExp2Cutoff = 31U << 16;

// Returns 2^-x in units of 2^-30, for x in units of 2^-16 and at most kExp2Cutoff. The cubic has a
// relative error of 1.3e-4. U is Lanes<uint32_t>.
template <typename U>
U ComputeExp2(U x) {
  const U fraction = x & 0xfffe;
  U value = 15110 - MultiplyHigh16(fraction, U{} + 2565);
  value = 45313 - MultiplyHigh16(fraction, value);
  value = 65536 - MultiplyHigh16(fraction, value);
  return (value << 14) >> (x >> 16);
}

inline int GetBitLength(uint64_t value) { return static_cast<int>(std::bit_width(value)); }

// Returns value / 2^shift, with halves rounded up. `shift` is in [0, 62].
inline int64_t ShiftRounding(int64_t value, int shift) {
  return (value + ((int64_t{1} << shift) >> 1)) >> shift;
}

inline constexpr uint32_t kQuarterTurn = 1U << 30;

// Returns the sine of phase / 2^32 turns, in units of 2^-fraction_bits.
inline int32_t ComputeSine(uint32_t phase, int fraction_bits) {
  const int64_t half_turn_phase = phase & 0x7fffffffU;
  const int64_t x = std::min(half_turn_phase, (int64_t{1} << 31) - half_turn_phase);
  const int64_t square = (x * x) >> 30;
  int64_t value = 85274807 - ((square * 4641343) >> 30);
  value = 693514909 - ((square * value) >> 30);
  value = 1686623270 - ((square * value) >> 30);
  const auto magnitude = static_cast<int32_t>(ShiftRounding(x * value, 60 - fraction_bits));
  return (phase >> 31) != 0 ? -magnitude : magnitude;
}

}  // namespace codedlm::kernels
