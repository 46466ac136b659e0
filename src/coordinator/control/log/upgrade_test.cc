// Stations that start on a store of release 0.4.0 or earlier.

#include <gmock/gmock.h>

#include "base/base64.h"
#include "coordinator/control/log/upgrade_fixture.h"

namespace codedlm::coordinator {
namespace {

using ::testing::HasSubstr;

class UpgradeTest : public UpgradeFixture {
 protected:
  UpgradeTest() : UpgradeFixture(kClusterVersion4) {}

  // Stops all coordinators, and starts those of `ids` with this release.
  void RestartUpgraded(const std::vector<uint32_t>& ids) {
    for (uint32_t id = 0; id < 3; ++id) StopLegacyCoordinator(id);
    for (const uint32_t id : ids) StartReplica(id);
    RunFor(5);
  }

  // Commits a request with `answer`, as release 0.4.0 does. Returns its id.
  std::string CommitLegacyRequest(const RequestSpec& spec, const std::vector<TokenId>& answer) {
    const RequestRecord request{.id = fmt::format("{:032x}", ++request_count_),
                                .spec = spec,
                                .model_digest = options_.model_digest};
    std::vector puts = {EncodeSpec(request)};
    if (!answer.empty()) puts.push_back(EncodeTokenRecord(request, answer, {}, 0, 0));
    CommitPuts(puts);
    return request.id;
  }

