#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "base/gated_transport.h"
#include "base/liveness_detector.h"
#include "base/transport.h"
#include "coordinator/cache/block_cache.h"
#include "protocol/cache_exchange.pb.h"

namespace codedlm::coordinator {

// Receives the events of CoordinatorLinks.
class CoordinatorObserver {
 public:
  virtual ~CoordinatorObserver() = default;

  virtual void OnCoordinatorMessage(uint32_t peer, const proto::CacheExchangeMessage& message,
                                    const SharedBytes& payload) = 0;
  virtual void OnCoordinatorDisconnected(uint32_t /*peer*/) {}
};

// The connections to the other coordinators' caches, and the load that each has reported.
class CoordinatorLinks final : private TransportHandler {
 public:
  static constexpr size_t kCongestedQueueBytes = 4 << 20;

  CoordinatorLinks(Transport& transport, uint32_t own_id, uint32_t coordinator_count,
                   const SelfCheckOptions& self_check);

  // `observer` must outlive the transport's last event.
  void AddObserver(CoordinatorObserver& observer) { observers_.push_back(&observer); }
  // Reports `own_load` and the known self-check failures to every peer.
  void HandleTick(const proto::CoordinatorLoad& own_load);
  void SendMessage(uint32_t peer, const proto::CacheExchangeMessage& message,
                   SharedBytes payload = nullptr);

  uint32_t GetOwnId() const { return own_id_; }
  uint32_t GetCoordinatorCount() const { return peers_.size(); }
  uint64_t GetTick() const { return tick_; }
  // Returns whether this coordinator and the peer have heard each other within the last second.
  bool IsResponsive(uint32_t peer) const;
  // Returns whether the peer has yet to acknowledge what was sent to it 0.5 s ago. The send queue
  // does not show that, because the socket and the switch hold data too.
  bool HasBacklog(uint32_t peer) const;
  // Returns whether the peer is connected and its send queue has room for bulk data.
  bool CanSend(uint32_t peer, size_t max_queued_bytes = kCongestedQueueBytes) const;
  const proto::CoordinatorLoad& GetCoordinatorLoad(uint32_t peer) const {
    return peers_[peer].load;
  }
  // A peer is live if it is heard, or if a peer that is heard relays its load.
  uint32_t CountLivePeers() const;
  // Returns the sums of reserved_block_count and of session_count over the live peers.
  proto::CoordinatorLoad SumCoordinatorLoads() const;
  // Returns the blocks that were reserved by peers that failed in the last 5 s. Their sessions may
  // still be taken over, without admission.
  uint32_t CountOrphanedBlocks() const;
  // Returns nullopt unless the peer is live.
  std::optional<proto::RelayedLoad> FindLiveLoad(uint32_t peer) const;

 private:
  struct Peer {
    bool is_connected = false;
    proto::CoordinatorLoad load;
  };

  struct Reservation {
    uint32_t block_count = 0;
    uint64_t expiry_tick = 0;
  };

  TimePoint GetTickTime() const;
  // Returns whether the peer is connected and has sent something within the last second.
  bool IsHeard(uint32_t peer) const;

  bool IsPeerAllowed(const PeerIdentity& peer) override;
  void OnConnected(const PeerIdentity& peer) override;
  void OnFrame(uint32_t peer, Frame frame) override;
  void OnDisconnected(uint32_t peer) override;

  // Each holds its own kinds of frames, so that a standby's updates delay no prompt.
  GatedTransport prompt_transport_;
  GatedTransport transport_;  // Sends through prompt_transport_.
  std::shared_ptr<FailureCounts> failures_;
  uint32_t own_id_;
  std::vector<Peer> peers_;
  std::vector<Reservation> last_reservations_;  // By peer, from when it was last live.
  LivenessDetector liveness_;
  std::vector<CoordinatorObserver*> observers_;
  uint64_t tick_ = 0;
};

void DescribeBlock(const CacheBlock& block, proto::BlockMetadata& description);
// Returns false if `metadata` is damaged or has another format, or `provenance` is revoked.
bool IsValidBlock(const BlockCache& cache, const Digest& name, uint32_t index,
                  const Provenance& provenance, ByteView metadata);
// Adds a block that a peer sent. Returns null unless IsValidBlock.
CacheBlock* AddRemoteBlock(BlockCache& cache, const proto::BlockMetadata& description,
                           const SharedBytes& metadata);

}  // namespace codedlm::coordinator
