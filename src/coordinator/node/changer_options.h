#pragma once

#include "coordinator/fleet/fleet_generator.h"
#include "coordinator/models/model_changer.h"
#include "coordinator/node/engine_host.h"

namespace codedlm {

// Connects a ModelChanger to the components that depend on the model. `fleet` may be null.
ModelChanger::Options MakeChangerOptions(const CoordinatorConfig& config,
                                         const std::shared_ptr<DamageCounter>& damage,
                                         EngineHost& engine, FleetGenerator* fleet);

}  // namespace codedlm
