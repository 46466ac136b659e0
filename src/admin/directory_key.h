#pragma once

#include "client/station_client.h"
#include "station/station_directory.h"

// A coordinator accepts the administrator's key of its own files. Files from an outdated copy of
// the station's directory would therefore make a replaced key valid again.
namespace codedlm::admin {

// Fails with kPermissionDenied if `recorded_keys`, the `api_keys` of an UpdateRecord, have the key
// of `key_file` before their last. A backup that is copied over a directory leaves its record.
Status CheckKeyIsLatest(const std::filesystem::path& key_file,
                        const std::vector<std::string>& recorded_keys);

// Fails with kPermissionDenied if the UpdateRecord has a later key than `directory`, or if a
// coordinator accepts neither the directory's key nor one that precedes it in that record.
// Otherwise returns whether any coordinator answers, which needs no store.
Result<bool> ProbeDirectoryKey(const station::StationDirectory& directory);
// As ProbeDirectoryKey, for a `directory` that lacks files of coordinator 0.
Result<bool> ProbeAuthorityKey(const station::StationDirectory& directory);

// Call this before a new coordinator gets its files from `directory`. Fails unless the station
// accepts the directory's key. No command replaces the key of a station outside a cooperative, so
// such a station need not answer.
Status VerifyDirectoryKey(const station::StationDirectory& directory);

// Writes a new key into the `directory` of a cooperative's station, and keeps the former ones in
// its UpdateRecord for the coordinators that still have them. Returns all those keys.
Result<std::vector<std::string>> ReplaceDirectoryKey(const station::StationDirectory& directory);

}  // namespace codedlm::admin
