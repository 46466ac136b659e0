#if defined(__x86_64__)

#include <immintrin.h>

#include "kernels/instruction_set.h"
#include "kernels/micro_kernel.h"
#include "kernels/uniform_runs.h"

// VPMADDUBSW multiplies unsigned by signed bytes and saturates the sum of each pair at 16 bits, so
// matrix values get a bias of 2^(kBits - 1). A 16-bit lane takes bytes 0 and 1, or 2 and 3, of each
// word. A run is consecutive steps whose products share the lanes, which are widened at its end.
// ClassifySteps ends a run before any lane could overflow. With 8-bit values even one step can be
// too large. Then each half of it is widened, or each pair of products, or if a pair could
// saturate, each nibble of the values is multiplied separately.
//
// The values of a step stay in registers and the sums in the L1 cache, so that all input rows share
// the cost of extracting the values. UniformRunKernel keeps the sums in registers instead.

namespace codedlm::kernels::internal {
namespace {

// Unlike __m256i, this type has no attribute that a template argument would drop.
using Vector [[gnu::vector_size(32)]] = long long;
// One word of a panel's rows, or their sums. Each vector holds half of the rows.
using Halves = std::array<Vector, 2>;
using StepValues = std::array<Halves, kStepWords>;

constexpr size_t kMaxInputCount = 18;

struct Constants {
  std::array<Vector, 256> bytes;         // Vector i repeats the byte i.
  std::array<Vector, 2> nibble_factors;  // 1 and 16, in 16-bit lanes.
};

constexpr Vector RepeatInLanes(uint64_t value) {
  return Vector{} + static_cast<long long>(value * 0x0001000100010001);
}

constexpr Constants kConstants = [] {
  Constants constants = {.nibble_factors = {RepeatInLanes(1), RepeatInLanes(16)}};
  for (size_t i = 0; i < constants.bytes.size(); ++i) constants.bytes[i] = RepeatInLanes(i * 0x101);
  return constants;
}();

// Hides the values from g++, which would otherwise rebuild them in each step or spill others.
const Constants& GetConstants() {
  const Constants* constants = &kConstants;
  asm("" : "+r"(constants));
  return *constants;
}

template <size_t kInputCount>
struct Accumulators {
  std::array<Halves, kInputCount> lanes;  // 16 bits; valid only within a run.
  std::array<Halves, kInputCount> sums;   // 32 bits.
};

// Adds the products of one step to the lanes. With kEndsRun it adds `factor` times the lanes to the
// sums. With intrinsics, g++ 12 reorders the additions, and copies and spills the products.
template <bool kStartsRun, bool kEndsRun, size_t kInputCount>
[[CODEDLM_TARGET_AVX2]] void AddProducts(const StepValues& values, const int8_t* input,
                                         const Vector& factor,
                                         Accumulators<kInputCount>& accumulators) {
  Vector lanes0;
  Vector lanes1;
  Vector products0;
  Vector products1;
  asm volatile(
      R"(
      .set .Linput, 0
      .rept %c[input_count]
        vbroadcastss .Linput * 16(%[input]), %[lanes1]
        vpmaddubsw %[lanes1], %[values00], %[lanes0]
        vpmaddubsw %[lanes1], %[values01], %[lanes1]
        .if %c[starts_run] == 0
          vpaddw .Linput * 64(%[memory]), %[lanes0], %[lanes0]
          vpaddw .Linput * 64 + 32(%[memory]), %[lanes1], %[lanes1]
        .endif
        vbroadcastss .Linput * 16 + 4(%[input]), %[products1]
        vpmaddubsw %[products1], %[values10], %[products0]
        vpmaddubsw %[products1], %[values11], %[products1]
        vpaddw %[products0], %[lanes0], %[lanes0]
        vpaddw %[products1], %[lanes1], %[lanes1]
        vbroadcastss .Linput * 16 + 8(%[input]), %[products1]
        vpmaddubsw %[products1], %[values20], %[products0]
        vpmaddubsw %[products1], %[values21], %[products1]
        vpaddw %[products0], %[lanes0], %[lanes0]
        vpaddw %[products1], %[lanes1], %[lanes1]
        vbroadcastss .Linput * 16 + 12(%[input]), %[products1]
        vpmaddubsw %[products1], %[values30], %[products0]
        vpmaddubsw %[products1], %[values31], %[products1]
        vpaddw %[products0], %[lanes0], %[lanes0]
        vpaddw %[products1], %[lanes1], %[lanes1]
        .set .Loutput, (.Linput + %c[ends_run] * %c[input_count]) * 64
        .if %c[ends_run]
          vpmaddwd %[factor], %[lanes0], %[lanes0]
          vpmaddwd %[factor], %[lanes1], %[lanes1]
          vpaddd .Loutput(%[memory]), %[lanes0], %[lanes0]
          vpaddd .Loutput + 32(%[memory]), %[lanes1], %[lanes1]
        .endif
        vmovdqa %[lanes0], .Loutput(%[memory])
        vmovdqa %[lanes1], .Loutput + 32(%[memory])
        .set .Linput, .Linput + 1
      .endr)"
      : [lanes0] "=&x"(lanes0), [lanes1] "=&x"(lanes1), [products0] "=&x"(products0),
        [products1] "=&x"(products1)
      : [values00] "x"(values[0][0]), [values01] "x"(values[0][1]), [values10] "x"(values[1][0]),
        [values11] "x"(values[1][1]), [values20] "x"(values[2][0]), [values21] "x"(values[2][1]),
        [values30] "x"(values[3][0]), [values31] "x"(values[3][1]),
        [factor] "x"(kEndsRun ? factor : values[0][0]), [input] "r"(input),
        [memory] "r"(&accumulators), [input_count] "i"(kInputCount),
        [starts_run] "i"(int{kStartsRun}), [ends_run] "i"(int{kEndsRun})
      : "memory");
}

// Adds the products of one step to the sums, and widens them after every kLaneWords words.
template <size_t kLaneWords>
[[CODEDLM_TARGET_AVX2]] void AddWidenedProducts(const StepValues& values, const int8_t* input,
                                                std::span<Halves> sums) {
  _Pragma("GCC unroll 2") for (Halves& row_sums : sums) {
    Halves totals = row_sums;
    Halves lanes = {};
    CODEDLM_UNROLL for (size_t word = 0; word < kStepWords; ++word) {
      const Vector broadcast = _mm256_broadcastd_epi32(_mm_loadu_si32(input));
      input += kWordSize;
      CODEDLM_UNROLL for (size_t half = 0; half < 2; ++half) {
        const Vector pairs = _mm256_maddubs_epi16(values[word][half], broadcast);
        lanes[half] = word % kLaneWords == 0 ? pairs : _mm256_add_epi16(lanes[half], pairs);
        if ((word + 1) % kLaneWords != 0) continue;
        totals[half] =
            _mm256_add_epi32(totals[half], _mm256_madd_epi16(lanes[half], _mm256_set1_epi16(1)));
        asm("" : "+x"(totals[half]));  // Stops g++ from reordering the additions, which spills.
      }
    }
    row_sums = totals;
  }
}

template <int kBits>
[[CODEDLM_TARGET_AVX2]] void StoreSums(const MicroKernelArguments& arguments,
                                       std::span<const Halves> sums) {
  const int32_t* const input_sums = arguments.input_sums;
  const size_t output_stride = arguments.output_stride;
  int32_t* output = arguments.output;
  const size_t input_count = sums.size();
  _Pragma("GCC unroll 2") for (size_t input = 0; input < input_count; ++input) {
    auto* const results = reinterpret_cast<__m256i_u*>(output);
    Halves totals = sums[input];
    CODEDLM_UNROLL for (size_t half = 0; half < 2; ++half) {
      // This is ComputeBiasCorrection.
      totals[half] =
          input_sums != nullptr
              ? _mm256_sub_epi32(totals[half],
                                 _mm256_slli_epi32(_mm256_set1_epi32(input_sums[input]), kBits - 1))
              : _mm256_add_epi32(totals[half], _mm256_loadu_si256(results + half));
    }
    _mm256_storeu_si256(results, totals[0]);
    _mm256_storeu_si256(results + 1, totals[1]);
    output += output_stride;
  }
}

[[CODEDLM_TARGET_AVX2]] Vector LoadHalf(const int8_t* lines, size_t line, size_t half) {
  return _mm256_loadu_si256(reinterpret_cast<const __m256i_u*>(lines + line * kLineSize) + half);
}

// With kHasFreeRegisters, the most frequent mask stays in a register.
template <bool kHasFreeRegisters = true>
[[CODEDLM_TARGET_AVX2]] Vector ExtractBits(Vector bytes, int shift, uint8_t mask) {
  if (shift > 0) bytes = _mm256_srli_epi16(bytes, shift);
  return bytes &
         (kHasFreeRegisters && mask == 0x1f ? _mm256_set1_epi8(0x1f) : GetConstants().bytes[mask]);
}

template <bool kHasFreeRegisters = true>
[[CODEDLM_TARGET_AVX2]] Vector LoadFiveBitValues(const int8_t* lines, size_t word, size_t half) {
  // An average both shifts and joins bits, which saves two instructions for this word's 3 fields.
  if (word == 7) {
    const Vector low = _mm256_srli_epi16(ExtractBits(LoadHalf(lines, 4, half), 0, 0xe0), 3);
    return _mm256_avg_epu8(_mm256_avg_epu8(low, ExtractBits(LoadHalf(lines, 1, half), 0, 0x20)),
                           ExtractBits(LoadHalf(lines, 3, half), 0, 0x20));
  }
  Vector values = {};
  CODEDLM_UNROLL for (const BitField& field : kFiveBitFields) {
    if (field.word != word) continue;
    values |=
        ExtractBits<kHasFreeRegisters>(LoadHalf(lines, field.line, half), field.shift, field.mask);
  }
  return values;
}

template <int kBits, size_t kPanelCount, size_t kInputCount>
struct Avx2Kernel {
  static_assert(kPanelCount == 1);
  using Cursor = BlockCursor<kBits, kPanelCount, kInputCount>;
  static constexpr size_t kBlockSteps = Cursor::kWordCount / kStepWords;
  static constexpr StepFlags kContinuesRun = kBits == 8 ? kContinuesByteRun : kContinuesNarrowRun;
  // Up to 14 input rows at 8 bits. With more, the second prefetch costs more than it gains.
  static constexpr bool kIsMemoryBound = 4 * kInputCount <= size_t{7} * kBits;

