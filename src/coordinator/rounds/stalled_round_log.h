#pragma once

#include <cstdint>

#include "coordinator/rounds/device_pool.h"
#include "coordinator/rounds/round.h"

namespace codedlm::coordinator {

// Logs the requests and replies of one round whose attempt has just reached an age of 2 s or of
// `timeout_ticks`. A background round is logged only at the timeout. Call it once for each tick.
void LogStalledRound(const RoundsById& rounds, const DevicePool& devices, uint64_t timeout_ticks);

}  // namespace codedlm::coordinator
