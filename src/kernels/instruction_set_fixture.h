#pragma once

#include <gtest/gtest.h>

#include <algorithm>
#include <string>
#include <vector>

#include "base/random.h"
#include "kernels/instruction_set.h"

namespace codedlm::kernels {

// Runs each TEST_P once for every instruction set of this CPU.
class InstructionSetTest : public ::testing::TestWithParam<InstructionSet> {
 protected:
  void SetUp() override { SelectInstructionSet(GetParam()); }
  void TearDown() override { SelectInstructionSet(initial_instruction_set_); }

  // Returns values in [min_value, max_value], a quarter of them equal to one of the two bounds.
  template <typename T>
  std::vector<T> DrawValues(size_t count, int64_t min_value, int64_t max_value) {
    std::vector<T> values(count);
    for (T& value : values) {
      const uint64_t kind = random_.DrawBelow(8);
      const auto offset =
          static_cast<int64_t>(random_.DrawBelow(static_cast<uint64_t>(max_value - min_value) + 1));
      value = static_cast<T>(kind > 1 ? min_value + offset : (kind == 0 ? min_value : max_value));
    }
    return values;
  }

 private:
  InstructionSet initial_instruction_set_ = GetInstructionSet();
  SplitMix64 random_{1};
};

inline std::string FormatInstructionSetTestName(
    const ::testing::TestParamInfo<InstructionSet>& info) {
  std::string name(GetInstructionSetName(info.param));
  std::ranges::replace(name, '-', '_');
  return name;
}

#define CODEDLM_INSTANTIATE_FOR_INSTRUCTION_SETS(suite)                                            \
  INSTANTIATE_TEST_SUITE_P(, suite,                                                                \
                           ::testing::ValuesIn(::codedlm::kernels::GetSupportedInstructionSets()), \
                           ::codedlm::kernels::FormatInstructionSetTestName)

}  // namespace codedlm::kernels
