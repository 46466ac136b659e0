#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "base/status.h"
#include "base/token_id.h"
#include "coding/cache_share.h"
#include "kernels/packed_matrix.h"
#include "model/forward_pass.h"

namespace codedlm::coding {

// The sealed blocks of a token sequence, computed from the plain weights, for the layers up to one.
class RecomputedCache {
 public:
  // `tokens` fills whole blocks. The later layers stay zero.
  static Result<RecomputedCache> Compute(const model::Model& model, std::span<const TokenId> tokens,
                                         uint32_t last_layer);

  // Has only `layer` of the blocks at `block_indexes`, whose `block_layers` have the right sizes.
  static RecomputedCache CreateFromLayers(const model::ModelConfig& config, uint32_t layer,
                                          std::span<const uint32_t> block_indexes,
                                          std::span<const Bytes> block_layers);

  // Returns the `values` bytes of each layer of a block.
  std::vector<ByteView> ListLayers(size_t block_index) const;
  // Returns the result of a round of one row, without the code. `input` is well formed.
  Buffer<int32_t> ComputeResult(const CacheSegmentLayout& layout, CacheOperation operation,
                                uint32_t layer, std::span<const uint32_t> block_indexes,
                                ByteView input) const;

 private:
  struct Block {
    explicit Block(const model::KvLayout& block_layout)
        : layout(block_layout),
          values(layout.GetBlockValueSize(), 0),
          scales(layout.GetBlockScaleSize(), 0) {}

    model::KvLayerView GetLayerView(size_t layer) {
      return layout.GetLayerView(values.data(), scales.data(), layer);
    }

    model::KvLayout layout;
    Buffer<int8_t> values;
    Bytes scales;
  };

  // Appends a block. Stops after the attention that follows the last of `matrices`.
  void RunPass(const model::KvLayout& layout, model::ForwardPass& pass,
               std::span<const kernels::PackedMatrixView> matrices, ThreadPool& pool);

  std::vector<Block> blocks_;
};

}  // namespace codedlm::coding
