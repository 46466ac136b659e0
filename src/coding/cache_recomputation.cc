#include "coding/cache_recomputation.h"

#include <algorithm>

#include "kernels/matrix_multiply.h"

namespace codedlm::coding {
namespace {

// In these two, `tile` is [position][channel].

void ComputePlainScores(std::span<const int8_t> tile, std::span<const int8_t> query,
                        int32_t* scores) {
  for (size_t i = 0; i < tile.size(); ++i)
    scores[i / query.size()] += tile[i] * query[i % query.size()];
}

// Wraps around, because evidence can have any weights.
void AddPlainValueSums(std::span<const int8_t> tile, const uint16_t* weights,
                       std::span<int32_t> sums) {
  for (size_t i = 0; i < tile.size(); ++i) {
    int32_t& sum = sums[i % sums.size()];
    sum = static_cast<int32_t>(int64_t{sum} + int64_t{tile[i]} * weights[i / sums.size()]);
  }
}

}  // namespace

Result<RecomputedCache> RecomputedCache::Compute(const model::Model& model,
                                                 std::span<const TokenId> tokens,
                                                 uint32_t last_layer) {
  RecomputedCache cache;
  std::vector<kernels::PackedMatrixView> matrices;
  for (uint32_t index = 0; index <= last_layer * model::ModelConfig::kMatricesPerLayer; ++index) {
    CODEDLM_ASSIGN_OR_RETURN(const kernels::PackedMatrixView matrix, model.MapMatrix(index));
    matrices.push_back(matrix);
  }
  ThreadPool pool;
  model::ForwardPass pass(model, pool);
  const uint64_t epoch = model.GetDamageEpoch();
  for (uint32_t position = 0; position < tokens.size(); position += model::kBlockPositions) {
    const model::Chunk chunk{tokens.subspan(position, model::kBlockPositions), position};
    pass.Start({&chunk, 1});
    cache.RunPass(model::KvLayout(model.GetConfig()), pass, matrices, pool);
  }
  CODEDLM_RETURN_IF_ERROR(model.VerifyParameters(epoch));
  return cache;
}

RecomputedCache RecomputedCache::CreateFromLayers(const model::ModelConfig& config, uint32_t layer,
                                                  std::span<const uint32_t> block_indexes,
                                                  std::span<const Bytes> block_layers) {
  RecomputedCache cache;
  for (uint32_t index = 0; index <= std::ranges::max(block_indexes); ++index)
    cache.blocks_.emplace_back(model::KvLayout(config).GetSealedLayout(index));
  for (size_t i = 0; i < block_indexes.size(); ++i) {
    std::ranges::copy(ViewElements<int8_t>(block_layers[i]),
                      cache.blocks_[block_indexes[i]].GetLayerView(layer).values);
  }
  return cache;
}

void RecomputedCache::RunPass(const model::KvLayout& layout, model::ForwardPass& pass,
                              std::span<const kernels::PackedMatrixView> matrices,
                              ThreadPool& pool) {
  Block open_block(layout);
  Block narrow_block(layout.GetSealedLayout(blocks_.size()));
  const bool is_narrow = narrow_block.layout.IsNarrow();
  Buffer<int32_t> product;
  for (const kernels::PackedMatrixView& matrix : matrices) {
    product.resize(pass.GetLinearRowCount() * matrix.GetRowCount());
    kernels::MultiplyMatrix(matrix, pass.GetLinearInput(), product, matrix.GetRowCount(), &pool);
    pass.CompleteLinear(product, matrix.GetRowCount());
    if (pass.GetStage() != model::ForwardPass::Stage::kAttention) continue;
    std::vector<model::KvLayerView> views;
    for (Block& block : blocks_) views.push_back(block.GetLayerView(pass.GetLayer()));
    views.push_back(open_block.GetLayerView(pass.GetLayer()));
    if (is_narrow) {
      const model::KvLayerView narrow = narrow_block.GetLayerView(pass.GetLayer());
      views.back().narrowed = {narrow.values, narrow.scales, nullptr};
    }
    const model::KvSequenceView sequence = views;
    pass.AttendResident({&sequence, 1});
    pass.CompleteAttention();
  }
  blocks_.push_back(std::move(is_narrow ? narrow_block : open_block));
}

std::vector<ByteView> RecomputedCache::ListLayers(size_t block_index) const {
  std::vector<ByteView> layers;
  const size_t size = blocks_[block_index].layout.GetLayerValueSize();
  const ByteView values = ViewBytes(blocks_[block_index].values);
  for (size_t offset = 0; offset < values.size(); offset += size)
    layers.push_back(values.subspan(offset, size));
  return layers;
}

Buffer<int32_t> RecomputedCache::ComputeResult(const CacheSegmentLayout& layout,
                                               CacheOperation operation, uint32_t layer,
                                               std::span<const uint32_t> block_indexes,
                                               ByteView input) const {
  Buffer<int32_t> result;
  if (operation == CacheOperation::kFetch) {
    for (const uint32_t index : block_indexes)
      std::ranges::copy(layout.SplitLayer(index, ListLayers(index)[layer]),
                        std::back_inserter(result));
    return result;
  }
  const model::ModelConfig& config = layout.config;
  const size_t head_size = config.head_size;
  const bool has_scores = operation == CacheOperation::kScores;
  const size_t stride =
      layout.segment_count * (has_scores ? layout.key_positions : layout.value_channels);
  result.assign(config.head_count * (has_scores ? block_indexes.size() : 1) * stride, 0);
  const uint16_t* weights =
      has_scores ? nullptr : layout.DecodeWeights(input, 1, block_indexes.size())->data();
  Buffer<int8_t> tile(model::kBlockPositions * head_size);
  for (size_t vector = 0; vector < config.head_count * block_indexes.size(); ++vector) {
    const size_t head = vector / block_indexes.size();
    const Block& block = blocks_[block_indexes[vector % block_indexes.size()]];
    const int8_t* values = &block.values[layer * block.layout.GetLayerValueSize()];
    if (has_scores) {
      block.layout.UnpackKeys(values, head / config.GetHeadsPerKvHead(), tile);
      ComputePlainScores(tile, ViewElements<int8_t>(input).subspan(head * head_size, head_size),
                         &result[vector * stride]);
    } else {
      block.layout.UnpackValues(values, head / config.GetHeadsPerKvHead(), tile);
      AddPlainValueSums(tile, weights + vector * model::kBlockPositions,
                        {&result[head * stride], head_size});
    }
  }
  return result;
}

}  // namespace codedlm::coding
