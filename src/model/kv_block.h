#pragma once

#include <atomic>
#include <cstddef>
#include <cstdint>
#include <span>

#include "base/bytes.h"
#include "kernels/attention.h"
#include "model/model_config.h"

// The layout of the attention cache, whose memory the caller of ForwardPass owns.
//
// Storing a position overwrites all of its bytes, and there is no padding, so a full block's bytes
// are a function of the model and the token prefix only. The bytes of positions that were never
// stored do not affect any result.

namespace codedlm::model {

inline constexpr uint32_t kBlockPositions = kernels::kTilePositions;

// The checksums of one KV head of one layer of a full block. See kv_checksum.h.
struct KvHeadChecksums {
  uint64_t tiles = 0;
  uint64_t scales = 0;
};

// One layer of one block.
struct KvLayerView {
  // KvLayout::GetLayerValueSize() bytes, or null if the block is not resident.
  int8_t* values = nullptr;
  // KvLayout::GetLayerScaleSize() bytes; never null.
  uint8_t* scales = nullptr;

  // A block with an integrity check has one of these arrays. Attention verifies what it has read
  // against them, and sets `is_damaged`, from any thread, if its results must be discarded.
  const KvHeadChecksums* head_checksums = nullptr;  // [KV head]
  uint64_t* position_checksums = nullptr;           // [KV head][position]; written by each store.
  std::atomic<bool>* is_damaged = nullptr;
};

class KvLayout {
 public:
  explicit KvLayout(const ModelConfig& config)
      : layer_count_(config.layer_count),
        kv_head_count_(config.kv_head_count),
        head_size_(config.head_size) {}

  size_t GetLayerCount() const { return layer_count_; }
  size_t GetKvHeadCount() const { return kv_head_count_; }
  size_t GetHeadSize() const { return head_size_; }

  // A layer's values are [KV head][key tile, value tile].
  size_t GetLayerValueSize() const { return 2 * kv_head_count_ * kernels::GetTileSize(head_size_); }
  size_t GetKeyTileOffset(size_t kv_head) const {
    return 2 * kv_head * kernels::GetTileSize(head_size_);
  }
  size_t GetValueTileOffset(size_t kv_head) const {
    return GetKeyTileOffset(kv_head) + kernels::GetTileSize(head_size_);
  }

  // A layer's scales are [KV head][key, value][position], one byte each.
  size_t GetLayerScaleSize() const { return 2 * kv_head_count_ * kBlockPositions; }
  static size_t GetKeyScaleOffset(size_t kv_head) { return 2 * kv_head * kBlockPositions; }
  static size_t GetValueScaleOffset(size_t kv_head) {
    return GetKeyScaleOffset(kv_head) + kBlockPositions;
  }

  // Sizes over all layers.
  size_t GetBlockValueSize() const { return layer_count_ * GetLayerValueSize(); }
  size_t GetBlockScaleSize() const { return layer_count_ * GetLayerScaleSize(); }

  // Selects `layer` of a block whose layers are stored consecutively. `block_values` may be null.
  KvLayerView GetLayerView(int8_t* block_values, uint8_t* block_scales, size_t layer) const {
    return {block_values == nullptr ? nullptr : block_values + layer * GetLayerValueSize(),
            block_scales + layer * GetLayerScaleSize()};
  }

  // Returns the layout of one layer as a block of its own.
  KvLayout GetSingleLayerLayout() const {
    KvLayout layout = *this;
    layout.layer_count_ = 1;
    return layout;
  }

  // Returns the size of one position in the form below.
  size_t GetSerializedPositionSize() const {
    return layer_count_ * kv_head_count_ * 2 * (head_size_ + 1);
  }
  // Copy positions [begin, end) of a resident block, whose layers are stored consecutively, to and
  // from (end - begin) * GetSerializedPositionSize() bytes. Any bytes of that size are valid.
  Bytes SerializePositions(const int8_t* block_values, const uint8_t* block_scales, size_t begin,
                           size_t end) const;
  void DeserializePositions(ByteView bytes, size_t begin, size_t end, int8_t* block_values,
                            uint8_t* block_scales) const;

 private:
  size_t layer_count_;
  size_t kv_head_count_;
  size_t head_size_;
};

}  // namespace codedlm::model
