#pragma once

#include "client/station_client.h"
#include "station/station_directory.h"

// `boards` is the body of GET /v1/boards.

namespace codedlm::admin {

// Returns the highest generation that the station knows a certificate of `node` to have.
uint32_t GetIssuedGeneration(const Json& boards, const station::NodeName& node);

// Tells the station of each node whose certificate in `directory` has a higher generation than
// that, so that no approval reuses it, and updates `boards`. Version 0.3.0 records none.
Status ReportIssuedGenerations(client::StationClient& client,
                               const station::StationDirectory& directory, Json& boards);

}  // namespace codedlm::admin
