#include "kernels/instruction_set.h"

#include <algorithm>
#include <array>
#include <atomic>
#include <cstdio>
#include <cstdlib>
#include <string>

#include "base/status.h"

#if defined(__aarch64__)
#include <asm/hwcap.h>
#include <sys/auxv.h>
#endif

namespace codedlm::kernels {
namespace {

InstructionSet ChooseInitialInstructionSet() {
  const std::vector<InstructionSet> supported = GetSupportedInstructionSets();
  const char* requested_name = std::getenv("CODEDLM_INSTRUCTION_SET");
  if (requested_name == nullptr) return supported.back();

  std::string supported_names;
  for (const InstructionSet instruction_set : supported) {
    if (GetInstructionSetName(instruction_set) == requested_name) return instruction_set;
    supported_names += fmt::format(" {}", GetInstructionSetName(instruction_set));
  }
  fmt::print(stderr, "warning: ignoring CODEDLM_INSTRUCTION_SET={}; this CPU supports:{}\n",
             requested_name, supported_names);
  return supported.back();
}

std::atomic<InstructionSet>& GetSelection() {
  static std::atomic<InstructionSet> selection{ChooseInitialInstructionSet()};
  return selection;
}

}  // namespace

std::string_view GetInstructionSetName(InstructionSet instruction_set) {
  constexpr std::array<std::string_view, 5> kNames = {"scalar", "avx2", "avx512-vnni", "neon",
                                                      "neon-sdot"};
  return kNames.at(static_cast<size_t>(instruction_set));
}

std::vector<InstructionSet> GetSupportedInstructionSets() {
  std::vector<InstructionSet> supported = {InstructionSet::kScalar};
#if defined(__x86_64__)
  if (__builtin_cpu_supports("avx2") && __builtin_cpu_supports("bmi") &&
      __builtin_cpu_supports("bmi2")) {
    supported.push_back(InstructionSet::kAvx2);
    if (__builtin_cpu_supports("avx512f") && __builtin_cpu_supports("avx512bw") &&
        __builtin_cpu_supports("avx512cd") && __builtin_cpu_supports("avx512dq") &&
        __builtin_cpu_supports("avx512vl") && __builtin_cpu_supports("avx512vnni")) {
      supported.push_back(InstructionSet::kAvx512Vnni);
    }
  }
#elif defined(__aarch64__)
  supported.push_back(InstructionSet::kNeon);
  if ((getauxval(AT_HWCAP) & HWCAP_ASIMDDP) != 0) {
    supported.push_back(InstructionSet::kNeonDotProduct);
  }
#endif
  return supported;
}

InstructionSet GetInstructionSet() { return GetSelection().load(std::memory_order_relaxed); }

void SelectInstructionSet(InstructionSet instruction_set) {
  CODEDLM_CHECK(std::ranges::count(GetSupportedInstructionSets(), instruction_set) == 1);
  GetSelection() = instruction_set;
}

}  // namespace codedlm::kernels
