#pragma once

#include <cstdint>
#include <list>

#include "coordinator/cache/cached_sequence.h"
#include "coordinator/cache/peer_links.h"

namespace codedlm {

// Keeps the tails of finished sessions: their positions after the last full block. Every
// coordinator gets a copy, because any of them can own the follow-up.
class TailStore final : private PeerObserver {
 public:
  TailStore(BlockCache& cache, PeerLinks& peers);

  // `sequence` is not in a pass.
  void AddTail(const CachedSequence& sequence);
  // Returns whether a tail has the next positions of `sequence`. The one that has the most becomes
  // the most recently used.
  bool TouchTail(const CachedSequence& sequence);
  // Copies those positions into `sequence`, which is not in a pass.
  void RestoreTail(CachedSequence& sequence);
  // Evicts the least recently used tail if the blocks of sessions need its memory.
  void HandleTick();

  const std::list<PartialBlock>& GetTails() const { return tails_; }

 private:
  void OnPeerMessage(uint32_t peer, const proto::CachePeerMessage& message,
                     const SharedBytes& payload) override;
  void InsertTail(PartialBlock tail);

  BlockCache& cache_;
  PeerLinks& peers_;
  std::list<PartialBlock> tails_;  // Most recently used first.
};

}  // namespace codedlm
