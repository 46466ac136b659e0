#include <algorithm>
#include <bit>
#include <numeric>

#include "base/status.h"
#include "kernels/instruction_set.h"
#include "kernels/narrow_attention.h"
#include "kernels/narrow_multipliers.h"
#include "kernels/tile_list.h"

// Both products multiply a tile's rows (positions of keys, channels of values) by byte operands. A
// step of the loop unpacks 16 columns of two vectors of rows, and multiplies them by every query.

namespace codedlm::kernels {
namespace {

using internal::DigitGroup;
using internal::kGroupColumns;
using internal::kGroupWords;

struct NarrowScoreProduct {
  static constexpr bool kIsKey = true;
  static constexpr size_t kGroupLines = kNarrowKeyBits;

  static size_t GetRowCount(size_t /*head_size*/) { return kTilePositions; }
  static size_t GetGroupCount(size_t head_size) { return head_size / kGroupColumns; }

  // A step covers one vector of each line of a group.
  template <size_t kBytes>
  static size_t GetTileOffset(size_t step, size_t head_size) {
    constexpr size_t kLineVectors = internal::kLineSize / kBytes;
    return step / kLineVectors * GetGroupCount(head_size) * kGroupLines * internal::kLineSize +
           step % kLineVectors * kBytes;
  }

  template <typename Multiplier>
  static void UnpackGroup(const auto& load_vector, DigitGroup<Multiplier>& digits) {
    typename Multiplier::Register lines[kGroupLines];
    CODEDLM_UNROLL for (size_t line = 0; line < kGroupLines; ++line) {
      lines[line] = load_vector(line * internal::kLineSize);
    }
    CODEDLM_UNROLL for (size_t word = 0; word < 2 * kGroupWords; ++word) {
      digits[word / 2][word % 2] = Multiplier::ExtractKeyWord(lines, word);
    }
  }

  const void* GetOperands(size_t query) const { return queries[query].values.data(); }

  int32_t GetInitialSum(size_t query) const { return queries[query].biased_offset; }

  template <typename Words>
  void StoreSums(size_t query, size_t step, Words first, Words second) const {
    const size_t row = step * sizeof(Words) / internal::kWordSize;
    int32_t* output =
        &scores[query][row / kPanelRows * internal::kNarrowKeyGroupPositions + row % kPanelRows];
    StoreUnaligned(first, output);
    StoreUnaligned(second, output + kPanelRows);
  }

  NarrowScoreProduct SkipQueries(size_t count) const { return {queries + count, scores + count}; }

  const NarrowQuery* queries;
  BlockVector<int32_t>* scores;
};

struct NarrowValueProduct {
  static constexpr bool kIsKey = false;
  static constexpr size_t kGroupLines = kGroupWords / 2;
  static constexpr size_t kPanelSize = GetNarrowValueTileSize(kPanelRows);

  static size_t GetRowCount(size_t head_size) { return head_size; }
  static size_t GetGroupCount(size_t /*head_size*/) { return kTilePositions / kGroupColumns; }

  // A step covers two adjacent vectors of a line, or the lines of two panels.
  template <size_t kBytes>
  static size_t GetTileOffset(size_t step, size_t /*head_size*/) {
    const size_t offset = 2 * step * kBytes;
    return offset / internal::kLineSize * kPanelSize + offset % internal::kLineSize;
  }

  template <typename Multiplier>
  static void UnpackGroup(const auto& load_vector, DigitGroup<Multiplier>& digits) {
    constexpr size_t kBytes = sizeof(typename Multiplier::Register);
    constexpr size_t kVectorStride = kBytes < internal::kLineSize ? kBytes : kPanelSize;
    CODEDLM_UNROLL for (size_t i = 0; i < 2 * kGroupLines; ++i) {
      const auto line = load_vector(i / 2 * internal::kLineSize + i % 2 * kVectorStride);
      digits[i / 2 * 2][i % 2] = Multiplier::ExtractBits(line, 0, 15);
      digits[i / 2 * 2 + 1][i % 2] = Multiplier::ExtractBits(line, 4, 15);
    }
  }

  const void* GetOperands(size_t query) const { return weights[query].bytes.data(); }

  int32_t GetInitialSum(size_t query) const { return weights[query].bias_correction; }

  template <typename Words>
  void StoreSums(size_t query, size_t step, Words first, Words second) const {
    constexpr size_t kLaneCount = sizeof(Words) / internal::kWordSize;
    const Words shift = BroadcastLane<Words>(weights[query].shift);
    int32_t* output = sums + query * head_size + 2 * step * kLaneCount;
    first = (first << shift) + LoadUnaligned<Words>(output);
    second = (second << shift) + LoadUnaligned<Words>(output + kLaneCount);
    StoreUnaligned(first, output);
    StoreUnaligned(second, output + kLaneCount);
  }

  NarrowValueProduct SkipQueries(size_t count) const {
    return {weights + count, sums + count * head_size, head_size};
  }

