#pragma once

#include <sched.h>

#include <cstdint>

#include "base/status.h"

namespace codedlm::testing {

inline Status PinCallingThread(uint32_t core) {
  cpu_set_t mask;
  CPU_ZERO(&mask);
  CPU_SET(core, &mask);
  if (sched_setaffinity(0, sizeof(mask), &mask) == 0) return {};
  return MakeError(StatusCode::kInvalidArgument, "core {} is not available", core);
}

}  // namespace codedlm::testing
