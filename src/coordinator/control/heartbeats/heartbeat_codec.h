#pragma once

#include "coordinator/control/heartbeats/demotion_rule.h"
#include "coordinator/control/heartbeats/heartbeat.pb.h"
#include "coordinator/generator/generator.h"

namespace codedlm::coordinator {

proto::HeartbeatGenerator EncodeGeneratorStatus(const GeneratorStatus& status);
GeneratorStatus DecodeGeneratorStatus(const proto::HeartbeatGenerator& message);

proto::HeartbeatLag EncodeLagSample(const LagSample& sample);
LagSample DecodeLagSample(const proto::HeartbeatLag& message);

}  // namespace codedlm::coordinator
