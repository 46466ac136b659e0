#pragma once

#include <gtest/gtest.h>

#include <algorithm>
#include <numeric>
#include <span>
#include <vector>

#include "base/random.h"
#include "coding/code.h"
#include "coding/packed_integers.h"
#include "coding/share_collector.h"
#include "coding/weight_row_order.h"
#include "model/generated_model.h"

// Slow, obvious forms of this module's operations, for its tests.

namespace codedlm::coding {

inline constexpr StationSecret kTestSecret = {1, 2, 3};

using ShareValues = std::vector<int64_t>;

// Returns values that fit `width` bits, a quarter of them equal to one of the two bounds.
template <typename T>
std::vector<T> DrawIntegers(SplitMix64& random, size_t count, uint32_t width) {
  std::vector<T> values(count);
  for (T& value : values) {
    const uint64_t kind = random.DrawBelow(8);
    const uint64_t bits = kind > 1 ? random.DrawBits() : uint64_t{INT64_MAX} + kind;
    value = static_cast<T>(static_cast<int64_t>(bits) >> (64 - width));
  }
  return values;
}

// Returns the slots of `code` in random order.
inline std::vector<uint32_t> ShuffleSlots(SplitMix64& random, const Code& code) {
  std::vector<uint32_t> slots(code.GetDeviceCount());
  std::iota(slots.begin(), slots.end(), 0);
  for (size_t i = 1; i < slots.size(); ++i) std::swap(slots[i], slots[random.DrawBelow(i + 1)]);
  return slots;
}

inline SlotMask CollectSlots(std::span<const uint32_t> slots) {
  SlotMask mask = 0;
  for (const uint32_t slot : slots) mask |= MakeSlotMask(slot);
  return mask;
}

// Returns the result of a weight round: [input row][k][segment length].
inline std::vector<int32_t> MultiplySegments(const Code& code, const model::Model& model,
                                             uint32_t matrix_index, std::span<const int8_t> input) {
  const model::OwnedMatrix matrix = *model.ReadMatrix(matrix_index);
  const WeightRowOrder order(code, model.GetConfig(), matrix_index);
  const size_t length = order.GetSegmentLength();
  const size_t column_count = matrix.view.GetColumnCount();
  std::vector<int32_t> result;
  std::vector<int32_t> product(matrix.view.GetRowCount());
  for (; !input.empty(); input = input.subspan(column_count)) {
    kernels::MultiplyMatrix(matrix.view, input.first(column_count), product, product.size());
    for (size_t segment = 0; segment < code.GetDataShardCount(); ++segment) {
      const size_t offset = result.size();
      result.resize(offset + length);
      order.VisitRuns(segment, {0, length}, [&](size_t row, kernels::RowRange run) {
        std::copy_n(&product[run.first_row], run.row_count, &result[offset + row]);
      });
    }
  }
  return result;
}

inline ShareValues EncodeNaively(const Code& code, const RoundShape& shape,
                                 std::span<const int32_t> result, uint32_t role) {
  ShareValues share(shape.GetShareValueCount());
  const std::span<const int8_t> row = code.GetGeneratorRow(role);
  const size_t length = shape.segment_length;
  for (size_t i = 0; i < share.size(); ++i) {
    for (size_t j = 0; j < row.size(); ++j) {
      share[i] += int64_t{row[j]} * result[(i / length * row.size() + j) * length + i % length];
    }
  }
  return share;
}

inline Bytes PackSlotShare(const Code& code, const RoundShape& shape,
                           std::span<const int32_t> result, uint32_t slot) {
  return PackIntegers(EncodeNaively(code, shape, result, code.GetRole(slot, shape.rotation)));
}

// Returns the packed `share` with `difference` added to the value at `index`.
inline Bytes AlterShare(ByteView share, const RoundShape& shape, size_t index, int64_t difference) {
  Buffer<int64_t> values = *UnpackIntegers(share, shape.GetShareValueCount());
  values.at(index) += difference;
  return PackIntegers(values);
}

// Returns the piece that `slot` sends for `tiles` of `share`.
inline SharePiece MakePiece(const TileLayout& layout, uint32_t slot, std::span<const int64_t> share,
                            TileSelection tiles) {
  Bytes payload;
  AppendPiece(layout, 0, share, tiles, payload);
  return ParsePieces(slot, MakeSharedBytes(std::move(payload))).value().at(0);
}

// Collects packed shares or their digests, one by one.
struct PackedRound {
  PackedRound(const Code& code, const RoundShape& shape)
      : collector(code), layout(MakeCacheRoundLayout(shape)) {}

  void AddPiece(uint32_t slot, ByteView share, TileSelection tiles = {.shares = 1}) {
    Bytes payload;
    AppendPackedPiece(share, tiles, payload);
    pieces.push_back(ParsePieces(slot, MakeSharedBytes(std::move(payload))).value().at(0));
  }
  bool TryAccept(SlotMask excluded_slots, const ResultCheck& check) {
    verdict = collector.CollectPieces(layout, pieces, excluded_slots, check, result);
    return verdict.is_accepted;
  }
  SlotMask GetWrongSlots() const {
    SlotMask slots = 0;
    for (const WrongTile& tile : verdict.wrong_tiles) slots |= MakeSlotMask(tile.slot);
    return slots;
  }

  ShareCollector collector;
  TileLayout layout;
  std::vector<SharePiece> pieces;
  CheckedResult result;
  ShareVerdict verdict;
};

// Adds the shares of `liar_count` random slots and then of the others, one by one.
// The liars send shares of one wrong result, which differs from `result` in one value. Expects
// acceptance exactly at the quorum of correct shares, and exactly the liars to be found.
inline void ExpectLiarsToBeOutvoted(SplitMix64& random, const Code& code, const RoundShape& shape,
                                    std::span<const int32_t> result, const ResultCheck& check,
                                    uint32_t liar_count) {
  std::vector<int32_t> wrong_result(result.begin(), result.end());
  const size_t wrong_index = random.DrawBelow(result.size());
  wrong_result[wrong_index] ^= 1;
  PackedRound round(code, shape);
  SlotMask liars = 0;
  uint32_t correct_count = 0;
  for (const uint32_t slot : ShuffleSlots(random, code)) {
    Bytes share = PackSlotShare(code, shape, result, slot);
    if (CountSlots(liars) < liar_count) {
      Bytes lie = PackSlotShare(code, shape, wrong_result, slot);
      share = lie != share ? lie : AlterShare(share, shape, 0, -1);
      liars |= MakeSlotMask(slot);
    } else {
      ++correct_count;
    }
    round.AddPiece(slot, share);
    ASSERT_EQ(round.TryAccept(0, check), correct_count >= code.GetQuorumSize(0));
  }
  if (!round.verdict.is_accepted) return;
  EXPECT_TRUE(std::ranges::equal(round.result.values, result));
  EXPECT_EQ(round.GetWrongSlots(), liars);
}

}  // namespace codedlm::coding
