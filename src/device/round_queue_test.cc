#include "device/round_queue.h"

#include <gmock/gmock.h>

namespace codedlm {
namespace {

using testing::ElementsAre;

struct RoundFields {
  uint64_t id = 0;
  uint32_t coordinator_id = 0;
  uint32_t lane = 0;
  uint64_t stage = 0;
  bool is_background = false;
  size_t payload_bytes = 0;
  uint32_t matrix_index = 0;
  uint32_t row_count = 1;
  proto::WeightRound::Part part = proto::WeightRound::WHOLE;
  uint64_t cost = 1;
};

bool PushRound(RoundQueue& queue, const RoundFields& fields) {
  QueuedRound round{fields.coordinator_id, {}, ShareBytes(Bytes(fields.payload_bytes))};
  round.cost = fields.cost;
  round.request.set_round_id(fields.id);
  round.request.set_lane(fields.lane);
  round.request.set_stage(fields.stage);
  round.request.set_is_background(fields.is_background);
  round.request.mutable_weights()->set_matrix_index(fields.matrix_index);
  round.request.mutable_weights()->set_row_count(fields.row_count);
  round.request.mutable_weights()->set_part(fields.part);
  return queue.PushRound(std::move(round));
}

std::vector<uint64_t> PopMergedIds(RoundQueue& queue, uint32_t max_merged_row_count) {
  std::vector<QueuedRound> rounds;
  queue.PopRounds(max_merged_row_count, rounds);
  std::vector<uint64_t> ids;
  ids.reserve(rounds.size());
  for (const QueuedRound& round : rounds) ids.push_back(round.request.round_id());
  return ids;
}

std::vector<uint64_t> PopRoundIds(RoundQueue& queue) {
  std::vector<uint64_t> ids;
  while (!queue.IsEmpty()) ids.push_back(PopMergedIds(queue, 0).at(0));
  return ids;
}

TEST(RoundQueueTest, MergesRoundsForSameMatrixRowsWithinLimit) {
  RoundQueue queue;
  PushRound(queue, {.id = 1, .row_count = 4});
  PushRound(queue, {.id = 2, .coordinator_id = 1, .matrix_index = 1});
  PushRound(queue, {.id = 3, .coordinator_id = 1, .part = proto::WeightRound::FIRST_HALF});
  PushRound(queue, {.id = 4, .coordinator_id = 1, .row_count = 7});
  PushRound(queue, {.id = 5, .coordinator_id = 2, .row_count = 6});
  EXPECT_THAT(PopMergedIds(queue, 10), ElementsAre(1, 5));
  EXPECT_THAT(PopRoundIds(queue), ElementsAre(2, 3, 4));
}

TEST(RoundQueueTest, SupersedesOnlyLowerStagesOfSameLaneAndCoordinator) {
  RoundQueue queue;
  PushRound(queue, {.id = 1, .stage = 1});
  PushRound(queue, {.id = 2, .lane = 1, .stage = 1});
  PushRound(queue, {.id = 3, .coordinator_id = 1, .stage = 1});
  PushRound(queue, {.id = 4, .stage = 2});
  PushRound(queue, {.id = 5, .stage = 2});
  EXPECT_THAT(PopRoundIds(queue), ElementsAre(2, 3, 4, 5));
}

TEST(RoundQueueTest, ServesShortRoundsFirstAndBackgroundLast) {
  RoundQueue queue;
  PushRound(queue, {.id = 1, .coordinator_id = 1, .is_background = true});
  for (const uint64_t id : {2, 3}) PushRound(queue, {.id = id, .cost = 5});
  for (const uint64_t id : {4, 5}) PushRound(queue, {.id = id, .coordinator_id = 2});
  EXPECT_THAT(PopRoundIds(queue), ElementsAre(4, 5, 2, 3, 1));
}

TEST(RoundQueueTest, ShortRoundsDoNotStarveLongRound) {
  RoundQueue queue;
  PushRound(queue, {.id = 1, .cost = 3});
  for (uint64_t index = 0; index < 2 * RoundQueue::kMaxWaitFactor; ++index) {
    PushRound(queue, {.id = 2, .coordinator_id = 1});
    ASSERT_THAT(PopMergedIds(queue, 0), ElementsAre(2));
  }
  PushRound(queue, {.id = 2, .coordinator_id = 1});
  EXPECT_THAT(PopRoundIds(queue), ElementsAre(1, 2));
}

TEST(RoundQueueTest, LimitsRoundCountPerCoordinator) {
  RoundQueue queue;
  for (size_t index = 0; index < RoundQueue::kMaxRoundCount; ++index) {
    ASSERT_TRUE(PushRound(queue, {}));
  }
  EXPECT_FALSE(PushRound(queue, {}));
  EXPECT_TRUE(PushRound(queue, {.coordinator_id = 1}));
  EXPECT_TRUE(PushRound(queue, {.stage = 1}));
}

TEST(RoundQueueTest, LimitsPayloadBytes) {
  RoundQueue queue;
  EXPECT_TRUE(PushRound(queue, {.payload_bytes = RoundQueue::kMaxPayloadBytes + 1}));
  EXPECT_FALSE(PushRound(queue, {}));
  EXPECT_TRUE(PushRound(queue, {.stage = 1, .payload_bytes = RoundQueue::kMaxPayloadBytes + 1}));
  PopRoundIds(queue);
  EXPECT_TRUE(PushRound(queue, {.stage = 1}));
}

}  // namespace
}  // namespace codedlm
