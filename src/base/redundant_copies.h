#pragma once

#include "base/status.h"

namespace codedlm {

// Two more copies of a small value that is held for long, which repair it by majority vote.
template <typename T>
class RedundantCopies {
 public:
  explicit RedundantCopies(const T& value) : first_(value), second_(value) {}

  // Applies `change(T&)` to `value` and to each copy.
  template <typename Change>
  void ApplyChange(T& value, Change change) {
    change(value);
    change(first_);
    change(second_);
  }

  // Returns what VerifyAndRepair would make of `value`, and changes nothing.
  const T& SelectMajority(const T& value) const { return first_ == second_ ? first_ : value; }

  // Returns whether `value` and the copies were equal, and makes them so. Aborts if no two agree.
  bool VerifyAndRepair(T& value) {
    if (value == first_) {
      if (second_ == first_) return true;
      second_ = first_;
    } else if (value == second_) {
      first_ = second_;
    } else {
      CODEDLM_CHECK(first_ == second_);
      value = first_;
    }
    return false;
  }

 private:
  T first_;
  T second_;
};

}  // namespace codedlm
