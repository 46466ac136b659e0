#pragma once

#include <cstdint>
#include <vector>

#include "coordinator/engine/row_group.h"

namespace codedlm::coordinator {

// Row groups that share their weight rounds, and so one pass over the devices' shards. A round
// starts with the first group's input, while the later groups still wait for the previous round.
class Lane {
 public:
  Lane(const LaneServices& services, uint32_t index);
  Lane(const Lane&) = delete;
  Lane& operator=(const Lane&) = delete;
  ~Lane() { Cancel(); }

  // Starts a pass without groups.
  void Reset(bool is_bulk, bool has_prefill_rows, bool has_decode_rows);
  // Starts `group`, which must outlive the pass. Add all groups before the loop's task ends.
  void AddGroup(RowGroup& group, const LaneChunk& chunk, const uint32_t* ready_layer_count,
                bool ends_chunk);
  // Starts whatever the groups are ready for. Runs no callback.
  void Advance();
  // Ends its rounds and tasks without a callback.
  void Cancel();

  bool IsDone() const;

 private:
  // Returns false if the next round has no rows, or its first group is not ready.
  bool TryStartRound();

  const LaneServices& services_;
  proto::RoundRequest request_;  // The lane, the current stage and the flags.
  std::vector<RowGroup*> groups_;
  uint32_t next_matrix_index_ = 0;

  // The latest round.
  uint64_t round_id_ = 0;
  std::vector<RowGroup*> round_groups_;
  size_t submitted_count_ = 0;
};

}  // namespace codedlm::coordinator
