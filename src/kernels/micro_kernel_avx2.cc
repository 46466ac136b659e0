#if defined(__x86_64__)

#include <immintrin.h>

#include "kernels/instruction_set.h"
#include "kernels/micro_kernel.h"

// VPMADDUBSW multiplies unsigned by signed bytes and saturates the sum of each pair at 16 bits, so
// matrix values get a bias of 2^(kBits - 1). Products are added in 16-bit lanes for as long as the
// input's StepFlags show that no lane can overflow:
//
//   value bits   if the inputs are small   otherwise
//   4            a chunk                   a block
//   5            a chunk                   a step
//   8            a block, or else a step   a step, once for each nibble of the values
//
// The registers hold the lanes of one subgroup of input rows. The first subgroup also stores the
// biased values of a chunk as bytes, and the others read those from the L1 cache.

namespace codedlm::kernels::internal {
namespace {

// Unlike __m256i, this type has no attribute that a template argument would drop.
using Vector [[gnu::vector_size(32)]] = long long;
// One word of a panel's rows, or their sums. Each vector holds half of the rows.
using Halves = std::array<Vector, 2>;

constexpr size_t kMaxSubgroupRows = 6;
constexpr size_t kBlockSteps = kMaxBlockColumns / kStepColumns;
constexpr size_t kBlockWords = kBlockSteps * kStepWords;

constexpr size_t CountSubgroups(size_t input_count) {
  return DivideRoundingUp(input_count, kMaxSubgroupRows);
}
// The first subgroup is the smallest, because it also needs registers for its masks.
constexpr size_t GetSubgroupStart(size_t input_count, size_t subgroup) {
  return input_count * subgroup / CountSubgroups(input_count);
}

struct Constants {
  std::array<Vector, 32> bytes;  // Vector i repeats the byte i.
  Vector nibble_biases;
  Vector byte_biases;
  std::array<Vector, 2> nibble_factors;  // 1 and 16, in 16-bit lanes.
};

constexpr Vector RepeatHalfword(uint16_t value) {
  return Vector{} + static_cast<long long>(value * 0x0001000100010001ULL);
}

constexpr Constants kConstants = [] {
  Constants constants = {.nibble_biases = RepeatHalfword(0x8888),
                         .byte_biases = RepeatHalfword(0x8080),
                         .nibble_factors = {RepeatHalfword(1), RepeatHalfword(16)}};
  for (size_t i = 0; i < constants.bytes.size(); ++i)
    constants.bytes[i] = RepeatHalfword(i * 0x0101);
  return constants;
}();

// Returns `pointer`, but stops g++ from computing the addresses that derive from it in advance,
// which spills them.
template <typename T>
T* HidePointer(T* pointer) {
  asm volatile("" : "+r"(pointer));
  return pointer;
}

enum class Pass { kOnly, kFirst, kLater };

// The columns of one chunk, which all subgroups share.
struct Chunk {
  const int8_t* lines;
  const int8_t* input;
  const StepFlags* flags;
  size_t step_count;
  size_t input_count;
  // The address advances by the increment for each block and subgroup.
  uintptr_t prefetch_address;
  size_t prefetch_increment;
  std::array<Halves, kChunkSteps * kStepWords> values;
};

template <int kBits, size_t kRowCount, Pass kPass>
class SubgroupKernel {
 public:
  [[CODEDLM_TARGET_AVX2, gnu::flatten, gnu::noinline]] static void Run(Chunk& chunk,
                                                                       size_t first_row,
                                                                       Halves* sums) {
    SubgroupKernel kernel(chunk, first_row, sums + first_row);
    constexpr StepFlags kChunkFlag = kBits == 4 ? kSmallFourBitChunk : kSmallFiveBitChunk;
    const int8_t* const input_end =
        kernel.input_ + (chunk.step_count & ~size_t{1}) * kernel.step_size_;
    if (kBits < 8 && (*kernel.flags_ & kChunkFlag) != 0) [[likely]] {
      Lanes lanes = {};
      while (kernel.input_ != input_end) {
        kernel.template AddWords<0, kBlockWords, /*kOverwrites=*/false>(lanes);
        kernel.AdvanceBlock();
      }
      kernel.AddLanesToSums(lanes, 0);
    } else {
      while (kernel.input_ != input_end) {
        kernel.AddBlock();
        kernel.AdvanceBlock();
      }
    }
    if (kBits != 5 && chunk.step_count % kBlockSteps != 0) [[unlikely]] {
      kernel.template AddStep<0>();
    }
    chunk.prefetch_address = kernel.prefetch_address_;
  }

