#include <gmock/gmock.h>

#include "coordinator/control/log/upgrade_fixture.h"

namespace codedlm::coordinator {
namespace {

using CachePartitionTest = RequestLogTest;

TEST_F(CachePartitionTest, NextOwnerUsesTheSameCacheScope) {
  StartStation();
  RequestSpec spec = MakeSpec(100000);
  const std::string unpartitioned_scope = spec.GetCacheScope();
  spec.cache_partition = "partition";
  ASSERT_NE(spec.GetCacheScope(), unpartitioned_scope);
  const std::string id = SubmitRequest(0, spec);
  for (int owner_count = 0; owner_count < 2; ++owner_count) {
    ASSERT_TRUE(RunUntil([&] { return std::ranges::count(CountJobs(), 1) == 1; }));
    const std::vector<size_t> job_counts = CountJobs();
    const uint32_t owner_id = std::ranges::find(job_counts, 1) - job_counts.begin();
    EXPECT_EQ(GetGenerator(owner_id).jobs.at(id).cache_scope, spec.GetCacheScope());
    KillReplica(owner_id);
  }
}

using CachePartitionUpgradeTest = UpgradeFixture;

// Version 0.4.0 takes an unknown field of a stored request for damage.
TEST_F(CachePartitionUpgradeTest, PartitionIsStoredOnlyAfterTheUpgrade) {
  RequestSpec spec = MakeSpec(5);
  spec.cache_partition = "partition";
  UpgradeCoordinators({0, 1});
  EXPECT_EQ((*GetRequest(1, SubmitRequest(0, spec)))->spec.cache_partition, "");
  UpgradeCoordinators({2});
  ASSERT_TRUE(RunUntil([&] { return GetLog(0).GetClusterVersion() == kMaxClusterVersion; }));
  EXPECT_EQ((*GetRequest(1, SubmitRequest(0, spec)))->spec.cache_partition, "partition");
}

}  // namespace
}  // namespace codedlm::coordinator
