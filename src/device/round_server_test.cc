#include "device/round_server.h"

#include <gmock/gmock.h>

#include "coding/packed_integers.h"
#include "protocol/frames.h"
#include "testing/device_fixtures/device_test_fixture.h"

namespace codedlm::device {
namespace {

using namespace std::chrono_literals;
using ::testing::ElementsAre;
using ::testing::IsEmpty;

// The shard of matrix 2 has four tiles of 32 rows.
constexpr model::ModelConfig MakeTiledModelConfig() {
  model::ModelConfig config = model::kMicroModelConfig;
  config.feed_forward_size = 512;
  return config;
}

class RoundServerTest : public testing::DeviceTestFixture {
 protected:
  static constexpr uint32_t kMatrixIndex = 2;
  static constexpr size_t kTileLength = 2 * kernels::kPanelRows;
  static constexpr uint32_t kReplyRowCount = 24;  // These have the values of one reply.
  static constexpr uint32_t kColumnCount = model::kMicroModelConfig.hidden_size;

  RoundServerTest() : testing::DeviceTestFixture(MakeTiledModelConfig()) {
    StartCoordinators(2);
    scheduler_.RunFor(1s);
    network_.SetOptions({.delay = {1ms, 1ms}});
  }

  // Each row is a group.
  static proto::RoundRequest MakeRequest(uint32_t row_count,
                                         coding::TileSelection tiles = {0b1111}) {
    proto::RoundRequest request = testing::MakeWeightRound(kMatrixIndex, row_count);
    request.mutable_weights()->set_tile_length(kTileLength);
    for (uint32_t row = 1; row < row_count; ++row)
      request.mutable_weights()->add_group_first_rows(row);
    request.mutable_share_tiles()->Resize(coding::kMaxDeviceCount, tiles.shares);
    request.mutable_digest_tiles()->Resize(coding::kMaxDeviceCount, tiles.digests);
    return request;
  }

  uint64_t SendRequest(const proto::RoundRequest& request, uint32_t id = 0) {
    const uint32_t row_count =
        request.input_part_count() > 0 ? request.input_part_count() : request.weights().row_count();
    return coordinators_[id]->SendRound(
        kSlot, request,
        ByteView(input_).subspan(request.first_input_part() * kColumnCount,
                                 row_count * kColumnCount));
  }

  // Sends requests while the device is paused, and returns the round id of each reply frame.
  std::vector<uint64_t> ListReplies(const std::function<void()>& send_requests) {
    device_.GetLoop().PauseTasks();
    send_requests();
    scheduler_.RunFor(1s);
    device_.GetLoop().ResumeTasks();
    scheduler_.RunFor(1s);
    std::vector<uint64_t> ids;
    for (const auto& reply : std::exchange(GetRecord().replies, {})) ids.push_back(reply.round_id);
    return ids;
  }

  Bytes ComputeTile(uint32_t row, uint32_t tile) const {
    return coding::ComputeWeightShare(
        *coding::WeightShardView::Parse(shard_),
        ViewElements<int8_t>(input_).subspan(row * kColumnCount, kColumnCount),
        kernels::RowRange{tile * kTileLength, kTileLength});
  }

