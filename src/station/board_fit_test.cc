#include "station/board_fit.h"

#include <gtest/gtest.h>

#include "base/temporary_directory.h"
#include "station/board_layout.h"

namespace codedlm::station {
namespace {

template <typename Config>
Result<uint64_t> FitBudget(uint64_t physical_memory_bytes, uint64_t memory_bytes,
                           std::initializer_list<const char*> installed_roles = {"device"}) {
  const TemporaryDirectory board;
  for (const char* role : installed_roles)
    std::filesystem::create_directory(board.GetPath() / role);
  Config config;
  config.memory_bytes = memory_bytes;
  CODEDLM_RETURN_IF_ERROR(
      FitMemoryBudget(physical_memory_bytes, board.GetPath() / *installed_roles.begin(), config));
  return config.memory_bytes;
}

TEST(BoardFitTest, SmallBoardLeavesMemoryForTheOperatingSystem) {
  EXPECT_EQ(*FitBudget<DeviceConfig>(3'900'000'000, kDefaultBoardMemoryBytes), 3'600'000'000U);
  EXPECT_EQ(*FitBudget<DeviceConfig>(3'700'000'000, kDefaultBoardMemoryBytes), 3'400'000'000U);
  EXPECT_EQ(*FitBudget<CoordinatorConfig>(3'900'000'000, 3'520'000'000), 3'300'000'000U);
}

TEST(BoardFitTest, BothRolesFitASmallBoardTogether) {
  const MemorySplit split = BoardLayout{.shared_board_count = 1}.SplitMemory();
  EXPECT_EQ(*FitBudget<DeviceConfig>(3'700'000'000, split.device_bytes, {"device", "coordinator"}) +
                *FitBudget<CoordinatorConfig>(3'700'000'000, split.coordinator_bytes,
                                              {"coordinator", "device"}),
            3'400'000'000U);
  EXPECT_EQ(*FitBudget<DeviceConfig>(4'200'000'000, 2'800'000'000, {"device", "coordinator"}),
            2'800'000'000U);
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
