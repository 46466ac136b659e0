#pragma once

#include <atomic>
#include <map>
#include <vector>

#include "coordinator/control/log/request_log.h"
#include "coordinator/models/model_exchange.h"
#include "coordinator/remediation/code_switch_gate.h"

namespace codedlm::coordinator {

// Makes this coordinator follow the station's MaintenanceRecord, and advances that record:
//
// 1. Every coordinator prepares next_model_digest.
// 2. Once all live ones have, it becomes model_digest. New requests use it from that revision on.
//    A failure on any coordinator prevents that until the next installation.
// 3. A coordinator replaces its engine when no active request has the engine's model.
//
// A drain can hold step 3. The next model then supersedes model_digest, unless that has a request.
//
// It also replaces the engine if the record has another k, once a CodeSwitchGate permits that.
//
// Each step follows from the store and the disk alone, so it continues after any restart.
class ModelChanger final : public ModelCatalog {
 public:
  struct Options {
    ModelLibrary library;
    uint32_t device_count = 0;      // The configured n.
    uint32_t data_shard_count = 0;  // The configured k.
    // As a ModelLoader, for the given k.
    std::function<Result<LoadedModel>(const ModelLocation&, uint32_t data_shard_count)> load_model;
    std::function<void()> stop_engine;
    // Whether the store permits the devices to hold the engine's model and k. False at first.
    std::function<void(bool)> set_model_confirmed;
    std::string load_options;  // Identifies the configuration for which `load_model` can fail.
  };

  // Becomes the handler of `peers`. `disk` has one worker, which must end before this object.
  ModelChanger(Options options, EventLoop& loop, TaskRunner& disk, Transport& peers,
               RequestLog& log);
  ~ModelChanger() override { options_.stop_engine(); }

  // Starts the engine, if the disk has a model. Blocks; call it before the loop runs.
  // A model that this disk has not loaded with these options may precede an installation. If it is
  // unusable, the error goes to `on_deferred_error` once the store shows that none has followed.
  Status StartCurrentModel(RequestLog::StatusCallback on_deferred_error);
  bool HasDeferredError() const { return report_deferred_error_ != nullptr; }

  SharedModel GetCurrentModel() const override;
  SharedModel FindModel(const Digest& digest) const override;
  Status DescribeMissingModel(const Digest& digest) const override;

  // Returns 0 while there is no engine.
  uint32_t GetEngineDataShardCount() const { return engine_model_ ? engine_data_shard_count_ : 0; }

  ModelPreparer& GetPreparer() { return preparer_; }
  // By coordinator id.
  std::vector<proto::ModelProgress> ListProgress(const StationStatus& status) const;
  // Of the models with retained answers that no connected coordinator but this one can decode.
  size_t CountUnreplicatedModels() const;

 private:
  bool ResolveDeferredError(const MaintenanceRecord& record);
  void RunTick();
  Result<LoadedModel> LoadModel(const ModelLocation& location) const;
  Result<LoadedModel> LoadStoredModel(const Digest& digest) const;
  void FollowCode();
  void FollowModel(const MaintenanceRecord& record);
  Digest GetEngineDigest() const { return engine_model_ ? engine_model_->digest : kNoModel; }
  Digest FindStationDigest(const MaintenanceRecord& record) const;
  bool HasActiveRequest(const Digest& digest) const;
  void UpdateModelConfirmation(const Digest& station_digest);
  bool NeedsStationModel(const MaintenanceRecord& record, const Digest& station_digest) const;
  void AdvanceRecord(const MaintenanceRecord& record);
  void SwitchModel(const Digest& digest);
  void ReplaceEngine(Digest digest);
  Status StartEngine(const Result<LoadedModel>& loaded);
  void RecordInstalledModel(const Digest& digest);
  std::set<Digest> ListUsedDigests() const;
  void DeleteUnusedModels();

  const Options options_;
  EventLoop& loop_;
  TaskRunner& disk_;
  RequestLog& log_;
  std::atomic<uint32_t> data_shard_count_;  // The record's k, which the disk's worker reads.
  uint32_t engine_data_shard_count_ = 0;
  std::optional<CodeSwitchGate> switch_gate_;  // While those two differ.
  bool is_deriving_keys_ = false;
  ModelPreparer preparer_;
  TextBundleReplicator text_bundles_;
  ModelExchange exchange_;
  SharedModel engine_model_;   // Null while there is no engine.
  SharedModel current_model_;  // Differs from engine_model_ between steps 2 and 3.
  std::map<Digest, SharedModel> known_models_;
  Digest recorded_digest_ = kNoModel;  // The last argument of RecordInstalledModel.
  Digest failed_digest_ = kNoModel;    // A station's model that the preparer has failed on.
  bool has_engine_file_ = true;  // False while the preparer checks or repairs the engine's model.
  bool is_updating_record_ = false;
  bool is_replacing_engine_ = false;
  std::function<void()> report_deferred_error_;  // See StartCurrentModel.
  Digest rejected_digest_ = kNoModel;            // That model, if other options have loaded it.
  CallbackGuard guard_;
  PeriodicTimer timer_;
  PeriodicTimer deletion_timer_;
};

}  // namespace codedlm::coordinator
