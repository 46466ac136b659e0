#include "text/jinja/marked_text.h"

#include <utf8proc.h>

#include <algorithm>
#include <array>
#include <span>

#include "base/bytes.h"
#include "base/status.h"
#include "base/unicode_version.h"

namespace codedlm::text {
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

// Unicode's property Cased, for a character that is not case-ignorable.
bool IsCased(int32_t code_point) {
  // Ordinal indicators, Roman numerals and enclosed letters.
  constexpr std::array<std::pair<int32_t, int32_t>, 7> kCasedSymbolRanges = {{{0xaa, 0xaa},
                                                                              {0xba, 0xba},
                                                                              {0x2160, 0x217f},
                                                                              {0x24b6, 0x24e9},
                                                                              {0x1f130, 0x1f149},
                                                                              {0x1f150, 0x1f169},
                                                                              {0x1f170, 0x1f189}}};
  const utf8proc_category_t category =
      utf8proc_category(static_cast<int32_t>(FindStableCharacter(code_point, UnicodeVersion::k15)));
  return category == UTF8PROC_CATEGORY_LU || category == UTF8PROC_CATEGORY_LL ||
         category == UTF8PROC_CATEGORY_LT ||
         std::ranges::any_of(kCasedSymbolRanges, [&](const auto& range) {
           return code_point >= range.first && code_point <= range.second;
         });
}

// Unicode's property Case_Ignorable.
bool IsCaseIgnorable(int32_t code_point) {
  constexpr std::u32string_view kMidWordPunctuation =
      U"'.:\u00b7\u0387\u055f\u05f4\u2018\u2019\u2024\u2027\ufe13\ufe52\ufe55\uff07\uff0e\uff1a";
  const utf8proc_category_t category =
      utf8proc_category(static_cast<int32_t>(FindStableCharacter(code_point, UnicodeVersion::k15)));
  return category == UTF8PROC_CATEGORY_MN || category == UTF8PROC_CATEGORY_ME ||
         category == UTF8PROC_CATEGORY_CF || category == UTF8PROC_CATEGORY_LM ||
         category == UTF8PROC_CATEGORY_SK ||
         kMidWordPunctuation.find(static_cast<char32_t>(code_point)) != std::u32string_view::npos;
}

// Skips case-ignorable characters at the start of `text`.
bool StartsWithCasedLetter(std::string_view text) {
  for (size_t offset = 0; offset < text.size();) {
    const Character character = ReadCharacter(text, offset);
    if (!IsCaseIgnorable(character.code_point)) return IsCased(character.code_point);
    offset += character.bytes.size();
  }
  return false;
}

// Unicode's full case mapping, without its rules that depend on the context. A character whose
// other case has several characters, such as U+00DF, folds to their lower case.
std::string ConvertCharacterCase(int32_t code_point, bool is_upper) {
  constexpr int32_t kCapitalDottedI = 0x130;
  const bool may_expand = is_upper ? utf8proc_category(code_point) != UTF8PROC_CATEGORY_LU
                                   : code_point == kCapitalDottedI;
  std::array<int32_t, 4> folded{};
  const auto folded_count = may_expand
                                ? utf8proc_decompose_char(code_point, folded.data(), folded.size(),
                                                          UTF8PROC_CASEFOLD, nullptr)
                                : 0;
  std::string text;
  for (const int32_t part :
       folded_count > 1 ? std::span(folded.data(), folded_count) : std::span(&code_point, 1)) {
    const int32_t converted = (is_upper ? utf8proc_toupper : utf8proc_tolower)(part);
    const bool is_in_version_15 = IsAssignedCharacter(part, UnicodeVersion::k15) &&
                                  IsAssignedCharacter(converted, UnicodeVersion::k15);
    text += EncodeCodePoint(is_in_version_15 ? converted : part).value();
  }
  return text;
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
  constexpr int32_t kCapitalSigma = 0x3a3;
  MarkedText result;
  bool follows_letter = false;
  for (size_t offset = 0; offset < text_.size();) {
    const Character character = ReadCharacter(text_, offset);
    const size_t end = offset + character.bytes.size();
    const bool is_final_sigma = !is_upper && character.code_point == kCapitalSigma &&
                                follows_letter &&
                                !StartsWithCasedLetter(std::string_view{text_}.substr(end));
    result.AppendText(
        {is_final_sigma ? "\u03c2" : ConvertCharacterCase(character.code_point, is_upper),
         marks_[offset]});
    if (!IsCaseIgnorable(character.code_point)) follows_letter = IsCased(character.code_point);
    offset = end;
  }
  return result;
}

MarkedText MarkedText::ConvertToTitleCase() const {
  const int32_t code_point = ReadCharacter(text_, 0).code_point;
  const int32_t title = utf8proc_totitle(code_point);
  if (IsAssignedCharacter(code_point, UnicodeVersion::k15) &&
      IsAssignedCharacter(title, UnicodeVersion::k15) &&
      (title != utf8proc_toupper(code_point) || utf8proc_category(title) == UTF8PROC_CATEGORY_LT)) {
    return {EncodeCodePoint(title).value(), marks_[0]};
  }
  // The upper case of one character can have several, of which only the first stays upper case.
  MarkedText upper = ConvertCase(true);
  const std::vector<size_t> offsets = upper.GetCharacterOffsets();
  const size_t first_size = offsets[1];
  // The upper case of U+0149 starts with an apostrophe.
  if (!IsCased(ReadCharacter(upper.text_, 0).code_point)) return upper;
  // An iota subscript becomes a letter only in upper case.
  if (offsets.size() > 2 && upper.text_.ends_with("\u0399"))
    return {upper.text_.substr(0, offsets[offsets.size() - 2]) + "\u0345", marks_[0]};
  MarkedText result = upper.GetSubstring(0, first_size);
  result.AppendText(upper.GetSubstring(first_size).ConvertCase(false));
  return result;
}

std::optional<std::string> EncodeCodePoint(int32_t code_point) {
  if (!utf8proc_codepoint_valid(code_point)) return std::nullopt;
  std::array<uint8_t, 4> bytes{};
  const auto size = utf8proc_encode_char(code_point, bytes.data());
  return std::string(ViewText(bytes).substr(0, size));
}

}  // namespace codedlm::text
