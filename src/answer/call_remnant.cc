#include "answer/call_remnant.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <boost/algorithm/string/predicate.hpp>
#include <boost/algorithm/string/replace.hpp>

#include "answer/tool_call_scanner.h"
#include "schema/schema_checker.h"
#include "text/split_pattern.h"
#include "text/text_search.h"

namespace codedlm::answer {
namespace {

// In these patterns, NAME is an offered function, @ is one of its parameters, ~ is white space
// and Q is an optional quote.
constexpr auto kForeignCallPatterns = std::to_array<std::string_view>({
    // rain{"z": 1}, rain[ARGS] and [TOOL_CALLS]rain
    R"(NAMEQ~(?:```[a-z]{0,16}~)?(?:\{~["'}]|\[ARGS\]|\[CALL_ID\])|\[TOOL_CALLS\]~NAME)",
    // {"rain": {"z": 1}}
    R"(\{~["']NAME["']~:~\{)",
    // rain(z=1) as a statement or in a list, but not the signature rain(z)
    R"((?:\A|\n|\[|>|print\()~`?(?:(?:default_api|functions|tools)\.)?NAME\(~)"
    R"((?:[A-Za-z0-9_]{1,64}~=|["'{0-9-]|\)`?(?:[\]\n,)<]|\z)))",
    // rain --z 1 and rain z=1 as a command
    R"((?:\A|\n)~`?(?:[$/] ?)?NAME:? {1,8}(?:--@[ =]|@ ?=))",
    // <function=rain>, <invoke name="rain">, <name>rain</name> and <rain z="1">
    R"(<[a-z_:]{1,32}(?:=| name=)QNAME|<[a-z_]{0,16}(?:name|call)>~NAME|<NAME[ />])",
    // "tool": "rain", "input": ... in JSON, YAML or the lines of ReAct
    R"((?i:name|function|tool|action)Q~[:=]~QNAMEQ,?~Q(?i:[a-z_ ]{0,16}(?:arg|param|input)[a-z]{0,8})Q~[:=]~(?:["'{]|[a-z_]{1,64}:))",
});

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

// Returns a pattern for a line with only the function's name and at most one value for each of its
// parameters, such as `rain north` or `rain("New York", 3)`. A name of one word may also start a
// line of prose or of a shell script, so it counts only in the answer's last line. A quantity, as
// in `rain 12 mm`, reports a result.
std::string FormatPositionalPattern(const AnswerFormat::Function& function,
                                    const std::set<std::string>& parameters) {
  constexpr size_t kMaxValueCount = 8;
  constexpr std::string_view kValue =
      R"((?:"[^"\n]{0,200}+"|'[^'\n]{0,200}+'|(?:\p{Lu}\p{L}{0,32}+ (?=\p{Lu})){0,3}+)"
      R"((?!@\b)(?:[\p{L}\p{N}/]|-\p{N})[^\s,()`*]{0,200}+(?<![.:;!?])))";
  if (parameters.empty()) return "(?!)";
  const std::string values = fmt::format("(?&value)(?:(?:, ?| )(?&value)){{0,{}}}",
                                         std::min(parameters.size(), kMaxValueCount) - 1);
  const bool is_compound = function.name.find_first_of("_-") != std::string::npos;
  return fmt::format(R"((?(DEFINE)(?<value>{0}))(?:\A|\n)[ \t]{{0,8}}+`?(?:[$/] ?)?)"
                     R"(NAME(?: (?!-?\p{{N}}[\p{{N}}.,]{{0,32}}+ ?[%°\p{{L}}]){1}|\({1}\))`?{2})",
                     kValue, values, is_compound ? R"( {0,8}+(?:\r?\n|\z))" : R"(~\z)");
}

// Returns a pattern for those of `parameters` that `text` has.
std::string FormatParameterPattern(const std::set<std::string>& parameters, std::string_view text) {
  constexpr size_t kMaxPatternSize = 2048;
  std::string pattern = "(?:(?!)";
  for (const std::string& name : parameters) {
    if (pattern.size() < kMaxPatternSize && IsValidFunctionName(name) &&
        text.find(name) != std::string_view::npos) {
      pattern += fmt::format(R"(|\Q{}\E)", name);
    }
  }
  return pattern + ")";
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

Result<std::string> FindForeignCall(const AnswerFormat& format, std::string_view text) {
  // Content that must match a schema cannot be mistaken for a call.
  if (format.functions.empty() || !format.content_schema.empty()) return std::string();
  // The pattern is compiled for each name that the text has, which bounds its size.
  for (const AnswerFormat::Function& function : format.functions) {
    if (text.find(function.name) == std::string_view::npos) continue;
    const std::string name =
        fmt::format(R"((?<![A-Za-z0-9_])\Q{}\E(?![A-Za-z0-9_]))", function.name);
    const std::set<std::string> parameters = schema::ListPropertyNames(function.schema);
    std::string pattern = fmt::format("{}|{}", fmt::join(kForeignCallPatterns, "|"),
                                      FormatPositionalPattern(function, parameters));
    boost::algorithm::replace_all(pattern, "~", R"([ \t\r\n]{0,64}+)");
    boost::algorithm::replace_all(pattern, "Q", R"(["'`]?)");
    boost::algorithm::replace_all(pattern, "NAME", name);
    boost::algorithm::replace_all(pattern, "@", FormatParameterPattern(parameters, text));
    CODEDLM_ASSIGN_OR_RETURN(const text::SplitPattern compiled_pattern,
                             text::SplitPattern::Compile(pattern, /*keeps_gaps=*/false));
    std::vector<std::string> matches;
    CODEDLM_RETURN_IF_ERROR(compiled_pattern.SplitText(text, matches));
    if (!matches.empty()) return matches.front();
  }
  return std::string();
}

bool IsHiddenCallTag(const AnswerFormat& format, std::string_view name) {
  constexpr std::array<std::string_view, 4> kWords = {"call", "args", "function", "python_tag"};
  const auto has_word = [&](std::string_view word) {
    return boost::algorithm::icontains(name, word);
  };
  return !format.functions.empty() && std::ranges::any_of(kWords, has_word) &&
         std::ranges::count(ListToolCallTags(format.tool_call_format), name) == 0;
}

}  // namespace codedlm::answer
