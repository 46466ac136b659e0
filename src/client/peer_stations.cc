#include "client/peer_stations.h"

#include <algorithm>
#include <cstdlib>
#include <random>

#include "base/digest.h"
#include "client/station_client.h"
#include "cooperative/member_key.h"

namespace codedlm::client {
namespace {

bool IsPlainLoopback(const net::ServerUrl& url) {
  return !url.is_https && net::IsLoopbackHost(url.endpoint.host);
}

// The XDG Base Directory Specification has relative values ignored.
std::filesystem::path ReadDirectoryVariable(const char* name) {
  const char* value = std::getenv(name);  // NOLINT(concurrency-mt-unsafe): nothing sets a variable.
  return value != nullptr && value[0] == '/' ? value : "";
}

}  // namespace

std::vector<PeerStation> ParsePeerStations(const Json& body, const net::ServerUrl& home_url) {
  std::vector<PeerStation> peers;
  for (const bool is_read_only : {false, true}) {
    for (const Json& entry : GetMember(body, is_read_only ? "read_only_peers" : "peers")) {
      PeerStation peer{.name = GetText(entry, "name"),
                       .is_ready = GetMember(entry, "is_ready") == true,
                       .accepts_key = GetMember(entry, "accepts_key") == true,
                       .accepts_member_keys = GetMember(entry, "accepts_member_keys") == true,
                       .is_read_only = is_read_only};
      for (const Json& text : GetMember(entry, "urls")) {
        const Result<net::ServerUrl> url =
            net::ParseServerUrl(text.is_string() ? text.get<std::string>() : "");
        if (url.IsOk() && (url->is_https || (IsPlainLoopback(*url) && IsPlainLoopback(home_url))))
          peer.urls.push_back(*url);
      }
      if (!peer.urls.empty()) peers.push_back(std::move(peer));
    }
  }
  return peers;
}

std::vector<PeerStation> SelectPeerStations(std::vector<PeerStation> peers,
                                            std::string_view api_key, std::string_view listing_key,
                                            std::string_view record_peer_name) {
  std::erase_if(peers, [&](const PeerStation& peer) {
    if (peer.is_read_only && peer.name != record_peer_name) return true;
    if (api_key.starts_with(cooperative::kMemberKeyPrefix)) return !peer.accepts_member_keys;
    return api_key != listing_key || !peer.accepts_key;
  });
  std::minstd_rand generator(std::random_device{}());
  std::ranges::shuffle(peers, generator);
  for (PeerStation& peer : peers) std::ranges::shuffle(peer.urls, generator);
  std::stable_partition(peers.begin(), peers.end(), [](const auto& peer) { return peer.is_ready; });
  return peers;
}

std::filesystem::path GetPeerCacheFile(const net::ServerUrl& home_url, std::string_view api_key) {
  std::filesystem::path directory = ReadDirectoryVariable("XDG_CACHE_HOME");
  if (directory.empty()) {
    directory = ReadDirectoryVariable("HOME");
    if (directory.empty()) return {};
    directory /= ".cache";
  }
  const Digest digest =
      ComputeDigest(ViewBytes(fmt::format("{} {}", net::FormatServerUrl(home_url), api_key)));
  return directory / "codedlm" /
         fmt::format("peers-{}.json", FormatHex(ByteView(digest).first(16)));
}

}  // namespace codedlm::client
