#pragma once

#include <cstdint>
#include <functional>
#include <span>
#include <vector>

#include "base/task_runner.h"
#include "coordinator/cache/cache_round.h"
#include "coordinator/engine/session.h"
#include "model/forward_pass.h"

namespace codedlm::coordinator {

// Runs the attention stage of a pass that has one chunk. Resident blocks are attended locally. For
// the others, a chunk of few rows runs a scores round and a values round, and a longer chunk
// fetches the layer.
class LayerAttention {
 public:
  // None is called from inside StartLayer.
  struct Callbacks {
    // Runs at the start of each task that uses the pass, on any thread. After it has returned
    // false, the layer computes nothing more, and `on_done` follows.
    std::function<bool()> verify_activations;
    // Runs at the end of such a task if it is not the last one.
    std::function<void()> save_checksum;
    // Runs in the layer's last task, on any thread, and `on_done` follows on the loop.
    std::function<void()> finish_layer;
    std::function<void()> on_done;
    // Names the session whose blocks could not be read. The caller cancels the lane.
    std::function<void(Session&)> on_failed;
  };

  LayerAttention(TaskRunner& tasks, RoundRunner& runner, BlockCache& cache,
                 const model::ModelConfig& config, model::ForwardPass& pass, Callbacks callbacks);

  // `request` gives the lane and the flags of its tasks and rounds, and must stay valid.
  void StartLayer(const LaneChunk& chunk, const proto::RoundRequest& request);
  // Releases the values that a layer holds, which no memory budget counts.
  void ReleaseValues();
  // Appends the activations that wait for the values round, if there are any.
  void ListMemory(std::vector<ByteView>& ranges) const;

 private:
  bool IsFetchCheaper() const;
  void StartRound(coding::CacheOperation operation, std::span<CacheBlock* const> blocks,
                  SharedBytes input, std::function<void(RoundResult)> consume,
                  std::function<void()> on_accepted);
  void StartScoresRound();
  void StartValuesRound();
  void StartFetches();
  void RestoreBlocks(size_t first_block, size_t block_count, RoundResult result);
  void AttendLocally();
  void EndLayer();
  // Returns the first `length` values of each vector, without the code's padding.
  std::span<const int32_t> RemovePadding(RoundResult result, size_t length);

  TaskRunner& tasks_;
  RoundRunner& runner_;
  BlockCache& cache_;
  const model::ModelConfig& config_;
  model::ForwardPass& pass_;
  Callbacks callbacks_;

  LaneChunk chunk_;
  const proto::RoundRequest* request_ = nullptr;
  std::vector<model::KvLayerView> views_;
  std::vector<CacheBlock*> remote_blocks_;
  std::vector<SharedBytes> viewed_bytes_;  // Outlive an eviction or a repair during the layer.
  SharedBytes weights_;   // The softmax's, for the remote blocks. Null before the scores.
  Bytes fetched_values_;  // [remote block][layer values]
  size_t requested_block_count_ = 0;
  size_t active_fetch_count_ = 0;
  Buffer<int32_t> unpadded_values_;
};

}  // namespace codedlm::coordinator
