#include "schema/text_rules.h"

#include <algorithm>
#include <array>
#include <map>
#include <set>
#include <utility>

#include "schema/token_vocabulary.h"

namespace codedlm::schema {
namespace {

using Digit = TextRules::Digit;

constexpr std::string_view kEscapedCharacters = "\"/\\\b\f\n\r\t";
constexpr std::string_view kEscapeLetters = "\"/\\bfnrt";
constexpr char32_t kPlaneSize = 0x10000;

constexpr Digit kContinuation = {6, 0x80};
constexpr Digit kHex = {4, 0, true};
constexpr Digit kBackslash = {0, '\\'};
constexpr Digit kLetterU = {0, 'u'};
constexpr Digit kHexD = {0, 0xd, true};
constexpr Digit kOneByte[] = {{7, 0}};
constexpr Digit kTwoBytes[] = {{5, 0xc0}, kContinuation};
constexpr Digit kThreeBytes[] = {{4, 0xe0}, kContinuation, kContinuation};
constexpr Digit kFourBytes[] = {{3, 0xf0}, kContinuation, kContinuation, kContinuation};
// These two follow a backslash.
constexpr Digit kUnicodeEscape[] = {kLetterU, kHex, kHex, kHex, kHex};
constexpr Digit kSurrogatePair[] = {kLetterU, kHexD, {2, 0x8, true}, kHex, kHex, kBackslash,
                                    kLetterU, kHexD, {2, 0xc, true}, kHex, kHex};

// Returns the members of `characters` from `first` to `last` that are not surrogates.
CharacterSet SelectCharacters(const CharacterSet& characters, char32_t first, char32_t last) {
  return characters -
         (~CharacterSet::MakeRange(first, last) | CharacterSet::MakeRange(0xd800, 0xdfff));
}

// No JSON writer escapes these.
const CharacterSet& GetUnescapedCharacters() {
  static const CharacterSet kCharacters =
      CharacterSet::MakeAlphanumeric() | CharacterSet::MakeList(U" _-.");
  return kCharacters;
}

// A pattern's state, together with the length so far as long as that is below the minimum.
struct StringState {
  uint16_t pattern_state = 0;
  uint32_t length = 0;
  std::vector<uint32_t> targets;  // By symbol.
  std::vector<uint32_t> sources;
  uint32_t distance = kUnlimitedCount;  // The fewest characters to an accepting state.
};

Result<std::vector<StringState>> ListStringStates(Network& network, const PatternAutomaton& pattern,
                                                  uint32_t min_length) {
  std::vector<StringState> states(1);
  std::map<std::pair<uint16_t, uint32_t>, uint32_t> indexes = {{{0, 0}, 0}};
  std::vector<uint32_t> reached_indexes;
  for (uint32_t index = 0; index < states.size(); ++index) {
    CODEDLM_RETURN_IF_ERROR(network.ChargeSteps(kStepsPerLookup * (pattern.symbol_count + 5)));
    const PatternAutomaton::State& pattern_state = pattern.states[states[index].pattern_state];
    if (pattern_state.is_accepting && states[index].length == min_length) {
      states[index].distance = 0;
      reached_indexes.push_back(index);
    }
    const uint32_t length = std::min(states[index].length + 1, min_length);
    for (const uint16_t next_state : pattern_state.next_states) {
      const auto [entry, is_new] = indexes.try_emplace({next_state, length}, states.size());
      if (is_new) states.push_back({next_state, length});
      states[index].targets.push_back(entry->second);
      states[entry->second].sources.push_back(index);
    }
  }
  for (size_t position = 0; position < reached_indexes.size(); ++position) {
    const StringState& state = states[reached_indexes[position]];
    for (const uint32_t source : state.sources) {
      if (states[source].distance != kUnlimitedCount) continue;
      states[source].distance = state.distance + 1;
      reached_indexes.push_back(source);
    }
  }
  return states;
}

// Returns for each state the first one that survives the same texts of up to kMaxShortTokenSize
// characters. In a repetition such as {1,40}, most states then share one walk over the vocabulary.
std::vector<uint32_t> FindShortTextStates(const std::vector<StringState>& states,
                                          uint32_t max_length, StepBudget& budget) {
  std::vector<uint32_t> first_states(states.size());
  for (size_t size = 0; size < TokenVocabulary::kMaxShortTokenSize; ++size) {
    const std::vector<uint32_t> previous_states = std::exchange(first_states, {});
    std::map<std::vector<uint32_t>, uint32_t> indexes;
    std::vector<uint32_t> signature;
    for (const StringState& state : states) {
      signature.clear();
      for (const uint32_t target : state.targets) {
        signature.push_back(states[target].distance < max_length ? previous_states[target] + 1 : 0);
      }
      first_states.push_back(indexes.try_emplace(signature, first_states.size()).first->second);
    }
    const size_t step_count = states.size() * (kStepsPerLookup + signature.size());
    if (!budget.ChargeSteps(step_count) || first_states == previous_states) break;
  }
  return first_states;
}

}  // namespace

void TextRules::AddDigits(NodeId source, std::span<const Digit> digits, const CharacterSet& values,
                          NodeId target) {
  if (values.IsEmpty()) return;
  const Digit& digit = digits.front();
  const std::span<const Digit> later_digits = digits.subspan(1);
  char32_t slice_size = 1;
  for (const Digit& later_digit : later_digits) slice_size <<= later_digit.bit_count;
  network_.GetBudget().ChargeSteps((kStepsPerLookup << digit.bit_count) +
                                   values.GetBoundaries().size());
  std::vector<std::pair<uint8_t, NodeId>> edges;
  for (char32_t bits = 0; bits < char32_t{1} << digit.bit_count; ++bits) {
    const CharacterSet slice = values.GetSlice(bits * slice_size, slice_size);
    if (slice.IsEmpty()) continue;
    NodeId next_node = target;
    if (!later_digits.empty()) {
      const auto [entry, is_new] = digit_nodes_.try_emplace({later_digits.data(), target, slice});
      if (is_new) AddDigits(entry->second = network_.AddNode(), later_digits, slice, target);
      next_node = entry->second;
    }
    const uint8_t value = digit.offset + bits;
    edges.emplace_back(digit.is_hexadecimal ? "0123456789abcdef"[value] : value, next_node);
    if (digit.is_hexadecimal && value >= 10) edges.emplace_back('A' + value - 10, next_node);
  }
  std::ranges::sort(edges);
  for (const auto& [byte, node] : edges) network_.AddByteEdge(source, byte, byte, node);
}

void TextRules::AddNonAsciiCharacters(NodeId source, const CharacterSet& characters,
                                      NodeId target) {
  AddDigits(source, kTwoBytes, SelectCharacters(characters, kAsciiSize, 0x7ff), target);
  AddDigits(source, kThreeBytes, SelectCharacters(characters, 0x800, kPlaneSize - 1), target);
  AddDigits(source, kFourBytes, SelectCharacters(characters, kPlaneSize, kMaxCodePoint), target);
}

NodeId TextRules::GetCharacterRule(const CharacterSet& characters) {
  const auto [entry, is_new] = character_rules_.try_emplace(characters);
  if (!is_new) return entry->second;
  const NodeId rule = entry->second = network_.AddNode();
  network_.GetBudget().ChargeSteps(10 * kStepsPerLookup * characters.GetBoundaries().size());
  AddDigits(rule, kOneByte,
            characters - (CharacterSet::MakeRange(0, ' ' - 1) | CharacterSet::MakeList(U"\"\\")),
            kReturnNode);
  AddNonAsciiCharacters(rule, characters, kReturnNode);
  const NodeId after_backslash = network_.AppendText(rule, "\\");
  for (size_t index = 0; index < kEscapeLetters.size(); ++index) {
    if (!characters.Contains(kEscapedCharacters[index])) continue;
    network_.AddByteEdge(after_backslash, kEscapeLetters[index], kEscapeLetters[index],
                         kReturnNode);
  }
  // Otherwise a model that means \n in [a-z]+ would write the escape of some letter.
  const CharacterSet escaped =
      characters.Contains('\\') ? characters : characters - GetUnescapedCharacters();
  AddDigits(after_backslash, kUnicodeEscape, SelectCharacters(escaped, 0, kPlaneSize - 1),
            kReturnNode);
  AddDigits(after_backslash, kSurrogatePair,
            escaped.GetSlice(kPlaneSize, kMaxCodePoint + 1 - kPlaneSize), kReturnNode);
  return rule;
}

Result<NodeId> TextRules::GetStringRule(const StringLimits& limits) {
  const auto [entry, is_new] = string_rules_.try_emplace(limits);
  if (!is_new) return entry->second;
  const PatternAutomaton any_text = {{{0, 0}}, 1, {{{0}, true}}};
  const PatternAutomaton& pattern = limits.pattern != nullptr ? *limits.pattern : any_text;
  const uint32_t max_length = limits.max_length;
  CODEDLM_ASSIGN_OR_RETURN(const auto states,
                           ListStringStates(network_, pattern, limits.min_length));
  const NodeId rule = entry->second = network_.AddNode();
  if (states[0].distance == kUnlimitedCount || states[0].distance > max_length) return rule;
  const NodeId first_node = rule + 1;
  // Below this count, no short token comes near enough to `max_length` to be cut.
  int64_t count_limit = max_length;
  for (const StringState& state : states) {
    if (state.distance < max_length)
      count_limit = std::min<int64_t>(count_limit, max_length - state.distance);
  }
  count_limit =
      std::max<int64_t>(count_limit + 1 - int64_t{TokenVocabulary::kMaxShortTokenSize}, 0);
  for (const uint32_t index : FindShortTextStates(states, max_length, network_.GetBudget())) {
    const NodeId node =
        network_.AddNode(limits.pattern == nullptr
                             ? Node{.free_text_limit = max_length}
                             : Node{.short_text_node = first_node + index,
                                    .short_text_count_limit = static_cast<uint32_t>(count_limit)});
    network_.SetValueKind(node, ValueKind::kString);
  }
  network_.AddByteEdge(rule, '"', '"', first_node);
  std::map<std::vector<bool>, NodeId> rules_by_symbols;
  for (uint32_t index = 0; index < states.size(); ++index) {
    const std::vector<uint32_t>& targets = states[index].targets;
    for (const uint32_t target : std::set(targets.begin(), targets.end())) {
      // A character is allowed only if the string can still end within max_length.
      const uint32_t distance = states[target].distance;
      if (distance >= max_length) continue;
      std::vector<bool> symbols;
      symbols.reserve(targets.size());
      for (const uint32_t symbol_target : targets) symbols.push_back(symbol_target == target);
      NodeId& character_rule = rules_by_symbols[symbols];
      CODEDLM_RETURN_IF_ERROR(network_.ChargeSteps(
          4 * targets.size() + (character_rule == 0 ? pattern.symbol_ranges.size() : 0)));
      if (character_rule == 0) {
        CharacterSet characters;
        for (const auto& [first, symbol] : pattern.symbol_ranges)
          characters.AssignFrom(first, symbols[symbol]);
        character_rule = GetCharacterRule(characters);
      }
      network_.AddEdge(first_node + index,
                       {.kind = Edge::Kind::kCharacter,
                        .count_limit = max_length - (max_length == kUnlimitedCount ? 0 : distance),
                        .target = first_node + target,
                        .argument = character_rule});
    }
    if (states[index].distance == 0)
      network_.AddByteEdge(first_node + index, '"', '"', kReturnNode);
  }
  return rule;
}

NodeId TextRules::AppendStringContent(NodeId source, std::string_view text) {
  while (!text.empty() && network_.GetBudget().ChargeSteps(kStepsPerLookup)) {
    const std::string_view first_byte = text.substr(0, 1);
    const char32_t character = TakeCodePoint(text);
    NodeId& target = content_nodes_[{source, character}];
    if (target == 0 && GetUnescapedCharacters().Contains(character)) {
      target = network_.AppendText(source, first_byte);
    } else if (target == 0) {
      const NodeId rule = GetCharacterRule(CharacterSet::MakeRange(character, character));
      target = network_.AppendEdge(source, {.kind = Edge::Kind::kCharacter, .argument = rule});
    }
    network_.SetValueKind(target, network_.GetNodes()[source].value_kind);
    source = target;
  }
  return network_.AppendText(source, "\"");
}

NodeId TextRules::AppendTextUntil(NodeId source, std::string_view terminator) {
  // Node first_node + n follows a text that ends in n bytes of `terminator`.
  const NodeId first_node = network_.AddNode();
  for (size_t size = 0; size < terminator.size(); ++size) network_.AddNode();
  network_.AddEmptyEdge(source, first_node);
  network_.GetBudget().ChargeSteps(kAsciiSize * terminator.size() * (terminator.size() + 4));
  for (size_t size = 0; size < terminator.size(); ++size) {
    for (size_t byte = 0; byte < kAsciiSize; ++byte) {
      std::string suffix = std::string(terminator.substr(0, size)) + static_cast<char>(byte);
      while (!terminator.starts_with(suffix)) suffix.erase(0, 1);
      network_.AddByteEdge(first_node + size, byte, byte, first_node + suffix.size());
    }
    AddNonAsciiCharacters(first_node + size, ~CharacterSet(), first_node);
  }
  return first_node + terminator.size();
}

Result<NodeId> TextRules::AppendTextWithout(NodeId source,
                                            const std::vector<std::string>& strings) {
  // The Aho-Corasick automaton: each state is the longest end of the text that starts a string.
  struct PrefixState {
    std::array<uint32_t, kAsciiSize> next_states{};
    uint32_t suffix_state = 0;
    bool is_match = false;
  };
  std::vector<PrefixState> states(1);
  for (const std::string& text : strings) {
    CODEDLM_RETURN_IF_ERROR(network_.ChargeSteps(8 * kAsciiSize * text.size()));
    uint32_t index = 0;
    for (const uint8_t byte : text) {
      uint32_t& next_state = states[index].next_states[byte];
      if (next_state == 0) next_state = states.size();
      index = next_state;
      if (index == states.size()) states.emplace_back();
    }
    states[index].is_match = true;
  }
  const NodeId end = network_.AddNode();
  const NodeId before_non_ascii = network_.AddNode();
  const NodeId first_node = before_non_ascii + 1;
  for (size_t index = 0; index < states.size(); ++index) network_.AddNode();
  network_.AddEmptyEdge(source, first_node);
  AddNonAsciiCharacters(before_non_ascii, ~CharacterSet(), first_node);
  std::vector<uint32_t> queue = {0};
  for (size_t position = 0; position < queue.size(); ++position) {
    const uint32_t index = queue[position];
    for (uint8_t byte = 0; byte < kAsciiSize; ++byte) {
      uint32_t& next_state = states[index].next_states[byte];
      const uint32_t suffix = index == 0 ? 0 : states[states[index].suffix_state].next_states[byte];
      if (next_state == 0) {
        next_state = suffix;
      } else {
        states[next_state].suffix_state = suffix;
        states[next_state].is_match |= states[suffix].is_match;
        if (!states[next_state].is_match) queue.push_back(next_state);
      }
      if (!states[next_state].is_match)
        network_.AddByteEdge(first_node + index, byte, byte, first_node + next_state);
    }
    network_.AddEmptyEdge(first_node + index, before_non_ascii);
    network_.AddEmptyEdge(first_node + index, end);
  }
  return end;
}

}  // namespace codedlm::schema
