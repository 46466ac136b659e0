#pragma once

#include <cstdint>
#include <deque>
#include <functional>
#include <optional>
#include <vector>

#include "base/event_loop.h"
#include "coding/weight_shard.h"
#include "device/device_storage.h"
#include "device/service_spec.h"
#include "device/shard_downloader.h"

namespace codedlm::device {

// One slot's shards of one model and code. It loads them from storage, and downloads and persists
// those that are missing, damaged or for something else. A shard is visible only once its digest
// and identity are checked. `storage` must outlive the loop's background work.
class ShardStore final : private ShardDownloader::Listener {
 public:
  // `on_shard_added` runs on `loop` after each shard becomes visible.
  ShardStore(EventLoop& loop, Transport& transport, DeviceStorage& storage, ServiceSpec spec,
             uint32_t slot, uint32_t coordinator_count, std::function<void()> on_shard_added);

  ShardDownloader& GetDownloader() { return downloader_; }

  // Returns null unless the shard is loaded.
  const coding::WeightShardView* FindShard(uint32_t matrix_index) const;
  uint32_t GetLoadedCount() const { return loaded_count_; }
  uint64_t GetLoadedBytes() const { return loaded_bytes_; }
  bool HasAllShards() const { return loaded_count_ == shards_.size(); }

 private:
  struct Shard {
    ShardBuffer file;
    coding::WeightShardView view;
  };
  // Runs on the background thread.
  using ShardSource = std::function<Result<Shard>()>;

  static Result<Shard> CheckShard(ShardBuffer file, const coding::ShardIdentity& expected);

  uint64_t GetMaxShardBytes(uint32_t matrix_index) const override;
  void OnShardDownloaded(uint32_t matrix_index, ShardBuffer file,
                         const Digest& shard_digest) override;

  coding::ShardIdentity MakeIdentity(uint32_t matrix_index) const;
  // Loads the shards from `matrix_index` on, one background task at a time.
  void LoadStoredShards(uint32_t matrix_index);
  // The background thread gets one shard at a time, so that a witness record waits for at most one.
  void SaveNextDownload();
  void AddShardInBackground(uint32_t matrix_index, ShardSource source,
                            std::function<void(const Status&)> on_done);

  EventLoop& loop_;
  DeviceStorage& storage_;
  const ServiceSpec spec_;
  const uint32_t slot_;
  std::function<void()> on_shard_added_;
  std::vector<std::optional<Shard>> shards_;  // By matrix index.
  // Matrix indexes and sources of downloaded shards. The first one is being saved.
  std::deque<std::pair<uint32_t, ShardSource>> unsaved_downloads_;
  uint32_t loaded_count_ = 0;
  uint64_t loaded_bytes_ = 0;
  ShardDownloader downloader_;
  CallbackGuard guard_;
};

}  // namespace codedlm::device