  [[CODEDLM_TARGET_AVX2]] static Vector LoadBiasedValues(const Cursor& cursor, size_t word,
                                                         size_t half) {
    const int8_t* const lines = cursor.GetLine(0, 0);
    if (kBits == 8) return LoadHalf(lines, word, half) ^ _mm256_set1_epi8(-128);
    if (kBits == 4) {
      const Vector biased =
          LoadHalf(lines, word / 2, half) ^ _mm256_set1_epi8(static_cast<char>(0x88));
      return ExtractBits(biased, word % 2 == 0 ? 0 : 4, 0x0f);
    }
    return LoadFiveBitValues(lines, word, half);
  }

  // Returns the whole values, or with a `nibble` of 0 or 1 that nibble.
  [[CODEDLM_TARGET_AVX2]] static StepValues LoadStep(const Cursor& cursor, size_t step,
                                                     int nibble = -1) {
    asm volatile("" ::: "memory");  // Stops g++ from sharing loads between variants, which spills.
    StepValues values;
    CODEDLM_UNROLL for (size_t word = 0; word < kStepWords; ++word) {
      CODEDLM_UNROLL for (size_t half = 0; half < 2; ++half) {
        values[word][half] = LoadBiasedValues(cursor, step * kStepWords + word, half);
        if (nibble >= 0) values[word][half] = ExtractBits(values[word][half], 4 * nibble, 0x0f);
      }
    }
    return values;
  }

