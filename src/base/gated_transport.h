#pragma once

#include <deque>
#include <functional>
#include <map>

#include "base/check_gate.h"
#include "base/transport.h"

namespace codedlm {

enum class FrameGating {
  kChecked,    // Contains computed data, and waits for the gate.
  kOrdered,    // Waits only for the earlier frames to the same peer.
  kImmediate,  // May overtake earlier frames.
};

// Holds outgoing frames until a CheckGate releases them. Held frames count as queued bytes, and are
// dropped when their connection closes.
class GatedTransport final : public Transport, private TransportHandler {
 public:
  using FrameClassifier = std::function<FrameGating(const Frame& frame)>;

  // `inner` outlives this object, and uses the loop of `gate`.
  GatedTransport(Transport& inner, CheckGate gate, FrameClassifier classify_frame);

  void SetHandler(TransportHandler& handler) override;
  void SendFrame(uint32_t peer_index, Frame frame) override;
  size_t GetQueuedBytes(uint32_t peer_index) const override;
  void CloseConnection(uint32_t peer_index) override { inner_.CloseConnection(peer_index); }

 private:
  struct HeldFrame {
    Frame frame;
    uint64_t check_number = 0;  // The frame is sent once this check has passed.
  };

  struct Connection {
    std::deque<HeldFrame> frames;
    size_t held_bytes = 0;
  };

  bool IsPeerAllowed(const PeerIdentity& peer) override { return handler_->IsPeerAllowed(peer); }
  void OnConnected(const PeerIdentity& peer) override;
  void OnFrame(uint32_t peer_index, Frame frame) override;
  void OnDisconnected(uint32_t peer_index) override;

  void ReleaseFrames(uint32_t peer_index, uint64_t passed_check_number);

  Transport& inner_;
  CheckGate gate_;
  FrameClassifier classify_frame_;
  TransportHandler* handler_ = nullptr;
  std::map<uint32_t, Connection> connections_;  // By peer index.
  uint64_t last_check_number_ = 0;
  CallbackGuard guard_;
};

}  // namespace codedlm
