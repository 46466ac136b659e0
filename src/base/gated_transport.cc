#include "base/gated_transport.h"

namespace codedlm {
namespace {

size_t CountFrameBytes(const Frame& frame) {
  return frame.header.size() + (frame.payload ? frame.payload->size() : 0);
}

}  // namespace

GatedTransport::GatedTransport(Transport& inner, CheckGate gate, FrameClassifier classify_frame)
    : inner_(inner), gate_(std::move(gate)), classify_frame_(std::move(classify_frame)) {}

void GatedTransport::SetHandler(TransportHandler& handler) {
  handler_ = &handler;
  inner_.SetHandler(*this);
}

void GatedTransport::SendFrame(uint32_t peer_index, Frame frame) {
  const auto entry = connections_.find(peer_index);
  if (entry == connections_.end()) return;
  Connection& connection = entry->second;
  const FrameGating gating = classify_frame_(frame);
  if (gating == FrameGating::kImmediate ||
      (gating == FrameGating::kOrdered && connection.frames.empty())) {
    return inner_.SendFrame(peer_index, std::move(frame));
  }
  const uint64_t check_number = gating == FrameGating::kChecked ? ++last_check_number_ : 0;
  connection.held_bytes += CountFrameBytes(frame);
  connection.frames.push_back({std::move(frame), check_number});
  if (check_number > 0)
    gate_(guard_.WrapCallback([=, this] { ReleaseFrames(peer_index, check_number); }));
}

size_t GatedTransport::GetQueuedBytes(uint32_t peer_index) const {
  const auto entry = connections_.find(peer_index);
  return inner_.GetQueuedBytes(peer_index) +
         (entry == connections_.end() ? 0 : entry->second.held_bytes);
}

void GatedTransport::OnConnected(const PeerIdentity& peer) {
  connections_.try_emplace(peer.index);
  handler_->OnConnected(peer);
}

void GatedTransport::OnFrame(uint32_t peer_index, Frame frame) {
  handler_->OnFrame(peer_index, std::move(frame));
}

void GatedTransport::OnDisconnected(uint32_t peer_index) {
  connections_.erase(peer_index);
  handler_->OnDisconnected(peer_index);
}

void GatedTransport::ReleaseFrames(uint32_t peer_index, uint64_t passed_check_number) {
  const auto entry = connections_.find(peer_index);
  if (entry == connections_.end()) return;
  auto& [frames, held_bytes] = entry->second;
  for (; !frames.empty() && frames.front().check_number <= passed_check_number;
       frames.pop_front()) {
    held_bytes -= CountFrameBytes(frames.front().frame);
    inner_.SendFrame(peer_index, std::move(frames.front().frame));
  }
}

}  // namespace codedlm
