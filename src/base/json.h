#pragma once

#include <nlohmann/json.hpp>
#include <optional>
#include <string>
#include <string_view>

#include "base/status.h"

namespace codedlm {

using Json = nlohmann::json;
// Keeps the order of members, which matters in schemas and in whatever a prompt quotes.
using OrderedJson = nlohmann::ordered_json;

inline constexpr int kMaxJsonDepth = 32;
inline constexpr size_t kMaxOrderedMemberCount = 1024;
inline constexpr size_t kMaxOrderedContainerCount = 65536;

// Replaces the escape of each unpaired surrogate in the JSON `text` with that of U+FFFD.
std::string ReplaceUnpairedSurrogates(std::string text);

// Parses untrusted `text`, which must be one object nested at most kMaxJsonDepth deep. Accepts a
// byte order mark. All strings of the result are valid UTF-8: the escape of an unpaired surrogate
// becomes U+FFFD.
Result<Json> ParseJsonObject(std::string_view text);

// Returns whether ParseJsonObject(text) would give an object whose member `key` is true. Keeps no
// other value in memory.
bool HasTrueMember(std::string_view text, std::string_view key);

// As ParseJsonObject, for any value with at most kMaxOrderedContainerCount arrays and objects. An
// object has at most kMaxOrderedMemberCount members, repeated names included, because OrderedJson
// finds a member by linear search. An integer beyond 64 bits becomes a binary value of its digits.
Result<OrderedJson> ParseOrderedJson(std::string_view text);

// Returns the value of an integer, or of a whole number such as 8.0. A value above INT64_MAX
// saturates.
std::optional<int64_t> ConvertToInteger(const Json& value);

// Serializes `value` on one line. Invalid UTF-8 becomes U+FFFD.
std::string FormatJson(const Json& value);

// Returns the start of FormatJson(value), short enough for an error message.
std::string AbbreviateJson(const Json& value);

// Returns the member `key` of `value`, or null if `value` is not an object that has it.
const Json& GetMember(const Json& value, std::string_view key);

}  // namespace codedlm
