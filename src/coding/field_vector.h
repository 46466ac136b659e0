#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <string_view>
#include <vector>

#include "base/bytes.h"
#include "coding/field.h"
#include "coding/result_check.h"

// Vectors of field elements, split into limbs so that products with small integers vectorize.

namespace codedlm::coding {

// Returns `count` uniformly distributed elements. Different labels give independent elements, and a
// smaller count gives a prefix.
std::vector<FieldElement> DeriveSecretElements(const StationSecret& secret, std::string_view label,
                                               size_t count);

// Returns the dot product with the first values.size() of `elements`, without vector instructions.
FieldElement ComputeDotProduct(std::span<const FieldElement> elements,
                               std::span<const int64_t> values);

// Adds `addends` to `sums`, which has the same size.
void AddElements(std::span<const FieldElement> addends, std::span<FieldElement> sums);

// Returns the polynomial with the coefficients compute_row(0), compute_row(1), ... at `factor`.
template <typename Function>
FieldElement FoldRows(FieldElement factor, size_t row_count, Function compute_row) {
  FieldElement sum;
  for (size_t row = 0; row < row_count; ++row) sum = sum * factor + compute_row(row);
  return sum;
}

// For products with int8 values: 8 bytes per element.
class NarrowFieldVector {
 public:
  static constexpr size_t kLimbCount = 4;

  NarrowFieldVector() = default;
  explicit NarrowFieldVector(std::span<const FieldElement> elements) { Assign(elements); }

  void Assign(std::span<const FieldElement> elements);
  // Returns the dot product with the first values.size() elements.
  FieldElement ComputeDotProduct(std::span<const int8_t> values) const;
  ByteView ViewLimbs() const { return ViewBytes(limbs_); }

 private:
  size_t size_ = 0;
  Buffer<int16_t> limbs_;  // [limb][element]
};

// For products with wider values: 12 bytes per element.
class WideFieldVector {
 public:
  static constexpr size_t kLimbCount = 3;

  WideFieldVector() = default;
  explicit WideFieldVector(std::span<const FieldElement> elements) { Assign(elements); }

  void Assign(std::span<const FieldElement> elements);
  size_t GetSize() const { return size_; }
  // Returns the dot product with the first values.size() elements.
  FieldElement ComputeDotProduct(std::span<const int32_t> values) const;
  FieldElement ComputeDotProduct(std::span<const uint16_t> values) const;
  ByteView ViewLimbs() const { return ViewBytes(limbs_); }

 private:
  size_t size_ = 0;
  Buffer<int32_t> limbs_;  // [limb][element]
};

// Sums up to 2^30 rows of int8 values, each multiplied by a field element.
class RowCombiner {
 public:
  explicit RowCombiner(size_t column_count);

  // `rows` is [coefficients.size()][column_count].
  void AddRows(std::span<const FieldElement> coefficients, std::span<const int8_t> rows);
  // Writes the column_count sums, and starts again from zero.
  void TakeSums(std::span<FieldElement> sums);

 private:
  size_t column_count_;
  Buffer<int64_t> limb_sums_;  // [limb][column]
};

}  // namespace codedlm::coding
