#pragma once

#include <thread>
#include <vector>

#include "base/status.h"

namespace codedlm::testing {

// Leaves other threads `speed_fraction` of the time of each of `cores`, in slices of about 50 us,
// until the returned real-time threads are destroyed. The cores must be idle during the call,
// which calibrates the cost of a preemption. Needs CAP_SYS_NICE. Changes the caller's affinity.
Result<std::vector<std::jthread>> StartCoreThrottle(double speed_fraction,
                                                    const std::vector<uint32_t>& cores);

}  // namespace codedlm::testing
