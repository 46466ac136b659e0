#pragma once

#include <cstdint>

#include "coordinator/control/state/records.h"

namespace codedlm::coordinator {

// Returns a checksum against memory damage, of all that determines an answer or its reader.
uint64_t ComputeRecordChecksum(const RequestRecord& record);

}  // namespace codedlm::coordinator
