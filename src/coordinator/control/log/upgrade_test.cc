// Stations of mixed versions. Scripted heartbeats stand for a coordinator of an earlier version.

#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "coordinator/control/heartbeats/heartbeat.pb.h"
#include "coordinator/control/log/log_fixture.h"
#include "coordinator/control/state/store_schema.h"
#include "sampling/response_options.h"

namespace codedlm::coordinator {
namespace {

using ::testing::HasSubstr;

constexpr uint32_t kCurrentMaskVersion = sampling::InferenceParameters::kMaskVersion;

// Sends `heartbeat` to the other coordinators, and runs no request.
class FormerCoordinator final : public TransportHandler {
 public:
  FormerCoordinator(EventLoop& loop, std::unique_ptr<Transport> transport)
      : transport_(std::move(transport)), timer_(loop, std::chrono::milliseconds(100), [this] {
          for (uint32_t id = 0; id < 3 && !is_stalled; ++id) {
            if (id != heartbeat.coordinator_id())
              transport_->SendFrame(id, {.header = heartbeat.SerializeAsString()});
          }
        }) {
    transport_->SetHandler(*this);
  }

  void OnConnected(const PeerIdentity&) override {}
  void OnFrame(uint32_t, Frame frame) override {
    proto::Heartbeat received;
    ASSERT_TRUE(received.ParseFromString(frame.header));
    if (received.coordinator_id() > heartbeat.coordinator_id()) return;
    ++(received.can_assign() ? assigner_heartbeat_count : yielding_heartbeat_count);
  }
  void OnDisconnected(uint32_t) override {}

  proto::Heartbeat heartbeat;
  bool is_stalled = false;
  // From coordinators with lower ids, by `can_assign`.
  int assigner_heartbeat_count = 0;
  int yielding_heartbeat_count = 0;

 private:
  std::unique_ptr<Transport> transport_;
  PeriodicTimer timer_;
};

// The parameter is the mask version of the former coordinator.
class UpgradeTest : public RequestLogTest, public ::testing::WithParamInterface<uint32_t> {
 protected:
  UpgradeTest() {
    options_.refusal_timeout = std::chrono::seconds(10);
    options_.max_maintenance_wait = std::chrono::seconds(100);
    StartStation();
  }

  void StartFormerCoordinator(uint32_t id) {
    KillReplica(id);
    former_.emplace(loops_[id],
                    network_.CreateTransport(loops_[id], {"peers", "peers", {.index = id}}));
    proto::Heartbeat& heartbeat = former_->heartbeat;
    heartbeat.set_coordinator_id(id);
    heartbeat.set_heard_mask(7);
    heartbeat.set_model_digest(std::string(ViewText(options_.model_digest)));
    heartbeat.set_can_assign(true);
    heartbeat.set_mask_version(GetParam());
    heartbeat.mutable_capacity()->set_block_count(UINT32_MAX);
    heartbeat.mutable_capacity()->set_session_count(UINT32_MAX);
    heartbeat.mutable_capacity()->set_max_request_token_count(UINT32_MAX);
    RunFor(3);
  }

  void UpgradeFormerCoordinator() {
    const uint32_t id = former_->heartbeat.coordinator_id();
    former_.reset();
    StartReplica(id);
  }

  RequestSpec MakeConstrainedSpec(uint32_t mask_version) {
    RequestSpec spec = MakeSpec(10);
    spec.parameters.grammar = R"({"json":{}})";
    spec.parameters.mask_version = mask_version;
    return spec;
  }

  // As a former coordinator does.
  void CommitPuts(const std::vector<store::Transaction::Put>& puts) {
    const auto position = AwaitResult<Result<store::StorePosition>>(
        [&](auto on_done) { GetStore(1).CommitTransaction({.puts = puts}, on_done); });
    ASSERT_TRUE(position.IsOk());
  }

  // Returns the id of a new request with the former mask and one token.
  std::string CommitStartedAnswer() {
    const RequestRecord request{.id = std::string(32, 'a'),
                                .spec = MakeConstrainedSpec(GetParam()),
                                .model_digest = options_.model_digest,
                                .answer = {7}};
    CommitPuts({EncodeSpec(request), EncodeTokenRecord(request, request.answer, {}, 0, 0)});
    return request.id;
  }

