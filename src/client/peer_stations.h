#pragma once

#include <chrono>
#include <filesystem>
#include <string>
#include <string_view>
#include <vector>

#include "base/json.h"
#include "net/http/http_client.h"

namespace codedlm::client {

// A running client asks its station for the peers this often.
inline constexpr std::chrono::seconds kDiscoveryPeriod{10};

// Another station that a client may turn to, as its own station has described it.
struct PeerStation {
  std::string name;
  std::vector<net::ServerUrl> urls;  // Not empty.
  bool is_ready = false;
  bool accepts_key = false;  // The one with which the client has asked.
  bool accepts_member_keys = false;
  bool is_read_only = false;  // It gets no prompt, and only calls for the records of its requests.
};

// Reads the body of GET /v1/peers from `home_url`. Keeps only the URLs whose server the client can
// authenticate: those of HTTPS, and loopback ones if `home_url` is also plain HTTP on loopback.
std::vector<PeerStation> ParsePeerStations(const Json& body, const net::ServerUrl& home_url);

// Returns those of `peers` that accept `api_key`, the ready ones first and otherwise in a random
// order, so that the clients of one station spread out. `listing_key` is the key that asked.
// Omits the read-only peers other than `record_peer_name`.
std::vector<PeerStation> SelectPeerStations(std::vector<PeerStation> peers,
                                            std::string_view api_key, std::string_view listing_key,
                                            std::string_view record_peer_name = {});

// Returns the file in the user's cache directory that keeps the body of GET /v1/peers for later
// runs, or an empty path if the user has no such directory.
std::filesystem::path GetPeerCacheFile(const net::ServerUrl& home_url, std::string_view api_key);

}  // namespace codedlm::client
