#include "schema/pattern_parser.h"

#include <charconv>
#include <map>
#include <optional>

namespace codedlm::schema {
namespace {

constexpr size_t kMaxPatternSize = 4096;
constexpr size_t kMaxPatternNodeCount = 16384;
constexpr int kMaxGroupDepth = 32;
constexpr uint32_t kUnlimitedCount = UINT32_MAX;

// Returns the characters of \d, \w or \s.
CharacterSet GetClassCharacters(char letter) {
  if (letter == 'd') return CharacterSet::MakeRange('0', '9');
  if (letter == 'w') return CharacterSet::MakeAlphanumeric() | CharacterSet::MakeList(U"_");
  return CharacterSet::MakeRange(0x2000, 0x200a) |
         CharacterSet::MakeList(U" \t\n\v\f\r\u00a0\u1680\u2028\u2029\u202f\u205f\u3000\ufeff");
}

// One character, or a class such as \d.
struct ClassAtom {
  CharacterSet characters;
  std::optional<char32_t> character;
};

struct Repetition {
  uint32_t min_count = 1;
  uint32_t max_count = 1;
};

// Each Parse method takes the node at which its part starts, and returns the node at its end.
class PatternParser {
 public:
  PatternParser(std::string_view pattern, StepBudget& budget) : text_(pattern), budget_(budget) {}

  Result<PatternGraph> ParseGraph() {
    const uint16_t start = AddNode();
    const bool has_lookahead = text_.starts_with("^(?=") || text_.starts_with("^(?!");
    if (has_lookahead) SkipText("^");
    while (has_lookahead && (text_.starts_with("(?=") || text_.starts_with("(?!"))) {
      auto& nodes = text_[2] == '=' ? graph_.required_nodes : graph_.forbidden_nodes;
      text_.remove_prefix(3);
      CODEDLM_ASSIGN_OR_RETURN(const uint16_t end, ParseAlternatives(start, 1));
      if (!SkipText(")")) return RejectSyntax("an unclosed group");
      nodes.push_back(AppendAnyText(end));
    }
    CODEDLM_ASSIGN_OR_RETURN(const uint16_t end, has_lookahead
                                                     ? ParseSequence(start, 0)
                                                     : ParseAlternatives(AppendAnyText(start), 0));
    if (text_.starts_with("|")) return RejectSyntax("a lookahead in one of its alternatives");
    if (!text_.empty()) return RejectSyntax("an unopened group");
    graph_.required_nodes.push_back(AppendAnyText(end));
    return std::move(graph_);
  }

 private:
  static Status RejectSyntax(std::string_view description) {
    return MakeError(StatusCode::kInvalidArgument, "has {}, which is not supported", description);
  }

  bool SkipText(std::string_view prefix) {
    if (!text_.starts_with(prefix)) return false;
    text_.remove_prefix(prefix.size());
    return true;
  }

  uint16_t AddNode() {
    budget_.ChargeSteps(kStepsPerLookup);
    graph_.nodes.emplace_back();
    return graph_.nodes.size() - 1;
  }

  uint16_t AppendEdge(uint16_t source, PatternEdge::Kind kind, uint16_t set_index = 0) {
    const uint16_t target = AddNode();
    graph_.nodes[source].push_back({kind, target, set_index});
    return target;
  }

  uint16_t InternSet(CharacterSet characters) {
    const auto [entry, is_new] = set_indexes_.try_emplace(characters, graph_.sets.size());
    if (is_new) graph_.sets.push_back(std::move(characters));
    return entry->second;
  }

  void AddEmptyEdge(uint16_t source, uint16_t target) {
    graph_.nodes[source].push_back({.target = target});
  }

  uint16_t AppendAnyText(uint16_t source) {
    const uint16_t node = AppendEdge(source, PatternEdge::Kind::kEmpty);
    graph_.nodes[node].push_back({PatternEdge::Kind::kCharacter, node, InternSet(~CharacterSet())});
    return node;
  }

  Result<uint16_t> ParseAlternatives(uint16_t start, int depth) {
    if (depth > kMaxGroupDepth) {
      return RejectSyntax(fmt::format("more than {} levels of groups", kMaxGroupDepth));
    }
    const uint16_t end = AddNode();
    do {
      CODEDLM_ASSIGN_OR_RETURN(const uint16_t node, ParseSequence(start, depth));
      AddEmptyEdge(node, end);
    } while (SkipText("|"));
    return end;
  }

  Result<uint16_t> ParseSequence(uint16_t node, int depth) {
    while (!text_.empty() && text_[0] != '|' && text_[0] != ')') {
      CODEDLM_ASSIGN_OR_RETURN(node, ParseRepeatedAtom(node, depth));
    }
    return node;
  }

