#include "device/device.h"

#include <gmock/gmock.h>

#include "kernels/checksum.h"
#include "model/kv_block.h"
#include "protocol/frames.h"
#include "testing/device_fixtures/device_test_fixture.h"

namespace codedlm::device {
namespace {

using namespace std::chrono_literals;
using ::testing::ElementsAre;
using ::testing::IsEmpty;
using ::testing::UnorderedElementsAre;

class DeviceTest : public testing::DeviceTestFixture {
 protected:
  DeviceTest() {
    StartCoordinators(2);
    scheduler_.RunFor(1s);
  }

  static std::string MakeName(char byte) { return std::string(sizeof(Digest), byte); }

  Bytes MakeBlockShare(uint32_t slot = kSlot) const {
    const Bytes layer =
        testing::MakeRandomBytes(model::KvLayout(model::kMicroModelConfig).GetLayerValueSize(), 1);
    return codec_.EncodeBlockShare(
        std::vector<ByteView>(model::kMicroModelConfig.layer_count, layer), slot);
  }

  void SendAndWait(uint32_t id, const proto::CoordinatorMessage& message, ByteView payload = {}) {
    coordinators_[id]->SendMessage(kSlot, message, payload);
    scheduler_.RunFor(10ms);
  }
  void StoreBlock(uint32_t id, const std::string& name, ByteView share) {
    proto::CoordinatorMessage message;
    message.mutable_store_block()->set_names(name);
    SendAndWait(id, message, share);
  }
  void RetainBlocks(uint32_t id, const std::string& names) {
    proto::CoordinatorMessage message;
    message.mutable_retain_blocks()->set_names(names);
    SendAndWait(id, message);
  }
  static proto::CoordinatorMessage MakeWitnessRequest(uint64_t request_id,
                                                      const std::string& record) {
    proto::CoordinatorMessage message;
    message.mutable_witness_request()->set_request_id(request_id);
    message.mutable_witness_request()->set_record(record);
    return message;
  }
  // Returns nullopt if the device does not reply.
  std::optional<std::vector<std::string>> AskWitness(uint32_t id, const std::string& record) {
    auto& replies = GetRecord(id).witness_replies;
    replies.clear();
    SendAndWait(id, MakeWitnessRequest(7, record));
    if (replies.empty()) return std::nullopt;
    EXPECT_EQ(replies.front().request_id(), 7);
    return std::vector(replies.front().records().begin(), replies.front().records().end());
  }

  static proto::RoundRequest MakeCacheRound(proto::CacheRound::Operation operation, uint32_t layer,
                                            uint32_t row_count, const std::string& names) {
    proto::RoundRequest request;
    request.mutable_cache()->set_operation(operation);
    request.mutable_cache()->set_layer(layer);
    request.mutable_cache()->set_row_count(row_count);
    request.mutable_cache()->set_block_names(names);
    return request;
  }

