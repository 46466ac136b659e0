#pragma once

#include <functional>
#include <memory>
#include <span>
#include <vector>

#include "coordinator/cache/cached_sequence.h"
#include "coordinator/rounds/round_runner.h"

namespace codedlm::coordinator {

// An operation on one layer of some blocks of one sequence.
struct CacheRound {
  proto::RoundRequest request;  // The lane and the flags.
  coding::CacheOperation operation = coding::CacheOperation::kFetch;
  uint32_t layer = 0;
  uint32_t row_count = 1;
  SharedBytes input;
  // In position order, and pinned until the round ends or its lane is cancelled.
  std::span<const RemoteBlock> blocks;
  TokenReader tokens;
};

// What evidence needs of a block, which the cache may have dropped when a late share arrives.
struct BlockRecord {
  Digest name{};
  uint32_t index = 0;
  SharedBytes metadata;
};

struct CacheRoundCallbacks {
  // Runs on any thread, with a result that is not accepted yet. One of the others follows on the
  // loop.
  std::function<void(RoundResult)> consume;
  std::function<void()> on_accepted;
  std::function<void(coding::SlotMask failed_slots)> on_failed;
};

// Starts `round` on the devices that store all its blocks. Before `on_failed` runs, the keys and
// the blocks' metadata are verified. If they are intact, the devices that failed are recorded as
// lacking the blocks, unless BlockCache::DeferFailure applies. Either way, the blocks are then
// repaired or recomputed.
void StartCacheRound(RoundRunner& runner, BlockCache& cache, CacheRound round,
                     CacheRoundCallbacks callbacks);

// Returns how many blocks one kFetch round should cover. `layout` has 8 bits.
size_t GetFetchBlockCount(const model::KvLayout& layout);

}  // namespace codedlm::coordinator
