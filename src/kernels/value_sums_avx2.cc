#include "kernels/value_sums_avx2.h"

#if defined(__x86_64__)

#include <immintrin.h>

#include <array>

#include "kernels/attention.h"
#include "kernels/instruction_set.h"
#include "kernels/panel_layout.h"

namespace codedlm::kernels::internal {
namespace {

// Unlike __m256i, this type has no attribute that a template argument would drop.
using ChannelVector [[gnu::vector_size(32)]] = long long;

// With the sums of the values themselves, 12 of the 16 registers hold sums.
constexpr size_t kMaxValueQueries = 5;
constexpr size_t kTileLines = kTilePositions / kWordSize;

// One query's weights for a tile, less 2^15. Each line has two words: the weights of its positions
// 0 and 2, and those of 1 and 3.
using TileWeights = std::array<int32_t, 2 * kTileLines>;

[[CODEDLM_TARGET_AVX2]] void ArrangeTileWeights(const uint16_t* weights, TileWeights& arranged) {
  constexpr int kEvenThenOdd = _MM_SHUFFLE(3, 1, 2, 0);
  for (size_t i = 0; i < kTilePositions; i += 16) {
    __m256i vector = _mm256_loadu_si256(reinterpret_cast<const __m256i_u*>(weights + i));
    vector = _mm256_shufflehi_epi16(_mm256_shufflelo_epi16(vector, kEvenThenOdd), kEvenThenOdd);
    _mm256_storeu_si256(reinterpret_cast<__m256i_u*>(&arranged[i / 2]),
                        vector ^ _mm256_set1_epi16(INT16_MIN));
  }
}

// Adds one panel's products to `sums`. The last row of `weights` is ones, which cancels the 2^15.
template <size_t kQueryCount>
[[CODEDLM_TARGET_AVX2]] void AddValuePanel(const int8_t* panel, const int8_t* next_panel,
                                           const TileWeights* weights, int32_t* sums,
                                           size_t head_size) {
  std::array<std::array<ChannelVector, 2>, kQueryCount + 1> totals = {};
  _Pragma("GCC unroll 1") for (size_t line = 0; line < kTileLines; ++line) {
    __builtin_prefetch(next_panel + line * kLineSize);
    CODEDLM_UNROLL for (size_t parity = 0; parity < 2; ++parity) {
      std::array<ChannelVector, 2> values;
      CODEDLM_UNROLL for (size_t half = 0; half < 2; ++half) {
        const __m256i bytes =
            _mm256_loadu_si256(reinterpret_cast<const __m256i_u*>(panel + line * kLineSize) + half);
        values[half] = _mm256_srai_epi16(parity == 0 ? _mm256_slli_epi16(bytes, 8) : bytes, 8);
      }
      CODEDLM_UNROLL for (size_t row = 0; row <= kQueryCount; ++row) {
        const __m256i pair = _mm256_set1_epi32(weights[row][2 * line + parity]);
        CODEDLM_UNROLL for (size_t half = 0; half < 2; ++half) {
          ChannelVector total =
              _mm256_add_epi32(totals[row][half], _mm256_madd_epi16(values[half], pair));
          asm("" : "+x"(total));  // Stops g++ from reassociating, which spills the products.
          totals[row][half] = total;
        }
      }
    }
  }
  CODEDLM_UNROLL for (size_t query = 0; query < kQueryCount; ++query) {
    CODEDLM_UNROLL for (size_t half = 0; half < 2; ++half) {
      __m256i_u* results = reinterpret_cast<__m256i_u*>(sums + query * head_size) + half;
      const __m256i total =
          _mm256_add_epi32(totals[query][half], _mm256_slli_epi32(totals[kQueryCount][half], 15));
      _mm256_storeu_si256(results, _mm256_add_epi32(_mm256_loadu_si256(results), total));
    }
  }
}

}  // namespace

void AccumulateValueSumsWithAvx2(std::span<const int8_t* const> tiles, size_t head_size,
                                 const uint16_t* weights, size_t weight_stride, size_t query_count,
                                 int32_t* sums) {
  constexpr std::array kKernels = {AddValuePanel<1>, AddValuePanel<2>, AddValuePanel<3>,
                                   AddValuePanel<4>, AddValuePanel<kMaxValueQueries>};
  std::array<TileWeights, kMaxValueQueries + 1> arranged;
  for (size_t tile = 0; tile < tiles.size(); ++tile) {
    const int8_t* next_tile = tiles[std::min(tile + 1, tiles.size() - 1)];
    for (size_t first = 0; first < query_count; first += kMaxValueQueries) {
      const size_t count = std::min(kMaxValueQueries, query_count - first);
      for (size_t i = 0; i < count; ++i) {
        ArrangeTileWeights(weights + (first + i) * weight_stride + tile * kTilePositions,
                           arranged[i]);
      }
      arranged[count].fill(0x00010001);
      for (size_t channel = 0; channel < head_size; channel += kPanelRows) {
        const size_t offset = channel * kTilePositions;
        kKernels[count - 1](tiles[tile] + offset, next_tile + offset, arranged.data(),
                            sums + first * head_size + channel, head_size);
      }
    }
  }
}

}  // namespace codedlm::kernels::internal

#endif
