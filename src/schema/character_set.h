#pragma once

#include <compare>
#include <optional>
#include <string_view>
#include <vector>

namespace codedlm::schema {

inline constexpr char32_t kAsciiSize = 128;
inline constexpr char32_t kMaxCodePoint = 0x10ffff;

// Removes and returns the first character of `text`, which is valid UTF-8 and not empty.
char32_t TakeCodePoint(std::string_view& text);

// A set of code points, as the ascending list of those at which membership changes.
class CharacterSet {
 public:
  static CharacterSet MakeRange(char32_t first, char32_t last);
  static CharacterSet MakeList(std::u32string_view characters);
  static CharacterSet MakeAlphanumeric();  // In ASCII.
  // Returns the Unicode general category `name`, such as L, Lu or Letter.
  static std::optional<CharacterSet> FindCategory(std::string_view name);

  bool IsEmpty() const { return boundaries_.empty(); }
  bool Contains(char32_t character) const;
  const std::vector<char32_t>& GetBoundaries() const { return boundaries_; }
  // Sets the membership of `first` and all later characters. Calls come in ascending order.
  void AssignFrom(char32_t first, bool is_member);

  CharacterSet operator~() const;
  CharacterSet operator|(const CharacterSet& other) const;
  CharacterSet operator-(const CharacterSet& other) const { return ~(~*this | other); }
  // NOLINTNEXTLINE(modernize-use-nullptr): a false positive of clang-tidy 14.
  auto operator<=>(const CharacterSet&) const = default;

 private:
  std::vector<char32_t> boundaries_;
};

}  // namespace codedlm::schema
