// Stations in which coordinators of release 0.4.0 run beside upgraded ones.

#include <gmock/gmock.h>

#include "coordinator/control/log/upgrade_fixture.h"

namespace codedlm::coordinator {
namespace {

using ::testing::HasSubstr;

// Coordinator 2 is the last one of release 0.4.0.
class UpgradeTest : public UpgradeFixture {
 protected:
  UpgradeTest() {
    options_.refusal_timeout = std::chrono::seconds(10);
    UpgradeCoordinators({0, 1});
  }

  // Commits a masked request with `answer`, as a legacy coordinator does. Returns its id.
  std::string CommitMaskedRequest(const std::vector<TokenId>& answer) {
    RequestRecord request{.id = fmt::format("{:032x}", spec_count_),
                          .spec = MakeSpec(10),
                          .model_digest = options_.model_digest};
    request.spec.parameters.grammar = R"({"json":{}})";
    request.spec.parameters.mask_version = kLegacyMaskVersion;
    std::vector puts = {EncodeSpec(request)};
    if (!answer.empty()) puts.push_back(EncodeTokenRecord(request, answer, {}, 0, 0));
    CommitPuts(puts);
    return request.id;
  }

  void DrainStation() {
    ASSERT_TRUE(AwaitResult<Status>([&](auto on_done) {
                  GetLog(0).UpdateMaintenanceRecord([](auto& record) { record.is_drained = true; },
                                                    on_done);
                }).IsOk());
  }

  proto::HeartbeatGenerator& GetLegacyGenerator() {
    return *legacy_[2]->heartbeat.mutable_generator();
  }

  std::optional<uint32_t> GetOwner(const std::string& id) { return (*GetRequest(1, id))->owner_id; }
};

// Release 0.4.0 takes a heartbeat without these fields for one of an earlier release.
TEST_F(UpgradeTest, HeartbeatsHaveTheFieldsThatALegacyCoordinatorNeeds) {
  const proto::Heartbeat& heartbeat = legacy_[2]->received_heartbeat;
  EXPECT_TRUE(heartbeat.supports_idempotency_index());
  EXPECT_TRUE(heartbeat.has_capacity());
  EXPECT_TRUE(heartbeat.has_readers());
  EXPECT_GT(heartbeat.mask_version(), kLegacyMaskVersion);
}

// Release 0.3.0 uses the digest of the key as the id, and rounds the numbers in the body's digest.
TEST_F(UpgradeTest, IdempotencyKeyWithoutAnIndexEntryFindsItsRequest) {
  const Digest digest =
      Hasher().AddText("keyed").AddInteger(size_t{4}).AddText("user").AddText("key").FinishDigest();
  RequestSpec spec = MakeSpec(5);
  spec.body_digest = {2};
  const std::string id = FormatHex(ByteView(digest).first(16));
  CommitPuts({EncodeSpec({.id = id, .spec = spec, .model_digest = options_.model_digest})});
  spec.former_body_digest = std::exchange(spec.body_digest, {1});
  EXPECT_EQ(SubmitRequest(1, spec, "key"), id);
  spec.former_body_digest = Digest{3};
  EXPECT_EQ(AwaitReply(StartSubmission(1, spec, "key")).GetStatus().GetCode(),
            StatusCode::kConflict);
}

TEST_F(UpgradeTest, NewIdempotencyKeyDistinguishesBodiesWhoseNumbersRoundAlike) {
  RequestSpec spec = MakeSpec(5);
  spec.body_digest = {1};
  spec.former_body_digest = Digest{2};
  SubmitRequest(0, spec, "key");
  spec.body_digest = {3};
  EXPECT_EQ(AwaitReply(StartSubmission(1, spec, "key")).GetStatus().GetCode(),
            StatusCode::kConflict);
}

TEST_F(UpgradeTest, MaskedRequestsRunOnTheDrainedLegacyCoordinatorOfADrainedStation) {
  DrainStation();
  GetLegacyGenerator().set_impairment_reason(kDrainedReason);
  const std::string plain_id = SubmitRequest(0, MakeSpec(5));
  const std::vector ids = {CommitMaskedRequest({}), CommitMaskedRequest({7})};
  RunFor(3);
  for (const std::string& id : ids) EXPECT_EQ(GetOwner(id), 2);
  EXPECT_EQ(CountStarts(), 0);
  EXPECT_EQ(GetLog(0).GetStationStatus().legacy_mask_request_count, 2);
  EXPECT_EQ(GetLog(0).GetStationStatus().held_request_ids, std::vector{plain_id});
}

TEST_F(UpgradeTest, MaskedRequestWaitsForTheDevicesOfADrainedStation) {
  DrainStation();
  GetLegacyGenerator().set_pause_reason("0 of 4 devices are ready");
  RunFor(3);
  const std::string id = CommitMaskedRequest({7});
  const Stream& stream = OpenStream(0, id);
  RunFor(100);
  EXPECT_EQ(stream.outcome, std::nullopt);
  EXPECT_EQ(GetLog(0).GetStationStatus().legacy_mask_request_count, 1);
  GetLegacyGenerator().clear_pause_reason();
  RunFor(3);
  EXPECT_EQ(GetOwner(id), 2);
}

TEST_F(UpgradeTest, MaskedRequestWaitsForTheRestartOfTheLegacyCoordinator) {
  const std::string id = CommitMaskedRequest({7});
  const Stream& stream = OpenStream(0, id);
  StopLegacyCoordinator(2);
  RunFor(100);
  EXPECT_EQ(stream.pause_reason, "the station is being upgraded");
  EXPECT_EQ(GetOwner(id), std::nullopt);
  StartLegacyCoordinator(2);
  RunFor(3);
  EXPECT_EQ(GetOwner(id), 2);
  EXPECT_EQ(CountStarts(), 0);
}

class StrandedRequestTest : public UpgradeTest, public ::testing::WithParamInterface<bool> {};

// The parameter tells whether the legacy coordinator is upgraded without a drain, or lost for good.
TEST_P(StrandedRequestTest, IsRefusedAndNeverContinuedByAnotherRelease) {
  const std::vector ids = {CommitMaskedRequest({}), CommitMaskedRequest({7})};
  const std::vector streams = {&OpenStream(0, ids[0]), &OpenStream(0, ids[1])};
  RunFor(1);
  GetParam() ? UpgradeCoordinators({2}) : StopLegacyCoordinator(2);
  RunFor(GetParam() ? 1 : 125);
  for (size_t token_count = 0; token_count < 2; ++token_count) {
    EXPECT_EQ(streams[token_count]->outcome, RequestState::kRefused);
    EXPECT_EQ(streams[token_count]->tokens.size(), token_count);
    EXPECT_THAT((*GetRequest(1, ids[token_count]))->outcome_reason, HasSubstr("submit it again"));
  }
  EXPECT_EQ(CountStarts(), 0);
}

INSTANTIATE_TEST_SUITE_P(, StrandedRequestTest, ::testing::Bool());

TEST_F(UpgradeTest, UnreadMaskedRequestDoesNotYield) {
  GetLegacyGenerator().set_impairment_reason(kDrainedReason);
  RunFor(1);
  const std::string id = CommitMaskedRequest({7});
  GetLegacyGenerator().add_prefilling_jobs()->set_request_id(id);
  OpenStream(0, SubmitRequest(0, MakeSpec(3000)));
  RunFor(15);
  EXPECT_EQ(GetLog(0).GetStationStatus().unread_request_count, 1);
  EXPECT_EQ(GetLog(0).GetStationStatus().coordinators[2].owned_request_count, 1);
}

}  // namespace
}  // namespace codedlm::coordinator
