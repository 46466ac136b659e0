#include "model/text/jinja/marked_text.h"

#include <utf8proc.h>

#include <array>

#include "base/bytes.h"
#include "base/status.h"

namespace codedlm::model {
namespace {

struct Character {
  int32_t code_point = 0;
  std::string_view bytes;
};

Character ReadCharacter(std::string_view text, size_t offset) {
  const ByteView rest = ViewBytes(text).subspan(offset);
  Character character;
  const auto size = utf8proc_iterate(rest.data(), std::ssize(rest), &character.code_point);
  CODEDLM_CHECK(size > 0);
  character.bytes = text.substr(offset, size);
  return character;
}

// The definition of Python's str.isspace.
bool IsWhitespace(int32_t code_point) {
  const utf8proc_property_t& property = *utf8proc_get_property(code_point);
  return property.category == UTF8PROC_CATEGORY_ZS ||
         property.bidi_class == UTF8PROC_BIDI_CLASS_WS ||
         property.bidi_class == UTF8PROC_BIDI_CLASS_B ||
         property.bidi_class == UTF8PROC_BIDI_CLASS_S;
}

}  // namespace

void MarkedText::AppendText(const MarkedText& other) {
  text_ += other.text_;
  marks_ += other.marks_;
}

MarkedText MarkedText::GetSubstring(size_t offset, size_t size) const {
  MarkedText result;
  result.text_ = text_.substr(offset, size);
  result.marks_ = marks_.substr(offset, size);
  return result;
}

std::vector<size_t> MarkedText::GetCharacterOffsets() const {
  std::vector<size_t> offsets = {0};
  while (offsets.back() < text_.size()) {
    offsets.push_back(offsets.back() + ReadCharacter(text_, offsets.back()).bytes.size());
  }
  return offsets;
}

MarkedText MarkedText::StripCharacters(bool strips_start, bool strips_end,
                                       std::optional<std::string_view> characters) const {
  size_t kept_start = text_.size();
  size_t kept_end = 0;
  for (size_t offset = 0; offset < text_.size();) {
    const Character character = ReadCharacter(text_, offset);
    const bool is_stripped = characters ? characters->find(character.bytes) != std::string::npos
                                        : IsWhitespace(character.code_point);
    if (!is_stripped) kept_start = std::min(kept_start, offset);
    offset += character.bytes.size();
    if (!is_stripped) kept_end = offset;
  }
  const size_t start = strips_start ? kept_start : 0;
  const size_t end = strips_end ? kept_end : text_.size();
  return start < end ? GetSubstring(start, end - start) : MarkedText();
}

MarkedText MarkedText::ConvertCase(bool is_upper) const {
  MarkedText result;
  for (size_t offset = 0; offset < text_.size();) {
    const Character character = ReadCharacter(text_, offset);
    const int32_t converted =
        (is_upper ? utf8proc_toupper : utf8proc_tolower)(character.code_point);
    result.AppendText({EncodeCodePoint(converted).value(), marks_[offset]});
    offset += character.bytes.size();
  }
  return result;
}

std::optional<std::string> EncodeCodePoint(int32_t code_point) {
  if (!utf8proc_codepoint_valid(code_point)) return std::nullopt;
  std::array<uint8_t, 4> bytes{};
  const auto size = utf8proc_encode_char(code_point, bytes.data());
  return std::string(ViewText(bytes).substr(0, size));
}

}  // namespace codedlm::model
