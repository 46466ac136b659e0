#include "sampling/answer_grammar.h"

#include <algorithm>
#include <optional>

#include "base/base64.h"
#include "sampling/tool_call_scanner.h"
#include "schema/exact_json.h"

namespace codedlm::sampling {
namespace {

using schema::ExactJson;

constexpr size_t kMaxFormerGrammarDepth = 64;

// Returns the parts of `expression`, or null unless it is a non-empty list of `kind`.
ExactJson* FindParts(ExactJson& expression, const char* kind) {
  const auto parts = expression.find(kind);
  return parts != expression.end() && parts->is_array() && !parts->empty() ? &*parts : nullptr;
}

ExactJson MakeTextExpression(std::string_view text) { return {{"text", text}}; }

// Returns the expression after the reasoning, or after the tokenizer's leading space.
ExactJson& SkipAnswerPrefix(ExactJson& root, text::ReasoningStart reasoning_start) {
  ExactJson* parts = FindParts(root, "sequence");
  if (parts == nullptr) return root;
  if (reasoning_start == text::ReasoningStart::kInPrompt)
    return parts->size() == 3 && (*parts)[1].contains("whitespace") ? parts->back() : root;
  const ExactJson* prefixes = parts->size() == 2 ? FindParts(parts->front(), "choice") : nullptr;
  const auto is_prefix = [&](const ExactJson& prefix) {
    return prefix == MakeTextExpression("") || prefix == MakeTextExpression(" ") ||
           (reasoning_start == text::ReasoningStart::kInAnswer && prefix.contains("sequence"));
  };
  return prefixes != nullptr && std::all_of(prefixes->begin(), prefixes->end(), is_prefix)
             ? parts->back()
             : root;
}

// Returns the name of the function whose call `head` starts. Release 0.2.0 includes the brace.
std::optional<std::string> FindFunctionName(const ExactJson& head, text::ToolCallFormat format) {
  const auto text = head.find("text");
  if (text == head.end() || !text->is_string()) return std::nullopt;
  std::string_view members = text->get_ref<const std::string&>();
  if (members.starts_with('{')) members.remove_prefix(1);
  constexpr std::string_view kNameStart = R"("name": ")";
  if (!members.starts_with(kNameStart)) return std::nullopt;
  const std::string_view tail = members.substr(kNameStart.size());
  std::string name(tail.substr(0, tail.find('"')));
  if (members != FormatCallHead(format, name) + " ") return std::nullopt;
  return name;
}

struct CallSummary {
  bool has_call = false;
  bool has_free_text = false;
};

// Gives the arguments of each call in `expression` the name of its function.
void AddFunctionNames(ExactJson& expression, text::ToolCallFormat format, CallSummary& summary) {
  summary.has_free_text |= expression.contains("without") || expression.contains("until");
  if (expression.contains("repeat")) return AddFunctionNames(expression["repeat"], format, summary);
  ExactJson* parts = FindParts(expression, "sequence");
  if (parts != nullptr && parts->size() == 3 && (*parts)[1].contains("json")) {
    if (const std::optional<std::string> name = FindFunctionName(parts->front(), format)) {
      (*parts)[1]["name"] = *name;
      summary.has_call = true;
    }
  }
  if (parts == nullptr) parts = FindParts(expression, "choice");
  if (parts == nullptr) return;
  for (ExactJson& part : *parts) AddFunctionNames(part, format, summary);
}

}  // namespace

std::string FormatAnswerGrammar(std::string_view expression, ResponseOptions response,
                                schema::ContentKind content_kind) {
  // These change neither the content nor the calls.
  response.is_streamed = response.includes_token_ids = response.includes_stream_usage = false;
  return fmt::format(R"({{"answer":{},"options":"{}","content":"{}"}})", expression,
                     EncodeBase64(EncodeResponseOptions(response)),
                     schema::kContentKindNames.at(static_cast<size_t>(content_kind)));
}

std::string UpgradeGrammar(const std::string& grammar, const ResponseOptions& response) {
  std::optional<ExactJson> root = schema::ParseExactJson(grammar, kMaxFormerGrammarDepth);
  if (!root) return grammar;
  ExactJson& answer = SkipAnswerPrefix(*root, response.reasoning_start);
  CallSummary summary;
  if (response.tool_call_format != text::ToolCallFormat::kNone)
    AddFunctionNames(answer, response.tool_call_format, summary);
  // With tools, a response_format is the first alternative.
  ExactJson* alternatives = summary.has_call ? FindParts(answer, "choice") : nullptr;
  ExactJson& content = alternatives != nullptr ? alternatives->front() : answer;
  schema::ContentKind content_kind =
      summary.has_free_text ? schema::ContentKind::kText : schema::ContentKind::kNone;
  if (content.contains("json")) {
    content["name"] = "";
    content_kind = schema::ContentKind::kJson;
  } else if (!summary.has_call) {
    return grammar;
  }
  return FormatAnswerGrammar(schema::FormatExactJson(*root), response, content_kind);
}

}  // namespace codedlm::sampling