  std::optional<uint32_t> GetOwner(const std::string& id) { return (*GetRequest(1, id))->owner_id; }

  std::optional<FormerCoordinator> former_;
};

// Up to version 0.3.0, a coordinator looks up the idempotency key "key" of "user" only by this id.
std::string DeriveFormerRequestId() {
  const Digest digest =
      Hasher().AddText("keyed").AddInteger(size_t{4}).AddText("user").AddText("key").FinishDigest();
  return FormatHex(ByteView(digest).first(16));
}

TEST_P(UpgradeTest, IdempotencyKeyResolvesToOneRequestAcrossAnUpgrade) {
  const std::string indexed_id = SubmitRequest(0, MakeSpec(5), "before");
  StartFormerCoordinator(2);
  const std::string id = SubmitRequest(0, MakeSpec(5), "key");
  EXPECT_EQ(id, DeriveFormerRequestId()) << "the former coordinator derives this id";
  EXPECT_EQ(SubmitRequest(1, MakeSpec(5), "before"), indexed_id);
  UpgradeFormerCoordinator();
  RunFor(3);
  EXPECT_EQ(SubmitRequest(2, MakeSpec(5), "key"), id);
}

TEST_P(UpgradeTest, KnownIssueAbsentFormerCoordinatorCannotFindAKeyedRequest) {
  StartFormerCoordinator(2);
  former_->is_stalled = true;
  for (const uint32_t upgraded_id : {0, 1}) {
    KillReplica(upgraded_id);
    StartReplica(upgraded_id);
    RunFor(3);
  }
  const std::string id = SubmitRequest(0, MakeSpec(5), "key");
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(id, DeriveFormerRequestId()), "DeriveFormerRequestId");
}

TEST_P(UpgradeTest, RequestThatAFormerCoordinatorCanFindHasTheFormerBodyDigest) {
  RequestSpec spec = MakeSpec(5);
  spec.body_digest = {1};
  spec.former_body_digest = Digest{2};
  const std::string indexed_id = SubmitRequest(0, spec, "before");
  StartFormerCoordinator(2);
  const std::string id = SubmitRequest(0, spec, "key");
  EXPECT_EQ((*GetRequest(1, id))->spec.body_digest, spec.former_body_digest);
  EXPECT_EQ(SubmitRequest(1, spec, "before"), indexed_id);
  UpgradeFormerCoordinator();
  RunFor(3);
  EXPECT_EQ(SubmitRequest(2, spec, "key"), id);
  const auto get_keyed_request = [&](const std::string& key) {
    return AwaitResult<Result<SharedRequest>>(
        [&](auto on_done) { GetLog(2).GetKeyedRequest(spec, key, on_done); });
  };
  EXPECT_EQ((*get_keyed_request("key"))->id, id);
  EXPECT_EQ((*get_keyed_request("before"))->id, indexed_id);
  spec.body_digest = {3};
  EXPECT_EQ(get_keyed_request("before").GetStatus().GetCode(), StatusCode::kConflict);
  EXPECT_EQ(AwaitReply(StartSubmission(2, spec, "before")).GetStatus().GetCode(),
            StatusCode::kConflict);
}

TEST_P(UpgradeTest, KnownIssueKeyFromBeforeAnUpgradeMatchesABodyWithARoundedNumber) {
  StartFormerCoordinator(2);
  RequestSpec spec = MakeSpec(5);
  spec.body_digest = {1};
  spec.former_body_digest = Digest{2};
  SubmitRequest(0, spec, "key");
  UpgradeFormerCoordinator();
  RunFor(3);
  spec.body_digest = {3};
  const StatusCode code = AwaitReply(StartSubmission(0, spec, "key")).GetStatus().GetCode();
  ASSERT_THAT(code, ::testing::AnyOf(StatusCode::kOk, StatusCode::kConflict));
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(code, StatusCode::kConflict), "kConflict");
}

