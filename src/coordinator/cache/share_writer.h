#pragma once

#include <cstdint>
#include <deque>

#include "coordinator/rounds/device_pool.h"
#include "coordinator/rounds/tick.h"

namespace codedlm::coordinator {

// Sends block shares to the devices in small parts, while no round needs the outgoing link. At
// once, the shares of one `13b` block would hold up the rounds for 85 ms of a gigabit link.
class ShareWriter {
 public:
  // No share waits longer than this for an idle link.
  static constexpr uint64_t kMaxDelayTicks = ConvertToTicks(std::chrono::seconds(3));

  explicit ShareWriter(DevicePool& devices) : devices_(devices) {}

  // `checksum` is the expected ComputeChecksum of `bytes`. A share that is smaller than a part is
  // sent at once.
  void QueueShare(const Digest& storage_name, uint32_t slot, uint64_t checksum, Bytes bytes);
  void DropBlock(const Digest& storage_name);
  void DropSlot(uint32_t slot);

  // Sends `byte_count` bytes of the oldest shares. Small counts accumulate over calls.
  void SendBytes(size_t byte_count);
  void SendAllShares();
  void SendOverdueShares();

 private:
  struct QueuedShare {
    Digest storage_name{};
    uint32_t slot = 0;
    uint64_t checksum = 0;
    SharedBytes bytes;
    uint64_t due_tick = 0;
    size_t sent_count = 0;
  };

  // Sends up to `max_byte_count` bytes of the oldest share, and returns how many.
  size_t SendNextPart(size_t max_byte_count);

  DevicePool& devices_;
  std::deque<QueuedShare> shares_;
  size_t allowance_bytes_ = 0;
};

}  // namespace codedlm::coordinator
