#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "base/json.h"
#include "base/status.h"
#include "schema/exact_json.h"

// Converts the request bodies of other APIs to those of chat completions. The results are ExactJson
// values, in which a binary value can hold any JSON text.

namespace codedlm::request {

// A value of a request body, with the name that errors give it. An absent value is null.
class SourceValue {
 public:
  // `value` is from ParseExactJson, which has filled `members`. Both must outlive this object.
  SourceValue(const Json& value, const schema::MemberInfo& members, std::string name = "")
      : value_(value), members_(members), name_(std::move(name)) {}
  // For a value whose order of members is unknown.
  SourceValue(const Json& value, std::string name);

  const Json& GetJson() const { return value_; }
  bool IsNull() const { return value_.is_null(); }
  SourceValue GetChild(std::string_view key) const;
  // Null has no elements.
  Result<std::vector<SourceValue>> ListElements() const;
  Result<std::string> ReadString() const;
  // Reads null, a string or an array of text parts, which it joins with newlines.
  Result<std::string> ReadText() const;
  // Keeps the order of members and the digits of numbers, which both reach the prompt.
  std::string FormatSource() const;
  // Returns null, or else FormatSource as a binary value.
  Json CopySource() const;

  // Requires null or an object. `rules` maps a member's name to "any" or to its permitted values
  // besides null. A member without a rule is an error, unless it is empty.
  Status CheckMembers(const Json& rules) const;
  // Checks one member against its entry of such rules, which is null if it has none.
  Status CheckRule(const Json& rule) const;
  // As CheckMembers, for a part whose text is its member `text_key`.
  Status CheckTextPart(const std::string& text_key) const;
  Status MakeValueError(std::string_view expected) const;
  Status MakeProblemError(std::string_view problem) const;

 private:
  const Json& value_;
  const schema::MemberInfo& members_;
  std::string name_;
};

// Returns a chat completion's tool. `schema_key` is the member of `tool` that has the schema.
Json ConvertTool(const SourceValue& tool, std::string_view schema_key);

// Returns a call in a chat's history. `arguments` is a JSON text.
Result<Json> ConvertCall(const SourceValue& id, const SourceValue& name, std::string arguments);

// Appends `text` to the member `key` of `message`, after a newline if that has text.
void AppendMessageText(Json& message, const char* key, const std::string& text);

// Checks `body` against `rules`, as CheckMembers does. Adds each member without a rule to `chat`,
// whose parser implements it or refuses it by name.
Result<Json> CopyOtherParameters(const SourceValue& body, const Json& rules, Json chat);

Result<Json> ConvertResponsesBody(const SourceValue& body);
Result<Json> ConvertMessagesBody(const SourceValue& body);

}  // namespace codedlm::request
