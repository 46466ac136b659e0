#pragma once

#include <optional>
#include <vector>

#include "station/boards/board_roster.h"

namespace codedlm::admin {

// A change of station.toml, and the station before it.
struct StationChange {
  station::StationSpec previous_spec;
  station::StationSpec spec;
  bool is_all_at_once = false;
  std::vector<station::ReportingBoard> boards;  // SelectMemberBoards for `spec`.
  Json status;  // The body of GET /v1/status, or null without the store.
  std::optional<station::StationSpec> rollback_spec;  // That of an unfinished rollout.
};

// Whether n, k or f changes.
bool ChangesCode(const station::StationSpec& previous, const station::StationSpec& spec);
// Whether a remaining coordinator's host, or a port that this station uses, changes.
bool ChangesAddresses(const station::StationSpec& previous, const station::StationSpec& spec);

// Returns `previous_toml` with the addresses of `next_toml`, because the boards may have left the
// former subnet. The result is empty if only the addresses differ. Both arguments are valid specs.
std::string MakeRollbackToml(const std::string& previous_toml, const std::string& next_toml);

// Fails if the two specs differ in the store's number of voters, which etcd's members keep.
Status CheckVoterCount(const station::StationSpec& previous, const station::StationSpec& spec);

// Fails if `spec` lowers f to 0, at which one device can change an answer undetected.
Status CheckLiarTolerance(const station::StationSpec& previous, const station::StationSpec& spec);

// Fails if the option api_key_file makes the coordinators ignore the spec's key.
Status CheckDefaultKeyFile(const station::StationSpec& spec);

// Returns why no rollout can apply `change` safely.
Status CheckStationChange(const StationChange& change);

}  // namespace codedlm::admin
