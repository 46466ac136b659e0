#pragma once

#include <compare>
#include <optional>
#include <string>

#include "model/grammar/network.h"

namespace codedlm::model::grammar {

struct NumberBound {
  long double value = 0;  // Holds any 64-bit integer or double exactly.
  std::string magnitude;  // In decimal digits, without an exponent.
  bool is_exclusive = false;
  // NOLINTNEXTLINE(modernize-use-nullptr): a false positive of clang-tidy 14.
  auto operator<=>(const NumberBound&) const = default;
};

struct NumberLimits {
  bool is_integer = false;
  std::optional<NumberBound> minimum;
  std::optional<NumberBound> maximum;
  // NOLINTNEXTLINE(modernize-use-nullptr): a false positive of clang-tidy 14.
  auto operator<=>(const NumberLimits&) const = default;
};

// Adds a rule for the JSON numbers within `limits`, and returns its first node. A number has up to
// 19 digits, or up to 15 if it has a fraction, so that a double holds it without crossing a bound.
// Only a number without bounds may have an exponent.
NodeId AddNumberRule(Network& network, const NumberLimits& limits);

}  // namespace codedlm::model::grammar
