#pragma once

#include "client/station_client.h"

namespace codedlm::admin {

// Copies the model in `model_directory` to one coordinator, and waits until the station serves it.
// Continues an earlier call for the same model. Returns a report for the operator.
Result<std::string> InstallModel(client::StationClient& client,
                                 const std::filesystem::path& model_directory, Duration timeout);

}  // namespace codedlm::admin
