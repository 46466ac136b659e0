#pragma once

#include <compare>
#include <cstdint>
#include <nlohmann/json.hpp>
#include <optional>
#include <string>
#include <string_view>
#include <unordered_map>

namespace codedlm::schema {

// A JSON value in which each number is a binary value that holds its text, so no digit is lost.
using ExactJson = nlohmann::json;

// Of a JSON answer, and of the arguments of a validated tool call.
inline constexpr int kMaxAnswerDepth = 256;

// Returns the size of the JSON value that starts `text`, or npos if it might continue after `text`.
size_t FindValueSize(std::string_view text);

// What a parsed value does not keep of its objects' members.
struct MemberInfo {
  // Returns the position in the text of the member whose value is `value`, or 0 if it is unknown.
  size_t GetIndex(const ExactJson& value) const {
    const auto entry = indexes.find(&value);
    return entry == indexes.end() ? 0 : entry->second;
  }

  std::unordered_map<const ExactJson*, size_t> indexes;  // Moving the root keeps these addresses.
  std::optional<std::string> repeated_name;              // The first that an object has twice.
};

// Returns nullopt unless `text` is JSON of at most `max_depth` levels. The last value of a repeated
// name counts.
std::optional<ExactJson> ParseExactJson(std::string_view text, size_t max_depth,
                                        MemberInfo* members = nullptr);

inline bool IsNumber(const ExactJson& value) { return value.is_binary(); }
std::string_view GetNumberText(const ExactJson& number);

// Returns a value that FormatExactJson writes as `text`, which is any valid JSON.
inline ExactJson MakeVerbatimValue(std::string_view text) {
  return ExactJson::binary({text.begin(), text.end()});
}

// Serializes `value` on one line. It may also hold ordinary numbers.
std::string FormatExactJson(const ExactJson& value);
// Returns a text that is equal for two values if and only if JSON Schema takes them as equal.
std::string FormatCanonicalValue(const ExactJson& value);

// Returns the JSON pointer from `root` to `target`, shortened for an error message.
std::string FormatLocation(const ExactJson& root, const ExactJson& target);
// Escapes `text` as in JSON, and shortens it for an error message.
std::string AbbreviateText(std::string_view text);

// The number `sign * digits * 10^exponent`.
struct Decimal {
  static constexpr size_t kMaxDivisorDigitCount = 18;

  explicit Decimal(const ExactJson& number);

  bool IsInteger() const { return exponent >= 0; }
  // `divisor` is positive, and has at most kMaxDivisorDigitCount digits.
  bool IsMultipleOf(const Decimal& divisor) const;
  // Returns -1, 0 or 1 if this number is below, equal to or above `other`.
  int CompareTo(const Decimal& other) const;

  int sign = 0;
  std::string digits;  // Without leading and trailing zeros, so 0 has none.
  int64_t exponent = 0;
};

// Returns the value of a non-negative integer, which saturates at UINT32_MAX.
std::optional<uint32_t> ReadCount(const ExactJson& value);

}  // namespace codedlm::schema
