#include "kernels/attention_simd.h"

#include <array>
#include <cstring>
#include <numeric>

#include "kernels/instruction_set.h"
#include "kernels/neon.h"
#include "kernels/panel_layout.h"
#include "kernels/short_lanes.h"
#include "kernels/simd.h"

#if defined(__x86_64__)
#include <immintrin.h>
#endif

// Unlike the micro-kernels, these take 16-bit operands whole, and compute a tile's checksum from
// the registers that they multiply. Vectors are passed by reference, because a caller that is not
// inlined has another instruction set and would pass values in other registers.

namespace codedlm::kernels::internal {
namespace {

// The sums of two vectors for this many queries fit the registers.
constexpr size_t kMaxGroupQueryCount = 5;

// What one query multiplies a panel by: kOperandCount words for each line.
struct alignas(kLineSize) QueryOperands {
  std::array<int32_t, 2 * kMaxHeadSize / kWordSize> words;
  int32_t bias_correction;  // Added to each sum.
};

// Eight 16-bit operands. ArrangeOperands turns each four into the two words of a line.
using OperandBytes = Vector<uint8_t, 16>;

// Puts the low bytes of each four operands in one word, and their high bytes in the next.
OperandBytes SeparateOperandBytes(OperandBytes bytes) {
  return __builtin_shufflevector(bytes, bytes, 0, 2, 4, 6, 1, 3, 5, 7, 8, 10, 12, 14, 9, 11, 13,
                                 15);
}

// A product adds kDigitBias to each byte of a tile, and subtracts kOperandBias from each weight.

#if defined(__x86_64__)

// VPMADDWD on the even bytes of a line, and then on the odd ones. Operands are signed 16-bit.
struct Avx2WordProduct {
  using Register = Vector<long long, 32>;
  static constexpr size_t kOperandCount = 2;
  static constexpr size_t kSumCount = 1;
  static constexpr int kDigitBias = 0;
  static constexpr uint16_t kOperandBias = 0x8000;

  static OperandBytes ArrangeOperands(OperandBytes bytes) {
    return __builtin_shufflevector(bytes, bytes, 0, 1, 4, 5, 2, 3, 6, 7, 8, 9, 12, 13, 10, 11, 14,
                                   15);
  }
  static void RunFunction(const auto& function) { RunWithAvx2(function); }
  [[CODEDLM_TARGET_AVX2]] static void PrepareBytes(Register& bytes, size_t operand_index) {
    bytes = _mm256_srai_epi16(operand_index == 0 ? _mm256_slli_epi16(bytes, 8) : bytes, 8);
  }
  [[CODEDLM_TARGET_AVX2]] static void BroadcastWord(int32_t word, Register& words) {
    words = _mm256_set1_epi32(word);
  }
  [[CODEDLM_TARGET_AVX2]] static void AddProducts(const Register& bytes, const Register& operand,
                                                  Register& sums) {
    sums = _mm256_add_epi32(sums, _mm256_madd_epi16(bytes, operand));
    asm("" : "+x"(sums));  // Stops g++ from reassociating, which spills the products.
  }
  [[CODEDLM_TARGET_AVX2]] static void LoadRegister(const int8_t* address, Register& bytes) {
    bytes = _mm256_loadu_si256(reinterpret_cast<const __m256i_u*>(address));
    asm("" : "+x"(bytes));  // Stops g++ from loading them again for each use.
  }
  [[CODEDLM_TARGET_AVX2]] static void AddChecksum(const Register& words, const int8_t* address,
                                                  Register& sums) {
    sums = _mm256_add_epi64(sums,
                            _mm256_mul_epu32(words, *reinterpret_cast<const __m256i_u*>(address)));
    asm("" : "+x"(sums));
    sums =
        _mm256_add_epi64(sums, _mm256_mul_epu32(_mm256_srli_epi64(words, 32),
                                                _mm256_castps_si256(_mm256_movehdup_ps(
                                                    *reinterpret_cast<const __m256_u*>(address)))));
    asm("" : "+x"(sums));
  }
  // Adds the sum of the positions in the first `line_count` lines of a value tile to `totals`, by
  // channel.
  [[CODEDLM_TARGET_AVX2]] static void AddValueTotals(const int8_t* tile, size_t head_size,
                                                     size_t line_count, uint32_t* totals) {
    for (size_t channel = 0; channel < head_size; channel += kPanelRows) {
      const auto* vectors = reinterpret_cast<const __m256i_u*>(tile + channel * kTilePositions);
      __m256i pairs[2] = {};
      for (size_t i = 0; i < 2 * line_count; i += 2) {
        pairs[0] =
            _mm256_add_epi16(pairs[0], _mm256_maddubs_epi16(_mm256_set1_epi8(1), vectors[i]));
        pairs[1] =
            _mm256_add_epi16(pairs[1], _mm256_maddubs_epi16(_mm256_set1_epi8(1), vectors[i + 1]));
      }
      for (size_t half = 0; half < 2; ++half) {
        __m256i_u& total = reinterpret_cast<__m256i_u*>(totals + channel)[half];
        total = _mm256_add_epi32(total, _mm256_madd_epi16(pairs[half], _mm256_set1_epi16(1)));
      }
    }
  }
};

// VPDPBUSD, which multiplies unsigned by signed bytes. Keys get a bias of 128 and are multiplied by
// one word. Values are multiplied by the low and the high bytes of the weights, in separate sums.
template <bool kIsKey>
struct Avx512ByteProduct {
  using Register = Vector<long long, 64>;
  static constexpr size_t kOperandCount = kIsKey ? 1 : 2;
  static constexpr size_t kSumCount = kOperandCount;
  static constexpr int kDigitBias = kIsKey ? 128 : 0;
  static constexpr uint16_t kOperandBias = 0;

