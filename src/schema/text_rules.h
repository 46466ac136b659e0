#pragma once

#include <compare>
#include <map>
#include <span>
#include <string>
#include <tuple>

#include "schema/character_set.h"
#include "schema/network.h"
#include "schema/pattern.h"

namespace codedlm::schema {

struct StringLimits {
  const PatternAutomaton* pattern = nullptr;
  uint32_t min_length = 0;  // In code points.
  uint32_t max_length = kUnlimitedCount;
  // NOLINTNEXTLINE(modernize-use-nullptr): a false positive of clang-tidy 14.
  auto operator<=>(const StringLimits&) const = default;
};

// Adds JSON strings and free text to a network, and shares the paths that they have in common. All
// accept valid UTF-8 only, and no escape of half a surrogate pair.
class TextRules {
 public:
  // One byte of a character's encoding, which holds the next `bit_count` bits of the code point.
  struct Digit {
    int bit_count = 0;
    uint8_t offset = 0;  // Is added to the bits.
    bool is_hexadecimal = false;
  };

  explicit TextRules(Network& network) : network_(network) {}

  // Returns the first node of a rule for the JSON strings within `limits`.
  Result<NodeId> GetStringRule(const StringLimits& limits);

  // The remaining methods add paths from `source`, and return the node at their end.

  // The JSON string of `text`, without its opening quote.
  NodeId AppendStringContent(NodeId source, std::string_view text);
  // Any text through the first occurrence of `terminator`, which is ASCII and not empty.
  NodeId AppendTextUntil(NodeId source, std::string_view terminator);
  // Any text, also an empty one, that contains none of `strings`, which are ASCII and not empty.
  Result<NodeId> AppendTextWithout(NodeId source, const std::vector<std::string>& strings);

 private:
  void AddDigits(NodeId source, std::span<const Digit> digits, const CharacterSet& values,
                 NodeId target);
  void AddNonAsciiCharacters(NodeId source, const CharacterSet& characters, NodeId target);
  // Returns a rule for one of `characters` in a JSON string.
  NodeId GetCharacterRule(const CharacterSet& characters);

  Network& network_;
  std::map<std::tuple<const Digit*, NodeId, CharacterSet>, NodeId> digit_nodes_;
  std::map<CharacterSet, NodeId> character_rules_;
  std::map<std::pair<NodeId, char32_t>, NodeId> content_nodes_;  // By source and character.
  std::map<StringLimits, NodeId> string_rules_;
};

}  // namespace codedlm::schema
