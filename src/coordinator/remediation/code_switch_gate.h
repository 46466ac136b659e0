#pragma once

#include <cstdint>

#include "coordinator/control/state/records.h"

namespace codedlm::coordinator {

// Whether this coordinator can still answer with its outdated k during a re-encoding, now or
// once it has the store again.
bool IsServingOutdatedCode(const StationStatus& status);

// Decides when a coordinator replaces an engine with an outdated k. The running coordinator with
// the highest id, the *first mover*, does so at once, and the devices stage their new shards from
// it. The others keep answering until that is complete, or makes no progress.
class CodeSwitchGate {
 public:
  explicit CodeSwitchGate(TimePoint start_time)
      : start_time_(start_time), progress_time_(start_time), store_loss_time_(start_time) {}

  // Call periodically, until it returns true.
  bool MaySwitch(const StationStatus& status, TimePoint time);

 private:
  TimePoint start_time_;
  TimePoint progress_time_;
  // Since when a coordinator with a higher id has lacked the store while this one has had it.
  TimePoint store_loss_time_;
  uint64_t max_staged_count_ = 0;  // The most shards that the devices have had in all.
};

}  // namespace codedlm::coordinator
