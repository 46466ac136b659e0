#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "coordinator/control/audit/audit_fixture.h"

namespace codedlm::coordinator {
namespace {

using ::testing::HasSubstr;
using ::testing::IsEmpty;

class WithheldAnswerTest : public AuditorTest {
 protected:
  void SetUp() override {
    StartAuditingStation(station::AuditMode::kRequired);
    SetEnginesStuck(true);
  }

  void SetEnginesStuck(bool is_stuck) {
    for (FakeEngine& engine : engines_) engine.is_stuck = is_stuck;
  }

  // Returns the stream of a request that has its last token, and waits for its audit.
  Stream& WithholdAnswer(const RequestSpec& spec) {
    id_ = SubmitRequest(0, spec);
    Stream& stream = OpenStream(2, id_);
    EXPECT_TRUE(
        RunUntil([&] { return GetLog(2).GetState().FindRequest(id_)->record->IsFinished(); }));
    return stream;
  }

  void UpdateMaintenance(const MaintenanceControl::RecordUpdate& update) {
    ASSERT_TRUE(AwaitResult<Status>([&](auto on_done) {
                  GetLog(0).UpdateMaintenanceRecord(update, on_done);
                }).IsOk());
  }

  std::string id_;
};

TEST_F(WithheldAnswerTest, IsListedAsActiveAndRetainedFromItsRelease) {
  const Stream& stream = WithholdAnswer(MakeSpec(5));
  RunFor(30);
  const StationStatus status = GetLog(2).GetStationStatus();
  EXPECT_EQ(status.running_request_count, 1);
  EXPECT_EQ(status.retained_request_count, 0);
  EXPECT_FALSE(GetLog(2).ListRequests().at(0).is_unread);
  const TimePoint release_time = scheduler_.GetTime();
  SetEnginesStuck(false);
  ASSERT_TRUE(RunUntil([&] { return stream.outcome.has_value(); }));
  EXPECT_EQ(GetLog(2).GetStationStatus().running_request_count, 0);
  EXPECT_EQ(GetLog(2).GetStationStatus().retained_request_count, 1);
  EXPECT_GE(GetLog(2).GetState().FindRequest(id_)->finish_time, release_time);
}

TEST_F(WithheldAnswerTest, DrainsCountTheReplayedTokensAsProgress) {
  const Stream& stream = WithholdAnswer(MakeSpec(5));
  UpdateMaintenance([](MaintenanceRecord& record) { record.is_drained = true; });
  for (const uint32_t token_count : {64, 128}) {
    GetGenerator(1).status.replayed_token_count = token_count;
    RunFor(1);
    const StationStatus status = GetLog(0).GetStationStatus();
    EXPECT_EQ(status.running_token_count, token_count);
    EXPECT_EQ(status.coordinators[2].awaited_token_count, token_count);
    EXPECT_EQ(status.coordinators[1].awaited_token_count, 0);
  }
  SetEnginesStuck(false);
  ASSERT_TRUE(RunUntil([&] { return stream.outcome.has_value(); }));
  EXPECT_EQ(GetLog(2).GetStationStatus().running_token_count, 0) << "no request awaits an audit";
}

TEST_F(WithheldAnswerTest, RevocationCancelsItBeforeTheCommandSucceeds) {
  ASSERT_TRUE(AwaitResult<Status>([&](auto on_done) {
                GetLog(0).CommitCommand({"key"}, MakeKeyAddition(1), on_done);
              }).IsOk());
  const Stream& stream = WithholdAnswer(MakeSpec(5));
  ASSERT_TRUE(AwaitResult<Status>([&](auto on_done) {
                GetLog(1).RevokeApiKey("user", {"key"}, on_done);
              }).IsOk());
  EXPECT_EQ(GetLog(1).GetStationStatus().running_request_count, 0);
  SetEnginesStuck(false);
  RunFor(5);
  EXPECT_EQ(stream.outcome, RequestState::kCancelled);
  EXPECT_THAT(stream.tokens, IsEmpty());
  EXPECT_EQ(ReadRecord(id_).outcome_reason, kRevocationReason);
}

TEST_F(WithheldAnswerTest, AssignerCancelsItWhenItsConnectionIsGone) {
  RequestSpec spec = MakeSpec(5);
  spec.is_bound_to_connection = true;
  WithholdAnswer(spec).subscription.reset();
  RunFor(15);
  EXPECT_EQ(ReadRecord(id_).state, RequestState::kCancelled);
}

TEST_F(WithheldAnswerTest, ClockStopsDuringADrainOfAPausedStation) {
  const RequestSpec spec = MakeSpec(5);
  const Stream& stream = WithholdAnswer(spec);
  UpdateMaintenance([](MaintenanceRecord& record) { record.is_drained = true; });
  SetPauseReason("too few devices");
  RunFor(200);
  EXPECT_THAT(stream.pause_reason, HasSubstr("drained"));
  SetPauseReason("");
  SetEnginesStuck(false);
  ExpectFullAnswer(stream, spec);
}

TEST_F(WithheldAnswerTest, PauseIsReportedAndEndsInARefusal) {
  const Stream& stream = WithholdAnswer(MakeSpec(500));
  SetPauseReason("too few devices");
  RunFor(10);
  EXPECT_EQ(stream.pause_reason, "too few devices");
  RunFor(55);
  EXPECT_EQ(stream.outcome, RequestState::kRefused);
}

TEST_F(WithheldAnswerTest, RepeatedShortPausesAreAPauseOfTheStationAndEndInARefusal) {
  const Stream& stream = OpenStream(2, SubmitRequest(0, MakeSpec(500)));
  for (int count = 0; count < 13; ++count) {
    EXPECT_EQ(stream.outcome, std::nullopt) << count;
    SetPauseReason("too few devices");
    RunFor(1);
    SetPauseReason("");
    RunFor(3.5);
    if (count < 2) continue;
    EXPECT_THAT(GetLog(2).GetStationStatus().pause_reason, HasSubstr("has advanced")) << count;
  }
  RunFor(3);
  EXPECT_EQ(stream.outcome, RequestState::kRefused);
}

TEST_F(WithheldAnswerTest, LongAuditWithTwoStableAuditorsIsNoPause) {
  const RequestSpec spec = MakeSpec(500);
  const Stream& stream = WithholdAnswer(spec);
  SetPauseReason("too few devices");
  RunFor(4);
  SetPauseReason("");
  GetGenerator(1).status.pause_reason = "too few devices";
  RunFor(11);
  for (int count = 0; count < 20; ++count) {
    EXPECT_EQ(GetLog(2).GetStationStatus().pause_reason, "") << count;
    RunFor(5);
  }
  SetEnginesStuck(false);
  ExpectFullAnswer(stream, spec);
}

TEST_F(WithheldAnswerTest, OutagesDoNotAddUpAcrossPeriodsWithStableAuditors) {
  const RequestSpec spec = MakeSpec(500);
  const Stream& stream = WithholdAnswer(spec);
  for (int count = 0; count < 6; ++count) {
    SetPauseReason("too few devices");
    RunFor(4);
    SetPauseReason("");
    RunFor(15);
  }
  SetEnginesStuck(false);
  ExpectFullAnswer(stream, spec);
}

TEST_F(WithheldAnswerTest, OutagesDoNotAddUpWhileOtherAuditsAdvance) {
  const RequestSpec spec = MakeSpec(5);
  const Stream& stream = WithholdAnswer(spec);
  for (FakeEngine& engine : engines_) engine.waiting_id = id_;
  SetEnginesStuck(false);
  for (int count = 0; count < 10; ++count) {
    SetPauseReason("too few devices");
    RunFor(2);
    SetPauseReason("");
    SubmitRequest(0, MakeSpec(5, "other"));
    RunFor(7);
  }
  for (FakeEngine& engine : engines_) engine.waiting_id.clear();
  ExpectFullAnswer(stream, spec);
}

TEST_F(WithheldAnswerTest, KnownIssueAuditThatOutagesKeepDiscardingHasNoOutcome) {
  const Stream& stream = WithholdAnswer(MakeSpec(5));
  for (FakeEngine& engine : engines_) engine.waiting_id = id_;
  SetEnginesStuck(false);
  for (int count = 0; count < 40; ++count) {
    SetPauseReason("too few devices");
    RunFor(4.5);
    SetPauseReason("");
    SubmitRequest(0, MakeSpec(5, "other"));
    RunFor(5);
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(stream.outcome, RequestState::kRefused), "stream.outcome");
}

TEST_F(WithheldAnswerTest, TimeBehindOtherAuditsIsNoStall) {
  const RequestSpec spec = MakeSpec(5);
  const Stream& stream = WithholdAnswer(spec);
  for (FakeEngine& engine : engines_) engine.waiting_id = id_;
  SetEnginesStuck(false);
  for (int count = 0; count < 10; ++count) {
    SubmitRequest(0, MakeSpec(5, "other"));
    RunFor(20);
  }
  for (FakeEngine& engine : engines_) engine.waiting_id.clear();
  ExpectFullAnswer(stream, spec);
}

TEST_F(WithheldAnswerTest, ModelChangeWaitsForItsAuditBesideHeldRequests) {
  RequestSpec spec = MakeSpec(5);
  const Stream& stream = WithholdAnswer(spec);
  RequestSpec flex_spec = MakeSpec(5);
  flex_spec.is_background = true;
  const Stream& flex_stream = WithholdAnswer(flex_spec);
  RequestSpec held_spec = MakeSpec(5);
  held_spec.prompt_model_digest = Digest{7};
  UpdateMaintenance([](MaintenanceRecord& record) {
    record.model_digest = Digest{7};
    record.is_switching_model = true;
  });
  OpenStream(2, SubmitRequest(0, held_spec));
  RunFor(5);
  SetEnginesStuck(false);
  ExpectFullAnswer(stream, spec);
  ExpectFullAnswer(flex_stream, flex_spec);
}

}  // namespace
}  // namespace codedlm::coordinator
