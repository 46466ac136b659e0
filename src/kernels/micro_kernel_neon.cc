#if defined(__aarch64__)

#include <arm_neon.h>

#include "kernels/micro_kernel.h"
#include "kernels/neon.h"

namespace codedlm::kernels::internal {
namespace {

// A vector holds a quarter of a line: one word of each of 4 rows.
constexpr size_t kQuarterCount = 4;
constexpr size_t kQuarterRows = kPanelRows / kQuarterCount;

int8x16_t LoadQuarter(const auto& cursor, size_t line, size_t quarter) {
  return vld1q_s8(cursor.GetLine(0, line) + quarter * sizeof(int8x16_t));
}

int8x16_t LoadFiveBitValues(const auto& cursor, size_t word, size_t quarter) {
  const auto load_line = [&](size_t line) {
    return vreinterpretq_u8_s8(LoadQuarter(cursor, line, quarter));
  };
  return vreinterpretq_s8_u8(ExtractFiveBitWord(load_line, word));
}

template <int kBits>
void StoreSums(const MicroKernelArguments& arguments, size_t input, size_t quarter,
               int32x4_t sums) {
  int32_t* results = arguments.output + input * arguments.output_stride + quarter * kQuarterRows;
  uint32x4_t total = vreinterpretq_u32_s32(sums);
  if (arguments.input_sums == nullptr) {
    total += vreinterpretq_u32_s32(vld1q_s32(results));
  } else if (kBits == 5) {
    total += static_cast<uint32_t>(ComputeBiasCorrection<kBits>(arguments.input_sums[input]));
  }
  vst1q_s32(results, vreinterpretq_s32_u32(total));
}

// ARMv8.0 (Cortex-A72). The products of a block share a 16-bit lane if they cannot overflow it.
// Those are 8 of at most 31 * 128 at 5 bits, and at 8 bits 4 of a small step. Otherwise
// each is widened at once.
template <int kBits, size_t kPanelCount, size_t kInputCount>
struct NeonKernel {
  static_assert(kPanelCount == 1);
  using Cursor = BlockCursor<kBits, kPanelCount, kInputCount>;
  // Each holds two partial sums for each of 2 rows.
  using Sums = std::array<std::array<int32x4_t, 2>, kInputCount>;

  static int8x16_t LoadValues(const Cursor& cursor, size_t word, size_t quarter) {
    if (kBits == 5) return LoadFiveBitValues(cursor, word, quarter);
    const int8x16_t line = LoadQuarter(cursor, word * kBits / 8, quarter);
    return kBits == 8 ? line : vshrq_n_s8(word % 2 == 0 ? vshlq_n_s8(line, 4) : line, 4);
  }

  template <bool kHasCommonLanes>
  static void AddQuarter(const Cursor& cursor, size_t quarter, Sums& sums) {
    std::array<std::array<int16x8_t, 2>, kInputCount> products;
    CODEDLM_UNROLL for (size_t word = 0; word < Cursor::kWordCount; ++word) {
      const int8x16_t values = LoadValues(cursor, word, quarter);
      CODEDLM_UNROLL for (size_t input = 0; input < kInputCount; ++input) {
        const int8x16_t broadcast =
            vreinterpretq_s8_s32(vdupq_n_s32(cursor.LoadInputWord(input, word)));
        auto& [top, bottom] = products[input];
        if (!kHasCommonLanes || word == 0) {
          top = vmull_s8(vget_low_s8(values), vget_low_s8(broadcast));
          bottom = vmull_high_s8(values, broadcast);
        } else {
          top = vmlal_s8(top, vget_low_s8(values), vget_low_s8(broadcast));
          bottom = vmlal_high_s8(bottom, values, broadcast);
        }
        if (!kHasCommonLanes || word == Cursor::kWordCount - 1) {
          sums[input][0] = vpadalq_s16(sums[input][0], top);
          sums[input][1] = vpadalq_s16(sums[input][1], bottom);
        }
      }
    }
  }

