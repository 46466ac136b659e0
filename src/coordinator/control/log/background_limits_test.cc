#include "coordinator/control/log/log_fixture.h"

namespace codedlm::coordinator {
namespace {

using BackgroundLimitsTest = RequestLogTest;

TEST_F(BackgroundLimitsTest, BackgroundRequestsLeaveBytesForTheirUsersQuestion) {
  options_.max_protected_bytes = 2'000'000;
  StartStation();
  SetPauseReason("no devices");
  RequestSpec spec = MakeSpec(600);  // About 104,000 bytes with its answer.
  spec.parameters.top_logprob_count = 20;
  spec.is_background = true;
  size_t accepted_count = 0;
  while (AwaitReply(StartSubmission(0, spec)).IsOk()) ++accepted_count;
  EXPECT_EQ(accepted_count, 5);
  EXPECT_TRUE(AwaitReply(StartSubmission(0, MakeSpec(5))).IsOk());
}

}  // namespace
}  // namespace codedlm::coordinator