  // Parses the atom again for each further copy.
  Result<uint16_t> ParseRepeatedAtom(uint16_t start, int depth) {
    const std::string_view atom_text = text_;
    uint16_t copy_start = AppendEdge(start, PatternEdge::Kind::kEmpty);
    CODEDLM_ASSIGN_OR_RETURN(uint16_t copy_end, ParseAtom(copy_start, depth));
    CODEDLM_ASSIGN_OR_RETURN(const Repetition repetition, ParseRepetition());
    if (repetition.max_count == 0) {
      graph_.nodes[copy_start].clear();
      return copy_start;
    }
    const std::string_view remaining_text = text_;
    const bool is_unlimited = repetition.max_count == kUnlimitedCount;
    const uint16_t end = AddNode();
    if (repetition.min_count == 0) AddEmptyEdge(start, end);
    for (uint32_t count = 1; count < (is_unlimited ? repetition.min_count : repetition.max_count);
         ++count) {
      if (count >= repetition.min_count) AddEmptyEdge(copy_end, end);
      text_ = atom_text;
      copy_start = AppendEdge(copy_end, PatternEdge::Kind::kEmpty);
      CODEDLM_ASSIGN_OR_RETURN(copy_end, ParseAtom(copy_start, depth));
    }
    if (is_unlimited) AddEmptyEdge(copy_end, copy_start);
    AddEmptyEdge(copy_end, end);
    text_ = remaining_text;
    return end;
  }

  // Any other "{" stands for itself.
  bool StartsWithCount() const {
    return text_.starts_with("{") && text_.find_first_of("0123456789,") == 1;
  }

  Result<Repetition> ParseRepetition() {
    Repetition repetition;
    if (SkipText("*")) {
      repetition = {0, kUnlimitedCount};
    } else if (SkipText("+")) {
      repetition = {1, kUnlimitedCount};
    } else if (SkipText("?")) {
      repetition = {0, 1};
    } else if (StartsWithCount()) {
      SkipText("{");
      const std::optional<uint32_t> min_count = ParseInteger(10, text_.size());
      const std::optional<uint32_t> max_count =
          SkipText(",") ? ParseInteger(10, text_.size()).value_or(kUnlimitedCount) : min_count;
      if (!min_count || !SkipText("}") || max_count < min_count) {
        return RejectSyntax("a malformed repetition");
      }
      repetition = {*min_count, *max_count};
    } else {
      return repetition;
    }
    SkipText("?");  // A lazy repetition matches the same texts.
    return repetition;
  }

  std::optional<uint32_t> ParseInteger(int base, size_t max_digit_count) {
    const std::string_view digits = text_.substr(0, max_digit_count);
    uint32_t value = 0;
    const auto [end, error] = std::from_chars(digits.begin(), digits.end(), value, base);
    if (error != std::errc()) return std::nullopt;
    text_.remove_prefix(end - digits.begin());
    return value;
  }

  Result<uint16_t> ParseAtom(uint16_t start, int depth) {
    if (graph_.nodes.size() > kMaxPatternNodeCount) {
      return RejectSyntax(fmt::format("more than {} nodes after its repetitions are expanded",
                                      kMaxPatternNodeCount));
    }
    if (SkipText("^")) return AppendEdge(start, PatternEdge::Kind::kTextStart);
    if (SkipText("$")) return AppendEdge(start, PatternEdge::Kind::kTextEnd);
    if (SkipText("(")) return ParseGroup(start, depth);
    if (text_.find_first_of("*+?") == 0 || StartsWithCount()) {
      return RejectSyntax("a repetition of nothing");
    }
    const auto [entry, is_new] = parsed_sets_.try_emplace(text_.size());
    if (is_new) {
      CODEDLM_ASSIGN_OR_RETURN(CharacterSet characters, ParseCharacters());
      entry->second = {InternSet(std::move(characters)), text_};
    }
    text_ = entry->second.remaining_text;
    return AppendEdge(start, PatternEdge::Kind::kCharacter, entry->second.set_index);
  }

  Result<uint16_t> ParseGroup(uint16_t start, int depth) {
    const bool is_named =
        text_.starts_with("?P<") ||
        (text_.starts_with("?<") && !text_.starts_with("?<=") && !text_.starts_with("?<!"));
    if (is_named && text_.find('>') != std::string_view::npos) {
      text_.remove_prefix(text_.find('>') + 1);
    } else if (!SkipText("?:") && text_.starts_with("?")) {
      return RejectSyntax("a flag, a lookbehind or a lookahead that does not follow a leading ^");
    }
    CODEDLM_ASSIGN_OR_RETURN(const uint16_t end, ParseAlternatives(start, depth + 1));
    if (!SkipText(")")) return RejectSyntax("an unclosed group");
    return end;
  }

