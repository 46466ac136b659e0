#pragma once

#include <atomic>
#include <cstddef>
#include <cstdint>
#include <span>

#include "base/bytes.h"
#include "kernels/attention.h"
#include "kernels/narrow_block.h"
#include "model/model_config.h"

// The layout of the attention cache, whose memory the caller of ForwardPass owns.
//
// Storing a position overwrites all of its bytes, and there is no padding, so a full block's bytes
// are a function of the model and the token prefix only. The bytes of positions that were never
// stored do not affect any result.
//
// Positions are stored in the 8-bit form of a block. In a model with has_narrow_cache, every full
// block but the first also has a narrow form, which is all that later blocks attend to.

namespace codedlm::model {

inline constexpr uint32_t kBlockPositions = kernels::kTilePositions;

// The checksums of one KV head of one layer of a full block. See kv_checksum.h.
struct KvHeadChecksums {
  uint64_t tiles = 0;
  uint64_t scales = 0;
};

// Receives the narrow form of one layer of a block. See kv_narrowing.h.
struct NarrowedLayer {
  int8_t* values = nullptr;
  uint8_t* scales = nullptr;
  KvHeadChecksums* head_checksums = nullptr;  // [KV head], or null.
};

// One layer of one block, in either form.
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

  // Only in the 8-bit form. If it is set, storing the block's last position fills it.
  NarrowedLayer narrowed;
};

// The layout of one form of a block.
class KvLayout {
 public:
  // The 8-bit form.
  explicit KvLayout(const ModelConfig& config)
      : layer_count_(config.layer_count),
        kv_head_count_(config.kv_head_count),
        head_size_(config.head_size),
        has_narrow_cache_(config.has_narrow_cache) {}

  // Returns the layout of the form in which the positions after a full block attend to it.
  KvLayout GetSealedLayout(size_t block_index) const {
    KvLayout layout = *this;
    layout.is_narrow_ = has_narrow_cache_ && block_index > 0;
    return layout;
  }

  bool IsNarrow() const { return is_narrow_; }
  int GetKeyBits() const { return is_narrow_ ? kernels::kNarrowKeyBits : 8; }
  int GetValueBits() const { return is_narrow_ ? kernels::kNarrowValueBits : 8; }
  size_t GetLayerCount() const { return layer_count_; }
  size_t GetKvHeadCount() const { return kv_head_count_; }
  size_t GetHeadSize() const { return head_size_; }

  // A layer's values are [KV head][key tile, value tile].
  size_t GetLayerValueSize() const { return GetKeyTileOffset(kv_head_count_); }
  size_t GetKeyTileOffset(size_t kv_head) const {
    return kv_head * GetTileSize(GetKeyBits() + GetValueBits());
  }
  size_t GetValueTileOffset(size_t kv_head) const {
    return GetKeyTileOffset(kv_head) + GetTileSize(GetKeyBits());
  }

  // Convert between a tile and its signed integers, shaped [kBlockPositions][head size]. Packing
  // keeps only their low GetKeyBits() or GetValueBits() bits.
  void UnpackKeys(const int8_t* layer_values, size_t kv_head, std::span<int8_t> keys) const;
  void UnpackValues(const int8_t* layer_values, size_t kv_head, std::span<int8_t> values) const;
  void PackKeys(std::span<const int8_t> keys, size_t kv_head, int8_t* layer_values) const;
  void PackValues(std::span<const int8_t> values, size_t kv_head, int8_t* layer_values) const;

  // A layer's scales are [KV head][key, value][position], one byte each, or in the narrow form
  // [KV head][kernels::NarrowSteps, mean key].
  size_t GetHeadScaleSize() const {
    return is_narrow_ ? kernels::GetNarrowStepsSize(head_size_) : 2 * kBlockPositions;
  }
  size_t GetLayerScaleSize() const { return kv_head_count_ * GetHeadScaleSize(); }
  size_t GetKeyScaleOffset(size_t kv_head) const { return kv_head * GetHeadScaleSize(); }
  size_t GetValueScaleOffset(size_t kv_head) const {
    return GetKeyScaleOffset(kv_head) + kBlockPositions;
  }
  kernels::NarrowSteps& GetNarrowSteps(uint8_t* layer_scales, size_t kv_head) const {
    return *reinterpret_cast<kernels::NarrowSteps*>(layer_scales + GetKeyScaleOffset(kv_head));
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
  // Copy positions [begin, end) of a resident 8-bit block, whose layers are stored consecutively,
  // to and from (end - begin) * GetSerializedPositionSize() bytes. Any bytes of that size are
  // valid.
  Bytes SerializePositions(const int8_t* block_values, const uint8_t* block_scales, size_t begin,
                           size_t end) const;
  void DeserializePositions(ByteView bytes, size_t begin, size_t end, int8_t* block_values,
                            uint8_t* block_scales) const;

 private:
  size_t GetTileSize(int bits) const { return kernels::GetTileSize(head_size_) / 8 * bits; }

  size_t layer_count_;
  size_t kv_head_count_;
  size_t head_size_;
  bool has_narrow_cache_;
  bool is_narrow_ = false;
};

}  // namespace codedlm::model
