#pragma once

#include <array>
#include <map>
#include <memory>
#include <optional>

#include "base/event_loop.h"
#include "base/transport.h"
#include "net/multicast/datagram_sockets.h"
#include "net/multicast/reply_message.h"

namespace codedlm::net {

// A Transport that also takes frames from its peers' ReplySenders by UDP, on one socket for all,
// and merges them with each connection's frames into the order in which they were sent. It trusts
// no peer and no datagram. Peer indexes are below kMaxRecipientCount.
class ReplyReceiver final : public Transport, private TransportHandler {
 public:
  // A peer is closed if more than this waits behind a missing frame.
  static constexpr size_t kMaxEarlyBytes = 16 << 20;
  // Past this many datagrams that are not full within the window, reading pauses until its end.
  static constexpr uint32_t kMaxShortDatagramCount = 20'000;
  static constexpr Duration kRateWindow = std::chrono::milliseconds(100);

  ReplyReceiver(EventLoop& loop, std::unique_ptr<Transport> connections,
                ReceiverSocketOpener open_socket);

  void SetHandler(TransportHandler& handler) override;
  void SendFrame(uint32_t peer_index, Frame frame) override {
    connections_->SendFrame(peer_index, std::move(frame));
  }
  size_t GetQueuedBytes(uint32_t peer_index) const override {
    return connections_->GetQueuedBytes(peer_index);
  }
  void CloseConnection(uint32_t peer_index) override;

 private:
  struct Peer {
    Peer(uint32_t peer_index, const MulticastKey& key) : index(peer_index), cipher(key) {}

    uint32_t index;
    ReplyCipher cipher;
    bool is_closed = false;
    bool is_probe_expected = true;
    uint64_t delivered_count = 0;
    uint64_t connection_sequence = 0;  // Of the connection's next frame.
    uint64_t sent_count = 0;           // As far as it is known.
    std::map<uint64_t, Frame> early_frames;
    size_t early_bytes = 0;
    size_t unacknowledged_bytes = 0;  // Of the frames that have arrived by UDP.
    bool is_loss_check_scheduled = false;
    std::optional<uint64_t> reported_sequence;  // The last missing one.
    CallbackGuard guard;
  };

  bool IsPeerAllowed(const PeerIdentity& peer) override { return handler_->IsPeerAllowed(peer); }
  void OnConnected(const PeerIdentity& peer) override;
  void OnFrame(uint32_t peer_index, Frame frame) override;
  void OnDisconnected(uint32_t peer_index) override;

  void HandleDatagrams(ByteView datagrams);
  void HandleDatagram(Peer& peer, const Datagram& datagram);
  void CountShortDatagram();
  // Delivers the frame and those that have waited for it, or stores it.
  void AddFrame(Peer& peer, uint64_t sequence, Frame frame);
  void ScheduleLossCheck(Peer& peer);
  void CheckForLoss(Peer& peer, uint64_t sent_count);

  EventLoop& loop_;
  std::unique_ptr<Transport> connections_;
  ReceiverSocketOpener open_socket_;
  TransportHandler* handler_ = nullptr;
  std::unique_ptr<ReceiverSocket> socket_;                     // Opened for the first connection.
  std::array<std::optional<Peer>, kMaxRecipientCount> peers_;  // Set while connected.
  uint32_t first_stream_id_ = 0;                               // That of peer 0.
  TimePoint window_start_;
  uint32_t short_datagram_count_ = 0;
  bool is_paused_ = false;
  CallbackGuard guard_;
};

}  // namespace codedlm::net