TEST_P(UpgradeTest, RequestWithAFormerMaskStaysOnTheDrainedFormerCoordinator) {
  StartFormerCoordinator(2);
  former_->heartbeat.mutable_generator()->set_impairment_reason(kDrainedReason);
  const std::string id = CommitStartedAnswer();
  RunFor(3);
  EXPECT_EQ(GetOwner(id), 2);
  EXPECT_EQ(CountStarts(), 0);
  EXPECT_EQ(GetLog(0).GetStationStatus().former_mask_request_count, 1);
}

TEST_P(UpgradeTest, NoAnswerStartsOnTheLastFormerCoordinatorIfItCanDecodeTheCurrentMask) {
  StartFormerCoordinator(2);
  std::vector<PendingReply> replies(5);
  for (PendingReply& reply : replies) reply = StartSubmission(1, MakeConstrainedSpec(GetParam()));
  uint32_t max_owned_count = 0;
  for (int step = 0; step < 2000; ++step) {
    RunFor(0.001);
    max_owned_count =
        std::max(max_owned_count, GetLog(0).GetStationStatus().coordinators[2].owned_request_count);
  }
  const bool can_decode = GetParam() > 1;
  EXPECT_EQ(max_owned_count, can_decode ? 0 : 5);
  for (const PendingReply& reply : replies) {
    const SharedRequest request = *AwaitReply(reply);
    EXPECT_EQ(request->IsFinished(), can_decode);
    EXPECT_EQ(request->spec.parameters.mask_version, can_decode ? kCurrentMaskVersion : 1);
  }
}

TEST_P(UpgradeTest, StartedAnswerWaitsForItsVersionAndIsNeverContinuedByAnother) {
  StartFormerCoordinator(2);
  const std::string id = CommitStartedAnswer();
  const Stream& stream = OpenStream(0, id);
  former_->is_stalled = true;
  RunFor(30);
  EXPECT_EQ(GetOwner(id), std::nullopt);
  ASSERT_TRUE(AwaitResult<Status>([&](auto on_done) {
                GetLog(0).UpdateMaintenanceRecord([](auto& record) { record.is_drained = true; },
                                                  on_done);
              }).IsOk());
  EXPECT_EQ(GetLog(0).GetStationStatus().former_mask_request_count, 1);
  former_->is_stalled = false;
  RunFor(2);
  EXPECT_EQ(GetOwner(id), 2);

  UpgradeFormerCoordinator();
  RunFor(5);
  EXPECT_EQ(stream.outcome, RequestState::kRefused);
  EXPECT_THAT((*GetRequest(1, id))->outcome_reason, HasSubstr("upgraded without a drain"));
  EXPECT_EQ(stream.tokens.size(), 1);
  EXPECT_EQ(CountStarts(), 0);
}

TEST_P(UpgradeTest, StartedAnswerIsRefusedIfItsVersionNeverReturns) {
  StartFormerCoordinator(2);
  const std::string id = CommitStartedAnswer();
  const Stream& stream = OpenStream(0, id);
  former_->is_stalled = true;
  RunFor(105);
  EXPECT_EQ(stream.outcome, RequestState::kRefused);
}

// No upgraded coordinator has the rules under which the answer has started.
TEST_P(UpgradeTest, KnownIssueStartedAnswerNeedsACoordinatorOfItsVersion) {
  StartFormerCoordinator(2);
  const Stream& stream = OpenStream(0, CommitStartedAnswer());
  UpgradeFormerCoordinator();
  ASSERT_TRUE(RunUntil([&] { return stream.outcome.has_value(); }));
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(stream.outcome, RequestState::kLengthReached), "outcome");
}

TEST_P(UpgradeTest, UnreadRequestWithAFormerMaskDoesNotYield) {
  StartFormerCoordinator(2);
  former_->heartbeat.mutable_readers();
  former_->heartbeat.mutable_generator()->set_impairment_reason(kDrainedReason);
  RunFor(1);
  const std::string id = CommitStartedAnswer();
  former_->heartbeat.mutable_generator()->add_prefilling_jobs()->set_request_id(id);
  OpenStream(0, SubmitRequest(0, MakeSpec(3000)));
  RunFor(15);
  EXPECT_EQ(GetLog(0).GetStationStatus().unread_request_count, 1);
  EXPECT_EQ(GetLog(0).GetStationStatus().coordinators[2].owned_request_count, 1);
}

