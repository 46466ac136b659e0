#pragma once

#include <cstddef>
#include <span>
#include <vector>

namespace codedlm::model {

// The orthogonal map by which the importer spreads the outliers of each value head, so that the
// narrow cache loses less. It multiplies the value rows of the QKV matrix, the value bias, and each
// row of the attention output matrix, so the model's function does not change.
class ValueRotation {
 public:
  explicit ValueRotation(size_t head_size);

  size_t GetHeadSize() const { return signs_.size(); }
  // `heads` is [head][head_size].
  void RotateHeads(std::span<float> heads) const;
  // `rows` is [head_size][column]. Rotates each column.
  void RotateColumns(std::span<float> rows) const;

 private:
  // Applied last, and include the normalization. Without them, the rotation of the attention
  // output would undo that of its heads.
  std::vector<float> signs_;
};

}  // namespace codedlm::model
