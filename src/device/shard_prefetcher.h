#pragma once

#include <cstdint>
#include <map>

#include "base/bytes.h"

namespace codedlm {

// Reads the start of the shard that is expected next into the CPU's caches, while the device would
// otherwise be idle. Every forward pass asks a device for nearly the same sequence of rounds, so a
// round is expected to have the same successor as last time.
class ShardPrefetcher {
 public:
  explicit ShardPrefetcher(uint64_t max_bytes) : max_bytes_(max_bytes) {}

  // Records a served weight round. `bytes` is what it read, and must outlive the prefetcher.
  void RecordRound(uint32_t coordinator_id, uint32_t matrix_index, ByteView bytes);
  // Returns the bytes that are expected next and not yet read.
  ByteView GetRemainingBytes() const { return remaining_; }
  // Reads so few bytes that a round which arrives meanwhile is hardly delayed.
  void PrefetchSlice();

 private:
  uint64_t max_bytes_;
  std::map<uint32_t, uint32_t> last_matrix_indexes_;  // By coordinator id.
  std::map<uint32_t, ByteView> successors_;           // By matrix index.
  ByteView remaining_;
};

}  // namespace codedlm
