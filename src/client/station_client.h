#pragma once

#include <chrono>
#include <filesystem>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/json.h"
#include "client/peer_stations.h"
#include "net/http/http_client.h"

namespace codedlm::station {
class StationDirectory;
struct StationSpec;
}  // namespace codedlm::station

namespace codedlm::client {

// How a user names a station: by `directory`, or by `urls` and a key. The other members override
// what the directory says.
struct StationLocation {
  std::filesystem::path directory;  // Of `codedlm up` or `codedlm init`.
  std::vector<std::string> urls;
  std::string api_key;
  std::filesystem::path api_key_file;
  std::filesystem::path ca_file;
};

// Makes blocking calls to a station's coordinators. An error response becomes a Status with the
// server's message, which is kUnavailable for a 503 and kResourceExhausted for a 429. A
// coordinator whose certificate is not trusted is kUnavailable too, if there are others.
class StationClient {
 public:
  static Result<StationClient> Create(const StationLocation& location);
  // Has the coordinators of `spec` and no API key, and signs its calls.
  static Result<StationClient> CreateForOperator(const station::StationDirectory& directory,
                                                 const station::StationSpec& spec);

  // If a coordinator refuses the API key, StartCall sends an operator token from `directory`.
  // Without this call, a client with a station's directory and no explicit key does that only if
  // the coordinator lacks the store, and so may have missed a change of the key, or asks for a
  // token.
  void SignCalls(const station::StationDirectory& directory);

  // Calls the current coordinator. Returns only a successful response.
  Result<std::unique_ptr<net::HttpCall>> StartCall(net::HttpRequest request) const;
  Result<std::unique_ptr<net::HttpCall>> StartCall(const net::ServerUrl& url,
                                                   net::HttpRequest request) const;
  // Sends `request` as it is, without the API key, and returns a response of any status.
  Result<std::unique_ptr<net::HttpCall>> StartRawCall(
      const net::ServerUrl& url, const net::HttpRequest& request,
      std::function<bool()> should_keep_waiting = {}) const;
  // Adds the API key, this machine's time, and the content type of a body.
  net::HttpRequest AuthorizeRequest(net::HttpRequest request) const;
  Result<Json> FetchJsonOnce(
      const net::HttpRequest& request) const;  // From the current coordinator.
  // Calls each coordinator in turn until one is available and accepts the key, because one that
  // lags may refuse a new key. If none does, returns the first refusal, if any.
  Result<Json> FetchJson(const net::HttpRequest& request);
  // As FetchJson, for an administrative write. All attempts name the store's revision from before
  // the first one, so the write is applied at most once, and never after a later command. While
  // no coordinator is available, it repeats the attempts until `retry_timeout` has passed.
  Result<Json> SendCommand(net::HttpRequest request, std::chrono::seconds retry_timeout = {});
  // As FetchJsonOnce, for a write of the current coordinator's own state, which has its revision
  // at `request.path` + "/revision".
  Result<Json> SendCoordinatorCommand(net::HttpRequest request) const;

  const net::ServerUrl& GetCurrentUrl() const { return urls_[url_index_]; }
  void SelectNextCoordinator() { url_index_ = (url_index_ + 1) % urls_.size(); }
  // Does nothing if `url` is no longer a coordinator's.
  void SelectCoordinator(const net::ServerUrl& url);
  size_t GetUrlCount() const { return urls_.size(); }
  // If the user named only one URL, sets the others to those that the station reports now.
  Status DiscoverCoordinators();

  // As DiscoverCoordinators, and also asks the station for its peers. If it is dark, the known ones
  // stay, or else those that an earlier run has saved apply. With such a peer, that is no error.
  Status DiscoverStations();
  // As SelectPeerStations.
  std::vector<PeerStation> SelectPeers(std::string_view api_key,
                                       std::string_view record_peer_name = {}) const {
    return SelectPeerStations(peers_.value_or(std::vector<PeerStation>()), api_key, api_key_,
                              record_peer_name);
  }
  std::vector<PeerStation> SelectOwnPeers() const { return SelectPeers(api_key_); }
  // Whether no coordinator has answered DiscoverStations, or a call has had to leave since then.
  bool IsStationDark() const { return is_station_dark_; }
  void MarkStationDark() { is_station_dark_ = true; }
  // All further calls go to `peer`, and none is signed.
  void SwitchToPeer(const PeerStation& peer);

 private:
  StationClient() = default;
  Status ReadStationDirectory(const std::filesystem::path& directory);
  Result<std::string> SignToken(const net::ServerUrl& url, bool is_challenged) const;
  Status DiscoverThroughSavedUrls(const Status& first_url_error);
  Status SetDiscoveredUrls(const Json& status);  // Of GET /v1/status. Keeps the first URL.
  void UpdatePeers(const Result<Json>& body);    // Of GET /v1/peers.
  Status SetUrls(const std::vector<std::string>& urls);

  std::vector<net::ServerUrl> urls_;
  size_t url_index_ = 0;
  bool discovers_urls_ = false;
  std::optional<std::vector<PeerStation>> peers_;
  bool is_station_dark_ = false;
  std::string api_key_;
  std::filesystem::path signing_directory_;  // Empty if no call may be signed.
  bool signs_with_store_ = false;
  std::filesystem::path ca_file_;
  // The operator must still reach a station whose certificates have expired, and its directory's CA
  // has also issued node certificates that never expire.
  bool has_directory_ca_ = false;
};

// Returns the error that `response`, which came from `url`, reports.
Status ConvertErrorResponse(const net::HttpResponse& response, const net::ServerUrl& url);

// Returns the member `key` of `object` if it is a string, and otherwise an empty string.
std::string GetText(const Json& object, std::string_view key);

// Returns the message of an OpenAI-style error object, or the start of any other `body`.
std::string GetErrorMessage(std::string_view body);

}  // namespace codedlm::client
