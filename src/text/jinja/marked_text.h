#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

namespace codedlm::text {

// Valid UTF-8 text in which each byte is either markup, written by a model's author, or content,
// written by a user. Every operation keeps each byte's mark.
class MarkedText {
 public:
  MarkedText() = default;
  static MarkedText FromMarkup(std::string text) { return {std::move(text), kMarkup}; }
  static MarkedText FromContent(std::string text) { return {std::move(text), kContent}; }

  const std::string& GetText() const { return text_; }
  // Whether all `size` bytes from `offset` are markup.
  bool IsMarkup(size_t offset, size_t size) const {
    const std::string_view marks = marks_;
    return marks.substr(offset, size).find(kContent) == std::string_view::npos;
  }

  void AppendText(const MarkedText& other);
  // The range must start and end at character boundaries.
  MarkedText GetSubstring(size_t offset, size_t size = std::string::npos) const;
  // Returns the offset of each character, and then the text's size.
  std::vector<size_t> GetCharacterOffsets() const;
  // As Python's str.strip: removes `characters`, or else Unicode whitespace, from the chosen ends.
  MarkedText StripCharacters(bool strips_start, bool strips_end,
                             std::optional<std::string_view> characters = std::nullopt) const;
  // Converts each character to upper or lower case.
  MarkedText ConvertCase(bool is_upper) const;
  // The text must be one character.
  MarkedText ConvertToTitleCase() const;

 private:
  static constexpr char kMarkup = 'm';
  static constexpr char kContent = 'c';

  MarkedText(std::string text, char mark) : text_(std::move(text)), marks_(text_.size(), mark) {}

  std::string text_;
  std::string marks_;  // One per byte of text_.
};

// Returns the UTF-8 form of `code_point`, or nullopt if it is not a Unicode scalar value.
std::optional<std::string> EncodeCodePoint(int32_t code_point);

}  // namespace codedlm::text
