#pragma once

#include <utility>

#include "base/transport.h"

namespace codedlm::testing {

// Forwards every call to an inner transport, and every event of that transport to the handler.
class TransportDecorator : public Transport, protected TransportHandler {
 public:
  explicit TransportDecorator(Transport& inner) : inner_(inner) {}

  void SetHandler(TransportHandler& handler) override {
    handler_ = &handler;
    inner_.SetHandler(*this);
  }
  void SendFrame(uint32_t peer_index, Frame frame) override {
    inner_.SendFrame(peer_index, std::move(frame));
  }
  size_t GetQueuedBytes(uint32_t peer_index) const override {
    return inner_.GetQueuedBytes(peer_index);
  }
  void CloseConnection(uint32_t peer_index) override { inner_.CloseConnection(peer_index); }

 protected:
  bool IsPeerAllowed(const PeerIdentity& peer) override { return handler_->IsPeerAllowed(peer); }
  void OnConnected(const PeerIdentity& peer) override { handler_->OnConnected(peer); }
  void OnFrame(uint32_t peer_index, Frame frame) override {
    handler_->OnFrame(peer_index, std::move(frame));
  }
  void OnDisconnected(uint32_t peer_index) override { handler_->OnDisconnected(peer_index); }

 private:
  Transport& inner_;
  TransportHandler* handler_ = nullptr;
};

}  // namespace codedlm::testing
