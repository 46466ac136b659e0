#include "model/grammar/number_rule.h"

#include <array>
#include <map>

namespace codedlm::model::grammar {
namespace {

constexpr size_t kMaxIntegerDigitCount = 19;
constexpr size_t kMaxDecimalDigitCount = 15;

struct MagnitudeBound {
  explicit MagnitudeBound(const NumberBound& bound)
      : digits(bound.magnitude),
        integer_digit_count(std::min(digits.find('.'), digits.size())),
        is_exclusive(bound.is_exclusive) {
    std::erase(digits, '.');
  }

  std::string digits;
  size_t integer_digit_count;
  bool is_exclusive;
};

// What the digits so far determine.
struct DigitState {
  enum class Part { kInteger, kLeadingZero, kPoint, kFraction };

  Part part = Part::kInteger;
  size_t digit_count = 0;
  // The sign of the difference from the digits of the lower and of the upper bound.
  std::array<int, 2> orders{};
  // NOLINTNEXTLINE(modernize-use-nullptr): a false positive of clang-tidy 14.
  auto operator<=>(const DigitState&) const = default;
};

int GetSign(ptrdiff_t difference) { return difference < 0 ? -1 : static_cast<int>(difference > 0); }

// Adds the unsigned numbers between two bounds, of which the upper one is optional.
class MagnitudeWriter {
 public:
  MagnitudeWriter(Network& network, bool is_integer, const NumberBound& lower,
                  const std::optional<NumberBound>& upper, NodeId end)
      : network_(network), is_integer_(is_integer), end_(end) {
    bounds_.emplace_back(lower);
    if (upper) bounds_.emplace_back(*upper);
  }

  NodeId GetNode(const DigitState& state) {
    if (const auto entry = nodes_.find(state); entry != nodes_.end()) return entry->second;
    const NodeId node = nodes_[state] = network_.AddNode();
    const bool is_in_integer = state.part <= DigitState::Part::kLeadingZero;
    if (state.part != DigitState::Part::kLeadingZero &&
        state.digit_count < (is_in_integer ? kMaxIntegerDigitCount : kMaxDecimalDigitCount)) {
      for (char digit = '0'; digit <= '9'; ++digit) {
        network_.AddByteEdge(node, digit, digit, GetNode(AppendDigit(state, digit)));
      }
    }
    if (state.digit_count == 0 || state.part == DigitState::Part::kPoint) return node;
    const DigitState ended_state = is_in_integer ? EndInteger(state) : state;
    if (is_in_integer && !is_integer_) network_.AddByteEdge(node, '.', '.', GetNode(ended_state));
    if (IsWithinBounds(ended_state)) network_.AddEmptyEdge(node, end_);
    return node;
  }

 private:
  DigitState AppendDigit(DigitState state, char digit) const {
    for (size_t index = 0; index < bounds_.size(); ++index) {
      const std::string& digits = bounds_[index].digits;
      if (state.orders[index] != 0) continue;
      state.orders[index] =
          GetSign(digit - (state.digit_count < digits.size() ? digits[state.digit_count] : '0'));
    }
    if (state.digit_count++ == 0 && digit == '0') state.part = DigitState::Part::kLeadingZero;
    if (state.part == DigitState::Part::kPoint) state.part = DigitState::Part::kFraction;
    return state;
  }

  DigitState EndInteger(DigitState state) const {
    for (size_t index = 0; index < bounds_.size(); ++index) {
      const size_t bound_count = bounds_[index].integer_digit_count;
      if (state.digit_count != bound_count)
        state.orders[index] = state.digit_count < bound_count ? -1 : 1;
    }
    state.part = DigitState::Part::kPoint;
    return state;
  }

  bool IsWithinBounds(const DigitState& state) const {
    for (size_t index = 0; index < bounds_.size(); ++index) {
      const MagnitudeBound& bound = bounds_[index];
      int order = state.orders[index];
      if (order == 0 && bound.digits.find_first_not_of('0', state.digit_count) != std::string::npos)
        order = -1;
      if (order == (index == 0 ? -1 : 1) || (order == 0 && bound.is_exclusive)) return false;
    }
    return true;
  }

  Network& network_;
  bool is_integer_;
  NodeId end_;
  std::vector<MagnitudeBound> bounds_;
  std::map<DigitState, NodeId> nodes_;
};

NodeId AddOptionalExponent(Network& network) {
  const NodeId start = network.AddNode();
  const NodeId after_letter = network.AppendText(start, "e");
  const NodeId after_sign = network.AppendText(after_letter, "-");
  const NodeId after_digit = network.AddNode();
  network.AddByteEdge(start, 'E', 'E', after_letter);
  network.AddByteEdge(after_letter, '+', '+', after_sign);
  network.AddEmptyEdge(after_letter, after_sign);
  network.AddByteEdge(after_sign, '0', '9', after_digit);
  network.AddByteEdge(after_digit, '0', '9', kReturnNode);
  network.AddEmptyEdge(after_digit, kReturnNode);
  network.AddEmptyEdge(start, kReturnNode);
  return start;
}

}  // namespace

NodeId AddNumberRule(Network& network, const NumberLimits& limits) {
  const auto& [is_integer, minimum, maximum] = limits;
  const NodeId rule = network.AddNode();
  const NodeId end = is_integer || minimum || maximum ? kReturnNode : AddOptionalExponent(network);
  if (!maximum || maximum->value >= 0) {
    const NumberBound lower =
        minimum && minimum->value >= 0 ? *minimum : NumberBound{0, "0", false};
    network.AddEmptyEdge(rule,
                         MagnitudeWriter(network, is_integer, lower, maximum, end).GetNode({}));
  }
  if (!minimum || minimum->value < 0) {
    const NumberBound lower = maximum && maximum->value < 0 ? *maximum : NumberBound{0, "0", true};
    network.AddByteEdge(rule, '-', '-',
                        MagnitudeWriter(network, is_integer, lower, minimum, end).GetNode({}));
  }
  return rule;
}

}  // namespace codedlm::model::grammar
