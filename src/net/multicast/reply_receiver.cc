#include "net/multicast/reply_receiver.h"

#include <spdlog/spdlog.h>

#include "base/random.h"
#include "net/multicast/reply_sender.h"

namespace codedlm::net {
namespace {

// For how long the connection may be ahead of the datagrams.
constexpr Duration kReplyReorderingTime = std::chrono::milliseconds(1);
constexpr size_t kReplyAcknowledgementBytes = ReplySender::kMaxUnacknowledgedBytes / 4;

}  // namespace

ReplyReceiver::ReplyReceiver(EventLoop& loop, std::unique_ptr<Transport> connections,
                             ReceiverSocketOpener open_socket)
    : loop_(loop), connections_(std::move(connections)), open_socket_(std::move(open_socket)) {
  FillSecureRandom({reinterpret_cast<uint8_t*>(&first_stream_id_), sizeof(first_stream_id_)});
}

void ReplyReceiver::SetHandler(TransportHandler& handler) {
  handler_ = &handler;
  connections_->SetHandler(*this);
}

void ReplyReceiver::CloseConnection(uint32_t peer_index) {
  if (peer_index < peers_.size() && peers_[peer_index]) peers_[peer_index]->is_closed = true;
  connections_->CloseConnection(peer_index);
}

void ReplyReceiver::OnConnected(const PeerIdentity& peer) {
  MulticastKey key{};
  FillSecureRandom(key);
  peers_.at(peer.index).emplace(peer.index, key);
  if (!socket_) {
    Result<std::unique_ptr<ReceiverSocket>> socket = open_socket_(
        peer.index, std::nullopt, [this](ByteView datagrams) { HandleDatagrams(datagrams); });
    if (socket.IsOk()) {
      socket_ = *std::move(socket);
    } else {
      spdlog::info("cannot take reply datagrams from device {}: {}", peer.index,
                   socket.GetStatus().GetMessage());
    }
  }
  if (socket_) {
    proto::ReplyControl control;
    control.mutable_offer()->set_port(socket_->GetPort());
    control.mutable_offer()->set_stream_id(first_stream_id_ + peer.index);
    control.mutable_offer()->set_key(key.data(), key.size());
    connections_->SendFrame(peer.index, EncodeReplyControl(control));
  }
  handler_->OnConnected(peer);
}

void ReplyReceiver::OnDisconnected(uint32_t peer_index) {
  peers_[peer_index].reset();
  handler_->OnDisconnected(peer_index);
}

void ReplyReceiver::OnFrame(uint32_t peer_index, Frame frame) {
  Peer& peer = *peers_[peer_index];
  const std::optional<proto::ReplyControl> control = DecodeReplyControl(frame);
  if (!control) return AddFrame(peer, peer.connection_sequence++, std::move(frame));
  if (!control->has_next_sequence()) return CloseConnection(peer_index);
  peer.connection_sequence = control->next_sequence();
  peer.sent_count = std::max(peer.sent_count, peer.connection_sequence);
  ScheduleLossCheck(peer);
}

void ReplyReceiver::HandleDatagrams(ByteView datagrams) {
  do {
    const std::optional<Datagram> datagram = ConsumeDatagram(datagrams);
    if (!datagram || datagram->body.size() < kMaxBodyBytes) CountShortDatagram();
    if (!datagram || is_paused_) return;
    const uint32_t index = datagram->header.stream_id - first_stream_id_;
    if (index < peers_.size() && peers_[index]) HandleDatagram(*peers_[index], *datagram);
  } while (!datagrams.empty());
}

void ReplyReceiver::HandleDatagram(Peer& peer, const Datagram& datagram) {
  proto::ReplyControl control;
  if (datagram.header.message_number == kProbeMessageNumber) {
    if (!std::exchange(peer.is_probe_expected, false)) return;
    control.set_is_probe_received(true);
  } else {
    const uint64_t sequence = datagram.header.message_number - 1;
    if (sequence < peer.delivered_count || peer.early_frames.contains(sequence)) return;
    std::optional<Frame> frame = peer.cipher.AddDatagram(datagram);
    if (!frame) return;
    peer.unacknowledged_bytes += GetStoredSize(*frame);
    AddFrame(peer, sequence, std::move(*frame));
    if (peer.unacknowledged_bytes < kReplyAcknowledgementBytes) return;
    peer.unacknowledged_bytes = 0;
    control.set_delivered_count(peer.delivered_count);
  }
  connections_->SendFrame(peer.index, EncodeReplyControl(control));
}

// While reading pauses, honest peers lose frames, and so change to their connections.
void ReplyReceiver::CountShortDatagram() {
  if (is_paused_ || ++short_datagram_count_ < kMaxShortDatagramCount) return;
  short_datagram_count_ = 0;
  const TimePoint now = loop_.GetTime();
  window_start_ = std::max(now, window_start_ + kRateWindow);
  if (window_start_ == now) return;
  is_paused_ = true;
  socket_->SetReadEnabled(false);
  loop_.ScheduleTask(window_start_ - now, guard_.WrapCallback([this] {
    is_paused_ = false;
    socket_->SetReadEnabled(true);
  }));
}

void ReplyReceiver::AddFrame(Peer& peer, uint64_t sequence, Frame frame) {
  if (peer.is_closed || sequence < peer.delivered_count) return;
  peer.sent_count = std::max(peer.sent_count, sequence + 1);
  if (sequence > peer.delivered_count) {
    const size_t byte_count = GetStoredSize(frame);
    if (peer.early_frames.emplace(sequence, std::move(frame)).second)
      peer.early_bytes += byte_count;
    if (peer.early_bytes > kMaxEarlyBytes) return CloseConnection(peer.index);
    return ScheduleLossCheck(peer);
  }
  while (!peer.is_closed) {
    ++peer.delivered_count;
    handler_->OnFrame(peer.index, std::move(frame));
    auto next = peer.early_frames.extract(peer.delivered_count);
    if (next.empty()) return;
    frame = std::move(next.mapped());
    peer.early_bytes -= GetStoredSize(frame);
  }
}

void ReplyReceiver::ScheduleLossCheck(Peer& peer) {
  if (peer.delivered_count >= peer.sent_count || std::exchange(peer.is_loss_check_scheduled, true))
    return;
  loop_.ScheduleTask(kReplyReorderingTime,
                     peer.guard.WrapCallback(
                         [this, &peer, count = peer.sent_count] { CheckForLoss(peer, count); }));
}

void ReplyReceiver::CheckForLoss(Peer& peer, uint64_t sent_count) {
  const auto is_loss_new = [&] {
    return peer.delivered_count < sent_count && peer.reported_sequence != peer.delivered_count;
  };
  // After a long task, the socket may hold what seems to be missing.
  if (is_loss_new() && socket_ && !is_paused_) socket_->DeliverPendingDatagrams();
  if (is_loss_new()) {
    peer.reported_sequence = peer.delivered_count;
    peer.is_probe_expected = true;
    proto::ReplyControl control;
    control.set_missing_sequence(peer.delivered_count);
    connections_->SendFrame(peer.index, EncodeReplyControl(control));
  }
  peer.is_loss_check_scheduled = false;
  ScheduleLossCheck(peer);
}

}  // namespace codedlm::net
