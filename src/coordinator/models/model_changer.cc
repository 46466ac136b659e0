#include "coordinator/models/model_changer.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "coordinator/models/disk_task.h"
#include "model/model_file.h"

namespace codedlm::coordinator {
namespace {

constexpr Duration kChangerTickInterval = std::chrono::milliseconds(100);
constexpr Duration kDeletionInterval = std::chrono::minutes(10);

bool IsInstallationInState(const MaintenanceRecord& record, const proto::ModelProgress& progress,
                           proto::ModelProgress::State state) {
  return progress.state() == state && progress.installation_count() == record.installation_count &&
         ReadDigest(progress.model_digest()) == record.next_model_digest;
}

// Returns an empty text unless a coordinator has failed to prepare next_model_digest.
std::string FindInstallationError(const MaintenanceRecord& record,
                                  const std::vector<proto::ModelProgress>& progress) {
  for (size_t id = 0; id < progress.size(); ++id) {
    if (IsInstallationInState(record, progress[id], proto::ModelProgress::FAILED)) {
      return fmt::format("coordinator {} cannot use the model: {}", id, progress[id].error());
    }
  }
  return {};
}

// A coordinator that is down or lacks the store copies the model when it returns.
bool IsPreparedEverywhere(const MaintenanceRecord& record, const StationStatus& status,
                          const std::vector<proto::ModelProgress>& progress) {
  size_t prepared_count = 0;
  for (size_t id = 0; id < progress.size(); ++id) {
    const CoordinatorState state = status.coordinators[id].state;
    if (state == CoordinatorState::kUnavailable || state == CoordinatorState::kRecovering) continue;
    if (!IsInstallationInState(record, progress[id], proto::ModelProgress::READY)) return false;
    ++prepared_count;
  }
  return prepared_count > progress.size() / 2;
}

// Whether the switch to model_digest waits for requests of a former model.
bool IsSwitchWaiting(const MaintenanceRecord& record, const StationStatus& status) {
  const auto& counts = status.active_request_counts;
  return record.is_switching_model && counts.size() > counts.count(record.model_digest);
}

// Whether that switch must precede the next one, because its requests would find no engine.
bool MustFinishSwitch(const MaintenanceRecord& record, const StationStatus& status) {
  return (record.is_abandoning_switch || IsSwitchWaiting(record, status)) &&
         status.active_request_counts.contains(record.model_digest);
}

bool CanAnswerWithModel(const Digest& digest, const StationStatus& status) {
  return std::ranges::any_of(status.coordinators, [&](const CoordinatorReport& report) {
    return report.model_digest == digest && report.CanAnswer();
  });
}

MaintenanceRecord PlanNextRecord(const MaintenanceRecord& record, const StationStatus& status,
                                 const std::vector<proto::ModelProgress>& progress) {
  MaintenanceRecord advanced = record;
  if (record.installation_error.empty()) {
    advanced.installation_error = FindInstallationError(record, progress);
  }
  const bool may_advance =
      advanced.installation_error.empty() && !MustFinishSwitch(record, status) &&
      (record.is_abandoning_switch || IsPreparedEverywhere(record, status, progress));
  // No transaction can require that model_digest has no request, so submissions must stop first.
  advanced.is_abandoning_switch =
      may_advance && !record.is_abandoning_switch && IsSwitchWaiting(record, status);
  if (may_advance && !advanced.is_abandoning_switch) {
    advanced.model_digest = std::exchange(advanced.next_model_digest, kNoModel);
    advanced.is_switching_model = true;
  } else if (CanAnswerWithModel(record.model_digest, status)) {
    advanced.is_switching_model = false;
  }
  return advanced;
}

}  // namespace

ModelChanger::ModelChanger(Options options, EventLoop& loop, TaskRunner& disk, Transport& peers,
                           RequestLog& log)
    : options_(std::move(options)),
      loop_(loop),
      disk_(disk),
      log_(log),
      data_shard_count_(options_.data_shard_count),
      preparer_(loop, disk, options_.library, std::bind_front(&ModelChanger::LoadModel, this)),
      text_bundles_(
          loop, peers, disk, options_.library,
          [this](const SharedModel& model) { known_models_.emplace(model->digest, model); }),
      exchange_(loop, peers, disk, options_.library, preparer_, text_bundles_),
      timer_(loop, kChangerTickInterval, [this] { RunTick(); }),
      deletion_timer_(loop, kDeletionInterval, [this] { DeleteUnusedModels(); }) {}

Status ModelChanger::StartCurrentModel(RequestLog::StatusCallback on_deferred_error) {
  if (const std::optional<ModelLocation> location = options_.library.FindCurrentModel()) {
    spdlog::info("loading the model in {}", location->model_directory.string());
    Status status = StartEngine(LoadModel(*location));
    if (status.IsOk()) {
      const Status saved = options_.library.SetLoadedOptions(options_.load_options);
      if (!saved.IsOk()) spdlog::warn("{}", saved.GetMessage());
    } else if (status.GetCode() == StatusCode::kCorruption &&
               options_.library.DeleteModel(*location)) {
      spdlog::error("deleted an installed model: {}", status.GetMessage());
    } else {
      std::error_code error;
      if (std::filesystem::exists(location->GetWeightKeyPath(), error) || error) {
        // With the same options, the cause is the program, and `upgrade` must not see it start.
        const auto file = model::ModelFileReader::Open(location->model_directory);
        if (!file.IsOk() || !options_.library.HasOtherLoadedOptions(options_.load_options))
          return status;
        rejected_digest_ = file->GetDigest();
      }
      spdlog::error("cannot use that model; exiting unless the store names another one: {}",
                    status.GetMessage());
      report_deferred_error_ = std::bind_front(std::move(on_deferred_error), status);
    }
  }
  if (!engine_model_) {
    spdlog::warn("there is no model; waiting for another coordinator or 'codedlm model install'");
  }
  text_bundles_.LoadBundles(GetEngineDigest());
  return {};
}

// The record is read here, and not only at a tick, because it rejects the former model at once.
SharedModel ModelChanger::GetCurrentModel() const {
  const std::optional<MaintenanceRecord> record = log_.GetMaintenanceRecord();
  const SharedModel& prepared = preparer_.GetPreparedModel();
  return record && prepared && prepared->digest == record->model_digest ? prepared : current_model_;
}

SharedModel ModelChanger::FindModel(const Digest& digest) const {
  const SharedModel& prepared = preparer_.GetPreparedModel();
  if (prepared && prepared->digest == digest) return prepared;
  const auto position = known_models_.find(digest);
  return position == known_models_.end() ? nullptr : position->second;
}

Status ModelChanger::DescribeMissingModel(const Digest& digest) const {
  const StationStatus status = log_.GetStationStatus();
  if (!current_model_ || digest == status.maintenance.model_digest ||
      digest == status.maintenance.next_model_digest) {
    return {StatusCode::kUnavailable, "this coordinator is still copying or checking its model"};
  }
  const std::vector<proto::ModelProgress> progress = ListProgress(status);
  for (uint32_t id = 0; id < progress.size(); ++id) {
    // The list is empty until that coordinator is connected and has a model.
    const auto& digests = progress[id].readable_model_digests();
    if (id != status.coordinator_id &&
        (digests.empty() || std::ranges::count(digests, ViewText(digest)) > 0)) {
      return MakeError(StatusCode::kUnavailable,
                       "this coordinator does not have it, but coordinator {} may", id);
    }
  }
  return {StatusCode::kNotFound, "no coordinator has it any longer"};
}

std::vector<proto::ModelProgress> ModelChanger::ListProgress(const StationStatus& status) const {
  std::vector<proto::ModelProgress> progress(status.coordinators.size());
  for (const auto& [id, peer] : exchange_.GetCoordinatorProgress()) progress.at(id) = peer;
  progress.at(status.coordinator_id) = preparer_.GetProgress();
  return progress;
}

size_t ModelChanger::CountUnreplicatedModels() const {
  std::set<Digest> digests;
  for (const auto& [digest, model] : known_models_) {
    if (model != current_model_) digests.insert(digest);
  }
  for (const auto& [id, peer] : exchange_.GetCoordinatorProgress()) {
    for (const std::string& text : peer.readable_model_digests()) {
      digests.erase(ReadDigest(text).value_or(kNoModel));
    }
  }
  if (digests.empty()) return 0;
  return std::ranges::count_if(ListUsedDigests(),
                               [&](const Digest& digest) { return digests.contains(digest); });
}

// Returns whether the error remains.
bool ModelChanger::ResolveDeferredError(const MaintenanceRecord& record) {
  if (record.model_digest != kNoModel && record.model_digest != rejected_digest_) {
    report_deferred_error_ = nullptr;
  }
  if (report_deferred_error_ && log_.CheckStoreAccess().IsOk()) report_deferred_error_();
  return HasDeferredError();
}

Result<LoadedModel> ModelChanger::LoadModel(const ModelLocation& location) const {
  return options_.load_model(location, data_shard_count_);
}

Result<LoadedModel> ModelChanger::LoadStoredModel(const Digest& digest) const {
  const std::optional<ModelLocation> location = options_.library.FindModel(digest);
  if (!location) return MakeError(StatusCode::kNotFound, "its file has been deleted");
  return LoadModel(*location);
}

// A first load saves the weight keys for the new k, while the outdated engine still answers.
void ModelChanger::FollowCode() {
  const StationStatus status = log_.GetStationStatus();
  const bool is_serving = IsServingOutdatedCode(status);
  if (!switch_gate_) {
    switch_gate_.emplace(loop_.GetTime());
    is_deriving_keys_ = is_serving;
    if (is_serving) {
      RunDiskTask(
          disk_, [this, digest = GetEngineDigest()] { return LoadStoredModel(digest).GetStatus(); },
          guard_.WrapCallback([this](const Status&) { is_deriving_keys_ = false; }));
    }
  }
  if (!switch_gate_->MaySwitch(status, loop_.GetTime()) || (is_serving && is_deriving_keys_))
    return;
  spdlog::info("switching to k = {}", data_shard_count_.load());
  ReplaceEngine(GetEngineDigest());
}

void ModelChanger::RunTick() {
  text_bundles_.RunTick(known_models_, exchange_.GetCoordinatorProgress(),
                        [this] { return ListUsedDigests(); });
  const std::optional<MaintenanceRecord> record = log_.GetMaintenanceRecord();
  if (!record || is_replacing_engine_) return;
  if (ResolveDeferredError(*record)) return;
  data_shard_count_ = record->GetDataShardCount(options_.device_count, options_.data_shard_count);
  if (engine_model_ && engine_data_shard_count_ != data_shard_count_) return FollowCode();
  switch_gate_.reset();
  FollowModel(*record);
}

void ModelChanger::FollowModel(const MaintenanceRecord& record) {
  const Digest station_digest = FindStationDigest(record);
  const SharedModel prepared = preparer_.GetPreparedModel();
  UpdateModelConfirmation(station_digest);
  if (prepared && prepared->digest == station_digest) {
    known_models_[station_digest] = current_model_ = prepared;
    if (GetEngineDigest() == station_digest ? preparer_.TakeRepairFlag()
                                            : !HasActiveRequest(GetEngineDigest())) {
      return SwitchModel(station_digest);
    }
    if (record.model_digest == GetEngineDigest()) RecordInstalledModel(station_digest);
  }
  preparer_.RequireModel(
      NeedsStationModel(record, station_digest) ? station_digest : record.next_model_digest, record,
      engine_model_, station_digest);
  const proto::ModelProgress& progress = preparer_.GetProgress();
  const std::optional<Digest> preparer_digest = ReadDigest(progress.model_digest());
  if (preparer_digest == station_digest && progress.state() == proto::ModelProgress::FAILED) {
    failed_digest_ = station_digest;
  }
  if (preparer_digest == GetEngineDigest()) {
    has_engine_file_ = progress.state() == proto::ModelProgress::READY;
  }
  exchange_.RunTick(known_models_, has_engine_file_ ? GetEngineDigest() : kNoModel);
  AdvanceRecord(record);
}

// A mirror that has lost the store may have missed a model change.
void ModelChanger::UpdateModelConfirmation(const Digest& station_digest) {
  if (!log_.CheckStoreAccess().IsOk()) return;
  options_.set_model_confirmed(GetEngineDigest() == station_digest ||
                               HasActiveRequest(GetEngineDigest()));
}

// The station's model goes before the next one, unless it may be lost or damaged, or a drain holds
// the requests that its switch waits for.
bool ModelChanger::NeedsStationModel(const MaintenanceRecord& record,
                                     const Digest& station_digest) const {
  if (record.next_model_digest == kNoModel) return true;
  if (GetEngineDigest() == station_digest) return false;
  if (engine_model_ && current_model_->digest == station_digest)
    return !record.is_drained || !HasActiveRequest(GetEngineDigest());
  bool has_station_source = false;
  bool has_next_source = false;
  for (const auto& [id, peer] : exchange_.GetCoordinatorProgress()) {
    has_station_source |= ReadDigest(peer.engine_model_digest()) == station_digest;
    has_next_source |= IsInstallationInState(record, peer, proto::ModelProgress::READY);
  }
  if (!has_station_source) return HasActiveRequest(station_digest);
  return failed_digest_ != station_digest || !has_next_source;
}

Digest ModelChanger::FindStationDigest(const MaintenanceRecord& record) const {
  if (record.model_digest != kNoModel) return record.model_digest;
  if (engine_model_) return engine_model_->digest;
  for (const CoordinatorReport& report : log_.GetStationStatus().coordinators) {
    if (report.model_digest != kNoModel && report.state != CoordinatorState::kOtherModel &&
        report.state != CoordinatorState::kRecovering) {
      return report.model_digest;
    }
  }
  return current_model_ ? current_model_->digest : kNoModel;
}

bool ModelChanger::HasActiveRequest(const Digest& digest) const {
  return log_.GetStationStatus().active_request_counts.contains(digest);
}

void ModelChanger::AdvanceRecord(const MaintenanceRecord& record) {
  if (is_updating_record_ || (record.next_model_digest == kNoModel && !record.is_switching_model)) {
    return;
  }
  const StationStatus status = log_.GetStationStatus();
  const MaintenanceRecord advanced = PlanNextRecord(record, status, ListProgress(status));
  if (advanced == record) return;
  is_updating_record_ = true;
  log_.UpdateMaintenanceRecord(
      [record, advanced, &log = log_](MaintenanceRecord& latest) {
        // An equal record can follow a submission, which the counts then have.
        if (latest == record && (advanced.model_digest == record.model_digest ||
                                 !MustFinishSwitch(latest, log.GetStationStatus())))
          latest = advanced;
      },
      guard_.WrapCallback([this](const Status&) { is_updating_record_ = false; }));
}

void ModelChanger::SwitchModel(const Digest& digest) {
  spdlog::info("switching to model {}", FormatModelFingerprint(digest));
  preparer_.TakeRepairFlag();
  RecordInstalledModel(digest);
  ReplaceEngine(digest);
}

// Two engines would not fit in memory, so the former one ends before the next model is loaded.
void ModelChanger::ReplaceEngine(Digest digest) {
  is_replacing_engine_ = true;
  engine_model_.reset();
  options_.stop_engine();
  options_.set_model_confirmed(false);  // The record can change while the model is loading.
  log_.SetGeneratorModel(kNoModel, {}, {});
  const auto load_model = [this, digest] { return LoadStoredModel(digest); };
  RunDiskTask(disk_, load_model, guard_.WrapCallback([this](const Result<LoadedModel>& loaded) {
    is_replacing_engine_ = false;
    if (const Status status = StartEngine(loaded); !status.IsOk()) preparer_.RecordFailure(status);
  }));
}

Status ModelChanger::StartEngine(const Result<LoadedModel>& loaded) {
  CODEDLM_RETURN_IF_ERROR(loaded.GetStatus());
  const MaintenanceRecord record = log_.GetMaintenanceRecord().value_or(MaintenanceRecord());
  CODEDLM_RETURN_IF_ERROR(loaded->start_engine(record.is_reencoding));
  log_.SetGeneratorModel(loaded->model->digest, loaded->capacity, loaded->namer);
  has_engine_file_ = true;
  engine_data_shard_count_ = loaded->data_shard_count;
  known_models_[loaded->model->digest] = engine_model_ = current_model_ = loaded->model;
  return {};
}

// The file is not needed before the next start, so a failure does not stop a switch.
void ModelChanger::RecordInstalledModel(const Digest& digest) {
  if (std::exchange(recorded_digest_, digest) == digest) return;
  RunDiskTask(
      disk_, [this, digest] { return options_.library.SetCurrentModel(digest); },
      [](const Status& status) {
        if (!status.IsOk()) spdlog::warn("cannot record the model change: {}", status.GetMessage());
      });
}

std::set<Digest> ModelChanger::ListUsedDigests() const {
  std::set<Digest> digests;
  for (const SharedModel& model : {engine_model_, current_model_}) {
    if (model) digests.insert(model->digest);
  }
  for (const ListedRequest& listed : log_.ListRequests())
    digests.insert(listed.request->model_digest);
  return digests;
}

void ModelChanger::DeleteUnusedModels() {
  if (known_models_.size() <= 1 || !engine_model_ || !log_.CheckStoreAccess().IsOk()) return;
  const std::set<Digest> used_digests = ListUsedDigests();
  std::erase_if(known_models_,
                [&](const auto& entry) { return !used_digests.contains(entry.first); });
  text_bundles_.DeleteBundles(used_digests);
}

}  // namespace codedlm::coordinator
