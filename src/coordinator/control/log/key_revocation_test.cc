// Revocations that race with a submission, in virtual time.

#include "coordinator/control/log/log_fixture.h"

namespace codedlm::coordinator {
namespace {

TEST_F(RequestLogTest, SubmissionFailsIfItsKeyIsReplacedBeforeTheCommit) {
  StartStation();
  const auto add_key = [&](uint8_t byte) {
    return AwaitResult<Status>(
        [&](auto on_done) { GetLog(0).CommitCommand({}, MakeKeyAddition(byte), on_done); });
  };
  ASSERT_TRUE(add_key(1).IsOk());
  RunFor(1);
  GetStore(2).holds_commits = true;
  const PendingReply reply = StartSubmission(2, MakeSpec(1000));
  ASSERT_TRUE(AwaitResult<Status>([&](auto on_done) {
                GetLog(0).RevokeApiKey("user", {}, on_done);
              }).IsOk());
  ASSERT_TRUE(add_key(2).IsOk());
  GetStore(2).holds_commits = false;
  GetStore(2).RunHeldCalls();
  EXPECT_EQ(AwaitReply(reply).GetStatus().GetCode(), StatusCode::kPermissionDenied);
  RunFor(1);
  EXPECT_TRUE(GetLog(0).ListRequests().empty());
  EXPECT_TRUE(AwaitReply(StartSubmission(2, MakeSpec(1))).IsOk());
}

}  // namespace
}  // namespace codedlm::coordinator
