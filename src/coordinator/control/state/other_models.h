#pragma once

#include <vector>

#include "coordinator/control/state/records.h"

namespace codedlm::coordinator {

// Sets kOtherModel in the report of each live coordinator that lacks the station's model.
void MarkOtherModels(const MaintenanceRecord& record, std::vector<CoordinatorReport>& reports);

}  // namespace codedlm::coordinator
