#pragma once

#include <optional>
#include <string>
#include <vector>

#include "station/station_directory.h"

namespace codedlm::station {

// The operations behind `codedlm init`, `enroll` and `replace`. Each returns a report for the
// operator that says what was written and what to do next.

// Where the Debian package's units expect the nodes' data and the model.
inline constexpr const char* kPackagedStateDirectory = "/var/lib/codedlm";

struct InitOptions {
  StationSpec spec;  // Without options; the assignments below add to the packaged defaults.
  std::vector<std::string> coordinator_options;
  std::vector<std::string> device_options;
};

// Creates a station for real hosts, with the directories of all its nodes.
Result<std::string> InitializeStation(const StationDirectory& directory, InitOptions options);

// Rewrites the directory of `node`, or of every node, from station.toml.
Result<std::string> EnrollNodes(const StationDirectory& directory, std::optional<NodeName> node);

// Issues the next generation of `node`, without later edits of station.toml. `stored_generation` is
// that of a device according to the station's store, which is ahead of a directory that was
// restored from a backup.
Result<std::string> EnrollReplacement(const StationDirectory& directory, const NodeName& node,
                                      uint32_t stored_generation = 0);

}  // namespace codedlm::station
