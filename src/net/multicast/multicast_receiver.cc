#include "net/multicast/multicast_receiver.h"

#include <spdlog/spdlog.h>

#include "net/multicast/frame_trailer.h"
#include "net/multicast/multicast_sender.h"

namespace codedlm::net {
namespace {

// Without a message for this long, losses mean that UDP does not work.
constexpr Duration kUdpOutageTime = std::chrono::milliseconds(200);
// A receiver that sends no frames acknowledges after this fraction of the sender's limits.
constexpr size_t kAcknowledgementDivisor = 4;

}  // namespace

void MulticastReceiver::SetHandler(TransportHandler& handler) {
  handler_ = &handler;
  connections_->SetHandler(*this);
}

void MulticastReceiver::SendFrame(uint32_t peer_index, Frame frame) {
  const auto peer = peers_.find(peer_index);
  if (peer != peers_.end()) SendWithTrailer(peer->second, std::move(frame), /*is_control=*/false);
}

size_t MulticastReceiver::GetQueuedBytes(uint32_t peer_index) const {
  return connections_->GetQueuedBytes(peer_index);
}

void MulticastReceiver::CloseConnection(uint32_t peer_index) {
  connections_->CloseConnection(peer_index);
}

void MulticastReceiver::SendWithTrailer(Peer& peer, Frame frame, bool is_control) {
  peer.unacknowledged_bytes = 0;
  peer.unacknowledged_count = 0;
  connections_->SendFrame(peer.index,
                          AppendTrailer(std::move(frame), {peer.delivered_count, is_control}));
}

void MulticastReceiver::SendControl(Peer& peer, const proto::MulticastControl& control) {
  SendWithTrailer(peer, {control.SerializeAsString(), nullptr}, /*is_control=*/true);
}

void MulticastReceiver::OnConnected(const PeerIdentity& peer) {
  peers_[peer.index].index = peer.index;
  handler_->OnConnected(peer);
}

void MulticastReceiver::OnDisconnected(uint32_t peer_index) {
  peers_.erase(peer_index);
  handler_->OnDisconnected(peer_index);
}

void MulticastReceiver::OnFrame(uint32_t peer_index, Frame frame) {
  Peer& peer = peers_.at(peer_index);
  const std::optional<FrameTrailer> trailer = RemoveTrailer(frame);
  if (!trailer || (trailer->is_control && !HandleControl(peer, frame))) {
    return CloseConnection(peer_index);
  }
  if (!trailer->is_control) StoreFrame(peer, trailer->sequence, std::move(frame));
  DeliverFrames(peer);
}

bool MulticastReceiver::HandleControl(Peer& peer, const Frame& frame) {
  proto::MulticastControl control;
  if (!control.ParseFromString(frame.header)) return false;
  if (control.has_offer()) return AcceptOffer(peer, control.offer());
  for (const proto::RelayTable::Entry& entry : control.relay_table().entries()) {
    peer.relay_addresses[entry.recipient_index()] = {entry.address(),
                                                     static_cast<uint16_t>(entry.port())};
  }
  ByteView repairs = control.is_repair() && peer.cipher ? ByteView(*frame.payload) : ByteView();
  while (const auto datagram = ConsumeDatagram(repairs)) AssembleDatagram(peer, *datagram);
  ForwardBatch(peer);
  peer.transmitted_end = std::max(peer.transmitted_end, control.transmitted_end());
  return true;
}

bool MulticastReceiver::AcceptOffer(Peer& peer, const proto::MulticastOffer& offer) {
  MulticastKey key{};
  if (offer.recipient_key().size() != key.size() || offer.recipient_index() >= kMaxRecipientCount) {
    return false;
  }
  std::ranges::copy(ViewBytes(offer.recipient_key()), key.begin());
  peer.cipher.emplace(key);
  peer.stream_id = offer.stream_id();
  peer.recipient_index = offer.recipient_index();
  peer.is_probe_expected = true;
  if (offer.can_send_tags()) {
    proto::MulticastControl control;
    control.set_accepts_tags(true);
    SendControl(peer, control);
  }
  // Leaving first makes the kernel report the membership again, in case a switch has dropped it.
  peer.group_socket.reset();
  if (offer.group_address() != 0) {
    peer.group_socket = OpenSocket(
        peer, UdpAddress{offer.group_address(), static_cast<uint16_t>(offer.group_port())});
  }
  if (!offer.uses_relays() || peer.relay_socket) return true;
  peer.relay_socket = OpenSocket(peer, std::nullopt);
  if (peer.relay_socket) {
    proto::MulticastControl control;
    control.set_relay_port(peer.relay_socket->GetPort());
    SendControl(peer, control);
  }
  return true;
}

std::unique_ptr<ReceiverSocket> MulticastReceiver::OpenSocket(Peer& peer,
                                                              std::optional<UdpAddress> group) {
  Result<std::unique_ptr<ReceiverSocket>> socket = open_socket_(
      peer.index, group, [this, &peer](ByteView datagrams) { HandleDatagrams(peer, datagrams); });
  if (socket.IsOk()) return *std::move(socket);
  spdlog::info("cannot take {} requests from coordinator {}: {}", group ? "multicast" : "relayed",
               peer.index, socket.GetStatus().GetMessage());
  return nullptr;
}

void MulticastReceiver::HandleDatagrams(Peer& peer, ByteView datagrams) {
  if (!peer.cipher) return;
  const TimePoint now = loop_.GetTime();
  while (const std::optional<Datagram> datagram = ConsumeDatagram(datagrams)) {
    const DatagramHeader& header = datagram->header;
    if (header.stream_id != peer.stream_id) continue;
    if (header.message_number == kProbeMessageNumber) {
      proto::MulticastControl control;
      control.set_is_probe_received(true);
      if (std::exchange(peer.is_probe_expected, false)) SendControl(peer, control);
      continue;
    }
    peer.repair_timeout.RecordLaterDatagram(header.message_number, now);
    AssembleDatagram(peer, *datagram);
    for (const Datagram& member : peer.parity_decoder.AddDatagram(*datagram)) {
      AssembleDatagram(peer, member);
    }
    CheckEndOfMessage(peer, header);
  }
  ForwardBatch(peer);
  DeliverFrames(peer);
}

// A message's datagrams take one path, so what is missing at its end is lost.
void MulticastReceiver::CheckEndOfMessage(Peer& peer, const DatagramHeader& header) {
  const auto entry = peer.assemblers.find(header.message_number);
  if (entry == peer.assemblers.end()) return;
  if (GetDataIndex(header) + 1 != entry->second->GetDatagramCount()) return;
  const uint64_t sequence = entry->second->GetSequence();
  peer.transmitted_end = std::max(peer.transmitted_end, sequence + 1);
  if (!IsParity(header)) RequestRepair(peer, sequence);
}

void MulticastReceiver::AssembleDatagram(Peer& peer, Datagram datagram) {
  const DatagramHeader& header = datagram.header;
  if (header.index == 0 && !peer.assemblers.contains(header.message_number)) {
    OpenMessage(peer, datagram);
  }
  const auto entry = peer.assemblers.find(header.message_number);
  if (entry == peer.assemblers.end()) return;
  MessageAssembler& assembler = *entry->second;
  const uint64_t sequence = assembler.GetSequence();
  peer.transmitted_end = std::max(peer.transmitted_end, sequence);
  bool is_new = false;
  if (IsParity(header)) {
    uint32_t& parity_index = peer.pending[sequence].forwarded_parity_index;
    is_new = header.index > parity_index && GetDataIndex(header) < assembler.GetDatagramCount() &&
             datagram.body.size() == kMaxBodyBytes;
    if (is_new) parity_index = header.index | (kParityGroupSize - 1);
  } else {
    datagram.body =
        datagram.body.first(std::min(datagram.body.size(), assembler.GetBodySize(header.index)));
    is_new = assembler.AddDatagram(datagram);
  }
  // Each index is forwarded once, which bounds what forged datagrams can make a relay send.
  if (is_new && assembler.GetForwardMask() != 0) {
    QueueForForwarding(peer, datagram, assembler.GetForwardMask());
  }
  if (!assembler.IsComplete()) return;
  std::optional<Frame> frame = assembler.FinishFrame(*peer.cipher);
  spare_assembler_ = std::move(peer.assemblers.extract(entry).mapped());
  if (frame) {
    StoreFrame(peer, sequence, std::move(*frame));
  } else {
    RequestRepair(peer, sequence);
  }
}

void MulticastReceiver::OpenMessage(Peer& peer, const Datagram& first) {
  if (!spare_assembler_) spare_assembler_ = std::make_unique<MessageAssembler>();
  if (!spare_assembler_->OpenMessage(first, peer.recipient_index, *peer.cipher)) return;
  const uint64_t sequence = spare_assembler_->GetSequence();
  const TimePoint now = loop_.GetTime();
  peer.last_message_time = now;
  peer.repair_timeout.RecordFirstDatagram(sequence, now);
  if (sequence < peer.delivered_count) return;
  PendingFrame& pending = peer.pending[sequence];
  if (pending.frame || pending.message_number) return;
  pending.message_number = first.header.message_number;
  peer.assemblers.emplace(first.header.message_number, std::move(spare_assembler_));
}

void MulticastReceiver::QueueForForwarding(Peer& peer, const Datagram& datagram,
                                           uint32_t forward_mask) {
  if (forward_mask != peer.forward_mask || peer.forward_batch.size() % kMaxDatagramBytes != 0) {
    ForwardBatch(peer);
  }
  peer.forward_mask = forward_mask;
  AppendDatagram(peer.forward_batch, datagram);
}

void MulticastReceiver::ForwardBatch(Peer& peer) {
  if (peer.forward_batch.empty()) return;
  std::vector<UdpAddress> destinations;
  for (const auto& [index, address] : peer.relay_addresses) {
    if (index < kMaxRecipientCount && (peer.forward_mask >> index & 1) != 0)
      destinations.push_back(address);
  }
  if (peer.relay_socket && !destinations.empty() &&
      peer.relay_socket->GetWriter().GetQueuedBytes() < kMaxMulticastFrameBytes) {
    peer.relay_socket->GetWriter().SendDatagrams(MakeSharedBytes(CopyBytes(peer.forward_batch)),
                                                 std::move(destinations));
  }
  peer.forward_batch.clear();
}

void MulticastReceiver::StoreFrame(Peer& peer, uint64_t sequence, Frame frame) {
  if (sequence < peer.delivered_count) return;
  PendingFrame& pending = peer.pending[sequence];
  if (pending.message_number) peer.assemblers.erase(*pending.message_number);
  pending.frame = std::move(frame);
  peer.repair_timeout.RecordCompletion(sequence, loop_.GetTime());
}

void MulticastReceiver::DeliverFrames(Peer& peer) {
  while (!peer.pending.empty() && peer.pending.begin()->first == peer.delivered_count &&
         peer.pending.begin()->second.frame) {
    Frame frame = std::move(*peer.pending.extract(peer.pending.begin()).mapped().frame);
    ++peer.delivered_count;
    ++peer.unacknowledged_count;
    peer.unacknowledged_bytes += frame.header.size() + frame.payload->size();
    handler_->OnFrame(peer.index, std::move(frame));
  }
  if (peer.unacknowledged_bytes >=
          MulticastSender::kMaxUnacknowledgedBytes / kAcknowledgementDivisor ||
      peer.unacknowledged_count >=
          MulticastSender::kMaxUnacknowledgedFrames / kAcknowledgementDivisor) {
    SendControl(peer, {});
  }
  ScheduleLossCheck(peer);
}

void MulticastReceiver::ScheduleLossCheck(Peer& peer) {
  peer.checked_end = std::max(peer.checked_end, peer.delivered_count);
  if (peer.checked_end >= peer.transmitted_end || peer.is_loss_check_scheduled) return;
  peer.is_loss_check_scheduled = true;
  loop_.ScheduleTask(peer.repair_timeout.GetTimeout(),
                     peer.guard.WrapCallback(
                         [this, &peer, end = peer.transmitted_end] { CheckForLosses(peer, end); }));
}

void MulticastReceiver::CheckForLosses(Peer& peer, uint64_t end_sequence) {
  // After a long task, a socket may hold what seems to be missing.
  for (ReceiverSocket* socket : {peer.group_socket.get(), peer.relay_socket.get()}) {
    if (socket != nullptr && peer.delivered_count < end_sequence) socket->DeliverPendingDatagrams();
  }
  while (peer.checked_end < end_sequence) {
    const uint64_t sequence = peer.checked_end++;
    if (!RequestRepair(peer, sequence)) continue;
    peer.repair_timeout.RecordRequest(sequence, peer.pending[sequence].message_number,
                                      loop_.GetTime());
  }
  peer.is_loss_check_scheduled = false;
  ScheduleLossCheck(peer);
}

bool MulticastReceiver::RequestRepair(Peer& peer, uint64_t sequence) {
  PendingFrame& pending = peer.pending[sequence];
  if (pending.frame || pending.is_whole_frame_requested) return false;
  proto::MulticastControl control;
  proto::MulticastRepairRequest& request = *control.mutable_repair_request();
  request.set_sequence(sequence);
  const auto assembler = peer.assemblers.find(pending.message_number.value_or(kProbeMessageNumber));
  if (assembler == peer.assemblers.end()) {
    pending.is_whole_frame_requested = true;
    // A message that was opened has had a wrong digest or tag.
    request.set_has_received_message(!pending.message_number &&
                                     peer.last_message_time > loop_.GetTime() - kUdpOutageTime);
  } else {
    if (std::exchange(pending.are_datagrams_requested, true)) return false;
    for (const uint32_t index : assembler->second->ListMissingIndexes()) {
      request.add_datagram_indexes(index);
    }
  }
  SendControl(peer, control);
  return true;
}

}  // namespace codedlm::net
