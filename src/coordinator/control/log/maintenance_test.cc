#include <gmock/gmock.h>

#include "coordinator/control/log/log_fixture.h"

namespace codedlm::coordinator {
namespace {

constexpr Digest kFormerModel{1};
constexpr Digest kNextModel{2};

class MaintenanceTest : public RequestLogTest {
 protected:
  MaintenanceTest() {
    options_.model_digest = kFormerModel;
    options_.refusal_timeout = std::chrono::seconds(5);
    options_.max_drain_time = std::chrono::seconds(40);
    options_.max_maintenance_wait = std::chrono::seconds(60);
    StartStation();
  }

  void SetRecord(const MaintenanceRecord& record) {
    const auto status = AwaitResult<Status>([&](auto on_done) {
      GetLog(0).UpdateMaintenanceRecord([&](auto& stored) { stored = record; }, on_done);
    });
    ASSERT_TRUE(status.IsOk()) << status.GetMessage();
  }

  void StartSwitch() { SetRecord({.model_digest = kNextModel, .is_switching_model = true}); }

  RequestSpec MakeNextModelSpec() {
    RequestSpec spec = MakeSpec(10);
    spec.prompt_model_digest = kNextModel;
    return spec;
  }
};

TEST_F(MaintenanceTest, DelayedSubmissionForTheFormerModelIsNeverCommitted) {
  GetStore(1).holds_commits = true;
  const PendingReply reply = StartSubmission(1, MakeSpec(10));
  RunFor(0.01);
  StartSwitch();
  GetStore(1).holds_commits = false;
  GetStore(1).RunHeldCalls();
  EXPECT_EQ(AwaitReply(reply).GetStatus().GetCode(), StatusCode::kNotFound);
  EXPECT_TRUE(GetLog(0).ListRequests().empty());
}

TEST_F(MaintenanceTest, NoSubmissionIsCommittedWhileASwitchIsAbandoned) {
  StartSwitch();
  GetStore(1).holds_commits = true;
  const PendingReply delayed_reply = StartSubmission(1, MakeNextModelSpec());
  RunFor(0.01);
  SetRecord({.model_digest = kNextModel, .is_switching_model = true, .is_abandoning_switch = true});
  GetStore(1).holds_commits = false;
  GetStore(1).RunHeldCalls();
  RunFor(0.1);
  const PendingReply reply = StartSubmission(2, MakeNextModelSpec());
  RunFor(1);
  EXPECT_TRUE(GetLog(0).ListRequests().empty());
  StartSwitch();
  EXPECT_TRUE(AwaitReply(delayed_reply).IsOk());
  EXPECT_TRUE(AwaitReply(reply).IsOk());
}

TEST_F(MaintenanceTest, UnreadRequestFinishesWhileTheNextModelsRequestWaits) {
  const std::string unread_id = SubmitRequest(0, MakeSpec(3000));
  StartSwitch();
  const RequestSpec spec = MakeNextModelSpec();
  const Stream& stream = OpenStream(1, SubmitRequest(1, spec));
  RunFor(35);
  EXPECT_EQ((*GetRequest(0, unread_id))->state, RequestState::kLengthReached);
  EXPECT_EQ(stream.pause_reason, "the station is changing its model");

  for (uint32_t id = 0; id < 3; ++id) GetLog(id).SetGeneratorModel(kNextModel, {}, {});
  RunFor(1);
  SetRecord({.model_digest = kNextModel});
  ExpectFullAnswer(stream, spec);
}

TEST_F(MaintenanceTest, RequestIsRefusedIfTheSwitchNeverEnds) {
  StartSwitch();
  const Stream& stream = OpenStream(1, SubmitRequest(1, MakeNextModelSpec()));
  RunFor(58);
  EXPECT_FALSE(stream.outcome);
  RunFor(4);
  EXPECT_EQ(stream.outcome, RequestState::kRefused);
}

TEST_F(MaintenanceTest, StationDrainFinishesRunningAnswersAndExpires) {
  const RequestSpec running_spec = MakeSpec(200);
  const Stream& running = OpenStream(0, SubmitRequest(0, running_spec));
  RunFor(0.5);
  SetRecord({.is_drained = true});
  const RequestSpec held_spec = MakeSpec(10);
  const Stream& held = OpenStream(0, SubmitRequest(0, held_spec));
  ExpectFullAnswer(running, running_spec);
  SetPauseReason("the devices restart");
  RunFor(20);
  SetPauseReason("");
  RunFor(10);
  EXPECT_TRUE(held.tokens.empty());
  ExpectFullAnswer(held, held_spec);
}

TEST_F(MaintenanceTest, OnlyTheOwnerAndTheReaderOfAnAnswerAwaitItsTokens) {
  const std::string id = SubmitRequest(0, MakeSpec(2000));
  RunFor(0.5);
  const uint32_t owner_id = *GetLog(0).ListRequests().front().request->owner_id;
  const uint32_t reader_id = (owner_id + 1) % 3;
  const uint32_t other_id = (owner_id + 2) % 3;
  OpenStream(reader_id, id);
  const uint64_t first_count = GetLog(other_id).GetStationStatus().running_token_count;
  RunFor(1);
  const StationStatus status = GetLog(other_id).GetStationStatus();
  EXPECT_GT(status.running_token_count, first_count);
  EXPECT_EQ(status.coordinators[owner_id].awaited_token_count, status.running_token_count);
  EXPECT_EQ(status.coordinators[reader_id].awaited_token_count, status.running_token_count);
  EXPECT_EQ(status.coordinators[other_id].awaited_token_count, 0);
}

TEST_F(MaintenanceTest, RequestOfACancelledSwitchWaitsForItsDevices) {
  StartSwitch();
  const RequestSpec spec = MakeNextModelSpec();
  const Stream& stream = OpenStream(1, SubmitRequest(1, spec));
  SetPauseReason("the devices fetch their shards");
  for (uint32_t id = 0; id < 3; ++id) GetLog(id).SetGeneratorModel(kNextModel, {}, {});
  SetRecord({.model_digest = kFormerModel, .is_switching_model = true});
  RunFor(30);
  EXPECT_EQ(stream.pause_reason, "the station is changing its model");
  SetPauseReason("");
  ExpectFullAnswer(stream, spec);
}

TEST_F(MaintenanceTest, StartedAnswerIsRefusedDuringASwitchIfTheDevicesFail) {
  const Stream& stream = OpenStream(1, SubmitRequest(1, MakeSpec(3000)));
  RunFor(1);
  StartSwitch();
  SetPauseReason("the devices are down");
  RunFor(7);
  EXPECT_EQ(stream.outcome, RequestState::kRefused);
}

TEST_F(MaintenanceTest, LaggingAssignerStartsNoRequestAfterADrain) {
  GetStore(0).holds_commits = true;
  const std::string id = SubmitRequest(1, MakeSpec(1000));
  RunFor(0.2);
  ASSERT_TRUE(AwaitResult<Status>([&](auto on_done) {
                GetLog(1).UpdateMaintenanceRecord([](auto& record) { record.is_drained = true; },
                                                  on_done);
              }).IsOk());
  GetStore(0).holds_commits = false;
  GetStore(0).RunHeldCalls();
  RunFor(3);
  EXPECT_EQ((*GetRequest(1, id))->state, RequestState::kQueued);
}

TEST_F(MaintenanceTest, DrainHoldsAnAnswerWhoseDevicesAreGone) {
  const RequestSpec spec = MakeSpec(300);
  const Stream& stream = OpenStream(1, SubmitRequest(1, spec));
  RunFor(1);
  SetPauseReason("the devices have another protocol");
  SetRecord({.is_drained = true});
  RunFor(20);
  EXPECT_EQ(GetLog(0).GetStationStatus().running_request_count, 0);
  SetPauseReason("");
  ExpectFullAnswer(stream, spec);
}

TEST_F(MaintenanceTest, DrainOfAPausedStationHoldsOnlyTheRequestsThatNoPeerRuns) {
  SetPauseReason("the devices have another protocol");
  for (uint32_t id = 0; id < 3; ++id) GetGenerator(id).status.max_delegation_token_count = 4000;
  RunFor(2);
  const RequestSpec spec = MakeSpec(10);
  const std::string held_id = SubmitRequest(1, spec);
  const std::string delegated_id = SubmitRequest(1, spec);
  const Stream& stream = OpenStream(1, held_id);
  OpenStream(1, delegated_id);
  RunFor(1);
  ASSERT_EQ(GetLog(0).GetStationStatus().running_request_count, 2);
  const std::optional<uint32_t> owner_id = (*GetRequest(1, delegated_id))->owner_id;
  GetGenerator(*owner_id).status.delegated_request_ids = {delegated_id};
  RunFor(1);
  SetRecord({.is_drained = true});
  RunFor(20);
  ASSERT_EQ(GetLog(0).GetStationStatus().held_request_ids, std::vector{held_id});
  EXPECT_EQ(GetLog(0).GetStationStatus().running_request_count, 1);
  EXPECT_EQ((*GetRequest(1, delegated_id))->owner_id, owner_id);
  SetPauseReason("");
  SetRecord({});
  ExpectFullAnswer(stream, spec);
}

TEST_F(MaintenanceTest, RepeatedDrainRestartsItsTimeout) {
  for (const uint32_t drain_count : {1, 2}) {
    SetRecord({.is_drained = true, .drain_count = drain_count});
    GetLog(1).SetCoordinatorDrained(true);
    RunFor(38);
    EXPECT_TRUE(GetLog(1).GetStationStatus().maintenance.is_drained);
    EXPECT_TRUE(GetLog(1).GetStationStatus().is_coordinator_drained);
  }
  RunFor(4);
  EXPECT_FALSE(GetLog(1).GetStationStatus().maintenance.is_drained);
  EXPECT_FALSE(GetLog(1).GetStationStatus().is_coordinator_drained);
}

TEST_F(MaintenanceTest, DrainedCoordinatorHandsOverAndAcceptsNothingUntilTheDrainExpires) {
  for (int index = 0; index < 6; ++index) OpenStream(1, SubmitRequest(1, MakeSpec(1000)));
  RunFor(1);
  ASSERT_EQ(CountJobs()[0], 2);
  GetLog(0).SetCoordinatorDrained(true);
  RunFor(2);
  EXPECT_THAT(CountJobs(), ::testing::ElementsAre(0, 3, 3));
  EXPECT_EQ(AwaitReply(StartSubmission(0, MakeSpec(1))).GetStatus().GetCode(),
            StatusCode::kUnavailable);
  RunFor(40);
  EXPECT_TRUE(AwaitReply(StartSubmission(0, MakeSpec(1))).IsOk());
}

}  // namespace
}  // namespace codedlm::coordinator
