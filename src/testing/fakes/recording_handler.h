#pragma once

#include <map>
#include <utility>
#include <vector>

#include "base/status.h"
#include "base/transport.h"

namespace codedlm::testing {

// Records a transport's events, and aborts if their order breaks the transport's contract.
struct RecordingHandler : TransportHandler {
  void OnConnected(const PeerIdentity& peer) override {
    CODEDLM_CHECK(connected_peers.emplace(peer.index, peer).second);
  }
  void OnFrame(uint32_t peer_index, Frame frame) override {
    CODEDLM_CHECK(connected_peers.contains(peer_index));
    frames.push_back(std::move(frame));
  }
  void OnDisconnected(uint32_t peer_index) override {
    CODEDLM_CHECK(connected_peers.erase(peer_index) == 1);
    ++disconnect_count;
  }

  std::map<uint32_t, PeerIdentity> connected_peers;
  std::vector<Frame> frames;
  int disconnect_count = 0;
};

}  // namespace codedlm::testing