TEST_P(UpgradeTest, OwnerRejectsAFormerMaskFromAFormerAssigner) {
  StartFormerCoordinator(0);
  const std::string id = SubmitRequest(1, MakeConstrainedSpec(GetParam()));
  CommitPuts({EncodeAssignment(id, {.owner_id = 1}, {})});
  RunFor(1);
  EXPECT_EQ(CountStarts(), 0);
  EXPECT_EQ(GetLog(2).GetStationStatus().coordinators[1].state, CoordinatorState::kImpaired);
  CommitPuts({EncodeOutcome(id, RequestState::kStopped, "")});
  RunFor(1);
  EXPECT_EQ(GetLog(2).GetStationStatus().coordinators[1].state, CoordinatorState::kReady);
}

TEST_P(UpgradeTest, RequestWithTheCurrentMaskGetsNoPausedOwnerDuringAStall) {
  SetPauseReason("0 of 4 devices are ready");
  const RequestSpec spec = MakeConstrainedSpec(kCurrentMaskVersion);
  const std::string id = SubmitRequest(0, spec);
  const Stream& stream = OpenStream(0, id);
  StartFormerCoordinator(2);
  former_->is_stalled = true;
  RunFor(3);
  EXPECT_EQ(GetOwner(id), std::nullopt);
  former_->is_stalled = false;
  RunFor(30);
  SetPauseReason("");
  ExpectFullAnswer(stream, spec);
}

TEST_P(UpgradeTest, RequestThatAFormerCoordinatorWouldServeDifferentlyIsNotAcknowledged) {
  std::vector<RequestSpec> specs(2, MakeSpec(10));
  specs[0].parameters.searches_leading_whitespace = true;
  specs[1].api_options = sampling::EncodeResponseOptions({.holds_tool_calls = true});
  StartFormerCoordinator(2);
  for (const RequestSpec& spec : specs)
    EXPECT_EQ(AwaitReply(StartSubmission(0, spec)).GetStatus().GetCode(), StatusCode::kUnavailable);
  UpgradeFormerCoordinator();
  RunFor(3);
  for (const RequestSpec& spec : specs) EXPECT_TRUE(AwaitReply(StartSubmission(0, spec)).IsOk());
}

// Versions up to 0.3.0 assign if they hear another voter, and none with a lower id has can_assign.
TEST_P(UpgradeTest, LastFormerVoterNeverBecomesTheAssigner) {
  StartFormerCoordinator(2);
  former_->assigner_heartbeat_count = former_->yielding_heartbeat_count = 0;
  KillReplica(0);
  KillReplica(1);
  StartReplica(1);  // It cannot assign before it has listened and has read the store.
  RunFor(5);
  EXPECT_GT(former_->assigner_heartbeat_count, 0);
  EXPECT_EQ(former_->yielding_heartbeat_count, 0);
}

TEST_P(UpgradeTest, FormerMajorityAssignsIfTheUpgradedCoordinatorCannot) {
  StartFormerCoordinator(1);
  KillReplica(0);
  KillReplica(2);
  former_->yielding_heartbeat_count = 0;
  StartReplica(0);
  RunFor(1);
  EXPECT_GT(former_->yielding_heartbeat_count, 0);
}

INSTANTIATE_TEST_SUITE_P(, UpgradeTest, ::testing::Range(1U, kCurrentMaskVersion));

class UpgradeFromFirstMaskTest : public UpgradeTest {};