  template <bool kHasCommonLanes>
  static void AddBlock(const Cursor& cursor, std::array<Sums, kQuarterCount>& quarters) {
    CODEDLM_UNROLL for (size_t quarter = 0; quarter < kQuarterCount; ++quarter) {
      // Keeping the 16 input words of a 5-bit block in registers would spill the sums.
      if (kBits == 5) asm volatile("" ::: "memory");
      AddQuarter<kHasCommonLanes>(cursor, quarter, quarters[quarter]);
    }
  }

  [[gnu::flatten]] static void Run(const MicroKernelArguments& arguments) {
    std::array<Sums, kQuarterCount> quarters = {};
    for (size_t segment = 0; segment < arguments.panels.segments.size(); ++segment) {
      for (Cursor cursor(arguments, segment); cursor.IsValid(); cursor.AdvanceBlock()) {
        CODEDLM_UNROLL for (size_t word = 0; word < Cursor::kWordCount; ++word) {
          cursor.PrefetchLines(word);
        }
        if (kBits < 8 || (cursor.GetStepFlags(0) & kIsSmallStep) != 0) {
          AddBlock<true>(cursor, quarters);
        } else {
          AddBlock<false>(cursor, quarters);
        }
      }
    }
    CODEDLM_UNROLL for (size_t input = 0; input < kInputCount; ++input) {
      CODEDLM_UNROLL for (size_t quarter = 0; quarter < kQuarterCount; ++quarter) {
        StoreSums<kBits>(arguments, input, quarter,
                         vpaddq_s32(quarters[quarter][input][0], quarters[quarter][input][1]));
      }
    }
  }
};

void ClassifySteps(const int8_t* input, size_t input_count, std::span<StepFlags> flags) {
  constexpr int kMaxSmallMagnitude = INT16_MAX / (128 * kStepWords);
  for (StepFlags& step_flags : flags) {
    int8x16_t magnitudes = {};
    for (size_t row = 0; row < input_count; ++row, input += kStepColumns) {
      magnitudes = vmaxq_s8(magnitudes, vqabsq_s8(vld1q_s8(input)));
    }
    step_flags = vmaxvq_s8(magnitudes) <= kMaxSmallMagnitude ? kIsSmallStep : 0;
  }
}

// The registers hold the sums of whole lines for this many input rows.
constexpr size_t kMaxSinglePassInputCount = 3;

// ARMv8.2 SDOT (Cortex-A76). With more input rows it takes half or a quarter of the panel's rows in
// each pass, so that each value is extracted once. A nibble is used in the high half of its byte,
// which takes one instruction where sign extension takes two, and the factor of 16 is removed from
// the sums.
template <int kBits, size_t kPanelCount, size_t kInputCount>
struct NeonDotProductKernel {
  static_assert(kPanelCount == 1);
  static constexpr size_t kPassCount =
      kInputCount <= kMaxSinglePassInputCount ? 1 : (kInputCount <= 9 ? 2 : 4);
  static constexpr size_t kPassQuarters = kQuarterCount / kPassCount;
  // Consecutive instructions add to different sums, so that none waits for the one before.
  static constexpr size_t kInterleavedInputs = kPassCount;
  using Cursor = BlockCursor<kBits, kPanelCount, kInputCount, kPassCount>;
  using Values = std::array<std::array<int8x16_t, kPassQuarters>, kStepWords>;
  using Sums = std::array<std::array<int32x4_t, kPassQuarters>, kInputCount>;

  static int8x16_t LoadValues(const Cursor& cursor, size_t word, size_t quarter) {
    if (kBits == 5) return LoadFiveBitValues(cursor, word, quarter);
    const int8x16_t line = LoadQuarter(cursor, word * kBits / 8, quarter);
    if (kBits == 8) return line;
    return word % 2 == 0 ? vshlq_n_s8(line, 4) : vandq_s8(line, vdupq_n_s8(-16));
  }