 private:
  using Lanes = std::array<Halves, kRowCount>;
  static constexpr size_t kBlockLines = GetPanelSize(kMaxBlockColumns, kBits) / kLineSize;
  // With several subgroups, each covers at most half of a block's lines.
  static constexpr size_t kPrefetchCount =
      kPass == Pass::kOnly ? kBlockLines : DivideRoundingUp<size_t>(kBlockLines, 2);

  SubgroupKernel(Chunk& chunk, size_t first_row, Halves* sums)
      : lines_(chunk.lines),
        values_(chunk.values.data()),
        input_(chunk.input + first_row * kStepColumns),
        flags_(chunk.flags + first_row),
        input_count_(chunk.input_count),
        step_size_(chunk.input_count * kStepColumns),
        prefetch_address_(chunk.prefetch_address),
        prefetch_increment_(chunk.prefetch_increment),
        sums_(sums) {}

  void AdvanceBlock() {
    CODEDLM_UNROLL for (size_t line = 0; line < kPrefetchCount; ++line) {
      __builtin_prefetch(reinterpret_cast<const void*>(prefetch_address_ + line * kLineSize));
    }
    prefetch_address_ += prefetch_increment_;
    if (kPass != Pass::kLater) lines_ = HidePointer(lines_ + kBlockLines * kLineSize);
    if (kPass != Pass::kOnly) values_ = HidePointer(values_ + kBlockWords);
    input_ += kBlockSteps * step_size_;
    flags_ += kBlockSteps * input_count_;
  }

  [[CODEDLM_TARGET_AVX2]] Vector LoadHalf(size_t line, size_t half) const {
    return _mm256_loadu_si256(reinterpret_cast<const __m256i_u*>(lines_ + line * kLineSize) + half);
  }

  [[CODEDLM_TARGET_AVX2]] Vector ExtractBits(Vector bytes, int shift, uint8_t mask) const {
    if (shift > 0) bytes = _mm256_srli_epi16(bytes, shift);
    return bytes & constants_->bytes[mask];
  }

  [[CODEDLM_TARGET_AVX2]] Vector ExtractValues(size_t word, size_t half) const {
    if (kBits == 8) return LoadHalf(word, half) ^ constants_->byte_biases;
    if (kBits == 4) {
      const Vector biased = LoadHalf(word / 2, half) ^ constants_->nibble_biases;
      return ExtractBits(biased, word % 2 == 0 ? 0 : 4, 0x0f);
    }
    Vector values = {};
    CODEDLM_UNROLL for (const BitField& field : kFiveBitFields) {
      if (field.word != word) continue;
      values |= ExtractBits(LoadHalf(field.line, half), field.shift, field.mask);
    }
    return values;
  }

  [[CODEDLM_TARGET_AVX2]] Vector LoadBiasedValues(size_t word, size_t half) const {
    if (kPass == Pass::kLater) return values_[word][half];
    const Vector values = ExtractValues(word, half);
    if (kPass == Pass::kFirst) values_[word][half] = values;
    return values;
  }

