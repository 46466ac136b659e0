#include <gmock/gmock.h>

#include <set>

#include "device/file_header.h"
#include "protocol/shard_transfer.h"
#include "testing/device_fixtures/device_test_fixture.h"

namespace codedlm::device {
namespace {

using namespace std::chrono_literals;
using ::testing::ElementsAre;
using ::testing::IsEmpty;

class ShardStoreTest : public testing::DeviceTestFixture {
 protected:
  using testing::DeviceTestFixture::DeviceTestFixture;

  std::set<uint32_t> TakeRequestedMatrices(uint32_t id = 0) {
    std::set<uint32_t> indexes;
    for (const auto& request : std::exchange(GetRecord(id).shard_requests, {})) {
      indexes.insert(request.matrix_index());
    }
    return indexes;
  }
};

TEST_F(ShardStoreTest, BlankDeviceDownloadsEachShardOnceFromAllCoordinators) {
  StartCoordinators(3);
  ASSERT_TRUE(WaitForShards());
  size_t request_count = 0;
  for (uint32_t id = 0; id < 3; ++id) {
    EXPECT_GE(GetRecord(id).shard_requests.size(), 2);
    request_count += GetRecord(id).shard_requests.size();
  }
  EXPECT_EQ(request_count, model_.GetConfig().GetMatrixCount());
  ExpectCorrectShares(model_, code_);
}

TEST_F(ShardStoreTest, RestartDownloadsOnlyUnusableShards) {
  StartCoordinators(1);
  ASSERT_TRUE(WaitForShards());
  TakeRequestedMatrices();
  RestartDevice();
  ASSERT_TRUE(WaitForShards());
  EXPECT_THAT(TakeRequestedMatrices(), IsEmpty());

  auto& files = device_.GetStorage().shard_files;
  files.erase(0);
  files[1][files[1].size() / 2] ^= 1;
  files[2].resize(10);
  files[3] = files[7];  // Intact, and of the right shape.
  files[4][8] = 2;      // The format version.
  files[5].resize(10'000'000, 0);
  const Bytes other_slot_shard = *coding::EncodeWeightShard(code_, model_, 6, kSlot + 1);
  files[6].resize(kFileHeaderBytes);
  AppendBytes(files[6], other_slot_shard);
  WriteFileHeader(ComputeDigest(other_slot_shard), files[6]);
  RestartDevice();
  ASSERT_TRUE(WaitForShards());
  EXPECT_THAT(TakeRequestedMatrices(), ElementsAre(0, 1, 2, 3, 4, 5, 6));
  ExpectCorrectShares(model_, code_);
}

TEST_F(ShardStoreTest, ReadsOnlyTheHeadersOfShardsOfAnotherCode) {
  StartCoordinators(1);
  ASSERT_TRUE(WaitForShards());
  const coding::Code next_code = *coding::Code::Create(14, 5, 2);
  StartCoordinator(0, model_, next_code);
  RestartDevice();
  ASSERT_TRUE(WaitForShards(0, 1min));
  EXPECT_LE(device_.GetStorage().read_shard_bytes, 128 * model_.GetConfig().GetMatrixCount());
  ExpectCorrectShares(model_, next_code);
}

TEST_F(ShardStoreTest, WitnessRecordWaitsForAtMostOneShardOnASlowDisk) {
  StartCoordinators(1);
  ASSERT_TRUE(scheduler_.RunUntil([&] { return !GetRecord().shard_requests.empty(); }, 1s));
  device_.GetLoop().SetBackgroundDuration({1s, 1s});
  scheduler_.RunFor(500ms);
  proto::CoordinatorMessage message;
  message.mutable_witness_request()->set_record("record");
  coordinators_[0]->SendMessage(kSlot, message);
  ASSERT_TRUE(scheduler_.RunUntil([&] { return !GetRecord().witness_replies.empty(); }, 1min));
  EXPECT_EQ(device_.GetStorage().shard_files.size(), 1);
  EXPECT_TRUE(WaitForShards(0, 1min));
}

TEST_F(ShardStoreTest, FullDiskServesFromMemory) {
  device_.GetStorage().is_full = true;
  StartCoordinators(1);
  ASSERT_TRUE(WaitForShards());
  ExpectCorrectShares(model_, code_);
}

TEST_F(ShardStoreTest, MinorityModelIsNotServed) {
  const model::GeneratedModel other(model::kMicroModelConfig, 2);
  StartCoordinators(1);
  scheduler_.RunFor(1ms);
  StartCoordinator(1, other.GetModel(), code_);
  scheduler_.RunFor(1min);
  EXPECT_FALSE(GetRecord(1).status.has_all_shards());
  EXPECT_THAT(TakeRequestedMatrices(1), IsEmpty());
  EXPECT_EQ(RunRound(testing::MakeWeightRound(0, 1), testing::MakeRandomBytes(32, 1), 1),
            std::nullopt);
  ExpectCorrectShares(model_, code_);
}

TEST_F(ShardStoreTest, FollowsMajorityToAnotherModel) {
  StartCoordinators(3);
  ASSERT_TRUE(WaitForShards());
  model::ModelConfig config = model::kMicroModelConfig;
  config.layer_count = 1;
  const model::GeneratedModel other(config);
  for (const uint32_t id : {1, 2}) StartCoordinator(id, other.GetModel(), code_);
  EXPECT_FALSE(WaitForShards(1, Device::kStationChangeDelay - 1s));
  ASSERT_TRUE(WaitForShards(1, 3s));
  ExpectCorrectShares(other.GetModel(), code_, 1);
  EXPECT_FALSE(GetRecord(0).status.has_all_shards());
  EXPECT_EQ(RunRound(testing::MakeWeightRound(0, 1), testing::MakeRandomBytes(32, 1), 0),
            std::nullopt);
  EXPECT_EQ(device_.GetStorage().shard_files.size(), config.GetMatrixCount());
}

TEST_F(ShardStoreTest, CoordinatorWithTheStoreWinsATie) {
  StartCoordinators(1);
  ASSERT_TRUE(WaitForShards());
  const coding::Code next_code = *coding::Code::Create(14, 5, 2);
  StartCoordinator(1, model_, next_code);
  scheduler_.RunFor(1s);
  const auto send_ping = [&](uint32_t id, bool lacks_store) {
    proto::CoordinatorMessage message;
    message.mutable_ping()->set_lacks_store(lacks_store);
    coordinators_[id]->SendMessage(kSlot, message);
  };
  for (const uint32_t id : {0, 1}) send_ping(id, true);
  EXPECT_FALSE(WaitForShards(1, 1min));

  send_ping(1, false);
  ASSERT_TRUE(WaitForShards(1, 10s));
  ExpectCorrectShares(model_, next_code, 1);
}

TEST_F(ShardStoreTest, ReprovisionsForAnotherCode) {
  StartCoordinators(1);
  ASSERT_TRUE(WaitForShards());
  const coding::Code other_code = *coding::Code::Create(12, 8, 2);
  StartCoordinator(0, model_, other_code);
  ASSERT_TRUE(WaitForShards(0, 10s));
  ExpectCorrectShares(model_, other_code);
}

TEST_F(ShardStoreTest, StagesTheNextCodeWhileItServesThePresentOne) {
  StartCoordinators(2);
  ASSERT_TRUE(WaitForShards());
  const coding::Code next_code = *coding::Code::Create(14, 5, 2);
  StartCoordinator(2, model_, next_code);
  coordinators_[2]->RequestStaging();
  scheduler_.RunFor(1min);
  EXPECT_EQ(GetRecord(2).status.loaded_shard_count(), model_.GetConfig().GetMatrixCount());
  EXPECT_FALSE(GetRecord(2).status.has_all_shards());
  ExpectCorrectShares(model_, code_);

  GetRecord(2).shard_requests.clear();
  device_.GetStorage().shard_files.clear();
  for (const uint32_t id : {0, 1}) coordinators_[id].reset();
  ASSERT_TRUE(WaitForShards(2, 1s));
  EXPECT_THAT(GetRecord(2).shard_requests, IsEmpty());
  ExpectCorrectShares(model_, next_code, 2);
}

TEST_F(ShardStoreTest, ExcludedDeviceLoadsItsShardsAgainOnce) {
  StartCoordinators(1);
  proto::CoordinatorMessage message;
  message.mutable_ping()->set_is_excluded(true);
  for (const size_t expected_count : {1, 0}) {
    ASSERT_TRUE(WaitForShards());
    GetRecord().shard_requests.clear();
    device_.GetStorage().shard_files.erase(3);
    coordinators_[0]->SendMessage(kSlot, message);
    scheduler_.RunFor(5s);
    EXPECT_EQ(GetRecord().shard_requests.size(), expected_count);
  }
}

class OneCodeMemoryTest : public ShardStoreTest {
 protected:
  OneCodeMemoryTest()
      : ShardStoreTest(
            model::kMicroModelConfig,
            coding::EstimateWeightShardBytes(MakeNextCode(), model::kMicroModelConfig, kSlot)) {}

