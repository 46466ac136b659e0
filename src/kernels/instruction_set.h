#pragma once

#include <string_view>
#include <vector>

// Run-time choice of SIMD instructions. Every choice gives the same results.

namespace codedlm::kernels {

enum class InstructionSet { kScalar, kAvx2, kAvx512Vnni, kNeon, kNeonDotProduct };

// Returns "scalar", "avx2", "avx512-vnni", "neon" or "neon-sdot".
std::string_view GetInstructionSetName(InstructionSet instruction_set);

// Returns the instruction sets of this CPU, from slowest to fastest.
std::vector<InstructionSet> GetSupportedInstructionSets();

// Returns the instruction set in use. Initially that is the one named by the environment variable
// CODEDLM_INSTRUCTION_SET, or else the fastest. An unsupported name is ignored with a warning.
InstructionSet GetInstructionSet();

// Changes the instruction set, which must be supported, for all later calls in this process.
void SelectInstructionSet(InstructionSet instruction_set);

#if defined(__x86_64__)
#define CODEDLM_TARGET_AVX2 gnu::target("avx2,bmi,bmi2")
#define CODEDLM_TARGET_AVX512 \
  gnu::target("avx2,bmi,bmi2,avx512f,avx512bw,avx512cd,avx512dq,avx512vl,avx512vnni")

// Clang's flatten is not recursive and skips the inliner's calling-convention check. A remaining
// call of a baseline function would then expect in one YMM or ZMM register a vector that the callee
// returns in several XMM registers (journal/bugs/clang-flatten-truncates-vectors.md).
#if defined(__clang__)
#define CODEDLM_FLATTEN
#else
#define CODEDLM_FLATTEN gnu::flatten
#endif

namespace internal {

template <typename Function>
[[CODEDLM_TARGET_AVX2, CODEDLM_FLATTEN]] auto RunWithAvx2(Function function) {
  return function();
}

template <typename Function>
[[CODEDLM_TARGET_AVX512, CODEDLM_FLATTEN]] auto RunWithAvx512(Function function) {
  return function();
}

}  // namespace internal
#endif

// Returns function(), inlined with its callees into one copy for each instruction set, so that the
// compiler vectorizes plain loops at the CPU's full width. Capture pointers and counts by value:
// the compiler must assume that a store through a byte pointer changes anything captured by
// reference. AArch64 needs no copies, because NEON is part of its baseline.
template <typename Function>
auto RunVectorized(Function function) {
#if defined(__x86_64__)
  const InstructionSet instruction_set = GetInstructionSet();
  if (instruction_set == InstructionSet::kAvx512Vnni) return internal::RunWithAvx512(function);
  if (instruction_set == InstructionSet::kAvx2) return internal::RunWithAvx2(function);
#endif
  return function();
}

}  // namespace codedlm::kernels
