#pragma once

#include <cstdint>
#include <list>

#include "coordinator/cache/cached_sequence.h"
#include "coordinator/cache/coordinator_links.h"

namespace codedlm::coordinator {

// Keeps the tails of finished sessions and of shared prefixes: their positions after the last full
// block. Every coordinator gets a copy, because any of them can own the next request.
class TailStore final : private CoordinatorObserver {
 public:
  TailStore(BlockCache& cache, CoordinatorLinks& peers);

  // `sequence` is not in a pass.
  void AddTail(const CachedSequence& sequence);
  // Adds the tail of the shared prefix of `sequence` if its verified chunk of `row_count` rows
  // completes that tail. Call it before CommitChunk, which releases the 8-bit form of full blocks.
  void AddPrefixTail(const CachedSequence& sequence, uint32_t row_count);
  bool HasRoom() const { return cache_.CountFreeResidentBlocks() > 0; }
  // Returns whether a tail has the next positions of `sequence`. The one that has the most becomes
  // the most recently used.
  bool TouchTail(const CachedSequence& sequence);
  // Copies those positions into `sequence`, which is not in a pass.
  void RestoreTail(CachedSequence& sequence);
  // Evicts the least recently used tail if the blocks of sessions need its memory.
  void HandleTick();

  const std::list<PartialBlock>& GetTails() const { return tails_; }

 private:
  void OnCoordinatorMessage(uint32_t peer, const proto::CacheExchangeMessage& message,
                            const SharedBytes& payload) override;
  // Stores the open block of `sequence` up to position `end`, and sends it to the peers.
  void PublishTail(const CachedSequence& sequence, uint32_t end);
  void InsertTail(PartialBlock tail);

  BlockCache& cache_;
  CoordinatorLinks& peers_;
  std::list<PartialBlock> tails_;  // Most recently used first.
};

}  // namespace codedlm::coordinator