  static OperandBytes ArrangeOperands(OperandBytes bytes) { return SeparateOperandBytes(bytes); }
  static void RunFunction(const auto& function) { RunWithAvx512(function); }
  [[CODEDLM_TARGET_AVX512]] static void PrepareBytes(Register& bytes, size_t /*operand_index*/) {
    if (kIsKey) bytes ^= _mm512_set1_epi8(-128);
  }
  [[CODEDLM_TARGET_AVX512]] static void BroadcastWord(int32_t word, Register& words) {
    words = _mm512_set1_epi32(word);
  }
  // With the intrinsic, g++ 12 copies and spills the sums.
  [[CODEDLM_TARGET_AVX512]] static void AddProducts(const Register& bytes, const Register& operand,
                                                    Register& sums) {
    asm("vpdpbusd %2, %1, %0"
        : "+v"(sums)
        : "v"(kIsKey ? bytes : operand), "v"(kIsKey ? operand : bytes));
  }
  [[CODEDLM_TARGET_AVX512]] static void LoadRegister(const int8_t* address, Register& bytes) {
    bytes = _mm512_loadu_si512(address);
    asm("" : "+v"(bytes));
  }
  [[CODEDLM_TARGET_AVX512]] static void AddChecksum(const Register& words, const int8_t* address,
                                                    Register& sums) {
    Register weights;
    LoadRegister(address, weights);
    const Register low = _mm512_maskz_mul_epu32(0xff, words, weights);
    const Register high = _mm512_maskz_mul_epu32(0xff, _mm512_maskz_srli_epi64(0xff, words, 32),
                                                 _mm512_maskz_srli_epi64(0xff, weights, 32));
    sums = _mm512_add_epi64(sums, _mm512_add_epi64(low, high));  // Wraps, unlike a signed sum.
  }
};

#else

// SDOT for keys. Values get a bias of 128, and UDOT multiplies them by the low and the high bytes
// of the weights, in separate sums.
template <bool kIsKey>
struct NeonByteProduct {
  using Register = Vector<long long, 16>;
  static constexpr size_t kOperandCount = kIsKey ? 1 : 2;
  static constexpr size_t kSumCount = kOperandCount;
  static constexpr int kDigitBias = kIsKey ? 0 : 128;
  static constexpr uint16_t kOperandBias = 0;

