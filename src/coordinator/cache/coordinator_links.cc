#include "coordinator/cache/coordinator_links.h"

#include <algorithm>

#include "coordinator/rounds/tick.h"
#include "protocol/frames.h"

namespace codedlm::coordinator {
namespace {

// Longer than a failover that has to wait for an election in the store.
constexpr uint64_t kOrphanedReservationTicks = ConvertToTicks(std::chrono::seconds(5));
// An acknowledgement takes up to two ticks and a round trip.
constexpr uint64_t kBacklogTicks = ConvertToTicks(std::chrono::milliseconds(500));

proto::CacheExchangeMessage ParseCacheHeader(const Frame& frame) {
  proto::CacheExchangeMessage message;
  message.ParseFromString(frame.header);
  return message;
}

FrameGating ClassifyStandbyFrame(const Frame& frame) {
  const proto::CacheExchangeMessage message = ParseCacheHeader(frame);
  if (message.has_standby_block() || message.has_standby_positions() ||
      message.has_standby_values() || message.has_tail()) {
    return FrameGating::kChecked;
  }
  return message.has_standby_end() ? FrameGating::kOrdered : FrameGating::kImmediate;
}

// The layers of a spread pass are provisional, as the inputs of a round are. An owner commits a
// slice only after its last layer, and a peer keeps only what matches the owner's block metadata.
FrameGating ClassifyPromptFrame(const Frame& frame) {
  const proto::CacheExchangeMessage message = ParseCacheHeader(frame);
  if (message.has_block() || message.has_block_values() || message.computed_layer().is_last())
    return FrameGating::kChecked;
  const bool is_independent = message.has_load() || message.has_pass_notice() ||
                              message.has_prefix_query() ||
                              ClassifyStandbyFrame(frame) != FrameGating::kImmediate;
  return is_independent ? FrameGating::kImmediate : FrameGating::kOrdered;
}

}  // namespace

CoordinatorLinks::CoordinatorLinks(Transport& transport, uint32_t own_id,
                                   uint32_t coordinator_count, const SelfCheckOptions& self_check)
    : prompt_transport_(transport, self_check.urgent_gate, ClassifyPromptFrame),
      transport_(prompt_transport_, self_check.gate, ClassifyStandbyFrame),
      failures_(self_check.failures),
      own_id_(own_id),
      peers_(coordinator_count),
      last_reservations_(coordinator_count),
      liveness_(coordinator_count, kCoordinatorSilenceTimeout) {
  transport_.SetHandler(*this);
}

void CoordinatorLinks::HandleTick(const proto::CoordinatorLoad& own_load) {
  ++tick_;
  proto::CacheExchangeMessage message;
  *message.mutable_load() = own_load;
  message.mutable_load()->set_tick(tick_);
  for (const uint32_t count : failures_->ListCounts())
    message.mutable_load()->add_failure_counts(count);
  for (uint32_t peer = 0; peer < peers_.size(); ++peer) {
    const std::optional<proto::RelayedLoad> load = FindLiveLoad(peer);
    if (!load) continue;
    // A relayed load can be older than the peer's own last one, so it lowers nothing at first.
    Reservation& reservation = last_reservations_[peer];
    if (load->reserved_block_count() >= reservation.block_count || tick_ >= reservation.expiry_tick)
      reservation = {load->reserved_block_count(), tick_ + kOrphanedReservationTicks};
    if (IsHeard(peer)) *message.mutable_load()->add_relayed_loads() = *load;
  }
  for (uint32_t peer = 0; peer < peers_.size(); ++peer) {
    if (CanSend(peer)) SendMessage(peer, message);
  }
}

void CoordinatorLinks::SendMessage(uint32_t peer, const proto::CacheExchangeMessage& message,
                                   SharedBytes payload) {
  if (peers_[peer].is_connected)
    transport_.SendFrame(peer, protocol::MakeFrame(message, std::move(payload)));
}

TimePoint CoordinatorLinks::GetTickTime() const { return TimePoint(kTickPeriod * tick_); }

bool CoordinatorLinks::IsHeard(uint32_t peer) const {
  return liveness_.IsAlive(peer, GetTickTime());
}

bool CoordinatorLinks::IsResponsive(uint32_t peer) const {
  return IsHeard(peer) && std::ranges::count(peers_[peer].load.relayed_loads(), own_id_,
                                             &proto::RelayedLoad::coordinator_id) > 0;
}

bool CoordinatorLinks::HasBacklog(uint32_t peer) const {
  const proto::CoordinatorLoad& load = peers_[peer].load;
  return std::ranges::none_of(load.relayed_loads(), [this](const proto::RelayedLoad& relayed) {
    return relayed.coordinator_id() == own_id_ && relayed.tick() + kBacklogTicks > tick_;
  });
}

bool CoordinatorLinks::CanSend(uint32_t peer, size_t max_queued_bytes) const {
  return peers_[peer].is_connected && transport_.GetQueuedBytes(peer) < max_queued_bytes;
}

std::optional<proto::RelayedLoad> CoordinatorLinks::FindLiveLoad(uint32_t peer) const {
  if (peer == own_id_) return std::nullopt;
  if (IsHeard(peer)) {
    proto::RelayedLoad load;
    load.set_coordinator_id(peer);
    load.set_reserved_block_count(peers_[peer].load.reserved_block_count());
    load.set_session_count(peers_[peer].load.session_count());
    load.set_tick(peers_[peer].load.tick());
    *load.mutable_foreground_scopes() = peers_[peer].load.foreground_scopes();
    return load;
  }
  for (uint32_t relay = 0; relay < peers_.size(); ++relay) {
    if (!IsHeard(relay)) continue;
    for (const proto::RelayedLoad& load : peers_[relay].load.relayed_loads()) {
      if (load.coordinator_id() == peer) return load;
    }
  }
  return std::nullopt;
}

uint32_t CoordinatorLinks::CountLivePeers() const {
  uint32_t count = 0;
  for (uint32_t peer = 0; peer < peers_.size(); ++peer) count += FindLiveLoad(peer) ? 1 : 0;
  return count;
}

proto::CoordinatorLoad CoordinatorLinks::SumCoordinatorLoads() const {
  proto::CoordinatorLoad sum;
  for (uint32_t peer = 0; peer < peers_.size(); ++peer) {
    const std::optional<proto::RelayedLoad> load = FindLiveLoad(peer);
    if (!load) continue;
    sum.set_reserved_block_count(sum.reserved_block_count() + load->reserved_block_count());
    sum.set_session_count(sum.session_count() + load->session_count());
  }
  return sum;
}

uint32_t CoordinatorLinks::CountOrphanedBlocks() const {
  uint32_t count = 0;
  for (uint32_t peer = 0; peer < peers_.size(); ++peer) {
    const Reservation& reservation = last_reservations_[peer];
    if (tick_ < reservation.expiry_tick && !FindLiveLoad(peer)) count += reservation.block_count;
  }
  return count;
}

bool CoordinatorLinks::IsPeerAllowed(const PeerIdentity& peer) {
  return peer.index < peers_.size() && peer.index != own_id_;
}

void CoordinatorLinks::OnConnected(const PeerIdentity& peer) {
  peers_[peer.index] = {.is_connected = true};
  liveness_.RecordMessage(peer.index, GetTickTime());
}

void CoordinatorLinks::OnFrame(uint32_t peer, Frame frame) {
  proto::CacheExchangeMessage message;
  if (!message.ParseFromString(frame.header)) return;
  liveness_.RecordMessage(peer, GetTickTime());
  const bool is_distrusted = failures_->IsDistrusted(peer);
  // All cache data travels in payloads.
  if (is_distrusted && frame.payload != nullptr && !frame.payload->empty()) return;
  if (message.has_load()) {
    peers_[peer].load = message.load();
    if (is_distrusted) peers_[peer].load.clear_offered_row_count();
    // The peer may fail before the next tick.
    last_reservations_[peer] = {message.load().reserved_block_count(),
                                tick_ + kOrphanedReservationTicks};
  }
  const auto& failure_counts = message.load().failure_counts();
  for (int id = 0; id < std::min<int>(failure_counts.size(), peers_.size()); ++id)
    failures_->RaiseCount(id, failure_counts[id]);
  for (CoordinatorObserver* observer : observers_)
    observer->OnCoordinatorMessage(peer, message, frame.payload);
}

void CoordinatorLinks::OnDisconnected(uint32_t peer) {
  peers_[peer] = {};
  liveness_.RecordDisconnection(peer);
  for (CoordinatorObserver* observer : observers_) observer->OnCoordinatorDisconnected(peer);
}

void DescribeBlock(const CacheBlock& block, proto::BlockMetadata& description) {
  protocol::AppendBlockName(*description.mutable_name(), block.name);
  description.set_index(block.index);
  WriteProvenance(block.provenance, description);
}

bool IsValidBlock(const BlockCache& cache, const Digest& name, uint32_t index,
                  const Provenance& provenance, ByteView metadata) {
  const BlockMetadataLayout& layout = cache.GetMetadataLayout(index);
  return !cache.IsRevoked(provenance) && layout.HasSketch(metadata) &&
         layout.IsMetadataIntact(name, index, metadata);
}

CacheBlock* AddRemoteBlock(BlockCache& cache, const proto::BlockMetadata& description,
                           const SharedBytes& metadata) {
  const std::optional<Digest> name = ReadDigest(description.name());
  Provenance provenance = ReadProvenance(description);
  if (!name || !IsValidBlock(cache, *name, description.index(), provenance, *metadata))
    return nullptr;
  return &cache.AddBlock(*name, description.index(), metadata, std::move(provenance));
}

}  // namespace codedlm::coordinator
