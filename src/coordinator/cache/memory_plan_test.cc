#include "coordinator/cache/memory_plan.h"

#include <gmock/gmock.h>

#include "model/presets.h"
#include "protocol/frames.h"

namespace codedlm::coordinator {
namespace {

using ::testing::HasSubstr;

constexpr uint64_t kBoardBytes = 3'500'000'000;

Result<MemoryPlan> PlanStation(const model::ModelConfig& config,
                               MemoryLimits limits = {3, kBoardBytes, kBoardBytes, {}}) {
  return MakeMemoryPlan(config, *coding::Code::Create(14, 8, 2), limits);
}

TEST(MemoryPlanTest, MainJobFitsOnBoards) {
  const MemoryPlan plan = *PlanStation(*model::GetPresetConfig("13b"));
  EXPECT_GE(plan.block_capacity / 3, 9 * CountReservedBlocks(4400));
  EXPECT_GE(plan.session_capacity, 27);
  EXPECT_LE(plan.shard_bytes + plan.block_capacity * plan.block_share_bytes, kBoardBytes);
  EXPECT_TRUE(plan.CheckSessionFits(8192).IsOk());
}

TEST(MemoryPlanTest, ResidentBudgetYieldsToMetadata) {
  const MemoryPlan plan = *PlanStation(*model::GetPresetConfig("13b"));
  const uint64_t open_bytes = plan.block_value_bytes + plan.block_metadata_bytes;
  EXPECT_EQ(plan.fixed_bytes + plan.write_back_bytes + plan.GetResidentBudget(1000, 20) +
                1000 * plan.block_metadata_bytes + 20 * open_bytes,
            kBoardBytes);
  EXPECT_GT(plan.GetResidentBudget(plan.block_capacity, plan.session_capacity), 0);
}

TEST(MemoryPlanTest, LargeVocabularyCostsShardsAndNoEmbeddings) {
  model::ModelConfig config = *model::GetPresetConfig("13b");
  config.weight_bits = 8;
  const uint64_t small_bytes = PlanStation(config)->fixed_bytes;
  config.vocabulary_size += 120'000;
  const uint64_t added_bytes = PlanStation(config)->fixed_bytes - small_bytes;
  const uint64_t added_result_bytes =
      uint64_t{10} * 120'000 * protocol::kMaxRoundInputRows * sizeof(int32_t);
  const uint64_t added_weight_count = uint64_t{120'000} * config.hidden_size;
  EXPECT_GT(added_bytes, added_result_bytes + added_weight_count / 8);
  EXPECT_LT(added_bytes, added_result_bytes + added_weight_count / 2);
}

TEST(MemoryPlanTest, RefusesASessionThatCanNeverFit) {
  const MemoryPlan plan =
      *PlanStation(*model::GetPresetConfig("13b"), {3, kBoardBytes, 1'500'000'000, {}});
  const uint64_t limit = plan.GetMaxSessionTokenCount();
  EXPECT_TRUE(plan.CheckSessionFits(limit).IsOk());
  EXPECT_EQ(CountReservedBlocks(limit), plan.block_capacity / 3);
  EXPECT_THAT(plan.CheckSessionFits(limit + 1).GetMessage(),
              HasSubstr(fmt::format("or {} tokens", limit)));
}

TEST(MemoryPlanTest, NamesTheLimitThatIsTooSmall) {
  const model::ModelConfig config = *model::GetPresetConfig("13b");
  EXPECT_THAT(PlanStation(config, {3, kBoardBytes, 1'000'000'000, {}}).GetStatus().GetMessage(),
              HasSubstr("device_memory_bytes is 1000000000"));
  EXPECT_THAT(PlanStation(config, {3, 500'000'000, kBoardBytes, {}}).GetStatus().GetMessage(),
              HasSubstr("memory_bytes is 500000000"));
}

}  // namespace
}  // namespace codedlm::coordinator
