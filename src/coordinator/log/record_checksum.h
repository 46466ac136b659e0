#pragma once

#include <cstdint>

#include "coordinator/log/records.h"

namespace codedlm {

// Returns a checksum against memory damage, of all that determines an answer or its reader.
uint64_t ComputeRecordChecksum(const RequestRecord& record);

}  // namespace codedlm
