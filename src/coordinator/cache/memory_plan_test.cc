#include "coordinator/cache/memory_plan.h"

#include <gmock/gmock.h>

#include "model/presets.h"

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
  EXPECT_LE(plan.shard_bytes + plan.block_capacity * plan.block.share_bytes, kBoardBytes);
  EXPECT_TRUE(plan.CheckSessionFits(8192).IsOk());
}

TEST(MemoryPlanTest, ResidentBudgetYieldsToMetadata) {
  const MemoryPlan plan = *PlanStation(*model::GetPresetConfig("13b"));
  EXPECT_EQ(plan.fixed_bytes + plan.write_back_bytes + plan.GetResidentBudget(500'000'000, 20) +
                500'000'000 + 20 * plan.session_bytes,
            kBoardBytes);
  EXPECT_GT(plan.GetResidentBudget(plan.block_capacity * plan.block.metadata_bytes,
                                   plan.session_capacity),
            0);
}

TEST(MemoryPlanTest, NarrowCacheMakesLongSessionsResidentOn17And14Boards) {
  for (const auto& [code, limits] :
       {std::pair(*coding::Code::Create(14, 8, 2), MemoryLimits{3, kBoardBytes, kBoardBytes, {}}),
        {*coding::Code::Create(11, 6, 2), {3, 3'520'000'000, 3'820'000'000, {}}}}) {
    for (const std::string_view name : {"13b", "14b"}) {
      model::ModelConfig config = *model::GetPresetConfig(name, 5);
      config.has_narrow_cache = true;
      const MemoryPlan plan = *MakeMemoryPlan(config, code, limits);
      const LoadEstimate load = plan.EstimateLoad(25, 4000);
      EXPECT_EQ(load.admitted_count, 25) << name;
      EXPECT_GE(load.resident_budget_bytes, load.value_bytes * (name == "13b" ? 1.1 : 0.9)) << name;
      // Every session can have a first block, which is larger.
      EXPECT_LE(plan.session_capacity * plan.first_block.share_bytes +
                    (plan.block_capacity - plan.session_capacity) * plan.block.share_bytes,
                plan.device_cache_bytes);
    }
  }
}

TEST(MemoryPlanTest, LargeVocabularyCostsShardsAndLogitsButNoEmbeddings) {
  model::ModelConfig config = *model::GetPresetConfig("13b");
  config.weight_bits = 8;
  const MemoryPlan small_plan = *PlanStation(config);
  config.vocabulary_size += 120'000;
  const MemoryPlan plan = *PlanStation(config);
  const uint64_t added_weight_count = uint64_t{120'000} * config.hidden_size;
  EXPECT_GT(plan.fixed_bytes - small_plan.fixed_bytes, added_weight_count / 8);
  EXPECT_LT(plan.fixed_bytes - small_plan.fixed_bytes, added_weight_count / 2);
  EXPECT_GE(plan.session_bytes - small_plan.session_bytes, 120'000 * 2 * sizeof(int32_t));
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
