#include "coordinator/cache/block_sealer.h"

#include "kernels/checksum.h"
#include "model/kv_checksum.h"

namespace codedlm::coordinator {

BlockSealer::BlockSealer(const coding::Code& code, const model::ModelConfig& config,
                         const coding::StationSecret& secret, DamageCounter& damage)
    : config_(config),
      secret_(secret),
      damage_(damage),
      layout_(config),
      metadata_layout_(code, config),
      codec_(code, config),
      keys_{coding::CacheKeys(code, config, secret)},
      key_checksum_(keys_.back().ComputeMemoryChecksum()) {}

std::optional<BlockSeal> BlockSealer::SealBlock(const Digest& name, uint32_t index,
                                                const OpenBlock& block) const {
  const Bytes& values = block.GetValues();
  const coding::CacheKeys& keys = GetKeys();
  Bytes metadata;
  metadata.reserve(metadata_layout_.GetSize());
  AppendBytes(metadata, keys.ComputeBlockSketch(SplitLayers(values), index));
  AppendBytes(metadata, block.GetScales());
  for (uint32_t layer = 0; layer < config_.layer_count; ++layer) {
    for (size_t kv_head = 0; kv_head < config_.kv_head_count; ++kv_head) {
      const model::KvHeadChecksums checksums =
          model::SumPositionChecksums(block.GetLayerView(layer), kv_head);
      AppendBytes(metadata, ViewBytes(std::span(&checksums, 1)));
    }
  }
  AppendShareChecksums(values, metadata);
  BlockMetadataLayout::AppendChecksum(name, index, metadata);
  // The sources are checked after their last read.
  std::optional<std::vector<Bytes>> shares =
      EncodeShares(metadata, values, codec_.GetCode().GetAllSlots());
  if (!VerifyKeys(keys) || !metadata_layout_.AreValuesIntact(metadata, values) || !shares) {
    return std::nullopt;
  }
  return BlockSeal{std::move(metadata), std::move(*shares)};
}

std::optional<std::vector<Bytes>> BlockSealer::EncodeShares(ByteView metadata, const Bytes& values,
                                                            coding::SlotMask slots) const {
  std::vector<Bytes> shares = EncodeValues(values, slots);
  bool is_intact = true;
  coding::ForEachSlot(slots, [&](uint32_t slot) {
    is_intact &= kernels::ComputeChecksum(shares[slot]) ==
                 metadata_layout_.GetShareChecksums(metadata, slot).back();
  });
  if (!is_intact) return std::nullopt;
  return shares;
}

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

std::vector<ByteView> BlockSealer::SplitLayers(const Bytes& values) const {
  std::vector<ByteView> layers;
  for (size_t offset = 0; offset < values.size(); offset += layout_.GetLayerValueSize()) {
    layers.emplace_back(values.data() + offset, layout_.GetLayerValueSize());
  }
  return layers;
}

// A new generator matrix for each encoding keeps one damaged coefficient from affecting two.
std::vector<Bytes> BlockSealer::EncodeValues(const Bytes& values, coding::SlotMask slots) const {
  const coding::Code& code = codec_.GetCode();
  return coding::CacheCodec(
             *coding::Code::Create(code.GetDeviceCount(), code.GetDataShardCount(), 0), config_)
      .EncodeBlockShares(SplitLayers(values), slots);
}

// The checksums come from another encoding than the shares that are sent, so that damage to either
// one shows as a mismatch.
void BlockSealer::AppendShareChecksums(const Bytes& values, Bytes& metadata) const {
  std::vector<uint64_t> checksums;
  for (const Bytes& share : EncodeValues(values, codec_.GetCode().GetAllSlots())) {
    for (uint32_t layer = 0; layer < config_.layer_count; ++layer) {
      checksums.push_back(coding::CacheCodec::ComputeLayerChecksum(share, layer));
    }
    checksums.push_back(kernels::ComputeChecksum(share));
  }
  AppendBytes(metadata, ViewBytes(checksums));
}

}  // namespace codedlm::coordinator
