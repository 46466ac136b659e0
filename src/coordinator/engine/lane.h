#pragma once

#include <cstdint>
#include <functional>
#include <vector>

#include "coordinator/engine/coded_linear_map.h"
#include "coordinator/engine/layer_attention.h"

namespace codedlm {

// Runs the forward pass for some rows of a pass, with the devices as the backend of its linear
// maps.
class Lane {
 public:
  // `on_progress` is called when a round has completed, and the owner then calls Advance. After
  // `on_failed`, which names the session whose cache round failed, it calls Cancel.
  Lane(uint32_t index, const Model& model, WeightKeys keys, uint64_t min_split_weight_count,
       ThreadPool& pool, RoundRunner& runner, BlockCache& cache, std::function<void()> on_progress,
       std::function<void(Session&)> on_failed);
  Lane(const Lane&) = delete;
  Lane& operator=(const Lane&) = delete;

  // The sessions of `chunks` have prepared their rows, and outlive the pass.
  void Start(std::vector<LaneChunk> chunks);
  // Computes until the lane is done, waits for a round, or reaches the attention of layer
  // `layer_limit`. Runs no callback.
  void Advance(uint32_t layer_limit);
  // Ends its rounds without a callback. A lane that is done keeps its logits.
  void Cancel();

  const std::vector<LaneChunk>& GetChunks() const { return chunks_; }
  // Returns the number of layers whose keys and values this lane has written to the cache.
  uint32_t GetStoredLayerCount() const { return stored_layer_count_; }
  bool IsDone() const { return pass_.GetStage() == ForwardPass::Stage::kDone; }
  // For a chunk of a lane that is done, which reached the end of its sequence.
  std::span<const int32_t> GetLogits(size_t chunk_index) const {
    return pass_.GetLogits(chunk_index);
  }

 private:
  void EndWait();

  RoundRunner& runner_;
  std::function<void()> on_progress_;
  ForwardPass pass_;
  CodedLinearMap linear_map_;
  LayerAttention attention_;
  std::vector<LaneChunk> chunks_;
  proto::RoundRequest request_;  // The lane, the current stage and the flags.
  uint32_t stored_layer_count_ = 0;
  bool is_waiting_for_rounds_ = false;
};

}  // namespace codedlm
