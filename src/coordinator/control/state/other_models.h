#pragma once

#include <vector>

#include "coordinator/control/state/records.h"

namespace codedlm::coordinator {

// The generator's pause reason while a coordinator loads the model of its own disk after a start.
// Other coordinators compare it, so its text is part of the heartbeat protocol.
inline constexpr const char* kInitialLoadReason = "the coordinator is starting and loads its model";

// Sets kOtherModel in the report of each live coordinator that lacks the station's model.
void MarkOtherModels(const MaintenanceRecord& record, std::vector<CoordinatorReport>& reports);

}  // namespace codedlm::coordinator
