#include "answer/answer_validator.h"

#include <algorithm>
#include <cctype>
#include <map>

#include "answer/answer_parser.h"
#include "answer/call_remnant.h"
#include "base/utf8.h"
#include "schema/compiled_schema.h"
#include "text/text_search.h"

namespace codedlm::answer {
namespace {

// Compiles each schema once. All values of one answer share its budgets.
class ValueValidator {
 public:
  // `schema_text` must outlive this object.
  Status ValidateValue(std::string_view schema_text, std::string_view text) {
    auto entry = schemas_.find(schema_text);
    if (entry == schemas_.end()) {
      CODEDLM_ASSIGN_OR_RETURN(schema::CompiledSchema schema,
                               schema::CompiledSchema::Compile(schema_text, compilation_budget_));
      entry = schemas_.emplace(schema_text, std::move(schema)).first;
    }
    return entry->second.ValidateText(text, validation_budget_);
  }

  // A request may offer one name with several schemas.
  Status ValidateCall(const AnswerFormat& format, const text::ToolCall& call) {
    Status status;
    for (const AnswerFormat::Function& function : format.functions) {
      if (function.name != call.name) continue;
      status = ValidateValue(function.schema, call.arguments);
      if (status.IsOk()) break;
    }
    return status.AddContext(fmt::format("the call of {} is not valid for its schema", call.name));
  }