  const Bytes input_ = testing::MakeRandomBytes(protocol::kMaxRoundInputRows * kColumnCount, 1);
  const Bytes shard_ = *coding::EncodeWeightShard(code_, model_, kMatrixIndex, kSlot);
};

TEST_F(RoundServerTest, SendsTheSharesAndDigestsOfItsTilesOnly) {
  SendRequest(MakeRequest(2, {.shares = 0b1001, .digests = 0b0100}));
  SendRequest(MakeRequest(2, {}));
  scheduler_.RunFor(1s);
  const auto& replies = GetRecord().replies;
  ASSERT_EQ(replies.size(), 2);
  for (uint32_t row = 0; row < 2; ++row) {
    const auto& [piece, values] = replies[0].pieces.at(row);
    EXPECT_EQ(piece.tiles, (coding::TileSelection{.shares = 0b1001}));
    for (const uint32_t tile : {0, 3}) {
      EXPECT_EQ(coding::PackIntegers(std::span(values).subspan(tile * kTileLength, kTileLength)),
                ComputeTile(row, tile));
    }
    EXPECT_EQ(replies[1].pieces.at(row).piece.tiles, (coding::TileSelection{.digests = 0b0100}));
    EXPECT_EQ(coding::ReadPieceDigest(replies[1].pieces.at(row).piece, 2),
              coding::ComputeShareDigest(ComputeTile(row, 2)));
  }
}

TEST_F(RoundServerTest, SharesOfALaterRoundPrecedeDigests) {
  EXPECT_THAT(ListReplies([&] {
                SendRequest(MakeRequest(1, {.digests = 0b1111}));
                SendRequest(MakeRequest(1));
              }),
              ElementsAre(2, 1));
}

TEST_F(RoundServerTest, WaitsForAllInputRows) {
  proto::RoundRequest request = MakeRequest(3);
  request.set_input_part_count(2);
  request.set_round_id(SendRequest(request));
  scheduler_.RunFor(1s);
  EXPECT_THAT(GetRecord().replies, IsEmpty());
  request.set_first_input_part(2);
  request.set_input_part_count(1);
  SendRequest(request);
  scheduler_.RunFor(1s);
  EXPECT_EQ(
      GetRecord().replies.at(0).share,
      ComputeExpectedShare(model_, code_, kMatrixIndex, ByteView(input_).first(3 * kColumnCount)));
}

TEST_F(RoundServerTest, SpreadsItsFramesOverTheReplyTimeLowestRowsFirst) {
  proto::RoundRequest request = MakeRequest(4 * kReplyRowCount);
  request.set_reply_microseconds(8000);
  request.set_reply_delay_microseconds(20'000);
  const TimePoint start_time = scheduler_.GetTime() + 22ms;
  SendRequest(request);
  scheduler_.RunFor(1s);
  const auto& replies = GetRecord().replies;
  ASSERT_EQ(replies.size(), 4);
  for (uint32_t index = 0; index < replies.size(); ++index) {
    EXPECT_EQ(replies[index].pieces.at(0).piece.group, kReplyRowCount * index);
    EXPECT_NEAR((replies[index].arrival_time - start_time) / 1us, index * 2000, 100);
  }
}

TEST_F(RoundServerTest, SendsKeepAlivesUntilItsLastReply) {
  proto::RoundRequest request = MakeRequest(1);
  request.set_keep_alive_microseconds(20'000);
  request.set_reply_microseconds(100);
  request.set_reply_delay_microseconds(50'000);
  EXPECT_THAT(ListReplies([&] { SendRequest(request); }), ElementsAre(0, 0, 1));
}

TEST_F(RoundServerTest, AnswerFramesOvertakeBulkFrames) {
  proto::RoundRequest request = MakeRequest(2 * kReplyRowCount);
  request.set_reply_microseconds(40'000);
  proto::RoundRequest bulk_request = request;
  bulk_request.set_is_bulk(true);
  bulk_request.set_lane(1);
  const uint64_t bulk_id = SendRequest(bulk_request);
  scheduler_.RunFor(5ms);
  const uint64_t id = SendRequest(request);
  scheduler_.RunFor(1s);
  std::vector<uint64_t> ids;
  for (const auto& reply : GetRecord().replies) ids.push_back(reply.round_id);
  EXPECT_THAT(ids, ElementsAre(bulk_id, id, id, bulk_id));
}

TEST_F(RoundServerTest, ComputesAnswersThenBulkThenBackgroundRounds) {
  std::array<proto::RoundRequest, 3> requests = {MakeRequest(1), MakeRequest(1), MakeRequest(1)};
  requests[0].set_is_background(true);
  requests[1].set_is_bulk(true);
  EXPECT_THAT(ListReplies([&] {
                for (const proto::RoundRequest& request : requests) SendRequest(request);
              }),
              ElementsAre(3, 2, 1));
}

TEST_F(RoundServerTest, BulkRoundsGetEveryThirdStepBesideAnswerRounds) {
  proto::RoundRequest bulk_request = MakeRequest(1);
  bulk_request.set_is_bulk(true);
  const std::vector<uint64_t> ids = ListReplies([&] {
    for (int count = 0; count < 2; ++count) SendRequest(bulk_request);
    for (int count = 0; count < 5; ++count) SendRequest(MakeRequest(1));
  });
  EXPECT_THAT(ids, ElementsAre(3, 4, 1, 5, 6, 2, 7));
}

TEST_F(RoundServerTest, DropsSupersededRoundsOfTheSameLaneAndCoordinatorAfterAPause) {
  proto::RoundRequest request = MakeRequest(1);
  const std::vector<uint64_t> ids = ListReplies([&] {
    SendRequest(request, 1);
    request.set_lane(1);
    SendRequest(request);
    request.set_lane(0);
    for (uint64_t id = 2; id < 12; ++id) {
      request.set_first_open_round_id(id - 1);
      SendRequest(request);
    }
  });
  EXPECT_THAT(ids, ElementsAre(1, 10, 11));
  EXPECT_EQ(GetRecord(1).replies.size(), 1);
}

TEST_F(RoundServerTest, SendsAKeepAliveIfARequestWithoutTilesSupersedesItsRound) {
  proto::RoundRequest request = MakeRequest(1, {});
  request.set_first_open_round_id(2);
  EXPECT_THAT(ListReplies([&] {
                SendRequest(MakeRequest(1));
                for (int count = 0; count < 3; ++count) SendRequest(request);
              }),
              ElementsAre(0));
}

TEST_F(RoundServerTest, ReadsTheRequestsOfAStallBeforeItReplies) {
  proto::RoundRequest request = MakeRequest(1);
  request.set_reply_microseconds(100);
  request.set_reply_delay_microseconds(10'000);
  SendRequest(request);
  scheduler_.RunFor(5ms);
  EXPECT_THAT(ListReplies([&] {
                scheduler_.RunFor(100ms);
                request.set_first_open_round_id(2);
                SendRequest(request);
              }),
              ElementsAre(2));
}

TEST_F(RoundServerTest, SendsOneKeepAliveForAllRoundsThatAStallHasSuperseded) {
  EXPECT_THAT(ListReplies([&] {
                for (int count = 0; count < 2; ++count) {
                  proto::RoundRequest request = MakeRequest(1, {});
                  request.set_first_open_round_id(SendRequest(MakeRequest(1)) + 1);
                  SendRequest(request);
                }
              }),
              ElementsAre(0));
}

TEST_F(RoundServerTest, OtherRoundsOvertakeStreamedOnes) {
  proto::RoundRequest request = MakeRequest(1);
  request.mutable_weights()->set_is_streamed(true);
  EXPECT_THAT(ListReplies([&] {
                SendRequest(request);
                SendRequest(request);
                SendRequest(MakeRequest(1));
              }),
              ElementsAre(3, 1, 2));
}

TEST_F(RoundServerTest, StreamsOneTileInEachPieceLowestTilesFirst) {
  proto::RoundRequest request = MakeRequest(2, {.shares = 0b1101});
  request.mutable_weights()->set_is_streamed(true);
  SendRequest(request);
  scheduler_.RunFor(1s);
  std::vector<uint32_t> tiles;
  for (const auto& decoded : GetRecord().replies.at(0).pieces)
    tiles.push_back(decoded.piece.tiles.shares);
  EXPECT_THAT(tiles, ElementsAre(1, 1, 4, 4, 8, 8));
}

class MergedRoundServerTest : public RoundServerTest {
 protected:
  // Coordinator 1 has tiles only for kMatrixIndex.
  void SendMergedRequest(uint32_t id, uint32_t matrix_index, uint32_t lane = 1) {
    proto::RoundRequest request =
        MakeRequest(1, {.shares = matrix_index == kMatrixIndex ? 3U : 0U});
    request.mutable_weights()->set_matrix_index(matrix_index);
    request.set_merged_lane(lane);
    request.set_hold_microseconds(8000);
    SendRequest(request, id);
  }

  // Returns for how many milliseconds a request of coordinator 0 is held, if `step` follows it.
  int64_t MeasureHold(const std::function<void()>& step = [] {}) {
    const TimePoint start_time = scheduler_.GetTime() + 2ms;
    SendMergedRequest(0, kMatrixIndex);
    scheduler_.RunFor(3ms);
    step();
    scheduler_.RunFor(1s);
    return (std::exchange(GetRecord().replies, {}).at(0).arrival_time - start_time) / 1ms;
  }
};

TEST_F(MergedRoundServerTest, HoldsARoundUntilThePartnersRowsArrive) {
  SendMergedRequest(1, kMatrixIndex - 1);
  EXPECT_EQ(MeasureHold([&] { SendMergedRequest(1, kMatrixIndex); }), 3);
  EXPECT_EQ(GetRecord(1).replies.size(), 1);
}

TEST_F(MergedRoundServerTest, HoldEndsAtItsLimitAndIsNotRepeatedForASilentPartner) {
  SendMergedRequest(1, kMatrixIndex - 1);
  EXPECT_EQ(MeasureHold(), 8);
  EXPECT_EQ(MeasureHold(), 0);
}

TEST_F(MergedRoundServerTest, DoesNotWaitForAPartnerThatIsAheadOrInAnotherLane) {
  SendMergedRequest(1, kMatrixIndex + 1);
  EXPECT_EQ(MeasureHold(), 0);
  SendMergedRequest(1, kMatrixIndex - 1, 2);
  EXPECT_EQ(MeasureHold(), 0);
  SendMergedRequest(1, kMatrixIndex - 1, 1000);
  EXPECT_EQ(MeasureHold(), 0);
}

TEST_F(MergedRoundServerTest, WavefrontOfALaggingOwnerOvertakesAnEarlierOne) {
  const auto list_replies = [&](uint32_t partner_matrix_index) {
    return ListReplies([&] {
      SendMergedRequest(1, partner_matrix_index, 2);
      for (const uint32_t lane : {1, 2}) {
        proto::RoundRequest request = MakeRequest(1);
        request.mutable_weights()->set_is_streamed(true);
        request.set_lane(lane);
        request.set_merged_lane(lane);
        SendRequest(request);
      }
    });
  };
  EXPECT_THAT(list_replies(kMatrixIndex + 1), ElementsAre(1, 2));
  EXPECT_THAT(list_replies(kMatrixIndex + 2), ElementsAre(4, 3));
}

TEST_F(MergedRoundServerTest, ReportsTheBacklogAtTheFirstRequestToEveryOwner) {
  // Coordinator 0 has a round of two tiles in lane 2, which is held for 8 ms.
  SendMergedRequest(1, kMatrixIndex - 1, 2);
  scheduler_.RunFor(1ms);
  SendMergedRequest(0, kMatrixIndex, 2);
  SendMergedRequest(0, kMatrixIndex);
  scheduler_.RunFor(20ms);
  ASSERT_EQ(GetRecord().replies.size(), 2);
  EXPECT_EQ(GetRecord().replies[0].backlog, 2 * kTileLength * kColumnCount);
  EXPECT_EQ(GetRecord().replies[1].backlog, 0);
  SendMergedRequest(1, kMatrixIndex);
  scheduler_.RunFor(20ms);
  EXPECT_EQ(GetRecord(1).replies.at(0).backlog, 2 * kTileLength * kColumnCount);
}

TEST_F(RoundServerTest, RefusesRoundsPastItsLimit) {
  proto::RoundRequest request = MakeRequest(2);
  request.set_input_part_count(1);
  EXPECT_THAT(ListReplies([&] {
                for (size_t i = 0; i <= RoundServer::kMaxRoundCount; ++i) SendRequest(request);
              }),
              ElementsAre(RoundServer::kMaxRoundCount + 1));
}

TEST_F(RoundServerTest, RefusesRoundsPastTheMemoryLimitOfOneCoordinator) {
  proto::RoundRequest request = MakeRequest(protocol::kMaxRoundInputRows);
  request.set_input_part_count(1);
  constexpr size_t kRoundBytes =
      protocol::kMaxRoundInputRows * (2 * kColumnCount + 4 * kTileLength * sizeof(int32_t));
  constexpr size_t kRoundCount = RoundServer::kMaxMemoryBytes / kRoundBytes + 2;
  static_assert(kRoundCount < RoundServer::kMaxRoundCount);
  EXPECT_THAT(ListReplies([&] {
                for (size_t i = 0; i < kRoundCount; ++i) SendRequest(request);
                SendRequest(MakeRequest(1), 1);
              }),
              ElementsAre(kRoundCount));
  EXPECT_EQ(GetRecord(1).replies.at(0).pieces.size(), 1);
}

}  // namespace
}  // namespace codedlm::device
