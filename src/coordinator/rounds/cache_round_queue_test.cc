#include "coordinator/rounds/cache_round_queue.h"

#include <gtest/gtest.h>

namespace codedlm::coordinator {
namespace {

class CacheRoundQueueTest : public ::testing::Test {
 protected:
  static constexpr uint32_t kDataShardCount = 2;

  void AddRounds(size_t round_count, uint32_t lane, bool is_bulk, size_t share_bytes) {
    RoundSpec spec;
    spec.request.mutable_cache();
    spec.request.set_lane(lane);
    spec.request.set_is_bulk(is_bulk);
    spec.reply_bytes = kDataShardCount * share_bytes;
    for (size_t index = 0; index < round_count; ++index) queue_.AddRound({spec, nullptr});
  }

  // Returns how many rounds it has started.
  size_t StartRounds() {
    const size_t previous_count = active_rounds_.size();
    while (std::optional<CacheRoundQueue::Entry> entry = queue_.TakeNextRound()) {
      active_rounds_[++last_round_id_] = std::make_shared<Round>(
          Round{.spec = std::move(entry->spec), .attempt = {.replies = RoundReplies({})}});
    }
    return active_rounds_.size() - previous_count;
  }

  RoundsById active_rounds_;
  uint64_t last_round_id_ = 0;
  CacheRoundQueue queue_{active_rounds_, kDataShardCount};
};

TEST_F(CacheRoundQueueTest, BulkRoundsWaitForRoomAndDelayNoAnswer) {
  AddRounds(100, /*lane=*/1, /*is_bulk=*/true, 1 << 20);
  EXPECT_EQ(StartRounds(), 4);
  AddRounds(1, /*lane=*/2, /*is_bulk=*/false, 30 << 20);
  EXPECT_EQ(StartRounds(), 1);
  active_rounds_.erase(1);
  EXPECT_EQ(StartRounds(), 1);
  queue_.RemoveLane(1);
  EXPECT_TRUE(queue_.IsEmpty());
}

TEST_F(CacheRoundQueueTest, SmallRoundsAreLimitedByTheirNumber) {
  AddRounds(2000, /*lane=*/1, /*is_bulk=*/false, 100);
  EXPECT_EQ(StartRounds(), 200);
}

}  // namespace
}  // namespace codedlm::coordinator
