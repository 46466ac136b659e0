#pragma once

#include <atomic>
#include <cstdint>
#include <functional>
#include <mutex>
#include <optional>
#include <span>
#include <vector>

#include "base/task_runner.h"
#include "coordinator/cache/cache_round.h"
#include "coordinator/engine/session.h"
#include "model/forward_pass.h"

namespace codedlm::coordinator {

// Returns the number of tasks for attention that reads `byte_count` bytes, which is positive. Each
// task is short, and each thread that is worth waking gets equally many.
size_t CountAttentionTasks(size_t byte_count, size_t thread_count, size_t kv_head_count);

// Returns the most scores that one round may have. Each device sends its part of them as one frame.
size_t GetMaxRoundScoreCount(uint32_t data_shard_count);

// Returns the most blocks that a scores or values round may have. Evidence about it has one layer
// of each, of `block_layer_bytes`.
size_t GetMaxRoundBlockCount(size_t block_layer_bytes);

// Runs the attention stage of a pass that has one chunk. Resident blocks are attended locally. For
// the others, a chunk of few rows runs a scores round and a values round, and a longer chunk
// fetches the layer. Local attention is split into tasks by KV heads. The chunk that ends a
// session's rows in the pass also starts the sealing of each layer.
class LayerAttention {
 public:
  // None is called from inside StartLayer.
  struct Callbacks {
    // Runs before each step that uses the pass, on any thread. After it has returned false, the
    // layer computes nothing more, and `on_done` follows.
    std::function<bool()> verify_activations;
    // Runs at the end of such a step if it is not the last one.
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
  void StartRound(coding::CacheOperation operation, std::span<const RemoteBlock> blocks,
                  SharedBytes input, std::function<void(RoundResult)> consume,
                  std::function<void()> on_accepted);
  void StartScoresRound();
  void StartValuesRound();
  void StartFetches();
  void RestoreBlocks(size_t first_block, size_t block_count, RoundResult result);
  void AttendLocally();
  void AttendKvHeads(size_t task_index);
  void FinishLayer();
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
  uint32_t layer_ = 0;
  bool has_attended_ = false;
  std::vector<model::KvLayerView> views_;
  std::shared_ptr<const SealedContext> context_;
  SharedBytes weights_;   // The softmax's, for the remote blocks. Null before the scores.
  Bytes fetched_values_;  // [remote block][layer values]
  size_t requested_block_count_ = 0;
  size_t active_fetch_count_ = 0;
  Buffer<int32_t> unpadded_values_;

  // Of local attention.
  size_t task_count_ = 0;
  size_t unreported_task_count_ = 0;
  std::atomic<size_t> unfinished_task_count_ = 0;
  std::mutex verification_mutex_;
  std::optional<bool> are_activations_intact_;  // The first task checks them.
};

}  // namespace codedlm::coordinator