  [[CODEDLM_TARGET_AVX2]] static void AddStep(const Cursor& cursor, size_t step, bool starts_run,
                                              bool ends_run,
                                              Accumulators<kInputCount>& accumulators) {
    const int8_t* input = cursor.GetInput(0, step * kStepWords);
    const auto& [one, sixteen] = GetConstants().nibble_factors;
    if (!starts_run && !ends_run) [[likely]] {
      AddProducts<false, false>(LoadStep(cursor, step), input, one, accumulators);
    } else if (!starts_run) {
      AddProducts<false, true>(LoadStep(cursor, step), input, one, accumulators);
    } else if (!ends_run) {
      AddProducts<true, false>(LoadStep(cursor, step), input, one, accumulators);
    } else if (kBits < 8 || (cursor.GetStepFlags(step) & kIsSmallStep) != 0) {
      AddProducts<true, true>(LoadStep(cursor, step), input, one, accumulators);
    } else if ((cursor.GetStepFlags(step) & kHasSmallHalves) != 0) {
      AddWidenedProducts<kStepWords / 2>(LoadStep(cursor, step), input, accumulators.sums);
    } else if ((cursor.GetStepFlags(step) & kHasSmallPairs) != 0) {
      AddWidenedProducts<1>(LoadStep(cursor, step), input, accumulators.sums);
    } else {
      AddProducts<true, true>(LoadStep(cursor, step, 0), input, one, accumulators);
      AddProducts<true, true>(LoadStep(cursor, step, 1), input, sixteen, accumulators);
    }
  }