  // With intrinsics, g++ 12 reorders the additions, and copies and spills the lanes.
  [[CODEDLM_TARGET_AVX2]] static void AddProducts(Vector low_values, Vector high_values,
                                                  const int8_t* input_word, bool overwrites,
                                                  Halves& lanes) {
    const auto& word = *reinterpret_cast<const std::array<int8_t, kWordSize>*>(input_word);
    if (overwrites) {
      asm volatile("vbroadcastss %4, %1; vpmaddubsw %1, %2, %0; vpmaddubsw %1, %3, %1"
                   : "=&x"(lanes[0]), "=&x"(lanes[1])
                   : "x"(low_values), "x"(high_values), "m"(word));
      return;
    }
    Vector low;
    Vector high;
    asm volatile(
        "vbroadcastss %6, %3; vpmaddubsw %3, %4, %2; vpmaddubsw %3, %5, %3\n"
        "vpaddw %2, %0, %0; vpaddw %3, %1, %1"
        : "+x"(lanes[0]), "+x"(lanes[1]), "=&x"(low), "=&x"(high)
        : "x"(low_values), "x"(high_values), "m"(word));
  }

  // Multiplies the whole values, or with a kNibble of 0 or 1 that nibble.
  template <size_t kFirstWord, size_t kEndWord, bool kOverwrites, int kNibble = -1>
  [[CODEDLM_TARGET_AVX2]] void AddWords(Lanes& lanes) const {
    const int8_t* input = HidePointer(input_);
    CODEDLM_UNROLL for (size_t word = kFirstWord; word < kEndWord; ++word) {
      asm volatile("" ::: "memory");  // Loading a line again spares a register.
      Vector low = LoadBiasedValues(word, 0);
      Vector high = LoadBiasedValues(word, 1);
      if (kNibble >= 0) {
        low = ExtractBits(low, 4 * kNibble, 0x0f);
        high = ExtractBits(high, 4 * kNibble, 0x0f);
      }
      if (word == kStepWords) input = HidePointer(input + step_size_);
      CODEDLM_UNROLL for (size_t row = 0; row < kRowCount; ++row) {
        AddProducts(low, high, input + row * kStepColumns + word % kStepWords * kWordSize,
                    kOverwrites && word == kFirstWord, lanes[row]);
      }
    }
  }

  [[CODEDLM_TARGET_AVX2]] void AddLanesToSums(Lanes& lanes, size_t nibble) const {
    Halves* const sums = HidePointer(sums_);
    const Vector factor = constants_->nibble_factors[nibble];
    CODEDLM_UNROLL for (size_t row = 0; row < kRowCount; ++row) {
      CODEDLM_UNROLL for (size_t half = 0; half < 2; ++half) {
        asm volatile("vpmaddwd %2, %0, %0; vpaddd %1, %0, %0; vmovdqa %0, %1"
                     : "+x"(lanes[row][half]), "+m"(sums[row][half])
                     : "x"(factor));
      }
    }
  }

  template <size_t kFirstWord, size_t kEndWord, int kNibble = -1>
  [[CODEDLM_TARGET_AVX2]] void AddWordsToSums() const {
    Lanes lanes;
    AddWords<kFirstWord, kEndWord, /*kOverwrites=*/true, kNibble>(lanes);
    AddLanesToSums(lanes, kNibble == 1 ? 1 : 0);
  }

  template <size_t kStep>
  [[CODEDLM_TARGET_AVX2]] void AddStep() const {
    constexpr size_t kFirstWord = kStep * kStepWords;
    if (kBits < 8 || (flags_[kStep * input_count_] & kSmallStep) != 0) [[likely]] {
      AddWordsToSums<kFirstWord, kFirstWord + kStepWords>();
    } else {
      AddWordsToSums<kFirstWord, kFirstWord + kStepWords, 0>();
      AddWordsToSums<kFirstWord, kFirstWord + kStepWords, 1>();
    }
  }

  [[CODEDLM_TARGET_AVX2]] void AddBlock() const {
    if (kBits == 4 || (kBits == 8 && (*flags_ & kSmallBlock) != 0)) {
      AddWordsToSums<0, kBlockWords>();
    } else {
      AddStep<0>();
      AddStep<1>();
    }
  }

