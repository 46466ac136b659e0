#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstdint>
#include <cstdlib>
#include <span>

#include "kernels/lanes.h"

// Helpers shared by the fixed_point*.cc files only.

namespace codedlm::kernels {

inline constexpr int kNarrowLimitBits = 30;

inline constexpr std::array<uint16_t, 3> kExp2Coefficients = {2565, 15110, 45313};
// ComputeExp2 returns 0 from this argument on.
inline constexpr uint32_t kExp2Cutoff = 31U << 16;

// Returns 2^-x in units of 2^-30, for x in units of 2^-16 and at most kExp2Cutoff. The cubic has a
// relative error of 1.3e-4. U is Lanes<uint32_t>.
template <typename U>
U ComputeExp2(U x) {
  const U fraction = x & 0xfffe;
  U deficit = {};
  for (const uint32_t coefficient : kExp2Coefficients) {
    deficit = MultiplyHigh16(fraction, coefficient - deficit);
  }
  return ((65536 - deficit) << 14) >> (x >> 16);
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

// Returns an addend that rounds a right shift, and that makes a magnitude of at most 2^61 positive.
// AVX2 has only a logical shift of 64 bits.
inline uint64_t GetShiftBias(int shift) {
  return (uint64_t{1} << 62) + ((uint64_t{1} << shift) >> 1);
}

// As ShiftRounding, truncated to T, for a magnitude of at most 2^61.
template <typename T>
T ShiftRoundingBiased(int64_t value, int shift) {
#if defined(__x86_64__)
  using Unsigned = std::make_unsigned_t<T>;
  const uint64_t bias = GetShiftBias(shift);
  return static_cast<T>(static_cast<Unsigned>((static_cast<uint64_t>(value) + bias) >> shift) -
                        static_cast<Unsigned>(bias >> shift));
#else
  return static_cast<T>(ShiftRounding(value, shift));
#endif
}

// output[i] = ShiftRounding(values[i], shift), which must fit 32 bits.
template <size_t kBytes>
void ShiftToInt32(std::span<const int64_t> values, int shift, int32_t* output) {
  size_t i = 0;
  // For AVX2, g++ narrows with 5 shuffles instead of 2.
  if constexpr (kBytes == 32) {
    using Wide = Vector<uint64_t, kBytes>;
    const Wide shifts = Wide{} + static_cast<uint64_t>(shift);
    const auto shift_values = [&](size_t index) {
      const Wide biased = LoadUnaligned<Wide>(&values[index]) + GetShiftBias(shift);
      return std::bit_cast<Vector<float, kBytes>>(biased >> shifts);
    };
    const size_t end = values.size() / 8 * 8;
#pragma GCC unroll 2
    for (; i < end; i += 8) {
      const auto pairs = std::bit_cast<Wide>(
          __builtin_shufflevector(shift_values(i), shift_values(i + 4), 0, 2, 8, 10, 4, 6, 12, 14));
      const auto narrow = std::bit_cast<Vector<uint32_t, kBytes>>(
          __builtin_shufflevector(pairs, pairs, 0, 2, 1, 3));
      StoreUnaligned(narrow - static_cast<uint32_t>(GetShiftBias(shift) >> shift), output + i);
    }
  }
  for (; i < values.size(); ++i) output[i] = ShiftRoundingBiased<int32_t>(values[i], shift);
}

// Returns the smallest right shift that leaves every magnitude below 2^bit_count before rounding.
inline int FindReducingShift(std::span<const int64_t> values, int bit_count) {
  uint64_t bits = 0;
#pragma GCC unroll 4
  for (const int64_t value : values) bits |= static_cast<uint64_t>(std::abs(value));
  return std::max(GetBitLength(bits) - bit_count, 0);
}

}  // namespace codedlm::kernels
