#pragma once

#include <optional>
#include <string>
#include <vector>

#include "client/station_client.h"
#include "library/library_store.h"
#include "station/cooperative_registry.h"

// Reads and compares the revisions that the copies of a cooperative's library have.

namespace codedlm::admin {

struct LibraryCopy {
  std::string station_name;                     // Empty for the cooperative's directory.
  std::optional<client::StationClient> client;  // Has the copy's coordinator as its current one.
  Status status;                                // After an error, `manifest` is empty.
  library::Manifest manifest;
};

net::HttpRequest MakeLibraryRequest(const proto::LibraryMessage& message);
Result<proto::LibraryMessage> ParseLibraryReply(const Result<Json>& response);

// Asks every coordinator of every station, and changes none. `store` checks the signatures.
std::vector<LibraryCopy> FetchLibraryCopies(station::CooperativeRegistry& cooperative,
                                            const library::LibraryStore& store);

// Returns the text by which the operator names a revision. `manifest` is not empty.
std::string FormatRevisionId(const library::Manifest& manifest);

// Fails with kConflict unless one copy descends from all others. The message has their differences.
Status CheckLibraryConflict(const std::vector<LibraryCopy>& copies);

}  // namespace codedlm::admin