  [[CODEDLM_TARGET_AVX2, gnu::flatten]] static void Run(const MicroKernelArguments& arguments) {
    Accumulators<kInputCount> accumulators;
    CODEDLM_UNROLL for (Halves& sums : accumulators.sums) {
      _mm256_store_si256(&sums[0], Vector{});
      _mm256_store_si256(&sums[1], Vector{});
      asm volatile("" ::: "memory");  // Stops g++ from using the slow REP STOS.
    }
    for (size_t segment = 0; segment < arguments.panels.segments.size(); ++segment) {
      bool starts_run = true;
      for (Cursor cursor(arguments, segment); cursor.IsValid(); cursor.AdvanceBlock()) {
        CODEDLM_UNROLL for (size_t step = 0; step < kBlockSteps; ++step) {
          CODEDLM_UNROLL for (size_t word = 0; word < kStepWords; ++word) {
            cursor.template PrefetchLines<kIsMemoryBound>(step * kStepWords + word);
          }
          const bool ends_run = (step + 1 == kBlockSteps && cursor.IsLastBlock()) ||
                                (cursor.GetStepFlags(step + 1) & kContinuesRun) == 0;
          AddStep(cursor, step, starts_run, ends_run, accumulators);
          starts_run = ends_run;
        }
      }
    }
    StoreSums<kBits>(arguments, accumulators.sums);
  }
};

// See uniform_runs.h. For each run, the first block of input rows extracts the values, and the
// others read them back.
template <int kBits>
class UniformRunKernel {
 public:
  [[CODEDLM_TARGET_AVX2, gnu::flatten]] static void Run(const UniformRuns::View& runs,
                                                        const RunPanel& panel, int32_t* output,
                                                        size_t output_stride) {
    for (size_t row = 0; row < runs.row_count; ++row) {
      std::memset(output + row * output_stride, 0, sizeof(Halves));
    }
    const size_t block_count = runs.unit_count * kUnitBlocks;
    const size_t run_blocks = runs.run_units * kUnitBlocks;
    const size_t run_count = DivideRoundingUp(block_count, run_blocks);
    size_t prefetch_run = std::min(DivideRoundingUp(kPrefetchBlocks, run_blocks), run_count);
    auto prefetch_base = reinterpret_cast<uintptr_t>(panel.lines);
    std::array<BlockValues, kMaxRunUnits * kUnitBlocks> values;
    Position position = {.values = values.data(),
                         .prefetch_increment = DivideRoundingUp(kBlockSize, runs.row_blocks.size()),
                         .initial_lanes = runs.initial_lanes,
                         .output_stride = output_stride};
    for (size_t block = 0; block < block_count; block += run_blocks, ++prefetch_run) {
      if (prefetch_run == run_count) {
        prefetch_run = 0;
        prefetch_base = panel.next_address;
      }
      position.first_step = 2 * block;
      position.block_count = std::min(run_blocks, block_count - block);
      position.lines = panel.lines + block * kBlockSize;
      position.prefetch_address = prefetch_base + prefetch_run * run_blocks * kBlockSize;
      position.output = output;
      AddRun<true>(runs.row_blocks.front(), position);
      for (const RowBlock& rows : runs.row_blocks.subspan(1)) AddRun<false>(rows, position);
    }
  }

