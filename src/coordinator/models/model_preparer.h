#pragma once

#include <functional>
#include <optional>
#include <set>
#include <utility>

#include "base/event_loop.h"
#include "base/task_runner.h"
#include "coordinator/control/state/log_options.h"
#include "coordinator/models/model_exchange.pb.h"
#include "coordinator/models/model_library.h"

namespace codedlm::coordinator {

struct LoadedModel {
  SharedModel model;
  CacheCapacity capacity;
  BlockNamer namer;
  uint32_t data_shard_count = 0;
  // Call it at most once, on the loop. The argument is as in StationHello.
  std::function<Status(bool requests_staging)> start_engine;
};

// Blocks. Fails if the model does not suit this coordinator's configuration.
using ModelLoader = std::function<Result<LoadedModel>(const ModelLocation&)>;

// Brings one model onto this coordinator's disk, and proves that the coordinator can run it.
class ModelPreparer {
 public:
  static constexpr uint64_t kMaxModelBytes = uint64_t{1} << 40;

  ModelPreparer(EventLoop& loop, TaskRunner& disk, const ModelLibrary& library, ModelLoader load);

  // Call periodically. `running_model` is the engine's, or null. A copy deletes all models but that
  // one, `station_digest` and the record's next one. A model that `record` names is copied even if
  // model_directory has it, and each new installation checks its file again.
  void RequireModel(const Digest& digest, const MaintenanceRecord& record,
                    const SharedModel& running_model, const Digest& station_digest);
  // Fails with kConflict unless the fragment continues the required model's copy.
  void AppendFragment(const proto::ModelFragment& fragment, SharedBytes bytes,
                      std::function<void(Status)> on_done);
  // Reports `error`, and prepares the model again after a delay.
  void RecordFailure(const Status& error);

  // Returns once whether the file of the running model was damaged or missing, and is replaced.
  bool TakeRepairFlag() { return std::exchange(is_repaired_, false); }

  const proto::ModelProgress& GetProgress() const { return progress_; }
  // Null unless the state is READY.
  const SharedModel& GetPreparedModel() const { return prepared_model_; }

 private:
  void StartPreparation(const SharedModel& running_model, const std::set<Digest>& kept_digests,
                        bool must_verify);
  void CheckModel(bool is_new_copy);

  EventLoop& loop_;
  TaskRunner& disk_;
  const ModelLibrary& library_;
  ModelLoader load_;
  Digest digest_ = kNoModel;
  bool requires_copy_ = false;
  bool is_repaired_ = false;
  std::optional<uint32_t> installation_count_;  // Of the last record.
  proto::ModelProgress progress_;
  SharedModel prepared_model_;
  bool is_appending_ = false;
  TimePoint failure_time_;
  Duration retry_delay_{};
  std::optional<CallbackGuard> attempt_guard_;
};

}  // namespace codedlm::coordinator
