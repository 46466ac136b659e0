#pragma once

#include <algorithm>
#include <chrono>
#include <cstdint>

#include "base/event_loop.h"

namespace codedlm::coordinator {

// A token bucket that limits an owner's wear on the store's disks, to which each committed token
// record writes about 2 KB. A peak is within its capacity, so only a sustained load is delayed.
class CommitBudget {
 public:
  static constexpr Duration kTimePerTokenRecord = std::chrono::milliseconds(125);
  static constexpr int64_t kCapacityTokenRecordCount = 6000;
  static constexpr Duration kMaxDelay = std::chrono::seconds(1);

  // Returns the earliest time of the next commit, which may be in the past.
  TimePoint RecordCommit(TimePoint time, int64_t token_record_count) {
    const TimePoint full_time = time - kCapacityTokenRecordCount * kTimePerTokenRecord;
    empty_time_ = std::max(empty_time_, full_time) + token_record_count * kTimePerTokenRecord;
    empty_time_ = std::min(empty_time_, time + kMaxDelay);
    return empty_time_;
  }

 private:
  TimePoint empty_time_ = TimePoint::min();  // The bucket holds the time that has passed since.
};

}  // namespace codedlm::coordinator
