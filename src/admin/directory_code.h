#pragma once

#include "base/json.h"
#include "station/station_directory.h"

namespace codedlm::admin {

// Call this before a new coordinator gets its files from `spec`, a station.toml of `directory`.
// Fails if `status`, the body of GET /v1/status, has another n, k or f.
Status CheckDirectoryCode(const station::StationDirectory& directory,
                          const station::StationSpec& spec, const Json& status);

}  // namespace codedlm::admin
