#pragma once

#include <cstdint>

namespace codedlm {

// Returns MemTotal of /proc/meminfo.
uint64_t GetPhysicalMemoryBytes();

}  // namespace codedlm