TEST_P(UpgradeFromFirstMaskTest, RequestThatACoordinatorCannotDecodeIsNotAcknowledged) {
  RequestSpec reasoning_spec = MakeSpec(10);
  reasoning_spec.parameters.reasoning_start = text::ReasoningStart::kInPrompt;
  const std::string id = SubmitRequest(0, reasoning_spec, "key");
  StartFormerCoordinator(1);
  for (const bool is_stalled : {false, true}) {
    former_->is_stalled = is_stalled;
    RunFor(3);
    for (const RequestSpec& spec : {reasoning_spec, MakeConstrainedSpec(kCurrentMaskVersion)}) {
      const Status status = AwaitReply(StartSubmission(0, spec)).GetStatus();
      EXPECT_EQ(status.GetCode(), StatusCode::kUnavailable);
      EXPECT_THAT(status.GetMessage(), HasSubstr("coordinator 1 is upgraded"));
    }
  }
  EXPECT_EQ(SubmitRequest(0, reasoning_spec, "key"), id);
  EXPECT_TRUE(AwaitReply(StartSubmission(0, MakeSpec(1))).IsOk());
  RunFor(10);  // A coordinator that stays down does not block such requests.
  ExpectFullAnswer(OpenStream(0, SubmitRequest(0, reasoning_spec)), reasoning_spec);
}

TEST_P(UpgradeFromFirstMaskTest, VoterThatWasNeverHeardDoesNotCountAsUpgraded) {
  StartFormerCoordinator(2);
  const auto former_voter = store_->CreateClient(loops_[2]);
  KillReplica(1);
  KillReplica(0);
  StartReplica(0);
  RunFor(5);
  const Status status =
      AwaitReply(StartSubmission(0, MakeConstrainedSpec(kCurrentMaskVersion))).GetStatus();
  EXPECT_THAT(status.GetMessage(), HasSubstr("coordinator 2 is upgraded"));
}

TEST_P(UpgradeFromFirstMaskTest, RequestWaitsForTheDevicesBesideTheLastFormerVoterAndAReadyPeer) {
  StartFormerCoordinator(2);
  const auto former_voter = store_->CreateClient(loops_[2]);
  SetPauseReason("0 of 4 devices are ready");
  for (const uint32_t id : {0, 1}) GetGenerator(id).status.max_delegation_token_count = 4000;
  RunFor(3);
  ASSERT_EQ(GetLog(0).GetStationStatus().coordinators[0].state, CoordinatorState::kPaused);
  std::vector<RequestSpec> specs = {MakeConstrainedSpec(kCurrentMaskVersion), MakeSpec(10)};
  specs[1].parameters.reasoning_start = text::ReasoningStart::kInPrompt;
  std::vector<const Stream*> streams;
  for (const RequestSpec& spec : specs) {
    const Result<SharedRequest> request = AwaitReply(StartSubmission(1, spec));
    ASSERT_TRUE(request.IsOk()) << request.GetStatus().GetMessage();
    streams.push_back(&OpenStream(1, (*request)->id));
  }
  RunFor(30);
  KillReplica(0);
  RunFor(15);
  StartReplica(0);
  SetPauseReason("0 of 4 devices are ready");
  RunFor(3);
  EXPECT_EQ(CountStarts(), 0);
  SetPauseReason("");
  for (size_t index = 0; index < specs.size(); ++index)
    ExpectFullAnswer(*streams[index], specs[index]);
}

TEST_P(UpgradeFromFirstMaskTest, RequestWithoutATokenWaitsForTheUpgradeAndGetsTheCurrentMask) {
  StartFormerCoordinator(2);
  const RequestSpec spec = MakeConstrainedSpec(GetParam());
  const std::string id = SubmitRequest(0, spec);
  const Stream& stream = OpenStream(0, id);
  former_->heartbeat.mutable_generator()->set_pause_reason("0 of 4 devices are ready");
  RunFor(30);
  EXPECT_EQ(stream.pause_reason, "the station is being upgraded");
  EXPECT_EQ(GetOwner(id), std::nullopt);
  EXPECT_EQ(GetLog(0).GetStationStatus().former_mask_request_count, 0);
  EXPECT_EQ(GetLog(0).GetStationStatus().held_request_ids, std::vector{id});

  UpgradeFormerCoordinator();
  ExpectFullAnswer(stream, spec);
  EXPECT_EQ((*GetRequest(1, id))->spec.parameters.mask_version, kCurrentMaskVersion);
  EXPECT_THAT((*GetRequest(1, id))->spec.parameters.grammar, HasSubstr(R"("content":"json")"));
}

INSTANTIATE_TEST_SUITE_P(, UpgradeFromFirstMaskTest, ::testing::Values(1U));

}  // namespace
}  // namespace codedlm::coordinator
