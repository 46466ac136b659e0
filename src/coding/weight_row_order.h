#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <span>

#include "coding/code.h"
#include "kernels/matrix_multiply.h"
#include "model/model_config.h"

namespace codedlm::coding {

// Says which row of a weight matrix is at each row of each of its k segments.
//
// The segments are usually consecutive rows. The gate-and-up matrix of a wavefront is
// *interleaved*, so that the first shard rows determine the first channels of the gated unit: its
// rows are listed as 16 of the gate, the same 16 of up, and so on, and that list is dealt to the
// segments in turn, 16 rows at a time. The last turn and the last channels can have fewer.
class WeightRowOrder {
 public:
  // Receives rows of the matrix, of which the first is at `segment_row`.
  using RunVisitor = std::function<void(size_t segment_row, kernels::RowRange matrix_rows)>;

  WeightRowOrder(const Code& code, const model::ModelConfig& config, uint32_t matrix_index);

  bool IsInterleaved() const { return is_interleaved_; }
  size_t GetSegmentLength() const { return segment_length_; }

  // Visits `rows` of `segment` in ascending order, without the padding.
  void VisitRuns(size_t segment, kernels::RowRange rows, const RunVisitor& visit) const;

  // The rest requires IsInterleaved.

  // Returns how many channels the first `row_count` rows of all segments determine. `row_count` is
  // a multiple of kPanelRows, or the segment length.
  size_t CountChannels(size_t row_count) const;
  // Copies the products of the channels from `first_channel` on, which is a multiple of kPanelRows,
  // out of `result`, which is [k][segment length]. `gate` and `up` have the same size.
  void GatherChannels(std::span<const int32_t> result, size_t first_channel,
                      std::span<int32_t> gate, std::span<int32_t> up) const;

 private:
  // Copies the entries of the interleaved list from `index` on.
  void GatherEntries(std::span<const int32_t> result, size_t index,
                     std::span<int32_t> values) const;

  size_t segment_count_;
  size_t row_count_;
  size_t segment_length_;
  bool is_interleaved_;
};

}  // namespace codedlm::coding
