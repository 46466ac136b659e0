#pragma once

#include <map>
#include <memory>
#include <optional>

#include "base/event_loop.h"
#include "base/transport.h"
#include "net/multicast/datagram_parity.h"
#include "net/multicast/datagram_sockets.h"
#include "net/multicast/multicast.pb.h"
#include "net/multicast/multicast_message.h"
#include "net/multicast/repair_timeout.h"

namespace codedlm::net {

// A Transport whose peers are MulticastSenders. It merges each peer's multicast and unicast frames
// into the order in which they were sent. It relays datagrams as a peer directs. It trusts the
// peers, but no datagram.
class MulticastReceiver final : public Transport, private TransportHandler {
 public:
  MulticastReceiver(EventLoop& loop, std::unique_ptr<Transport> connections,
                    ReceiverSocketOpener open_socket)
      : loop_(loop), connections_(std::move(connections)), open_socket_(std::move(open_socket)) {}

  void SetHandler(TransportHandler& handler) override;
  void SendFrame(uint32_t peer_index, Frame frame) override;
  size_t GetQueuedBytes(uint32_t peer_index) const override;
  void CloseConnection(uint32_t peer_index) override;

 private:
  // A frame that is known to exist and is not yet delivered.
  struct PendingFrame {
    std::optional<Frame> frame;
    std::optional<uint64_t> message_number;  // Set once a message for it has been opened.
    uint32_t forwarded_parity_index = 0;
    bool are_datagrams_requested = false;
    bool is_whole_frame_requested = false;
  };

  struct Peer {
    uint32_t index = 0;
    // From the offer.
    uint32_t stream_id = 0;
    uint32_t recipient_index = 0;
    std::optional<RecipientCipher> cipher;
    std::unique_ptr<ReceiverSocket> group_socket;
    std::unique_ptr<ReceiverSocket> relay_socket;
    bool is_probe_expected = false;

    std::map<uint32_t, UdpAddress> relay_addresses;  // By recipient index.
    // Received datagrams that are yet to be forwarded, and to whom.
    Bytes forward_batch;
    uint32_t forward_mask = 0;

    uint64_t delivered_count = 0;
    std::map<uint64_t, PendingFrame> pending;                          // By sequence.
    std::map<uint64_t, std::unique_ptr<MessageAssembler>> assemblers;  // By message number.
    // No more datagrams are on their way for lower sequences.
    uint64_t transmitted_end = 0;
    // Lower sequences are complete, or their repair is requested.
    uint64_t checked_end = 0;
    bool is_loss_check_scheduled = false;
    ParityDecoder parity_decoder;
    RepairTimeout repair_timeout;
    std::optional<TimePoint> last_message_time;  // Of an authentic first datagram.
    // Delivered since the last frame to the peer, whose trailer acknowledged all before.
    size_t unacknowledged_bytes = 0;
    size_t unacknowledged_count = 0;
    CallbackGuard guard;
  };

  bool IsPeerAllowed(const PeerIdentity& peer) override { return handler_->IsPeerAllowed(peer); }
  void OnConnected(const PeerIdentity& peer) override;
  void OnFrame(uint32_t peer_index, Frame frame) override;
  void OnDisconnected(uint32_t peer_index) override;

  void SendWithTrailer(Peer& peer, Frame frame, bool is_control);
  void SendControl(Peer& peer, const proto::MulticastControl& control);
  // Returns false if the frame is malformed.
  bool HandleControl(Peer& peer, const Frame& frame);
  bool AcceptOffer(Peer& peer, const proto::MulticastOffer& offer);
  // Returns null on failure.
  std::unique_ptr<ReceiverSocket> OpenSocket(Peer& peer, std::optional<UdpAddress> group);

  void HandleDatagrams(Peer& peer, ByteView datagrams);
  // `datagram.body` may be padded.
  void AssembleDatagram(Peer& peer, Datagram datagram);
  void CheckEndOfMessage(Peer& peer, const DatagramHeader& header);
  void OpenMessage(Peer& peer, const Datagram& first);
  static void QueueForForwarding(Peer& peer, const Datagram& datagram, uint32_t forward_mask);
  static void ForwardBatch(Peer& peer);
  void StoreFrame(Peer& peer, uint64_t sequence, Frame frame);
  // Delivers the frames that are next in order, and schedules a loss check if one is needed.
  void DeliverFrames(Peer& peer);
  void ScheduleLossCheck(Peer& peer);
  void CheckForLosses(Peer& peer, uint64_t end_sequence);
  // Returns false if the frame is complete, or the repair has been requested before.
  bool RequestRepair(Peer& peer, uint64_t sequence);

  EventLoop& loop_;
  std::unique_ptr<Transport> connections_;
  ReceiverSocketOpener open_socket_;
  TransportHandler* handler_ = nullptr;
  std::map<uint32_t, Peer> peers_;  // The connected ones.
  // The last finished one, whose cipher and hash contexts the next message reuses.
  std::unique_ptr<MessageAssembler> spare_assembler_;
};

}  // namespace codedlm::net
