#pragma once

#include <deque>
#include <map>
#include <memory>
#include <optional>

#include "base/event_loop.h"
#include "base/transport.h"
#include "net/multicast/datagram_sockets.h"
#include "net/multicast/reply_message.h"

namespace codedlm::net {

// A Transport that sends short frames by UDP to each peer that is a ReplyReceiver, which spares
// that peer TCP's acknowledgements. UDP has no congestion control, so after any loss it repeats the
// unacknowledged frames on the connection, and keeps to that for a time. It trusts the peers.
// docs/design/network.md describes the protocol.
class ReplySender final : public Transport, private TransportHandler {
 public:
  // With more unacknowledged datagrams than this, frames take the connection.
  static constexpr size_t kMaxUnacknowledgedBytes = 1 << 20;

  // Returns the IPv4 address of a connected peer.
  using AddressFinder = std::function<std::optional<uint32_t>(uint32_t peer_index)>;

  ReplySender(EventLoop& loop, std::unique_ptr<Transport> connections,
              ReceiverSocketOpener open_socket, AddressFinder find_address)
      : loop_(loop),
        connections_(std::move(connections)),
        open_socket_(std::move(open_socket)),
        find_address_(std::move(find_address)) {}

  void SetHandler(TransportHandler& handler) override;
  void SendFrame(uint32_t peer_index, Frame frame) override;
  size_t GetQueuedBytes(uint32_t peer_index) const override;
  void CloseConnection(uint32_t peer_index) override { connections_->CloseConnection(peer_index); }

 private:
  struct Peer {
    uint32_t index = 0;
    uint64_t next_sequence = 0;
    uint64_t connection_sequence = 0;  // What the peer takes the connection's next frame to have.
    TimePoint send_time;               // Of the last frame.

    // Set by the offer.
    std::unique_ptr<ReceiverSocket> socket;
    std::optional<ReplyCipher> cipher;
    UdpAddress destination;
    uint32_t stream_id = 0;

    bool is_probe_received = false;
    TimePoint next_probe_time;
    Duration probe_delay{};
    TimePoint suspension_end;
    Duration suspension_length{};
    uint64_t delivered_bytes = 0;  // By UDP, since the last loss.

    std::deque<std::pair<uint64_t, Frame>> unacknowledged;  // With their sequences.
    size_t unacknowledged_bytes = 0;
    bool is_announcement_scheduled = false;
    CallbackGuard guard;
  };

  bool IsPeerAllowed(const PeerIdentity& peer) override { return handler_->IsPeerAllowed(peer); }
  void OnConnected(const PeerIdentity& peer) override;
  void OnFrame(uint32_t peer_index, Frame frame) override;
  void OnDisconnected(uint32_t peer_index) override;

  void AcceptOffer(Peer& peer, const proto::ReplyOffer& offer);
  // Returns whether UDP is known to work. If not, sends a probe when one is due.
  bool CheckDatagramPath(Peer& peer, TimePoint now);
  void SendOnConnection(Peer& peer, uint64_t sequence, Frame frame);
  void AnnounceSequence(Peer& peer, uint64_t sequence);
  // Tells the peer of datagrams that no later frame has followed, so that it notices their loss.
  void ScheduleAnnouncement(Peer& peer, int postponement_count);
  static void ReleaseFrames(Peer& peer, uint64_t delivered_count);
  void RepairFrames(Peer& peer, uint64_t missing_sequence);

  EventLoop& loop_;
  std::unique_ptr<Transport> connections_;
  ReceiverSocketOpener open_socket_;
  AddressFinder find_address_;
  TransportHandler* handler_ = nullptr;
  std::map<uint32_t, Peer> peers_;  // The connected ones.
};

}  // namespace codedlm::net
