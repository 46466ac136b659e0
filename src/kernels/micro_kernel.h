#pragma once

#include <algorithm>
#include <array>
#include <cstddef>
#include <cstdint>
#include <cstring>
#include <span>
#include <utility>

#include "kernels/panel_layout.h"

// The only operation that is written once per instruction set: the product of a few panels and a
// few input rows, accumulated in registers. Internal to this module.

namespace codedlm::kernels::internal {

// Some columns of consecutive panels. The columns may be scattered over segments of equal width:
// panel p of segment s starts at segments[s] + offset + p * panel_stride.
struct PanelRange {
  std::span<const int8_t* const> segments;
  size_t offset;
  size_t panel_stride;
  size_t steps_per_segment;  // Of kStepColumns columns, in whole blocks.
};

// Some instruction sets add products in 16-bit lanes. The flags of a step tell which additions
// cannot overflow them, for all input rows of a micro-kernel call. 0 is always correct.
using StepFlags = uint8_t;
// The step's products with 8-bit values.
inline constexpr StepFlags kIsSmallStep = 1;
// Those and the products of the steps before it, back to the last one without this flag.
inline constexpr StepFlags kContinuesByteRun = 2;
// The same with 4-bit or 5-bit values.
inline constexpr StepFlags kContinuesNarrowRun = 4;
// Only the products of 8-bit values with two adjacent columns.
inline constexpr StepFlags kHasSmallPairs = 8;
// Only the products of 8-bit values with each half of the step.
inline constexpr StepFlags kHasSmallHalves = 16;

// Sets the flags of each step of `input`, which is shaped as in MicroKernelArguments. It may read
// kLineSize bytes beyond the last step.
using StepClassifier = void (*)(const int8_t* input, size_t input_count,
                                std::span<StepFlags> flags);

struct MicroKernelArguments {
  PanelRange panels;

  // For every line of `panels`, a kernel prefetches prefetch_increment more bytes, at most a line.
  // It starts in the same panel of the same segment of this list.
  const int8_t* const* prefetch_segments;
  size_t prefetch_offset;
  size_t prefetch_increment;

  // Shaped [step][input row][kStepColumns].
  const int8_t* input;
  const StepFlags* step_flags;  // By step.
  // A product over many columns takes several calls. The first has the sum of each whole input row
  // here and overwrites `output`. The others have null and add to it, modulo 2^32. Kernels that
  // need unsigned matrix values add a bias to them, and use the sums to cancel it.
  const int32_t* input_sums;

  // Shaped [input row][panel][kPanelRows], with `output_stride` elements between input rows.
  int32_t* output;
  size_t output_stride;
};

using MicroKernel = void (*)(const MicroKernelArguments&);

inline constexpr std::array<int, 3> kPlaneBits = {4, 5, 8};

// The micro-kernels of one instruction set.
struct MicroKernelSet {
  static constexpr size_t kPanelCountLimit = 2;
  static constexpr size_t kInputCountLimit = 18;

  MicroKernel GetKernel(int plane_bits, size_t panel_count, size_t input_count) const {
    const auto format =
        static_cast<size_t>(std::ranges::find(kPlaneBits, plane_bits) - kPlaneBits.begin());
    return kernels[format][panel_count - 1][input_count - 1];
  }

  size_t max_panel_count;
  size_t max_input_count;
  size_t max_single_pass_input_count;  // With more, a kernel reads its panels several times.
  StepClassifier classify_steps;       // Null if the kernels read no flags.
  std::array<std::array<std::array<MicroKernel, kInputCountLimit>, kPanelCountLimit>,
             kPlaneBits.size()>
      kernels;
};

// Tabulates Kernel<plane bits, panel count, input count>::Run.
template <template <int, size_t, size_t> typename Kernel, size_t kMaxPanelCount,
          size_t kMaxInputCount>
constexpr MicroKernelSet MakeMicroKernelSet(StepClassifier classify_steps = nullptr,
                                            size_t max_single_pass_input_count = kMaxInputCount) {
  MicroKernelSet set = {
      kMaxPanelCount, kMaxInputCount, max_single_pass_input_count, classify_steps, {}};
  const auto add_kernel = [&set]<size_t kIndex>(std::index_sequence<kIndex>) {
    constexpr size_t kFormat = kIndex / kMaxInputCount / kMaxPanelCount;
    constexpr size_t kPanel = kIndex / kMaxInputCount % kMaxPanelCount;
    constexpr size_t kInput = kIndex % kMaxInputCount;
    set.kernels[kFormat][kPanel][kInput] =
        &Kernel<kPlaneBits[kFormat], kPanel + 1, kInput + 1>::Run;
  };
  [&]<size_t... kIndex>(std::index_sequence<kIndex...>) {
    (add_kernel(std::index_sequence<kIndex>()), ...);
  }
  (std::make_index_sequence<kPlaneBits.size() * kMaxPanelCount * kMaxInputCount>());
  return set;
}

// Walks a micro-kernel through its blocks, and issues their prefetches. With several passes, each
// has an equal part of every line, and of the prefetches.
template <int kBits, size_t kPanelCount, size_t kInputCount, size_t kPassCount = 1>
class BlockCursor {
 public:
  static constexpr size_t kWordCount = GetBlockColumns(kBits) / kWordSize;
  static constexpr size_t kLineCount = GetPanelSize(GetBlockColumns(kBits), kBits) / kLineSize;

