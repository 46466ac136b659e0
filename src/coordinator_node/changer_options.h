#pragma once

#include "coordinator/fleet/fleet_generator.h"
#include "coordinator/models/model_changer.h"
#include "coordinator_node/engine_host.h"
#include "coordinator_node/own_node_record.h"

namespace codedlm::coordinator_node {

// Connects a ModelChanger to the components that depend on the model. `fleet` may be null.
coordinator::ModelChanger::Options MakeChangerOptions(const station::CoordinatorConfig& config,
                                                      const std::shared_ptr<DamageCounter>& damage,
                                                      EngineHost& engine, OwnNodeRecord& own_record,
                                                      coordinator::FleetGenerator* fleet);

}  // namespace codedlm::coordinator_node
