#include "request/body_converter.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/parameter_error.h"
#include "base/utf8.h"

namespace codedlm::request {
namespace {

constexpr size_t kMaxQuotedSize = 80;

const schema::MemberInfo& GetEmptyMemberInfo() {
  static const schema::MemberInfo kMembers;
  return kMembers;
}

void AppendSource(const Json& value, const schema::MemberInfo& members, std::string& text) {
  if (!value.is_structured()) {
    text += schema::FormatExactJson(value);
    return;
  }
  std::vector<Json::const_iterator> children;
  for (auto child = value.begin(); child != value.end(); ++child) children.push_back(child);
  if (value.is_object())
    std::ranges::sort(children, {}, [&](const auto& child) { return members.GetIndex(*child); });
  text += value.is_object() ? '{' : '[';
  for (const Json::const_iterator& child : children) {
    if (child != children.front()) text += ',';
    if (value.is_object()) text += FormatJson(child.key()) + ':';
    AppendSource(*child, members, text);
  }
  text += value.is_object() ? '}' : ']';
}

}  // namespace

SourceValue::SourceValue(const Json& value, std::string name)
    : SourceValue(value, GetEmptyMemberInfo(), std::move(name)) {}

SourceValue SourceValue::GetChild(std::string_view key) const {
  return {
      GetMember(value_, key), members_,
      fmt::format("{}{}{}", name_, name_.empty() ? "" : ".", TruncateUtf8(key, kMaxQuotedSize))};
}

Result<std::vector<SourceValue>> SourceValue::ListElements() const {
  if (!IsNull() && !value_.is_array()) return MakeValueError("an array");
  std::vector<SourceValue> elements;
  for (const Json& element : value_)
    elements.emplace_back(element, members_, fmt::format("{}[{}]", name_, elements.size()));
  return elements;
}

Result<std::string> SourceValue::ReadString() const {
  if (!value_.is_string()) return MakeValueError("a string");
  return value_.get<std::string>();
}

Result<std::string> SourceValue::ReadText() const {
  if (value_.is_string()) return ReadString();
  static const Json kTextTypes = {"text",    "input_text",     "output_text",
                                  "refusal", "reasoning_text", "summary_text"};
  CODEDLM_ASSIGN_OR_RETURN(const auto parts, ListElements());
  std::vector<std::string> texts;
  for (const SourceValue& part : parts) {
    const SourceValue type = part.GetChild("type");
    if (std::find(kTextTypes.begin(), kTextTypes.end(), type.value_) == kTextTypes.end())
      return type.MakeValueError("the type of a text part, because the model reads only text");
    const char* text_key = type.value_ == "refusal" ? "refusal" : "text";
    CODEDLM_RETURN_IF_ERROR(part.CheckTextPart(text_key));
    CODEDLM_ASSIGN_OR_RETURN(texts.emplace_back(), part.GetChild(text_key).ReadString());
  }
  return fmt::format("{}", fmt::join(texts, "\n"));
}

std::string SourceValue::FormatSource() const {
  std::string text;
  AppendSource(value_, members_, text);
  return text;
}

Json SourceValue::CopySource() const {
  return IsNull() ? Json() : schema::MakeVerbatimValue(FormatSource());
}

Status SourceValue::CheckMembers(const Json& rules) const {
  if (!IsNull() && !value_.is_object()) return MakeValueError("an object");
  for (const auto& entry : value_.items())
    CODEDLM_RETURN_IF_ERROR(GetChild(entry.key()).CheckRule(GetMember(rules, entry.key())));
  return {};
}

Status SourceValue::CheckRule(const Json& rule) const {
  const bool is_empty = value_.empty() || value_ == Json("");
  if (IsNull() || rule.is_string() || (rule.empty() && is_empty)) return {};
  const std::string text = FormatSource();
  const auto is_equal = [&](const Json& permitted) { return FormatJson(permitted) == text; };
  if (std::any_of(rule.begin(), rule.end(), is_equal)) return {};
  return MakeProblemError(fmt::format("is not implemented: omit it or set it to {}, got {}",
                                      FormatJson(rule.empty() ? Json() : rule[0]),
                                      TruncateUtf8(text, kMaxQuotedSize)));
}

Status SourceValue::CheckTextPart(const std::string& text_key) const {
  // These concern a provider's cache, or describe the text of an earlier answer.
  Json rules = {{text_key, "any"}};
  for (const char* key : {"type", "id", "index", "cache_control", "prompt_cache_breakpoint",
                          "annotations", "citations", "logprobs", "parsed", "parsed_output"}) {
    rules[key] = "any";
  }
  return CheckMembers(rules);
}

Status SourceValue::MakeValueError(std::string_view expected) const {
  return MakeProblemError(
      fmt::format("must be {}, got {}", expected, TruncateUtf8(FormatSource(), kMaxQuotedSize)));
}

Status SourceValue::MakeProblemError(std::string_view problem) const {
  return MakeParameterError(name_, problem);
}

Json ConvertTool(const SourceValue& tool, std::string_view schema_key) {
  // Templates write the members in this order, in which the SDKs send those of a chat's tool.
  std::vector<std::string> members;
  for (const std::string_view key : {"name", "description", "parameters", "strict"}) {
    const SourceValue member = tool.GetChild(key == "parameters" ? schema_key : key);
    if (!member.IsNull()) members.push_back(fmt::format(R"("{}":{})", key, member.FormatSource()));
  }
  return schema::MakeVerbatimValue(
      fmt::format(R"({{"type":"function","function":{{{}}}}})", fmt::join(members, ",")));
}

Result<Json> ConvertCall(const SourceValue& id, const SourceValue& name, std::string arguments) {
  Json call = {{"type", "function"}, {"function", {{"arguments", std::move(arguments)}}}};
  CODEDLM_ASSIGN_OR_RETURN(call["id"], id.ReadString());
  CODEDLM_ASSIGN_OR_RETURN(call["function"]["name"], name.ReadString());
  return call;
}

void AppendMessageText(Json& message, const char* key, const std::string& text) {
  if (!message.contains(key)) message[key] = "";
  auto& member = message[key].get_ref<std::string&>();
  member += (member.empty() ? "" : "\n") + text;
}

Result<Json> CopyOtherParameters(const SourceValue& body, const Json& rules, Json chat) {
  // The answers of these APIs have no member for the results of these parameters.
  static const Json kCommonRules =
      Json::parse(R"({"logprobs": [false], "top_logprobs": [0], "return_token_ids": [false]})");
  for (const auto& entry : body.GetJson().items()) {
    const SourceValue member = body.GetChild(entry.key());
    const Json& rule = GetMember(rules.contains(entry.key()) ? rules : kCommonRules, entry.key());
    if (member.IsNull() || !rule.is_null()) {
      CODEDLM_RETURN_IF_ERROR(member.CheckRule(rule));
      continue;
    }
    if (!chat[entry.key()].is_null()) return MakeUnknownParameterError(entry.key());
    chat[entry.key()] = member.CopySource();
  }
  return chat;
}

}  // namespace codedlm::request
