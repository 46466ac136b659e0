#pragma once

#include <deque>
#include <memory>
#include <optional>
#include <vector>

#include "base/event_loop.h"
#include "base/transport.h"
#include "net/multicast/datagram_sockets.h"
#include "net/multicast/multicast.pb.h"
#include "net/multicast/multicast_message.h"

namespace codedlm::net {

struct FanOutOptions {
  std::optional<UdpAddress> group;  // Without it, there is no multicast.
  bool uses_relays = false;
  bool uses_reply_datagrams = false;  // Whether AddMulticastSender adds a ReplyReceiver.
  // A message for more recipients has a digest. At most kMaxTaggedRecipientCount.
  uint32_t tagged_recipient_limit = 0;
  // A shorter frame has a digest, because each tag also has a fixed cost and takes link time.
  size_t min_tagged_frame_bytes = 6 << 10;
};

// A Transport whose SendToMany puts one copy of a frame on the link, by UDP multicast, and keeps
// the contract of SendFrame: what a peer misses is repaired on its connection. A peer gets
// multicast only after it has received a probe. Until then, other such peers relay the datagrams to
// it. A peer that loses whole frames gets unicast. Each peer is a MulticastReceiver, and is
// untrusted. docs/design/network.md describes the protocol.
class MulticastSender final : public Transport, private TransportHandler {
 public:
  // A peer with more unacknowledged multicast than either limit gets unicast.
  static constexpr size_t kMaxUnacknowledgedBytes = 16 << 20;
  static constexpr size_t kMaxUnacknowledgedFrames = 4096;

  // Peer indexes are below kMaxRecipientCount.
  MulticastSender(EventLoop& loop, std::unique_ptr<Transport> connections,
                  std::unique_ptr<SenderSocket> socket, const FanOutOptions& options);

  void SetHandler(TransportHandler& handler) override;
  void SendFrame(uint32_t peer_index, Frame frame) override;
  uint32_t SendToMany(uint32_t peer_mask, const Frame& frame, bool allows_relays) override;
  size_t GetQueuedBytes(uint32_t peer_index) const override;
  void CloseConnection(uint32_t peer_index) override;

 private:
  struct Message {
    Frame frame;
    SharedBytes datagrams;  // Without parity.
    TimePoint send_time;
    uint64_t stream_end = 0;  // submitted_bytes_ after this message.
    std::vector<std::pair<uint32_t, uint32_t>> forward_masks;  // Each with its relay's index.
  };

  enum class Repair { kNone, kDatagrams, kWholeFrame };

  struct UnacknowledgedFrame {
    uint64_t sequence = 0;
    std::shared_ptr<const Message> message;
    Repair repair = Repair::kNone;  // The largest one sent.
  };

  // A peer that is being probed may also take part in relaying.
  enum class Mode { kUnicast, kProbing, kMulticast, kSuspended };

  struct Peer {
    explicit Peer(const MulticastKey& new_key) : key(new_key), cipher(new_key) {}

    MulticastKey key;
    RecipientCipher cipher;
    Mode mode = Mode::kUnicast;
    bool accepts_tags = false;
    uint64_t next_sequence = 0;
    uint64_t announced_end = 0;  // The last transmitted_end sent.
    std::deque<UnacknowledgedFrame> unacknowledged;
    size_t unacknowledged_bytes = 0;
    uint32_t consecutive_loss_count = 0;  // Of whole frames.
    Duration suspension_length{};
    uint64_t udp_frame_count = 0;  // Delivered since the last suspension.
    std::optional<UdpAddress> relay_address;
    TimePoint relay_demotion_end;  // Until then, other peers are preferred as relays.
    CallbackGuard guard;
  };

  bool IsPeerAllowed(const PeerIdentity& peer) override { return handler_->IsPeerAllowed(peer); }
  void OnConnected(const PeerIdentity& peer) override;
  void OnFrame(uint32_t peer_index, Frame frame) override;
  void OnDisconnected(uint32_t peer_index) override;

  // Returns the peers of `peer_mask` that are in `mode` and can take more datagrams.
  std::vector<Recipient> SelectRecipients(uint32_t peer_mask, Mode mode);
  // Returns the peers of `peer_mask` to reach by relays, with the relays' forward masks set.
  std::vector<Recipient> PlanRelays(uint32_t peer_mask);
  FrameAuthentication ChooseAuthentication(const Frame& frame,
                                           std::span<const Recipient> recipients) const;
  void SendMessage(const Frame& frame, std::vector<Recipient> recipients,
                   std::vector<UdpAddress> destinations);
  void SubmitDatagrams(SharedBytes datagrams, std::vector<UdpAddress> destinations);
  void SendControl(uint32_t peer_index, const proto::MulticastControl& control,
                   SharedBytes payload = nullptr);

  void OfferGroup(uint32_t peer_index);
  void ScheduleProbe(Duration delay);
  void SuspendPeer(uint32_t peer_index);
  void RecordRelayPort(uint32_t peer_index, uint32_t port);
  // Any loss counts, because a tampered relay can delay a frame by dropping one datagram.
  void DemoteRelayOf(uint32_t peer_index, const Message& message);
  // Turns parity on if such losses are frequent.
  void RecordDatagramLoss();

  // Tells peers of transmitted frames that they have not acknowledged, so that they notice a loss
  // that no later datagram reveals.
  void ScheduleAnnouncement();
  void AnnounceTransmittedFrames(uint64_t transmitted_bytes);
  void ReleaseAcknowledgedFrames(Peer& peer, uint64_t delivered_count);
  // Returns false if no honest receiver sends `request`.
  bool RepairFrame(uint32_t peer_index, const proto::MulticastRepairRequest& request);

  EventLoop& loop_;
  std::unique_ptr<Transport> connections_;
  std::unique_ptr<SenderSocket> socket_;
  DatagramWriter& writer_;
  const FanOutOptions options_;
  TransportHandler* handler_ = nullptr;
  std::array<std::optional<Peer>, kMaxRecipientCount> peers_;  // Set while connected.
  MessageEncoder encoder_;
  uint32_t stream_id_ = 0;
  uint64_t last_message_number_ = kProbeMessageNumber;
  uint64_t submitted_bytes_ = 0;
  Duration mean_acknowledgement_time_{};
  // Message numbers: a loss before the first one is frequent, and those before the second get
  // parity.
  uint64_t loss_window_end_ = 0;
  uint64_t parity_end_ = 0;
  bool is_announcement_scheduled_ = false;
  std::optional<TimePoint> next_probe_time_;
  CallbackGuard guard_;
};

}  // namespace codedlm::net
