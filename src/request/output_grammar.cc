#include "request/output_grammar.h"

#include <fmt/ranges.h>

#include "sampling/answer_grammar.h"
#include "sampling/tool_call_scanner.h"
#include "schema/exact_json.h"
#include "schema/token_matcher.h"

namespace codedlm::request {
namespace {

// JSON text. A copy of a client's schema as a tree would take up to 50 times as much memory.
using Expression = std::string;

constexpr std::string_view kObjectSchema = R"({"type":"object"})";

Expression MakeExpression(std::string_view kind, std::string_view json_text) {
  return fmt::format(R"({{"{}":{}}})", kind, json_text);
}
Expression MakeText(std::string_view text) { return MakeExpression("text", Json(text).dump()); }
Expression MakeToken(TokenId token) { return MakeExpression("token", std::to_string(token)); }
Expression MakeWhitespace() { return MakeExpression("whitespace", "true"); }
Expression MakeRepetition(const Expression& part) { return MakeExpression("repeat", part); }
Expression MakeSequence(const std::vector<Expression>& parts) {
  return MakeExpression("sequence", fmt::format("[{}]", fmt::join(parts, ",")));
}
Expression MakeChoice(const std::vector<Expression>& parts) {
  return MakeExpression("choice", fmt::format("[{}]", fmt::join(parts, ",")));
}
Expression MakeOptional(const Expression& part) { return MakeChoice({MakeText(""), part}); }
Expression MakeTextWithout(const std::vector<std::string>& strings) {
  return MakeExpression("without", Json(strings).dump());
}

Expression MakeTag(const text::TextCodec& codec, std::string_view tag) {
  const std::optional<TokenId> token = codec.FindSpecialToken(tag);
  return token ? MakeToken(*token) : MakeText(tag);
}

// Returns `item`, and if `repeats`, any number of further items after commas.
Expression MakeList(const Expression& item, bool repeats) {
  if (!repeats) return item;
  return fmt::format(R"({{"repeat":{},"separator":{}}})", item,
                     MakeSequence({MakeText(","), MakeWhitespace()}));
}

// CheckDelivery validates each call of the function `name`, or for "" the content, against
// `schema`.
Expression MakeNamedJson(std::string_view name, std::string_view schema) {
  return fmt::format(R"({{"json":{},"name":{}}})", schema, Json(name).dump());
}

// A call without its opening brace.
Expression MakeCallMembers(text::ToolCallFormat format, const std::string& name,
                           const Expression& arguments) {
  Expression end = MakeText("}");
  // A Mistral model may write an id after the arguments. The client gets the station's own.
  if (format == text::ToolCallFormat::kMistral) {
    const Expression id =
        MakeSequence({MakeText(schema::kCallIdPrefix), MakeExpression("json", "{}")});
    end = MakeSequence({MakeOptional(id), end});
  }
  return MakeSequence({MakeText(sampling::FormatCallHead(format, name) + " "), arguments, end});
}

// With `is_only_strict`, the other functions may have any arguments.
Expression MakeToolCalls(const text::TextCodec& codec, const ToolOffer& offer,
                         bool is_only_strict = false) {
  const text::ToolCallFormat format = codec.GetChatFormat().GetToolCallFormat();
  std::vector<Expression> alternatives;
  for (const ToolOffer::Function& function : offer.functions) {
    const bool is_enforced = function.is_strict || !is_only_strict;
    const Expression arguments =
        function.is_strict || offer.is_call_required
            ? MakeNamedJson(function.name, function.schema)
            : MakeExpression("json", is_enforced ? function.schema : kObjectSchema);
    alternatives.push_back(MakeCallMembers(format, function.name, arguments));
  }
  Expression call = MakeSequence({MakeText("{"), MakeChoice(alternatives)});
  if (format == text::ToolCallFormat::kLlama) return call;
  const Expression start_tag = MakeTag(codec, text::kToolCallStartTag);
  const Expression end_tag = MakeTag(codec, text::kToolCallEndTag);
  const auto make_blocks = [&](const Expression& padding) {
    const Expression block =
        MakeSequence({start_tag, padding, call, padding, end_tag, MakeOptional(MakeText("\n"))});
    return offer.allows_parallel_calls ? MakeRepetition(block) : block;
  };
  if (format == text::ToolCallFormat::kTagged) return make_blocks(MakeText("\n"));
  const Expression array =
      MakeSequence({MakeWhitespace(), MakeText("["), MakeWhitespace(),
                    MakeList(call, offer.allows_parallel_calls), MakeWhitespace(), MakeText("]")});
  if (format == text::ToolCallFormat::kMistral)
    return MakeSequence({MakeTag(codec, text::kMistralToolCallTag), array});
  const Expression array_block = MakeSequence({start_tag, array, end_tag});
  // In an array that the mask has opened, a model may repeat a call that it meant to make once.
  return offer.allows_parallel_calls ? MakeChoice({array_block, make_blocks(MakeWhitespace())})
                                     : array_block;
}

// Free text, in which whatever starts a call of a strict function continues as a valid one.
Expression MakeTextWithStrictCalls(const text::TextCodec& codec, const ToolOffer& offer,
                                   text::ToolCallFormat format) {
  std::vector<std::string> call_starts;
  std::vector<Expression> calls;
  if (format == text::ToolCallFormat::kLlama) {
    for (const ToolOffer::Function& function : offer.functions) {
      if (!function.is_strict) continue;
      call_starts.push_back(sampling::FormatCallHead(format, function.name));
      calls.push_back(
          MakeCallMembers(format, function.name, MakeNamedJson(function.name, function.schema)));
    }
  } else {
    call_starts.emplace_back(sampling::GetToolCallTag(format));
    calls.push_back(MakeToolCalls(codec, offer, /*is_only_strict=*/true));
  }
  const Expression text = MakeTextWithout(call_starts);
  const Expression rest = offer.allows_parallel_calls
                              ? MakeRepetition(MakeSequence({MakeChoice(calls), text}))
                              : MakeChoice(calls);
  std::vector<Expression> parts = {text, MakeOptional(rest)};
  // Llama 3 may start a call with this special token.
  if (const std::optional<TokenId> token = codec.FindSpecialToken("<|python_tag|>"))
    parts.insert(parts.begin(), MakeOptional(MakeToken(*token)));
  return MakeSequence(parts);
}

// Returns JSON text, or an empty string for an answer in plain text.
Result<std::string> ReadResponseSchema(ParameterReader& reader) {
  const Json& value = reader.ReadValue("response_format");
  const Json& type = GetMember(value, "type");
  const bool has_schema = !GetMember(value, "schema").is_null();
  const bool has_nested_schema = !GetMember(value, "json_schema").empty();
  if (type == "text" && (has_schema || has_nested_schema))
    return MakeParameterError("response_format.type", "json_schema if a schema is given", type);
  if (has_schema && !GetMember(GetMember(value, "json_schema"), "schema").is_null())
    return MakeParameterError("response_format", "has both schema and json_schema.schema");
  if (value.is_null() || type == "text") return std::string();
  if (type != "json_object" && type != "json_schema") {
    return MakeParameterError("response_format",
                              "an object whose type is text, json_object or json_schema", value);
  }
  const Json& format = reader.ReadExactValue("response_format");
  // llama-server takes the schema beside the type.
  if (has_schema) return schema::FormatExactJson(format["schema"]);
  if (type == "json_object" && !has_nested_schema) return std::string(kObjectSchema);
  const Json& schema = GetMember(GetMember(format, "json_schema"), "schema");
  if (schema.is_null())
    return MakeParameterError("response_format.json_schema.schema", "is required");
  return schema::FormatExactJson(schema);
}

// The model reasons freely before the constrained text.
Expression AllowReasoning(const text::TextCodec& codec, const sampling::ResponseOptions& response,
                          const Expression& text) {
  const Expression end = MakeSequence({MakeTextWithout({std::string(text::kReasoningEndTag)}),
                                       MakeTag(codec, text::kReasoningEndTag)});
  if (response.reasoning_start == text::ReasoningStart::kInPrompt)
    return MakeSequence({end, MakeWhitespace(), text});
  std::vector<Expression> prefixes = {MakeText("")};
  if (codec.AddsLeadingSpace()) prefixes.push_back(MakeText(" "));
  if (response.reasoning_start == text::ReasoningStart::kInAnswer) {
    prefixes.push_back(
        MakeSequence({MakeTag(codec, text::kReasoningStartTag), end, MakeWhitespace()}));
  }
  return prefixes.size() == 1 ? text : MakeSequence({MakeChoice(prefixes), text});
}

Expression MakeAnswer(const text::TextCodec& codec, const sampling::ResponseOptions& response,
                      schema::ContentKind content_kind, const Expression& text) {
  return sampling::FormatAnswerGrammar(AllowReasoning(codec, response, text), response,
                                       content_kind);
}

Result<std::string> CheckGrammar(const text::TextCodec& codec, std::string_view name,
                                 std::string grammar) {
  const Status status =
      schema::TokenMatcher::Create(grammar, codec.GetTokenVocabulary()).GetStatus();
  if (status.IsOk()) return grammar;
  return MakeParameterError(name, "cannot be enforced: " + status.GetMessage());
}

}  // namespace

Result<std::string> ReadOutputGrammar(ParameterReader& reader, const text::TextCodec& codec,
                                      const ToolOffer& offer, sampling::ResponseOptions& response) {
  CODEDLM_ASSIGN_OR_RETURN(const std::string schema, ReadResponseSchema(reader));
  const bool is_constrained = offer.is_call_required || !schema.empty();
  if (const Json& grammar = reader.ReadValue("token_grammar"); !grammar.is_null()) {
    if (!grammar.is_string()) return MakeParameterError("token_grammar", "a string", grammar);
    if (is_constrained || response.has_strict_functions)
      return MakeParameterError("token_grammar",
                                "excludes response_format, a required tool call and strict tools");
    return CheckGrammar(codec, "token_grammar", grammar.get<std::string>());
  }
  if (!is_constrained && !response.has_strict_functions) return std::string();
  response.holds_tool_calls = !offer.functions.empty();
  if (!is_constrained) {
    const Expression text = MakeTextWithStrictCalls(codec, offer, response.tool_call_format);
    return CheckGrammar(codec, "tools",
                        MakeAnswer(codec, response, schema::ContentKind::kText, text));
  }
  if (response.continues_message) {
    return MakeParameterError("continue_final_message",
                              "excludes response_format and a required tool call");
  }
  std::vector<Expression> alternatives;
  if (!offer.is_call_required) alternatives.push_back(MakeNamedJson("", schema));
  if (!offer.functions.empty()) alternatives.push_back(MakeToolCalls(codec, offer));
  const Expression text =
      alternatives.size() == 1 ? alternatives.front() : MakeChoice(alternatives);
  return CheckGrammar(
      codec, offer.is_call_required ? "tools" : "response_format",
      MakeAnswer(codec, response,
                 offer.is_call_required ? schema::ContentKind::kNone : schema::ContentKind::kJson,
                 text));
}

}  // namespace codedlm::request
