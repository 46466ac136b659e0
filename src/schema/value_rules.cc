#include "schema/value_rules.h"

#include <algorithm>

namespace codedlm::schema {
namespace {

constexpr size_t kFlagCount = 64;
constexpr int64_t kMaxPaddingSize = 400;

NodeId AppendOptionalText(Network& network, NodeId source, std::string_view text) {
  const NodeId target = network.AppendText(source, text);
  network.AddEmptyEdge(source, target);
  return target;
}

// Adds one or more digits from '0' to `last_digit`.
NodeId AppendDigits(Network& network, NodeId source, char last_digit) {
  const NodeId target = network.AddNode();
  for (const NodeId node : {source, target}) network.AddByteEdge(node, '0', last_digit, target);
  return target;
}

NodeId AppendOptionalDigits(Network& network, NodeId source, std::string_view prefix,
                            char last_digit) {
  const NodeId target = network.AppendEdge(source, {});
  network.AddEmptyEdge(AppendDigits(network, network.AppendText(source, prefix), last_digit),
                       target);
  return target;
}

NodeId AppendExponentLetter(Network& network, NodeId source) {
  const NodeId target = network.AppendText(source, "e");
  network.AddByteEdge(source, 'E', 'E', target);
  return target;
}

// Adds `digits` with a decimal point after the first `integer_size`, and any trailing zeros.
NodeId AppendDecimal(Network& network, NodeId source, std::string digits, size_t integer_size) {
  const bool has_fraction = integer_size < digits.size();
  if (has_fraction) digits.insert(integer_size, ".");
  return AppendOptionalDigits(network, network.AppendText(source, digits), has_fraction ? "" : ".",
                              '0');
}

// Marks the nodes from `first_node` on, which were added after the first digit of a number.
void MarkNumberNodes(Network& network, NodeId first_node) {
  for (NodeId node = first_node; node < network.GetNodes().size(); ++node)
    network.SetValueKind(node, ValueKind::kNumber);
}

void AddUnsignedSpellings(Network& network, NodeId start, const Decimal& number,
                          bool is_literal_integer) {
  const std::string digits = number.sign == 0 ? "0" : number.digits;
  const int64_t power = std::ssize(digits) + number.exponent - 1;  // Of the first digit.
  if (power >= -kMaxPaddingSize && number.exponent <= kMaxPaddingSize) {
    const std::string padded_digits = std::string(std::max<int64_t>(-power, 0), '0') + digits +
                                      std::string(std::max<int64_t>(number.exponent, 0), '0');
    if (is_literal_integer) return network.AddLastText(start, padded_digits);
    network.AddEmptyEdge(
        AppendDecimal(network, start, padded_digits, std::max<int64_t>(power, 0) + 1), kReturnNode);
  }
  if (power == 0) return;
  const NodeId after_letter =
      AppendExponentLetter(network, AppendDecimal(network, start, digits, 1));
  const NodeId after_sign = power < 0 ? network.AppendText(after_letter, "-")
                                      : AppendOptionalText(network, after_letter, "+");
  network.AddLastText(AppendOptionalText(network, after_sign, "0"),
                      std::to_string(std::abs(power)));
}

}  // namespace

void AddAnyNumber(Network& network, NodeId rule) {
  const NodeId after_sign = AppendOptionalText(network, rule, "-");
  const NodeId after_integer = network.AppendText(after_sign, "0");
  const NodeId after_first_digit = network.AddNode();
  network.AddByteEdge(after_sign, '1', '9', after_first_digit);
  network.AddEmptyEdge(AppendOptionalDigits(network, after_first_digit, "", '9'), after_integer);
  const NodeId after_fraction = AppendOptionalDigits(network, after_integer, ".", '9');
  network.AddEmptyEdge(after_fraction, kReturnNode);
  const NodeId after_letter = AppendExponentLetter(network, after_fraction);
  const NodeId before_exponent = AppendOptionalText(network, after_letter, "-");
  network.AddByteEdge(after_letter, '+', '+', before_exponent);
  network.AddEmptyEdge(AppendDigits(network, before_exponent, '9'), kReturnNode);
  MarkNumberNodes(network, after_integer);
}

void AddNumberSpellings(Network& network, NodeId rule, const Decimal& number,
                        bool is_literal_integer) {
  const NodeId start = number.sign == 0 ? AppendOptionalText(network, rule, "-")
                                        : network.AppendText(rule, number.sign < 0 ? "-" : "");
  const NodeId first_node = network.GetNodes().size();
  AddUnsignedSpellings(network, start, number, is_literal_integer);
  MarkNumberNodes(network, first_node);
}

void AddObject(Network& network, TextRules& text_rules, NodeId rule, ObjectShape shape) {
  using enum Edge::Kind;
  std::stable_partition(shape.properties.begin(), shape.properties.end(),
                        [](const ObjectShape::Property& property) { return property.is_required; });
  const NodeId before_name = network.AddNode();
  const NodeId after_quote = network.AppendText(before_name, "\"");
  const NodeId after_missing_quote = network.AddNode();
  const NodeId after_value = network.AddNode();
  const NodeId after_comma = network.AppendText(after_value, ",");
  const NodeId before_next_name = network.AddNode();  // Reached only if some name is left.
  network.AddEmptyEdge(network.AppendWhitespace(before_next_name), before_name);
  const auto add_value = [&](NodeId name_end, uint8_t priority, NodeId value_rule) {
    const NodeId after_name = network.AddNode({.object_rule = before_name, .priority = priority});
    network.AddEmptyEdge(name_end, after_name);
    network.AddEdge(network.AppendWhitespace(network.AppendText(after_name, ":")),
                    {.kind = kCall, .target = after_value, .argument = value_rule});
  };
  for (const auto& [name_rule, value_rule, priority] : shape.name_classes) {
    const NodeId name_start = network.AppendEdge(before_name, {});
    const NodeId name_end = network.AddNode({.is_after_name = true});
    network.AddEdge(name_start, {.kind = kCall, .target = name_end, .argument = name_rule});
    add_value(name_end, priority, value_rule);
    network.AddEdge(after_comma, {.target = before_next_name, .argument = name_start});
  }
  uint64_t required_flags = 0;
  bool has_optional_members = !shape.name_classes.empty();
  for (size_t index = 0; index < shape.properties.size(); ++index) {
    const ObjectShape::Property& property = shape.properties[index];
    const uint64_t flag = index < kFlagCount ? uint64_t{1} << index : 0;
    const NodeId name_start =
        network.AppendEdge(after_quote, {.kind = flag != 0 ? kSetFlag : kIfAllSet, .flags = flag});
    add_value(text_rules.AppendStringContent(name_start, property.name), UINT8_MAX,
              property.value_rule);
    network.AddEdge(after_comma, {.kind = flag != 0 ? kIfClear : kIfAllSet,
                                  .target = before_next_name,
                                  .argument = name_start,
                                  .flags = flag});
    has_optional_members |= !property.is_required;
    if (!property.is_required) continue;
    required_flags |= flag;
    network.AddEdge(after_missing_quote, {.kind = kSetFlag, .target = name_start, .flags = flag});
    rule = network.AppendEdge(rule, {.argument = name_start});
  }
  const NodeId after_brace = network.AppendWhitespace(network.AppendText(rule, "{"));
  network.AddEmptyEdge(after_brace, before_name);
  if (shape.may_be_empty && required_flags == 0) network.AddLastText(after_brace, "}");
  network.AddLastText(
      network.AppendWhitespace(network.AppendEdge(after_value, {.flags = required_flags})), "}");
  if (required_flags == 0 || !has_optional_members) return;
  const NodeId incomplete =
      network.AppendEdge(after_value, {.kind = kIfClear, .flags = required_flags});
  const NodeId after_whitespace = network.AppendRequiredWhitespace(incomplete);
  for (const NodeId node : {incomplete, after_whitespace})
    network.AddByteEdge(node, '}', '}', kEarlyEndNode);
  network.AddByteEdge(network.AppendWhitespace(network.AppendText(after_whitespace, ",")), '"', '"',
                      after_missing_quote);
}

}  // namespace codedlm::schema
