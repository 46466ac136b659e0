#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/token_id.h"

// Reads the numbers and strings that a model writes without a mask, which need not be valid JSON,
// and compares their spellings.

namespace codedlm::schema {

inline constexpr std::string_view kWhitespaceBytes = " \t\r\n";

// The bytes of consecutive tokens that the model chose without a mask.
struct ModelText {
  enum class End {
    kOpen,     // A lookahead can supply more bytes.
    kAnswer,   // An end token follows.
    kTooLong,  // The lookahead has reached its limit.
  };

  std::string bytes;
  End end = End::kOpen;
  // Of a whole lookahead. A special token has no bytes.
  std::vector<TokenId> tokens = {};
};

struct ModelValue {
  enum class End {
    kComplete,
    kUnterminated,  // A string with a raw newline, or a value that exceeds the lookahead.
    // Not text: a control character, invalid UTF-8, or white space that fills the lookahead.
    kBinary,
  };

  std::string content;  // Without the quotes and the trailing spaces. Escapes are not decoded.
  bool is_quoted = false;
  End end = End::kComplete;
};

inline bool IsDigitByte(char byte) { return byte >= '0' && byte <= '9'; }
inline bool IsLetterByte(char byte) { return (byte | 0x20) >= 'a' && (byte | 0x20) <= 'z'; }
inline bool IsValueEndByte(char byte) {
  return byte == '}' || byte == ']' || byte == '\n' || byte == '\r';
}
bool ContainsDigit(std::string_view text);
std::string RemoveWhitespace(std::string text);

// Returns the value at the start of `text`, after any white space, or nullopt if more bytes are
// needed. Without quotes, it ends at a bracket, a newline, a quote, or a comma that `comma_rule`
// selects.
enum class CommaRule { kAny, kAfterNumber };  // kAfterNumber: only if no digit follows.
std::optional<ModelValue> ReadModelValue(const ModelText& text, CommaRule comma_rule);

// Returns the first name, item or other value of `text` after any opening brackets, or nullopt if
// more bytes are needed.
std::optional<ModelValue> ReadFirstScalar(ModelText text);

// Returns the name of the member that starts `text`, with any quotes or none, or nullopt if more
// bytes are needed.
std::optional<ModelValue> ReadModelName(const ModelText& text);

// Returns "true" or "false" if `text` starts with such a clause, `text` if it is a whole answer of
// numbers, and otherwise an empty string. Returns nullopt if more bytes are needed.
std::optional<std::string> ReadScalarAnswer(const ModelText& text);

// Returns whether a name or a value in `text` is empty, or starts like "none", "no allergies" or 0.
bool StatesAbsence(std::string_view text);

// Returns whether `character`, a result of Utf8Decoder, is U+FFFD or a control character other than
// white space.
bool IsBinaryCharacter(std::string_view character);

// Returns whether the value at the start of `text` is binary data, and not text with a damaged
// character, or nullopt if more bytes are needed. A value is text if it states a literal or a
// number, or has several multi-byte characters, before its first binary byte, or if it is closed.
std::optional<bool> IsBinaryData(const ModelText& text);

// Returns "true" for yes or true, "false" for no or false, and otherwise `words`.
std::string_view NormalizeBoolean(std::string_view words);

// Returns "true" or "false" if the first clause of `content` is one word with that meaning, as in
// "No, cows do not fly". Otherwise returns an empty string.
std::string FindLeadingBoolean(std::string_view content);

// Returns whether `content` continues like "Yes, unless it rains".
bool HasConditionAfterFirstWord(std::string_view content);

// Returns whether the first clause of `content` is the word null or none, as in "None (no dose)".
bool StartsWithNull(std::string_view content);

// Returns whether `text`, which follows a literal or a listed string, can make that value one of
// several or conditional, as " or false" does. Returns nullopt if more bytes are needed.
std::optional<bool> StartsWithQualifier(const ModelText& text);

// Returns whether `text` starts with a further item after any white space, or nullopt if more bytes
// are needed. With `follows_container`, only a container counts, because a word can be a unit.
std::optional<bool> StartsWithData(const ModelText& text, bool follows_container);

// Returns whether `text`, an object without its closing brace, has the `type` of a JSON schema, and
// otherwise at most a `title` and a `description`: strings that have no digit and state no boolean.
bool IsSchemaWithoutValue(std::string_view text);

// Returns whether the quote at `quote_offset` ends its string, and is not an unescaped part of it,
// or nullopt if more bytes are needed.
std::optional<bool> IsClosingQuote(const ModelText& text, size_t quote_offset);

// Returns `content` in lower case, without the spaces, underscores and hyphens between words, and
// without a final period, comma or exclamation mark.
std::string NormalizeWords(std::string_view content);

// Returns `content` in a normal form: its numbers without thousands separators, and each word and
// symbol that is not known to leave them unchanged, as a unit does. A date has the order of
// RFC 3339.
std::vector<std::string> ListQuantityTerms(std::string_view content);

}  // namespace codedlm::schema
