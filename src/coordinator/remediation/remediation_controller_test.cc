#include "coordinator/remediation/remediation_controller.h"

#include <gmock/gmock.h>

#include "coordinator/control/log/upgrade_fixture.h"
#include "coordinator/control/state/audit_schema.h"
#include "coordinator/remediation/spare_mutations.h"

namespace codedlm::coordinator {
namespace {

using namespace std::chrono_literals;

class RemediationControllerTest : public UpgradeFixture {
 protected:
  void StartControllers() {
    const std::vector<uint32_t> ids = {0, 1, 2};
    options_.refusal_timeout = 20s;
    UpgradeCoordinators(ids);
    for (const uint32_t id : ids) StartController(id);
  }

  void StartController(uint32_t id) {
    GetGenerator(id).status.shard_count = 1;
    controllers_[id] = std::make_unique<RemediationController>(
        RemediationController::Options{
            .code = *coding::Code::Create(kTestDeviceCount, 2, 1),
            .board_failure_timeout = board_failure_timeout_,
            .refusal_timeout = options_.refusal_timeout,
            .get_code_limits =
                [] {
                  return CodeLimits{1, 1};
                },
            .get_engine_data_shard_count = [this] { return engine_count_; },
            .plan_takeover = [](const SpareRecord& spare, NodeKey node)
                -> Result<std::vector<AdmissionRecord>> { return MakeApprovals(spare, node); }},
        loops_[id], GetLog(id));
  }

  static std::vector<AdmissionRecord> MakeApprovals(const SpareRecord& spare, NodeKey node) {
    return {{.is_coordinator = node.is_coordinator,
             .node_id = node.id,
             .generation = 1,
             .key_fingerprint = spare.key_fingerprint}};
  }

  void KillDevices(uint32_t count) {
    for (const auto& [id, controller] : controllers_)
      std::fill_n(GetGenerator(id).status.devices.begin(), count, DeviceReport());
  }

  // The first `device_count` devices load `shard_count` of their 100 shards, one per second.
  void LoadShards(uint32_t device_count, uint32_t shard_count) {
    for (uint32_t loaded_count = 0; loaded_count <= shard_count; ++loaded_count) {
      for (const auto& [id, controller] : controllers_) {
        GeneratorStatus& status = GetGenerator(id).status;
        status.shard_count = 100;
        status.devices.assign(kTestDeviceCount, {.state = DeviceState::kRebuilding});
        for (uint32_t slot = 0; slot < device_count; ++slot)
          status.devices[slot].loaded_shard_count = loaded_count;
      }
      RunFor(1);
    }
  }

  Status Commit(Mutation mutation) {
    return AwaitResult<Status>(
        [&](auto on_done) { GetLog(0).CommitCommand({"test"}, mutation, on_done); });
  }

  MaintenanceRecord GetRecord() { return *GetLog(0).GetMaintenanceRecord(); }

