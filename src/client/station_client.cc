#include "client/station_client.h"

#include <algorithm>
#include <boost/algorithm/string/trim.hpp>
#include <cstdlib>
#include <ctime>
#include <thread>

#include "base/file.h"
#include "base/utf8.h"
#include "client/failover_call.h"
#include "station/config_parser.h"
#include "station/operator_token.h"
#include "station/station_directory.h"

namespace codedlm::client {
namespace {

constexpr size_t kMaxJsonBytes = 16 << 20;
constexpr auto kCallTimeout = std::chrono::seconds(5);
constexpr auto kCommandRetryDelay = std::chrono::milliseconds(250);

StatusCode ConvertHttpStatus(unsigned status) {
  if (status == 401 || status == 403) return StatusCode::kPermissionDenied;
  if (status == 404) return StatusCode::kNotFound;
  if (status == 409) return StatusCode::kConflict;
  if (status == 429) return StatusCode::kResourceExhausted;
  if (status >= 502 && status <= 504) return StatusCode::kUnavailable;
  return status < 500 ? StatusCode::kInvalidArgument : StatusCode::kIoError;
}

Result<std::string> ReadKeyFile(const std::filesystem::path& path) {
  CODEDLM_ASSIGN_OR_RETURN(const Bytes bytes, ReadFile(path));
  return boost::algorithm::trim_copy(std::string(SkipByteOrderMark(ViewText(bytes))));
}

std::vector<std::string> ListCoordinatorUrls(const Json& station) {
  std::vector<std::string> urls;
  for (const Json& coordinator : GetMember(station, "coordinators")) {
    urls.push_back(GetText(coordinator, "url"));
  }
  return urls;
}

std::vector<net::ServerUrl> ListApiUrls(const station::CoordinatorConfig& config) {
  std::vector<net::ServerUrl> urls;
  for (const station::CoordinatorAddress& address : config.coordinators) {
    urls.push_back({config.use_https, {address.host, address.api_port}});
  }
  return urls;
}

// Reads the body only if the response is an error.
Status ReadErrorResponse(net::HttpCall& call, const net::ServerUrl& url) {
  net::HttpResponse response = call.GetResponse();
  if (response.status == 200) return {};
  CODEDLM_ASSIGN_OR_RETURN(response.body, call.ReadBody(kMaxJsonBytes));
  return ConvertErrorResponse(response, url);
}

// A coordinator of version 0.4.0, as in a rolling upgrade, has no route for the revision.
Status AddCommandHeaders(const Result<Json>& revision_reply, net::HttpHeaders& headers) {
  if (revision_reply.GetStatus().GetCode() == StatusCode::kNotFound) return {};
  CODEDLM_RETURN_IF_ERROR(revision_reply.GetStatus());
  headers["x-expected-revision"] = FormatJson(GetMember(*revision_reply, "revision"));
  headers["idempotency-key"] = DrawIdempotencyKey();
  return {};
}

// A CODEDLM_CA_FILE that is exported with CODEDLM_URL may belong to another station.
std::filesystem::path ReadCaFileVariable() {
  // NOLINTBEGIN(concurrency-mt-unsafe): nothing sets a variable.
  const char* url = std::getenv("CODEDLM_URL");
  const char* ca_file = std::getenv("CODEDLM_CA_FILE");
  // NOLINTEND(concurrency-mt-unsafe)
  return ca_file != nullptr && (url == nullptr || url[0] == '\0') ? ca_file : "";
}

Json LoadPeerList(const std::filesystem::path& path) {
  const Result<Bytes> bytes = ReadFile(path);
  const Result<Json> body = ParseJsonObject(bytes.IsOk() ? ViewText(*bytes) : "");
  return body.IsOk() ? *body : Json();
}

// A list that cannot be replaced is removed, because it may name a station that has left.
void SavePeerList(const std::filesystem::path& path, const Json& body) {
  if (path.empty() || LoadPeerList(path) == body) return;
  if (!GetMember(body, "peers").empty() && CreatePrivateDirectory(path.parent_path()).IsOk() &&
      WriteFileAtomically(path, {ViewBytes(FormatJson(body))}, 0600).IsOk()) {
    return;
  }
  std::error_code error;
  std::filesystem::remove(path, error);
}

}  // namespace

std::string GetText(const Json& object, std::string_view key) {
  const Json& value = GetMember(object, key);
  return value.is_string() ? value.get<std::string>() : std::string();
}

std::string GetErrorMessage(std::string_view body) {
  const Result<Json> json = ParseJsonObject(body);
  const std::string message = json.IsOk() ? GetText(GetMember(*json, "error"), "message") : "";
  return message.empty() ? AbbreviateJson(body) : message;
}

Status ConvertErrorResponse(const net::HttpResponse& response, const net::ServerUrl& url) {
  return MakeError(ConvertHttpStatus(response.status), "{} (HTTP {} from {})",
                   GetErrorMessage(response.body), response.status, net::FormatServerUrl(url));
}

Result<StationClient> StationClient::Create(const StationLocation& location) {
  StationClient client;
  if (!location.directory.empty()) {
    CODEDLM_RETURN_IF_ERROR(client.ReadStationDirectory(location.directory));
  }
  if (!location.urls.empty()) CODEDLM_RETURN_IF_ERROR(client.SetUrls(location.urls));
  if (!location.api_key.empty()) client.api_key_ = location.api_key;
  if (!location.api_key_file.empty()) {
    CODEDLM_ASSIGN_OR_RETURN(client.api_key_, ReadKeyFile(location.api_key_file));
  }
  if (location.api_key.empty() && location.api_key_file.empty()) {
    client.signing_directory_ = location.directory;
  }
  client.has_directory_ca_ = location.ca_file.empty();
  if (!location.ca_file.empty()) client.ca_file_ = location.ca_file;
  if (client.urls_.empty()) {
    return MakeError(StatusCode::kInvalidArgument, "name the station with --directory or --url");
  }
  if (client.api_key_.empty()) {
    return MakeError(StatusCode::kInvalidArgument,
                     "give an API key with --api-key-file, --api-key or CODEDLM_API_KEY");
  }
  if (!std::ranges::all_of(client.api_key_, [](char byte) { return byte > ' ' && byte <= '~'; })) {
    return MakeError(StatusCode::kInvalidArgument,
                     "the API key must be printable ASCII without spaces");
  }
  client.discovers_urls_ = client.urls_.size() == 1;
  return client;
}

Result<StationClient> StationClient::CreateForOperator(const station::StationDirectory& directory,
                                                       const station::StationSpec& spec) {
  StationClient client;
  client.has_directory_ca_ = true;
  client.SignCalls(directory);
  if (std::filesystem::exists(directory.GetPath() / "cluster.json")) {
    CODEDLM_RETURN_IF_ERROR(client.ReadStationDirectory(directory.GetPath()));
    return client;
  }
  const station::NodeName node{net::NodeRole::kCoordinator, 0};
  const std::filesystem::path path = directory.GetConfigFile(node);
  CODEDLM_ASSIGN_OR_RETURN(const std::string text, directory.FormatNodeConfig(spec, node));
  CODEDLM_ASSIGN_OR_RETURN(const toml::table table, station::ParseToml(text, path));
  CODEDLM_ASSIGN_OR_RETURN(const station::CoordinatorConfig config,
                           ParseCoordinatorConfig(table, path, station::FileAccess::kNone));
  client.urls_ = ListApiUrls(config);
  if (config.https_certificate_file == config.credentials.certificate_file) {
    client.ca_file_ = directory.GetCaFile(node.role);
  }
  return client;
}

void StationClient::SignCalls(const station::StationDirectory& directory) {
  signing_directory_ = directory.GetPath();
  signs_with_store_ = true;
}

Result<std::string> StationClient::SignToken(const net::ServerUrl& url, bool is_challenged) const {
  CODEDLM_ASSIGN_OR_RETURN(auto call, StartRawCall(url, {.path = station::kSpecRevisionPath}));
  CODEDLM_RETURN_IF_ERROR(ReadErrorResponse(*call, url));
  CODEDLM_ASSIGN_OR_RETURN(const std::string body, call->ReadBody(kMaxJsonBytes));
  CODEDLM_ASSIGN_OR_RETURN(const Json reply, ParseJsonObject(body));
  if (!is_challenged && !signs_with_store_ && GetMember(reply, "has_store") != false) {
    return MakeError(StatusCode::kPermissionDenied, "the coordinator has the present key");
  }
  CODEDLM_ASSIGN_OR_RETURN(
      const station::CertifiedKey authority,
      station::StationDirectory(signing_directory_).ReadAuthority(net::NodeRole::kCoordinator));
  return station::SignOperatorToken(*authority.key, GetText(reply, "revision"));
}

Status StationClient::ReadStationDirectory(const std::filesystem::path& directory) {
  const std::filesystem::path cluster_file = directory / "cluster.json";
  if (std::filesystem::exists(cluster_file)) {
    CODEDLM_ASSIGN_OR_RETURN(const Bytes bytes, ReadFile(cluster_file));
    const Result<Json> cluster = ParseJsonObject(ViewText(bytes));
    CODEDLM_RETURN_IF_ERROR(cluster.GetStatus().AddContext(cluster_file.string()));
    api_key_ = GetText(*cluster, "api_key");
    ca_file_ = GetText(*cluster, "ca_file");
    return SetUrls(ListCoordinatorUrls(*cluster)).AddContext(cluster_file.string());
  }
  const station::StationDirectory station(directory);
  if (!station.HasStation()) {
    return MakeError(StatusCode::kNotFound,
                     "{} has no station: create one with 'codedlm up' or 'codedlm init'",
                     directory.string());
  }
  CODEDLM_ASSIGN_OR_RETURN(
      const station::CoordinatorConfig config,
      station::LoadCoordinatorConfig(station.GetConfigFile({net::NodeRole::kCoordinator, 0})));
  urls_ = ListApiUrls(config);
  api_key_ = config.api_key;
  // A rollback can restore the option api_key_file, but not the key in that file.
  if (const auto record = station.ReadRecord();
      record.IsOk() && record->retired_key_digests.contains(station::FormatKeyDigest(api_key_))) {
    CODEDLM_ASSIGN_OR_RETURN(api_key_, station::ReadSecretFile(station.GetApiKeyFile()));
  }
  if (config.https_certificate_file == config.credentials.certificate_file) {
    ca_file_ = config.credentials.coordinator_ca_file;
  }
  return {};
}

Status StationClient::SetUrls(const std::vector<std::string>& urls) {
  urls_.clear();
  for (const std::string& text : urls) {
    CODEDLM_ASSIGN_OR_RETURN(net::ServerUrl url, net::ParseServerUrl(text));
    urls_.push_back(std::move(url));
  }
  return {};
}

Result<std::unique_ptr<net::HttpCall>> StationClient::StartCall(net::HttpRequest request) const {
  return StartCall(GetCurrentUrl(), std::move(request));
}

Result<std::unique_ptr<net::HttpCall>> StationClient::StartCall(const net::ServerUrl& url,
                                                                net::HttpRequest request) const {
  request = AuthorizeRequest(std::move(request));
  Status refusal;
  bool is_challenged = false;
  if (!api_key_.empty()) {
    CODEDLM_ASSIGN_OR_RETURN(auto call, StartRawCall(url, request));
    refusal = ReadErrorResponse(*call, url);
    if (refusal.IsOk()) return call;
    const auto& response = call->GetResponse();
    is_challenged =
        net::GetHeader(response.headers, "www-authenticate") == station::kOperatorChallenge;
    if ((response.status != 401 && !is_challenged) || signing_directory_.empty()) return refusal;
  }
  const Result<std::string> token = SignToken(url, is_challenged);
  if (!token.IsOk()) return refusal.IsOk() ? token.GetStatus() : refusal;
  request.headers["authorization"] = "Bearer " + *token;
  CODEDLM_ASSIGN_OR_RETURN(auto call, StartRawCall(url, request));
  CODEDLM_RETURN_IF_ERROR(ReadErrorResponse(*call, url));
  return call;
}

Result<std::unique_ptr<net::HttpCall>> StationClient::StartRawCall(
    const net::ServerUrl& url, const net::HttpRequest& request,
    std::function<bool()> should_keep_waiting) const {
  Result<std::unique_ptr<net::HttpCall>> call = net::HttpCall::Start(
      url, request, {ca_file_, kCallTimeout, should_keep_waiting, has_directory_ca_});
  // A directory has no CA for an https_certificate_file. The system's CAs come first, because one
  // command can call several stations with different issuers.
  if (call.GetStatus().GetCode() == StatusCode::kPermissionDenied && ca_file_.empty()) {
    if (const std::filesystem::path ca_file = ReadCaFileVariable(); !ca_file.empty())
      call = net::HttpCall::Start(url, request,
                                  {ca_file, kCallTimeout, std::move(should_keep_waiting)});
  }
  if (call.GetStatus().GetCode() != StatusCode::kPermissionDenied || urls_.size() == 1) return call;
  // Another coordinator may have a valid certificate.
  return Status(StatusCode::kUnavailable, call.GetStatus().GetMessage());
}

net::HttpRequest StationClient::AuthorizeRequest(net::HttpRequest request) const {
  request.headers["authorization"] = "Bearer " + api_key_;
  request.headers["x-client-time"] = std::to_string(std::time(nullptr));
  if (!request.body.empty()) request.headers["content-type"] = "application/json";
  return request;
}

void StationClient::SelectCoordinator(const net::ServerUrl& url) {
  const auto position = std::find(urls_.begin(), urls_.end(), url);
  if (position != urls_.end()) url_index_ = position - urls_.begin();
}

Result<Json> StationClient::FetchJsonOnce(const net::HttpRequest& request) const {
  CODEDLM_ASSIGN_OR_RETURN(const auto call, StartCall(request));
  CODEDLM_ASSIGN_OR_RETURN(const std::string body, call->ReadBody(kMaxJsonBytes));
  return ParseJsonObject(body);
}

Result<Json> StationClient::FetchJson(const net::HttpRequest& request) {
  std::string reasons;
  Status refusal;
  for (size_t attempt = 0; attempt < urls_.size(); ++attempt) {
    Result<Json> json = FetchJsonOnce(request);
    const StatusCode code = json.GetStatus().GetCode();
    if (code != StatusCode::kUnavailable && code != StatusCode::kPermissionDenied) return json;
    if (code == StatusCode::kPermissionDenied && refusal.IsOk()) refusal = json.GetStatus();
    reasons += "\n  " + json.GetStatus().GetMessage();
    SelectNextCoordinator();
  }
  CODEDLM_RETURN_IF_ERROR(refusal);
  return MakeError(StatusCode::kUnavailable, "no coordinator is available:{}", reasons);
}

Result<Json> StationClient::SendCommand(net::HttpRequest request,
                                        std::chrono::seconds retry_timeout) {
  const auto deadline = std::chrono::steady_clock::now() + retry_timeout;
  const auto fetch_with_retries = [&](const net::HttpRequest& attempt) {
    Result<Json> reply = FetchJson(attempt);
    while (reply.GetStatus().GetCode() == StatusCode::kUnavailable &&
           std::chrono::steady_clock::now() < deadline) {
      std::this_thread::sleep_for(kCommandRetryDelay);
      reply = FetchJson(attempt);
    }
    return reply;
  };
  CODEDLM_RETURN_IF_ERROR(
      AddCommandHeaders(fetch_with_retries({.path = "/v1/revision"}), request.headers));
  return fetch_with_retries(request);
}

Result<Json> StationClient::SendCoordinatorCommand(net::HttpRequest request) const {
  CODEDLM_RETURN_IF_ERROR(
      AddCommandHeaders(FetchJsonOnce({.path = request.path + "/revision"}), request.headers));
  return FetchJsonOnce(request);
}

Status StationClient::DiscoverCoordinators() {
  if (!discovers_urls_) return {};
  CODEDLM_ASSIGN_OR_RETURN(const Json status, FetchJson({.path = "/v1/status"}));
  return SetDiscoveredUrls(status);
}

// The failure of the one coordinator that the user named does not show that the station is dark.
Status StationClient::DiscoverThroughSavedUrls(const Status& first_url_error) {
  CODEDLM_RETURN_IF_ERROR(SetDiscoveredUrls(LoadPeerList(GetPeerCacheFile(urls_[0], api_key_))));
  if (urls_.size() == 1) return first_url_error;
  StationClient others = *this;
  others.urls_.erase(others.urls_.begin());
  CODEDLM_ASSIGN_OR_RETURN(const Json status, others.FetchJson({.path = "/v1/status"}));
  SelectCoordinator(others.GetCurrentUrl());
  return SetDiscoveredUrls(status);
}

Status StationClient::SetDiscoveredUrls(const Json& status) {
  std::vector<net::ServerUrl> urls = {urls_[0]};
  for (const std::string& text : ListCoordinatorUrls(status)) {
    CODEDLM_ASSIGN_OR_RETURN(const net::ServerUrl url, net::ParseServerUrl(text));
    // Behind an HTTPS proxy the station reports plain URLs, which must not get the key.
    if (url != urls[0] && url.is_https == urls[0].is_https) urls.push_back(url);
  }
  const net::ServerUrl current_url = GetCurrentUrl();
  urls_ = std::move(urls);
  url_index_ = 0;
  SelectCoordinator(current_url);
  return {};
}

Status StationClient::DiscoverStations() {
  Status status = DiscoverCoordinators();
  if (status.GetCode() == StatusCode::kUnavailable && urls_.size() == 1)
    status = DiscoverThroughSavedUrls(status);
  UpdatePeers(status.IsOk() ? FetchJson({.path = "/v1/peers"}) : Result<Json>(status));
  return is_station_dark_ && !SelectOwnPeers().empty() ? Status() : status;
}

void StationClient::UpdatePeers(const Result<Json>& body) {
  const std::filesystem::path cache_file = GetPeerCacheFile(urls_[0], api_key_);
  is_station_dark_ = body.GetStatus().GetCode() == StatusCode::kUnavailable;
  if (body.IsOk()) {
    peers_ = ParsePeerStations(*body, urls_[0]);
    Json saved_body = *body;
    for (const net::ServerUrl& url : urls_)
      saved_body["coordinators"].push_back({{"url", net::FormatServerUrl(url)}});
    SavePeerList(cache_file, saved_body);
  } else if (body.GetStatus().GetCode() == StatusCode::kPermissionDenied) {
    // With this key, the client would never learn that a peer has been removed.
    peers_.emplace();
    SavePeerList(cache_file, Json::object());
  } else if (!peers_ && is_station_dark_) {
    peers_ = ParsePeerStations(LoadPeerList(cache_file), urls_[0]);
  }
}

void StationClient::SwitchToPeer(const PeerStation& peer) {
  urls_ = peer.urls;
  url_index_ = 0;
  discovers_urls_ = false;
  peers_.reset();
  signing_directory_.clear();
}

}  // namespace codedlm::client
