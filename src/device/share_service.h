#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <span>
#include <vector>

#include "base/thread_pool.h"
#include "coding/cache_share.h"
#include "device/block_store.h"
#include "device/service_spec.h"
#include "device/shard_store.h"
#include "protocol/device.pb.h"

namespace codedlm::device {

// Returns nullopt for an operation that this build does not know.
std::optional<coding::CacheOperation> ConvertCacheOperation(proto::CacheRound::Operation operation);

// Everything that a device holds for one model and code, and the shares that it computes from it.
// Replacing this object is the only way to change either, so their data never mix.
class ShareService {
 public:
  struct Options {
    uint32_t slot = 0;
    uint32_t coordinator_count = 0;
    uint64_t memory_bytes = 0;   // For shards and blocks together.
    ThreadPool* pool = nullptr;  // Null computes on the loop's thread only.
  };

  // `on_shards_complete` runs once, when the last shard is loaded.
  ShareService(EventLoop& loop, Transport& transport, DeviceStorage& storage,
               const ServiceSpec& spec, const Options& options,
               std::function<void()> on_shards_complete);

  const ServiceSpec& GetSpec() const { return spec_; }
  ShardStore& GetShards() { return shards_; }
  BlockStore& GetBlocks() { return blocks_; }

  // Returns whether `share` is a valid share for this slot and there was room for it.
  bool StoreBlock(const Digest& name, SharedBytes share);
  size_t GetBlockShareSizeBound() const { return codec_.GetBlockShareSizeBound(0); }

  // Returns the packed share, or null if the request is invalid or a block is missing.
  SharedBytes ComputeCacheShare(const proto::CacheRound& round, ByteView input);
  // Appends the piece of a reply for the `share` that ComputeCacheShare has returned for `round`.
  void AppendCachePiece(const proto::CacheRound& round, ByteView share, coding::TileSelection tiles,
                        Bytes& payload) const;

 private:
  void UpdateBlockBudget();

  const ServiceSpec spec_;
  const Options options_;
  const coding::CacheCodec codec_;
  const uint64_t estimated_shard_bytes_;
  ShardStore shards_;
  BlockStore blocks_;
  std::vector<ByteView> round_block_shares_;  // Reused by every round.
};

}  // namespace codedlm::device
