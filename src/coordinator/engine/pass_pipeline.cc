#include "coordinator/engine/pass_pipeline.h"

#include <algorithm>

namespace codedlm {

PassPipeline::PassPipeline(const Model& model, const WeightKeys& keys, LaneTuning tuning,
                           ThreadPool& pool, RoundRunner& runner, BlockCache& cache,
                           EndHandler on_end)
    : tuning_(tuning), on_end_(std::move(on_end)) {
  for (uint32_t index = 0; index < tuning.max_lane_count; ++index) {
    lanes_.push_back(std::make_unique<Lane>(
        index, model, keys, tuning.min_split_weight_count, pool, runner, cache,
        [this] { AdvanceLanes(); }, [this](Session& session) { EndPass(&session); }));
  }
}

void PassPipeline::StartPass(std::vector<SessionChunk> chunks) {
  chunks_ = std::move(chunks);
  for (const auto& [session, row_count] : chunks_) session->sequence->PrepareChunk(row_count);
  active_lane_count_ = 0;
  for (std::vector<LaneChunk>& lane_chunks : DivideRows()) {
    lanes_[active_lane_count_++]->Start(std::move(lane_chunks));
  }
  AdvanceLanes();
}

// Returns the chunks of each lane, in order and with nearly equal row counts.
std::vector<std::vector<LaneChunk>> PassPipeline::DivideRows() {
  uint32_t remaining_count = 0;
  for (const SessionChunk& chunk : chunks_) remaining_count += chunk.row_count;
  const size_t lane_count =
      std::clamp(remaining_count / tuning_.min_lane_row_count, 1U, tuning_.max_lane_count);
  std::vector<std::vector<LaneChunk>> lane_chunks;
  uint32_t free_count = 0;  // In the last lane.
  chunk_ends_.clear();
  for (const auto& [session, row_count] : chunks_) {
    // Every lane would fetch the blocks that are not resident again.
    const bool can_split = !session->sequence->FindCommonSlots();
    uint32_t position = session->sequence->GetComputedCount();
    for (const uint32_t end = position + row_count; position < end;) {
      if (free_count == 0) {
        free_count = DivideRoundingUp(remaining_count, lane_count - lane_chunks.size());
        lane_chunks.emplace_back();
      }
      const uint32_t count = can_split ? std::min(end - position, free_count) : row_count;
      lane_chunks.back().push_back({session.get(), position, count});
      position += count;
      remaining_count -= count;
      free_count -= std::min(free_count, count);
    }
    chunk_ends_.push_back({lane_chunks.size() - 1, lane_chunks.back().size() - 1});
  }
  return lane_chunks;
}

void PassPipeline::AdvanceLanes() {
  bool is_done = true;
  for (size_t index = 0; index < active_lane_count_; ++index) {
    Lane& lane = *lanes_[index];
    const LaneChunk& first = lane.GetChunks().front();
    const bool is_continuation = first.first_position > first.session->sequence->GetComputedCount();
    lane.Advance(is_continuation ? lanes_[index - 1]->GetStoredLayerCount() : UINT32_MAX);
    is_done &= lane.IsDone();
  }
  if (is_done) EndPass(nullptr);
}

void PassPipeline::EndPass(Session* failed_session) {
  for (size_t index = 0; index < active_lane_count_; ++index) lanes_[index]->Cancel();
  on_end_(std::exchange(chunks_, {}), failed_session);
}

}  // namespace codedlm
