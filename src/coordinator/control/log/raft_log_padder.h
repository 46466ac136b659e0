#pragma once

#include <cstdint>

#include "base/event_loop.h"
#include "store/key_value_store.h"

namespace codedlm::coordinator {

// etcd keeps up to 7,000 log entries in memory, whatever their size. This class bounds their bytes:
// after large writes, it commits transactions that change nothing until the mean size is small.
class RaftLogPadder {
 public:
  static constexpr int64_t kRetainedEntryCount = 7000;
  static constexpr int64_t kMeanEntryBytes = 4 << 10;
  // Writes may exceed the mean size by this many bytes without padding.
  static constexpr int64_t kMaxExcessBytes = 4 << 20;

  explicit RaftLogPadder(store::KeyValueStore& store) : store_(store) {}

  // Call for the writes of all replicas.
  void RecordWrites(int64_t revision_count, int64_t value_bytes);
  // Call periodically. Only the replica with `is_assigner` pads.
  void RunTick(bool is_assigner);

 private:
  void CommitPadding();

  store::KeyValueStore& store_;
  int64_t excess_bytes_ = 0;
  int pending_commit_count_ = 0;
  CallbackGuard guard_;
};

}  // namespace codedlm::coordinator