 private:
  using RowBlock = UniformRuns::RowBlock;
  static constexpr size_t kBlockWords = kMaxBlockColumns / kWordSize;
  static constexpr size_t kBlockSize = GetPanelSize(kMaxBlockColumns, kBits);
  static constexpr size_t kUnitBlocks = kUnitColumns / kMaxBlockColumns;
  static constexpr size_t kPrefetchBlocks = 24;
  using BlockValues = std::array<Halves, kBlockWords>;

  struct Position {
    size_t first_step;
    size_t block_count;
    const int8_t* lines;
    BlockValues* values;
    // The blocks of rows prefetch consecutive parts of a later run, each at most half of it.
    uintptr_t prefetch_address;
    size_t prefetch_increment;
    // Of the next block of rows.
    const int16_t* initial_lanes;
    int32_t* output;
    size_t output_stride;
  };

  template <bool kExtracts>
  [[CODEDLM_TARGET_AVX2]] static Vector LoadValues(const int8_t* lines, size_t word, size_t half,
                                                   BlockValues& values) {
    asm volatile("" ::: "memory");  // Stops g++ from sharing loads between words, which spills.
    if (!kExtracts) return values[word][half];
    const Vector extracted = kBits == 5
                                 ? LoadFiveBitValues</*kHasFreeRegisters=*/false>(lines, word, half)
                                 : LoadHalf(lines, word, half) ^ GetConstants().bytes[0x80];
    values[word][half] = extracted;
    return extracted;
  }

  // Adds the products of one word of one input row, with only two further registers.
  [[CODEDLM_TARGET_AVX2]] static Halves AddWord(Vector first, Vector second, const int8_t* input,
                                                Vector lanes0, Vector lanes1) {
    using Word = std::array<int8_t, kWordSize>;
    Vector products0;
    Vector products1;
    asm volatile(
        R"(
        vbroadcastss %[input], %[products1]
        vpmaddubsw %[products1], %[first], %[products0]
        vpmaddubsw %[products1], %[second], %[products1]
        vpaddw %[products0], %[lanes0], %[lanes0]
        vpaddw %[products1], %[lanes1], %[lanes1])"
        : [lanes0] "+x"(lanes0), [lanes1] "+x"(lanes1), [products0] "=&x"(products0),
          [products1] "=&x"(products1)
        : [first] "x"(first), [second] "x"(second),
          [input] "m"(*reinterpret_cast<const Word*>(input)));
    return {lanes0, lanes1};
  }

