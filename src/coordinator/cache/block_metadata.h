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
//   The scales of all layers, padded with zeros to a multiple of 8 bytes.
//   KvHeadChecksums[layer][KV head].
//   uint64[slot][layer + 1]: the checksums of each layer of the slot's share, then of the whole.
//   uint64: the checksum of the block's name, its index and all of the above.
//
// With the name and the index, these bytes are all that is needed to use the block's shares.
// *Trimmed* metadata, which never leaves its coordinator, has a uint64 in place of the sketch: the
// checksum of the name, the index and the other fields. Methods take either form.
class BlockMetadataLayout {
 public:
  // The layout depends on `block_index` only through KvLayout::GetSealedLayout.
  BlockMetadataLayout(const coding::Code& code, const model::ModelConfig& config,
                      uint32_t block_index);

  const model::KvLayout& GetKvLayout() const { return layout_; }
  size_t GetSize() const { return sketch_size_ + body_size_; }
  size_t GetTrimmedSize() const { return sizeof(uint64_t) + body_size_; }
  bool HasSketch(ByteView metadata) const { return metadata.size() == GetSize(); }

  // These two require the sketch.
  ByteView GetSketch(ByteView metadata) const { return metadata.first(sketch_size_); }
  std::span<uint8_t> GetLayerSketch(std::span<uint8_t> metadata, uint32_t layer) const;
  // Returns all that follows the sketch.
  ByteView GetBody(ByteView metadata) const { return metadata.last(body_size_); }
  // `values` may be null. The view has head_checksums, and only the block's sealing may write.
  model::KvLayerView GetLayerView(ByteView metadata, const Bytes* values, uint32_t layer) const;
  // Returns `layer` of the block whose layer 0 is `view`.
  model::KvLayerView SelectLayer(model::KvLayerView view, uint32_t layer) const;
  std::span<const uint64_t> GetShareChecksums(ByteView metadata, uint32_t slot) const;

  // Returns metadata whose padding is zero, and whose fields are uninitialized.
  Bytes AllocateMetadata() const;
  // Writes the last field of `metadata`, which has all the others.
  static void WriteChecksum(const Digest& name, uint32_t index, std::span<uint8_t> metadata);
  // The result covers damage to `metadata` only if that is verified afterwards.
  Bytes TrimMetadata(const Digest& name, uint32_t index, ByteView metadata) const;
  bool IsMetadataIntact(const Digest& name, uint32_t index, ByteView metadata) const;
  // Returns whether `values` and the scales match the head checksums.
  bool AreValuesIntact(ByteView metadata, const Bytes& values) const;

  // Returns the name under which devices store the block. It covers the checksums of the shares,
  // so a device that serves a round was given exactly the share that `metadata` describes.
  static Digest ComputeStorageName(const Digest& name, ByteView metadata);

 private:
  model::KvLayout layout_;
  size_t sketch_size_;
  // Within the body.
  size_t head_checksum_offset_;
  size_t share_checksum_offset_;
  size_t body_size_;
};

}  // namespace codedlm::coordinator
