#pragma once

#include <vector>

#include "coordinator/log/records.h"

namespace codedlm {

// Sets kOtherModel in the report of each live coordinator that lacks the station's model.
void MarkOtherModels(const MaintenanceRecord& record, std::vector<CoordinatorReport>& reports);

}  // namespace codedlm
