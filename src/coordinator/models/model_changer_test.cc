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

}  // namespace
}  // namespace codedlm::coordinator
