#include "station/board_fit.h"

#include <gtest/gtest.h>

#include "station/board_layout.h"

namespace codedlm::station {
namespace {

template <typename Config>
Result<uint64_t> FitBudget(uint64_t physical_memory_bytes, uint64_t memory_bytes) {
  Config config;
  config.memory_bytes = memory_bytes;
  CODEDLM_RETURN_IF_ERROR(FitMemoryBudget(physical_memory_bytes, config));
  return config.memory_bytes;
}

TEST(BoardFitTest, SmallBoardLeavesMemoryForTheOperatingSystem) {
  EXPECT_EQ(*FitBudget<DeviceConfig>(3'900'000'000, kDefaultBoardMemoryBytes), 3'600'000'000U);
  EXPECT_EQ(*FitBudget<DeviceConfig>(3'700'000'000, kDefaultBoardMemoryBytes), 3'400'000'000U);
  EXPECT_EQ(*FitBudget<CoordinatorConfig>(3'900'000'000, 3'520'000'000), 3'300'000'000U);
}

TEST(BoardFitTest, BudgetThatFitsIsKept) {
  EXPECT_EQ(*FitBudget<DeviceConfig>(4'200'000'000, 3'820'000'000), 3'820'000'000U);
  EXPECT_EQ(*FitBudget<CoordinatorConfig>(8'000'000'000, 3'520'000'000), 3'520'000'000U);
}

TEST(BoardFitTest, RejectsAMistakenBudgetAndATinyBoard) {
  EXPECT_FALSE(FitBudget<DeviceConfig>(4'200'000'000, 7'800'000'000).IsOk());
  EXPECT_FALSE(FitBudget<CoordinatorConfig>(500'000'000, 400'000'000).IsOk());
}

}  // namespace
}  // namespace codedlm::station
