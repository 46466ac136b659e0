#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

#include "base/bytes.h"
#include "base/thread_pool.h"

namespace codedlm::model {

// Rounds weight rows so that their errors cancel in the directions that the inputs mostly have.
//
// The inputs' second moment is approximated as a multiple of I + U U^T, where U has kRank columns.
// A row's weights are rounded in order, and each first receives the correction that would minimize
// the expected squared error of the product if the remaining weights were not rounded. This is the
// rule of GPTQ, at 2 kRank multiplications per weight. Thread-safe.
class ErrorFeedback {
 public:
  static constexpr size_t kRank = 64;
  static constexpr size_t kMaxRowCount = 64;

  // Returns U, shaped [column][kRank], for `inputs` shaped [token][column_count] whose magnitudes
  // are near 1 or below. The result does not depend on the thread count.
  static Buffer<float> FindInputDirections(std::span<const float> inputs, size_t column_count,
                                           ThreadPool& pool);

  // `directions` is U, and must outlive this object.
  explicit ErrorFeedback(std::span<const float> directions);

  // Rounds up to kMaxRowCount rows of `values`, in steps, to [-max_level - 1, max_level]. Both
  // spans are [row][column].
  void RoundRows(std::span<const float> values, int32_t max_level, std::span<int8_t> levels) const;

 private:
  std::span<const float> directions_;
  // [column][kRank]. The product with U^T (errors of the earlier columns) is the correction.
  Buffer<float> gains_;
};

}  // namespace codedlm::model
