#pragma once

#include <filesystem>

#include "coordinator/engine/engine.h"
#include "coordinator/fleet/fleet_options.h"
#include "coordinator/log/log_options.h"
#include "coordinator/models/model_library.h"
#include "station/config.h"
#include "store/etcd_options.h"

// The options of a coordinator's components, from its configuration.

namespace codedlm {

std::filesystem::path GetEvidenceDirectory(const CoordinatorConfig& config);

Result<MemoryPlan> PlanStationMemory(const CoordinatorConfig& config, const ModelConfig& model);

// Opens the model. Loads its secret weight keys from the cache directory, or derives them, which
// reads and checks the whole model.
Result<EngineOptions> LoadEngineOptions(const CoordinatorConfig& config,
                                        const ModelLocation& location);

EtcdOptions MakeEtcdOptions(const CoordinatorConfig& config);

RequestLogOptions MakeRequestLogOptions(const CoordinatorConfig& config);

FleetOptions MakeFleetOptions(const CoordinatorConfig& config,
                              std::shared_ptr<DamageCounter> damage);

}  // namespace codedlm
