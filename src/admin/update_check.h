#pragma once

#include <functional>
#include <vector>

#include "client/station_client.h"
#include "station/boards/board_roster.h"

namespace codedlm::admin {

// A change of station.toml, and the station before it.
struct StationChange {
  station::StationSpec former_spec;
  station::StationSpec spec;
  std::vector<station::ReportingBoard> boards;   // The running boards of `spec`.
  std::vector<station::NodeName> missing_nodes;  // Those of `spec` that have no such board.
  Json status;  // The body of GET /v1/status, or null if no coordinator answers.
};

// Whether a coordinator's host, or a port that this station uses, changes.
bool ChangesAddresses(const StationChange& change);

// Whether the two specs differ in the coordinators' data_directory.
bool ChangesStoreDirectory(const station::StationSpec& former_spec,
                           const station::StationSpec& spec);

// For --all-at-once. Fails if a voter's board reports another data_directory than `change.spec`.
// Unless `is_former_spec_verified` holds for every voter's board, also fails if one reports none.
Status CheckReportedStoreDirectories(
    const StationChange& change,
    const std::function<bool(const station::ReportingBoard&)>& is_former_spec_verified);

// Fails if the two specs differ in the store's number of voters, which etcd's members keep.
Status CheckVoterCount(const station::StationSpec& former_spec, const station::StationSpec& spec);

// For --new-api-key. Fails if the coordinators read their key from a file that no update writes.
Status CheckDefaultKeyFile(const station::StationSpec& spec);

// Returns the result of GET /v1/status at each coordinator, starting with the current one.
std::vector<Status> ProbeCoordinators(client::StationClient client);

// Whether `reply`, from ProbeCoordinators, says that the coordinator accepts none of the keys.
bool IsKeyRefusal(const Status& reply);

// Returns why the station would not work with the new spec, as far as that is known beforehand. A
// coordinator that `client` reaches checks the options against its model and its memory.
Status CheckStationChange(const station::StationDirectory& directory, const StationChange& change,
                          bool is_all_at_once, client::StationClient& client);

}  // namespace codedlm::admin
