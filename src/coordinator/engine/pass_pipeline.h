#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <span>
#include <vector>

#include "coordinator/engine/lane.h"

namespace codedlm {

struct LaneTuning {
  uint32_t max_lane_count = 6;  // Below kMaxLaneCount.
  // Each lane reads every shard from the devices' memory, which fewer rows would not repay.
  uint32_t min_lane_row_count = 8;
  // A weight round is split into halves if each shard has this many weights.
  uint64_t min_split_weight_count = 8 << 20;
};

// Runs one pass at a time. Its rows are divided among lanes, so that one lane's transfers overlap
// the others' device work and local work. A prompt can span several lanes: each then attends to a
// layer only after the preceding lane has stored that layer's keys and values.
class PassPipeline {
 public:
  // Receives the pass's chunks. If a cache round of `failed_session` failed, the pass is abandoned
  // and the sequences are unchanged; otherwise that is null. The pipeline is idle again, and
  // GetLogits is valid until its next StartPass.
  using EndHandler = std::function<void(std::vector<SessionChunk> chunks, Session* failed_session)>;

  PassPipeline(const Model& model, const WeightKeys& keys, LaneTuning tuning, ThreadPool& pool,
               RoundRunner& runner, BlockCache& cache, EndHandler on_end);
  PassPipeline(const PassPipeline&) = delete;
  PassPipeline& operator=(const PassPipeline&) = delete;

  bool IsIdle() const { return chunks_.empty(); }
  // `chunks` is not empty.
  void StartPass(std::vector<SessionChunk> chunks);
  // For a chunk of a complete pass that reached the end of its sequence.
  std::span<const int32_t> GetLogits(size_t chunk_index) const {
    const ChunkEnd end = chunk_ends_[chunk_index];
    return lanes_[end.lane_index]->GetLogits(end.lane_chunk_index);
  }

 private:
  // Where the last row of a chunk is.
  struct ChunkEnd {
    size_t lane_index = 0;
    size_t lane_chunk_index = 0;
  };

  std::vector<std::vector<LaneChunk>> DivideRows();
  void AdvanceLanes();
  void EndPass(Session* failed_session);

  LaneTuning tuning_;
  EndHandler on_end_;
  std::vector<std::unique_ptr<Lane>> lanes_;
  size_t active_lane_count_ = 0;
  std::vector<SessionChunk> chunks_;
  std::vector<ChunkEnd> chunk_ends_;
};

}  // namespace codedlm
