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

TEST_F(BackgroundLimitsTest, UnreadBackgroundRequestYieldsToABackgroundRequestThatIsRead) {
  options_.max_jobs_per_owner = 1;
  StartStation(1);
  RequestSpec unread_spec = MakeSpec(8000);
  unread_spec.is_background = true;
  const std::string unread_id = SubmitRequest(0, unread_spec);
  RunFor(11);
  RequestSpec spec = MakeSpec(300);
  spec.is_background = true;
  const std::string id = SubmitRequest(0, spec);
  const Stream& stream = OpenStream(0, id);
  RunFor(0.2);
  EXPECT_TRUE(GetGenerator(0).jobs.contains(id));
  ExpectFullAnswer(stream, spec);
  RunFor(1);
  EXPECT_TRUE(GetGenerator(0).jobs.contains(unread_id));
}

}  // namespace
}  // namespace codedlm::coordinator
