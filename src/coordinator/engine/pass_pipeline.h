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
  // Whether a pass that is too small for two lanes of its own joins those of the other owners.
  bool merges_lanes = true;
  // With a longer excess round trip, further lanes of its own gain more.
  Duration max_merged_network_wait{};
  // The mean rows of an owner in each of two merged lanes. With fewer, there is one.
  uint32_t min_merged_lane_row_count = 2;
};

struct PassOptions {
  // The pass yields to the others on the owner, the devices and the link. While an answer pass is
  // late, it runs one lane at a time.
  bool is_bulk = false;
  bool is_background = false;  // The devices serve it only when no other round waits.
  Duration network_wait{};     // Of each round. Further lanes fill it.
  std::optional<MergePlan> merge;
};

// Gives the pending rows of `sessions`, in that order, to a pass of at most `row_count` rows.
// Unless `can_seal`, no chunk completes a block. See PromptLimits for `leaves_last_rows`.
std::vector<SessionChunk> FillPass(const std::vector<std::shared_ptr<Session>>& sessions,
                                   uint32_t row_count, bool can_seal,
                                   bool leaves_last_rows = false);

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
  // `chunks` is not empty, and has no session of another running pass.
  void StartPass(std::vector<SessionChunk> chunks, const PassOptions& options);
  // Ends the pass, if there is one, without a callback, and returns its chunks. The sequences are
  // unchanged.
  std::vector<SessionChunk> AbandonPass();
  // Abandons the pass if all its sessions have been stopped.
  void DropUnusedPass();
  // Starts whatever the running pass is ready for. Call it after its exchange has received a layer.
  void StartReadyWork();
  uint32_t CountOwnRows() const;
  // Returns the fraction of the model that the running pass has reached.
  double GetProgress() const;
  // For tests of memory damage: see RowGroup::ListMemory.
  std::vector<ByteView> ListMemory() const;

 private:
  uint32_t ChooseLaneCount(const PassOptions& options) const;
  std::vector<std::vector<LaneChunk>> DivideRows(size_t lane_count) const;
  void AddGroups(Lane& lane, const LaneChunk& chunk);
  SessionChunk& FindChunk(const Session& session);
  // Returns whether the lane may start its next round while only one lane at a time may run.
  bool HasTurn(size_t lane_index) const;
  void UpdatePartialRowCounts();
  void ReportSliceProgress();
  void FailPass();

  const LaneServices& services_;
  LaneTuning tuning_;
  EndHandler on_end_;
  std::vector<SessionChunk> chunks_;
  bool is_bulk_ = false;
  std::deque<RowGroup> groups_;
  size_t active_group_count_ = 0;
  std::deque<Lane> lanes_;  // Destroyed first, which ends the tasks that use the groups.
  size_t active_lane_count_ = 0;
};

}  // namespace codedlm::coordinator
