#include "model/grammar/value_guard.h"

#include <algorithm>
#include <utility>

namespace codedlm::model::grammar {
namespace {

constexpr std::string_view kNumberBytes = "0123456789+-.eE";

bool IsDigitByte(char byte) { return byte >= '0' && byte <= '9'; }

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

// Fails if another byte in place of the refused `byte` would change a value of `kind`.
Status CheckRefusedByte(const TextPosition& position, ValueKind kind, char byte) {
  if (kind == ValueKind::kFixedString) return {};
  const bool continues_number =
      kind == ValueKind::kNumber ? kNumberBytes.find(byte) != std::string_view::npos
      : kind == ValueKind::kNone ? position.is_after_number && IsDigitByte(byte)
                                 : IsDigitByte(position.last_byte) && IsDigitByte(byte);
  if (continues_number) {
    return MakeValueError(fmt::format(
        "the model continued a number with '{}', which JSON or the schema does not allow", byte));
  }
  if (IsStringKind(kind) && byte == '"') return MakeValueEndError();
  const bool is_string_empty = position.last_byte == '"' && position.previous_byte != '\\';
  if (kind != ValueKind::kString || is_string_empty) return {};
  return MakeValueError(
      "the model continued a string with a character that its 'maxLength', 'pattern' or 'format', "
      "or JSON, does not allow");
}

}  // namespace

void TextPosition::AppendBytes(const StateTable& table, std::string_view bytes,
                               StateId next_state) {
  is_after_number =
      (bytes == "," || bytes == " ") && FindValueKind(table, state) == ValueKind::kNumber;
  previous_byte = bytes.size() > 1 ? bytes[bytes.size() - 2] : last_byte;
  last_byte = bytes.empty() ? '\0' : bytes.back();
  state = next_state;
}

bool ReplacementRule::AllowsBytes(std::string_view bytes) const {
  if (!bytes.starts_with(prefix)) return false;
  // The prefix alone would leave a number open.
  if (bytes.size() == prefix.size()) return prefix.empty() || next_bytes.empty();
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
      CODEDLM_RETURN_IF_ERROR(CheckRefusedByte(position, kind, byte));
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

Status MakeValueEndError() {
  return MakeValueError(
      "the model ended a number or a string that is incomplete for JSON or for its 'minLength', "
      "'pattern', 'format' or 'enum', or no token ends it there");
}

}  // namespace codedlm::model::grammar
