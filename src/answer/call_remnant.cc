#include "answer/call_remnant.h"

#include <algorithm>

#include "answer/tool_call_scanner.h"
#include "text/text_search.h"

namespace codedlm::answer {
namespace {

// Removes `literals` from the start of `text` if it has them all, apart from white space.
bool SkipLiterals(std::string_view& text, std::initializer_list<std::string_view> literals) {
  std::string_view rest = text;
  for (const std::string_view literal : literals) {
    rest.remove_prefix(text::SkipWhitespace(rest, 0));
    if (!rest.starts_with(literal)) return false;
    rest.remove_prefix(literal.size());
  }
  text = rest;
  return true;
}

// Removes a word, its quotes of either kind and the white space around them, and returns the word.
std::string_view TakeWord(std::string_view& text) {
  constexpr std::string_view kPadding = " \t\r\n\"'";
  // Bounds the work at each offset of an answer.
  const std::string_view head = text.substr(0, 2 * kMaxFunctionNameSize);
  const size_t begin = std::min(head.find_first_not_of(kPadding), head.size());
  const bool is_quoted = begin > 0 && (head[begin - 1] == '"' || head[begin - 1] == '\'');
  const size_t end =
      std::min(head.find_first_of(is_quoted ? "\"'" : " \t\r\n:,{}(>", begin), head.size());
  text.remove_prefix(std::min(head.find_first_not_of(kPadding, end), head.size()));
  return head.substr(begin, end - begin);
}

// Removes "{NAME:" or ",NAME:" from the start of `text`. Returns NAME, or else an empty string.
std::string_view TakeMemberName(std::string_view& text) {
  if (!text.starts_with('{') && !text.starts_with(',')) return {};
  text.remove_prefix(1);
  const std::string_view name = TakeWord(text);
  return SkipLiterals(text, {":"}) ? name : std::string_view();
}

bool StartsArguments(std::string_view text) {
  const std::string_view name = TakeMemberName(text);
  return name == "arguments" || name == "parameters" || name == "args";
}

bool IsOffered(const AnswerFormat& format, std::string_view name) {
  return std::ranges::count(format.functions, name, &AnswerFormat::Function::name) > 0;
}

// Matches a member that names an offered function beside arguments, in any spelling.
bool StartsOfferedCall(const AnswerFormat& format, std::string_view text, bool follows_arguments) {
  const std::string_view member_name = TakeMemberName(text);
  return (member_name == "name" || member_name == "function") &&
         IsOffered(format, TakeWord(text)) && (follows_arguments || StartsArguments(text));
}

// Matches the further forms that are calls only in the format kLlama.
bool StartsBareCall(const AnswerFormat& format, std::string_view text) {
  if (text.starts_with('<') || text.starts_with('[')) {
    return (SkipLiterals(text, {"<function="}) || SkipLiterals(text, {"["})) &&
           IsOffered(format, TakeWord(text)) && (text.starts_with('>') || text.starts_with('('));
  }
  if (!text.starts_with('{')) return false;
  text.remove_prefix(1);
  SkipLiterals(text, {R"("type")", ":", R"("function")", ","});
  if (!SkipLiterals(text, {R"("name")", ":"})) return false;
  const std::string_view name = TakeWord(text);
  // Only this shape tells the call of an unknown function from an answer in JSON.
  return IsOffered(format, name) ||
         (StartsArguments(text) && format.content_schema.empty() && IsValidFunctionName(name));
}

}  // namespace

std::optional<size_t> FindCallRemnant(const AnswerFormat& format, std::string_view text,
                                      size_t begin, size_t end) {
  if (format.tool_call_format == text::ToolCallFormat::kNone) return std::nullopt;
  const std::string_view tag = GetToolCallTag(format.tool_call_format);
  const bool has_end_tag = format.tool_call_format == text::ToolCallFormat::kTagged;
  std::optional<size_t> arguments_offset;
  for (size_t offset = begin; offset < end; ++offset) {
    const std::string_view rest = text.substr(offset);
    if (tag.empty() ? StartsBareCall(format, rest) : rest.starts_with(tag)) return offset;
    if (has_end_tag && rest.starts_with(text::kToolCallEndTag)) return offset;
    if (StartsOfferedCall(format, rest, arguments_offset.has_value()))
      return arguments_offset.value_or(offset);
    if (StartsArguments(rest)) arguments_offset = offset;
  }
  return std::nullopt;
}

}  // namespace codedlm::answer
