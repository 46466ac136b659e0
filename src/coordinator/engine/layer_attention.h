#pragma once

#include <cstdint>
#include <deque>
#include <functional>
#include <span>
#include <vector>

#include "coordinator/cache/cache_round.h"
#include "coordinator/engine/session.h"
#include "model/forward_pass.h"

namespace codedlm {

// Runs the attention stage of a pass. Resident blocks are attended locally. For the others, a chunk
// of few rows runs a scores round and a values round, and a longer chunk fetches the layer.
class LayerAttention {
 public:
  // `on_done` and `on_failed` are never called from inside StartLayer. After `on_failed`, which
  // names the session whose blocks could not be read, the caller cancels the lane.
  LayerAttention(RoundRunner& runner, BlockCache& cache, const ModelConfig& config,
                 ForwardPass& pass, std::function<void()> on_done,
                 std::function<void(Session&)> on_failed);

  // Returns true if the layer is complete; otherwise a callback follows. `request` gives the lane,
  // stage and flags of its rounds. `chunks` must stay valid until then.
  bool StartLayer(std::span<const LaneChunk> chunks, const proto::RoundRequest& request);
  // Releases the values that a cancelled layer holds, which no memory budget counts.
  void ReleaseValues() { states_.clear(); }

 private:
  struct ChunkState {
    std::vector<KvLayerView> views;
    std::vector<CacheBlock*> remote_blocks;
    std::vector<SharedBytes> resident_values;  // Outlive an eviction during the rounds.
    Bytes fetched_values;                      // [remote block][layer values]
    size_t unfetched_count = 0;
  };
  struct Fetch {
    size_t chunk_index = 0;
    size_t first_block = 0;
    size_t block_count = 0;
  };

  bool IsFetchCheaper(uint32_t row_count, size_t block_count) const;
  void StartRemoteChunk(size_t chunk_index);
  void StartRound(size_t chunk_index, CacheOperation operation, std::span<CacheBlock* const> blocks,
                  SharedBytes input, std::function<void(RoundResult)> on_accepted);
  void ApplyScores(size_t chunk_index, RoundResult scores);
  void StartFetches();
  void ApplyFetch(const Fetch& fetch, RoundResult result);
  void FinishChunk(size_t chunk_index);
  // Returns the first `length` values of each vector, without the code's padding.
  std::span<const int32_t> RemovePadding(RoundResult result, size_t length);

  RoundRunner& runner_;
  BlockCache& cache_;
  ModelConfig config_;
  ForwardPass& pass_;
  std::function<void()> on_done_;
  std::function<void(Session&)> on_failed_;

  std::span<const LaneChunk> chunks_;
  proto::RoundRequest request_;
  std::vector<ChunkState> states_;
  std::deque<Fetch> queued_fetches_;
  size_t active_fetch_count_ = 0;
  size_t unfinished_chunk_count_ = 0;
  Buffer<int32_t> unpadded_values_;
};

}  // namespace codedlm
