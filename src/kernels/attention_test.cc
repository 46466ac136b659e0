#include "kernels/attention.h"

#include <fmt/core.h>

#include "kernels/instruction_set_fixture.h"

namespace codedlm::kernels {
namespace {

// The same rows, shaped [position][head_size], as key tiles and as value tiles.
struct Tiles {
  Tiles(const std::vector<int8_t>& rows, size_t head_size)
      : key_bytes(rows.size()), value_bytes(rows.size()) {
    const size_t tile_size = GetTileSize(head_size);
    for (size_t offset = 0; offset < rows.size(); offset += tile_size) {
      // Reversed storage shows that kernels do not assume adjacent tiles.
      const size_t storage_offset = rows.size() - tile_size - offset;
      PackKeyTile(std::span(rows).subspan(offset, tile_size), &key_bytes[storage_offset]);
      PackValueTile(std::span(rows).subspan(offset, tile_size), &value_bytes[storage_offset]);
      keys.push_back(&key_bytes[storage_offset]);
      values.push_back(&value_bytes[storage_offset]);
    }
  }

  std::vector<int8_t> key_bytes;
  std::vector<int8_t> value_bytes;
  std::vector<const int8_t*> keys;
  std::vector<const int8_t*> values;
};

void ExpectExactScores(const std::vector<int8_t>& keys, size_t head_size,
                       const std::vector<int8_t>& queries) {
  const size_t position_count = keys.size() / head_size;
  const size_t query_count = queries.size() / head_size;
  const size_t stride = position_count + 5;
  std::vector<int32_t> scores(query_count * stride, -1);
  std::vector<int32_t> expected = scores;
  for (size_t query = 0; query < query_count; ++query) {
    for (size_t position = 0; position < position_count; ++position) {
      int32_t sum = 0;
      for (size_t channel = 0; channel < head_size; ++channel) {
        sum += keys[position * head_size + channel] * queries[query * head_size + channel];
      }
      expected[query * stride + position] = sum;
    }
  }
  ComputeAttentionScores(Tiles(keys, head_size).keys, head_size, queries, scores, stride);
  EXPECT_EQ(scores, expected);
}

void ExpectExactSums(const std::vector<int8_t>& values, size_t head_size,
                     const std::vector<uint16_t>& weights, size_t stride) {
  const size_t query_count = weights.size() / stride;
  constexpr int32_t kInitialSum = 12345;
  std::vector<int32_t> sums(query_count * head_size, kInitialSum);
  std::vector<int64_t> expected(sums.size(), kInitialSum);
  for (size_t query = 0; query < query_count; ++query) {
    for (size_t position = 0; position < values.size() / head_size; ++position) {
      for (size_t channel = 0; channel < head_size; ++channel) {
        expected[query * head_size + channel] +=
            int64_t{weights[query * stride + position]} * values[position * head_size + channel];
      }
    }
  }
  AccumulateValueSums(Tiles(values, head_size).values, head_size, weights, stride, sums);
  EXPECT_EQ(sums, std::vector<int32_t>(expected.begin(), expected.end()));
}

class AttentionTest : public InstructionSetTest {};
CODEDLM_INSTANTIATE_FOR_INSTRUCTION_SETS(AttentionTest);

TEST_P(AttentionTest, PositionAccessAgreesWithTileAccess) {
  for (const size_t head_size : {16, 80, 256}) {
    const auto rows = DrawValues<int8_t>(GetTileSize(head_size), -128, 127);
    const Tiles tiles(rows, head_size);
    std::vector<int8_t> key_tile(rows.size());
    std::vector<int8_t> value_tile(rows.size());
    std::vector<int8_t> keys(rows.size());
    std::vector<int8_t> values(rows.size());
    for (size_t position = 0; position < kTilePositions; ++position) {
      const size_t offset = position * head_size;
      StoreKey(std::span(rows).subspan(offset, head_size), position, key_tile.data());
      StoreValue(std::span(rows).subspan(offset, head_size), position, value_tile.data());
      LoadKey(tiles.keys[0], position, std::span(keys).subspan(offset, head_size));
      LoadValue(tiles.values[0], position, std::span(values).subspan(offset, head_size));
    }
    EXPECT_EQ(key_tile, tiles.key_bytes);
    EXPECT_EQ(value_tile, tiles.value_bytes);
    EXPECT_EQ(keys, rows);
    EXPECT_EQ(values, rows);
  }
}

TEST_P(AttentionTest, UnpacksWholeTiles) {
  constexpr size_t kHeadSize = 48;
  const auto rows = DrawValues<int8_t>(GetTileSize(kHeadSize), -128, 127);
  const Tiles tiles(rows, kHeadSize);
  std::vector<int8_t> keys(rows.size());
  std::vector<int8_t> values(rows.size());
  UnpackKeyTile(tiles.keys[0], keys);
  UnpackValueTile(tiles.values[0], values);
  EXPECT_EQ(keys, rows);
  EXPECT_EQ(values, rows);
}

TEST_P(AttentionTest, MatchesTheDefinition) {
  for (const size_t head_size : {16, 48, 128}) {
    for (const size_t tile_count : {0, 1, 4, 11}) {
      for (const size_t query_count : {0, 1, 2, 5, 8, 14, 34}) {
        SCOPED_TRACE(
            fmt::format("head size {}, {} tiles, {} queries", head_size, tile_count, query_count));
        const auto rows = DrawValues<int8_t>(tile_count * GetTileSize(head_size), -128, 127);
        ExpectExactScores(rows, head_size, DrawValues<int8_t>(query_count * head_size, -128, 127));
        const size_t stride = tile_count * kTilePositions + 3;
        ExpectExactSums(rows, head_size, DrawValues<uint16_t>(query_count * stride, 0, 65535),
                        stride);
      }
    }
  }
}

TEST_P(AttentionTest, AddsTheChecksumsOfTheFirstTilesOnceAndGivesTheSameProducts) {
  constexpr size_t kTileCount = 4;
  constexpr size_t kStride = kTileCount * kTilePositions;
  for (const size_t head_size : {48, 128}) {
    const Tiles tiles(DrawValues<int8_t>(kStride * head_size, -128, 127), head_size);
    std::vector<uint64_t> expected_checksums;
    for (size_t tile = 0; tile < kTileCount - 1; ++tile) {
      expected_checksums.push_back(
          ComputeKeyTileChecksum(tiles.keys[tile], head_size, kTilePositions) +
          ComputeValueTileChecksum(tiles.values[tile], head_size, kTilePositions));
    }
    for (const size_t query_count : {1, 2, 3, 4, 5, 7, 34}) {
      const auto queries = DrawValues<int8_t>(query_count * head_size, -128, 127);
      const auto weights = DrawValues<uint16_t>(query_count * kStride, 0, 65535);
      const auto compute_products = [&](const TileReadOptions& options) {
        std::vector<int32_t> scores(weights.size());
        std::vector<int32_t> sums(queries.size());
        ComputeAttentionScores(tiles.keys, head_size, queries, scores, kStride, options);
        AccumulateValueSums(tiles.values, head_size, weights, kStride, sums, options);
        return std::pair(scores, sums);
      };
      std::vector<uint64_t> checksums(expected_checksums.size());
      EXPECT_EQ(compute_products({checksums, tiles.keys[0]}), compute_products({}));
      EXPECT_EQ(checksums, expected_checksums) << head_size << ", " << query_count;
    }
  }
}

TEST_P(AttentionTest, LastPositionCountDoesNotChangeTheProductsBeforeIt) {
  constexpr size_t kStride = 2 * kTilePositions;
  constexpr size_t kQueryCount = 7;
  for (const size_t head_size : {48, 128}) {
    const Tiles tiles(DrawValues<int8_t>(kStride * head_size, -128, 127), head_size);
    const auto queries = DrawValues<int8_t>(kQueryCount * head_size, -128, 127);
    for (size_t count = 1; count <= kTilePositions; ++count) {
      const auto clear_later_positions = [count](auto values) {
        for (size_t i = 0; i < values.size(); ++i) {
          if (i % kStride >= kTilePositions + count) values[i] = 0;
        }
        return values;
      };
      const auto weights =
          clear_later_positions(DrawValues<uint16_t>(kQueryCount * kStride, 0, 65535));
      const auto compute_products = [&](const TileReadOptions& options) {
        std::vector<int32_t> scores(weights.size());
        std::vector<int32_t> sums(queries.size());
        ComputeAttentionScores(tiles.keys, head_size, queries, scores, kStride, options);
        AccumulateValueSums(tiles.values, head_size, weights, kStride, sums, options);
        return std::pair(clear_later_positions(scores), sums);
      };
      ASSERT_EQ(compute_products({.last_position_count = count}), compute_products({})) << count;
    }
  }
}

TEST_P(AttentionTest, IsExactAtExtremeValues) {
  for (const int8_t value : {int8_t{-128}, int8_t{127}}) {
    const std::vector<int8_t> rows(2 * GetTileSize(kMaxHeadSize), value);
    for (const int8_t query : {int8_t{-128}, int8_t{127}}) {
      ExpectExactScores(rows, kMaxHeadSize, std::vector<int8_t>(kMaxHeadSize, query));
    }
    for (const uint16_t weight : std::array<uint16_t, 5>{0, 255, 0x7f80, 0x8080, 65535}) {
      ExpectExactSums(rows, kMaxHeadSize, std::vector<uint16_t>(2 * kTilePositions, weight),
                      2 * kTilePositions);
    }
  }
}

}  // namespace
}  // namespace codedlm::kernels
