#pragma once

#include <vector>

#include "coordinator/control/state/admission_record.h"
#include "coordinator/control/state/write_queue.h"

// Commit these with RequestLog::CommitCommand.

namespace codedlm::coordinator {

inline constexpr size_t kMaxSpareCount = 32;

// Replaces any earlier record of the spare's key.
Mutation MakeSpareUpdate(SpareRecord spare);

// As MakeAdmissions, but fails with kConflict unless the approved key is still a spare, and for a
// coordinator a secured one.
Mutation MakeSpareTakeover(const std::vector<AdmissionRecord>& approvals,
                           const std::vector<AdmissionRecord>& checked_admissions);

}  // namespace codedlm::coordinator
