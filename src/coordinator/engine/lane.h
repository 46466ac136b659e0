#pragma once

#include <cstdint>
#include <functional>
#include <vector>

#include "coordinator/engine/row_group.h"

namespace codedlm::coordinator {

// Row groups that share their weight rounds, and so one pass over the devices' shards. A round
// starts with the first group's input, while the later groups still wait for the previous round.
// The down round of a wavefront starts with the first blocks of all groups.
// The lane continues from results that have passed the secret check, and is done when all of them
// also have a quorum.
class Lane {
 public:
  // `on_progress` is called when a round is accepted, and `on_failed` if one fails.
  Lane(const LaneServices& services, std::function<void()> on_progress,
       std::function<void()> on_failed);
  Lane(const Lane&) = delete;
  Lane& operator=(const Lane&) = delete;
  ~Lane() { Cancel(); }

  // Starts a pass without groups. `flags` has those of its requests, and `merge` is set if they
  // have a merged_lane.
  void Reset(proto::RoundRequest flags, std::shared_ptr<const MergePlan> merge);
  // Starts `group`, which must outlive the pass. Add all groups before the loop's task ends.
  void AddGroup(RowGroup& group, const LaneChunk& chunk, const uint32_t* ready_layer_count);
  // Starts the rounds and the attention that the groups are ready for. Runs no callback.
  void StartReadyWork(bool may_start_round = true);
  // Ends its rounds and tasks without a callback.
  void Cancel();

  bool IsDone() const;
  uint32_t GetStartedRoundCount() const { return next_matrix_index_; }

 private:
  uint32_t CountRows(const RowGroup& group, uint32_t matrix_index) const;
  // Returns false if the next round has no rows, or cannot start yet.
  bool TryStartRound();
  void SetCallbacks(RoundSpec& spec, std::span<const uint32_t> row_counts);
  bool HasInputBlocks() const { return block_count_ > 1; }
  bool IsInputPending() const {
    return submitted_count_ < (HasInputBlocks() ? block_count_ : round_groups_.size());
  }
  void SubmitRows();
  void SubmitBlocks();

  const LaneServices& services_;
  std::function<void()> on_progress_;
  std::function<void()> on_failed_;
  proto::RoundRequest request_;  // The lane and the flags.
  std::shared_ptr<const MergePlan> merge_;
  std::vector<RowGroup*> groups_;
  uint32_t next_matrix_index_ = 0;
  uint32_t open_round_count_ = 0;  // Started, and not accepted yet.

  // The latest round.
  uint64_t round_id_ = 0;
  std::vector<RowGroup*> round_groups_;
  uint32_t block_count_ = 1;
  size_t submitted_count_ = 0;  // Of its blocks if it has several, or else of its groups.
};

}  // namespace codedlm::coordinator
