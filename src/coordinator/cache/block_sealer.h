#pragma once

#include <array>
#include <cstdint>
#include <deque>
#include <mutex>

#include "base/memory_damage.h"
#include "coding/cache_share.h"
#include "coding/cache_sketch.h"
#include "coordinator/cache/block_metadata.h"

namespace codedlm::coordinator {

// The secret keys and the layouts from which the metadata and the shares of full blocks are
// derived. block_encoding.h has those computations. Thread-safe.
class BlockSealer {
 public:
  // `damage` outlives this object.
  BlockSealer(const coding::Code& code, const model::ModelConfig& config,
              const coding::StationSecret& secret, DamageCounter& damage);

  // The reference stays valid when the keys are replaced.
  const coding::CacheKeys& GetKeys() const;
  // Returns whether `keys`, from GetKeys, are intact. If not, later calls get new keys.
  bool VerifyKeys(const coding::CacheKeys& keys) const;

  const coding::CacheCodec& GetCodec() const { return codec_; }
  // Returns a codec with a new generator matrix, so that one damaged coefficient cannot affect two
  // encodings.
  coding::CacheCodec MakeCodec() const;
  const BlockMetadataLayout& GetMetadataLayout(uint32_t block_index) const {
    return metadata_layouts_[std::min(block_index, 1U)];
  }

 private:
  model::ModelConfig config_;
  coding::StationSecret secret_;
  DamageCounter& damage_;
  std::array<BlockMetadataLayout, 2> metadata_layouts_;  // Of the first block, and of any other.
  coding::CacheCodec codec_;
  mutable std::mutex mutex_;
  // The last are in use; rounds may still read the others.
  mutable std::deque<coding::CacheKeys> keys_;
  uint64_t key_checksum_;
};

}  // namespace codedlm::coordinator
