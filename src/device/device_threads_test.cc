#include "testing/device_fixtures/device_test_fixture.h"

namespace codedlm::device {
namespace {

// The shards of this shape are large enough for the kernels to divide a round among the threads.
constexpr model::ModelConfig MakeWideModelConfig() {
  model::ModelConfig config = model::kMicroModelConfig;
  config.layer_count = 1;
  config.hidden_size = 1024;
  config.head_count = 64;
  config.feed_forward_size = 2048;
  return config;
}

class DeviceThreadsTest : public testing::DeviceTestFixture {
 protected:
  DeviceThreadsTest() : testing::DeviceTestFixture(MakeWideModelConfig()) { StartCoordinators(1); }
};

TEST_F(DeviceThreadsTest, SharesOfFourThreadsEqualThoseOfOne) {
  ASSERT_TRUE(WaitForShards(0, std::chrono::seconds(60)));
  for (uint32_t index = 0; index < model_.GetConfig().GetMatrixCount(); ++index) {
    for (const uint32_t row_count : {1, 25, 128}) {
      const Bytes input = testing::MakeRandomBytes(
          row_count * model_.GetConfig().GetMatrixShape(index).column_count, index);
      EXPECT_EQ(RunRound(testing::MakeWeightRound(index, row_count), input),
                ComputeExpectedShare(model_, code_, index, input))
          << "matrix " << index << ", " << row_count << " rows";
    }
  }
}

}  // namespace
}  // namespace codedlm::device
