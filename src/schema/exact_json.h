#pragma once

#include <compare>
#include <cstdint>
#include <nlohmann/json.hpp>
#include <optional>
#include <string>
#include <string_view>

namespace codedlm::schema {

// A JSON value in which each number is a binary value that holds its text, so no digit is lost.
using ExactJson = nlohmann::json;

// Of a JSON answer, and of the arguments of a validated tool call.
inline constexpr int kMaxAnswerDepth = 256;

// Returns the size of the JSON value that starts `text`, or npos if it might continue after `text`.
size_t FindValueSize(std::string_view text);

// Selects among the values of a name that an object repeats.
struct RepeatedNames {
  size_t selected_index = 0;     // A name with fewer values gets its last one.
  bool has_later_value = false;  // Set by the parser if a name has a value after `selected_index`.
};

// Returns nullopt unless `text` is JSON of at most `max_depth` levels. Without `repeated_names`,
// the last value of a repeated name counts.
std::optional<ExactJson> ParseExactJson(std::string_view text, size_t max_depth,
                                        RepeatedNames* repeated_names = nullptr);

inline bool IsNumber(const ExactJson& value) { return value.is_binary(); }
std::string_view GetNumberText(const ExactJson& number);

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