 private:
  std::map<std::string_view, schema::CompiledSchema> schemas_;
  schema::StepBudget compilation_budget_;
  schema::StepBudget validation_budget_;
};

Status CheckNoCallRemnant(const text::TextCodec& codec, const AnswerFormat& format,
                          std::string_view text, bool is_truncated) {
  const std::optional<size_t> offset = FindCallRemnant(format, text, 0, text.size());
  if (!offset && !codec.HasTokenRules()) return {};
  CODEDLM_ASSIGN_OR_RETURN(const std::string call, offset ? std::string(text.substr(*offset))
                                                          : FindForeignCall(format, text));
  if (call.empty()) return {};
  return MakeError(StatusCode::kInvalidArgument,
                   "the answer {}has a tool call that is incomplete, malformed or of a function "
                   "that the request does not offer: {}",
                   is_truncated ? "reached max_tokens, and " : "", schema::AbbreviateText(call));
}

// Checks that the model's calls are exactly those of `answer`, and that their number is permitted.
Status CheckCallStructure(const text::TextCodec& codec, const AnswerFormat& format,
                          const AnswerParser& parser, const AnswerDelta& answer,
                          bool is_truncated) {
  const std::string_view withheld_text = parser.GetWithheldText();
  CODEDLM_RETURN_IF_ERROR(
      CheckNoCallRemnant(codec, format, answer.content + std::string(withheld_text), is_truncated));
  // A turn that ends in its reasoning has its calls there.
  if (parser.IsInReasoning() && !is_truncated)
    CODEDLM_RETURN_IF_ERROR(CheckNoCallRemnant(codec, format, answer.reasoning, is_truncated));
  if (!withheld_text.empty()) {
    return MakeError(StatusCode::kInvalidArgument, "the answer {}has text that is no tool call: {}",
                     is_truncated ? "reached max_tokens, and " : "",
                     schema::AbbreviateText(withheld_text));
  }
  if (format.is_call_required && answer.tool_calls.empty() && !is_truncated) {
    return MakeError(StatusCode::kInvalidArgument,
                     "the answer has no tool call, and 'tool_choice' requires one");
  }
  if (!format.allows_parallel_calls && answer.tool_calls.size() > 1) {
    return MakeError(StatusCode::kInvalidArgument,
                     "the answer has {} tool calls, and 'parallel_tool_calls' or 'tool_choice' "
                     "permits one",
                     answer.tool_calls.size());
  }
  return {};
}

// A special token adds no text, so a call in its format would otherwise pass as content. One such
// token may precede each valid call, as Llama's <|python_tag|> does.
Status CheckHiddenCallTags(const text::TextCodec& codec, const AnswerFormat& format,
                           std::span<const TokenId> tokens, size_t call_count) {
  if (!codec.HasTokenRules()) return {};
  text::AnswerDecoder decoder(codec, {.reasoning_start = format.reasoning_start});
  size_t tag_count = 0;
  for (const TokenId token : tokens) {
    decoder.DecodeToken(token, /*is_last=*/false);
    const std::string_view name = codec.GetTokenSpelling(token);
    if (decoder.IsInReasoning() || !codec.GetSpecialTokens().contains(token) ||
        !IsHiddenCallTag(format, name) || ++tag_count <= call_count) {
      continue;
    }
    return MakeError(StatusCode::kInvalidArgument,
                     "the answer has a malformed tool call, which the token {} marks",
                     schema::AbbreviateText(name));
  }
  return {};
}

// The decoder replaces invalid UTF-8 with U+FFFD, which the model did not write.
bool HasReplacedBytes(const text::TextCodec& codec, std::span<const TokenId> tokens,
                      std::string_view value) {
  if (value.find("\ufffd") == std::string_view::npos) return false;
  std::string bytes;
  for (const TokenId token : tokens) bytes += codec.GetTokenBytes(token);
  return !IsValidUtf8(bytes);
}

AnswerDelta ParseTokens(AnswerParser& parser, std::span<const TokenId> tokens) {
  AnswerDelta answer;
  for (size_t index = 0; index < tokens.size(); ++index)
    parser.ParseToken(tokens[index], index + 1 == tokens.size(), answer);
  return answer;
}

// A number is the only JSON value that can stay valid when a stop string cuts it. `whole_text` is
// that of an AnswerParser with `stop`.
bool EndsInCutNumber(const text::TextCodec& codec, StopOptions stop, const AnswerFormat& format,
                     std::span<const TokenId> tokens, std::string_view whole_text) {
  if (whole_text.empty() || std::isdigit(static_cast<uint8_t>(whole_text.back())) == 0)
    return false;
  stop.stop_strings.clear();
  AnswerParser parser(codec, stop, format);
  ParseTokens(parser, tokens);
  const std::string_view uncut_text = parser.GetWholeText();
  return uncut_text.size() > whole_text.size() &&
         text::SkipWhitespace(uncut_text, whole_text.size()) == whole_text.size();
}

// Returns whether `content` is a number whose wrapper is not closed. It is valid JSON even if
// max_tokens has cut it, and some SDKs parse it without a look at the finish reason.
bool IsOpenNumber(const text::TextCodec& codec, const AnswerFormat& format,
                  std::string_view content, std::string_view whole_text) {
  if (!codec.HasTokenRules() || format.content_schema.empty() ||
      whole_text.find('}') != std::string_view::npos)
    return false;
  const auto value = schema::ParseExactJson(content, schema::kMaxAnswerDepth);
  return value && schema::IsNumber(*value);
}

}  // namespace

Status ValidateAnswer(const text::TextCodec& codec, const StopOptions& stop,
                      std::string_view format_text, std::span<const TokenId> tokens,
                      bool is_truncated) {
  CODEDLM_ASSIGN_OR_RETURN(const AnswerFormat format, DecodeAnswerFormat(format_text));
  AnswerParser parser(codec, stop, format);
  const AnswerDelta answer = ParseTokens(parser, tokens);
  CODEDLM_RETURN_IF_ERROR(CheckCallStructure(codec, format, parser, answer, is_truncated));
  CODEDLM_RETURN_IF_ERROR(CheckHiddenCallTags(codec, format, tokens, answer.tool_calls.size()));

  ValueValidator validator;
  std::string values;
  for (const text::ToolCall& call : answer.tool_calls) {
    CODEDLM_RETURN_IF_ERROR(validator.ValidateCall(format, call));
    values += call.arguments;
  }
  const bool has_only_calls = !answer.tool_calls.empty() && answer.content.empty();
  if (!format.content_schema.empty() && !is_truncated && !has_only_calls) {
    Status status = validator.ValidateValue(format.content_schema, answer.content);
    if (status.IsOk() && !parser.IsJsonClosed())
      status = MakeError(StatusCode::kInvalidArgument, "its outer object is not closed");
    if (status.IsOk() && EndsInCutNumber(codec, stop, format, tokens, parser.GetWholeText()))
      status = MakeError(StatusCode::kInvalidArgument, "a stop string may have cut its number");
    CODEDLM_RETURN_IF_ERROR(status.AddContext("the answer is not valid for its schema"));
    values += answer.content;
  }
  if (is_truncated && IsOpenNumber(codec, format, answer.content, parser.GetWholeText())) {
    return MakeError(StatusCode::kInvalidArgument,
                     "the answer reached max_tokens, which may have cut its number");
  }
  if (HasReplacedBytes(codec, tokens, values))
    return MakeError(StatusCode::kInvalidArgument, "the answer's JSON is not valid UTF-8");
  return {};
}

}  // namespace codedlm::answer
