#pragma once

#include <cstdint>
#include <set>
#include <span>
#include <vector>

#include "coordinator/cache/cached_sequence.h"
#include "coordinator/cache/read_allowance.h"
#include "disk_cache/disk_cache.h"

namespace codedlm::coordinator {

// Has the devices save block shares on their disks, and load those that sessions lack. A loaded
// share is reported and checked like any other. Whatever a device answers, a block waits for it
// only once in a minute, and only within its ReadAllowance.
class DeviceDisks final : private DeviceObserver {
 public:
  DeviceDisks(BlockCache& cache, DevicePool& devices, const disk_cache::Limits& limits);

  // Has each device that stores one of `blocks`, and is not in its saved_slots, save its share or
  // restart the file's retention.
  void SaveShares(std::span<CacheBlock* const> blocks);
  // Call on each tick. The shortest sequence is loaded first.
  void LoadShares(std::vector<const CachedSequence*> sequences);

 private:
  struct Device {
    bool has_disk = false;           // It has answered the limits on this connection.
    std::set<Digest> loading_names;  // Storage names.
    ReadAllowance allowance;
    uint64_t next_reset_tick = 0;  // Until then, a new connection repeats no finished load.
  };

  void OnDeviceConnected(uint32_t slot) override;
  void OnDeviceDisconnected(uint32_t slot) override;
  void OnDeviceMessage(uint32_t slot, const proto::DeviceMessage& message,
                       const SharedBytes& payload) override;
  void DescribeShare(const CacheBlock& block, uint32_t slot, proto::ShareFiles& shares) const;
  void PublishDiskSlots();

  BlockCache& cache_;
  DevicePool& pool_;
  proto::CoordinatorMessage limits_message_;
  std::vector<Device> devices_;  // By slot.
};

}  // namespace codedlm::coordinator