  template <int... kWord>
  [[CODEDLM_TARGET_DOT_PRODUCT]] static void AddStep(
      const Cursor& cursor, size_t first_word, Sums& sums,
      std::integer_sequence<int, kWord...> /*words*/) {
    asm volatile("" ::: "memory");  // Loading a line again spares a register.
    Values values;
    CODEDLM_UNROLL for (size_t word = 0; word < kStepWords; ++word) {
      cursor.PrefetchLines(first_word + word);
      CODEDLM_UNROLL for (size_t quarter = 0; quarter < kPassQuarters; ++quarter) {
        values[word][quarter] = LoadValues(cursor, first_word + word, quarter);
      }
    }
    CODEDLM_UNROLL for (size_t first = 0; first < kInputCount; first += kInterleavedInputs) {
      const size_t count = std::min(kInterleavedInputs, kInputCount - first);
      std::array<int8x16_t, kInterleavedInputs> inputs;
      CODEDLM_UNROLL for (size_t i = 0; i < count; ++i) {
        inputs[i] = vld1q_s8(cursor.GetInput(first + i, first_word));
      }
      (AddWord<kWord>(values, inputs.data(), count, &sums[first]), ...);
    }
  }

  template <int kWord>
  [[CODEDLM_TARGET_DOT_PRODUCT]] static void AddWord(const Values& values, const int8x16_t* inputs,
                                                     size_t count,
                                                     typename Sums::value_type* sums) {
    CODEDLM_UNROLL for (size_t i = 0; i < count; ++i) {
      CODEDLM_UNROLL for (size_t quarter = 0; quarter < kPassQuarters; ++quarter) {
        AddLaneDotProducts</*kIsSigned=*/true, kWord>(values[kWord][quarter], inputs[i],
                                                      sums[i][quarter]);
      }
    }
  }

  [[CODEDLM_TARGET_DOT_PRODUCT, gnu::flatten]] static void Run(
      const MicroKernelArguments& arguments) {
    _Pragma("GCC unroll 1") for (size_t pass = 0; pass < kPassCount; ++pass) {
      Sums sums;
      CODEDLM_UNROLL for (auto& input_sums : sums) {
        CODEDLM_UNROLL for (int32x4_t& sum : input_sums) sum = vdupq_n_s32(0);
      }
      for (size_t segment = 0; segment < arguments.panels.segments.size(); ++segment) {
        for (Cursor cursor(arguments, segment, pass); cursor.IsValid(); cursor.AdvanceBlock()) {
          CODEDLM_UNROLL for (size_t word = 0; word < Cursor::kWordCount; word += kStepWords) {
            AddStep(cursor, word, sums, std::make_integer_sequence<int, kStepWords>());
          }
        }
      }
      CODEDLM_UNROLL for (size_t input = 0; input < kInputCount; ++input) {
        CODEDLM_UNROLL for (size_t quarter = 0; quarter < kPassQuarters; ++quarter) {
          const int32x4_t sum = sums[input][quarter];
          StoreSums<kBits>(arguments, input, pass * kPassQuarters + quarter,
                           kBits == 4 ? vshrq_n_s32(sum, 4) : sum);
        }
      }
    }
  }
};

}  // namespace

const MicroKernelSet& GetNeonMicroKernels() {
  static constexpr MicroKernelSet kKernels = MakeMicroKernelSet<NeonKernel, 1, 2>(ClassifySteps);
  return kKernels;
}

const MicroKernelSet& GetNeonDotProductMicroKernels() {
  static constexpr MicroKernelSet kKernels =
      MakeMicroKernelSet<NeonDotProductKernel, 1, 18>(nullptr, kMaxSinglePassInputCount);
  return kKernels;
}

}  // namespace codedlm::kernels::internal

#endif
