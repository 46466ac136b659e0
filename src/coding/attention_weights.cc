#include "coding/attention_weights.h"

#include <algorithm>
#include <array>
#include <bit>
#include <vector>

#include "coding/simd.h"
#include "model/kv_block.h"

// A group is a header byte, with its form in the high half and a shift in the low half, and then
// its weights, shifted right, in that form.

namespace codedlm::coding {
namespace {

constexpr size_t kWeightGroupSize = model::kBlockPositions;
constexpr size_t kHalfGroupSize = kWeightGroupSize / 2;
constexpr size_t kMaxWeightGroupBytes = 1 + kWeightGroupSize * sizeof(uint16_t);

enum class WeightForm : uint8_t {
  kZeros,    // No bytes.
  kNibbles,  // Byte i has weight i in its low half, and weight i + 32 in its high half.
  kBytes,
  kWords,
  kSparse,  // A uint64 mask of the nonzero weights, and one byte for each of them.
};

using GroupBytes = std::array<uint8_t, kWeightGroupSize>;

uint64_t FindNonzeroBytes(const GroupBytes& bytes) {
  GroupBytes flags;
  for (size_t i = 0; i < kWeightGroupSize; ++i) flags[i] = bytes[i] != 0 ? 1 : 0;
  uint64_t mask = 0;
  // The product gathers the lowest bit of each byte in the highest byte.
  for (size_t i = 0; i < kWeightGroupSize; i += 8)
    mask |= LoadUnaligned<uint64_t>(&flags[i]) * 0x0102040810204080 >> 56 << i;
  return mask;
}

// Writes at most kMaxWeightGroupBytes, and returns their end.
uint8_t* EncodeWeightGroup(const uint16_t* weights, uint8_t* output) {
  uint16_t bits = 0;
  for (size_t i = 0; i < kWeightGroupSize; ++i) bits |= weights[i];
  const int shift = std::countr_zero(bits) % 16;
  const auto write = [&](WeightForm form, int header_shift, const void* data, size_t size) {
    *output = static_cast<uint8_t>(static_cast<int>(form) << 4 | header_shift);
    std::memcpy(output + 1, data, size);
    return output + 1 + size;
  };
  if (bits == 0) return write(WeightForm::kZeros, 0, weights, 0);
  if (bits >> shift > 255) return write(WeightForm::kWords, 0, weights, 2 * kWeightGroupSize);
  GroupBytes bytes;
  for (size_t i = 0; i < kWeightGroupSize; ++i)
    bytes[i] = static_cast<uint8_t>(weights[i] >> shift);
  uint64_t mask = FindNonzeroBytes(bytes);
  const size_t dense_size = bits >> shift > 15 ? kWeightGroupSize : kHalfGroupSize;
  if (sizeof(mask) + std::popcount(mask) < dense_size) {
    uint8_t* end = write(WeightForm::kSparse, shift, &mask, sizeof(mask));
    for (; mask != 0; mask &= mask - 1) *end++ = bytes[std::countr_zero(mask)];
    return end;
  }
  if (dense_size == kWeightGroupSize)
    return write(WeightForm::kBytes, shift, bytes.data(), kWeightGroupSize);
  for (size_t i = 0; i < kHalfGroupSize; ++i) bytes[i] |= bytes[i + kHalfGroupSize] << 4;
  return write(WeightForm::kNibbles, shift, bytes.data(), kHalfGroupSize);
}

// Returns the size of the group at the start of `bytes`. It exceeds theirs if they have none.
size_t MeasureWeightGroup(ByteView bytes) {
  if (bytes.empty()) return SIZE_MAX;
  switch (static_cast<WeightForm>(bytes[0] >> 4)) {
    case WeightForm::kZeros:
      return 1;
    case WeightForm::kNibbles:
      return 1 + kHalfGroupSize;
    case WeightForm::kBytes:
      return 1 + kWeightGroupSize;
    case WeightForm::kWords:
      return kMaxWeightGroupBytes;
    case WeightForm::kSparse:
      if (bytes.size() <= sizeof(uint64_t)) break;
      return 1 + sizeof(uint64_t) + std::popcount(LoadUnaligned<uint64_t>(&bytes[1]));
  }
  return SIZE_MAX;
}

void DecodeWeightGroup(const uint8_t* __restrict group, uint16_t* __restrict weights) {
  const auto form = static_cast<WeightForm>(*group >> 4);
  const int shift = *group++ & 15;
  if (form == WeightForm::kWords) {
    for (size_t i = 0; i < kWeightGroupSize; ++i)
      weights[i] = LoadUnaligned<uint16_t>(group + 2 * i) << shift;
  } else if (form == WeightForm::kBytes) {
    for (size_t i = 0; i < kWeightGroupSize; ++i) weights[i] = group[i] << shift;
  } else if (form == WeightForm::kNibbles) {
    for (size_t i = 0; i < kHalfGroupSize; ++i) {
      weights[i] = (group[i] & 15) << shift;
      weights[i + kHalfGroupSize] = (group[i] >> 4) << shift;
    }
  } else {
    std::fill_n(weights, kWeightGroupSize, 0);
    if (form == WeightForm::kZeros) return;
    const uint8_t* value = group + sizeof(uint64_t);
    for (uint64_t mask = LoadUnaligned<uint64_t>(group); mask != 0; mask &= mask - 1)
      weights[std::countr_zero(mask)] = *value++ << shift;
  }
}

}  // namespace

Bytes EncodeAttentionWeights(std::span<const uint16_t> weights, size_t row_count) {
  const size_t row_length = weights.size() / row_count;
  const size_t stride = row_length / kWeightGroupSize * kMaxWeightGroupBytes;
  Bytes bytes(row_count * stride);
  std::vector<size_t> sizes(row_count);
  for (size_t row = 0; row < row_count; ++row) {
    sizes[row] = kernels::RunVectorized(
        [input = weights.subspan(row * row_length, row_length), begin = &bytes[row * stride]] {
          uint8_t* end = begin;
          for (size_t i = 0; i < input.size(); i += kWeightGroupSize)
            end = EncodeWeightGroup(&input[i], end);
          return end - begin;
        });
  }
  const size_t row_size = std::ranges::max(sizes);
  for (size_t row = 0; row < row_count; ++row) {
    uint8_t* begin = &bytes[row * row_size];
    std::memmove(begin, &bytes[row * stride], sizes[row]);
    std::fill(begin + sizes[row], begin + row_size, 0);
  }
  bytes.resize(row_count * row_size);
  return bytes;
}

bool AreAttentionWeightsValid(ByteView bytes, size_t row_count, size_t weight_count) {
  const size_t row_size = bytes.size() / row_count;
  const size_t group_count = weight_count / row_count / kWeightGroupSize;
  if (bytes.size() % row_count != 0 || row_size > group_count * kMaxWeightGroupBytes) return false;
  for (size_t row = 0; row < row_count; ++row) {
    ByteView rest = bytes.subspan(row * row_size, row_size);
    for (size_t group = 0; group < group_count; ++group) {
      const size_t size = MeasureWeightGroup(rest);
      if (size > rest.size()) return false;
      rest = rest.subspan(size);
    }
  }
  return true;
}

void DecodeAttentionWeights(ByteView bytes, size_t row_count, std::span<uint16_t> weights) {
  const size_t row_size = bytes.size() / row_count;
  const size_t row_length = weights.size() / row_count;
  kernels::RunVectorized([=] {
    for (size_t row = 0; row < row_count; ++row) {
      ByteView rest = bytes.subspan(row * row_size, row_size);
      for (size_t i = row * row_length; i < (row + 1) * row_length; i += kWeightGroupSize) {
        DecodeWeightGroup(rest.data(), &weights[i]);
        rest = rest.subspan(MeasureWeightGroup(rest));
      }
    }
  });
}

}  // namespace codedlm::coding
