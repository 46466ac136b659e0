#include "kernels/attention.h"

#include <cstring>
#include <numeric>

#include "base/status.h"
#include "kernels/attention_simd.h"
#include "kernels/checksum.h"
#include "kernels/instruction_set.h"
#include "kernels/packed_input.h"
#include "kernels/panel_layout.h"
#include "kernels/tile_list.h"

// A key tile is the 8-bit panels of the matrix [position][channel], and a value tile is those of
// its transpose, so both products can run on the micro-kernels of the weights. Only the instruction
// sets that attention_simd.h does not cover do so.

namespace codedlm::kernels {
namespace {

using internal::GetPanelOffset;
using internal::GetPanelSize;
using internal::kLineSize;
using internal::kStepColumns;
using internal::kWordSize;
using internal::PackedInput;
using internal::StepVector;

static_assert(kHeadSizeMultiple % kPanelRows == 0 && kHeadSizeMultiple % kStepColumns == 0);

constexpr size_t kValuePanelSize = GetPanelSize(kTilePositions, 8);
// The sums stay in registers over this many value tiles, while as many more are prefetched.
constexpr size_t kValueTilesPerSum = 2;
// Bounds the scratch memory for weights, so that it stays in the cache.
constexpr size_t kMaxBatchQueries = 32;

size_t GetKeyOffset(size_t head_size, size_t position, size_t channel) {
  return position / kPanelRows * GetPanelSize(head_size, 8) +
         GetPanelOffset(position % kPanelRows, channel);
}

size_t GetValueOffset(size_t position, size_t channel) {
  return channel / kPanelRows * kValuePanelSize + GetPanelOffset(channel % kPanelRows, position);
}

void CheckPosition(size_t head_size, size_t position) {
  CODEDLM_CHECK(IsSupportedHeadSize(head_size) && position < kTilePositions);
}

size_t GetTileHeadSize(size_t tile_size) {
  CODEDLM_CHECK(tile_size % kTilePositions == 0 && IsSupportedHeadSize(tile_size / kTilePositions));
  return tile_size / kTilePositions;
}

// Returns the number of queries in `query_elements`, after checking the array by position.
size_t CountQueries(size_t query_elements, size_t head_size, size_t position_count,
                    size_t position_elements, size_t position_stride) {
  CODEDLM_CHECK(IsSupportedHeadSize(head_size) && query_elements % head_size == 0);
  const size_t query_count = query_elements / head_size;
  if (query_count == 0 || position_count == 0) return 0;
  CODEDLM_CHECK(position_stride >= position_count &&
                position_elements >= (query_count - 1) * position_stride + position_count);
  return query_count;
}

// A micro-kernel prefetches the tiles after its own, which leaves the first `tile_count` to this.
void PrefetchFirstTiles(std::span<const int8_t* const> tiles, size_t tile_count, size_t head_size) {
  for (const int8_t* tile : tiles.first(std::min(tile_count, tiles.size()))) {
    internal::PrefetchBytes(ViewBytes(std::span(tile, GetTileSize(head_size))));
  }
}

// The micro-kernels take signed bytes, so a weight is split into 256 * high + low + kWeightOffset.
// Query q gets rows 2q (low) and 2q + 1 (high), and a last row of ones accounts for the offset.
constexpr uint32_t kWeightOffset = 0x8080;

// Returns bits [kShift, kShift + 8) of each of kStepColumns weights, less 128.
template <int kShift>
StepVector ExtractWeightDigits(const uint16_t* weights) {
  using WeightVector [[gnu::vector_size(2 * kStepColumns)]] = uint16_t;
  WeightVector vector;
  std::memcpy(&vector, weights, sizeof(vector));
  return __builtin_convertvector(vector >> kShift, StepVector) ^ -128;
}

void PackWeights(const uint16_t* weights, size_t weight_stride, size_t query_count,
                 size_t position_count, PackedInput& input) {
  input.Reset(2 * query_count + 1, position_count);
  for (size_t query = 0; query < query_count; ++query) {
    const uint16_t* row = weights + query * weight_stride;
    input.GenerateRow(2 * query, [row](size_t i) { return ExtractWeightDigits<0>(row + i); });
    input.GenerateRow(2 * query + 1, [row](size_t i) { return ExtractWeightDigits<8>(row + i); });
  }
  input.GenerateRow(2 * query_count, [](size_t /*position*/) { return StepVector{} + 1; });
}

// `products` is shaped [input row][head_size].
void MultiplyValueTiles(std::span<const int8_t* const> tiles, size_t head_size,
                        const PackedInput& input, int32_t* products,
                        std::span<uint64_t> checksums) {
  constexpr size_t kTileSteps = kTilePositions / kStepColumns;
  const size_t panel_count = head_size / kPanelRows;
  for (size_t tile = 0; tile < tiles.size(); tile += kValueTilesPerSum) {
    const size_t tile_count = std::min(kValueTilesPerSum, tiles.size() - tile);
    const size_t next_tile = std::min(tile + tile_count, tiles.size() - tile_count);
    for (size_t panel = 0; panel < panel_count; panel += input.GetMaxPanelCount()) {
      input.MultiplyPanels({.plane_bits = 8,
                            .panels = {.segments = tiles.subspan(tile, tile_count),
                                       .offset = panel * kValuePanelSize,
                                       .panel_stride = kValuePanelSize,
                                       .steps_per_segment = kTileSteps},
                            .panel_count = std::min(input.GetMaxPanelCount(), panel_count - panel),
                            .first_step = tile * kTileSteps,
                            .next_segments = &tiles[next_tile],
                            .next_offset = panel * kValuePanelSize},
                           products + panel * kPanelRows, head_size);
    }
    for (size_t i = tile; i < std::min(tile + tile_count, checksums.size()); ++i) {
      checksums[i] += ComputeValueTileChecksum(tiles[i], head_size, kTilePositions);
    }
  }
}

// Unsigned arithmetic wraps modulo 2^32.
void AddDigitProducts(const uint32_t* products, size_t query_count, size_t head_size,
                      uint32_t* sums) {
  RunVectorized([=] {
    const uint32_t* value_totals = products + 2 * query_count * head_size;
    for (size_t query = 0; query < query_count; ++query) {
      const uint32_t* low = products + 2 * query * head_size;
      const uint32_t* high = low + head_size;
      uint32_t* row = sums + query * head_size;
      for (size_t channel = 0; channel < head_size; ++channel) {
        row[channel] += low[channel] + 256 * high[channel] + kWeightOffset * value_totals[channel];
      }
    }
  });
}

// Return the checksum weight of the word at `offset` of a tile, and of the words after it.
const uint32_t* GetKeyChecksumWeights(size_t offset) {
  return internal::GetTileChecksumWeights(true) + offset / kWordSize;
}

const uint32_t* GetValueChecksumWeights(size_t offset) {
  return internal::GetTileChecksumWeights(false) + offset / kWordSize;
}

// Returns the weighted sum of the bits that `mask` selects in the first `row_count` words of lines
// that are `stride` bytes apart.
uint64_t SumMaskedLines(const int8_t* lines, const uint32_t* weights, size_t line_count,
                        size_t stride, uint32_t row_count, uint32_t mask) {
  return RunVectorized([=] {
    std::array<uint64_t, kPanelRows> sums{};
    for (size_t offset = 0; offset < line_count * stride; offset += stride) {
      std::array<uint32_t, kPanelRows> words;
      std::memcpy(words.data(), lines + offset, kLineSize);
#pragma GCC unroll 1
      for (size_t row = 0; row < kPanelRows; ++row) {
        sums[row] += uint64_t{words[row] & mask} * weights[offset / kWordSize + row];
      }
    }
    return std::accumulate(sums.begin(), sums.begin() + row_count, uint64_t{0});
  });
}

}  // namespace

void StoreKey(std::span<const int8_t> key, size_t position, int8_t* key_tile) {
  CheckPosition(key.size(), position);
  for (size_t channel = 0; channel < key.size(); channel += kWordSize) {
    std::memcpy(key_tile + GetKeyOffset(key.size(), position, channel), &key[channel], kWordSize);
  }
}

void LoadKey(const int8_t* key_tile, size_t position, std::span<int8_t> key) {
  CheckPosition(key.size(), position);
  for (size_t channel = 0; channel < key.size(); channel += kWordSize) {
    std::memcpy(&key[channel], key_tile + GetKeyOffset(key.size(), position, channel), kWordSize);
  }
}

void StoreValue(std::span<const int8_t> value, size_t position, int8_t* value_tile) {
  CheckPosition(value.size(), position);
  for (size_t channel = 0; channel < value.size(); channel += kPanelRows) {
    int8_t* line = value_tile + GetValueOffset(position, channel);
    for (size_t row = 0; row < kPanelRows; ++row) line[row * kWordSize] = value[channel + row];
  }
}

void LoadValue(const int8_t* value_tile, size_t position, std::span<int8_t> value) {
  CheckPosition(value.size(), position);
  for (size_t channel = 0; channel < value.size(); channel += kPanelRows) {
    const int8_t* line = value_tile + GetValueOffset(position, channel);
    for (size_t row = 0; row < kPanelRows; ++row) value[channel + row] = line[row * kWordSize];
  }
}

void PackKeyTile(std::span<const int8_t> keys, int8_t* key_tile) {
  const size_t head_size = GetTileHeadSize(keys.size());
  for (size_t offset = 0; offset < keys.size(); offset += kPanelRows * head_size) {
    internal::PackPanel(&keys[offset], head_size, 8, reinterpret_cast<uint8_t*>(key_tile + offset));
  }
}

void UnpackKeyTile(const int8_t* key_tile, std::span<int8_t> keys) {
  const size_t head_size = GetTileHeadSize(keys.size());
  for (size_t offset = 0; offset < keys.size(); offset += kPanelRows * head_size) {
    internal::UnpackPanel(reinterpret_cast<const uint8_t*>(key_tile + offset), head_size, 8,
                          &keys[offset]);
  }
}

void PackValueTile(std::span<const int8_t> values, int8_t* value_tile) {
  const size_t head_size = GetTileHeadSize(values.size());
  for (size_t channel = 0; channel < head_size; channel += kPanelRows) {
    for (size_t position = 0; position < kTilePositions; position += kWordSize) {
      const int8_t* source = &values[position * head_size + channel];
      std::array<int8_t, kLineSize> line;
      for (size_t row = 0; row < kPanelRows; ++row) {
        for (size_t byte = 0; byte < kWordSize; ++byte) {
          line[row * kWordSize + byte] = source[byte * head_size + row];
        }
      }
      std::memcpy(value_tile + GetValueOffset(position, channel), line.data(), kLineSize);
    }
  }
}

void UnpackValueTile(const int8_t* value_tile, std::span<int8_t> values) {
  const size_t head_size = GetTileHeadSize(values.size());
  for (size_t channel = 0; channel < head_size; channel += kPanelRows) {
    for (size_t position = 0; position < kTilePositions; position += kWordSize) {
      const int8_t* line = value_tile + GetValueOffset(position, channel);
      std::array<std::array<int8_t, kPanelRows>, kWordSize> positions;
      for (size_t row = 0; row < kPanelRows; ++row) {
        for (size_t byte = 0; byte < kWordSize; ++byte) {
          positions[byte][row] = line[row * kWordSize + byte];
        }
      }
      for (size_t byte = 0; byte < kWordSize; ++byte) {
        std::memcpy(&values[(position + byte) * head_size + channel], positions[byte].data(),
                    kPanelRows);
      }
    }
  }
}

uint64_t ComputeKeyChecksum(std::span<const int8_t> key, size_t position) {
  const uint32_t* weights = GetKeyChecksumWeights(GetKeyOffset(key.size(), position, 0));
  uint64_t sum = 0;
  for (size_t channel = 0; channel < key.size(); channel += kWordSize, weights += kPanelRows) {
    uint32_t word = 0;
    std::memcpy(&word, &key[channel], kWordSize);
    sum += uint64_t{word} * *weights;
  }
  return sum;
}

uint64_t ComputeValueChecksum(std::span<const int8_t> value, size_t position) {
  const uint32_t* first_weight = GetValueChecksumWeights(GetValueOffset(position, 0));
  const uint64_t sum = RunVectorized([=] {
    std::array<uint64_t, kPanelRows> sums{};
    const uint32_t* weights = first_weight;
    for (size_t channel = 0; channel < value.size(); channel += kPanelRows) {
#pragma GCC unroll 1
      for (size_t row = 0; row < kPanelRows; ++row) {
        sums[row] += uint64_t{static_cast<uint8_t>(value[channel + row])} * weights[row];
      }
      weights += kValuePanelSize / kWordSize;
    }
    return std::accumulate(sums.begin(), sums.end(), uint64_t{0});
  });
  return sum << 8 * (position % kWordSize);
}

uint64_t ComputeKeyTileChecksum(const int8_t* key_tile, size_t head_size, size_t position_count) {
  const size_t full_size = position_count / kPanelRows * GetPanelSize(head_size, 8);
  const uint64_t sum =
      internal::SumWeightedWords(key_tile, GetKeyChecksumWeights(0), full_size / kWordSize);
  if (position_count % kPanelRows == 0) return sum;
  return sum + SumMaskedLines(key_tile + full_size, GetKeyChecksumWeights(full_size),
                              head_size / kWordSize, kLineSize, position_count % kPanelRows, ~0U);
}

uint64_t ComputeValueTileChecksum(const int8_t* value_tile, size_t head_size,
                                  size_t position_count) {
  const size_t tile_size = GetTileSize(head_size);
  if (position_count == kTilePositions) {
    return internal::SumWeightedWords(value_tile, GetValueChecksumWeights(0),
                                      tile_size / kWordSize);
  }
  const size_t full_size = position_count / kWordSize * kLineSize;  // Of each panel.
  uint64_t sum = SumMaskedLines(value_tile + full_size, GetValueChecksumWeights(full_size),
                                head_size / kPanelRows, kValuePanelSize, kPanelRows,
                                (1U << 8 * (position_count % kWordSize)) - 1);
  for (size_t offset = 0; offset < tile_size; offset += kValuePanelSize) {
    sum += internal::SumWeightedWords(value_tile + offset, GetValueChecksumWeights(offset),
                                      full_size / kWordSize);
  }
  return sum;
}

void ComputeAttentionScores(std::span<const int8_t* const> key_tiles, size_t head_size,
                            std::span<const int8_t> queries, std::span<int32_t> scores,
                            size_t score_stride, const TileReadOptions& options) {
  const size_t query_count = CountQueries(
      queries.size(), head_size, key_tiles.size() * kTilePositions, scores.size(), score_stride);
  if (query_count == 0) return;
  const internal::TileList keys = {key_tiles, head_size, options};
  if (internal::TryComputeScores(keys, queries.data(), query_count, scores.data(), score_stride))
    return;
  thread_local PackedInput input;
  input.Reset(query_count, head_size);
  for (size_t query = 0; query < query_count; ++query) {
    input.StoreRow(query, &queries[query * head_size]);
  }

  const size_t panel_size = GetPanelSize(head_size, 8);
  const size_t panel_count = input.GetMaxPanelCount();
  for (size_t tile = 0; tile < key_tiles.size(); ++tile) {
    const int8_t* next_tile = keys.GetNextTile(tile);
    for (size_t panel = 0; panel < kTilePositions / kPanelRows; panel += panel_count) {
      input.MultiplyPanels({.plane_bits = 8,
                            .panels = {.segments = key_tiles.subspan(tile, 1),
                                       .offset = panel * panel_size,
                                       .panel_stride = panel_size,
                                       .steps_per_segment = head_size / kStepColumns},
                            .panel_count = panel_count,
                            .first_step = 0,
                            .next_segments = &next_tile,
                            .next_offset = panel * panel_size},
                           &scores[tile * kTilePositions + panel * kPanelRows], score_stride);
    }
    if (tile >= options.checksums.size()) continue;
    options.checksums[tile] += ComputeKeyTileChecksum(key_tiles[tile], head_size, kTilePositions);
  }
}

void AccumulateValueSums(std::span<const int8_t* const> value_tiles, size_t head_size,
                         std::span<const uint16_t> weights, size_t weight_stride,
                         std::span<int32_t> sums, const TileReadOptions& options) {
  const size_t position_count = value_tiles.size() * kTilePositions;
  const size_t query_count =
      CountQueries(sums.size(), head_size, position_count, weights.size(), weight_stride);
  if (query_count == 0) return;
  if (internal::TryAccumulateValueSums({value_tiles, head_size, options}, weights.data(),
                                       weight_stride, query_count, sums.data()))
    return;
  PrefetchFirstTiles(value_tiles, kValueTilesPerSum, head_size);
  thread_local PackedInput input;
  thread_local Buffer<int32_t> products;
  for (size_t query = 0; query < query_count; query += kMaxBatchQueries) {
    const size_t batch_count = std::min(kMaxBatchQueries, query_count - query);
    PackWeights(&weights[query * weight_stride], weight_stride, batch_count, position_count, input);
    products.resize(input.GetRowCount() * head_size);
    MultiplyValueTiles(
        value_tiles, head_size, input, products.data(),
        query + batch_count == query_count ? options.checksums : std::span<uint64_t>());
    AddDigitProducts(reinterpret_cast<const uint32_t*>(products.data()), batch_count, head_size,
                     reinterpret_cast<uint32_t*>(&sums[query * head_size]));
  }
}

}  // namespace codedlm::kernels
