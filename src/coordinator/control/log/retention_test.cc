// What the request log deletes, and what it refuses in order to bound its memory.

#include <gmock/gmock.h>

#include "coordinator/control/log/log_fixture.h"

namespace codedlm::coordinator {
namespace {

class RetentionTest : public RequestLogTest {
 protected:
  RequestSpec MakeLargeSpec(size_t bytes, const std::string& user) {
    RequestSpec spec = MakeSpec(1, user);
    spec.api_options.resize(bytes);
    return spec;
  }

  // Submits `spec` until it gets kResourceExhausted, at most `max_count` times.
  size_t CountAcceptedRequests(const RequestSpec& spec, size_t max_count) {
    for (size_t count = 0; count < max_count; ++count) {
      const Status status = AwaitReply(StartSubmission(1, spec)).GetStatus();
      if (status.IsOk()) continue;
      EXPECT_EQ(status.GetCode(), StatusCode::kResourceExhausted);
      return count;
    }
    return max_count;
  }

  // Lets the requests finish, and has their users receive them, except for `skipped_id`.
  void DeliverAnswers(const std::string& skipped_id = "") {
    RunFor(2);
    for (const ListedRequest& listed : GetLog(0).ListRequests()) {
      if (listed.request->id != skipped_id) GetLog(0).RecordDelivery(listed.request->id);
    }
    RunFor(1);
  }

