#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <span>
#include <vector>

#include "base/thread_pool.h"
#include "coding/cache_share.h"
#include "device/block_store.h"
#include "device/round_queue.h"
#include "device/service_spec.h"
#include "device/shard_prefetcher.h"
#include "device/shard_store.h"
#include "protocol/device.pb.h"

namespace codedlm {

// Returns nullopt for an operation that this build does not know.
std::optional<CacheOperation> ConvertCacheOperation(proto::CacheRound::Operation operation);

// Returns nullopt for an unknown part, or a half of a shard of `segment_length` rows that has none.
std::optional<ShardPart> ConvertShardPart(proto::WeightRound::Part part, size_t segment_length);

// Everything that a device holds for one model and code, and the shares that it computes from it.
// Replacing this object is the only way to change either, so their data never mix.
class ShareService {
 public:
  struct Options {
    uint32_t slot = 0;
    uint32_t coordinator_count = 0;
    uint64_t memory_bytes = 0;          // For shards and blocks together.
    ThreadPool* pool = nullptr;         // Null computes on the loop's thread only.
    uint32_t max_merged_row_count = 0;  // See RoundQueue::PopRounds.
    uint64_t prefetch_bytes = 0;        // See ShardPrefetcher.
  };

  // `on_shards_complete` runs once, when the last shard is loaded.
  ShareService(EventLoop& loop, Transport& transport, DeviceStorage& storage,
               const ServiceSpec& spec, const Options& options,
               std::function<void()> on_shards_complete);

  const ServiceSpec& GetSpec() const { return spec_; }
  ShardStore& GetShards() { return shards_; }
  BlockStore& GetBlocks() { return blocks_; }
  ShardPrefetcher& GetPrefetcher() { return prefetcher_; }

  // Returns a number that is roughly proportional to the time for `request`, valid or not. Both
  // halves of a matrix have the cost of the whole, so that they are served one after the other.
  uint64_t EstimateCost(const proto::RoundRequest& request) const;

  // Returns whether `share` is a valid share for this slot and there was room for it.
  bool StoreBlock(const Digest& name, SharedBytes share);

  // `rounds` is one result of RoundQueue::PopRounds. Replaces `shares` with each round's packed
  // share, which is null if the request is invalid or its shard or a block is missing.
  void ComputeShares(std::span<const QueuedRound> rounds, std::vector<SharedBytes>& shares);

 private:
  void ComputeWeightRounds(std::span<const QueuedRound> rounds, std::span<SharedBytes> shares);
  SharedBytes ComputeCacheRound(const proto::CacheRound& round, ByteView input);
  void UpdateBlockBudget();

  const ServiceSpec spec_;
  const Options options_;
  const CacheCodec codec_;
  const uint64_t estimated_shard_bytes_;
  ShardStore shards_;
  BlockStore blocks_;
  ShardPrefetcher prefetcher_{options_.prefetch_bytes};
  // Reused by every round.
  std::vector<std::span<const int8_t>> round_inputs_;
  std::vector<ByteView> round_block_shares_;
};

}  // namespace codedlm