  BlockCursor(const MicroKernelArguments& arguments, size_t segment, size_t pass = 0)
      : lines_(arguments.panels.segments[segment] + arguments.panels.offset +
               pass * kLineSize / kPassCount),
        lines_end_(lines_ + arguments.panels.steps_per_segment * GetPanelSize(kStepColumns, kBits)),
        panel_stride_(arguments.panels.panel_stride),
        input_(arguments.input + segment * arguments.panels.steps_per_segment * kInputStepSize),
        step_flags_(arguments.step_flags + segment * arguments.panels.steps_per_segment),
        prefetch_address_(reinterpret_cast<uintptr_t>(arguments.prefetch_segments[segment]) +
                          arguments.prefetch_offset),
        prefetch_increment_(
            DivideRoundingUp(arguments.prefetch_increment * kLineCount, kPassCount)) {
    prefetch_address_ +=
        pass * arguments.panels.steps_per_segment / (kWordCount / kStepWords) * prefetch_increment_;
  }

  bool IsValid() const { return lines_ != lines_end_; }
  bool IsLastBlock() const { return lines_ + kLineCount * kLineSize == lines_end_; }
  void AdvanceBlock() {
    lines_ += kLineCount * kLineSize;
    input_ += kWordCount / kStepWords * kInputStepSize;
    step_flags_ += kWordCount / kStepWords;
    prefetch_address_ += prefetch_increment_;
  }

  StepFlags GetStepFlags(size_t step) const { return step_flags_[step]; }
  const int8_t* GetLine(size_t panel, size_t line) const {
    return lines_ + panel * panel_stride_ + line * kLineSize;
  }
  const int8_t* GetInput(size_t input_row, size_t word) const {
    return input_ + word / kStepWords * kInputStepSize + input_row * kStepColumns +
           word % kStepWords * kWordSize;
  }
  int32_t LoadInputWord(size_t input_row, size_t word) const {
    int32_t value = 0;
    std::memcpy(&value, GetInput(input_row, word), sizeof(value));
    return value;
  }

  // Call once per word; it prefetches once per line. The address is an integer because it may lie
  // outside any object. With kIsStaged that prefetch stops at the L2 cache, which allows more
  // misses at once, and a second one brings a line to the L1 cache shortly before its use.
  template <bool kIsStaged = false>
  void PrefetchLines(size_t word) const {
    const size_t line = word * kLineCount / kWordCount;
    if (word * kLineCount % kWordCount >= kLineCount || line * kPassCount >= kLineCount) return;
    for (size_t panel = 0; panel < kPanelCount; ++panel) {
      const uintptr_t address = prefetch_address_ + panel * panel_stride_ + line * kLineSize;
      __builtin_prefetch(reinterpret_cast<const void*>(address), 0, kIsStaged ? 2 : 3);
      if (!kIsStaged) continue;
      const auto next_use = reinterpret_cast<uintptr_t>(GetLine(panel, line));
      __builtin_prefetch(reinterpret_cast<const void*>(next_use + kStagedPrefetchDistance));
    }
  }

 private:
  static constexpr size_t kStagedPrefetchDistance = 8 * kLineSize;
  static constexpr size_t kInputStepSize = kInputCount * kStepColumns;

  const int8_t* lines_;
  const int8_t* lines_end_;
  size_t panel_stride_;
  const int8_t* input_;
  const StepFlags* step_flags_;
  uintptr_t prefetch_address_;
  size_t prefetch_increment_;
};

inline void PrefetchLine(const void* address) {
  __builtin_prefetch(address);
  asm volatile("");  // g++ deletes a call whose only effect is a prefetch.
}

// The address is computed as an integer, because it may lie outside any object.
inline void PrefetchForWriting(const void* base, size_t offset) {
  __builtin_prefetch(reinterpret_cast<const void*>(reinterpret_cast<uintptr_t>(base) + offset), 1);
  asm volatile("");
}

inline void PrefetchBytes(ByteView bytes) {
  for (size_t offset = 0; offset < bytes.size(); offset += kLineSize) PrefetchLine(&bytes[offset]);
}

// Returns what cancels a bias of 2^(kBits - 1) on every matrix value, modulo 2^32.
template <int kBits>
constexpr int32_t ComputeBiasCorrection(int32_t input_sum) {
  return static_cast<int32_t>(-static_cast<uint32_t>(input_sum) << (kBits - 1));
}

const MicroKernelSet& GetScalarMicroKernels();
#if defined(__x86_64__)
const MicroKernelSet& GetAvx2MicroKernels();
const MicroKernelSet& GetAvx512MicroKernels();
#elif defined(__aarch64__)
const MicroKernelSet& GetNeonMicroKernels();
const MicroKernelSet& GetNeonDotProductMicroKernels();
#endif

}  // namespace codedlm::kernels::internal
