#include "coordinator/models/model_changer.h"

#include <gtest/gtest-spi.h>

#include "base/file.h"
#include "base/temporary_directory.h"
#include "coordinator/control/log/log_fixture.h"
#include "model/model_file.h"
#include "testing/fakes/simulated_task_runner.h"

namespace codedlm::coordinator {
namespace {

class ModelChangerTest : public RequestLogTest {};

// The control loop starts only after StartCurrentModel, so no heartbeat leaves during that call.
// journal/bugs/key-derivation-stops-heartbeats.md
TEST_F(ModelChangerTest, KnownIssueStartWithoutAWeightKeyFileDerivesTheKeysOnTheControlThread) {
  StartStation();
  const TemporaryDirectory directory;
  ASSERT_TRUE(WriteFileAtomically(directory.GetPath() / model::kModelFileName, {}).IsOk());
  bool has_derived_keys = false;
  const auto load_model = [&](const ModelLocation& location, uint32_t) -> Result<LoadedModel> {
    has_derived_keys = !std::filesystem::exists(location.GetWeightKeyPath());
    return Status(StatusCode::kUnavailable, "the test has no engine");
  };
  ThreadPool pool(1);
  testing::SimulatedTaskRunner disk(scheduler_, loops_[0], pool, {});
  const auto transport = network_.CreateTransport(loops_[0], {"models", "models", {.index = 0}});
  ModelChanger changer({.library = {directory.GetPath(), directory.GetPath() / "data"},
                        .load_model = load_model,
                        .stop_engine = [] {},
                        .set_model_confirmed = [](bool) {}},
                       loops_[0], disk, *transport, GetLog(0));
  ASSERT_TRUE(changer.StartCurrentModel([](const Status&) {}).IsOk());
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(has_derived_keys), "has_derived_keys");
}

class ModelUndoTest : public RequestLogTest {
 protected:
  void StartSwitch(const Digest& digest) {
    const auto status = AwaitResult<Status>([&](auto on_done) {
      GetLog(1).UpdateMaintenanceRecord(
          [&](auto& record) { record = {.model_digest = digest, .is_switching_model = true}; },
          on_done);
    });
    ASSERT_TRUE(status.IsOk()) << status.GetMessage();
  }

  // Returns the outcome of a request that the cancelled model has acknowledged. With
  // `restarts_coordinator`, coordinator 0 returns with the engine of the restored model.
  std::optional<RequestState> UndoModelChange(bool restarts_coordinator) {
    constexpr Digest kCancelledModel{2};
    StartStation();
    KillReplica(0);
    RunFor(5);
    StartSwitch(kCancelledModel);
    RequestSpec spec = MakeSpec(10);
    spec.prompt_model_digest = kCancelledModel;
    const Stream& stream = OpenStream(1, SubmitRequest(1, spec));
    StartSwitch(options_.model_digest);
    // The other coordinators load the cancelled model for that request.
    for (const uint32_t id : {1, 2}) GetLog(id).SetGeneratorModel(kNoModel, {}, {});
    RunFor(1);

    const TemporaryDirectory directory;
    ThreadPool pool(1);
    testing::SimulatedTaskRunner disk(scheduler_, loops_[1], pool, {});
    const auto transport = network_.CreateTransport(loops_[1], {"models", "models", {.index = 1}});
    const ModelChanger changer({.library = {directory.GetPath(), directory.GetPath() / "data"},
                                .stop_engine = [] {},
                                .set_model_confirmed = [](bool) {}},
                               loops_[1], disk, *transport, GetLog(1));
    if (restarts_coordinator) StartReplica(0);
    RunFor(5);
    for (const uint32_t id : {1, 2}) GetLog(id).SetGeneratorModel(kCancelledModel, {}, {});
    RunUntil([&] { return stream.outcome.has_value(); });
    return stream.outcome;
  }
};

TEST_F(ModelUndoTest, RequestOfTheCancelledModelFinishes) {
  EXPECT_EQ(UndoModelChange(/*restarts_coordinator=*/false), RequestState::kLengthReached);
}

// journal/bugs/returning-coordinator-deadlocks-model-undo.md
TEST_F(ModelUndoTest, KnownIssueReturningCoordinatorCausesARefusalForTheCancelledModel) {
  const std::optional<RequestState> outcome = UndoModelChange(/*restarts_coordinator=*/true);
  ASSERT_TRUE(outcome.has_value());
  EXPECT_NONFATAL_FAILURE(EXPECT_NE(outcome, RequestState::kRefused), "kRefused");
}

}  // namespace
}  // namespace codedlm::coordinator
