#include "device/service_spec.h"

#include <optional>

#include "protocol/frames.h"

namespace codedlm::device {

Result<ServiceSpec> ParseStationHello(const proto::StationHello& hello, uint32_t slot) {
  if (hello.protocol_version() != protocol::kProtocolVersion) {
    return MakeError(StatusCode::kInvalidArgument, "protocol_version is {}, but this device has {}",
                     hello.protocol_version(), protocol::kProtocolVersion);
  }
  const std::optional<Digest> model_digest = ReadDigest(hello.model_digest());
  if (!model_digest) {
    return MakeError(StatusCode::kInvalidArgument, "model_digest has {} bytes instead of {}",
                     hello.model_digest().size(), sizeof(Digest));
  }
  if (slot >= hello.device_count()) {
    return MakeError(StatusCode::kInvalidArgument, "device_count is {}, but this device's id is {}",
                     hello.device_count(), slot);
  }
  CODEDLM_ASSIGN_OR_RETURN(const model::ModelConfig config,
                           model::ParseModelConfig(hello.model_config()));
  CODEDLM_ASSIGN_OR_RETURN(const coding::Code code,
                           coding::Code::Create(hello.device_count(), hello.data_shard_count(), 0));
  return ServiceSpec{*model_digest, config, code};
}

}  // namespace codedlm::device
