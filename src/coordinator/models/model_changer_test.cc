#include "coordinator/models/model_changer.h"

#include "base/file.h"
#include "base/temporary_directory.h"
#include "coordinator/control/log/log_fixture.h"
#include "model/model_file.h"
#include "testing/fakes/simulated_task_runner.h"

namespace codedlm::coordinator {
namespace {

class ModelChangerTest : public RequestLogTest {};

// The control loop starts only after StartCurrentModel, so no heartbeat leaves during that call.
TEST_F(ModelChangerTest, SlowDerivationOfTheWeightKeysContinuesBesideTheControlLoop) {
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
                        .set_model_confirmed = [](bool) {},
                        .max_start_wait = std::chrono::milliseconds(1)},
                       loops_[0], disk, *transport, GetLog(0));
  Status start_error;
  ASSERT_TRUE(changer.StartCurrentModel([&](const Status& error) { start_error = error; }).IsOk());
  EXPECT_FALSE(has_derived_keys);
  EXPECT_TRUE(changer.CanStartStillFail());
  ASSERT_TRUE(RunUntil([&] { return !start_error.IsOk(); }));
  EXPECT_TRUE(has_derived_keys);
  EXPECT_EQ(start_error.GetMessage(), "the test has no engine");
}

}  // namespace
}  // namespace codedlm::coordinator