  static OperandBytes ArrangeOperands(OperandBytes bytes) { return SeparateOperandBytes(bytes); }
  static void RunFunction(const auto& function) { RunWithDotProduct(function); }
  static void PrepareBytes(Register& bytes, size_t /*operand_index*/) {
    bytes = reinterpret_cast<Register>(reinterpret_cast<OperandBytes>(bytes) ^ uint8_t{kDigitBias});
  }
  // AddProducts reads only the first lane, whose load takes no vector pipeline.
  static void BroadcastWord(const int32_t& word, Register& words) {
    asm("ldr %s0, %1" : "=w"(words) : "m"(word));
  }
  static void AddProducts(const Register& bytes, const Register& operand, Register& sums) {
    AddLaneDotProducts<kIsKey, 0>(bytes, operand, sums);
  }
  static void LoadRegister(const int8_t* address, Register& bytes) {
    bytes = LoadUnaligned<Register>(address);
  }
  static void AddChecksum(const Register& words, const int8_t* address, Register& sums) {
    asm("umlal %0.2d, %1.2s, %2.2s\n umlal2 %0.2d, %1.4s, %2.4s"
        : "+&w"(sums)
        : "w"(words), "w"(LoadUnaligned<Register>(address)));
  }
};

#endif

struct TileArguments {
  const int8_t* tile;
  const int8_t* next_tile;
  size_t head_size;
  size_t position_count;
  const QueryOperands* operands;  // By query.
  int32_t* output;                // [query][row of the tile], `output_stride` apart.
  size_t output_stride;
  uint64_t* checksum;
};

struct TileShape {
  size_t row_count;
  size_t line_count;  // Of each panel.
  size_t panel_size;
};

// Returns the part of a tile that covers its first position_count positions.
template <bool kIsKey>
TileShape GetTileShape(const TileArguments& arguments) {
  if (kIsKey) {
    return {arguments.position_count, arguments.head_size / kWordSize,
            kPanelRows * arguments.head_size};
  }
  return {arguments.head_size, DivideRoundingUp(arguments.position_count, kWordSize),
          kPanelRows * kTilePositions};
}

// Multiplies a tile by kQueryCount queries, two vectors of rows at a time. Scores overwrite the
// output, and value sums add to it.
template <typename Product, bool kIsKey, size_t kQueryCount, bool kHasChecksum>
void MultiplyTile(const TileArguments arguments) {
  using Register = typename Product::Register;
  using Words = Vector<uint32_t, sizeof(Register)>;
  constexpr size_t kVectorRows = sizeof(Register) / kWordSize;
  const auto [row_count, line_count, panel_size] = GetTileShape<kIsKey>(arguments);
  // The two vectors are adjacent in a line, or are the lines of two panels.
  const size_t vector_stride = kVectorRows < kPanelRows ? sizeof(Register) : panel_size;
  const auto* checksum_weights = reinterpret_cast<const int8_t*>(GetTileChecksumWeights(kIsKey));
  const int8_t* prefetch_address = arguments.next_tile;
  Register checksum = {};
  for (size_t row = 0; row < row_count; row += 2 * kVectorRows) {
    Register sums[kQueryCount][2][Product::kSumCount];
    CODEDLM_UNROLL for (size_t i = 0; i < kQueryCount * Product::kSumCount; ++i) {
      sums[i % kQueryCount][0][i / kQueryCount] = sums[i % kQueryCount][1][i / kQueryCount] =
          Register{};
    }
    _Pragma("GCC unroll 1") for (size_t line = 0; line < line_count; ++line) {
      CODEDLM_UNROLL for (size_t i = 0; i < 2 * sizeof(Register); i += kLineSize) {
        PrefetchToL2Cache(prefetch_address + i);
      }
      prefetch_address += 2 * sizeof(Register);
      size_t offset =
          row / kPanelRows * panel_size + row % kPanelRows * kWordSize + line * kLineSize;
      CODEDLM_UNROLL for (size_t index = 0; index < Product::kOperandCount; ++index) {
        // With the 16 registers of AVX2, loading the bytes again is cheaper than keeping them.
        if (sizeof(Register) == 32) asm volatile("" : "+r"(offset));
        Register bytes[2];
        CODEDLM_UNROLL for (size_t half = 0; half < 2; ++half) {
          Register loaded;
          Product::LoadRegister(arguments.tile + offset + half * vector_stride, loaded);
          if (kHasChecksum && index == Product::kOperandCount - 1) {
            Product::AddChecksum(loaded, checksum_weights + offset + half * vector_stride,
                                 checksum);
          }
          Product::PrepareBytes(loaded, index);
          bytes[half] = loaded;
        }
        CODEDLM_UNROLL for (size_t query = 0; query < kQueryCount; ++query) {
          Register operand;
          Product::BroadcastWord(
              arguments.operands[query].words[line * Product::kOperandCount + index], operand);
          CODEDLM_UNROLL for (size_t half = 0; half < 2; ++half) {
            // g++ keeps an array in memory if a function gets a reference to an element.
            Register sum = sums[query][half][index % Product::kSumCount];
            Product::AddProducts(Register{bytes[half]}, operand, sum);
            sums[query][half][index % Product::kSumCount] = sum;
          }
        }
      }
    }
    CODEDLM_UNROLL for (size_t query = 0; query < kQueryCount; ++query) {
      CODEDLM_UNROLL for (size_t half = 0; half < 2; ++half) {
        int32_t* output =
            arguments.output + query * arguments.output_stride + row + half * kVectorRows;
        auto total = kIsKey ? Words{} : LoadUnaligned<Words>(output);
        if (Product::kDigitBias != 0)
          total += BroadcastLane<Words>(arguments.operands[query].bias_correction);
        CODEDLM_UNROLL for (size_t index = 0; index < Product::kSumCount; ++index) {
          total += reinterpret_cast<Words>(sums[query][half][index]) << 8 * index;
        }
        std::memcpy(output, &total, sizeof(total));
      }
    }
  }
  if (!kHasChecksum) return;
  uint64_t total = 0;
  CODEDLM_UNROLL for (size_t lane = 0; lane < kVectorRows / 2; ++lane) total += checksum[lane];
  *arguments.checksum += total;
}

template <typename Product, bool kIsKey, size_t kQueryCount = kMaxGroupQueryCount>
void MultiplyTileByGroup(const TileArguments& arguments, size_t query_count) {
  if constexpr (kQueryCount > 1) {
    if (query_count < kQueryCount) {
      return MultiplyTileByGroup<Product, kIsKey, kQueryCount - 1>(arguments, query_count);
    }
  }
  if (arguments.checksum == nullptr) {
    Product::RunFunction([&] { MultiplyTile<Product, kIsKey, kQueryCount, false>(arguments); });
  } else {
    Product::RunFunction([&] { MultiplyTile<Product, kIsKey, kQueryCount, true>(arguments); });
  }
}

// Multiplies tile `index` by groups of nearly equal size. The last group computes the checksum.
template <typename Product, bool kIsKey>
void MultiplyTileByQueries(const TileList& list, size_t index,
                           std::span<const QueryOperands> operands, int32_t* output,
                           size_t output_stride) {
  for (size_t first = 0, count = 0; first < operands.size(); first += count) {
    const size_t group_count = DivideRoundingUp(operands.size() - first, kMaxGroupQueryCount);
    count = (operands.size() - first) / group_count;
    MultiplyTileByGroup<Product, kIsKey>(
        {list.tiles[index], list.GetNextTile(index), list.head_size, list.GetPositionCount(index),
         &operands[first], output + first * output_stride, output_stride,
         group_count == 1 && index < list.options.checksums.size() ? &list.options.checksums[index]
                                                                   : nullptr},
        count);
  }
}

std::span<QueryOperands> GetOperandScratch(size_t query_count) {
  thread_local Buffer<QueryOperands> operands;
  operands.resize(query_count);
  return operands;
}

// Writes the words of `count` operands, which are values[i] ^ `mask`.
template <typename Product>
void StoreOperands(const uint16_t* values, size_t count, uint16_t mask, QueryOperands& operands) {
  using Values = Vector<uint16_t, sizeof(OperandBytes)>;
  for (size_t i = 0; i < count; i += sizeof(Values) / sizeof(uint16_t)) {
    const auto bytes = reinterpret_cast<OperandBytes>(LoadUnaligned<Values>(values + i) ^ mask);
    StoreUnaligned(Product::ArrangeOperands(bytes), &operands.words[i / 2]);
  }
}

template <typename Product>
void ComputeScores(const TileList& keys, const int8_t* queries, size_t query_count, int32_t* scores,
                   size_t score_stride) {
  const std::span operands = GetOperandScratch(query_count);
  Product::RunFunction([=, head_size = keys.head_size] {
    for (size_t query = 0; query < query_count; ++query) {
      const int8_t* row = queries + query * head_size;
      if (Product::kOperandCount == 1) {
        std::memcpy(operands[query].words.data(), row, head_size);
        operands[query].bias_correction =
            -Product::kDigitBias * std::accumulate(row, row + head_size, 0);
      } else {
        std::array<uint16_t, kMaxHeadSize> widened;
        std::copy_n(row, head_size, widened.data());
        StoreOperands<Product>(widened.data(), head_size, 0, operands[query]);
      }
    }
  });
  for (size_t tile = 0; tile < keys.tiles.size(); ++tile) {
    MultiplyTileByQueries<Product, true>(keys, tile, operands, scores + tile * kTilePositions,
                                         score_stride);
  }
}

template <typename Product>
void AccumulateSums(const TileList& values, const uint16_t* weights, size_t weight_stride,
                    size_t query_count, int32_t* sums) {
  // A signed operand is its weight less this bias, which the totals of the values cancel.
  static constexpr uint16_t kBias = Product::kOperandBias;
  const size_t head_size = values.head_size;
  const std::span operands = GetOperandScratch(query_count);
  std::array<uint32_t, kMaxHeadSize> totals = {};
  for (size_t tile = 0; tile < values.tiles.size(); ++tile) {
    Product::RunFunction([=] {
      for (size_t query = 0; query < query_count; ++query) {
        const uint16_t* row = weights + query * weight_stride + tile * kTilePositions;
        StoreOperands<Product>(row, kTilePositions, kBias, operands[query]);
        operands[query].bias_correction =
            -Product::kDigitBias * std::accumulate(row, row + kTilePositions, 0);
      }
    });
    // The checksum must follow this read too.
    if constexpr (kBias != 0) {
      Product::AddValueTotals(values.tiles[tile], head_size,
                              DivideRoundingUp(values.GetPositionCount(tile), kWordSize),
                              totals.data());
    }
    MultiplyTileByQueries<Product, false>(values, tile, operands, sums, head_size);
  }
  if (kBias == 0) return;
  Product::RunFunction([=, &totals] {
    for (size_t query = 0; query < query_count; ++query) {
      auto* row = reinterpret_cast<uint32_t*>(sums + query * head_size);
      for (size_t i = 0; i < head_size; ++i) row[i] += kBias * totals[i];
    }
  });
}

// Calls visit(product) and returns true if the instruction set in use has one. AVX-512 needs
// `has_panel_pairs`.
template <bool kIsKey>
bool VisitByteProduct([[maybe_unused]] bool has_panel_pairs, const auto& visit) {
  const InstructionSet instruction_set = GetInstructionSet();
#if defined(__x86_64__)
  if (instruction_set == InstructionSet::kScalar) return false;
  if (instruction_set == InstructionSet::kAvx512Vnni && has_panel_pairs) {
    visit(Avx512ByteProduct<kIsKey>());
  } else {
    visit(Avx2WordProduct());
  }
#else
  if (instruction_set != InstructionSet::kNeonDotProduct) return false;
  visit(NeonByteProduct<kIsKey>());
#endif
  return true;
}

}  // namespace

bool TryComputeScores(const TileList& keys, const int8_t* queries, size_t query_count,
                      int32_t* scores, size_t score_stride) {
  return VisitByteProduct<true>(true, [&]<typename Product>(Product) {
    ComputeScores<Product>(keys, queries, query_count, scores, score_stride);
  });
}

bool TryAccumulateValueSums(const TileList& values, const uint16_t* weights, size_t weight_stride,
                            size_t query_count, int32_t* sums) {
  const bool has_panel_pairs = values.head_size % (2 * kPanelRows) == 0;
  return VisitByteProduct<false>(has_panel_pairs, [&]<typename Product>(Product) {
    AccumulateSums<Product>(values, weights, weight_stride, query_count, sums);
  });
}

}  // namespace codedlm::kernels::internal