  static coding::Code MakeNextCode() { return *coding::Code::Create(14, 1, 2); }
};

TEST_F(OneCodeMemoryTest, StagesNothingAndChangesItsCodeWithTheMajority) {
  StartCoordinators(2);
  ASSERT_TRUE(WaitForShards());
  StartCoordinator(2, model_, MakeNextCode());
  coordinators_[2]->RequestStaging();
  scheduler_.RunFor(1min);
  EXPECT_THAT(GetRecord(2).shard_requests, IsEmpty());
  for (const uint32_t id : {0, 1}) coordinators_[id].reset();
  ASSERT_TRUE(WaitForShards(2, 10s));
}

TEST_F(ShardStoreTest, CodeWithoutThisSlotIsNotServed) {
  StartCoordinator(0, model_, *coding::Code::Create(kSlot, 4, 1));
  EXPECT_FALSE(WaitForShards(0, 1min));
  EXPECT_THAT(TakeRequestedMatrices(), IsEmpty());
}

class SmallMemoryTest : public ShardStoreTest {
 protected:
  SmallMemoryTest() : ShardStoreTest(model::kMicroModelConfig, 1000) {}
};

TEST_F(SmallMemoryTest, ModelThatDoesNotFitIsNotDownloaded) {
  StartCoordinators(1);
  EXPECT_FALSE(WaitForShards(0, 1min));
  EXPECT_THAT(TakeRequestedMatrices(), IsEmpty());
}

// The last matrix, which coordinator 2 is preferred for, has a shard of several fragment windows.
class LargeShardTest : public ShardStoreTest {
 protected:
  static constexpr uint32_t kLargeMatrix = 8;

