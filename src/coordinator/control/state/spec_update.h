#pragma once

#include <functional>
#include <string>

#include "base/status.h"
#include "coordinator/control/state/maintenance_record.h"

namespace codedlm::coordinator {

// Changes the text of the station's SpecRecord, which is empty before the first write, and the
// MaintenanceRecord in one transaction. Outside a command, it is applied to the latest values until
// it changes nothing or fails.
using SpecUpdate = std::function<Status(std::string& text, MaintenanceRecord& maintenance)>;

}  // namespace codedlm::coordinator
