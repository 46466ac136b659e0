#pragma once

#include <bit>
#include <cstddef>
#include <cstdint>
#include <type_traits>

#include "base/bytes.h"
#include "coding/packed_integers.h"

// One group of packed integers: a byte that holds the width, then rows of 16 words of 32 bits.
// Value i belongs to lane i mod 16, and each lane is a little-endian bit stream. Values wider than
// 32 bits have their low 32 bits in one such plane and the rest in a second.

namespace codedlm::coding {

inline constexpr size_t kGroupLaneCount = 16;
inline constexpr size_t kGroupRowBytes = kGroupLaneCount * sizeof(uint32_t);

// Returns the size of a group of `value_count` <= kGroupValueCount values, with its width byte.
constexpr size_t GetGroupSize(size_t value_count, uint32_t width) {
  const size_t lane_bits = DivideRoundingUp(value_count, kGroupLaneCount) * width;
  return 1 + DivideRoundingUp(lane_bits, 32) * kGroupRowBytes;
}

// Returns the fewest bits that hold every value in two's complement, or 0 if all are 0.
template <typename T>
uint32_t ComputeWidth(const T* values, size_t count) {
  using Unsigned = std::make_unsigned_t<T>;
  Unsigned bits = 0;
  for (size_t i = 0; i < count; ++i) {
    bits |= static_cast<Unsigned>(values[i]) << 1 ^
            static_cast<Unsigned>(values[i] >> (8 * sizeof(T) - 1));
  }
  return std::bit_width(bits);
}

// Appends one group of at most kGroupValueCount values.
void AppendGroup(std::span<const int32_t> values, Bytes& output);
void AppendGroup(std::span<const int64_t> values, Bytes& output);

// Writes the `value_count` values of the validated group at `group`, then zeros up to the next
// multiple of 64 values. The int32 form requires a width of at most 32.
void UnpackGroup(const uint8_t* group, size_t value_count, int32_t* values);
void UnpackGroup(const uint8_t* group, size_t value_count, int64_t* values);

// Unpacks validated groups of `value_count` values in all, with zeros after them as UnpackGroup.
template <typename T>
void UnpackGroups(const uint8_t* groups, size_t value_count, T* values) {
  for (size_t begin = 0; begin < value_count; begin += kGroupValueCount) {
    const size_t count = std::min(kGroupValueCount, value_count - begin);
    UnpackGroup(groups, count, values + begin);
    groups += GetGroupSize(count, *groups);
  }
}

}  // namespace codedlm::coding
