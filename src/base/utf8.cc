#include "base/utf8.h"

#include <utility>

namespace codedlm {
namespace {

constexpr std::string_view kReplacementCharacter = "\xef\xbf\xbd";

// Returns 0 if `byte` cannot start a character.
size_t GetSequenceLength(char byte) {
  const auto value = static_cast<uint8_t>(byte);
  if (value < 0x80) return 1;
  if (value < 0xc2) return 0;
  if (value < 0xe0) return 2;
  if (value < 0xf0) return 3;
  return value < 0xf5 ? 4 : 0;
}

// The second byte's range excludes overlong forms, surrogates and values above U+10FFFF.
bool CanContinueSequence(std::string_view prefix, char byte) {
  if (!IsContinuationByte(byte)) return false;
  const auto value = static_cast<uint8_t>(byte);
  if (prefix == "\xe0") return value >= 0xa0;
  if (prefix == "\xed") return value < 0xa0;
  if (prefix == "\xf0") return value >= 0x90;
  if (prefix == "\xf4") return value < 0x90;
  return true;
}

}  // namespace

std::string Utf8Decoder::DecodeBytes(std::string_view bytes) {
  std::string text;
  for (const char byte : bytes) {
    if (!CanContinueSequence(partial_character_, byte)) text += FinishStream();
    partial_character_ += byte;
    const size_t length = GetSequenceLength(partial_character_.front());
    if (length == 0) {
      text += FinishStream();
    } else if (length == partial_character_.size()) {
      text += partial_character_;
      partial_character_.clear();
    }
  }
  return text;
}

std::string Utf8Decoder::FinishStream() {
  if (partial_character_.empty()) return {};
  partial_character_.clear();
  return std::string(kReplacementCharacter);
}

std::string_view TakeCharacter(std::string_view& text) {
  const size_t length = GetSequenceLength(text.front());
  return std::exchange(text, text.substr(length)).substr(0, length);
}

std::string_view TruncateUtf8(std::string_view text, size_t max_size) {
  if (text.size() <= max_size) return text;
  while (max_size > 0 && IsContinuationByte(text[max_size])) --max_size;
  return text.substr(0, max_size);
}

}  // namespace codedlm
