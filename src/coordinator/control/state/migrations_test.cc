#include "coordinator/control/state/migrations.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <array>

#include "base/random.h"

namespace codedlm::coordinator {
namespace {

constexpr uint32_t kSlotCount = 6;

// Converts one slot of `SourceGeneration` in each step.
template <uint32_t SourceGeneration>
void PlanSlotIncrement(const StationState& state, store::Transaction& transaction) {
  for (uint32_t slot = 0; slot < kSlotCount; ++slot) {
    if (state.GetSlotRecord(slot).generation == SourceGeneration)
      return transaction.puts.push_back(EncodeSlot(slot, SourceGeneration + 1));
  }
}

// The second migration would miss a slot if it ran before the first was complete.
constexpr std::array kTestMigrations = {
    Migration{kMaxClusterVersion, "first", &PlanSlotIncrement<0>},
    Migration{kMaxClusterVersion, "second", &PlanSlotIncrement<1>},
    Migration{kMaxClusterVersion + 1, "of a later version", &PlanSlotIncrement<2>}};

class MigrationTest : public ::testing::Test {
 protected:
  bool CommitTransaction(const store::Transaction& transaction) {
    for (const auto& [key, revision] : transaction.conditions) {
      if (state_.GetKeyRevision(key) != revision) return false;
    }
    ++revision_;
    ChangeSummary summary;
    for (const auto& [key, value] : transaction.puts)
      EXPECT_TRUE(state_.ApplyChange({key, value, revision_}, {}, summary).IsOk());
    return true;
  }

  StationState state_;
  store::Revision revision_ = 1;
};

// A coordinator that crashes leaves a transaction that is never applied, or is applied late.
TEST_F(MigrationTest, LostLateAndRepeatedStepsGiveTheSameResult) {
  for (uint64_t seed = 0; seed < 200; ++seed) {
    state_ = {};
    std::vector<store::Transaction> steps = {PlanVersionRaise(state_, kMaxClusterVersion)};
    ASSERT_TRUE(CommitTransaction(steps[0]));
    uint32_t commit_count = 0;
    for (uint64_t draw = 0; state_.GetClusterVersionRecord().IsMigrating(); ++draw) {
      EXPECT_FALSE(RequireClusterVersion(state_, kMaxClusterVersion).IsOk());
      steps.push_back(PlanMigrationStep(state_, kTestMigrations));
      const size_t age = SplitMix64::ComputeOutput(seed, draw) % std::min<size_t>(steps.size(), 5);
      commit_count += CommitTransaction(steps[steps.size() - 1 - age]) ? 1 : 0;
    }
    for (const store::Transaction& step : steps) EXPECT_FALSE(CommitTransaction(step));
    EXPECT_EQ(commit_count, 2 * kSlotCount + 1);
    EXPECT_EQ(state_.GetClusterVersionRecord(),
              (ClusterVersionRecord{kMaxClusterVersion, kMaxClusterVersion, 2}));
    for (uint32_t slot = 0; slot < kSlotCount; ++slot)
      EXPECT_EQ(state_.GetSlotRecord(slot).generation, 2);
  }
}

TEST_F(MigrationTest, MigrationsAreOrderedByASupportedClusterVersion) {
  EXPECT_TRUE(std::ranges::is_sorted(ListMigrations(), {}, &Migration::cluster_version));
  CommitTransaction(PlanVersionRaise(state_, kMaxClusterVersion));
  CommitTransaction(PlanMigrationStep(state_, ListMigrations()));
  EXPECT_EQ(state_.GetClusterVersion(), kMaxClusterVersion) << "an empty store needs one step";
  EXPECT_EQ(state_.GetClusterVersionRecord().migration_count, ListMigrations().size());
}

}  // namespace
}  // namespace codedlm::coordinator
