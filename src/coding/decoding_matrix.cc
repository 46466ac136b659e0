#include "coding/decoding_matrix.h"

#include <algorithm>
#include <bit>
#include <numeric>
#include <span>

namespace codedlm::coding {
namespace {

using Residue = uint64_t;

Residue InvertOddResidue(Residue value) {
  // Newton's iteration: an odd value is its own inverse modulo 8, and each step doubles the bits.
  Residue inverse = value;
  for (int correct_bits = 3; correct_bits < 64; correct_bits *= 2) inverse *= 2 - value * inverse;
  return inverse;
}

// The system `A * missing segments = B * basis shares`, with one row [A | B] for each parity role
// of the basis.
class LinearSystem {
 public:
  LinearSystem(const Code& code, RoleMask basis) : basis_size_(code.GetDataShardCount()) {
    const RoleMask plain_roles = UINT32_MAX >> (32 - basis_size_);
    size_ = CountSlots(basis & ~plain_roles);
    entries_.reserve(size_ * (size_ + basis_size_));
    ForEachSlot(basis & ~plain_roles, [&](uint32_t parity_role) {
      const std::span<const int8_t> row = code.GetGeneratorRow(parity_role);
      ForEachSlot(plain_roles & ~basis, [&](uint32_t role) { entries_.push_back(row[role]); });
      ForEachSlot(basis, [&](uint32_t role) {
        entries_.push_back(code.IsParityRole(role) ? int{role == parity_role} : -row[role]);
      });
    });
    unknown_indexes_.resize(size_);
    std::iota(unknown_indexes_.begin(), unknown_indexes_.end(), 0);
  }

  DecodingMatrix Solve() {
    DecodingMatrix matrix;
    for (size_t step = 0; step < size_; ++step) {
      MovePivotToDiagonal(step);
      matrix.shift = EliminateBelow(step);  // Never decreases.
    }
    matrix.coefficients.resize(size_ * basis_size_);
    for (size_t step = size_; step-- > 0;) {
      SubstituteBack(step, matrix.shift);
      std::ranges::copy(GetRow(step).subspan(size_),
                        &matrix.coefficients[unknown_indexes_[step] * basis_size_]);
    }
    return matrix;
  }

 private:
  std::span<Residue> GetRow(size_t row) {
    return std::span(entries_).subspan(row * (size_ + basis_size_), size_ + basis_size_);
  }

  // Chooses the remaining entry with the fewest factors of 2, which divides all the others.
  void MovePivotToDiagonal(size_t step) {
    size_t best_row = step;
    size_t best_column = step;
    uint32_t best_count = 64;
    for (size_t row = step; row < size_ && best_count > 0; ++row) {
      for (size_t column = step; column < size_; ++column) {
        const uint32_t count = std::countr_zero(GetRow(row)[column]);
        if (count >= best_count) continue;
        best_count = count;
        best_row = row;
        best_column = column;
      }
    }
    CODEDLM_CHECK(best_count <= kMaxDecodingShift);
    if (best_row != step) std::ranges::swap_ranges(GetRow(step), GetRow(best_row));
    for (size_t row = 0; row < size_; ++row) std::swap(GetRow(row)[step], GetRow(row)[best_column]);
    std::swap(unknown_indexes_[step], unknown_indexes_[best_column]);
  }

  // Scales the pivot to a power of two, and returns its exponent.
  uint32_t EliminateBelow(size_t step) {
    const std::span<Residue> pivot_row = GetRow(step);
    const uint32_t exponent = std::countr_zero(pivot_row[step]);
    const Residue inverse = InvertOddResidue(pivot_row[step] >> exponent);
    for (Residue& entry : pivot_row) entry *= inverse;
    for (size_t row = step + 1; row < size_; ++row) {
      SubtractMultiple(pivot_row, GetRow(row)[step] >> exponent, GetRow(row));
    }
    return exponent;
  }

  // Turns the right side of row `step` into the coefficients of 2^shift times its unknown.
  void SubstituteBack(size_t step, uint32_t shift) {
    const std::span<Residue> row = GetRow(step);
    const uint32_t exponent = std::countr_zero(row[step]);
    for (Residue& entry : row.subspan(size_)) entry <<= shift - exponent;
    for (size_t later = step + 1; later < size_; ++later) {
      SubtractMultiple(GetRow(later).subspan(size_), row[later] >> exponent, row.subspan(size_));
    }
  }

  static void SubtractMultiple(std::span<const Residue> source, Residue factor,
                               std::span<Residue> target) {
    for (size_t i = 0; i < target.size(); ++i) target[i] -= factor * source[i];
  }

  size_t basis_size_;
  size_t size_ = 0;
  std::vector<Residue> entries_;
  std::vector<size_t> unknown_indexes_;  // By column of A.
};

}  // namespace

DecodingMatrix ComputeDecodingMatrix(const Code& code, RoleMask basis) {
  CODEDLM_CHECK(CountSlots(basis) == code.GetDataShardCount());
  return LinearSystem(code, basis).Solve();
}

}  // namespace codedlm::coding
