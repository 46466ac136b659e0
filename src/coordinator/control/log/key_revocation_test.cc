// Revocations that race with a submission, in virtual time.

#include "coordinator/control/log/log_fixture.h"

namespace codedlm::coordinator {
namespace {

TEST_F(RequestLogTest, SubmissionFailsIfItsKeyIsReplacedBeforeTheCommit) {
  StartStation();
  const auto add_key = [&](uint8_t byte) {
    return AwaitResult<Status>([&](auto on_done) {
      GetLog(0).AddApiKey({"user", {byte}}, on_done);
    });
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

TEST_F(RequestLogTest, RetriedKeyAdditionKeepsALaterRevocation) {
  StartStation();
  GetStore(2).holds_commits = true;
  const auto delayed_status = std::make_shared<Status>();
  GetLog(2).AddApiKey({"user", {1}}, [=](const Status& status) { *delayed_status = status; });
  RunFor(0.5);
  ASSERT_TRUE(AwaitResult<Status>([&](auto on_done) {
                GetLog(0).AddApiKey({"user", {2}}, on_done);
              }).IsOk());
  ASSERT_TRUE(AwaitResult<Status>([&](auto on_done) {
                GetLog(0).RevokeApiKey("user", {}, on_done);
              }).IsOk());
  GetStore(2).holds_commits = false;
  GetStore(2).RunHeldCalls();
  RunFor(1);
  EXPECT_EQ(delayed_status->GetCode(), StatusCode::kConflict);
  EXPECT_TRUE(GetLog(0).ListApiKeys().at(0).is_revoked);
}

}  // namespace
}  // namespace codedlm::coordinator
