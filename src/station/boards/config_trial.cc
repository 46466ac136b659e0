#include "station/boards/config_trial.h"

#include <spdlog/spdlog.h>

#include "base/file.h"

namespace codedlm::station {

ConfigTrial::ConfigTrial(const BoardDirectory& directory, TimePoint now)
    : directory_(directory), start_time_(now) {
  const Result<Bytes> bytes = ReadFile(directory.GetTrialFile());
  if (!bytes.IsOk() || !state_.ParseFromString(std::string(ViewText(*bytes)))) state_.Clear();
}

Status ConfigTrial::BeginTrial(const proto::EnrollmentReply& reply, TimePoint now) {
  if (reply.spec_revision().empty()) {
    state_.Clear();
    return SaveState();
  }
  if (!IsRunning()) {
    CODEDLM_ASSIGN_OR_RETURN(const auto files, directory_.ReadConfigFiles());
    state_.mutable_previous_files()->Add(files.begin(), files.end());
  }
  state_.set_spec_revision(reply.spec_revision());
  state_.set_trial_seconds(reply.trial_seconds());
  state_.clear_rejection_reason();
  start_time_ = now;
  return SaveState();
}

void ConfigTrial::ConfirmFiles() {
  if (!IsRunning()) return;
  state_.Clear();
  if (const Status status = SaveState(); !status.IsOk()) spdlog::warn("{}", status.GetMessage());
}

std::string ConfigTrial::FindFailure(const std::string& error, TimePoint now) {
  if (!IsRunning() || now < start_time_ + kErrorGraceDuration) return {};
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
  CODEDLM_RETURN_IF_ERROR(SaveState());
  return FinishRevert();
}

Status ConfigTrial::FinishRevert() {
  if (!IsRunning() || state_.rejection_reason().empty()) return {};
  for (const proto::NodeFiles& files : state_.previous_files()) {
    CODEDLM_RETURN_IF_ERROR(directory_.RestoreConfigFiles(files));
  }
  state_.clear_previous_files();
  return SaveState();
}

void ConfigTrial::UpdateReport(TimePoint now, proto::BoardReport& report) const {
  report.set_is_starting(IsRunning() &&
                         (now < start_time_ + kStartDuration || !report.error().empty()));
  report.set_rejected_revision(state_.rejection_reason().empty() ? "" : state_.spec_revision());
  report.set_rejection_reason(state_.rejection_reason());
}

Status ConfigTrial::SaveState() const {
  const std::filesystem::path path = directory_.GetTrialFile();
  if (state_.spec_revision().empty() && !std::filesystem::exists(path)) return {};
  return WriteFileAtomically(path, {ViewBytes(state_.SerializeAsString())}, 0600);
}

}  // namespace codedlm::station