  // Known constants would occupy vector registers.
  const Constants* constants_ = HidePointer(&kConstants);
  const int8_t* lines_;
  Halves* values_;
  const int8_t* input_;
  const StepFlags* flags_;
  size_t input_count_;
  size_t step_size_;
  uintptr_t prefetch_address_;
  size_t prefetch_increment_;
  Halves* sums_;
};

template <int kBits, size_t kPanelCount, size_t kInputCount>
struct Avx2Kernel {
  static_assert(kPanelCount == 1);
  static constexpr size_t kSubgroupCount = CountSubgroups(kInputCount);

  template <size_t... kSubgroup>
  static void AddChunk(Chunk& chunk, Halves* sums, std::index_sequence<kSubgroup...> /*indexes*/) {
    constexpr Pass kFirstPass = kSubgroupCount == 1 ? Pass::kOnly : Pass::kFirst;
    (SubgroupKernel<kBits,
                    GetSubgroupStart(kInputCount, kSubgroup + 1) -
                        GetSubgroupStart(kInputCount, kSubgroup),
                    (kSubgroup == 0 ? kFirstPass : Pass::kLater)>::Run(chunk,
                                                                       GetSubgroupStart(kInputCount,
                                                                                        kSubgroup),
                                                                       sums),
     ...);
  }

