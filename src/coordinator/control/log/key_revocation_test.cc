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

TEST_F(RequestLogTest, AdministratorsKeyChangeFencesWritesInAStalledStore) {
  StartStation();
  const std::string running_id = SubmitRequest(0, MakeSpec(4000));
  const KeyCheck check_key = [this] {
    return GetLog(2).GetSpecText().empty() ? Status() : Status(StatusCode::kPermissionDenied, "");
  };
  std::vector<StatusCode> codes;
  const auto record_code = [&](const Result<SharedRequest>& result) {
    codes.push_back(result.GetStatus().GetCode());
  };
  GetStore(2).holds_commits = true;
  GetLog(2).SubmitRequest(MakeSpec(1000, "admin"), "", check_key, record_code);
  GetLog(2).CancelRequest(running_id, check_key, record_code);
  RunFor(0.5);
  const auto change_key = [](std::string& text, MaintenanceRecord&) {
    text = "another key";
    return Status();
  };
  ASSERT_TRUE(
      AwaitResult<Status>([&](auto on_done) { GetLog(0).UpdateSpec(change_key, on_done); }).IsOk());
  GetStore(2).holds_commits = false;
  GetStore(2).RunHeldCalls();
  ASSERT_TRUE(RunUntil([&] { return codes.size() == 2; }));
  EXPECT_EQ(codes, std::vector(2, StatusCode::kPermissionDenied));
  RunFor(1);
  const std::vector<ListedRequest> requests = GetLog(0).ListRequests();
  ASSERT_EQ(requests.size(), 1);
  EXPECT_NE(requests[0].request->state, RequestState::kCancelled);
}

}  // namespace
}  // namespace codedlm::coordinator
