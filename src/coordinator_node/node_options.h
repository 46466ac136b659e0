#pragma once

#include <filesystem>

#include "coordinator/control/state/log_options.h"
#include "coordinator/engine/engine.h"
#include "coordinator/fleet/fleet_options.h"
#include "coordinator/models/model_catalog.h"
#include "coordinator/models/model_library.h"
#include "station/config.h"
#include "store/etcd_options.h"

// The options of a coordinator's components, from its configuration.

namespace codedlm::coordinator_node {

std::filesystem::path GetEvidenceDirectory(const station::CoordinatorConfig& config);

coding::Code CreateConfiguredCode(const station::CoordinatorConfig& config);
coordinator::MemoryLimits GetMemoryLimits(const station::CoordinatorConfig& config);
// For the configured code.
Result<coordinator::MemoryPlan> PlanStationMemory(const station::CoordinatorConfig& config,
                                                  const model::ModelConfig& model);

// Returns why a coordinator could not start on this board with the configuration `text` and the
// model `served`, which may be null.
Status CheckProposedConfig(std::string_view text, const std::filesystem::path& node_directory,
                           const coordinator::ServedModel* served);

// Opens the model. Loads its secret weight keys from the cache directory, or derives them, which
// reads and checks the whole model. `data_shard_count` is at most the configured k.
Result<coordinator::EngineOptions> LoadEngineOptions(const station::CoordinatorConfig& config,
                                                     const coordinator::ModelLocation& location,
                                                     uint32_t data_shard_count);

store::EtcdOptions MakeEtcdOptions(const station::CoordinatorConfig& config);

coordinator::RequestLogOptions MakeRequestLogOptions(const station::CoordinatorConfig& config);

coordinator::FleetOptions MakeFleetOptions(const station::CoordinatorConfig& config,
                                           std::shared_ptr<DamageCounter> damage);

}  // namespace codedlm::coordinator_node
