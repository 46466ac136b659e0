#pragma once

#include <optional>
#include <vector>

#include "base/file.h"
#include "client/station_client.h"
#include "station/station_directory.h"

// The operator's access to a station's spec. All calls are signed with the directory's CA key, so
// they need no API key.
namespace codedlm::admin {

// One coordinator's body of GET /v1/spec.
struct SpecReply {
  station::SpecRecord record;
  bool has_store = false;  // Otherwise `record` is that coordinator's copy.
  Json body;
  client::StationClient client;  // That coordinator is its current one.
};

// Excludes other commands that replace the directory's key or export a record into it, until the
// result is destroyed. Fails with kConflict if one is running.
Result<File> LockStationDirectory(const station::StationDirectory& directory);

// Calls all coordinators of `specs` in parallel. The most authoritative reply is the first. Fails
// only if the directory is unusable, or if coordinators answer and all have version 0.4.0.
// Appends an indented line for each failed call to `call_errors`, unless that is null.
Result<std::vector<SpecReply>> FetchSpecReplies(const station::StationDirectory& directory,
                                                const std::vector<station::StationSpec>& specs,
                                                std::string* call_errors = nullptr);
// Returns the first of such `replies`. For a node whose board that coordinator does not hear, the
// result has the view of a coordinator that does.
SpecReply MergeSpecReplies(const std::vector<SpecReply>& replies);
// Returns the merged replies from the addresses of the directory's record or its station.toml.
Result<std::optional<SpecReply>> FetchSpec(const station::StationDirectory& directory,
                                           std::string* call_errors = nullptr);

// Fails with kConflict unless the directory's record is `station_record` or descends from it.
Status CheckDirectoryIsCurrent(const station::StationDirectory& directory,
                               const station::SpecRecord& station_record);

// Call before a new coordinator gets its files from `directory`. Fails if the directory is
// outdated. If no coordinator of a cooperative's station answers, the files may be all that is left
// of the spec, so they must get a new administrator's key.
Status PrepareCoordinatorFiles(const station::StationDirectory& directory, bool replaces_api_key);

// Gives the directory's record to each coordinator that lacks the store and has an ancestor of it
// with another key. Call it before a loss is accepted, so that the replaced key never works again.
Status DeliverLostKeyChange(const station::StationDirectory& directory);

// Writes the station's spec into `directory`, and returns a report.
Result<std::string> ExportSpec(const station::StationDirectory& directory);

}  // namespace codedlm::admin
