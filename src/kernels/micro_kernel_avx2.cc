#if defined(__x86_64__)

#include <immintrin.h>

#include <bit>

#include "kernels/instruction_set.h"
#include "kernels/micro_kernel.h"

namespace codedlm::kernels::internal {
namespace {

// Unlike __m256i, this type has no attribute that a template argument would drop.
using Vector [[gnu::vector_size(32)]] = long long;

// VPMADDUBSW multiplies unsigned by signed bytes and saturates the sum of each pair at 16 bits, so
// matrix values get a bias of 2^(kBits - 1). As many words as cannot overflow are added in 16-bit
// lanes before they are widened. If not even one can, its two nibbles are multiplied separately.
//
// The values stay in registers and the sums in the L1 cache, so that many input rows share the cost
// of extracting the values.
template <int kBits, int kMaxInputMagnitude, size_t kPanelCount, size_t kInputCount>
struct Avx2Kernel {
  static_assert(kPanelCount == 1);
  using Cursor = BlockCursor<kBits, kPanelCount, kInputCount>;
  // A vector holds half of a line.
  static constexpr size_t kHalfRows = kPanelRows / 2;
  static constexpr size_t kMaxWordsPerLane =
      INT16_MAX / (2 * ((1 << kBits) - 1) * kMaxInputMagnitude);
  static constexpr bool kSplitsNibbles = kMaxWordsPerLane == 0;
  static constexpr size_t kWordsPerLane =
      kSplitsNibbles ? kStepWords : std::min(std::bit_floor(kMaxWordsPerLane), kStepWords);
  using Values = std::array<std::array<Vector, 2>, kStepWords>;  // [word][half]
  using Sums = std::array<std::array<Vector, 2>, kInputCount>;

  [[CODEDLM_TARGET_AVX2]] static Vector LoadHalf(const Cursor& cursor, size_t line, size_t half) {
    return _mm256_loadu_si256(reinterpret_cast<const __m256i_u*>(cursor.GetLine(0, line)) + half);
  }

  [[CODEDLM_TARGET_AVX2]] static Vector ExtractBits(Vector bytes, int shift, uint8_t mask) {
    if (shift > 0) bytes = _mm256_srli_epi16(bytes, shift);
    return _mm256_and_si256(bytes, _mm256_set1_epi8(static_cast<char>(mask)));
  }

  [[CODEDLM_TARGET_AVX2]] static Vector LoadBiasedValues(const Cursor& cursor, size_t word,
                                                         size_t half) {
    if (kBits == 8) return LoadHalf(cursor, word, half) ^ _mm256_set1_epi8(-128);
    if (kBits == 4) {
      const Vector biased =
          LoadHalf(cursor, word / 2, half) ^ _mm256_set1_epi8(static_cast<char>(0x88));
      return ExtractBits(biased, word % 2 == 0 ? 0 : 4, 0x0f);
    }
    Vector values = {};
    CODEDLM_UNROLL for (const BitField& field : kFiveBitFields) {
      if (field.word != word) continue;
      values |= ExtractBits(LoadHalf(cursor, field.line, half), field.shift, field.mask);
    }
    return values;
  }

  [[CODEDLM_TARGET_AVX2]] static void AddStep(const Cursor& cursor, size_t first_word, int nibble,
                                              Sums& sums) {
    Values values;
    CODEDLM_UNROLL for (size_t word = 0; word < kStepWords; ++word) {
      CODEDLM_UNROLL for (size_t half = 0; half < 2; ++half) {
        values[word][half] = LoadBiasedValues(cursor, first_word + word, half);
        if (kSplitsNibbles) values[word][half] = ExtractBits(values[word][half], 4 * nibble, 0x0f);
      }
    }
    const Vector scale = _mm256_set1_epi16(nibble == 0 ? 1 : 16);
    _Pragma("GCC unroll 2") for (size_t input = 0; input < kInputCount; ++input) {
      std::array<Vector, 2> pairs;
      CODEDLM_UNROLL for (size_t word = 0; word < kStepWords; ++word) {
        const Vector broadcast = _mm256_set1_epi32(cursor.LoadInputWord(input, first_word + word));
        CODEDLM_UNROLL for (size_t half = 0; half < 2; ++half) {
          const Vector products = _mm256_maddubs_epi16(values[word][half], broadcast);
          pairs[half] =
              word % kWordsPerLane == 0 ? products : _mm256_add_epi16(pairs[half], products);
          // Stops g++ from reassociating the additions, which spills the products.
          asm("" : "+x"(pairs[half]));
          if ((word + 1) % kWordsPerLane != 0) continue;
          Vector& sum = sums[input][half];
          sum = _mm256_add_epi32(sum, _mm256_madd_epi16(pairs[half], scale));
        }
      }
    }
  }

  [[CODEDLM_TARGET_AVX2, gnu::flatten]] static void Run(const MicroKernelArguments& arguments) {
    Sums sums = {};
    for (size_t segment = 0; segment < arguments.panels.segments.size(); ++segment) {
      for (Cursor cursor(arguments, segment); cursor.IsValid(); cursor.AdvanceBlock()) {
        CODEDLM_UNROLL for (size_t step = 0; step < Cursor::kWordCount / kStepWords; ++step) {
          CODEDLM_UNROLL for (size_t word = 0; word < kStepWords; ++word) {
            cursor.PrefetchLines(step * kStepWords + word);
          }
          AddStep(cursor, step * kStepWords, 0, sums);
          if (kSplitsNibbles) AddStep(cursor, 0, 1, sums);
        }
      }
    }
    CODEDLM_UNROLL for (size_t input = 0; input < kInputCount; ++input) {
      CODEDLM_UNROLL for (size_t half = 0; half < 2; ++half) {
        auto* results = reinterpret_cast<__m256i_u*>(
            arguments.output + input * arguments.output_stride + half * kHalfRows);
        const Vector initial =
            arguments.input_sums == nullptr
                ? _mm256_loadu_si256(results)
                : _mm256_set1_epi32(ComputeBiasCorrection<kBits>(arguments.input_sums[input]));
        _mm256_storeu_si256(results, _mm256_add_epi32(initial, sums[input][half]));
      }
    }
  }
};

}  // namespace

const MicroKernelSet& GetAvx2MicroKernels() {
  static constexpr MicroKernelSet kKernels = MakeMicroKernelSet<Avx2Kernel, 1, 16>();
  return kKernels;
}

}  // namespace codedlm::kernels::internal

#endif
