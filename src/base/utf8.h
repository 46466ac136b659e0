#pragma once

#include <cstddef>
#include <cstdint>
#include <string>
#include <string_view>

namespace codedlm {

inline bool IsContinuationByte(char byte) { return (static_cast<uint8_t>(byte) & 0xc0) == 0x80; }

// Converts a byte stream to valid UTF-8. Each maximal ill-formed subsequence becomes U+FFFD, as in
// Python and browsers, and the output does not depend on how the input is split.
class Utf8Decoder {
 public:
  // Returns the characters that `bytes` completes.
  std::string DecodeBytes(std::string_view bytes);
  // Returns U+FFFD if the stream ends inside a character, and otherwise nothing.
  std::string FinishStream();

 private:
  std::string partial_character_;
};

inline bool IsValidUtf8(std::string_view bytes) {
  return Utf8Decoder().DecodeBytes(bytes) == bytes;
}

inline std::string_view SkipByteOrderMark(std::string_view text) {
  constexpr std::string_view kByteOrderMark = "\xef\xbb\xbf";
  return text.substr(text.starts_with(kByteOrderMark) ? kByteOrderMark.size() : 0);
}

// Removes and returns the first character of `text`, which is valid UTF-8 and not empty.
std::string_view TakeCharacter(std::string_view& text);

// Returns the longest prefix of valid UTF-8 `text` that has whole characters and at most `max_size`
// bytes.
std::string_view TruncateUtf8(std::string_view text, size_t max_size);

}  // namespace codedlm
