#pragma once

#include <vector>

#include "client/station_client.h"

namespace codedlm::client {

// The order in which one call tries coordinators: those of its own station and, once that is dark,
// all of one peer station, then one of its own again, then those of the next peer.
class CallRoute {
 public:
  // `home` supplies the station's own coordinators, and is left at the last one that was tried.
  CallRoute(StationClient& home, std::vector<PeerStation> peers, bool starts_at_peer)
      : home_(home),
        peers_(std::move(peers)),
        is_at_peer_(starts_at_peer && HasPeers()),
        has_left_home_(is_at_peer_) {}

  bool HasPeers() const { return !peers_.empty(); }
  // Null at the call's own station. The first of its URLs is the current one.
  const PeerStation* GetPeer() const { return is_at_peer_ ? &peers_.front() : nullptr; }
  const net::ServerUrl& GetUrl() const {
    return is_at_peer_ ? peers_.front().urls.front() : home_.GetCurrentUrl();
  }

  // Makes `peers` the only other stations, in their order so far. A call at another goes home.
  void UpdatePeers(std::vector<PeerStation> peers);
  // The current coordinator has served the call, so the others of its station are next.
  void RecordSuccess();
  void SelectNextCoordinator(bool is_home_dark);

 private:
  StationClient& home_;
  std::vector<PeerStation> peers_;  // The current or next one is first.
  bool is_at_peer_;
  bool has_left_home_;
  size_t peer_failure_count_ = 0;
};

}  // namespace codedlm::client
