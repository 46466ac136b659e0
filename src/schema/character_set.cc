#include "schema/character_set.h"

#include <utf8proc.h>

#include <algorithm>
#include <map>

#include "base/unicode_version.h"

namespace codedlm::schema {
namespace {

// Returns the first character and the two-letter name of each run of one general category.
std::vector<std::pair<char32_t, std::string_view>> ListCategoryRuns() {
  std::vector<std::pair<char32_t, std::string_view>> runs;
  for (char32_t character = 0; character <= kMaxCodePoint; ++character) {
    const char32_t stable_character = FindStableCharacter(character, UnicodeVersion::k15);
    const std::string_view name(utf8proc_category_string(static_cast<int32_t>(stable_character)),
                                2);
    if (runs.empty() || runs.back().second != name) runs.emplace_back(character, name);
  }
  return runs;
}

}  // namespace

char32_t TakeCodePoint(std::string_view& text) {
  utf8proc_int32_t character = 0;
  const utf8proc_ssize_t size =
      utf8proc_iterate(reinterpret_cast<const uint8_t*>(text.data()), std::ssize(text), &character);
  text.remove_prefix(std::max<utf8proc_ssize_t>(size, 1));
  return character;
}

CharacterSet CharacterSet::MakeRange(char32_t first, char32_t last) {
  CharacterSet set;
  set.boundaries_ = {first, last + 1};
  return set;
}

CharacterSet CharacterSet::MakeList(std::u32string_view characters) {
  CharacterSet set;
  for (const char32_t character : characters) set = set | MakeRange(character, character);
  return set;
}

CharacterSet CharacterSet::MakeAlphanumeric() {
  return MakeRange('0', '9') | MakeRange('A', 'Z') | MakeRange('a', 'z');
}

std::optional<CharacterSet> CharacterSet::FindCategory(std::string_view name) {
  static const auto kRuns = ListCategoryRuns();
  static const std::map<std::string_view, std::string_view> kShortNames = {
      {"Letter", "L"},   {"Uppercase_Letter", "Lu"}, {"Lowercase_Letter", "Ll"}, {"Mark", "M"},
      {"Number", "N"},   {"Decimal_Number", "Nd"},   {"Punctuation", "P"},       {"Symbol", "S"},
      {"Separator", "Z"}};
  if (const auto entry = kShortNames.find(name); entry != kShortNames.end()) name = entry->second;
  CharacterSet set;
  for (const auto& [first, category] : kRuns) set.AssignFrom(first, category.starts_with(name));
  if (name.empty() || set.IsEmpty()) return std::nullopt;
  return set;
}

bool CharacterSet::Contains(char32_t character) const {
  return (std::ranges::upper_bound(boundaries_, character) - boundaries_.begin()) % 2 == 1;
}

void CharacterSet::AssignFrom(char32_t first, bool is_member) {
  if (is_member != (boundaries_.size() % 2 == 1)) boundaries_.push_back(first);
}

CharacterSet CharacterSet::operator~() const {
  CharacterSet complement = *this;
  std::vector<char32_t>& boundaries = complement.boundaries_;
  Contains(0) ? boundaries.erase(boundaries.begin()) : boundaries.insert(boundaries.begin(), 0);
  return complement;
}

CharacterSet CharacterSet::operator|(const CharacterSet& other) const {
  std::vector<char32_t> boundaries;
  std::ranges::set_union(boundaries_, other.boundaries_, std::back_inserter(boundaries));
  CharacterSet set;
  for (const char32_t first : boundaries)
    set.AssignFrom(first, Contains(first) || other.Contains(first));
  return set;
}

}  // namespace codedlm::schema