  static model::ModelConfig MakeConfig() {
    model::ModelConfig config = model::kMicroModelConfig;
    config.weight_bits = 8;
    config.vocabulary_size = 1 << 18;
    return config;
  }

  LargeShardTest() : ShardStoreTest(MakeConfig()) { StartCoordinators(3); }

  std::vector<uint64_t> GetRequestedOffsets(uint32_t id) {
    std::vector<uint64_t> offsets;
    for (const auto& request : GetRecord(id).shard_requests) {
      if (request.matrix_index() == kLargeMatrix) offsets.push_back(request.offset());
    }
    return offsets;
  }
  // Returns the coordinator that is sending the large shard.
  uint32_t WaitForPartialDownload() {
    uint32_t id = 0;
    EXPECT_TRUE(scheduler_.RunUntil(
        [&] {
          for (id = 0; id < 3; ++id) {
            if (GetRequestedOffsets(id).size() == 2) return true;
          }
          return false;
        },
        1s));
    return id;
  }
  void ExpectResumedDownload(uint32_t failed_id, Duration timeout) {
    const uint32_t id = (failed_id + 1) % 3;
    ASSERT_TRUE(WaitForShards(id, timeout));
    std::vector<uint64_t> offsets = GetRequestedOffsets(id);
    if (offsets.empty()) offsets = GetRequestedOffsets((failed_id + 2) % 3);
    ASSERT_THAT(offsets, ::testing::Not(IsEmpty()));
    EXPECT_GE(offsets.front(), protocol::kShardFragmentBytes);
    ExpectCorrectShares(model_, code_, id);
  }
};

TEST_F(LargeShardTest, DownloadResumesAfterCoordinatorDies) {
  const uint32_t id = WaitForPartialDownload();
  coordinators_.at(id).reset();
  ExpectResumedDownload(id, 1s);
}

TEST_F(LargeShardTest, DownloadResumesAfterCoordinatorStalls) {
  const uint32_t id = WaitForPartialDownload();
  coordinators_.at(id)->GetLoop().PauseTasks();
  ExpectResumedDownload(id, ShardDownloader::kInitialTimeout + 2s);
}

}  // namespace
}  // namespace codedlm::device
