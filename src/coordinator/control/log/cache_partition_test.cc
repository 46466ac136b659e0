#include <gmock/gmock.h>

#include "coordinator/control/log/log_fixture.h"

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

}  // namespace
}  // namespace codedlm::coordinator
