#include "coding/packed_group.h"

#include <algorithm>
#include <array>

#include "coding/simd.h"

namespace codedlm::coding {
namespace {

using GroupWords = std::array<int32_t, kGroupValueCount>;

// Packs the low `width` bits, 1 to 32, of `depth` values for each lane.
template <size_t kBytes>
void PackPlane(const int32_t* values, size_t depth, uint32_t width, uint8_t* plane) {
  using V = Vector<uint32_t, kBytes>;
  const uint32_t mask = UINT32_MAX >> (32 - width);
  for (size_t offset = 0; offset < kGroupRowBytes; offset += kBytes) {
    uint8_t* row = plane + offset;
    V word = {};
    uint32_t used_bits = 0;
    for (size_t i = 0; i < depth; ++i) {
      const V value = LoadUnaligned<V>(values + i * kGroupLaneCount + offset / 4) & mask;
      word |= value << used_bits;
      used_bits += width;
      if (used_bits >= 32) {
        StoreUnaligned(word, row);
        row += kGroupRowBytes;
        used_bits -= 32;
        word = value >> 1 >> (width - used_bits - 1);
      }
    }
    if (used_bits > 0) StoreUnaligned(word, row);
  }
}

// The inverse of PackPlane, with sign extension.
template <size_t kBytes>
void UnpackPlane(const uint8_t* __restrict plane, size_t depth, uint32_t width,
                 int32_t* __restrict values) {
  using V = Vector<uint32_t, kBytes>;
  using SignedV = Vector<int32_t, kBytes>;
  for (size_t i = 0; i < depth; ++i) {
    const size_t end_bit = (i + 1) * width;
    const uint8_t* first_row = plane + i * width / 32 * kGroupRowBytes;
    const uint8_t* last_row = plane + (end_bit - 1) / 32 * kGroupRowBytes;
    for (size_t offset = 0; offset < kGroupRowBytes; offset += kBytes) {
      // Moves the value to the top of the word. If both rows are the same, this is a rotation.
      const V aligned = LoadUnaligned<V>(last_row + offset) << (-end_bit % 32) |
                        LoadUnaligned<V>(first_row + offset) >> (end_bit % 32);
      StoreUnaligned(reinterpret_cast<SignedV>(aligned) >> (32 - width),
                     values + i * kGroupLaneCount + offset / 4);
    }
  }
}

// UnpackPlane for a full group and a constant width: no index arithmetic, and each row loaded once.
template <size_t kBytes, uint32_t kWidth>
void UnpackFullPlane(const uint8_t* plane, int32_t* values) {
  using V = Vector<uint32_t, kBytes>;
  using SignedV = Vector<int32_t, kBytes>;
  for (size_t offset = 0; offset < kGroupRowBytes; offset += kBytes) {
    V word = {};
#pragma GCC unroll 32
    for (uint32_t i = 0; i < 32; ++i) {
      const uint32_t begin = i * kWidth % 32;
      const uint32_t end = begin + kWidth;
      const V previous_word = word;
      if (begin == 0 || end > 32) {
        word = LoadUnaligned<V>(plane + ((i + 1) * kWidth - 1) / 32 * kGroupRowBytes + offset);
      }
      V aligned = word << (-end % 32);
      if (end > 32) aligned |= previous_word >> (end % 32);
      StoreUnaligned(reinterpret_cast<SignedV>(aligned) >> (32 - kWidth),
                     values + i * kGroupLaneCount + offset / 4);
    }
  }
}

// Cache shares and the shares of weight rounds have these widths.
constexpr uint32_t kMinUnrolledWidth = 4;
constexpr uint32_t kMaxUnrolledWidth = 24;

template <uint32_t kWidth>
void DispatchFullPlane(const uint8_t* plane, int32_t* values) {
  RunWithVectorWidth(
      [=]<size_t kBytes>(VectorWidth<kBytes>) { UnpackFullPlane<kBytes, kWidth>(plane, values); });
}

constexpr auto kFullPlaneUnpackers = []<size_t... kIndexes>(std::index_sequence<kIndexes...>) {
  return std::array{&DispatchFullPlane<kMinUnrolledWidth + kIndexes>...};
}
(std::make_index_sequence<kMaxUnrolledWidth - kMinUnrolledWidth + 1>());

// Appends the width byte and room for the planes, and returns the first plane.
uint8_t* AllocateGroup(size_t value_count, uint32_t width, Bytes& output) {
  const size_t offset = output.size();
  output.resize(offset + GetGroupSize(value_count, width));
  output[offset] = static_cast<uint8_t>(width);
  return output.data() + offset + 1;
}

void PackWords(const int32_t* values, size_t depth, uint32_t width, uint8_t* plane) {
  if (width == 0) return;
  RunWithVectorWidth(
      [=]<size_t kBytes>(VectorWidth<kBytes>) { PackPlane<kBytes>(values, depth, width, plane); });
}

void UnpackWords(const uint8_t* plane, size_t depth, uint32_t width, int32_t* values) {
  if (width == 0) {
    std::fill_n(values, depth * kGroupLaneCount, 0);
    return;
  }
  if (depth * kGroupLaneCount == kGroupValueCount && width >= kMinUnrolledWidth &&
      width <= kMaxUnrolledWidth) {
    kFullPlaneUnpackers[width - kMinUnrolledWidth](plane, values);
    return;
  }
  RunWithVectorWidth([=]<size_t kBytes>(VectorWidth<kBytes>) {
    UnpackPlane<kBytes>(plane, depth, width, values);
  });
}

}  // namespace

void AppendGroup(std::span<const int32_t> values, Bytes& output) {
  const size_t count = values.size();
  const uint32_t width = kernels::RunVectorized([=] { return ComputeWidth(values.data(), count); });
  const size_t depth = DivideRoundingUp(count, kGroupLaneCount);
  uint8_t* plane = AllocateGroup(count, width, output);
  if (count % kGroupLaneCount == 0) {
    PackWords(values.data(), depth, width, plane);
    return;
  }
  alignas(64) GroupWords padded;
  std::fill_n(std::ranges::copy(values, padded.begin()).out, -count % kGroupLaneCount, 0);
  PackWords(padded.data(), depth, width, plane);
}

void AppendGroup(std::span<const int64_t> values, Bytes& output) {
  const size_t count = values.size();
  alignas(64) GroupWords low_words = {};
  alignas(64) GroupWords high_words = {};
  const uint32_t width = kernels::RunVectorized([&, values, count] {
    for (size_t i = 0; i < count; ++i) {
      low_words[i] = static_cast<int32_t>(values[i]);
      high_words[i] = static_cast<int32_t>(values[i] >> 32);
    }
    return ComputeWidth(values.data(), count);
  });
  const size_t depth = DivideRoundingUp(count, kGroupLaneCount);
  uint8_t* plane = AllocateGroup(count, width, output);
  PackWords(low_words.data(), depth, std::min(width, 32U), plane);
  if (width > 32) PackWords(high_words.data(), depth, width - 32, plane + depth * kGroupRowBytes);
}

void UnpackGroup(const uint8_t* group, size_t value_count, int32_t* values) {
  UnpackWords(group + 1, DivideRoundingUp(value_count, kGroupLaneCount), *group, values);
  std::fill_n(values + value_count, -value_count % kCombineStep, 0);
}

void UnpackGroup(const uint8_t* group, size_t value_count, int64_t* values) {
  const uint32_t width = *group;
  const size_t depth = DivideRoundingUp(value_count, kGroupLaneCount);
  alignas(64) GroupWords low_words;
  UnpackWords(group + 1, depth, std::min(width, 32U), low_words.data());
  if (width <= 32) {
    kernels::RunVectorized(
        [&, value_count, values] { std::copy_n(low_words.begin(), value_count, values); });
  } else {
    alignas(64) GroupWords high_words;
    UnpackWords(group + 1 + depth * kGroupRowBytes, depth, width - 32, high_words.data());
    kernels::RunVectorized([&, value_count, values] {
      for (size_t i = 0; i < value_count; ++i) {
        values[i] = int64_t{high_words[i]} << 32 | static_cast<uint32_t>(low_words[i]);
      }
    });
  }
  std::fill_n(values + value_count, -value_count % kCombineStep, 0);
}

}  // namespace codedlm::coding