  size_t CountRequests(const std::string& user) {
    return std::ranges::count(GetLog(2).ListRequests(), user,
                              [](const auto& listed) { return listed.request->spec.user; });
  }
};

TEST_F(RetentionTest, BatchEvictsOnlyItsOwnRequestsByCount) {
  options_.max_retained_requests = 10;
  StartStation();
  const RequestSpec spec = MakeSpec(50, "ana");
  const std::string id = SubmitRequest(0, spec, "key");
  RunFor(70);
  ASSERT_EQ(CountAcceptedRequests(MakeSpec(1, "batch"), 30), 30);
  DeliverAnswers();
  RunFor(65);
  EXPECT_EQ(CountRequests("batch"), 10);
  ASSERT_EQ(CountRequests("ana"), 1);
  ExpectFullAnswer(OpenStream(1, id), spec);
  EXPECT_EQ(SubmitRequest(2, spec, "key"), id);
}

TEST_F(RetentionTest, UsersKeepEqualQuotasOfTheBytes) {
  options_.max_retained_bytes = 1'000'000;
  StartStation();
  for (const auto& [user, count] : {std::pair("ana", 2), {"ben", 10}, {"batch", 30}}) {
    ASSERT_EQ(CountAcceptedRequests(MakeLargeSpec(95'000, user), count), count);
  }
  DeliverAnswers();
  RunFor(65);
  EXPECT_EQ(CountRequests("ana"), 2);
  EXPECT_EQ(CountRequests("ben"), 4);
  EXPECT_EQ(CountRequests("batch"), 10) << "the newest max_retained_bytes are exempt from quotas";
}

TEST_F(RetentionTest, RequestAboveItsQuotaStaysUntilTheLimitFollowsIt) {
  options_.max_retained_bytes = 1'000'000;
  StartStation();
  const auto submit_for_users = [&](int first_index, int end_index) {
    for (int index = first_index; index < end_index; ++index)
      SubmitRequest(0, MakeLargeSpec(80'000, "user" + std::to_string(index)));
    DeliverAnswers();
    RunFor(65);
  };
  submit_for_users(0, 10);
  SubmitRequest(0, MakeLargeSpec(300'000, "ana"));
  DeliverAnswers();
  RunFor(65);
  EXPECT_EQ(CountRequests("ana"), 1);
  submit_for_users(10, 18);
  EXPECT_EQ(CountRequests("ana"), 1);
  submit_for_users(18, 19);
  EXPECT_EQ(CountRequests("ana"), 0);
  EXPECT_LE(GetLog(0).GetStationStatus().retained_request_count, 12);
}

TEST_F(RetentionTest, BatchEvictsNoUndeliveredAnswerOfAUserAboveTheQuota) {
  options_.max_retained_requests = 10;
  StartStation();
  const std::string id = SubmitRequest(0, MakeSpec(50, "ana"));
  RunFor(5);
  ASSERT_EQ(CountAcceptedRequests(MakeSpec(1, "ana"), 20), 20);
  ASSERT_EQ(CountAcceptedRequests(MakeSpec(1, "batch"), 30), 30);
  DeliverAnswers(/*skipped_id=*/id);
  RunFor(65);
  EXPECT_TRUE(GetRequest(1, id).IsOk());
  EXPECT_EQ(CountRequests("ana"), 5);
}

TEST_F(RetentionTest, UndeliveredAnswersRefuseOnlyTheirOwnUserUntilTheyAreDelivered) {
  options_.max_retained_requests = 10;
  options_.max_protected_bytes = 1'000'000;
  StartStation();
  std::vector<size_t> accepted_counts(30);
  for (int index = 0; index < 30; ++index)
    accepted_counts[index] =
        CountAcceptedRequests(MakeSpec(1, "user" + std::to_string(index)), 200);
  RunFor(65);
  EXPECT_EQ(accepted_counts.front(), 122);
  EXPECT_EQ(accepted_counts.back(), 24) << "the reserve of one user";
  EXPECT_EQ(CountRequests("user0"), 122);
  EXPECT_EQ(CountAcceptedRequests(MakeSpec(1, "user0"), 1), 0);
  EXPECT_EQ(CountAcceptedRequests(MakeLargeSpec(32'000, "ana"), 3), 3);
  DeliverAnswers();
  EXPECT_EQ(CountAcceptedRequests(MakeSpec(1, "user0"), 1), 1);
}

TEST_F(RetentionTest, ReservesOfAllUsersAreBounded) {
  options_.max_protected_bytes = options_.reserve_bytes = 500'000;
  StartStation();
  size_t accepted_count = 0;
  for (int index = 0; index < 20; ++index)
    accepted_count +=
        CountAcceptedRequests(MakeLargeSpec(95'000, "user" + std::to_string(index)), 9);
  EXPECT_EQ(accepted_count, 10);
}

TEST_F(RetentionTest, AnswersExpireAcrossRestartsButNeverEarly) {
  options_.retention_period = std::chrono::seconds(100);
  StartStation();
  std::map<std::string, TimePoint> submission_times;
  for (int count = 0; count < 16; ++count) {
    submission_times[SubmitRequest(0, MakeSpec(1))] = scheduler_.GetTime();
    RunFor(20);
    for (const auto& [id, time] : submission_times) {
      const Duration age = scheduler_.GetTime() - time;
      const bool is_kept = GetRequest(0, id).IsOk();
      EXPECT_TRUE(is_kept || age >= options_.retention_period);
      EXPECT_TRUE(!is_kept || age < 2 * options_.retention_period);
    }
    for (uint32_t id = 0; id < 3; ++id) KillReplica(id);
    for (uint32_t id = 0; id < 3; ++id) StartReplica(id);
    RunFor(5);
  }
}

TEST_F(RetentionTest, ExpiredIdempotencyKeyGetsANewIdAndLeavesNoIndexEntry) {
  options_.retention_period = std::chrono::seconds(5);
  StartStation();
  const std::string first_id = SubmitRequest(0, MakeSpec(5), "key");
  RunFor(10);
  EXPECT_EQ(store_->CountKeys(), 1) << "only the cluster version remains";
  const std::string second_id = SubmitRequest(0, MakeSpec(5), "key");
  EXPECT_NE(second_id, first_id);
  EXPECT_EQ(GetRequest(1, first_id).GetStatus().GetCode(), StatusCode::kNotFound);
  KillReplica(2);
  StartReplica(2);
  RunFor(2);
  EXPECT_EQ(SubmitRequest(2, MakeSpec(5), "key"), second_id);
}

TEST_F(RetentionTest, ExpiredRequestStaysUntilALaggingReplicaHasStreamedIt) {
  options_.retention_period = std::chrono::seconds(1);
  StartStation();
  const RequestSpec spec = MakeSpec(50);
  const Stream& stream = OpenStream(2, SubmitRequest(0, spec));
  GetStore(2).holds_changes = true;
  RunFor(2.5);
  ASSERT_FALSE(stream.outcome);
  ASSERT_EQ(GetLog(0).GetStationStatus().retained_request_count, 1);
  GetStore(2).holds_changes = false;
  GetStore(2).RunHeldCalls();
  ExpectFullAnswer(stream, spec);
  RunFor(1);
  EXPECT_EQ(store_->CountKeys(), 1) << "only the cluster version remains";
}

TEST_F(RetentionTest, LargeRequestsAreRefusedByBytesAndLeaveRoomForOtherUsers) {
  StartStation();
  const RequestSpec spec = MakeLargeSpec(1'000'000, "batch");
  EXPECT_EQ(CountAcceptedRequests(spec, 100), 25);
  EXPECT_EQ(CountAcceptedRequests(MakeLargeSpec(1'000'000, "ben"), 100), 12);
  EXPECT_EQ(CountAcceptedRequests(MakeSpec(1, "ana"), 100), 100);
  EXPECT_EQ(CountAcceptedRequests(spec, 1), 0);
  DeliverAnswers();
  EXPECT_EQ(CountAcceptedRequests(spec, 1), 0);
  KillReplica(1);
  StartReplica(1);
  RunFor(3);
  EXPECT_EQ(CountAcceptedRequests(spec, 100), 25) << "loaded requests have no known age";
  DeliverAnswers();
  RunFor(61);
  EXPECT_EQ(CountAcceptedRequests(spec, 1), 1);
}

TEST_F(RetentionTest, AdmittedAnswersLeaveRoomForOtherUsersAtTheirFullLength) {
  options_.max_protected_bytes = 1'000'000;
  StartStation();
  RequestSpec spec = MakeSpec(600, "batch");  // About 104,000 bytes with its answer.
  spec.parameters.top_logprob_count = 20;
  SetPauseReason("no devices");
  EXPECT_EQ(CountAcceptedRequests(spec, 20), 5);
  SetPauseReason("");
  RunFor(20);
  EXPECT_GE(GetLog(1).GetStationStatus().retained_request_count, 5);
  EXPECT_EQ(CountAcceptedRequests(MakeSpec(1, "ana"), 10), 10);
}

// etcd keeps 7,000 log entries in memory, whatever their size.
TEST_F(RetentionTest, OnlyLargeWritesAreFollowedByEmptyTransactions) {
  StartStation();
  const auto count_commits = [&](const RequestSpec& spec) {
    for (uint32_t id = 0; id < 3; ++id) GetStore(id).commit_count = 0;
    EXPECT_EQ(CountAcceptedRequests(spec, 100), 100);
    RunFor(20);
    return GetStore(0).commit_count + GetStore(1).commit_count + GetStore(2).commit_count;
  };
  EXPECT_LE(count_commits(MakeLargeSpec(8000, "ana")), 3 * 100);
  // One for each 4 KiB beyond the first 4 MiB.
  EXPECT_NEAR(count_commits(MakeLargeSpec(200'000, "ana")), (20'000'000 - (4 << 20)) / 4096.0, 50);
}

}  // namespace
}  // namespace codedlm::coordinator
