#pragma once

#include "coordinator/control/heartbeats/heartbeat.pb.h"
#include "coordinator/generator/generator.h"

namespace codedlm::coordinator {

proto::HeartbeatGenerator EncodeGeneratorStatus(const GeneratorStatus& status);
GeneratorStatus DecodeGeneratorStatus(const proto::HeartbeatGenerator& message);

}  // namespace codedlm::coordinator