  Result<CharacterSet> ParseCharacters() {
    if (SkipText(".")) return ~CharacterSet::MakeList(U"\n\r\u2028\u2029");
    if (!SkipText("[")) {
      CODEDLM_ASSIGN_OR_RETURN(ClassAtom atom, ParseClassAtom());
      return std::move(atom.characters);
    }
    const bool is_negated = SkipText("^");
    CharacterSet characters;
    while (!SkipText("]")) {
      CODEDLM_ASSIGN_OR_RETURN(ClassAtom atom, ParseClassAtom());
      if (atom.character && !text_.starts_with("-]") && SkipText("-")) {
        CODEDLM_ASSIGN_OR_RETURN(const ClassAtom last, ParseClassAtom());
        if (last.character < atom.character) return RejectSyntax("a malformed range");
        atom.characters = CharacterSet::MakeRange(*atom.character, last.character.value_or(0));
      }
      characters = characters | atom.characters;
      budget_.ChargeSteps(kStepsPerLookup * characters.GetBoundaries().size());
    }
    return is_negated ? ~characters : characters;
  }

  Result<ClassAtom> ParseClassAtom() {
    const bool is_escaped = SkipText("\\");
    if (text_.empty()) return RejectSyntax("an unclosed class or escape");
    if (budget_.IsExceeded()) return RejectSyntax("too many character classes");
    std::optional<char32_t> character = TakeCodePoint(text_);
    if (is_escaped && *character < kAsciiSize && std::isalnum(static_cast<int>(*character)) != 0) {
      const auto letter = static_cast<char>(*character);
      const auto lower_letter = static_cast<char>(std::tolower(letter));
      if (std::string_view("dwsp").find(lower_letter) != std::string_view::npos) {
        CODEDLM_ASSIGN_OR_RETURN(
            const CharacterSet characters,
            lower_letter == 'p' ? ParseCategory() : GetClassCharacters(lower_letter));
        return ClassAtom{letter == lower_letter ? characters : ~characters};
      }
      character = ParseEscapedCharacter(letter);
      if (!character) return RejectSyntax(fmt::format("the escape \\{}", letter));
    }
    return ClassAtom{CharacterSet::MakeRange(*character, *character), character};
  }

  Result<CharacterSet> ParseCategory() {
    constexpr size_t kStepsPerCategory = 20'000;
    budget_.ChargeSteps(kStepsPerCategory);
    const size_t end = text_.find('}');
    std::optional<CharacterSet> characters;
    if (text_.starts_with("{") && end != std::string_view::npos)
      characters = CharacterSet::FindCategory(text_.substr(1, end - 1));
    if (!characters) return RejectSyntax("a \\p other than a general category such as \\p{L}");
    text_.remove_prefix(end + 1);
    return *std::move(characters);
  }

  std::optional<char32_t> ParseEscapedCharacter(char letter) {
    if (const size_t index = std::string_view("tnvfr").find(letter);
        index != std::string_view::npos) {
      return '\t' + index;
    }
    if (letter == 'x') return ParseHexDigits(2);
    if (letter != 'u') return std::nullopt;
    if (SkipText("{")) {
      const std::optional<uint32_t> value = ParseInteger(16, 6);
      return SkipText("}") && value <= kMaxCodePoint ? value : std::nullopt;
    }
    const std::optional<uint32_t> high = ParseHexDigits(4);
    if (!high || *high >> 10 != 0xd800 >> 10 || !SkipText("\\u")) return high;
    const uint32_t low = ParseHexDigits(4).value_or(0);
    if (low >> 10 != 0xdc00 >> 10) return std::nullopt;
    return 0x10000 + ((*high - 0xd800) << 10) + (low - 0xdc00);
  }

  std::optional<uint32_t> ParseHexDigits(size_t digit_count) {
    const size_t old_size = text_.size();
    const std::optional<uint32_t> value = ParseInteger(16, digit_count);
    return old_size - text_.size() == digit_count ? value : std::nullopt;
  }

  struct ParsedSet {
    uint16_t set_index = 0;
    std::string_view remaining_text;
  };

  std::string_view text_;  // What is left to parse.
  StepBudget& budget_;
  PatternGraph graph_;
  std::map<CharacterSet, uint16_t> set_indexes_;
  std::map<size_t, ParsedSet> parsed_sets_;  // By the size of `text_` before each.
};

}  // namespace

Result<PatternGraph> ParsePattern(std::string_view pattern, StepBudget& budget) {
  if (pattern.size() > kMaxPatternSize) {
    return MakeError(StatusCode::kInvalidArgument, "exceeds {} bytes", kMaxPatternSize);
  }
  return PatternParser(pattern, budget).ParseGraph();
}

}  // namespace codedlm::schema
