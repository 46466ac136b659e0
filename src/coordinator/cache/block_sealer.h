#pragma once

#include <cstdint>
#include <deque>
#include <mutex>
#include <optional>
#include <vector>

#include "base/memory_damage.h"
#include "coding/cache_share.h"
#include "coding/cache_sketch.h"
#include "coordinator/cache/block_metadata.h"
#include "coordinator/cache/open_block.h"

namespace codedlm::coordinator {

// What a cache needs to add a full block, besides its values.
struct BlockSeal {
  Bytes metadata;
  std::vector<Bytes> shares;  // By slot.
};

// Derives the metadata and the shares of full blocks, and holds the secret keys for that.
// Thread-safe.
class BlockSealer {
 public:
  // `damage` outlives this object.
  BlockSealer(const coding::Code& code, const model::ModelConfig& config,
              const coding::StationSecret& secret, DamageCounter& damage);

  // Returns nullopt if `block`, the keys or a share failed its check.
  std::optional<BlockSeal> SealBlock(const Digest& name, uint32_t index,
                                     const OpenBlock& block) const;
  // Returns the shares of `slots`, by slot, or nullopt if one differs from its checksum in
  // `metadata`.
  std::optional<std::vector<Bytes>> EncodeShares(ByteView metadata, const Bytes& values,
                                                 coding::SlotMask slots) const;

  // The reference stays valid when the keys are replaced.
  const coding::CacheKeys& GetKeys() const;
  // Returns whether `keys`, from GetKeys, are intact. If not, later calls get new keys.
  bool VerifyKeys(const coding::CacheKeys& keys) const;

  const coding::CacheCodec& GetCodec() const { return codec_; }
  const BlockMetadataLayout& GetMetadataLayout() const { return metadata_layout_; }

 private:
  std::vector<ByteView> SplitLayers(const Bytes& values) const;
  std::vector<Bytes> EncodeValues(const Bytes& values, coding::SlotMask slots) const;
  void AppendShareChecksums(const Bytes& values, Bytes& metadata) const;

  model::ModelConfig config_;
  coding::StationSecret secret_;
  DamageCounter& damage_;
  model::KvLayout layout_;
  BlockMetadataLayout metadata_layout_;
  coding::CacheCodec codec_;
  mutable std::mutex mutex_;
  mutable std::deque<coding::CacheKeys>
      keys_;  // The last are in use; rounds may still read the others.
  uint64_t key_checksum_;
};

}  // namespace codedlm::coordinator
