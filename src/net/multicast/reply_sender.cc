#include "net/multicast/reply_sender.h"

#include <spdlog/spdlog.h>

#include "base/backoff.h"

namespace codedlm::net {
namespace {

using namespace std::chrono_literals;

// Longer than most pauses between two replies of a busy station, each of which reveals a loss.
constexpr Duration kReplyAnnouncementDelay = 5ms;
// Later datagrams reveal nothing if all are lost.
constexpr int kMaxPostponementCount = 9;
constexpr Duration kMinReplyProbeDelay = 10ms;
constexpr Duration kMaxReplyProbeDelay = 10s;
constexpr Duration kLongFrameSuspension = 2ms;
constexpr Duration kMinReplySuspension = 100ms;
constexpr Duration kMaxReplySuspension = 10s;
// A suspension is twice as long as the last one, unless UDP has delivered this much since.
constexpr uint64_t kMinUsefulReplyBytes = 1 << 20;

}  // namespace

void ReplySender::SetHandler(TransportHandler& handler) {
  handler_ = &handler;
  connections_->SetHandler(*this);
}

void ReplySender::SendFrame(uint32_t peer_index, Frame frame) {
  const auto entry = peers_.find(peer_index);
  if (entry == peers_.end()) return;
  Peer& peer = entry->second;
  const uint64_t sequence = peer.next_sequence++;
  const size_t byte_count = GetStoredSize(frame);
  const TimePoint now = loop_.GetTime();
  // A single frame would need an announcement on the connection too.
  const bool is_single = std::exchange(peer.send_time, now) + 2 * kReplyAnnouncementDelay < now;
  // Such frames are those of prompts, which overflow a switch's queue without congestion control.
  if (byte_count > kMaxReplyFrameBytes)
    peer.suspension_end = std::max(peer.suspension_end, now + kLongFrameSuspension);
  // A repair would wait behind the connection's queue, while the peer stores all of that queue.
  if (!CheckDatagramPath(peer, now) || is_single ||
      peer.unacknowledged_bytes >= kMaxUnacknowledgedBytes || GetQueuedBytes(peer_index) > 0) {
    return SendOnConnection(peer, sequence, std::move(frame));
  }
  peer.socket->GetWriter().SendDatagrams(
      MakeSharedBytes(peer.cipher->EncodeFrame(peer.stream_id, sequence, frame)),
      {peer.destination});
  peer.unacknowledged.emplace_back(sequence, std::move(frame));
  peer.unacknowledged_bytes += byte_count;
  if (!peer.is_announcement_scheduled) ScheduleAnnouncement(peer, /*postponement_count=*/0);
}

size_t ReplySender::GetQueuedBytes(uint32_t peer_index) const {
  return connections_->GetQueuedBytes(peer_index);
}

void ReplySender::OnConnected(const PeerIdentity& peer) {
  peers_[peer.index].index = peer.index;
  handler_->OnConnected(peer);
}

void ReplySender::OnDisconnected(uint32_t peer_index) {
  peers_.erase(peer_index);
  handler_->OnDisconnected(peer_index);
}

void ReplySender::OnFrame(uint32_t peer_index, Frame frame) {
  const std::optional<proto::ReplyControl> control = DecodeReplyControl(frame);
  if (!control) return handler_->OnFrame(peer_index, std::move(frame));
  Peer& peer = peers_.at(peer_index);
  if (control->has_offer()) AcceptOffer(peer, control->offer());
  if (control->has_missing_sequence()) RepairFrames(peer, control->missing_sequence());
  ReleaseFrames(peer, control->delivered_count());
  peer.is_probe_received |= control->is_probe_received();
}

void ReplySender::AcceptOffer(Peer& peer, const proto::ReplyOffer& offer) {
  MulticastKey key{};
  const std::optional<uint32_t> address = find_address_(peer.index);
  if (peer.socket || !address || offer.key().size() != key.size()) return;
  Result<std::unique_ptr<ReceiverSocket>> socket =
      open_socket_(peer.index, std::nullopt, [](ByteView /*datagrams*/) {});
  if (!socket.IsOk()) {
    return spdlog::info("cannot send reply datagrams to coordinator {}: {}", peer.index,
                        socket.GetStatus().GetMessage());
  }
  peer.socket = *std::move(socket);
  std::ranges::copy(ViewBytes(offer.key()), key.begin());
  peer.cipher.emplace(key);
  peer.destination = {*address, static_cast<uint16_t>(offer.port())};
  peer.stream_id = offer.stream_id();
  CheckDatagramPath(peer, loop_.GetTime());
}

bool ReplySender::CheckDatagramPath(Peer& peer, TimePoint now) {
  if (!peer.socket || now < peer.suspension_end) return false;
  if (peer.is_probe_received) return true;
  if (now < peer.next_probe_time) return false;
  peer.probe_delay = IncreaseBackoff(peer.probe_delay, kMinReplyProbeDelay, kMaxReplyProbeDelay);
  peer.next_probe_time = now + peer.probe_delay;
  peer.socket->GetWriter().SendDatagrams(MakeSharedBytes(EncodeProbe(peer.stream_id)),
                                         {peer.destination});
  return false;
}

void ReplySender::SendOnConnection(Peer& peer, uint64_t sequence, Frame frame) {
  AnnounceSequence(peer, sequence);
  ++peer.connection_sequence;
  connections_->SendFrame(peer.index, std::move(frame));
}

void ReplySender::AnnounceSequence(Peer& peer, uint64_t sequence) {
  if (std::exchange(peer.connection_sequence, sequence) == sequence) return;
  proto::ReplyControl control;
  control.set_next_sequence(sequence);
  connections_->SendFrame(peer.index, EncodeReplyControl(control));
}

void ReplySender::ScheduleAnnouncement(Peer& peer, int postponement_count) {
  peer.is_announcement_scheduled = true;
  const auto announce = [=, this, &peer, sequence = peer.next_sequence] {
    peer.is_announcement_scheduled = false;
    if (peer.unacknowledged.empty()) return;
    if (peer.next_sequence != sequence && postponement_count < kMaxPostponementCount)
      return ScheduleAnnouncement(peer, postponement_count + 1);
    AnnounceSequence(peer, peer.next_sequence);
  };
  loop_.ScheduleTask(kReplyAnnouncementDelay, peer.guard.WrapCallback(announce));
}

void ReplySender::ReleaseFrames(Peer& peer, uint64_t delivered_count) {
  while (!peer.unacknowledged.empty() && peer.unacknowledged.front().first < delivered_count) {
    const size_t byte_count = GetStoredSize(peer.unacknowledged.front().second);
    peer.unacknowledged_bytes -= byte_count;
    peer.delivered_bytes += byte_count;
    peer.unacknowledged.pop_front();
  }
}

void ReplySender::RepairFrames(Peer& peer, uint64_t missing_sequence) {
  ReleaseFrames(peer, missing_sequence);
  // Any other frame is on the connection, and was only overtaken.
  if (peer.unacknowledged.empty() || peer.unacknowledged.front().first != missing_sequence) return;
  for (auto& [sequence, frame] : std::exchange(peer.unacknowledged, {}))
    SendOnConnection(peer, sequence, std::move(frame));
  peer.unacknowledged_bytes = 0;
  if (std::exchange(peer.delivered_bytes, 0) >= kMinUsefulReplyBytes) peer.suspension_length = {};
  peer.suspension_length =
      IncreaseBackoff(peer.suspension_length, kMinReplySuspension, kMaxReplySuspension);
  peer.suspension_end = loop_.GetTime() + peer.suspension_length;
  peer.is_probe_received = false;
  peer.probe_delay = {};
  spdlog::debug("coordinator {} lost a UDP reply; it gets replies by TCP for {} ms", peer.index,
                peer.suspension_length / 1ms);
}

}  // namespace codedlm::net
