#include "coordinator/cache/block_sealer.h"

namespace codedlm::coordinator {

BlockSealer::BlockSealer(const coding::Code& code, const model::ModelConfig& config,
                         const coding::StationSecret& secret, DamageCounter& damage)
    : config_(config),
      secret_(secret),
      damage_(damage),
      metadata_layouts_{BlockMetadataLayout(code, config, 0), BlockMetadataLayout(code, config, 1)},
      codec_(code, config),
      keys_{coding::CacheKeys(code, config, secret)},
      key_checksum_(keys_.back().ComputeMemoryChecksum()) {}

const coding::CacheKeys& BlockSealer::GetKeys() const {
  const std::lock_guard lock(mutex_);
  return keys_.back();
}

bool BlockSealer::VerifyKeys(const coding::CacheKeys& keys) const {
  if (keys.ComputeMemoryChecksum() == key_checksum_) return true;
  const std::lock_guard lock(mutex_);
  if (&keys != &keys_.back()) return false;
  damage_.ReportDamage(DamageKind::kCheckKeys, "the cache keys are derived again");
  keys_.emplace_back(codec_.GetCode(), config_, secret_);
  // Otherwise the secret is damaged, and only a restart reads it again.
  CODEDLM_CHECK(keys_.back().ComputeMemoryChecksum() == key_checksum_);
  return false;
}

coding::CacheCodec BlockSealer::MakeCodec() const {
  const coding::Code& code = codec_.GetCode();
  return {*coding::Code::Create(code.GetDeviceCount(), code.GetDataShardCount(), 0), config_};
}

}  // namespace codedlm::coordinator
