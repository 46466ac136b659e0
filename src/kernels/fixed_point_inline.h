#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>

// Helpers shared by the fixed_point*.cc files only.

namespace codedlm::kernels {

// ComputeExp2 returns 0 from this argument on.
inline constexpr uint32_t kExp2Cutoff = 31U << 16;

// Returns 2^-x in units of 2^-30, for x in units of 2^-16 and at most kExp2Cutoff. The cubic has a
// relative error of 1.3e-4, and every product fits 32 bits.
inline uint32_t ComputeExp2(uint32_t x) {
  const uint32_t fraction = (x & 0xffff) >> 1;
  uint32_t value = 15110 - ((fraction * 2565) >> 15);
  value = 45313 - ((fraction * value) >> 15);
  value = 65536 - ((fraction * value) >> 15);
  return (value << 14) >> (x >> 16);
}

inline int GetBitLength(uint64_t value) { return static_cast<int>(std::bit_width(value)); }

// Returns value / 2^shift, with halves rounded up. `shift` is in [0, 62].
inline int64_t ShiftRounding(int64_t value, int shift) {
  return (value + ((int64_t{1} << shift) >> 1)) >> shift;
}

}  // namespace codedlm::kernels
