#pragma once

#include <cstdint>
#include <memory>
#include <vector>

#include "base/transport.h"

namespace codedlm::net {

// Lets several protocols share one transport. The first byte of a frame's header is its channel.
// The channels share each connection and its send queue.
class TransportMultiplexer final : private TransportHandler {
 public:
  // Becomes the handler of `transport`. Give every channel its handler before the loop runs.
  TransportMultiplexer(Transport& transport, uint8_t channel_count);
  ~TransportMultiplexer() override;

  Transport& GetChannel(uint8_t index);

 private:
  class Channel;

  bool IsPeerAllowed(const PeerIdentity& peer) override;
  void OnConnected(const PeerIdentity& peer) override;
  void OnFrame(uint32_t peer_index, Frame frame) override;
  void OnDisconnected(uint32_t peer_index) override;

  std::vector<std::unique_ptr<Channel>> channels_;
};

}  // namespace codedlm::net
