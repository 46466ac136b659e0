#include "coordinator/models/model_preparer.h"

#include <spdlog/spdlog.h>

#include "coordinator/control/state/records.h"
#include "coordinator/models/disk_task.h"
#include "model/model_file.h"

namespace codedlm::coordinator {
namespace {

using proto::ModelProgress;

// A retry can write the whole model again, so a lasting fault must not repeat it often.
constexpr Duration kMinPreparationRetryDelay = std::chrono::seconds(10);
constexpr Duration kMaxPreparationRetryDelay = std::chrono::hours(12);

struct StoredModel {
  uint64_t byte_count = 0;
  bool is_complete = false;
  bool is_new_copy = false;
  bool was_damaged = false;
};

Result<StoredModel> FindOrStartCopy(const ModelLibrary& library, const Digest& digest,
                                    bool requires_copy, const std::set<Digest>& kept_digests) {
  if (const std::optional<ModelLocation> location =
          requires_copy ? library.FindInstalledModel(digest) : library.FindModel(digest)) {
    CODEDLM_ASSIGN_OR_RETURN(
        const File file, File::OpenForReading(location->model_directory / model::kModelFileName));
    CODEDLM_ASSIGN_OR_RETURN(const uint64_t size, file.GetSize());
    return StoredModel{size, /*is_complete=*/true};
  }
  CODEDLM_ASSIGN_OR_RETURN(const uint64_t offset, library.StartCopy(digest, kept_digests));
  CODEDLM_ASSIGN_OR_RETURN(const uint64_t size, library.CopyConfiguredModel(digest, offset));
  return StoredModel{std::max(offset, size), /*is_complete=*/size > 0, /*is_new_copy=*/true};
}

// As FindOrStartCopy, but replaces a damaged file.
Result<StoredModel> VerifyOrStartCopy(const ModelLibrary& library, const Digest& digest,
                                      bool requires_copy, const std::set<Digest>& kept_digests) {
  const Status status =
      library.FindInstalledModel(digest) ? library.VerifyModel(digest).GetStatus() : Status();
  if (!status.IsOk() && status.GetCode() != StatusCode::kCorruption) return status;
  if (!status.IsOk()) spdlog::error("replacing the running model's file: {}", status.GetMessage());
  CODEDLM_ASSIGN_OR_RETURN(StoredModel stored,
                           FindOrStartCopy(library, digest, requires_copy, kept_digests));
  stored.was_damaged = !status.IsOk();
  return stored;
}

}  // namespace

ModelPreparer::ModelPreparer(EventLoop& loop, TaskRunner& disk, const ModelLibrary& library,
                             ModelLoader load)
    : loop_(loop), disk_(disk), library_(library), load_(std::move(load)) {}

void ModelPreparer::RequireModel(const Digest& digest, const MaintenanceRecord& record,
                                 const SharedModel& running_model, const Digest& station_digest) {
  const uint32_t installation_count = record.installation_count;
  const bool requires_copy = digest == record.model_digest || digest == record.next_model_digest;
  const bool is_new_installation =
      std::exchange(installation_count_, installation_count).value_or(installation_count) !=
      installation_count;
  if (digest != digest_ || is_new_installation) retry_delay_ = {};
  const bool is_running = running_model && running_model->digest == digest;
  const bool is_retry_due =
      progress_.state() == ModelProgress::FAILED && loop_.GetTime() - failure_time_ >= retry_delay_;
  // Requests wait for a switch, which is not delayed by a second check.
  const bool is_check_due = is_new_installation && progress_.state() == ModelProgress::READY &&
                            (is_running || digest != station_digest);
  if (digest != digest_ || requires_copy != requires_copy_ || is_retry_due || is_check_due) {
    digest_ = digest;
    requires_copy_ = requires_copy;
    StartPreparation(running_model,
                     {station_digest, record.next_model_digest,
                      running_model ? running_model->digest : kNoModel},
                     /*must_verify=*/is_running && (is_new_installation || is_retry_due));
  }
  progress_.set_installation_count(installation_count);
}

void ModelPreparer::StartPreparation(const SharedModel& running_model,
                                     const std::set<Digest>& kept_digests, bool must_verify) {
  attempt_guard_.emplace();
  prepared_model_.reset();
  is_appending_ = false;
  progress_.Clear();
  if (digest_ == kNoModel) return;
  progress_.set_model_digest(std::string(ViewText(digest_)));
  if (must_verify) progress_.set_state(ModelProgress::CHECKING);
  RunDiskTask(
      disk_,
      [this, digest = digest_, requires_copy = requires_copy_, kept_digests, must_verify] {
        return must_verify ? VerifyOrStartCopy(library_, digest, requires_copy, kept_digests)
                           : FindOrStartCopy(library_, digest, requires_copy, kept_digests);
      },
      attempt_guard_->WrapCallback([this, running_model](const Result<StoredModel>& stored) {
        if (!stored.IsOk()) return RecordFailure(stored.GetStatus());
        progress_.set_copied_bytes(stored->byte_count);
        const bool is_running = running_model && running_model->digest == digest_;
        is_repaired_ |= is_running && (stored->was_damaged || !stored->is_complete);
        if (!stored->is_complete) return progress_.set_state(ModelProgress::COPYING);
        if (stored->is_new_copy || !is_running) {
          return CheckModel(stored->is_new_copy);
        }
        prepared_model_ = running_model;
        progress_.set_state(ModelProgress::READY);
      }));
}

void ModelPreparer::AppendFragment(const proto::ModelFragment& fragment, SharedBytes bytes,
                                   std::function<void(Status)> on_done) {
  if (fragment.total_bytes() > kMaxModelBytes || fragment.offset() > fragment.total_bytes() ||
      bytes->empty() || bytes->size() > fragment.total_bytes() - fragment.offset()) {
    return on_done(MakeError(
        StatusCode::kInvalidArgument,
        "{} bytes at offset {} are no chunk of a model of {} bytes; a model has at most {} bytes",
        bytes->size(), fragment.offset(), fragment.total_bytes(), kMaxModelBytes));
  }
  if (fragment.model_digest() != progress_.model_digest() || is_appending_ ||
      progress_.state() != ModelProgress::COPYING ||
      fragment.offset() != progress_.copied_bytes()) {
    return on_done(MakeError(StatusCode::kConflict,
                             "the coordinator expects no chunk of this model at offset {}",
                             fragment.offset()));
  }
  is_appending_ = true;
  const uint64_t end_offset = fragment.offset() + bytes->size();
  RunDiskTask(
      disk_,
      [this, digest = digest_, fragment, bytes = std::move(bytes)] {
        return library_.AppendFragment(digest, fragment.offset(), *bytes, fragment.total_bytes());
      },
      [on_done = std::move(on_done), record_result = attempt_guard_->WrapCallback(
                                         [this, fragment, end_offset](const Status& status) {
                                           is_appending_ = false;
                                           if (!status.IsOk()) return RecordFailure(status);
                                           progress_.set_copied_bytes(end_offset);
                                           if (end_offset == fragment.total_bytes())
                                             CheckModel(/*is_new_copy=*/true);
                                         })](const Status& status) mutable {
        record_result(status);
        on_done(status);
      });
}

void ModelPreparer::CheckModel(bool is_new_copy) {
  progress_.set_state(ModelProgress::CHECKING);
  RunDiskTask(
      disk_,
      [this, digest = digest_, is_new_copy]() -> Result<SharedModel> {
        CODEDLM_ASSIGN_OR_RETURN(const ModelLocation location, is_new_copy
                                                                   ? library_.FinishCopy(digest)
                                                                   : library_.VerifyModel(digest));
        // Loading saves the weight keys, so the switch only has to read them.
        CODEDLM_ASSIGN_OR_RETURN(const LoadedModel loaded, load_(location));
        return loaded.model;
      },
      attempt_guard_->WrapCallback([this](const Result<SharedModel>& model) {
        if (!model.IsOk()) return RecordFailure(model.GetStatus());
        spdlog::info("model {} is copied and checked", FormatModelFingerprint(digest_));
        prepared_model_ = *model;
        progress_.set_state(ModelProgress::READY);
      }));
}

void ModelPreparer::RecordFailure(const Status& error) {
  spdlog::error("cannot prepare model {}: {}", FormatModelFingerprint(digest_), error.GetMessage());
  prepared_model_.reset();
  progress_.set_state(ModelProgress::FAILED);
  progress_.set_error(error.GetMessage());
  failure_time_ = loop_.GetTime();
  retry_delay_ = std::clamp(4 * retry_delay_, kMinPreparationRetryDelay, kMaxPreparationRetryDelay);
}

}  // namespace codedlm::coordinator
