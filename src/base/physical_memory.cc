#include "base/physical_memory.h"

#include <unistd.h>

namespace codedlm {

uint64_t GetPhysicalMemoryBytes() {
  return static_cast<uint64_t>(sysconf(_SC_PHYS_PAGES)) * sysconf(_SC_PAGESIZE);
}

}  // namespace codedlm
