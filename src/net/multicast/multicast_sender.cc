#include "net/multicast/multicast_sender.h"

#include <spdlog/spdlog.h>

#include <cmath>

#include "base/backoff.h"
#include "base/random.h"
#include "net/frame_codec.h"
#include "net/multicast/datagram_parity.h"
#include "net/multicast/frame_trailer.h"

namespace codedlm::net {
namespace {

using std::chrono::milliseconds;
using std::chrono::seconds;

// Longer than datagrams wait in the kernel, so that an announcement does not overtake them.
constexpr Duration kMinAnnouncementDelay = milliseconds(4);
constexpr Duration kMaxAnnouncementDelay = milliseconds(50);
constexpr Duration kFirstProbeDelay = milliseconds(5);
constexpr Duration kMaxProbeDelay = seconds(1);
constexpr uint32_t kMaxConsecutiveLosses = 3;
constexpr Duration kMinSuspension = milliseconds(20);
constexpr Duration kMaxSuspension = seconds(10);
// A suspension is twice as long as the last one, unless UDP has delivered this many frames since.
constexpr uint64_t kMinUsefulFrameCount = 64;
// Peers that acknowledge what they have not received cannot grow the writer's queue past this.
constexpr size_t kMaxWriterQueueBytes = 64 << 20;
// Below this size, the extra hop takes longer than the extra copies on a gigabit link.
constexpr size_t kMinRelayedFrameBytes = 4096;
constexpr uint32_t kMinRelayPort = 1024;
constexpr Duration kRelayDemotion = seconds(1);
// Two losses within the first number of messages give parity to the second number of messages.
constexpr uint64_t kLossWindowMessageCount = 128;
constexpr uint64_t kParityMessageCount = 2048;

// With the square root, the sender's link and each relay's link carry about equally many copies.
size_t ComputeRelayCount(size_t recipient_count) {
  const auto square_root = static_cast<size_t>(std::sqrt(recipient_count));
  return std::min(std::max<size_t>(3, square_root), recipient_count / 2);
}

}  // namespace

MulticastSender::MulticastSender(EventLoop& loop, std::unique_ptr<Transport> connections,
                                 std::unique_ptr<SenderSocket> socket, const FanOutOptions& options)
    : loop_(loop),
      connections_(std::move(connections)),
      socket_(std::move(socket)),
      writer_(socket_->GetWriter()),
      options_(options) {
  FillSecureRandom(std::span(reinterpret_cast<uint8_t*>(&stream_id_), sizeof(stream_id_)));
}

void MulticastSender::SetHandler(TransportHandler& handler) {
  handler_ = &handler;
  connections_->SetHandler(*this);
}

void MulticastSender::SendFrame(uint32_t peer_index, Frame frame) {
  if (peer_index >= peers_.size() || !peers_[peer_index]) return;
  connections_->SendFrame(peer_index,
                          AppendTrailer(std::move(frame), {peers_[peer_index]->next_sequence++}));
}

uint32_t MulticastSender::SendToMany(uint32_t peer_mask, const Frame& frame, bool allows_relays) {
  const size_t frame_bytes = frame.header.size() + ViewPayload(frame).size();
  if (frame_bytes > kMaxMulticastFrameBytes || writer_.GetQueuedBytes() > kMaxWriterQueueBytes) {
    return Transport::SendToMany(peer_mask, frame, allows_relays);
  }
  std::vector<UdpAddress> destinations;
  std::vector<Recipient> recipients = SelectRecipients(peer_mask, Mode::kMulticast);
  if (recipients.size() < 2) recipients.clear();
  if (!recipients.empty()) destinations.push_back(*options_.group);
  for (const Recipient& recipient : recipients) peer_mask &= ~(1U << recipient.index);
  if (allows_relays && frame_bytes >= kMinRelayedFrameBytes) {
    for (const Recipient& recipient : PlanRelays(peer_mask)) {
      peer_mask &= ~(1U << recipient.index);
      recipients.push_back(recipient);
      if (recipient.forward_mask != 0)
        destinations.push_back(*peers_[recipient.index]->relay_address);
    }
  }
  const auto copy_count = static_cast<uint32_t>(destinations.size());
  if (copy_count > 0) SendMessage(frame, std::move(recipients), std::move(destinations));
  return copy_count + Transport::SendToMany(peer_mask, frame, allows_relays);
}

size_t MulticastSender::GetQueuedBytes(uint32_t peer_index) const {
  if (peer_index >= peers_.size() || !peers_[peer_index]) return 0;
  const size_t unacknowledged_bytes = peers_[peer_index]->unacknowledged_bytes;
  return connections_->GetQueuedBytes(peer_index) +
         std::min(unacknowledged_bytes, writer_.GetQueuedBytes());
}

void MulticastSender::CloseConnection(uint32_t peer_index) {
  connections_->CloseConnection(peer_index);
}

std::vector<Recipient> MulticastSender::SelectRecipients(uint32_t peer_mask, Mode mode) {
  std::vector<Recipient> recipients;
  recipients.reserve(std::popcount(peer_mask));
  for (; peer_mask != 0; peer_mask &= peer_mask - 1) {
    const uint32_t index = std::countr_zero(peer_mask);
    std::optional<Peer>& peer = peers_[index];
    if (peer && peer->mode == mode && peer->unacknowledged_bytes < kMaxUnacknowledgedBytes &&
        peer->unacknowledged.size() < kMaxUnacknowledgedFrames) {
      recipients.push_back({index, peer->next_sequence, &peer->cipher});
    }
  }
  return recipients;
}

std::vector<Recipient> MulticastSender::PlanRelays(uint32_t peer_mask) {
  std::vector<Recipient> recipients = SelectRecipients(peer_mask, Mode::kProbing);
  std::erase_if(recipients,
                [&](const Recipient& entry) { return !peers_[entry.index]->relay_address; });
  if (recipients.size() < 2) return {};
  // Prefers the peers that are keeping up, and takes turns among equals.
  const TimePoint now = loop_.GetTime();
  const auto get_rank = [&](const Recipient& recipient) {
    const Peer& peer = *peers_[recipient.index];
    return std::tuple(std::max(peer.relay_demotion_end, now), peer.unacknowledged.size(),
                      SplitMix64::ComputeOutput(last_message_number_, recipient.index));
  };
  std::ranges::sort(recipients, {}, get_rank);
  const size_t relay_count = ComputeRelayCount(recipients.size());
  for (size_t rank = relay_count; rank < recipients.size(); ++rank) {
    recipients[rank % relay_count].forward_mask |= 1U << recipients[rank].index;
  }
  return recipients;
}

FrameAuthentication MulticastSender::ChooseAuthentication(
    const Frame& frame, std::span<const Recipient> recipients) const {
  const auto accepts_tags = [&](const Recipient& entry) {
    return peers_[entry.index]->accepts_tags;
  };
  return frame.header.size() + ViewPayload(frame).size() >= options_.min_tagged_frame_bytes &&
                 recipients.size() <= options_.tagged_recipient_limit &&
                 std::ranges::all_of(recipients, accepts_tags)
             ? FrameAuthentication::kTags
             : FrameAuthentication::kDigest;
}

void MulticastSender::SendMessage(const Frame& frame, std::vector<Recipient> recipients,
                                  std::vector<UdpAddress> destinations) {
  std::ranges::sort(recipients, {}, &Recipient::index);
  const auto message = std::make_shared<Message>();
  message->frame = frame;
  message->datagrams =
      MakeSharedBytes(encoder_.EncodeMessage(stream_id_, ++last_message_number_, frame, recipients,
                                             ChooseAuthentication(frame, recipients)));
  message->send_time = loop_.GetTime();
  SubmitDatagrams(last_message_number_ < parity_end_
                      ? MakeSharedBytes(InsertParityDatagrams(*message->datagrams))
                      : message->datagrams,
                  std::move(destinations));
  message->stream_end = submitted_bytes_;
  for (const Recipient& recipient : recipients) {
    Peer& peer = *peers_[recipient.index];
    peer.unacknowledged.push_back({peer.next_sequence++, message});
    peer.unacknowledged_bytes += message->datagrams->size();
    if (recipient.forward_mask != 0)
      message->forward_masks.emplace_back(recipient.index, recipient.forward_mask);
  }
  ScheduleAnnouncement();
}

void MulticastSender::SubmitDatagrams(SharedBytes datagrams, std::vector<UdpAddress> destinations) {
  submitted_bytes_ += datagrams->size();
  writer_.SendDatagrams(std::move(datagrams), std::move(destinations));
}

void MulticastSender::SendControl(uint32_t peer_index, const proto::MulticastControl& control,
                                  SharedBytes payload) {
  connections_->SendFrame(
      peer_index,
      AppendTrailer({control.SerializeAsString(), std::move(payload)}, {.is_control = true}));
}

void MulticastSender::OnConnected(const PeerIdentity& peer) {
  MulticastKey key{};
  FillSecureRandom(key);
  peers_.at(peer.index).emplace(key);
  if ((options_.group || options_.uses_relays) && socket_->SelectInterface())
    OfferGroup(peer.index);
  handler_->OnConnected(peer);
}

void MulticastSender::OnDisconnected(uint32_t peer_index) {
  peers_[peer_index].reset();
  handler_->OnDisconnected(peer_index);
}

void MulticastSender::OnFrame(uint32_t peer_index, Frame frame) {
  Peer& peer = *peers_[peer_index];
  const std::optional<FrameTrailer> trailer = RemoveTrailer(frame);
  if (!trailer) return CloseConnection(peer_index);
  ReleaseAcknowledgedFrames(peer, trailer->sequence);
  if (!trailer->is_control) return handler_->OnFrame(peer_index, std::move(frame));

  proto::MulticastControl control;
  if (!control.ParseFromString(frame.header) ||
      (control.has_repair_request() && !RepairFrame(peer_index, control.repair_request()))) {
    return CloseConnection(peer_index);
  }
  peer.accepts_tags |= control.accepts_tags();
  if (control.has_relay_port()) RecordRelayPort(peer_index, control.relay_port());
  if (control.is_probe_received() && peer.mode == Mode::kProbing && options_.group) {
    peer.mode = Mode::kMulticast;
    spdlog::debug("device {} receives multicast", peer_index);
  }
}

void MulticastSender::OfferGroup(uint32_t peer_index) {
  Peer& peer = *peers_[peer_index];
  peer.mode = Mode::kProbing;
  peer.consecutive_loss_count = 0;
  proto::MulticastControl control;
  proto::MulticastOffer& offer = *control.mutable_offer();
  offer.set_group_address(options_.group.value_or(UdpAddress()).address);
  offer.set_group_port(options_.group.value_or(UdpAddress()).port);
  offer.set_uses_relays(options_.uses_relays);
  offer.set_can_send_tags(options_.tagged_recipient_limit > 0);
  offer.set_stream_id(stream_id_);
  offer.set_recipient_index(peer_index);
  offer.set_recipient_key(peer.key.data(), peer.key.size());
  SendControl(peer_index, control);
  if (options_.group) ScheduleProbe(kFirstProbeDelay);
}

void MulticastSender::RecordRelayPort(uint32_t peer_index, uint32_t port) {
  // The address is the connection's, so a peer cannot direct traffic at another host.
  const std::optional<uint32_t> address = socket_->FindPeerAddress(peer_index);
  Peer& peer = *peers_[peer_index];
  if (!options_.uses_relays || !address || peer.relay_address || port < kMinRelayPort ||
      port > UINT16_MAX)
    return;
  peer.relay_address = {*address, static_cast<uint16_t>(port)};
  proto::MulticastControl control;
  for (uint32_t index = 0; index < peers_.size(); ++index) {
    if (!peers_[index] || !peers_[index]->relay_address) continue;
    proto::RelayTable::Entry& entry = *control.mutable_relay_table()->add_entries();
    entry.set_recipient_index(index);
    entry.set_address(peers_[index]->relay_address->address);
    entry.set_port(peers_[index]->relay_address->port);
  }
  for (const auto& entry : control.relay_table().entries())
    SendControl(entry.recipient_index(), control);
}

void MulticastSender::ScheduleProbe(Duration delay) {
  const TimePoint time = loop_.GetTime() + delay;
  if (next_probe_time_ && *next_probe_time_ <= time) return;
  next_probe_time_ = time;
  loop_.ScheduleTask(delay, guard_.WrapCallback([this, time, delay] {
    if (next_probe_time_ != time) return;  // An earlier probe has replaced this one.
    next_probe_time_.reset();
    const auto is_probing = [](const auto& peer) { return peer && peer->mode == Mode::kProbing; };
    if (std::ranges::none_of(peers_, is_probing)) return;
    if (writer_.GetQueuedBytes() <= kMaxWriterQueueBytes) {
      SubmitDatagrams(MakeSharedBytes(EncodeProbe(stream_id_)), {*options_.group});
    }
    ScheduleProbe(IncreaseBackoff(delay, /*min_delay=*/{}, kMaxProbeDelay));
  }));
}

void MulticastSender::RecordDatagramLoss() {
  if (last_message_number_ < loss_window_end_) {
    parity_end_ = last_message_number_ + kParityMessageCount;
  }
  loss_window_end_ = last_message_number_ + kLossWindowMessageCount;
}

void MulticastSender::DemoteRelayOf(uint32_t peer_index, const Message& message) {
  for (const auto& [relay_index, forward_mask] : message.forward_masks) {
    if ((forward_mask >> peer_index & 1) != 0 && peers_[relay_index]) {
      peers_[relay_index]->relay_demotion_end = loop_.GetTime() + kRelayDemotion;
    }
  }
}

void MulticastSender::SuspendPeer(uint32_t peer_index) {
  Peer& peer = *peers_[peer_index];
  if (std::exchange(peer.udp_frame_count, 0) >= kMinUsefulFrameCount) peer.suspension_length = {};
  peer.suspension_length = IncreaseBackoff(peer.suspension_length, kMinSuspension, kMaxSuspension);
  peer.mode = Mode::kSuspended;
  spdlog::info("device {} lost {} UDP frames in a row; it gets unicast for {} ms", peer_index,
               peer.consecutive_loss_count, peer.suspension_length / milliseconds(1));
  loop_.ScheduleTask(peer.suspension_length,
                     peer.guard.WrapCallback([this, peer_index] { OfferGroup(peer_index); }));
}

void MulticastSender::ScheduleAnnouncement() {
  if (std::exchange(is_announcement_scheduled_, true)) return;
  const uint64_t transmitted_bytes = submitted_bytes_ - writer_.GetQueuedBytes();
  const Duration delay =
      std::clamp(2 * mean_acknowledgement_time_, kMinAnnouncementDelay, kMaxAnnouncementDelay);
  loop_.ScheduleTask(delay, guard_.WrapCallback([this, transmitted_bytes] {
    is_announcement_scheduled_ = false;
    AnnounceTransmittedFrames(transmitted_bytes);
    if (transmitted_bytes < submitted_bytes_) ScheduleAnnouncement();
  }));
}

void MulticastSender::AnnounceTransmittedFrames(uint64_t transmitted_bytes) {
  for (uint32_t index = 0; index < peers_.size(); ++index) {
    if (!peers_[index]) continue;
    Peer& peer = *peers_[index];
    const auto end = std::ranges::partition_point(peer.unacknowledged, [&](const auto& frame) {
      return frame.message->stream_end <= transmitted_bytes;
    });
    if (end == peer.unacknowledged.begin() || std::prev(end)->sequence < peer.announced_end) {
      continue;
    }
    peer.announced_end = std::prev(end)->sequence + 1;
    proto::MulticastControl control;
    control.set_transmitted_end(peer.announced_end);
    SendControl(index, control);
  }
}

void MulticastSender::ReleaseAcknowledgedFrames(Peer& peer, uint64_t delivered_count) {
  if (peer.unacknowledged.empty() || peer.unacknowledged.front().sequence >= delivered_count)
    return;
  // The bound keeps a few stalled peers from deciding the mean.
  const Duration sample = std::min(loop_.GetTime() - peer.unacknowledged.front().message->send_time,
                                   2 * mean_acknowledgement_time_ + kMinAnnouncementDelay);
  mean_acknowledgement_time_ += (sample - mean_acknowledgement_time_) / 256;
  while (!peer.unacknowledged.empty() && peer.unacknowledged.front().sequence < delivered_count) {
    const UnacknowledgedFrame& frame = peer.unacknowledged.front();
    if (frame.repair != Repair::kWholeFrame) {
      peer.consecutive_loss_count = 0;
      ++peer.udp_frame_count;
    }
    peer.unacknowledged_bytes -= frame.message->datagrams->size();
    peer.unacknowledged.pop_front();
  }
}

bool MulticastSender::RepairFrame(uint32_t peer_index,
                                  const proto::MulticastRepairRequest& request) {
  Peer& peer = *peers_[peer_index];
  const auto frame = std::ranges::lower_bound(peer.unacknowledged, request.sequence(), {},
                                              &UnacknowledgedFrame::sequence);
  // A receiver cannot tell a lost frame from a unicast one that is still on its way.
  if (frame == peer.unacknowledged.end() || frame->sequence != request.sequence()) return true;
  const Repair repair =
      request.datagram_indexes().empty() ? Repair::kWholeFrame : Repair::kDatagrams;
  if (repair <= std::exchange(frame->repair, std::max(repair, frame->repair))) return false;

  DemoteRelayOf(peer_index, *frame->message);
  if (repair == Repair::kWholeFrame) {
    connections_->SendFrame(peer_index, AppendTrailer(frame->message->frame, {frame->sequence}));
    if (request.has_received_message()) peer.consecutive_loss_count = 0;
    if (++peer.consecutive_loss_count >= kMaxConsecutiveLosses && peer.mode != Mode::kSuspended) {
      SuspendPeer(peer_index);
    }
    return true;
  }
  RecordDatagramLoss();
  const ByteView datagrams = *frame->message->datagrams;
  Bytes payload;
  payload.reserve(std::min(datagrams.size(), request.datagram_indexes_size() * kMaxDatagramBytes));
  size_t min_offset = 0;
  for (const uint32_t index : request.datagram_indexes()) {
    const size_t offset = index * kMaxDatagramBytes;
    if (offset < min_offset || offset >= datagrams.size()) return false;
    min_offset = std::min(datagrams.size(), offset + kMaxDatagramBytes);
    AppendBytes(payload, datagrams.subspan(offset, min_offset - offset));
  }
  proto::MulticastControl control;
  control.set_is_repair(true);
  SendControl(peer_index, control, MakeSharedBytes(std::move(payload)));
  return true;
}

}  // namespace codedlm::net
