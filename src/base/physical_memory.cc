#include "base/physical_memory.h"

#include <unistd.h>

namespace codedlm {

uint64_t GetPhysicalMemoryBytes() {
  return static_cast<uint64_t>(sysconf(_SC_PHYS_PAGES)) * sysconf(_SC_PAGESIZE);
}

Status CheckPhysicalMemory(uint64_t memory_bytes) {
  if (memory_bytes <= GetPhysicalMemoryBytes()) return {};
  return MakeError(StatusCode::kInvalidArgument,
                   "memory_bytes is {}, but this machine has {} bytes of physical memory; lower "
                   "memory_bytes in this node's configuration",
                   memory_bytes, GetPhysicalMemoryBytes());
}

}  // namespace codedlm