  template <bool kExtracts, size_t kRowCount = RowBlock::kMaxRowCount>
  [[CODEDLM_TARGET_AVX2]] static void AddRun(const RowBlock& rows, Position& position) {
    if constexpr (kRowCount > RowBlock::kMinRowCount) {
      if (rows.row_count < kRowCount) return AddRun<kExtracts, kRowCount - 1>(rows, position);
    }
    std::array<Halves, kRowCount> lanes;
    CODEDLM_UNROLL for (size_t row = 0; row < kRowCount; ++row) {
      lanes[row][0] = lanes[row][1] =
          _mm256_broadcastd_epi32(_mm_loadu_si32(position.initial_lanes + 2 * row));
    }
    position.initial_lanes += 2 * kRowCount;
    const size_t step_size = rows.step_size;
    const int8_t* input = rows.steps + position.first_step * step_size;
    const int8_t* lines = position.lines;
    BlockValues* values = position.values;
    BlockValues* const values_end = values + position.block_count;
    do {
      CODEDLM_UNROLL for (size_t word = 0; word < kBlockWords; ++word) {
        if (word % 2 == 0 && word * kLineSize < kBlockSize) {
          __builtin_prefetch(
              reinterpret_cast<const void*>(position.prefetch_address + word / 2 * kLineSize));
        }
        const Vector first = LoadValues<kExtracts>(lines, word, 0, *values);
        const Vector second = LoadValues<kExtracts>(lines, word, 1, *values);
        CODEDLM_UNROLL for (size_t row = 0; row < kRowCount; ++row) {
          lanes[row] =
              AddWord(first, second, input + row * kStepColumns + word % kStepWords * kWordSize,
                      lanes[row][0], lanes[row][1]);
        }
        if (word % kStepWords == kStepWords - 1) input += step_size;
      }
      lines += kBlockSize;
      position.prefetch_address += position.prefetch_increment;
    } while (++values != values_end);
    const Vector one = GetConstants().nibble_factors[0];
    CODEDLM_UNROLL for (size_t row = 0; row < kRowCount; ++row) {
      auto* const sums = reinterpret_cast<__m256i_u*>(position.output);
      CODEDLM_UNROLL for (size_t half = 0; half < 2; ++half) {
        sums[half] = _mm256_add_epi32(sums[half], _mm256_madd_epi16(lanes[row][half], one));
      }
      position.output += position.output_stride;
    }
  }
};

// Returns whether the products of 16-bit `sums` and any biased value of `bits` bits fit a lane.
[[CODEDLM_TARGET_AVX2]] bool AreSumsSmall(Vector sums, int bits) {
  const Vector limit = _mm256_set1_epi16(static_cast<int16_t>(INT16_MAX / ((1 << bits) - 1)));
  return _mm256_movemask_epi8(_mm256_cmpgt_epi16(sums, limit)) == 0;
}

// For each lane of some input rows, the sum of its positive inputs and that of the magnitudes of
// its negative ones, in 16 bits. A vector covers 4 rows.
template <size_t kVectorCount>
struct LaneSums {
  [[CODEDLM_TARGET_AVX2]] static Vector SumTwoRows(const int8_t* rows) {
    const Vector order = _mm256_broadcastsi128_si256(
        _mm_setr_epi8(0, 1, 4, 5, 8, 9, 12, 13, 2, 3, 6, 7, 10, 11, 14, 15));
    const Vector values =
        _mm256_shuffle_epi8(_mm256_loadu_si256(reinterpret_cast<const __m256i_u*>(rows)), order);
    const Vector positive = _mm256_max_epi8(values, Vector{});
    return _mm256_packus_epi32(_mm256_sad_epu8(positive, Vector{}),
                               _mm256_sad_epu8(_mm256_sub_epi8(positive, values), Vector{}));
  }

  [[CODEDLM_TARGET_AVX2]] static LaneSums SumStep(const int8_t* rows) {
    LaneSums step;
    CODEDLM_UNROLL for (size_t i = 0; i < kVectorCount; ++i) {
      step.sums[i] = _mm256_packus_epi32(SumTwoRows(rows + 4 * i * kStepColumns),
                                         SumTwoRows(rows + (4 * i + 2) * kStepColumns));
    }
    return step;
  }

  [[CODEDLM_TARGET_AVX2]] bool IsSmall(int bits) const {
    Vector maxima = sums[0];
    CODEDLM_UNROLL for (const Vector vector : sums) maxima = _mm256_max_epi16(maxima, vector);
    return AreSumsSmall(maxima, bits);
  }

