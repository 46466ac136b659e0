#include "coordinator/provisioning/shard_server.h"

#include <gmock/gmock.h>

#include <algorithm>

#include "base/file.h"
#include "protocol/shard_transfer.h"
#include "testing/device_fixtures/device_test_fixture.h"
#include "testing/fakes/recording_handler.h"

namespace codedlm::coordinator {
namespace {

using namespace std::chrono_literals;
using ::testing::IsEmpty;

// Replaces the fixture's device with a bare connection in its slot.
class ShardServerTest : public testing::DeviceTestFixture {
 protected:
  explicit ShardServerTest(const model::ModelConfig& config = model::kMicroModelConfig)
      : testing::DeviceTestFixture(config) {
    device_.KillProcess();
    StartCoordinators(1);
    transport_->SetHandler(events_);
    scheduler_.RunFor(10ms);
    events_.frames.clear();
  }

  void RequestFragment(uint32_t matrix_index, uint64_t offset = 0) {
    proto::ShardRequest request;
    request.set_matrix_index(matrix_index);
    request.set_offset(offset);
    coordinators_[0]->GetShardServer().HandleRequest(kSlot, request);
    scheduler_.RunFor(2ms);
  }

  // Flips one bit of a matrix within the model's file.
  void FlipMatrixBit(const Bytes& matrix_prefix) {
    for (const auto& entry : std::filesystem::directory_iterator(generated_model_.GetDirectory())) {
      Bytes content = *ReadFile(entry.path());
      const auto position =
          std::search(content.begin(), content.end(), matrix_prefix.begin(), matrix_prefix.end());
      if (position == content.end()) continue;
      position[static_cast<ptrdiff_t>(matrix_prefix.size())] ^= 1;
      ASSERT_TRUE(File::OpenForWriting(entry.path())->WriteBytes(0, content).IsOk());
    }
  }
  Bytes ReadMatrixPrefix(uint32_t matrix_index) const {
    return CopyBytes(model_.ReadMatrix(matrix_index)->view.GetBytes().first(256));
  }

  testing::RecordingHandler events_;
  std::unique_ptr<Transport> transport_ = network_.CreateTransport(
      device_.GetLoop(), {testing::kDeviceGroup, testing::kDevicePortGroup, {kSlot}});
};

TEST_F(ShardServerTest, SendsShardOfRequestingSlot) {
  RequestFragment(3);
  ASSERT_EQ(events_.frames.size(), 1);
  const Bytes expected = *coding::EncodeWeightShard(code_, model_, 3, kSlot);
  proto::CoordinatorMessage message;
  ASSERT_TRUE(message.ParseFromString(events_.frames[0].header));
  EXPECT_EQ(*events_.frames[0].payload, expected);
  EXPECT_EQ(ReadDigest(message.shard_fragment().shard_digest()), ComputeDigest(expected));
}

TEST_F(ShardServerTest, DropsInvalidRequests) {
  RequestFragment(model_.GetConfig().GetMatrixCount());
  RequestFragment(0, 1);
  RequestFragment(0, protocol::kShardFragmentBytes);
  RequestFragment(0, UINT64_MAX - protocol::kShardFragmentBytes + 1);
  EXPECT_THAT(events_.frames, IsEmpty());
}

TEST_F(ShardServerTest, LimitsEncodingRateOfOneSlot) {
  for (int attempt = 0; attempt < 200; ++attempt) RequestFragment(0);
  const size_t burst_count = events_.frames.size();
  EXPECT_EQ(burst_count, 4 * model_.GetConfig().GetMatrixCount());
  scheduler_.RunFor(1s);
  EXPECT_EQ(events_.frames.size(), burst_count + 1);
}

TEST_F(ShardServerTest, ReportsDamagedMatrixUntilItIsRepaired) {
  const Bytes prefix = ReadMatrixPrefix(3);
  FlipMatrixBit(prefix);
  RequestFragment(3);
  const Status& status = coordinators_[0]->GetShardServer().GetModelStatus();
  EXPECT_THAT(events_.frames, IsEmpty());
  EXPECT_EQ(status.GetCode(), StatusCode::kCorruption);
  RequestFragment(4);
  EXPECT_EQ(events_.frames.size(), 1);
  EXPECT_FALSE(status.IsOk());

  FlipMatrixBit(prefix);
  RequestFragment(3);
  EXPECT_EQ(events_.frames.size(), 2);
  EXPECT_TRUE(status.IsOk());
}

TEST_F(ShardServerTest, DeviceGetsDamagedMatrixFromAnotherCoordinator) {
  const model::GeneratedModel intact_copy;
  FlipMatrixBit(ReadMatrixPrefix(0));
  StartCoordinator(1, intact_copy.GetModel(), code_);
  transport_.reset();
  device_.StartProcess();
  ASSERT_TRUE(WaitForShards(0, 10s));
  EXPECT_FALSE(coordinators_[0]->GetShardServer().GetModelStatus().IsOk());
  ExpectCorrectShares(intact_copy.GetModel(), code_);
}

// Its LM head has shards of several fragments.
class LargeShardServerTest : public ShardServerTest {
 protected:
  LargeShardServerTest() : ShardServerTest(MakeConfig()) {}

  static model::ModelConfig MakeConfig() {
    model::ModelConfig config = model::kMicroModelConfig;
    config.vocabulary_size = 24 * protocol::kShardFragmentBytes / config.hidden_size;
    return config;
  }
};

TEST_F(LargeShardServerTest, ShardThatIsDamagedInMemoryIsEncodedAgain) {
  const uint32_t matrix_index = model_.GetConfig().GetMatrixCount() - 1;
  RequestFragment(matrix_index);
  const ByteView cached = coordinators_[0]->GetShardServer().ListMemory().at(0);
  const_cast<uint8_t&>(cached[protocol::kShardFragmentBytes + 5]) ^= 1;
  RequestFragment(matrix_index, protocol::kShardFragmentBytes);
  scheduler_.RunFor(10ms);
  ASSERT_EQ(events_.frames.size(), 2);
  const Bytes expected = *coding::EncodeWeightShard(code_, model_, matrix_index, kSlot);
  const Bytes& fragment = *events_.frames[1].payload;
  EXPECT_TRUE(std::equal(fragment.begin(), fragment.end(),
                         expected.begin() + protocol::kShardFragmentBytes));
}

}  // namespace
}  // namespace codedlm::coordinator
