#include "station/boards/config_trial.h"

#include <spdlog/spdlog.h>
#include <unistd.h>

#include "base/file.h"

namespace codedlm::station {

ConfigTrial::ConfigTrial(const BoardDirectory& directory, TimePoint now)
    : directory_(directory), start_time_(now) {
  const Result<Bytes> bytes = ReadFile(directory.GetTrialFile());
  if (!bytes.IsOk() || !state_.ParseFromString(std::string(ViewText(*bytes)))) state_.Clear();
}

Status ConfigTrial::BeginTrial(const proto::EnrollmentReply& reply, TimePoint now) {
  proto::ConfigTrial state;
  if (!reply.spec_revision().empty()) {
    *state.mutable_previous_files() = state_.previous_files();
    if (!IsRunning()) {
      CODEDLM_ASSIGN_OR_RETURN(const auto files, directory_.ReadConfigFiles());
      state.mutable_previous_files()->Add(files.begin(), files.end());
    }
    state.set_spec_revision(reply.spec_revision());
    state.set_trial_seconds(reply.trial_seconds());
  }
  CODEDLM_RETURN_IF_ERROR(SaveState(state));
  state_ = std::move(state);
  unwritten_revision_.clear();
  start_time_ = now;
  return {};
}

void ConfigTrial::RecordWriteError(const std::string& spec_revision, const Status& error) {
  unwritten_revision_ = spec_revision;
  write_error_ = error.GetMessage();
}

void ConfigTrial::ConfirmFiles() {
  if (!IsRunning() || IsReverting()) return;
  state_.Clear();
  const Status status = SaveState(state_);
  if (!status.IsOk()) spdlog::warn("{}", status.GetMessage());
}

std::string ConfigTrial::FindFailure(const std::string& error, TimePoint now) {
  if (!IsRunning() || IsReverting() || now < start_time_ + kErrorGraceDuration) return {};
  if (!error.empty() || now < start_time_ + std::chrono::seconds(state_.trial_seconds()))
    return error;
  if (state_.previous_files(0).is_coordinator()) {
    return fmt::format("the coordinator has not reached the store within {} s",
                       state_.trial_seconds());
  }
  ConfirmFiles();  // No coordinator confirms a device while the station has no model.
  return {};
}

Status ConfigTrial::RevertFiles(const std::string& reason) {
  state_.set_rejection_reason(reason);
  return FinishRevert();
}

Status ConfigTrial::FinishRevert() {
  if (!IsReverting()) return {};
  CODEDLM_RETURN_IF_ERROR(SaveState(state_));
  for (const proto::NodeFiles& files : state_.previous_files()) {
    CODEDLM_RETURN_IF_ERROR(directory_.RestoreConfigFiles(files));
  }
  state_.clear_previous_files();
  return SaveState(state_);
}

void ConfigTrial::UpdateReport(TimePoint now, proto::BoardReport& report) const {
  report.set_is_on_trial(IsRunning() && !IsReverting());
  report.set_is_starting(report.is_on_trial() &&
                         (now < start_time_ + kStartDuration || !report.error().empty()));
  report.set_has_write_error(!unwritten_revision_.empty());
  if (report.has_write_error()) {
    report.set_rejected_revision(unwritten_revision_);
    return report.set_rejection_reason(write_error_);
  }
  report.set_rejected_revision(state_.rejection_reason().empty() ? "" : state_.spec_revision());
  report.set_rejection_reason(state_.rejection_reason());
}

Status ConfigTrial::SaveState(const proto::ConfigTrial& state) const {
  const std::filesystem::path path = directory_.GetTrialFile();
  if (!state.spec_revision().empty()) {
    return WriteFileAtomically(path, {ViewBytes(state.SerializeAsString())}, 0600);
  }
  // Unlike a write, the removal also succeeds on a full disk.
  if (!std::filesystem::exists(path)) return {};
  if (unlink(path.c_str()) != 0) return MakeFileError("remove", path);
  CODEDLM_ASSIGN_OR_RETURN(const File parent, File::OpenForReading(path.parent_path()));
  return parent.SyncToDisk();
}

}  // namespace codedlm::station
