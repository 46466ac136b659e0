#include "net/transport_multiplexer.h"

#include <algorithm>
#include <utility>

#include "base/status.h"

namespace codedlm::net {

class TransportMultiplexer::Channel final : public Transport {
 public:
  Channel(Transport& transport, uint8_t index) : transport_(transport), index_(index) {}

  TransportHandler& GetHandler() const {
    CODEDLM_CHECK(handler_ != nullptr);
    return *handler_;
  }

  void SetHandler(TransportHandler& handler) override { handler_ = &handler; }
  void SendFrame(uint32_t peer_index, Frame frame) override {
    frame.header.insert(frame.header.begin(), static_cast<char>(index_));
    transport_.SendFrame(peer_index, std::move(frame));
  }
  size_t GetQueuedBytes(uint32_t peer_index) const override {
    return transport_.GetQueuedBytes(peer_index);
  }
  void CloseConnection(uint32_t peer_index) override { transport_.CloseConnection(peer_index); }

 private:
  Transport& transport_;
  uint8_t index_;
  TransportHandler* handler_ = nullptr;
};

TransportMultiplexer::TransportMultiplexer(Transport& transport, uint8_t channel_count) {
  for (uint8_t index = 0; index < channel_count; ++index) {
    channels_.push_back(std::make_unique<Channel>(transport, index));
  }
  transport.SetHandler(*this);
}

TransportMultiplexer::~TransportMultiplexer() = default;

Transport& TransportMultiplexer::GetChannel(uint8_t index) { return *channels_.at(index); }

bool TransportMultiplexer::IsPeerAllowed(const PeerIdentity& peer) {
  return std::all_of(channels_.begin(), channels_.end(), [&](const auto& channel) {
    return channel->GetHandler().IsPeerAllowed(peer);
  });
}

void TransportMultiplexer::OnConnected(const PeerIdentity& peer) {
  for (const auto& channel : channels_) channel->GetHandler().OnConnected(peer);
}

void TransportMultiplexer::OnFrame(uint32_t peer_index, Frame frame) {
  if (frame.header.empty()) return;
  const auto index = static_cast<uint8_t>(frame.header.front());
  if (index >= channels_.size()) return;
  frame.header.erase(0, 1);
  channels_[index]->GetHandler().OnFrame(peer_index, std::move(frame));
}

void TransportMultiplexer::OnDisconnected(uint32_t peer_index) {
  for (const auto& channel : channels_) channel->GetHandler().OnDisconnected(peer_index);
}

}  // namespace codedlm::net
