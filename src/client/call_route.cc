#include "client/call_route.h"

#include <algorithm>

namespace codedlm::client {

void CallRoute::UpdatePeers(std::vector<PeerStation> peers) {
  const auto is_same_station = [](const PeerStation& left, const PeerStation& right) {
    return left.name == right.name && std::ranges::is_permutation(left.urls, right.urls);
  };
  std::vector<PeerStation> kept_peers;
  for (const PeerStation& known : peers_) {
    if (std::erase_if(peers, std::bind_front(is_same_station, known)) > 0)
      kept_peers.push_back(known);
  }
  if (is_at_peer_ && (kept_peers.empty() || !is_same_station(kept_peers.front(), peers_.front()))) {
    is_at_peer_ = false;
    peer_failure_count_ = 0;
  }
  peers_ = std::move(kept_peers);
  std::ranges::move(peers, std::back_inserter(peers_));
}

void CallRoute::RecordSuccess() {
  peer_failure_count_ = 0;
  has_left_home_ = is_at_peer_;
}

void CallRoute::SelectNextCoordinator(bool is_home_dark) {
  if (!is_at_peer_) {
    home_.SelectNextCoordinator();
    has_left_home_ = is_at_peer_ = HasPeers() && (is_home_dark || has_left_home_);
    return;
  }
  std::vector<net::ServerUrl>& urls = peers_.front().urls;
  std::rotate(urls.begin(), urls.begin() + 1, urls.end());
  if (++peer_failure_count_ < urls.size()) return;
  peer_failure_count_ = 0;
  std::rotate(peers_.begin(), peers_.begin() + 1, peers_.end());
  is_at_peer_ = false;
}

}  // namespace codedlm::client
