#include "answer/answer_format.h"

#include <algorithm>
#include <cctype>

#include "base/json.h"
#include "schema/compiled_schema.h"

// The names in this file are stored, so they must not change.

namespace codedlm::text {

NLOHMANN_JSON_SERIALIZE_ENUM(ReasoningStart, {{ReasoningStart::kNone, "none"},
                                              {ReasoningStart::kInAnswer, "answer"},
                                              {ReasoningStart::kInPrompt, "prompt"}})
NLOHMANN_JSON_SERIALIZE_ENUM(ToolCallFormat, {{ToolCallFormat::kNone, "none"},
                                              {ToolCallFormat::kTagged, "tagged"},
                                              {ToolCallFormat::kMistral, "mistral"},
                                              {ToolCallFormat::kLlama, "llama"},
                                              {ToolCallFormat::kMinistral, "ministral"}})

}  // namespace codedlm::text

namespace codedlm::answer {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(AnswerFormat::Function, name, schema)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(AnswerFormat, opening, is_new_text, reasoning_start,
                                   content_schema, is_wrapped, tool_call_format, functions,
                                   is_call_required, allows_parallel_calls)

std::string EncodeAnswerFormat(const AnswerFormat& format) { return FormatJson(format); }

Result<AnswerFormat> DecodeAnswerFormat(std::string_view text) {
  CODEDLM_ASSIGN_OR_RETURN(const Json value, ParseJsonObject(text));
  AnswerFormat format;
  try {
    value.get_to(format);
  } catch (const Json::exception& error) {
    return MakeError(StatusCode::kInvalidArgument, "the answer format is malformed: {}",
                     error.what());
  }
  // An opening is the start of one call at most.
  constexpr size_t kMaxOpeningSize = 2 * kMaxFunctionNameSize;
  if (Json(format) != value || format.opening.size() > kMaxOpeningSize ||
      format.functions.size() > AnswerFormat::kMaxFunctionCount ||
      !std::ranges::all_of(format.functions, IsValidFunctionName, &AnswerFormat::Function::name)) {
    return MakeError(StatusCode::kInvalidArgument,
                     "the answer format has an unknown member, or a value out of range");
  }
  return format;
}

Status CheckSchemas(const AnswerFormat& format, bool allows_misspellings) {
  size_t byte_count = format.content_schema.size();
  for (const AnswerFormat::Function& function : format.functions)
    byte_count += function.schema.size();
  if (byte_count > AnswerFormat::kMaxSchemaBytes) {
    return MakeError(StatusCode::kInvalidArgument, "the schemas have {} bytes, and the limit is {}",
                     byte_count, AnswerFormat::kMaxSchemaBytes);
  }
  schema::StepBudget budget;
  const auto check_schema = [&](std::string_view text) -> Status {
    CODEDLM_ASSIGN_OR_RETURN(const auto compiled, schema::CompiledSchema::Compile(text, budget));
    return allows_misspellings ? Status() : compiled.GetSpellingStatus();
  };
  if (!format.content_schema.empty()) CODEDLM_RETURN_IF_ERROR(check_schema(format.content_schema));
  for (const AnswerFormat::Function& function : format.functions) {
    CODEDLM_RETURN_IF_ERROR(
        check_schema(function.schema).AddContext("the function " + function.name));
  }
  return {};
}

bool IsValidFunctionName(std::string_view name) {
  return !name.empty() && name.size() <= kMaxFunctionNameSize &&
         std::ranges::all_of(name, [](uint8_t byte) {
           return std::isalnum(byte) != 0 || byte == '_' || byte == '-' || byte == '.' ||
                  byte == ':';
         });
}

}  // namespace codedlm::answer
