#pragma once

#include "api/client/station_client.h"

namespace codedlm::api {

// Copies the model in `model_directory` to one coordinator, and waits until the station serves it.
// Continues an earlier call for the same model. Returns a report for the operator.
Result<std::string> InstallModel(StationClient& client,
                                 const std::filesystem::path& model_directory, Duration timeout);

}  // namespace codedlm::api
