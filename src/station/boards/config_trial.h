#pragma once

#include <string>

#include "base/event_loop.h"
#include "station/boards/board_directory.h"

namespace codedlm::station {

// Keeps a board's last working configuration until a coordinator that has the store confirms the
// new one. A bad spec can stop the store, so the board must be able to revert without any server.
// The state survives a power loss, which restarts the trial's timeout.
class ConfigTrial {
 public:
  // Nodes count as started after this time, unless the board reports an error.
  static constexpr Duration kStartDuration = std::chrono::seconds(2);
  // An error must last until this time, because another board may be releasing an address.
  static constexpr Duration kErrorGraceDuration = std::chrono::seconds(5);

  // `directory` must outlive this object.
  ConfigTrial(const BoardDirectory& directory, TimePoint now);

  // Call before the board installs or removes the nodes of `reply`. Without a spec revision in
  // `reply`, it only ends the present trial. After an error, the present trial continues.
  Status BeginTrial(const proto::EnrollmentReply& reply, TimePoint now);
  void RestartTimeout(TimePoint now) { start_time_ = now; }
  // Reports `spec_revision` as rejected until the next BeginTrial. This needs no disk.
  void RecordWriteError(const std::string& spec_revision, const Status& error);
  void ConfirmFiles();
  // Returns why the board must revert, or an empty string. `error` is that of BoardReport.
  std::string FindFailure(const std::string& error, TimePoint now);
  // Restart the nodes after these two.
  Status RevertFiles(const std::string& reason);
  Status FinishRevert();  // Completes a RevertFiles after a power loss or a failed write.
  bool IsReverting() const { return IsRunning() && !state_.rejection_reason().empty(); }
  void UpdateReport(TimePoint now, proto::BoardReport& report) const;

 private:
  bool IsRunning() const { return !state_.previous_files().empty(); }
  Status SaveState(const proto::ConfigTrial& state) const;

  const BoardDirectory& directory_;
  proto::ConfigTrial state_;
  TimePoint start_time_;
  std::string unwritten_revision_;  // Of RecordWriteError.
  std::string write_error_;
};

}  // namespace codedlm::station
