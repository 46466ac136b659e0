#pragma once

#include <cstdint>
#include <span>

#include "base/digest.h"
#include "coding/code.h"
#include "model/kv_block.h"

namespace codedlm::coordinator {

// The layout of a full block's metadata, which is the same on every coordinator:
//
//   The secret sketch.
//   The scales of all layers.
//   KvHeadChecksums[layer][KV head].
//   uint64[slot][layer + 1]: the checksums of each layer of the slot's share, then of the whole.
//   uint64: the checksum of the block's name, its index and all of the above.
class BlockMetadataLayout {
 public:
  BlockMetadataLayout(const coding::Code& code, const model::ModelConfig& config);

  size_t GetSize() const { return size_; }
  ByteView GetSketch(ByteView metadata) const { return metadata.first(scale_offset_); }
  // `values` may be null. The view has head_checksums, and must only be read.
  model::KvLayerView GetLayerView(ByteView metadata, const Bytes* values, uint32_t layer) const;
  std::span<const uint64_t> GetShareChecksums(ByteView metadata, uint32_t slot) const;

  // Appends the last field to `metadata`, which has all the others.
  static void AppendChecksum(const Digest& name, uint32_t index, Bytes& metadata);
  bool IsMetadataIntact(const Digest& name, uint32_t index, ByteView metadata) const;
  // Returns whether `values` and the scales match the head checksums.
  bool AreValuesIntact(ByteView metadata, const Bytes& values) const;

  // Returns the name under which devices store the block. It covers the checksums of the shares,
  // so a device that serves a round was given exactly the share that `metadata` describes.
  static Digest ComputeStorageName(const Digest& name, ByteView metadata);

 private:
  model::KvLayout layout_;
  size_t scale_offset_;
  size_t head_checksum_offset_;
  size_t share_checksum_offset_;
  size_t size_;
};

}  // namespace codedlm::coordinator
