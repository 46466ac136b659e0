#include "device/shard_prefetcher.h"

#include <gtest/gtest.h>

namespace codedlm {
namespace {

TEST(ShardPrefetcherTest, ExpectsTheSuccessorFromTheSameCoordinatorsLastPass) {
  const Bytes storage(3000, 0);
  const auto get_shard = [&](size_t index) {
    return ByteView(storage).subspan(index * 1000, 1000);
  };
  ShardPrefetcher prefetcher(600);
  prefetcher.RecordRound(0, 1, get_shard(0));
  prefetcher.RecordRound(1, 7, get_shard(2));
  prefetcher.RecordRound(0, 2, get_shard(1));
  prefetcher.RecordRound(0, 2, get_shard(1).subspan(500));
  EXPECT_TRUE(prefetcher.GetRemainingBytes().empty());

  prefetcher.RecordRound(1, 1, get_shard(0));
  EXPECT_EQ(prefetcher.GetRemainingBytes().data(), get_shard(1).data());
  EXPECT_EQ(prefetcher.GetRemainingBytes().size(), 600);
  prefetcher.PrefetchSlice();
  EXPECT_TRUE(prefetcher.GetRemainingBytes().empty());
}

}  // namespace
}  // namespace codedlm
