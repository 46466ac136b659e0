#include "coordinator/control/log/log_fixture.h"

namespace codedlm::coordinator {
namespace {

using ShardLoadingTest = RequestLogTest;

// As after a power cut with slow cards: every device loads another shard each second.
TEST_F(ShardLoadingTest, KnownIssueRequestIsRefusedWhileTheDevicesLoadTheirShards) {
  options_.refusal_timeout = std::chrono::seconds(20);
  StartStation();
  const Stream& stream = OpenStream(0, SubmitRequest(0, MakeSpec(1000)));
  SetPauseReason("0 of 4 devices are ready");
  for (uint32_t loaded_count = 0; loaded_count < 60; ++loaded_count) {
    for (const auto& replica : replicas_) {
      replica->generator->status.shard_count = 100;
      replica->generator->status.devices.assign(
          kTestDeviceCount,
          {.state = DeviceState::kRebuilding, .loaded_shard_count = loaded_count});
    }
    RunFor(1);
  }
  EXPECT_EQ(stream.outcome, RequestState::kRefused);
}

}  // namespace
}  // namespace codedlm::coordinator
