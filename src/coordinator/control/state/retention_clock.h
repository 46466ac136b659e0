#pragma once

#include <algorithm>
#include <map>

#include "base/event_loop.h"
#include "store/key_value_store.h"

namespace codedlm::coordinator {

// Keeps the ages of finished requests across restarts, without calendar time.
struct RetentionClock {
  // Returns a lower bound of the time since the outcome at `revision`.
  Duration GetMinAge(store::Revision revision, TimePoint time) const {
    const auto checkpoint = ages.lower_bound(revision);
    return checkpoint == ages.end() ? Duration::zero() : checkpoint->second + (time - update_time);
  }

  std::map<store::Revision, Duration> ages;  // Of a few outcomes, when the record was written.
  TimePoint update_time;                     // When this replica learned the record. Not stored.
};

}  // namespace codedlm::coordinator