  const coding::CacheCodec codec_{code_, model::kMicroModelConfig};
};

TEST_F(DeviceTest, InvalidRoundsAreNotReady) {
  const std::string name = MakeName('a');
  StoreBlock(0, name, MakeBlockShare());
  proto::RoundRequest empty_group = testing::MakeWeightRound(0, 1);
  empty_group.mutable_weights()->add_group_first_rows(1);
  proto::RoundRequest bad_tile_length = testing::MakeWeightRound(0, 1);
  bad_tile_length.mutable_weights()->set_tile_length(3);
  proto::RoundRequest missing_tile = testing::MakeWeightRound(0, 1);
  missing_tile.mutable_share_tiles()->Resize(coding::kMaxDeviceCount, 2);
  proto::RoundRequest too_many_rows = testing::MakeWeightRound(0, 1);
  too_many_rows.set_input_part_count(2);
  const std::vector<std::pair<proto::RoundRequest, size_t>> rounds = {
      {{}, 0},
      {bad_tile_length, 32},
      {missing_tile, 32},
      {too_many_rows, 64},
      {empty_group, 32},
      {testing::MakeWeightRound(9, 1), 32},
      {testing::MakeWeightRound(0, 0), 0},
      {testing::MakeWeightRound(0, 1), 33},
      {testing::MakeWeightRound(0, protocol::kMaxRoundInputRows + 1),
       (protocol::kMaxRoundInputRows + 1) * 32},
      {MakeCacheRound(proto::CacheRound::SCORES, 2, 1, name), 32},
      {MakeCacheRound(proto::CacheRound::SCORES, 0, 1, name), 31},
      {MakeCacheRound(proto::CacheRound::SCORES, 0, 0, name), 0},
      {MakeCacheRound(proto::CacheRound::SCORES, 0, 1, ""), 32},
      {MakeCacheRound(proto::CacheRound::SCORES, 0, 1, name + "x"), 32},
      {MakeCacheRound(proto::CacheRound::SCORES, 0, 1, name + MakeName('b')), 32},
      {MakeCacheRound(static_cast<proto::CacheRound::Operation>(9), 0, 1, name), 32}};
  for (size_t index = 0; index < rounds.size(); ++index) {
    EXPECT_EQ(RunRound(rounds[index].first, testing::MakeRandomBytes(rounds[index].second, 1)),
              std::nullopt)
        << "round " << index;
  }
  ExpectCorrectShares(model_, code_);
}

TEST_F(DeviceTest, ServesCacheRoundsOverBlockOfAnotherCoordinator) {
  const Bytes share = MakeBlockShare();
  StoreBlock(1, MakeName('a'), share);
  const model::ModelConfig& config = model::kMicroModelConfig;
  for (const auto& [operation, row_size] :
       {std::pair(proto::CacheRound::SCORES, config.GetQuerySize()),
        {proto::CacheRound::VALUES, 2 * config.head_count * model::kBlockPositions},
        {proto::CacheRound::FETCH, 0}}) {
    const coding::CacheOperation converted = *ConvertCacheOperation(operation);
    const Bytes input = testing::MakeRandomBytes(3 * row_size, 2);
    EXPECT_EQ(RunRound(MakeCacheRound(operation, 1, 3, MakeName('a')), input),
              codec_.ComputeCacheShare(converted, 1, 3, std::vector<ByteView>{share}, input));
  }
}

TEST_F(DeviceTest, ReportsStoredBlocksToWriterAndHolders) {
  const std::string first = MakeName('a');
  const std::string second = MakeName('b');
  StoreBlock(0, first, MakeBlockShare());
  RetainBlocks(1, first + second);
  EXPECT_EQ(GetRecord(1).stored_block_names, first);
  StoreBlock(0, second, MakeBlockShare());
  EXPECT_EQ(GetRecord(1).stored_block_names, first + second);
  StoreBlock(0, second, MakeBlockShare());
  EXPECT_EQ(GetRecord(0).stored_block_names, first + second + second);
}

TEST_F(DeviceTest, IgnoresInvalidBlockShares) {
  Bytes truncated = MakeBlockShare();
  truncated.pop_back();
  StoreBlock(0, MakeName('a'), truncated);
  StoreBlock(0, MakeName('a'), MakeBlockShare(kSlot + 1));
  StoreBlock(0, "short name", MakeBlockShare());
  EXPECT_THAT(GetRecord().stored_block_names, IsEmpty());
}

TEST_F(DeviceTest, IgnoresABlockShareThatDiffersFromItsChecksum) {
  Bytes share = MakeBlockShare();
  proto::CoordinatorMessage message;
  message.mutable_store_block()->set_names(MakeName('a'));
  message.mutable_store_block()->set_share_checksum(kernels::ComputeChecksum(share));
  share.back() ^= 1;
  SendAndWait(0, message, share);
  EXPECT_THAT(GetRecord().stored_block_names, IsEmpty());
  share.back() ^= 1;
  SendAndWait(0, message, share);
  EXPECT_EQ(GetRecord().stored_block_names, MakeName('a'));
}

TEST_F(DeviceTest, AssemblesABlockShareFromConsecutiveParts) {
  const Bytes share = MakeBlockShare();
  const auto send_part = [&](size_t begin, size_t end) {
    proto::CoordinatorMessage message;
    message.mutable_store_block()->set_names(MakeName('a'));
    message.mutable_store_block()->set_share_checksum(kernels::ComputeChecksum(share));
    message.mutable_store_block()->set_part_offset(begin);
    message.mutable_store_block()->set_has_more_parts(end < share.size());
    SendAndWait(0, message, ByteView(share).subspan(begin, end - begin));
  };
  send_part(0, 100);
  send_part(200, share.size());
  EXPECT_THAT(GetRecord().stored_block_names, IsEmpty());
  send_part(0, 50);
  send_part(50, 200);
  send_part(200, share.size());
  EXPECT_EQ(GetRecord().stored_block_names, MakeName('a'));
}

TEST_F(DeviceTest, BlocksOutliveTheirHoldersConnection) {
  RetainBlocks(0, MakeName('a'));
  StoreBlock(0, MakeName('a'), MakeBlockShare());
  coordinators_[0].reset();
  scheduler_.RunFor(1s);
  RetainBlocks(1, MakeName('a'));
  EXPECT_EQ(GetRecord(1).stored_block_names, MakeName('a'));

  proto::CoordinatorMessage ping;
  ping.mutable_ping()->set_sequence(5);
  SendAndWait(1, ping);
  EXPECT_EQ(GetRecord(1).status.ping_sequence(), 5);
  EXPECT_GT(GetRecord(1).status.cache_bytes(), MakeBlockShare().size());
}

TEST_F(DeviceTest, WitnessRecordsSurviveRestart) {
  EXPECT_THAT(AskWitness(0, "old"), ::testing::Optional(ElementsAre("old")));
  AskWitness(0, "new");
  AskWitness(1, "other");
  EXPECT_EQ(AskWitness(1, std::string(Witness::kMaxRecordBytes + 1, 'x')), std::nullopt);
  RestartDevice();
  scheduler_.RunFor(1s);
  EXPECT_THAT(AskWitness(1, ""), ::testing::Optional(UnorderedElementsAre("new", "other")));

  device_.GetStorage().witness_file->back() ^= 1;
  RestartDevice();
  scheduler_.RunFor(1s);
  EXPECT_THAT(AskWitness(1, ""), ::testing::Optional(IsEmpty()));
}

TEST_F(DeviceTest, WitnessDoesNotConfirmUnsavedRecord) {
  AskWitness(0, "saved");
  device_.GetStorage().is_full = true;
  EXPECT_EQ(AskWitness(0, "unsaved"), std::nullopt);
  EXPECT_THAT(AskWitness(0, ""), ::testing::Optional(ElementsAre("saved")));
}

TEST_F(DeviceTest, WitnessDoesNotAnswerRequestOfEarlierConnection) {
  device_.GetLoop().SetBackgroundDuration({1s, 1s});
  SendAndWait(0, MakeWitnessRequest(1, "record"));
  StartCoordinator(0, model_, code_);
  scheduler_.RunFor(5s);
  EXPECT_THAT(GetRecord().witness_replies, IsEmpty());
}

}  // namespace
}  // namespace codedlm::device
