#pragma once

#include <cstddef>
#include <memory>
#include <span>
#include <vector>

#include "base/bytes.h"
#include "model/kv_block.h"

namespace codedlm::model {

// One sequence's attention cache in local memory, without checksums. Not thread-safe.
class SequenceCache {
 public:
  struct Block {
    explicit Block(const KvLayout& block_layout)
        : layout(block_layout),
          values(layout.GetBlockValueSize()),
          scales(layout.GetBlockScaleSize()) {}

    KvLayout layout;
    Buffer<int8_t> values;
    Bytes scales;
    std::shared_ptr<Block> narrowed;  // Only during the chunk that fills this block.
  };

  // `layout` is the 8-bit form.
  explicit SequenceCache(const KvLayout& layout) : layout_(layout) {}

  // The positions of all finished chunks and appended blocks.
  size_t GetPositionCount() const { return position_count_; }

  // Allocates the blocks for a chunk of the next `row_count` positions.
  void StartChunk(size_t row_count);
  // Returns the chunk's KvSequenceView, which is valid until the next call.
  std::span<const KvLayerView> ViewLayer(size_t layer);
  // Seals the blocks that the chunk has filled.
  void FinishChunk();

  // Sequences can share sealed blocks. Appending requires that all earlier blocks are sealed.
  const std::shared_ptr<Block>& GetSealedBlock(size_t index) const { return blocks_[index]; }
  void AppendSealedBlock(std::shared_ptr<Block> block);

 private:
  KvLayout layout_;
  std::vector<std::shared_ptr<Block>> blocks_;
  std::vector<KvLayerView> views_;
  size_t position_count_ = 0;
  size_t chunk_end_ = 0;
};

}  // namespace codedlm::model
