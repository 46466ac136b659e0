#include "client/library_search.h"

#include <boost/algorithm/string/replace.hpp>
#include <thread>

#include "base/utf8.h"
#include "client/terminal_text.h"

namespace codedlm::client {
namespace {

constexpr auto kSearchRetryDelay = std::chrono::milliseconds(500);
// Fits the route's limit even if each byte is escaped.
constexpr size_t kMaxQueryBytes = 32 << 10;

// A station without a library never gets the search.
Result<Json> SearchStation(StationClient& client, const net::HttpRequest& request) {
  CODEDLM_ASSIGN_OR_RETURN(const Json summary, client.FetchJson({.path = "/v1/library"}));
  if (ConvertToInteger(GetMember(summary, "document_count")).value_or(0) == 0)
    return Json::object();
  return client.FetchJson(request);
}

// Returns null if the station is dark and the peers that answer have no library. Such a peer says
// nothing about the library of a station that is only loading it.
Result<Json> FetchPassages(StationClient& client, const net::HttpRequest& request) {
  Result<Json> response = SearchStation(client, request);
  if (response.GetStatus().GetCode() != StatusCode::kUnavailable) return response;
  for (const PeerStation& peer : client.SelectOwnPeers()) {
    StationClient peer_client = client;
    peer_client.SwitchToPeer(peer);
    Result<Json> body = SearchStation(peer_client, request);
    if (!body.IsOk()) continue;
    if (!body->empty()) return body;
    if (client.IsStationDark()) response = Json();
  }
  return response;
}

}  // namespace

Result<LibraryPassages> SearchLibrary(StationClient& client, const std::string& question,
                                      Duration retry_timeout) {
  const net::HttpRequest request{"POST",
                                 "/v1/library/search",
                                 {},
                                 FormatJson({{"query", TruncateUtf8(question, kMaxQueryBytes)}})};
  const auto deadline = std::chrono::steady_clock::now() + retry_timeout;
  Result<Json> response = FetchPassages(client, request);
  while ((response.GetStatus().GetCode() == StatusCode::kUnavailable ||
          response.GetStatus().GetCode() == StatusCode::kResourceExhausted) &&
         std::chrono::steady_clock::now() < deadline) {
    std::this_thread::sleep_for(kSearchRetryDelay);
    // The station may have gone dark since the last discovery.
    if (!client.SelectOwnPeers().empty()) static_cast<void>(client.DiscoverStations());
    response = FetchPassages(client, request);
  }
  // Version 0.4.0 lacks the route.
  if (response.GetStatus().GetCode() == StatusCode::kNotFound) return LibraryPassages();
  CODEDLM_RETURN_IF_ERROR(response.GetStatus());
  std::string text;
  for (const Json& passage : GetMember(*response, "passages")) {
    const Json& page = GetMember(passage, "page");
    text += fmt::format("{}{}:\n  {}\n", GetText(passage, "document"),
                        page.is_null() ? "" : ", page " + FormatJson(page),
                        boost::algorithm::replace_all_copy(GetText(passage, "text"), "\n", "\n  "));
  }
  return LibraryPassages{GetText(*response, "prompt_prefix"), ReplaceControlCharacters(text),
                         response->is_null()};
}

}  // namespace codedlm::client