  const NarrowWeights* weights;
  int32_t* sums;
  size_t head_size;
};

// Returns the tile's checksum.
template <typename Multiplier, size_t kQueryCount, typename Product>
uint32_t MultiplyNarrowTile(const NarrowTileRead read, const Product product) {
  using Register = typename Multiplier::Register;
  constexpr size_t kBytes = sizeof(Register);
  using Words = Vector<uint32_t, kBytes>;
  constexpr size_t kLoadSize = kBytes * (Product::kIsKey ? kNarrowKeyBits : kNarrowValueBits);
  const auto* checksum_weights =
      reinterpret_cast<const int8_t*>(internal::GetNarrowChecksumWeights(Product::kIsKey));
  const size_t step_count = Product::GetRowCount(read.head_size) * internal::kWordSize / kBytes / 2;
  const size_t group_count = Product::GetGroupCount(read.head_size);
  const int8_t* prefetch_address = read.next_tile;
  Register checksum = {};
  for (size_t step = 0; step < step_count; ++step) {
    Register sums[kQueryCount][2];
    CODEDLM_UNROLL for (size_t query = 0; query < kQueryCount; ++query) {
      sums[query][0] = sums[query][1] =
          std::bit_cast<Register>(BroadcastLane<Words>(product.GetInitialSum(query)));
    }
    size_t offset = Product::template GetTileOffset<kBytes>(step, read.head_size);
    _Pragma("GCC unroll 1") for (size_t group = 0; group < group_count; ++group) {
      CODEDLM_UNROLL for (size_t i = 0; i < kLoadSize; i += internal::kLineSize) {
        internal::PrefetchToL2Cache(prefetch_address + i);
      }
      prefetch_address += kLoadSize;
      DigitGroup<Multiplier> digits;
      Product::template UnpackGroup<Multiplier>(
          [&](size_t vector_offset) {
            Register stored;
            Multiplier::LoadAndCheck(read.tile + offset + vector_offset,
                                     checksum_weights + offset + vector_offset, stored, checksum);
            return stored;
          },
          digits);
      offset += Product::kGroupLines * internal::kLineSize;
      CODEDLM_UNROLL for (size_t query = 0; query < kQueryCount; ++query) {
        // g++ keeps an array in memory if a function gets a reference to an element.
        Register first = sums[query][0];
        Register second = sums[query][1];
        Multiplier::template AddProducts<Product::kIsKey>(
            digits, static_cast<const int8_t*>(product.GetOperands(query)) + group * kGroupColumns,
            first, second);
        sums[query][0] = first;
        sums[query][1] = second;
      }
    }
    CODEDLM_UNROLL for (size_t query = 0; query < kQueryCount; ++query) {
      product.StoreSums(query, step, std::bit_cast<Words>(sums[query][0]),
                        std::bit_cast<Words>(sums[query][1]));
    }
  }
  return SumLanes(std::bit_cast<Words>(checksum));
}

// Multiplies by groups of kQueryCount queries, and the remaining queries by smaller groups.
// `checksum` is that of the latest group.
template <typename Multiplier, size_t kQueryCount = Multiplier::kMaxQueryCount>
void MultiplyByQueryGroups(NarrowTileRead read, auto product, size_t query_count,
                           uint32_t& checksum) {
  for (; query_count >= kQueryCount; query_count -= kQueryCount) {
    Multiplier::RunFunction(
        [&] { checksum = MultiplyNarrowTile<Multiplier, kQueryCount>(read, product); });
    product = product.SkipQueries(kQueryCount);
  }
  if constexpr (kQueryCount > 1) {
    constexpr size_t kNextCount = kQueryCount > 5 ? 5 : kQueryCount - 1;
    MultiplyByQueryGroups<Multiplier, kNextCount>(read, product, query_count, checksum);
  }
}

template <typename Product>
uint32_t RunNarrowProduct(const NarrowTileRead& read, Product product, size_t query_count) {
  CODEDLM_CHECK(IsSupportedHeadSize(read.head_size) && query_count > 0);
  uint32_t checksum = 0;
  const bool has_panel_pairs = Product::GetRowCount(read.head_size) % (2 * kPanelRows) == 0;
  internal::VisitNarrowMultiplier(has_panel_pairs, [&]<typename Multiplier>(Multiplier) {
    MultiplyByQueryGroups<Multiplier>(read, product, query_count, checksum);
  });
  return checksum;
}

}  // namespace

void NarrowQuery::Assign(std::span<const int8_t> query, uint8_t step_code) {
  std::ranges::copy(query, values.begin());
  std::fill(std::ranges::copy(query, widened_values.begin()).out, widened_values.end(), 0);
  const int32_t sum = std::accumulate(query.begin(), query.end(), 0);
  score_offset = sum >> 1;
  biased_offset = score_offset - internal::kNarrowKeyBias * sum;
  step = step_code;
}

uint32_t ComputeNarrowScores(const NarrowTileRead& keys, std::span<const NarrowQuery> queries,
                             std::span<BlockVector<int32_t>> scores) {
  CODEDLM_CHECK(scores.size() == queries.size());
  return RunNarrowProduct(keys, NarrowScoreProduct{queries.data(), scores.data()}, queries.size());
}

uint32_t AccumulateNarrowValueSums(const NarrowTileRead& values,
                                   std::span<const NarrowWeights> weights,
                                   std::span<int32_t> sums) {
  CODEDLM_CHECK(sums.size() == weights.size() * values.head_size);
  return RunNarrowProduct(values, NarrowValueProduct{weights.data(), sums.data(), values.head_size},
                          weights.size());
}

}  // namespace codedlm::kernels