  // Adds `step` and returns true if the sums stay small. Otherwise `step` replaces them.
  [[CODEDLM_TARGET_AVX2]] bool ExtendRun(const LaneSums& step, int bits) {
    LaneSums extended;
    CODEDLM_UNROLL for (size_t i = 0; i < kVectorCount; ++i) {
      extended.sums[i] = _mm256_add_epi16(sums[i], step.sums[i]);
    }
    const bool is_extended = extended.IsSmall(bits);
    const Vector mask = _mm256_set1_epi32(is_extended ? -1 : 0);
    CODEDLM_UNROLL for (size_t i = 0; i < kVectorCount; ++i) {
      sums[i] = _mm256_add_epi16(sums[i] & mask, step.sums[i]);
    }
    return is_extended;
  }

  std::array<Vector, kVectorCount> sums;
};

// Returns those of kHasSmallPairs and kHasSmallHalves that apply.
template <size_t kVectorCount>
[[CODEDLM_TARGET_AVX2]] int ClassifyLargeStep(const int8_t* rows) {
  Vector pair_maxima = {};
  Vector half_maxima = {};
  CODEDLM_UNROLL for (size_t i = 0; i < 2 * kVectorCount; ++i) {
    const Vector values = _mm256_loadu_si256(reinterpret_cast<const __m256i_u*>(rows) + i);
    const Vector positive = _mm256_max_epi8(values, Vector{});
    const Vector negative = _mm256_sub_epi8(positive, values);
    for (const Vector magnitudes : {positive, negative}) {
      const Vector sums = _mm256_maddubs_epi16(magnitudes, _mm256_set1_epi8(1));
      pair_maxima = _mm256_max_epi16(pair_maxima, sums);
      half_maxima =
          _mm256_max_epi16(half_maxima, _mm256_add_epi16(sums, _mm256_srli_epi64(sums, 32)));
    }
  }
  return kHasSmallPairs * AreSumsSmall(pair_maxima, 8) +
         kHasSmallHalves * AreSumsSmall(half_maxima, 8);
}

// It also reads up to 3 rows of the next step, which can only shorten the runs.
template <size_t kVectorCount>
[[CODEDLM_TARGET_AVX2, gnu::flatten]] void FindRuns(const int8_t* input, size_t input_count,
                                                    std::span<StepFlags> flags) {
  LaneSums<kVectorCount> byte_run = {};
  LaneSums<kVectorCount> narrow_run = {};
  for (StepFlags& step_flags : flags) {
    const auto step = LaneSums<kVectorCount>::SumStep(input);
    step_flags = static_cast<StepFlags>(kIsSmallStep * step.IsSmall(8) +
                                        kContinuesByteRun * byte_run.ExtendRun(step, 8) +
                                        kContinuesNarrowRun * narrow_run.ExtendRun(step, 5));
    if ((step_flags & kIsSmallStep) == 0) step_flags |= ClassifyLargeStep<kVectorCount>(input);
    input += input_count * kStepColumns;
  }
}

void ClassifySteps(const int8_t* input, size_t input_count, std::span<StepFlags> flags) {
  static constexpr std::array kVariants = {FindRuns<1>, FindRuns<2>, FindRuns<3>, FindRuns<4>,
                                           FindRuns<5>};
  static_assert(4 * kVariants.size() >= kMaxInputCount);
  kVariants[(input_count - 1) / 4](input, input_count, flags);
}

}  // namespace

const MicroKernelSet& GetAvx2MicroKernels() {
  static constexpr MicroKernelSet kKernels =
      MakeMicroKernelSet<Avx2Kernel, 1, kMaxInputCount>(ClassifySteps);
  return kKernels;
}

void MultiplyUniformRuns(int value_bits, const UniformRuns::View& runs, const RunPanel& panel,
                         int32_t* output, size_t output_stride) {
  (value_bits == 5 ? UniformRunKernel<5>::Run : UniformRunKernel<8>::Run)(runs, panel, output,
                                                                          output_stride);
}

}  // namespace codedlm::kernels::internal

#endif
