#include "coding/error_locator.h"

#include <algorithm>
#include <vector>

#include "base/random.h"

namespace codedlm::coding {
namespace {

// A complete search of this many steps takes a few milliseconds.
constexpr double kMaxCheapSearchSteps = 1 << 16;
// The incomplete search takes about 0.3 s when it finds nothing (journal/locating-liars.md).
constexpr int kRestartCount = 1 << 14;
constexpr uint64_t kStepsPerRestart = 256;

// Returns about how many steps a complete search for `wrong_count` wrong shares takes.
double EstimateSearchSteps(size_t unknown_count, size_t wrong_count) {
  double steps = 1;
  for (size_t i = 1; i <= wrong_count + 1; ++i) steps *= 1 + static_cast<double>(unknown_count) / i;
  return steps;
}

// The unknowns are the fingerprints of the k segments. Every trusted equation and every share is a
// row: the coefficients of the unknowns, then the value. Assuming that a row is true eliminates
// one unknown from the rows after it; with no unknown left, the true rows are those that read 0 =
// 0.
//
// The trusted equations have secret coefficients, so a wrong share that is assumed true leaves a
// solution that fewer than k shares agree with. The search therefore needs no further test.
class Search {
 public:
  Search(const Code& code, RoleMask roles,
         const std::array<FieldElement, kMaxDeviceCount>& fingerprints,
         std::span<const FingerprintEquation> equations)
      : unknown_count_(code.GetDataShardCount()),
        trusted_count_(equations.size()),
        row_count_(equations.size() + CountSlots(roles)),
        entries_((unknown_count_ + 1) * row_count_ * (unknown_count_ + 1)) {
    size_t row = 0;
    for (const FingerprintEquation& equation : equations) {
      FieldElement* entries = GetRow(unknown_count_, row++);
      entries[0] = equation.value;
      std::copy_n(equation.coefficients.begin(), unknown_count_, entries + 1);
    }
    ForEachSlot(roles, [&](uint32_t role) {
      row_roles_[row] = MakeSlotMask(role);
      FieldElement* entries = GetRow(unknown_count_, row++);
      entries[0] = fingerprints[role];
      std::ranges::transform(code.GetGeneratorRow(role), entries + 1, FieldElement::FromSigned);
    });
  }

  RoleMask FindCorrectRoles(size_t required_count, size_t max_faulty_count) {
    for (size_t row = 0; row < trusted_count_; ++row) {
      if (!EliminateUnknown(unknown_count_ - row, row)) return 0;
    }
    const size_t share_count = row_count_ - trusted_count_;
    const size_t unknown_count = unknown_count_ - trusted_count_;
    // Few wrong shares are the common case, and the cheapest one.
    for (size_t wrong_count = 0; required_count + wrong_count <= share_count; ++wrong_count) {
      if (wrong_count > max_faulty_count &&
          EstimateSearchSteps(unknown_count, wrong_count) > kMaxCheapSearchSteps) {
        return SearchRandomOrders(unknown_count, required_count);
      }
      const RoleMask roles = SearchRows(unknown_count, trusted_count_, share_count - wrong_count);
      if (roles != 0) return roles;
    }
    return 0;
  }

 private:
  // Information set decoding: a short search succeeds if an order starts with correct shares.
  RoleMask SearchRandomOrders(size_t unknown_count, size_t required_count) {
    // The seed is secret, so liars cannot choose slots that these orders miss.
    SplitMix64 random(GetRow(unknown_count_, 0)[1].GetValue());
    for (int restart = 0; restart < kRestartCount; ++restart) {
      for (size_t row = trusted_count_; row + 1 < row_count_; ++row) {
        const size_t other_row = row + random.DrawBelow(row_count_ - row);
        if (other_row == row) continue;
        FieldElement* entries = GetRow(unknown_count, row);
        std::swap_ranges(entries, entries + unknown_count + 1, GetRow(unknown_count, other_row));
        std::swap(row_roles_[row], row_roles_[other_row]);
      }
      remaining_step_count_ = kStepsPerRestart;
      const RoleMask roles = SearchRows(unknown_count, trusted_count_, required_count);
      if (roles != 0) return roles;
    }
    return 0;
  }

  // Returns [value, coefficient of each unknown] of `row` when `unknown_count` unknowns are left.
  FieldElement* GetRow(size_t unknown_count, size_t row) {
    return &entries_[(unknown_count * row_count_ + row) * (unknown_count_ + 1)];
  }

  // Writes the rows after `pivot_row` with one unknown fewer. Cross-multiplying avoids division.
  bool EliminateUnknown(size_t unknown_count, size_t pivot_row) {
    const FieldElement* pivot = GetRow(unknown_count, pivot_row);
    size_t column = unknown_count;
    while (column > 0 && pivot[column].IsZero()) --column;
    if (column == 0) return false;
    for (size_t row = pivot_row + 1; row < row_count_; ++row) {
      const FieldElement* source = GetRow(unknown_count, row);
      FieldElement* target = GetRow(unknown_count - 1, row);
      for (size_t i = 0; i <= unknown_count; ++i) {
        if (i != column) *target++ = source[i] * pivot[column] - pivot[i] * source[column];
      }
    }
    return true;
  }

  // Returns the roles of at least `required_count` rows from `first_row` on that have a common
  // solution, or 0. Requires required_count > unknown_count.
  RoleMask SearchRows(size_t unknown_count, size_t first_row, size_t required_count) {
    if (unknown_count == 0) {
      RoleMask roles = 0;
      for (size_t row = first_row; row < row_count_; ++row) {
        if (GetRow(0, row)[0].IsZero()) roles |= row_roles_[row];
      }
      return CountSlots(roles) >= required_count ? roles : 0;
    }
    for (size_t row = first_row; row + required_count <= row_count_; ++row) {
      if (remaining_step_count_ == 0) return 0;
      --remaining_step_count_;
      if (!EliminateUnknown(unknown_count, row)) continue;
      const RoleMask roles = SearchRows(unknown_count - 1, row + 1, required_count - 1);
      if (roles != 0) return roles | row_roles_[row];
    }
    return 0;
  }

  size_t unknown_count_;
  size_t trusted_count_;
  size_t row_count_;
  std::vector<FieldElement> entries_;  // [unknowns left][row][value and coefficients]
  std::array<RoleMask, 2 * kMaxDeviceCount> row_roles_{};
  uint64_t remaining_step_count_ = UINT64_MAX;
};

}  // namespace

RoleMask LocateCorrectRoles(const Code& code, RoleMask roles,
                            const std::array<FieldElement, kMaxDeviceCount>& fingerprints,
                            std::span<const FingerprintEquation> equations,
                            uint32_t required_count) {
  CODEDLM_CHECK(!equations.empty() && equations.size() <= code.GetDataShardCount());
  CODEDLM_CHECK(required_count >= code.GetDataShardCount());
  return Search(code, roles, fingerprints, equations)
      .FindCorrectRoles(required_count, code.GetMaxFaultyCount());
}

}  // namespace codedlm::coding
