#include "model/import/value_rotation.h"

#include <cmath>

#include "base/random.h"
#include "kernels/fixed_point.h"
#include "model/import/float_vector.h"

namespace codedlm::model {

ValueRotation::ValueRotation(size_t head_size) : signs_(head_size) {
  const auto magnitude =
      static_cast<float>(1 / std::sqrt(1 << kernels::GetRotationPassCount(head_size)));
  SplitMix64 random(2);
  for (float& sign : signs_) sign = random.DrawBelow(2) == 0 ? magnitude : -magnitude;
}

void ValueRotation::RotateHeads(std::span<float> heads) const {
  for (size_t offset = 0; offset < heads.size(); offset += signs_.size()) {
    const std::span head = heads.subspan(offset, signs_.size());
    RotateFloats(head);
    for (size_t i = 0; i < head.size(); ++i) head[i] *= signs_[i];
  }
}

void ValueRotation::RotateColumns(std::span<float> rows) const {
  const size_t column_count = rows.size() / signs_.size();
  std::vector<float> head(signs_.size());
  for (size_t column = 0; column < column_count; ++column) {
    for (size_t i = 0; i < head.size(); ++i) head[i] = rows[i * column_count + column];
    RotateHeads(head);
    for (size_t i = 0; i < head.size(); ++i) rows[i * column_count + column] = head[i];
  }
}

}  // namespace codedlm::model
