#if defined(__x86_64__)

#include <immintrin.h>

#include "kernels/instruction_set.h"
#include "kernels/micro_kernel.h"

namespace codedlm::kernels::internal {
namespace {

// Unlike __m512i, this type has no attribute that a template argument would drop.
using Vector [[gnu::vector_size(64)]] = long long;

// VPDPBUSD multiplies unsigned by signed bytes, so matrix values get a bias of 2^(kBits - 1).
template <int kBits, size_t kPanelCount, size_t kInputCount>
struct Avx512Kernel {
  using Cursor = BlockCursor<kBits, kPanelCount, kInputCount>;
  // Two pipelines with a latency of 4 cycles need 8 independent sums, so small products alternate
  // between several banks of sums.
  static constexpr size_t kSumCount = kPanelCount * kInputCount;
  static constexpr size_t kBankCount = kSumCount <= 4 ? 4 : (kSumCount <= 10 ? 2 : 1);
  using Sums = std::array<std::array<Vector, kPanelCount>, kInputCount>;

  // With the intrinsic, g++ 12 copies and spills the sums.
  [[CODEDLM_TARGET_AVX512]] static Vector AddDotProducts(Vector sum, Vector values, Vector input) {
    asm("vpdpbusd %2, %1, %0" : "+v"(sum) : "v"(values), "v"(input));
    return sum;
  }

  [[CODEDLM_TARGET_AVX512]] static Vector LoadFiveBitValues(const Cursor& cursor, size_t panel,
                                                            size_t word) {
    Vector values = _mm512_setzero_si512();
    CODEDLM_UNROLL for (const BitField& field : kFiveBitFields) {
      if (field.word != word) continue;
      Vector bits = _mm512_loadu_si512(cursor.GetLine(panel, field.line));
      if (field.shift > 0) bits = _mm512_srli_epi16(bits, field.shift);
      const Vector mask = _mm512_set1_epi8(static_cast<char>(field.mask));
      constexpr int kOrWithConjunction = 0xf8;
      values = (field.mask & 1) != 0
                   ? _mm512_and_si512(bits, mask)
                   : _mm512_ternarylogic_epi32(values, bits, mask, kOrWithConjunction);
    }
    return values;
  }

  [[CODEDLM_TARGET_AVX512]] static Vector LoadBiasedValues(const Cursor& cursor, size_t panel,
                                                           size_t word) {
    if (kBits == 5) return LoadFiveBitValues(cursor, panel, word);
    const Vector line = _mm512_loadu_si512(cursor.GetLine(panel, word * kBits / 8));
    if (kBits == 8) return _mm512_xor_si512(line, _mm512_set1_epi8(-128));
    const Vector nibbles = word % 2 == 0 ? line : _mm512_srli_epi16(line, 4);
    constexpr int kAndThenXor = 0x6a;
    return _mm512_ternarylogic_epi32(nibbles, _mm512_set1_epi8(0x0f), _mm512_set1_epi8(0x08),
                                     kAndThenXor);
  }

  [[CODEDLM_TARGET_AVX512, gnu::always_inline]] static void AddWord(const Cursor& cursor,
                                                                    size_t word, Sums& sums) {
    std::array<Vector, kPanelCount> values;
    CODEDLM_UNROLL for (size_t panel = 0; panel < kPanelCount; ++panel) {
      values[panel] = LoadBiasedValues(cursor, panel, word);
    }
    CODEDLM_UNROLL for (size_t input = 0; input < kInputCount; ++input) {
      const Vector broadcast = _mm512_set1_epi32(cursor.LoadInputWord(input, word));
      CODEDLM_UNROLL for (size_t panel = 0; panel < kPanelCount; ++panel) {
        sums[input][panel] = AddDotProducts(sums[input][panel], values[panel], broadcast);
      }
    }
  }

  [[CODEDLM_TARGET_AVX512, gnu::flatten]] static void Run(const MicroKernelArguments& arguments) {
    std::array<Sums, kBankCount> banks;
    CODEDLM_UNROLL for (size_t input = 0; input < kInputCount; ++input) {
      CODEDLM_UNROLL for (size_t panel = 0; panel < kPanelCount; ++panel) {
        CODEDLM_UNROLL for (Sums& sums : banks) sums[input][panel] = _mm512_setzero_si512();
      }
    }
    for (size_t segment = 0; segment < arguments.panels.segments.size(); ++segment) {
      for (Cursor cursor(arguments, segment); cursor.IsValid(); cursor.AdvanceBlock()) {
        CODEDLM_UNROLL for (size_t word = 0; word < Cursor::kWordCount; ++word) {
          // That kernel does little more than read, so the hardware's own prefetching is faster.
          if (kBits != 8 || kInputCount != 1)
            cursor.template PrefetchLines</*kIsStaged=*/true>(word);
          AddWord(cursor, word, banks[word % kBankCount]);
        }
      }
    }
    const int32_t* input_sums = arguments.input_sums;
    int32_t* output = arguments.output;
    const size_t output_stride = arguments.output_stride;
    CODEDLM_UNROLL for (size_t input = 0; input < kInputCount; ++input) {
      CODEDLM_UNROLL for (size_t panel = 0; panel < kPanelCount; ++panel) {
        int32_t* results = output + input * output_stride + panel * kPanelRows;
        Vector total = input_sums == nullptr
                           ? _mm512_loadu_si512(results)
                           : _mm512_set1_epi32(ComputeBiasCorrection<kBits>(input_sums[input]));
        CODEDLM_UNROLL for (const Sums& sums : banks) {
          total = _mm512_add_epi32(total, sums[input][panel]);
        }
        _mm512_storeu_si512(results, total);
      }
    }
  }
};

}  // namespace

const MicroKernelSet& GetAvx512MicroKernels() {
  static constexpr MicroKernelSet kKernels = MakeMicroKernelSet<Avx512Kernel, 2, 14>();
  return kKernels;
}

}  // namespace codedlm::kernels::internal

#endif
