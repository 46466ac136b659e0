#include "request/structured_output.h"

#include "answer/tool_call_scanner.h"
#include "request/body_converter.h"
#include "schema/schema_checker.h"
#include "schema/schema_outline.h"

namespace codedlm::request {
namespace {

// journal/structured-output.md has the measurements behind these texts.
constexpr std::string_view kOutlineInstructions = "only with JSON of this type:\n";
constexpr std::string_view kCallInstructions = "Answer only with a function call.";
// A model that continues a bare brace is wrong much more often.
constexpr std::string_view kObjectOpening = "{\n  \"";
// For a value whose first character is the model's choice.
constexpr std::string_view kFenceOpening = "```json\n";

constexpr std::string_view kObjectSchema = R"({"type":"object"})";

// llama-server takes the members of `json_schema` beside the type, as the Responses API does.
Status CheckFormatMembers(const Json& value) {
  static const Json kRules = Json::parse(R"({
    "type": "any", "schema": "any", "json_schema": "any", "description": "any", "name": "any",
    "strict": "any"})");
  const SourceValue format(value, "response_format");
  for (const SourceValue& level : {format, format.GetChild("json_schema")}) {
    CODEDLM_RETURN_IF_ERROR(level.CheckMembers(kRules));
    if (const SourceValue description = level.GetChild("description"); !description.IsNull())
      CODEDLM_RETURN_IF_ERROR(description.ReadString().GetStatus());
  }
  return {};
}

Status CheckResponseFormat(const Json& value) {
  const Json& type = GetMember(value, "type");
  const bool has_schema = !GetMember(value, "schema").is_null();
  const bool has_nested_schema = !GetMember(value, "json_schema").empty();
  if (type == "text" && (has_schema || has_nested_schema))
    return MakeParameterError("response_format.type", "json_schema if a schema is given", type);
  if (has_schema && !GetMember(GetMember(value, "json_schema"), "schema").is_null())
    return MakeParameterError("response_format", "has both schema and json_schema.schema");
  if (!value.is_null() && type != "text" && type != "json_object" && type != "json_schema") {
    return MakeParameterError("response_format",
                              "an object whose type is text, json_object or json_schema", value);
  }
  return CheckFormatMembers(value);
}

// Returns nullptr for an answer in plain text. The result lives as long as `reader`.
Result<const schema::Schema*> ReadResponseSchema(ParameterReader& reader) {
  static const schema::Schema kAnyObject = schema::Schema::parse(kObjectSchema);
  const Json& value = reader.ReadValue("response_format");
  CODEDLM_RETURN_IF_ERROR(CheckResponseFormat(value));
  const Json& type = GetMember(value, "type");
  if (value.is_null() || type == "text") return nullptr;
  const Json& format = reader.ReadExactValue("response_format");
  if (!GetMember(value, "schema").is_null()) return &format["schema"];
  if (type == "json_object" && GetMember(value, "json_schema").empty()) return &kAnyObject;
  const Json& schema = GetMember(GetMember(format, "json_schema"), "schema");
  if (schema.is_null())
    return MakeParameterError("response_format.json_schema.schema", "is required");
  return &schema;
}

Status MakeSchemaError(std::string_view parameter_name, const Status& status) {
  if (status.IsOk()) return {};
  return MakeParameterError(parameter_name, "cannot be enforced: " + status.GetMessage());
}

// Returns the start of a required call, with the name if only one function is permitted.
std::string FormatCallOpening(text::ToolCallFormat template_format, const ToolOffer& offer) {
  using enum text::ToolCallFormat;
  // For kNone, this is the format that WriteToolsAsText describes.
  std::string opening(answer::GetToolCallTag(template_format == kNone ? kTagged : template_format));
  if (template_format == kMinistral) {
    // Some models write an id after the name.
    return offer.functions.size() > 1 ? opening : opening + offer.functions.front().name;
  }
  if (template_format != kLlama) opening += template_format == kTagged ? '\n' : '[';
  if (offer.functions.size() > 1) return opening + R"({"name": ")";
  return opening + '{' + answer::FormatCallHead(template_format, offer.functions.front().name);
}

// Returns a schema that accepts every object, and keeps the names that FindForeignCall needs.
std::string FormatPermissiveSchema(std::string_view schema_text) {
  Json result = Json::parse(kObjectSchema);
  for (const std::string& name : schema::ListPropertyNames(schema_text))
    result["properties"][name] = Json::object();
  return FormatJson(result);
}

// With `has_response_format`, every function is validated like a strict one.
void AddFunctions(const text::ChatFormat& chat_format, const ToolOffer& offer,
                  bool has_response_format, StructuredOutput& output) {
  answer::AnswerFormat& format = output.format;
  const text::ToolCallFormat template_format = chat_format.GetToolCallFormat();
  format.tool_call_format = template_format == text::ToolCallFormat::kNone
                                ? text::ToolCallFormat::kTagged
                                : template_format;
  format.is_call_required = offer.is_call_required;
  format.allows_parallel_calls = offer.allows_parallel_calls;
  for (const ToolOffer::Function& function : offer.functions) {
    const bool is_enforced = function.is_strict || offer.is_call_required || has_response_format;
    format.functions.push_back(
        {function.name, is_enforced ? function.schema : FormatPermissiveSchema(function.schema)});
  }
  if (!offer.is_call_required) return;
  format.opening = FormatCallOpening(template_format, offer);
  if (chat_format.HasReasoning()) output.instructions = kCallInstructions;
}

