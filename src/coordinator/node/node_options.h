#pragma once

#include <filesystem>

#include "coordinator/engine/engine.h"
#include "coordinator/fleet/fleet_options.h"
#include "coordinator/log/log_options.h"
#include "station/config.h"
#include "store/etcd_options.h"

// The options of a coordinator's components, from its configuration.

namespace codedlm {

std::filesystem::path GetEvidenceDirectory(const CoordinatorConfig& config);

// Loads the secret weight keys from the data directory, or derives them, which reads and checks the
// whole model.
Result<EngineOptions> MakeEngineOptions(const CoordinatorConfig& config, const Model& model,
                                        const TextCodec& codec);

EtcdOptions MakeEtcdOptions(const CoordinatorConfig& config);

RequestLogOptions MakeRequestLogOptions(const CoordinatorConfig& config, const Model& model,
                                        const MemoryPlan& memory_plan);

FleetOptions MakeFleetOptions(const CoordinatorConfig& config, const EngineOptions& engine);

}  // namespace codedlm
