#pragma once

#include <cstdint>
#include <deque>
#include <functional>

#include "disk_cache/disk_cache.h"
#include "protocol/device.pb.h"

namespace codedlm::device {

// A device's block shares on its disk. Coordinators choose the shares, and supply the key with each
// request. No key is stored, so the disk alone reveals nothing about a prompt.
class ShareArchive {
 public:
  // Returns null if the device's memory has no such share.
  using ShareSource = std::function<SharedBytes(const Digest& name)>;
  // `share` matches the coordinator's checksum, or is null.
  using LoadHandler = std::function<void(const Digest& name, SharedBytes share)>;

  ShareArchive(EventLoop& loop, disk_cache::Disk disk, ShareSource find_share);

  void SetLimits(const proto::DiskCacheLimits& limits);
  void SaveShares(const proto::ShareFiles& shares);
  // Calls `on_loaded` once for each share, possibly before it returns.
  void LoadShares(const proto::ShareFiles& shares, uint64_t max_share_bytes,
                  const LoadHandler& on_loaded);

 private:
  struct QueuedSave {
    Digest name{};
    Digest key{};
  };

  void WriteNextShare();

  ShareSource find_share_;
  std::deque<QueuedSave> saves_;
  size_t load_count_ = 0;  // In progress.
  disk_cache::DiskCache files_;
};

}  // namespace codedlm::device