  Duration board_failure_timeout_ = 10s;
  uint32_t engine_count_ = 2;
  std::map<uint32_t, std::unique_ptr<RemediationController>> controllers_;
};

TEST_F(RemediationControllerTest, RequestWaitsForAReencodingBeyondTheRefusalTimeout) {
  StartControllers();
  const RequestSpec spec = MakeSpec(100);
  const Stream& stream = OpenStream(0, SubmitRequest(0, spec));
  KillDevices(2);
  SetPauseReason("too few devices");
  RunFor(300);
  EXPECT_EQ(stream.outcome, std::nullopt);
  EXPECT_EQ(stream.pause_reason, kReencodingReason);
  EXPECT_EQ(GetRecord().code_changes.size(), 1);

  engine_count_ = 1;
  SetPauseReason("");
  ExpectFullAnswer(stream, spec);
  EXPECT_TRUE(RunUntil([&] { return !GetRecord().is_reencoding; }));
}

// The timeouts have the ratio of their defaults.
TEST_F(RemediationControllerTest, RequestWaitsForAReencodingThatStartsAfterTheRefusalTimeout) {
  board_failure_timeout_ = 100s;
  StartControllers();
  const RequestSpec spec = MakeSpec(100);
  const Stream& stream = OpenStream(0, SubmitRequest(0, spec));
  KillDevices(2);
  SetPauseReason("too few devices");
  RunFor(105);
  ASSERT_TRUE(GetRecord().is_reencoding);
  engine_count_ = 1;
  SetPauseReason("");
  ExpectFullAnswer(stream, spec);
}

TEST_F(RemediationControllerTest, RequestWaitsWhileAQuorumOfDevicesLoadsItsShards) {
  StartControllers();
  const RequestSpec spec = MakeSpec(100);
  const Stream& stream = OpenStream(0, SubmitRequest(0, spec));
  SetPauseReason("0 of 4 devices are ready");
  LoadShards(3, 100);
  SetPauseReason("");
  ExpectFullAnswer(stream, spec);
}

TEST_F(RemediationControllerTest, RequestIsRefusedIfTooFewDevicesLoadShardsOrTheLoadingStops) {
  StartControllers();
  SetPauseReason("0 of 4 devices are ready");
  const Stream& first_stream = OpenStream(0, SubmitRequest(0, MakeSpec(100)));
  LoadShards(2, 22);
  EXPECT_EQ(first_stream.outcome, RequestState::kRefused);
  const Stream& second_stream = OpenStream(0, SubmitRequest(0, MakeSpec(100)));
  LoadShards(4, 5);
  RunFor(42);
  EXPECT_EQ(second_stream.outcome, RequestState::kRefused);
}

TEST_F(RemediationControllerTest, CoordinatorInQuarantineDoesNotEndAReencoding) {
  StartControllers();
  const auto quarantine = [](const StationState& state,
                             store::Transaction& transaction) -> std::optional<Status> {
    if (state.IsQuarantined(2)) return Status();
    transaction.puts.push_back(EncodeAuditLedger({.standings = {{2, {1, "a test"}}}}));
    return std::nullopt;
  };
  ASSERT_TRUE(Commit({.subject = kAuditLedgerKey, .plan = quarantine}).IsOk());
  KillDevices(2);
  SetPauseReason("too few devices");
  ASSERT_TRUE(RunUntil([&] { return GetRecord().is_reencoding; }));
  engine_count_ = 1;
  RunFor(60);
  EXPECT_TRUE(GetRecord().is_reencoding);
  SetPauseReason("");
  EXPECT_TRUE(RunUntil([&] { return !GetRecord().is_reencoding; }));
}

TEST_F(RemediationControllerTest, CoordinatorThatLoadsLastAcknowledgesRequests) {
  StartControllers();
  KillDevices(2);
  ASSERT_TRUE(RunUntil([&] { return GetRecord().is_reencoding; }));
  GetGenerator(1).status.pause_reason = "loading";
  GetLog(1).SetGeneratorModel(kNoModel, {}, {});
  engine_count_ = 1;
  RunFor(10);
  RequestSpec spec = MakeSpec(10);
  spec.prompt_model_digest = options_.model_digest;
  ExpectFullAnswer(OpenStream(1, SubmitRequest(1, spec)), spec);
}

TEST_F(RemediationControllerTest, CoordinatorThatNeverLoadsDoesNotProlongAReencoding) {
  StartControllers();
  KillDevices(2);
  ASSERT_TRUE(RunUntil([&] { return GetRecord().is_reencoding; }));
  GetGenerator(1).status.pause_reason = "loading";
  GetLog(1).SetGeneratorModel(kNoModel, {}, {});
  engine_count_ = 1;
  RunFor(120);
  EXPECT_FALSE(GetRecord().is_reencoding);
}

TEST_F(RemediationControllerTest, RequestIsRefusedIfTheNewCodeLosesItsQuorumToo) {
  StartControllers();
  KillDevices(2);
  SetPauseReason("too few devices");
  ASSERT_TRUE(RunUntil([&] { return GetRecord().is_reencoding; }));
  const Stream& stream = OpenStream(0, SubmitRequest(0, MakeSpec(100)));
  KillDevices(3);
  RunFor(45);
  EXPECT_EQ(stream.outcome, RequestState::kRefused);
}

TEST_F(RemediationControllerTest, CoordinatorThatWakesWithOutdatedReportsRaisesNoK) {
  StartControllers();
  RunFor(100);
  loops_[2].PauseTasks();
  for (const uint32_t id : {0, 1})
    std::fill_n(GetGenerator(id).status.devices.begin(), 2, DeviceReport());
  ASSERT_TRUE(RunUntil([&] { return GetRecord().is_reencoding; }));
  loops_[2].ResumeTasks();
  RunFor(10);
  EXPECT_EQ(GetRecord().code_changes.size(), 1);
}

TEST_F(RemediationControllerTest, OneSpareTakesOverOneSlot) {
  StartControllers();
  ASSERT_TRUE(Commit(MakeSpareUpdate({"serial", "key"})).IsOk());
  KillDevices(2);
  RunFor(30);
  ASSERT_EQ(GetLog(1).GetAdmissions().size(), 1);
  EXPECT_TRUE(GetLog(1).GetAdmissions()[0].is_automatic);
  EXPECT_EQ(GetGenerator(1).slots[0].approved_key_fingerprint, "key");
  EXPECT_THAT(GetLog(1).GetStationStatus().spares, ::testing::IsEmpty());
}

TEST_F(RemediationControllerTest, WithdrawnOrUnsecuredSpareTakesOverNoNode) {
  StartControllers();
  SpareRecord spare{"serial", "key"};
  ASSERT_TRUE(Commit(MakeSpareUpdate(spare)).IsOk());
  EXPECT_EQ(Commit(MakeSpareTakeover(MakeApprovals(spare, {true, 2}), {})).GetCode(),
            StatusCode::kConflict);
  spare.is_withdrawn = true;
  ASSERT_TRUE(Commit(MakeSpareUpdate(spare)).IsOk());
  EXPECT_EQ(Commit(MakeSpareTakeover(MakeApprovals(spare, {false, 2}), {})).GetCode(),
            StatusCode::kConflict);
}

}  // namespace
}  // namespace codedlm::coordinator