  uint32_t request_count_ = 0;
};

// Release 0.3.0 uses the digest of the key as the id, and rounds the numbers in the body's digest.
TEST_F(UpgradeTest, IdempotencyKeyWithoutAnIndexEntryFindsItsRequest) {
  const Digest digest =
      Hasher().AddText("keyed").AddInteger(size_t{4}).AddText("user").AddText("key").FinishDigest();
  RequestSpec spec = MakeSpec(5);
  spec.body_digest = {2};
  const std::string id = FormatHex(ByteView(digest).first(16));
  CommitPuts({EncodeSpec({.id = id, .spec = spec, .model_digest = options_.model_digest})});
  RestartUpgraded({0, 1, 2});
  spec.former_body_digest = std::exchange(spec.body_digest, {1});
  EXPECT_EQ(SubmitRequest(1, spec, "key"), id);
  spec.former_body_digest = Digest{3};
  EXPECT_EQ(AwaitReply(StartSubmission(1, spec, "key")).GetStatus().GetCode(),
            StatusCode::kConflict);
}

TEST_F(UpgradeTest, NewIdempotencyKeyDistinguishesBodiesWhoseNumbersRoundAlike) {
  RestartUpgraded({0, 1, 2});
  RequestSpec spec = MakeSpec(5);
  spec.body_digest = {1};
  spec.former_body_digest = Digest{2};
  SubmitRequest(0, spec, "key");
  spec.body_digest = {3};
  EXPECT_EQ(AwaitReply(StartSubmission(1, spec, "key")).GetStatus().GetCode(),
            StatusCode::kConflict);
}

TEST_F(UpgradeTest, MaskedRequestsAreRefusedAndNeverContinued) {
  RequestSpec spec = MakeSpec(10);
  spec.parameters.grammar = R"({"json":{}})";
  spec.parameters.mask_version = 3;
  const std::vector ids = {CommitLegacyRequest(spec, {}), CommitLegacyRequest(spec, {7})};
  CommitPuts({EncodeAssignment(ids[1], {.owner_id = 1}, {})});
  RestartUpgraded({0, 1, 2});
  for (size_t token_count = 0; token_count < 2; ++token_count) {
    const SharedRequest request = *GetRequest(1, ids[token_count]);
    EXPECT_EQ(request->state, RequestState::kRefused);
    EXPECT_EQ(request->answer.size(), token_count);
    EXPECT_THAT(request->outcome_reason, HasSubstr("submit it again"));
  }
  EXPECT_EQ(CountStarts(), 0);
}

TEST_F(UpgradeTest, StoredAnswersBecomeUnread) {
  for (int index = 0; index < 150; ++index) {
    const std::string id = CommitLegacyRequest(MakeSpec(1), {7});
    CommitPuts({EncodeOutcome(id, RequestState::kLengthReached, "")});
  }
  RestartUpgraded({0, 1, 2});
  ASSERT_EQ(GetLog(0).GetClusterVersion(), kMaxClusterVersion);
  EXPECT_EQ(std::ranges::count(GetLog(0).ListRequests(), true, &ListedRequest::is_unread), 150);
}

TEST_F(UpgradeTest, AnyCoordinatorCompletesAnInterruptedMigration) {
  for (int index = 0; index < 150; ++index) {
    const std::string id = CommitLegacyRequest(MakeSpec(1), {7});
    CommitPuts({EncodeOutcome(id, RequestState::kLengthReached, "")});
    if (index < 10) CommitPuts({EncodeUndelivered(id)});
  }
  CommitPuts({EncodeClusterVersion({.target_version = kMaxClusterVersion})});
  StopLegacyCoordinator(0);
  UpgradeCoordinators({2});
  ASSERT_EQ(GetLog(2).GetClusterVersion(), kMaxClusterVersion);
  EXPECT_EQ(std::ranges::count(GetLog(2).ListRequests(), true, &ListedRequest::is_unread), 150);
}

TEST_F(UpgradeTest, SnapshotHasEverythingButTheRequests) {
  std::vector<store::Transaction::Put> puts;
  for (uint32_t slot = 1; slot < 20; ++slot) puts.push_back(EncodeSlot(slot, /*generation=*/1));
  puts.push_back(EncodeApiKey({.user = "user"}));
  CommitPuts(puts);
  const std::string id = CommitLegacyRequest(MakeSpec(5), {7});
  RestartUpgraded({0, 1, 2});
  ASSERT_FALSE(snapshots_.empty());
  for (const store::Transaction::Put& put : puts) {
    EXPECT_THAT(snapshots_[0], HasSubstr(EncodeBase64(put.key)));
    EXPECT_THAT(snapshots_[0], HasSubstr(EncodeBase64(put.value)));
  }
  EXPECT_THAT(snapshots_[0], ::testing::Not(HasSubstr(EncodeBase64(MakeSpecKey(id)))));
}

TEST_F(UpgradeTest, MajorityServesAtOnceWithoutTheThirdCoordinator) {
  RestartUpgraded({0, 1});
  EXPECT_EQ(GetLog(0).GetClusterVersion(), kMaxClusterVersion);
  const RequestSpec spec = MakeSpec(5);
  ExpectFullAnswer(OpenStream(1, SubmitRequest(0, spec)), spec);
}

TEST_F(UpgradeTest, CoordinatorThatWasNotStoppedHoldsNothingBack) {
  UpgradeCoordinators({0, 1});
  EXPECT_EQ(GetLog(0).GetClusterVersion(), kMaxClusterVersion);
}

TEST_F(UpgradeTest, SubmissionWaitsForTheMigrationAndKeepsItsCachePartition) {
  const RequestSpec stored_spec = MakeSpec(5);
  const std::string stored_id = CommitLegacyRequest(stored_spec, {});
  snapshot_status_ = {StatusCode::kResourceExhausted, "the disk is full"};
  RestartUpgraded({0, 1, 2});
  RequestSpec spec = MakeSpec(5);
  spec.cache_partition = "partition";
  const PendingReply reply = StartSubmission(0, spec);
  RunFor(1);
  EXPECT_FALSE(reply->has_value());
  EXPECT_EQ(CountStarts(), 0);
  snapshot_status_ = {};
  EXPECT_EQ((*GetRequest(1, (*AwaitReply(reply))->id))->spec.cache_partition, "partition");
  ExpectFullAnswer(OpenStream(1, stored_id), stored_spec);
}

}  // namespace
}  // namespace codedlm::coordinator
