#include "model/sequence_cache.h"

#include <utility>

namespace codedlm::model {
namespace {

KvLayerView ViewBlockLayer(SequenceCache::Block& block, size_t layer) {
  return block.layout.GetLayerView(block.values.data(), block.scales.data(), layer);
}

}  // namespace

void SequenceCache::StartChunk(size_t row_count) {
  chunk_end_ = position_count_ + row_count;
  while (blocks_.size() * kBlockPositions < chunk_end_) {
    blocks_.push_back(std::make_shared<Block>(layout_));
  }
  for (size_t i = position_count_ / kBlockPositions; i < blocks_.size(); ++i) {
    const KvLayout layout = layout_.GetSealedLayout(i);
    const bool is_narrowed = layout.IsNarrow() && i < chunk_end_ / kBlockPositions;
    blocks_[i]->narrowed = is_narrowed ? std::make_shared<Block>(layout) : nullptr;
  }
}

std::span<const KvLayerView> SequenceCache::ViewLayer(size_t layer) {
  views_.clear();
  for (const std::shared_ptr<Block>& block : blocks_) {
    KvLayerView& view = views_.emplace_back(ViewBlockLayer(*block, layer));
    if (block->narrowed == nullptr) continue;
    const KvLayerView narrowed = ViewBlockLayer(*block->narrowed, layer);
    view.narrowed = {narrowed.values, narrowed.scales};
  }
  return views_;
}

void SequenceCache::FinishChunk() {
  for (size_t i = position_count_ / kBlockPositions; i < blocks_.size(); ++i) {
    if (std::shared_ptr<Block> narrowed = blocks_[i]->narrowed) blocks_[i] = std::move(narrowed);
  }
  position_count_ = chunk_end_;
}

void SequenceCache::AppendSealedBlock(std::shared_ptr<Block> block) {
  CODEDLM_CHECK(position_count_ == blocks_.size() * kBlockPositions);
  blocks_.push_back(std::move(block));
  position_count_ += kBlockPositions;
}

}  // namespace codedlm::model