  [[CODEDLM_TARGET_AVX2]] static void Run(const MicroKernelArguments& arguments) {
    std::array<Halves, kInputCount> sums;
    const auto get_output = [&](size_t input) {
      return reinterpret_cast<__m256i_u*>(arguments.output + input * arguments.output_stride);
    };
    _Pragma("GCC unroll 2") for (size_t input = 0; input < kInputCount; ++input) {
      if (arguments.input_sums == nullptr) {
        sums[input] = {_mm256_loadu_si256(get_output(input)),
                       _mm256_loadu_si256(get_output(input) + 1)};
      } else {
        sums[input].fill(
            _mm256_set1_epi32(ComputeBiasCorrection<kBits>(arguments.input_sums[input])));
      }
    }
    const PanelRange& panels = arguments.panels;
    Chunk chunk;
    chunk.input = arguments.input;
    chunk.flags = arguments.step_flags;
    chunk.input_count = kInputCount;
    chunk.prefetch_increment = DivideRoundingUp(
        arguments.prefetch_increment * GetPanelSize(kMaxBlockColumns, kBits) / kLineSize,
        kSubgroupCount);
    for (size_t segment = 0; segment < panels.segments.size(); ++segment) {
      chunk.lines = panels.segments[segment] + panels.offset;
      chunk.prefetch_address = reinterpret_cast<uintptr_t>(arguments.prefetch_segments[segment]) +
                               arguments.prefetch_offset;
      for (size_t step = 0; step < panels.steps_per_segment; step += kChunkSteps) {
        chunk.step_count = std::min(kChunkSteps, panels.steps_per_segment - step);
        AddChunk(chunk, sums.data(), std::make_index_sequence<kSubgroupCount>());
        chunk.lines += chunk.step_count * GetPanelSize(kStepColumns, kBits);
        chunk.input += chunk.step_count * kInputCount * kStepColumns;
        chunk.flags += chunk.step_count * kInputCount;
      }
    }
    _Pragma("GCC unroll 2") for (size_t input = 0; input < kInputCount; ++input) {
      _mm256_storeu_si256(get_output(input), sums[input][0]);
      _mm256_storeu_si256(get_output(input) + 1, sums[input][1]);
    }
  }
};

// Returns, for each of the two steps at `input`, the sums of the positive values of each lane and
// those of the negative values' magnitudes, as four 32-bit integers.
[[CODEDLM_TARGET_AVX2]] Vector SumLanes(const int8_t* input, size_t step_size) {
  const Vector order = _mm256_broadcastsi128_si256(
      _mm_setr_epi8(0, 1, 4, 5, 8, 9, 12, 13, 2, 3, 6, 7, 10, 11, 14, 15));
  const Vector values =
      _mm256_shuffle_epi8(_mm256_loadu2_m128i(reinterpret_cast<const __m128i_u*>(input + step_size),
                                              reinterpret_cast<const __m128i_u*>(input)),
                          order);
  const Vector positive = _mm256_max_epi8(values, Vector{});
  return _mm256_packus_epi32(_mm256_sad_epu8(positive, Vector{}),
                             _mm256_sad_epu8(_mm256_sub_epi8(positive, values), Vector{}));
}

[[CODEDLM_TARGET_AVX2]] Vector AddBothSteps(Vector sums) {
  return _mm256_add_epi32(sums, _mm256_permute2x128_si256(sums, sums, 1));
}

// Returns a bit for each of `sums` whose product with a biased value may exceed 16 bits.
[[CODEDLM_TARGET_AVX2]] int FindLargeSums(Vector sums, int bits) {
  const Vector is_large = _mm256_cmpgt_epi32(sums, _mm256_set1_epi32(GetMaxSmallInputSum(bits)));
  return _mm256_movemask_ps(_mm256_castsi256_ps(is_large));
}

// Sets the flags of a subgroup's first row, for the `step_count` steps of one chunk.
template <size_t kRowCount>
[[CODEDLM_TARGET_AVX2, gnu::flatten]] void ClassifyChunk(const int8_t* input, size_t input_count,
                                                         size_t step_count, StepFlags* flags) {
  const size_t step_size = input_count * kStepColumns;
  std::array<Vector, kRowCount> chunk_sums = {};
  for (size_t step = 0; step < step_count; step += kBlockSteps) {
    Vector step_maxima = {};
    Vector block_maxima = {};
    CODEDLM_UNROLL for (size_t row = 0; row < kRowCount; ++row) {
      const Vector step_sums = SumLanes(input + step * step_size + row * kStepColumns, step_size);
      const Vector block_sums = AddBothSteps(step_sums);
      step_maxima = _mm256_max_epi32(step_maxima, step_sums);
      block_maxima = _mm256_max_epi32(block_maxima, block_sums);
      chunk_sums[row] = _mm256_add_epi32(chunk_sums[row], block_sums);
    }
    const int large_steps = FindLargeSums(step_maxima, 8);
    flags[step * input_count] = (FindLargeSums(block_maxima, 8) == 0 ? kSmallBlock : 0) |
                                (large_steps % 16 == 0 ? kSmallStep : 0);
    flags[(step + 1) * input_count] = large_steps / 16 == 0 ? kSmallStep : 0;
  }
  Vector maxima = {};
  CODEDLM_UNROLL for (const Vector sums : chunk_sums) maxima = _mm256_max_epi32(maxima, sums);
  flags[0] |= (FindLargeSums(maxima, 4) == 0 ? kSmallFourBitChunk : 0) |
              (FindLargeSums(maxima, 5) == 0 ? kSmallFiveBitChunk : 0);
}

void ClassifySteps(const int8_t* input, size_t input_count, size_t step_count, StepFlags* flags) {
  static constexpr std::array kClassifiers = {ClassifyChunk<1>, ClassifyChunk<2>, ClassifyChunk<3>,
                                              ClassifyChunk<4>, ClassifyChunk<5>, ClassifyChunk<6>};
  static_assert(kClassifiers.size() == kMaxSubgroupRows);
  for (size_t subgroup = 0; subgroup < CountSubgroups(input_count); ++subgroup) {
    const size_t first_row = GetSubgroupStart(input_count, subgroup);
    const size_t row_count = GetSubgroupStart(input_count, subgroup + 1) - first_row;
    for (size_t step = 0; step < step_count; step += kChunkSteps) {
      const size_t index = step * input_count + first_row;
      kClassifiers[row_count - 1](input + index * kStepColumns, input_count,
                                  std::min(kChunkSteps, step_count - step), flags + index);
    }
  }
}

}  // namespace

const MicroKernelSet& GetAvx2MicroKernels() {
  static constexpr MicroKernelSet kKernels = MakeMicroKernelSet<Avx2Kernel, 1, 36>(ClassifySteps);
  return kKernels;
}

}  // namespace codedlm::kernels::internal

#endif
