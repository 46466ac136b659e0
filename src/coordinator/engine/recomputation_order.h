#pragma once

#include <algorithm>
#include <cstdint>

#include "model/kv_block.h"

namespace codedlm::coordinator {

// Decides which new prompts overtake the answers that recompute a lost cache.
// journal/disk-cache.md has the measurements.
class RecomputationOrder {
 public:
  // A takeover by the standby recomputes no more rows, and no prompt overtakes it.
  static constexpr uint32_t kMaxTakeoverRowCount = 2 * model::kBlockPositions;
  // Bounds an overtaking prompt, and the rows by which all of them may lead the recomputations.
  static constexpr uint32_t kMaxOvertakingRowCount = 1024;

  // `row_count` is the sum of the pending rows of all longer recomputations.
  void SetBacklog(uint64_t row_count) {
    backlog_row_count_ = row_count;
    if (row_count == 0) lead_row_count_ = 0;
  }
  void RecordRows(uint32_t row_count, bool is_recomputation) {
    lead_row_count_ = is_recomputation ? lead_row_count_ - std::min(lead_row_count_, row_count)
                                       : lead_row_count_ + row_count;
  }
  bool MayOvertake(uint32_t prompt_row_count) const {
    return lead_row_count_ < kMaxOvertakingRowCount && prompt_row_count <= kMaxOvertakingRowCount &&
           2 * uint64_t{prompt_row_count} <= backlog_row_count_;
  }

 private:
  uint64_t backlog_row_count_ = 0;
  uint32_t lead_row_count_ = 0;
};

}  // namespace codedlm::coordinator
