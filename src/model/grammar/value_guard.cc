#include "model/grammar/value_guard.h"

#include <algorithm>
#include <optional>
#include <utility>

namespace codedlm::model::grammar {
namespace {

constexpr std::string_view kNumberBytes = "0123456789+-.eE";
constexpr std::string_view kDigitBytes = "0123456789";
// Each changes the meaning of the digits that follow it.
constexpr std::string_view kNumberPrefixBytes = "-.<>";

bool IsDigitByte(char byte) { return byte >= '0' && byte <= '9'; }

// Byte 0 stands for a token without text.
bool IsValueEndByte(char byte) {
  return byte == '}' || byte == ']' || byte == '\n' || byte == '\r' || byte == '\0';
}

bool IsStringKind(ValueKind kind) { return kind >= ValueKind::kFixedString; }

// Returns the strictest kind among the values that the items of `state` are reading.
ValueKind FindValueKind(const StateTable& table, StateId state) {
  const auto find_caller = [&](const Item& item) {
    return item.callers == kDeadState ? Item{} : table.GetItems(item.callers).front();
  };
  ValueKind strictest_kind = ValueKind::kNone;
  for (Item item : table.GetItems(state)) {
    // The rule of one character is called by the node of its string.
    if (IsStringKind(table.GetNode(find_caller(item).node).value_kind)) item = find_caller(item);
    if (table.GetNode(find_caller(item).node).is_after_name) continue;
    strictest_kind = std::max(strictest_kind, table.GetNode(item.node).value_kind);
  }
  return strictest_kind;
}

Status MakeValueError(std::string_view problem) {
  return MakeError(StatusCode::kInvalidArgument, "the answer is not valid for its schema: {}",
                   problem);
}

// Returns the suffix after `byte`, or nullopt if `byte` continues the value that `suffix` follows.
std::optional<ValueSuffix> AdvanceSuffix(ValueSuffix suffix, char byte) {
  using enum ValueSuffix;
  if (suffix == kNone) return kNone;
  if (suffix == kNumberComma) return IsDigitByte(byte) ? std::nullopt : std::optional(kNone);
  if (byte == ' ' || byte == '\t') return suffix;
  if (suffix == kNumber && byte == ',') return kNumberComma;
  // A model that meant the number as a string ends it with a quote.
  if (IsValueEndByte(byte) || byte == ',' || (suffix == kNumber && byte == '"')) return kNone;
  return std::nullopt;
}

// Returns the suffix after the refused `bytes`, or fails if they continue the value.
Result<ValueSuffix> SkipRefusedBytes(ValueSuffix suffix, std::string_view bytes) {
  for (const char byte : bytes) {
    const std::optional<ValueSuffix> next_suffix = AdvanceSuffix(suffix, byte);
    if (!next_suffix) {
      return MakeValueError(fmt::format(
          "the model continued {} with {}, which JSON or the schema does not allow",
          suffix == ValueSuffix::kString ? "a string after an unescaped quote" : "a number",
          byte > ' ' && byte <= '~' ? fmt::format("'{}'", byte) : "a character"));
    }
    suffix = *next_suffix;
  }
  return suffix;
}

bool IsNumberPrefixByte(char byte) {
  return kNumberPrefixBytes.find(byte) != std::string_view::npos;
}

std::string RemoveWhitespace(std::string_view bytes) {
  std::string text(bytes);
  std::erase_if(text, [](char byte) { return byte == ' ' || byte == '\t' || byte == '\n'; });
  return text;
}

// Returns whether a digit or a minus sign at `state` starts or continues a value that is not the
// only one of its schema.
bool HasNumberChoice(StateTable& table, StateId state) {
  return std::ranges::any_of(kDigitBytes, [&](char digit) {
    const auto is_choice = [&](StateId next_state) {
      const ValueKind kind = FindValueKind(table, next_state);
      if (kind != ValueKind::kNumber) return kind > ValueKind::kFixedString;
      return std::ranges::any_of(table.GetItems(next_state), [&](const Item& item) {
        const Node& node = table.GetNode(item.node);
        return node.value_kind == ValueKind::kNumber && !node.is_fixed_number;
      });
    };
    return is_choice(table.GetNextState(state, digit)) ||
           is_choice(table.GetNextState(table.GetNextState(state, '-'), digit));
  });
}

Status MakeValueStartError(char byte) {
  return MakeValueError(fmt::format(
      "the model began a value with '{}', which JSON or the schema does not allow", byte));
}

// Restricts `rule` if the refused byte at `offset` starts a number where the schema has a string,
// or a string where it has a number. The replacement adds or drops the quote, and keeps the sign.
void KeepNumberStart(StateTable& table, StateId state, std::string_view bytes, size_t offset,
                     ReplacementRule& rule) {
  const char byte = bytes[offset];
  const std::string accepted_bytes = RemoveWhitespace(bytes.substr(0, offset));
  if (IsDigitByte(byte) || IsNumberPrefixByte(byte)) {
    if (!HasNumberChoice(table, table.GetNextState(state, '"'))) return;
    rule.value_start = accepted_bytes + '"';
    if (!IsDigitByte(byte)) rule.value_start += byte;
  } else if (byte == '"' && HasNumberChoice(table, state)) {
    if (offset + 1 == bytes.size()) {
      rule.needs_lookahead = true;
    } else if (IsDigitByte(bytes[offset + 1]) || IsNumberPrefixByte(bytes[offset + 1])) {
      rule.value_start = accepted_bytes + bytes[offset + 1];
    }
  }
}

// Fails if another byte in place of the refused `byte` would change a value of `kind`.
Status CheckRefusedByte(StateTable& table, const TextPosition& position, ValueKind kind,
                        char byte) {
  if (kind == ValueKind::kFixedString || kind == ValueKind::kNumber) return {};
  if (IsStringKind(kind) && byte == '"') return MakeValueEndError();
  const auto is_accepted = [&](char next_byte) {
    return table.GetNextState(position.state, next_byte) != kDeadState;
  };
  const bool is_string_empty = position.last_byte == '"' && position.previous_byte != '\\';
  if (kind == ValueKind::kNone || is_string_empty) {
    const bool starts_number = IsDigitByte(byte) || IsNumberPrefixByte(byte);
    if (starts_number && HasNumberChoice(table, position.state)) return MakeValueStartError(byte);
    return {};
  }
  if (kind == ValueKind::kString) {
    return MakeValueError(
        "the model continued a string with a character that its 'maxLength', 'pattern' or "
        "'format', or JSON, does not allow");
  }
  // After a complete string, the model may leave out the closing quote.
  const bool is_cut = is_accepted('"') && !IsValueEndByte(byte);
  const bool changes_number =
      IsDigitByte(byte) || (position.has_digit_after_quote && !is_accepted('"'));
  if (!is_cut && !changes_number) return {};
  return MakeValueError(
      "the model continued a complete string of an 'enum', or one with a number, with a character "
      "that the 'enum' does not allow");
}

}  // namespace

void TextPosition::AppendBytes(StateTable& table, std::string_view bytes, StateId next_state) {
  // Most tokens cannot end in a suffix, and need no states between their bytes.
  const size_t last_offset = bytes.find_last_not_of(" \t,");
  const bool may_have_suffix = last_offset == std::string_view::npos ||
                               IsDigitByte(bytes[last_offset]) || bytes[last_offset] == '"';
  if (bytes.empty() || !may_have_suffix) suffix = ValueSuffix::kNone;
  for (size_t offset = 0; offset < bytes.size(); ++offset) {
    const char byte = bytes[offset];
    has_digit_after_quote = byte != '"' && (has_digit_after_quote || IsDigitByte(byte));
    previous_byte = std::exchange(last_byte, byte);
    if (!may_have_suffix) continue;
    const ValueKind previous_kind = FindValueKind(table, state);
    state = offset + 1 == bytes.size() ? next_state : table.GetNextState(state, byte);
    const ValueKind kind = FindValueKind(table, state);
    if (kind == ValueKind::kNumber) {
      suffix = ValueSuffix::kNumber;
    } else if (previous_kind == ValueKind::kString && !IsStringKind(kind)) {
      suffix = ValueSuffix::kString;
    } else {
      suffix = AdvanceSuffix(suffix, byte).value_or(ValueSuffix::kNone);
    }
  }
  if (bytes.empty()) previous_byte = std::exchange(last_byte, '\0');
  state = next_state;
}

bool ReplacementRule::AllowsBytes(std::string_view bytes) const {
  if (!bytes.starts_with(prefix)) return false;
  if (!value_start.empty()) return RemoveWhitespace(bytes) == value_start;
  // The prefix alone would leave a number open.
  if (bytes.size() == prefix.size()) return prefix.empty() || next_bytes.empty();
  // After a space from the mask, the model's next token would count as a part of the value.
  if (follows_value && bytes.substr(prefix.size()) == " ") return false;
  return next_bytes.find(bytes[prefix.size()]) == std::string_view::npos;
}

Result<ReplacementRule> FindReplacementRule(StateTable& table, TextPosition position,
                                            std::string_view bytes, bool is_end_token) {
  ValueKind kind = FindValueKind(table, position.state);
  // The model's end of the answer is also the end of its string. JSON has no byte 0, which stands
  // for any other token without text.
  if (bytes.empty()) bytes = {is_end_token && IsStringKind(kind) ? "\"" : "", 1};
  ReplacementRule rule;
  for (size_t offset = 0; offset < bytes.size(); ++offset) {
    const char byte = bytes[offset];
    if (kind == ValueKind::kNumber) rule = {std::string(bytes.substr(0, offset)), kNumberBytes};
    const StateId next_state = table.GetNextState(position.state, byte);
    if (std::ranges::all_of(table.GetItems(next_state),
                            [](const Item& item) { return item.node == kEarlyEndNode; })) {
      CODEDLM_ASSIGN_OR_RETURN(const ValueSuffix suffix,
                               SkipRefusedBytes(position.suffix, bytes.substr(offset)));
      CODEDLM_RETURN_IF_ERROR(CheckRefusedByte(table, position, kind, byte));
      rule.follows_value =
          position.suffix == ValueSuffix::kNumber || position.suffix == ValueSuffix::kString;
      rule.needs_lookahead = suffix != ValueSuffix::kNone;
      if (kind == ValueKind::kNone) KeepNumberStart(table, position.state, bytes, offset, rule);
      // The string that the model began must not become an empty one.
      if (kind == ValueKind::kString && offset == 0) rule.next_bytes = "\"";
      break;
    }
    position.AppendBytes(table, bytes.substr(offset, 1), next_state);
    if (IsStringKind(std::exchange(kind, FindValueKind(table, next_state))) && !IsStringKind(kind))
      rule = {std::string(bytes.substr(0, offset + 1))};
  }
  return rule;
}

Status CheckLookaheadBytes(std::string_view bytes, std::string_view next_bytes) {
  if (bytes.ends_with('"')) {
    if (next_bytes.empty() || !IsNumberPrefixByte(next_bytes.front())) return {};
    return MakeValueStartError(next_bytes.front());
  }
  const bool has_comma = bytes.ends_with(',');
  // After a space, a string and a number end at the same bytes, other than a quote.
  const Result<ValueSuffix> suffix =
      SkipRefusedBytes(has_comma ? ValueSuffix::kNumberComma : ValueSuffix::kString, next_bytes);
  if (has_comma) return suffix.GetStatus();
  if (suffix.IsOk() && (*suffix == ValueSuffix::kNone || next_bytes.empty())) return {};
  return MakeValueError(
      "the model continued a number or a string after a space, which JSON does not allow");
}

Status MakeValueEndError() {
  return MakeValueError(
      "the model ended a number or a string that is incomplete for JSON or for its 'minLength', "
      "'pattern', 'format' or 'enum', or no token keeps that value");
}

}  // namespace codedlm::model::grammar
