#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <string>

#include "coordinator/cache/cached_sequence.h"
#include "coordinator/cache/coordinator_links.h"

namespace codedlm::coordinator {

// Streams each session's block metadata and open block to the coordinator that would take it over.
// It sends the difference from what the standby has, so a slow link delays only the standby. Large
// updates are paced, because a pass's rounds would wait for their serialization and for the link.
class StandbySender final : private CoordinatorObserver {
 public:
  // `on_ready` is called when a pause has ended. The caller then sends the updates again.
  StandbySender(EventLoop& loop, BlockCache& cache, CoordinatorLinks& peers,
                std::function<void()> on_ready);

  // Tells the previous standby, if any, to drop the session.
  void SetStandby(const std::string& request_id, std::optional<uint32_t> standby);
  // See LagState. A standby keeps its open block while the committed tokens end in it.
  void SetCommittedBlockIndexes(std::map<std::string, uint32_t> indexes) {
    committed_block_indexes_ = std::move(indexes);
  }
  // `sequence` must not change during the call; it may be in a pass. Does nothing during a pause.
  void SendUpdates(const std::string& request_id, CachedSequence& sequence);
  bool IsPaused() const { return is_paused_; }
  // Returns whether the session has a standby that has no backlog and does not defer moves, and has
  // sent it every computed position.
  bool IsCurrent(const std::string& request_id, const CachedSequence& sequence) const;

 private:
  struct Stream {
    uint32_t standby = 0;
    size_t block_count = 0;
    uint32_t open_count = 0;
    bool has_sent_positions = false;
  };

  void OnCoordinatorMessage(uint32_t peer, const proto::CacheExchangeMessage& message,
                            const SharedBytes& payload) override;
  void OnCoordinatorDisconnected(uint32_t peer) override;

  void SendOpenPositions(const std::string& request_id, const CachedSequence& sequence,
                         Stream& stream);
  void SendUpdate(uint32_t standby, const proto::CacheExchangeMessage& message,
                  SharedBytes payload);

  EventLoop& loop_;
  BlockCache& cache_;
  CoordinatorLinks& peers_;
  std::function<void()> on_ready_;
  std::map<std::string, Stream> streams_;
  std::map<std::string, uint32_t> committed_block_indexes_;
  bool is_paused_ = false;
  size_t burst_bytes_ = 0;  // Sent since the last pause.
  CallbackGuard guard_;
};

}  // namespace codedlm::coordinator
