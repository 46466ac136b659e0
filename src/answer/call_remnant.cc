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

// `text` follows an opening brace.
bool StartsCallObject(const AnswerFormat& format, std::string_view text) {
  SkipLiterals(text, {R"("type")", ":", R"("function")", ","});
  if (!SkipLiterals(text, {R"("name")", ":", "\""})) return false;
  const std::string_view name = text.substr(0, text.find('"'));
  text.remove_prefix(name.size());
  const bool has_arguments =
      SkipLiterals(text, {"\"", ","}) &&
      (SkipLiterals(text, {R"("arguments")"}) || SkipLiterals(text, {R"("parameters")"}) ||
       SkipLiterals(text, {R"("args")"}));
  const bool is_bare = format.tool_call_format == text::ToolCallFormat::kLlama;
  if (std::ranges::count(format.functions, name, &AnswerFormat::Function::name) > 0)
    return is_bare || has_arguments;
  // Without tags, only this shape tells the call of an unknown function from an answer in JSON.
  return is_bare && has_arguments && format.content_schema.empty() && IsValidFunctionName(name);
}

}  // namespace

std::optional<size_t> FindCallRemnant(const AnswerFormat& format, std::string_view text,
                                      size_t begin, size_t end) {
  if (format.tool_call_format == text::ToolCallFormat::kNone) return std::nullopt;
  const std::string_view tag = GetToolCallTag(format.tool_call_format);
  const bool has_end_tag = format.tool_call_format == text::ToolCallFormat::kTagged;
  for (size_t offset = begin; offset < end; ++offset) {
    const std::string_view rest = text.substr(offset);
    if ((!tag.empty() && rest.starts_with(tag)) ||
        (has_end_tag && rest.starts_with(text::kToolCallEndTag)) ||
        (rest.starts_with('{') && StartsCallObject(format, rest.substr(1)))) {
      return offset;
    }
  }
  return std::nullopt;
}

}  // namespace codedlm::answer
