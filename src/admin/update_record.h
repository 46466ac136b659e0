#pragma once

#include <set>
#include <string>
#include <vector>

#include "base/json.h"
#include "station/boards/board_roster.h"
#include "station/station_directory.h"

namespace codedlm::admin {

// What `station update` must know in a later run, in unfinished-update/ of the station's directory:
//
//   station.toml     the spec that a rollback restores; present only while an update is in progress
//   coordinator-0/   the template directory from before that update
//   named-template/  the same with its name file, if no board showed whether it was installed
//   sent/N/          the template directory of each attempt and each rollback of that update
//   api-keys         `api_keys`, one a line
//   progress.json    the other members
//
// The record is removed once no board can have other files than the station's directory.
class UpdateRecord {
 public:
  // Also reads a record of version 0.3.0, which has only the first two entries.
  static Result<UpdateRecord> Read(const station::StationDirectory& directory);

  bool IsInProgress() const { return former_directory_.HasStation(); }
  // Usable for ReadSpec, MakeNodeFiles and a StationClient while an update is in progress.
  const station::StationDirectory& GetFormerDirectory() const { return former_directory_; }
  // Makes `key` the last of `api_keys`.
  void AddApiKey(const std::string& key);

  // Whether an attempt or a rollback of the update in progress had `spec_text` as station.toml.
  bool HasSentSpec(std::string_view spec_text) const;
  // Whether `node` has files that the update in progress has found or may have sent.
  bool HasRecordedFiles(const station::ReportedNode& node) const;

  // Each of these four is durable, and leaves a valid record if it is interrupted.
  Status BeginUpdate(const std::string& former_spec_text,
                     const std::vector<station::ReportingBoard>& coordinators,
                     bool has_missing_coordinator_board);
  Status SaveProgress() const;
  Status RecordSentFiles() const;  // Call this before a board gets the template directory's files.
  Status EndUpdate();

  // Each administrator's key that a coordinator may have. The last is the one that it must get.
  std::vector<std::string> api_keys;
  // Nodes, by FormatNodeName, whose boards may lack a change: they were absent when an update or a
  // key change concerned them, or they are coordinators that an update has removed.
  std::set<std::string> missed_nodes;
  // The following members describe the update in progress.
  std::set<std::string> changed_nodes;  // Those that may have received files.
  std::set<std::string> drained_nodes;  // The coordinators that may have a drain of this update.
  std::set<std::string> found_digests;  // The files_digest of each node at the start of each run.
  Json former_status;  // The body of GET /v1/status before it, or null if it is unknown.
  bool is_all_at_once = false;
  bool has_moved_store = false;     // A coordinator may have another data_directory than before it.
  bool has_operator_drain = false;  // The station was drained before it, and still is.

 private:
  explicit UpdateRecord(const station::StationDirectory& directory)
      : directory_(directory), former_directory_(directory.GetUpdateKeysFile().parent_path()) {}

  std::filesystem::path GetProgressFile() const {
    return former_directory_.GetPath() / "progress.json";
  }
  std::filesystem::path GetSentDirectory() const { return former_directory_.GetPath() / "sent"; }
  std::filesystem::path GetNamedTemplateDirectory() const {
    return former_directory_.GetPath() / "named-template";
  }
  Status ReadProgress();
  Status CopyTemplateDirectory(const std::filesystem::path& copy) const;

  station::StationDirectory directory_;
  station::StationDirectory former_directory_;
};

}  // namespace codedlm::admin
