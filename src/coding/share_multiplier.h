#pragma once

#include <array>
#include <cstdint>
#include <span>
#include <vector>

#include "base/thread_pool.h"
#include "coding/weight_share_computation.h"
#include "kernels/matrix_multiply.h"

namespace codedlm::coding {

// Advances a device's weight rounds in short steps. Rounds that need the same weights next share a
// step, whichever coordinators they belong to, so that those weights are read from memory once.
class ShareMultiplier {
 public:
  struct Step {
    size_t weight_count = 0;
    size_t input_row_count = 0;  // Of all rounds in it.
  };

  // With a null `pool`, the calling thread does all the work.
  explicit ShareMultiplier(ThreadPool* pool) : pool_(pool) {}

  // Multiplies the next rows of `first` by its blocks below `end_block`, for about 0.1 ms on each
  // thread. Its shares precede its digests. Requires that CountMultipliedBlocks() < end_block <=
  // CountInputBlocks(). Any of `others` can join the step.
  Step RunStep(WeightShareComputation& first, uint32_t end_block,
               std::span<WeightShareComputation* const> others);

 private:
  // Some blocks of the input rows of several rounds.
  struct PackedBatch {
    std::vector<uint64_t> key;
    kernels::MatrixInput input;
  };

  // Fills `members` with `first`, and those of `others` that need the same products for `tile`.
  static void ListMembers(WeightShareComputation& first, uint32_t tile, uint32_t end_block,
                          std::span<WeightShareComputation* const> others,
                          std::vector<WeightShareComputation*>& members);
  // Adds the next rows of `tile` to `ranges_`, and records them as done. Returns their count.
  size_t TakeRows(uint32_t tile, uint32_t end_block, size_t max_row_count);
  const kernels::MatrixInput& PackInput(uint32_t first_block, uint32_t end_block);
  template <typename T>
  void MultiplyRanges(uint32_t first_block, uint32_t end_block);
  size_t GetThreadCount() const { return pool_ == nullptr ? 1 : pool_->GetThreadCount(); }

  ThreadPool* pool_;
  uint64_t last_serial_number_ = 0;
  std::array<PackedBatch, 8> batches_;  // The most recently used first.

  // Of the current step.
  std::vector<WeightShareComputation*> members_;
  std::vector<WeightShareComputation*> next_members_;
  std::vector<kernels::RowRange> ranges_;
  std::vector<uint64_t> key_;
};

}  // namespace codedlm::coding
