#pragma once

#include <string>

#include "base/event_loop.h"
#include "client/station_client.h"

namespace codedlm::client {

struct LibraryPassages {
  std::string prompt_prefix;  // Precedes the question in the user's message.
  std::string terminal_text;  // Each passage under its document and page.
  bool is_skipped = false;    // The station is dark, and no peer that answers has a library.
};

// Searches the library of the client's station, or of a peer if that station is dark. Repeats that
// for `retry_timeout` while none is available. A station without a library gives no passages.
Result<LibraryPassages> SearchLibrary(StationClient& client, const std::string& question,
                                      Duration retry_timeout);

}  // namespace codedlm::client
