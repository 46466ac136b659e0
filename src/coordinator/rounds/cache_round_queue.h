#pragma once

#include <cstdint>
#include <list>
#include <optional>

#include "coordinator/rounds/round.h"

namespace codedlm::coordinator {

// Holds an owner's cache rounds until the devices have room for them. A device answers "not ready"
// beyond its limits, as it does for a missing block, and the block's shares would count as lost.
// Each priority has its own limit, so an answer never waits for a prompt or a repair.
class CacheRoundQueue {
 public:
  struct Entry {
    RoundSpec spec;
    SharedBytes input;  // May be null.
  };

  // `active_rounds` must outlive the queue.
  CacheRoundQueue(const RoundsById& active_rounds, uint32_t data_shard_count)
      : active_rounds_(active_rounds), data_shard_count_(data_shard_count) {}

  bool IsEmpty() const { return entries_.empty(); }
  void AddRound(Entry entry) { entries_.push_back(std::move(entry)); }
  // Returns the oldest round whose priority has room. The caller starts it before the next call.
  std::optional<Entry> TakeNextRound();
  void RemoveLane(uint32_t lane);

 private:
  const RoundsById& active_rounds_;
  const uint32_t data_shard_count_;
  std::list<Entry> entries_;
};

}  // namespace codedlm::coordinator
