#pragma once

#include <set>
#include <string>
#include <vector>

#include "client/station_client.h"
#include "station/station_directory.h"

namespace codedlm::admin {

// What the stations have recorded about some serial numbers.
struct BoardHistory {
  std::string text;  // Whole lines for the operator; empty if there is nothing to say.
  bool has_records = false;
  std::set<std::string> excluded_serials;
  bool is_complete = true;  // Whether every station has answered.
};

// Asks the station of `client`, and the other stations of the cooperative that has `directory`,
// which may be empty. `client` is null for a station that is not set up yet.
BoardHistory FetchBoardHistory(const client::StationClient* client,
                               const std::filesystem::path& directory,
                               const std::vector<std::string>& serials);

// Returns the highest generation that the station knows a certificate of `node` to have. `boards`
// is the body of GET /v1/boards.
uint32_t GetIssuedGeneration(const Json& boards, const station::NodeName& node);

// Returns the table of `codedlm board history` for the "admissions" of a response.
std::string FormatAdmissions(const Json& admissions);

}  // namespace codedlm::admin
