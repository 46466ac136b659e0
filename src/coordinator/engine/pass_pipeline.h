#pragma once

#include <cstdint>
#include <deque>
#include <functional>
#include <vector>

#include "coordinator/engine/lane.h"

namespace codedlm::coordinator {

struct LaneTuning {
  uint32_t max_lane_count = 4;
  // Each lane reads every shard from the devices' memory, which fewer rows would not repay.
  uint32_t min_lane_row_count = 16;
  // The rows of a prompt that one task computes. More share the attention's reads of the cache,
  // and fewer start the next round sooner.
  uint32_t group_row_count = 4;
};

// Runs one pass at a time. Its rows are divided among lanes, so that one lane's transfers fill the
// others' waits. A prompt can span several lanes.
class PassPipeline {
 public:
  // Receives the pass's chunks. If a cache round of `failed_session` failed, the pass is abandoned
  // and the sequences are unchanged; otherwise that is null. The pipeline is idle again.
  using EndHandler = std::function<void(std::vector<SessionChunk> chunks, Session* failed_session)>;

  // Uses tuning.max_lane_count lanes from `first_lane` on.
  PassPipeline(const LaneServices& services, uint32_t first_lane, LaneTuning tuning,
               EndHandler on_end);
  PassPipeline(const PassPipeline&) = delete;
  PassPipeline& operator=(const PassPipeline&) = delete;

  bool IsIdle() const { return chunks_.empty(); }
  // `chunks` is not empty, and has no session of another running pass. A bulk pass yields to the
  // others on the owner, the devices and the link.
  void StartPass(std::vector<SessionChunk> chunks, bool is_bulk);
  // Ends the pass, if there is one, without a callback. The sequences are unchanged.
  void AbandonPass();
  // Abandons the pass if all its sessions have been stopped.
  void DropUnusedPass();
  // Starts whatever the running pass is ready for. Call it after its exchange has received a layer.
  void AdvanceLanes();
  uint32_t CountOwnRows() const;

 private:
  std::vector<std::vector<LaneChunk>> DivideRows() const;
  void AddGroups(Lane& lane, const LaneChunk& chunk);
  SessionChunk& FindChunk(const Session& session);
  void ReportSliceProgress();
  void CancelLanes();
  void EndPass(Session* failed_session);

  const LaneServices& services_;
  LaneTuning tuning_;
  EndHandler on_end_;
  std::vector<SessionChunk> chunks_;
  std::deque<RowGroup> groups_;
  size_t active_group_count_ = 0;
  std::deque<Lane> lanes_;  // Destroyed first, which ends the tasks that use the groups.
  size_t active_lane_count_ = 0;
};

}  // namespace codedlm::coordinator
