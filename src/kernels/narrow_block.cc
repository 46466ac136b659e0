#include "kernels/narrow_block.h"

#include <algorithm>
#include <cstring>

#include "base/random.h"
#include "base/status.h"
#include "kernels/fixed_point.h"
#include "kernels/instruction_set.h"
#include "kernels/panel_layout.h"
#include "kernels/simd.h"

namespace codedlm::kernels {
namespace {

using internal::kLineSize;

using TileLine = Vector<uint8_t, kLineSize>;
// An 8-bit tile, in the layout of attention.h.
using ByteTile = std::array<int8_t, GetTileSize(kMaxHeadSize)>;
// [position][channel], in units of 2^(the block's largest step exponent - kNarrowExponentBias).
using ExpandedTile = std::array<int32_t, GetTileSize(kMaxHeadSize)>;

constexpr int kExpansionBits = kNarrowExponentBias - kStepCodeExponentBias;
constexpr size_t kMaxKeyWordCount = GetNarrowKeyTileSize(kMaxHeadSize) / sizeof(int16_t);
constexpr size_t kMaxValueWordCount = GetNarrowValueTileSize(kMaxHeadSize) / sizeof(int16_t);

// The weights are odd and their magnitudes differ, so the changes of two bits never cancel.
alignas(kLineSize) constexpr auto kNarrowChecksumWeights = [] {
  std::array<int16_t, 1 << 14> weights{};
  static_assert(kMaxKeyWordCount + kMaxValueWordCount <= weights.size());
  for (size_t i = 0; i < weights.size(); ++i) {
    const uint64_t bits = SplitMix64::ComputeOutput(i, 0);
    const size_t other = (bits >> 1) % (i + 1);
    weights[i] = weights[other];
    weights[other] = static_cast<int16_t>((bits & 1) != 0 ? 2 * i + 1 : -(2 * i + 1));
  }
  return weights;
}();

// Calls visit(offset in the narrow tile, word_offsets) for each group of a key tile, where
// word_offsets[word] is the offset of a word's line in the 8-bit tile.
void ForEachKeyGroup(size_t head_size, const auto& visit) {
  const size_t panel_size = internal::GetPanelSize(head_size, 8);
  size_t offset = 0;
  for (size_t panel = 0; panel < kTilePositions / kPanelRows; panel += 2) {
    for (size_t line = 0; line < head_size / internal::kWordSize; line += 4) {
      std::array<size_t, 8> word_offsets;
      for (size_t word = 0; word < word_offsets.size(); ++word) {
        word_offsets[word] = (panel + word % 2) * panel_size + (line + word / 2) * kLineSize;
      }
      visit(offset, word_offsets);
      offset += kNarrowKeyBits * kLineSize;
    }
  }
}

int FindTopExponent(const uint8_t* step_codes) {
  return *std::max_element(step_codes, step_codes + kTilePositions) >> 3;
}

// `top_exponent` is at least that of `step_code`.
void ExpandHead(const int8_t* __restrict head, size_t head_size, uint8_t step_code,
                int top_exponent, int32_t* __restrict expanded) {
  const int32_t factor = (8 + (step_code & 7)) << kExpansionBits;
  const int shift = top_exponent - (step_code >> 3);
  for (size_t i = 0; i < head_size; ++i) expanded[i] = head[i] * factor >> shift;
}

// Returns the exponent of the unit of `expanded`, with the bias.
int ExpandTile(std::span<const int8_t> heads, const uint8_t* step_codes, ExpandedTile& expanded) {
  const size_t head_size = heads.size() / kTilePositions;
  const int top_exponent = FindTopExponent(step_codes);
  for (size_t position = 0; position < kTilePositions; ++position) {
    ExpandHead(&heads[position * head_size], head_size, step_codes[position], top_exponent,
               &expanded[position * head_size]);
  }
  return top_exponent;
}

// Writes digits in [-kLimit, kLimit - 1], and returns the exponent of the unit of `scales`.
template <int32_t kLimit>
int QuantizeTile(const ExpandedTile& expanded, std::span<int8_t> digits,
                 std::array<uint8_t, kTilePositions>& scales) {
  // A dividend is at most 2 * 16 * 255, so this many bits make every quotient exact.
  constexpr int kReciprocalBits = 21;
  const size_t head_size = digits.size() / kTilePositions;
  std::array<int32_t, kTilePositions> peaks;
  for (size_t position = 0; position < kTilePositions; ++position) {
    int32_t peak = 1;
    for (size_t i = 0; i < head_size; ++i) {
      peak = std::max(peak, std::abs(expanded[position * head_size + i]));
    }
    peaks[position] = peak;
  }
  const int32_t max_peak = std::ranges::max(peaks);
  int shift = 0;
  while (max_peak > (UINT8_MAX * kLimit) << shift) ++shift;
  for (size_t position = 0; position < kTilePositions; ++position) {
    const int32_t scale = ((peaks[position] - 1) / kLimit >> shift) + 1;
    const int32_t reciprocal = DivideRoundingUp(1 << kReciprocalBits, scale);
    const int32_t* __restrict head = &expanded[position * head_size];
    int8_t* __restrict output = &digits[position * head_size];
    for (size_t i = 0; i < head_size; ++i) {
      const int32_t level = ((head[i] >> shift) + kLimit * scale) * reciprocal >> kReciprocalBits;
      output[i] = static_cast<int8_t>(std::min(level - kLimit, kLimit - 1));
    }
    scales[position] = static_cast<uint8_t>(scale);
  }
  return shift;
}

void SubtractMeanKey(size_t head_size, int top_exponent, ExpandedTile& expanded,
                     NarrowSteps& steps) {
  constexpr int kPositionBits = std::countr_zero(kTilePositions);
  std::array<int32_t, kMaxHeadSize> mean = {};
  for (size_t offset = 0; offset < GetTileSize(head_size); offset += head_size) {
    for (size_t i = 0; i < head_size; ++i) mean[i] += expanded[offset + i];
  }
  steps.mean_step =
      QuantizeHead({mean.data(), head_size}, top_exponent - kNarrowExponentBias - kPositionBits,
                   {steps.GetMeanKey(), head_size});
  ExpandHead(steps.GetMeanKey(), head_size, steps.mean_step, top_exponent, mean.data());
  for (size_t offset = 0; offset < GetTileSize(head_size); offset += head_size) {
    for (size_t i = 0; i < head_size; ++i) expanded[offset + i] -= mean[i];
  }
}

uint32_t SumWeightedHalfWords(const int8_t* tile, size_t size, const int16_t* weights) {
  uint32_t sum = 0;
  for (size_t i = 0; i < size / sizeof(int16_t); ++i) {
    sum += static_cast<uint32_t>(LoadUnaligned<int16_t>(tile + i * sizeof(int16_t)) * weights[i]);
  }
  return sum;
}

}  // namespace

void PackNarrowKeyTile(std::span<const int8_t> keys, int8_t* key_tile) {
  alignas(kLineSize) ByteTile bytes;
  PackKeyTile(keys, bytes.data());
  ForEachKeyGroup(keys.size() / kTilePositions, [&](size_t offset, const auto& word_offsets) {
    std::array<TileLine, kNarrowKeyBits> lines = {};
    CODEDLM_UNROLL for (const internal::BitField& field : internal::kFiveBitFields) {
      const TileLine word = LoadUnaligned<TileLine>(&bytes[word_offsets[field.word]]);
      lines[field.line] |= ((word + internal::kNarrowKeyBias) & field.mask) << field.shift;
    }
    std::memcpy(key_tile + offset, lines.data(), sizeof(lines));
  });
}

void UnpackNarrowKeyTile(const int8_t* key_tile, std::span<int8_t> keys) {
  CODEDLM_CHECK(IsSupportedHeadSize(keys.size() / kTilePositions));
  alignas(kLineSize) ByteTile bytes;
  ForEachKeyGroup(keys.size() / kTilePositions, [&](size_t offset, const auto& word_offsets) {
    std::array<TileLine, 8> words = {};
    CODEDLM_UNROLL for (const internal::BitField& field : internal::kFiveBitFields) {
      const auto line = LoadUnaligned<TileLine>(key_tile + offset + field.line * kLineSize);
      words[field.word] |= line >> field.shift & field.mask;
    }
    for (size_t word = 0; word < words.size(); ++word) {
      StoreUnaligned(words[word] - internal::kNarrowKeyBias, &bytes[word_offsets[word]]);
    }
  });
  UnpackKeyTile(bytes.data(), keys);
}

void PackNarrowValueTile(std::span<const int8_t> values, int8_t* value_tile) {
  alignas(kLineSize) ByteTile bytes;
  PackValueTile(values, bytes.data());
  for (size_t offset = 0; offset < values.size(); offset += 2 * kLineSize) {
    const auto low = LoadUnaligned<TileLine>(&bytes[offset]) + internal::kNarrowValueBias;
    const auto high =
        LoadUnaligned<TileLine>(&bytes[offset + kLineSize]) + internal::kNarrowValueBias;
    StoreUnaligned((low & 15) | high << 4, value_tile + offset / 2);
  }
}

void UnpackNarrowValueTile(const int8_t* value_tile, std::span<int8_t> values) {
  CODEDLM_CHECK(IsSupportedHeadSize(values.size() / kTilePositions));
  alignas(kLineSize) ByteTile bytes;
  for (size_t offset = 0; offset < values.size(); offset += 2 * kLineSize) {
    const auto line = LoadUnaligned<TileLine>(value_tile + offset / 2);
    StoreUnaligned((line & 15) - internal::kNarrowValueBias, &bytes[offset]);
    StoreUnaligned((line >> 4) - internal::kNarrowValueBias, &bytes[offset + kLineSize]);
  }
  UnpackValueTile(bytes.data(), values);
}

void NarrowKeys(std::span<int8_t> keys, const uint8_t* step_codes, NarrowSteps& steps) {
  CODEDLM_CHECK(IsSupportedHeadSize(keys.size() / kTilePositions));
  // The byte -128 comes only from memory damage, and would exceed the range of QuantizeHead.
  for (int8_t& key : keys) key = std::max<int8_t>(key, -INT8_MAX);
  RunVectorized([=, &steps] {
    alignas(kLineSize) ExpandedTile expanded;
    const int exponent = ExpandTile(keys, step_codes, expanded);
    SubtractMeanKey(keys.size() / kTilePositions, exponent, expanded, steps);
    steps.key_exponent = static_cast<uint8_t>(
        exponent + QuantizeTile<internal::kNarrowKeyBias>(expanded, keys, steps.key_scales));
  });
  steps.padding = 0;
}

void NarrowValues(std::span<int8_t> values, const uint8_t* step_codes, NarrowSteps& steps) {
  CODEDLM_CHECK(IsSupportedHeadSize(values.size() / kTilePositions));
  RunVectorized([=, &steps] {
    alignas(kLineSize) ExpandedTile expanded;
    const int exponent = ExpandTile(values, step_codes, expanded);
    steps.value_exponent = static_cast<uint8_t>(
        exponent + QuantizeTile<internal::kNarrowValueBias>(expanded, values, steps.value_scales));
  });
}

uint32_t ComputeNarrowChecksum(const int8_t* key_tile, const int8_t* value_tile, size_t head_size) {
  return RunVectorized([=] {
    return SumWeightedHalfWords(key_tile, GetNarrowKeyTileSize(head_size),
                                internal::GetNarrowChecksumWeights(true)) +
           SumWeightedHalfWords(value_tile, GetNarrowValueTileSize(head_size),
                                internal::GetNarrowChecksumWeights(false));
  });
}

const int16_t* internal::GetNarrowChecksumWeights(bool is_key) {
  return &kNarrowChecksumWeights[is_key ? 0 : kMaxKeyWordCount];
}

}  // namespace codedlm::kernels
