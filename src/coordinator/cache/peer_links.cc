#include "coordinator/cache/peer_links.h"

#include "coordinator/rounds/tick.h"
#include "protocol/frames.h"

namespace codedlm {

PeerLinks::PeerLinks(Transport& transport, uint32_t own_id, uint32_t coordinator_count)
    : transport_(transport),
      own_id_(own_id),
      peers_(coordinator_count),
      liveness_(coordinator_count, kCoordinatorSilenceTimeout) {
  transport_.SetHandler(*this);
}

void PeerLinks::HandleTick(const proto::PeerLoad& own_load) {
  ++tick_;
  proto::CachePeerMessage message;
  *message.mutable_load() = own_load;
  for (uint32_t peer = 0; peer < peers_.size(); ++peer) {
    if (CanSend(peer)) SendMessage(peer, message);
  }
}

void PeerLinks::SendMessage(uint32_t peer, const proto::CachePeerMessage& message,
                            SharedBytes payload) {
  if (peers_[peer].is_connected) transport_.SendFrame(peer, MakeFrame(message, std::move(payload)));
}

TimePoint PeerLinks::GetTickTime() const { return TimePoint(kTickPeriod * tick_); }

bool PeerLinks::IsResponsive(uint32_t peer) const { return liveness_.IsAlive(peer, GetTickTime()); }

bool PeerLinks::CanSend(uint32_t peer, size_t max_queued_bytes) const {
  return peers_[peer].is_connected && transport_.GetQueuedBytes(peer) < max_queued_bytes;
}

proto::PeerLoad PeerLinks::SumPeerLoads() const {
  proto::PeerLoad sum;
  for (uint32_t peer = 0; peer < peers_.size(); ++peer) {
    if (!IsResponsive(peer)) continue;
    const proto::PeerLoad& load = peers_[peer].load;
    sum.set_reserved_block_count(sum.reserved_block_count() + load.reserved_block_count());
    sum.set_session_count(sum.session_count() + load.session_count());
    sum.set_decoding_session_count(sum.decoding_session_count() + load.decoding_session_count());
  }
  return sum;
}

bool PeerLinks::IsPeerAllowed(const PeerIdentity& peer) {
  return peer.index < peers_.size() && peer.index != own_id_;
}

void PeerLinks::OnConnected(const PeerIdentity& peer) {
  peers_[peer.index] = {.is_connected = true};
  liveness_.RecordMessage(peer.index, GetTickTime());
}

void PeerLinks::OnFrame(uint32_t peer, Frame frame) {
  proto::CachePeerMessage message;
  if (!message.ParseFromString(frame.header)) return;
  liveness_.RecordMessage(peer, GetTickTime());
  if (message.has_load()) peers_[peer].load = message.load();
  for (PeerObserver* observer : observers_) observer->OnPeerMessage(peer, message, frame.payload);
}

void PeerLinks::OnDisconnected(uint32_t peer) {
  peers_[peer] = {};
  liveness_.RecordDisconnection(peer);
  for (PeerObserver* observer : observers_) observer->OnPeerDisconnected(peer);
}

void DescribeBlock(const CacheBlock& block, proto::BlockMetadata& description) {
  AppendBlockName(*description.mutable_name(), block.name);
  description.set_index(block.index);
}

CacheBlock* AddPeerBlock(BlockCache& cache, const proto::BlockMetadata& description,
                         const SharedBytes& metadata) {
  const std::optional<Digest> name = ReadDigest(description.name());
  if (!name || !cache.GetMetadataLayout().IsMetadataIntact(*name, description.index(), *metadata)) {
    return nullptr;
  }
  return &cache.AddBlock(*name, description.index(), metadata);
}

}  // namespace codedlm
