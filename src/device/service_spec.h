#pragma once

#include <cstdint>

#include "base/digest.h"
#include "base/status.h"
#include "coding/code.h"
#include "model/model_config.h"
#include "protocol/device.pb.h"

namespace codedlm::device {

// The model and the code that a coordinator names in its hello.
struct ServiceSpec {
  Digest model_digest;
  model::ModelConfig config;
  coding::Code code;

  bool operator==(const ServiceSpec& other) const {
    return model_digest == other.model_digest && config == other.config &&
           code.GetDeviceCount() == other.code.GetDeviceCount() &&
           code.GetDataShardCount() == other.code.GetDataShardCount();
  }
};

// Fails unless `hello` is valid, has this build's protocol version, and has room for `slot`.
Result<ServiceSpec> ParseStationHello(const proto::StationHello& hello, uint32_t slot);

}  // namespace codedlm::device
