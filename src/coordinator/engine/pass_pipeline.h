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

// Gives the pending rows of `sessions`, in that order, to a pass of at most `row_count` rows.
// Unless `can_seal`, no chunk completes a block.
std::vector<SessionChunk> FillPass(const std::vector<std::shared_ptr<Session>>& sessions,
                                   uint32_t row_count, bool can_seal);

// Runs one pass at a time. Its rows are divided among lanes, so that one lane's transfers fill the
// others' waits. A prompt can span several lanes.
class PassPipeline {
 public:
  // Receives the chunks of a complete pass. If a round or a checksum has failed there are none, and
  // the sequences are unchanged. The pipeline is idle again.
  using EndHandler = std::function<void(std::vector<SessionChunk> chunks)>;

  PassPipeline(const LaneServices& services, LaneTuning tuning, EndHandler on_end);
  PassPipeline(const PassPipeline&) = delete;
  PassPipeline& operator=(const PassPipeline&) = delete;

  bool IsIdle() const { return chunks_.empty(); }
  // `chunks` is not empty, and has no session of another running pass. A bulk pass yields to the
  // others on the owner, the devices and the link. Further lanes fill each round's `network_wait`.
  void StartPass(std::vector<SessionChunk> chunks, bool is_bulk, Duration network_wait = {});
  // Ends the pass, if there is one, without a callback, and returns its chunks. The sequences are
  // unchanged.
  std::vector<SessionChunk> AbandonPass();
  // Abandons the pass if all its sessions have been stopped.
  void DropUnusedPass();
  // While paused, a pass starts no round and no attention.
  void SetPaused(bool is_paused);
  bool IsPaused() const { return is_paused_; }
  // Starts whatever the running pass is ready for. Call it after its exchange has received a layer.
  void StartReadyWork();
  uint32_t CountOwnRows() const;
  // Returns the fraction of the model that the running pass has reached.
  double GetProgress() const;
  // For tests of memory damage: see RowGroup::ListMemory.
  std::vector<ByteView> ListMemory() const;

 private:
  std::vector<std::vector<LaneChunk>> DivideRows(Duration network_wait) const;
  void AddGroups(Lane& lane, const LaneChunk& chunk);
  SessionChunk& FindChunk(const Session& session);
  void UpdatePartialRowCounts();
  void ReportSliceProgress();
  void FailPass();

  const LaneServices& services_;
  LaneTuning tuning_;
  EndHandler on_end_;
  bool is_paused_ = false;
  std::vector<SessionChunk> chunks_;
  std::deque<RowGroup> groups_;
  size_t active_group_count_ = 0;
  std::deque<Lane> lanes_;  // Destroyed first, which ends the tasks that use the groups.
  size_t active_lane_count_ = 0;
};

}  // namespace codedlm::coordinator