// An opening excludes no valid value.
std::string FormatValueOpening(const schema::SchemaOutline& outline, bool is_chat) {
  if (!outline.is_wrapped)
    return std::string(outline.has_required_name ? kObjectOpening : kFenceOpening);
  return is_chat ? fmt::format(R"({}{}":)", kObjectOpening, schema::kWrapperName) : "";
}

Status AddOutline(ParameterReader& reader, const schema::Schema& schema, bool is_chat,
                  StructuredOutput& output) {
  answer::AnswerFormat& format = output.format;
  const Result<schema::SchemaOutline> outline =
      schema::CreateSchemaOutline(schema, reader.GetMemberInfo());
  if (!outline.IsOk()) return MakeSchemaError("response_format", outline.GetStatus());
  // The prompt of a completion is the client's own, so it does not ask for a wrapper.
  format.is_wrapped = is_chat && outline->is_wrapped;
  const bool may_call = !format.functions.empty();
  if (!may_call) format.opening = FormatValueOpening(*outline, is_chat);
  const Json& value = reader.ReadValue("response_format");
  for (const Json* level : {&value, &GetMember(value, "json_schema")}) {
    if (const Json& description = GetMember(*level, "description"); description.is_string())
      output.instructions += description.get<std::string>() + "\n";
  }
  output.instructions +=
      fmt::format("{} {}{}", may_call ? "If you call no function, answer" : "Answer",
                  kOutlineInstructions, outline->text);
  return {};
}

}  // namespace

Result<std::optional<StructuredOutput>> ReadStructuredOutput(ParameterReader& reader,
                                                             const text::TextCodec& codec,
                                                             const ToolOffer& offer, bool is_chat) {
  CODEDLM_ASSIGN_OR_RETURN(const schema::Schema* schema, ReadResponseSchema(reader));
  if (schema == nullptr && offer.functions.empty()) return std::optional<StructuredOutput>();
  StructuredOutput output;
  if (!offer.functions.empty())
    AddFunctions(codec.GetChatFormat(), offer, schema != nullptr, output);
  const bool has_json_content = schema != nullptr && !offer.is_call_required;
  if (has_json_content) output.format.content_schema = schema::FormatExactJson(*schema);
  if (const Status status = answer::CheckSchemas(output.format, /*allows_misspellings=*/false);
      !status.IsOk()) {
    if (has_json_content) return MakeSchemaError("response_format", status);
    const bool can_skip_validation = schema == nullptr && !offer.is_call_required;
    return MakeSchemaError(
        "tools", MakeError(status.GetCode(), "{}{}", status.GetMessage(),
                           can_skip_validation ? R"(; with "strict": false, a function's calls )"
                                                 "are delivered without validation"
                                               : ""));
  }
  if (has_json_content) CODEDLM_RETURN_IF_ERROR(AddOutline(reader, *schema, is_chat, output));
  return std::optional(std::move(output));
}

Status PrefillOpening(const text::TextCodec& codec, const answer::ResponseOptions& response,
                      bool is_reply_started, answer::AnswerFormat& format,
                      std::vector<TokenId>& prompt) {
  if (response.continues_message && (format.is_call_required || !format.content_schema.empty())) {
    return MakeParameterError("continue_final_message",
                              "excludes response_format and a required tool call");
  }
  format.reasoning_start = response.reasoning_start;
  if (response.reasoning_start != text::ReasoningStart::kNone || !is_reply_started)
    format.opening.clear();
  format.is_new_text = response.is_chat && !response.continues_message && format.opening.empty();
  if (format.opening.empty()) return {};
  CODEDLM_ASSIGN_OR_RETURN(const std::vector<TokenId> tokens,
                           codec.EncodeAnswerStart(format.opening));
  prompt.insert(prompt.end(), tokens.begin(), tokens.end());
  return {};
}

Result<std::string> ReadReplayedFormat(ParameterReader& reader) {
  const Json& value = reader.ReadValue("answer_format");
  if (value.is_null()) return std::string();
  if (reader.IsInBody("response_format"))
    return MakeParameterError("answer_format", "excludes response_format");
  const Result<answer::AnswerFormat> format = answer::DecodeAnswerFormat(FormatJson(value));
  CODEDLM_RETURN_IF_ERROR(MakeSchemaError(
      "answer_format", format.IsOk() ? answer::CheckSchemas(*format, /*allows_misspellings=*/true)
                                     : format.GetStatus()));
  return answer::EncodeAnswerFormat(*format);
}

}  // namespace codedlm::request
