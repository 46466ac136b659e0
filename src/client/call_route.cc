#include "client/call_route.h"

#include <algorithm>

namespace codedlm::client {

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
