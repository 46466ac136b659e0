#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "coordinator/cache/cached_sequence.h"
#include "coordinator/cache/coordinator_links.h"

namespace codedlm::coordinator {

// Holds what StandbySenders stream to this coordinator, until it takes a session over. Everything
// is labelled with the tokens that it was computed from, so stale state is useless but never wrong.
class StandbyStore final : private CoordinatorObserver {
 public:
  StandbyStore(BlockCache& cache, CoordinatorLinks& peers, uint32_t session_capacity);

  bool HasSession(const std::string& request_id) const { return copies_.contains(request_id); }
  // Moves the session's state, as far as it matches, into the newly constructed `sequence`.
  void RestoreSession(const std::string& request_id, CachedSequence& sequence);
  // Keeps the open block of a session that leaves this owner, as that of an ended copy. Its next
  // owner may fail before it has sent its own.
  void KeepOpenBlock(const std::string& request_id, CachedSequence& sequence);
  // Drops the sessions that have ended or whose owner is long gone.
  void HandleTick();
  // Asks each owner for the values of one block of an answer, unless it has done so recently. The
  // first pass after a takeover then needs no cache rounds.
  void RequestBlockValues();
  bool IsCopyingBlocks() const {
    return next_request_tick_ > 0 && peers_.GetTick() <= next_request_tick_;
  }
  std::vector<const PartialBlock*> ListOpenBlocks() const;
  size_t GetSessionCount() const { return copies_.size(); }

 private:
  struct SessionCopy {
    uint32_t owner = 0;
    std::optional<uint64_t> expiry_tick;
    std::vector<BlockPin> blocks;
    size_t requested_block_count = 0;
    std::optional<PartialBlock> open_block;
  };

  void OnCoordinatorMessage(uint32_t peer, const proto::CacheExchangeMessage& message,
                            const SharedBytes& payload) override;
  void OnCoordinatorDisconnected(uint32_t peer) override;

  // Returns null if the store is full.
  SessionCopy* OpenCopy(uint32_t owner, const std::string& request_id);
  void AddBlock(uint32_t owner, const proto::StandbyBlock& update, const SharedBytes& metadata);
  void AddPositions(uint32_t owner, const proto::StandbyPositions& update, ByteView bytes);

  BlockCache& cache_;
  CoordinatorLinks& peers_;
  uint32_t session_capacity_;
  std::map<std::string, SessionCopy> copies_;
  uint64_t next_request_tick_ = 0;
};

}  // namespace codedlm::coordinator
