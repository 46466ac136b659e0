#pragma once

#include <cstdint>

#include "base/status.h"

namespace codedlm {

uint64_t GetPhysicalMemoryBytes();

// Fails, with both numbers, if a node's `memory_bytes` exceeds this machine's memory.
Status CheckPhysicalMemory(uint64_t memory_bytes);

}  // namespace codedlm
