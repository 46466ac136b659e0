#pragma once

#include <memory>

#include "base/check_gate.h"
#include "base/failure_counts.h"

namespace codedlm::coordinator {

// After a failed check, the engine runs for this long, to report the new count to its peers.
inline constexpr Duration kFailureAnnouncementTime = std::chrono::milliseconds(300);

// How an engine takes part in the coordinators' self-checks (docs/design/self-check.md).
struct SelfCheckOptions {
  // Both are on the engine's loop. The urgent one is for the data that a pass can wait for.
  CheckGate gate = RunUnchecked;
  CheckGate urgent_gate = RunUnchecked;
  // Shared with the process. The engine exchanges the counts with the other coordinators.
  std::shared_ptr<FailureCounts> failures = std::make_shared<FailureCounts>();
  // After a failed check, the engine reports an impairment until this time.
  TimePoint probation_end_time = TimePoint::min();
};

}  // namespace codedlm::coordinator
