#include "model/grammar/pattern_parser.h"

#include <charconv>
#include <optional>

namespace codedlm::model::grammar {
namespace {

constexpr size_t kMaxPatternSize = 1024;
constexpr size_t kMaxPatternNodeCount = 4096;
constexpr int kMaxGroupDepth = 32;

SymbolSet MakeSymbolSet(std::string_view characters) {
  SymbolSet symbols;
  for (const char character : characters) symbols.set(static_cast<uint8_t>(character));
  return symbols;
}

SymbolSet MakeSymbolRange(size_t first, size_t last) {
  SymbolSet symbols;
  for (size_t symbol = first; symbol <= last; ++symbol) symbols.set(symbol);
  return symbols;
}

// One character, or a class such as \d.
struct ClassAtom {
  SymbolSet symbols;
  std::optional<size_t> character;
  bool has_non_ascii_spaces = false;  // Its complement then lacks some non-ASCII characters.
};

struct Repetition {
  uint32_t min_count = 1;
  uint32_t max_count = 1;
};

// Each Parse method takes the node at which its part starts, and returns the node at its end.
class PatternParser {
 public:
  explicit PatternParser(std::string_view pattern) : text_(pattern) {}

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
    graph_.nodes.emplace_back();
    return graph_.nodes.size() - 1;
  }

  uint16_t AppendEdge(uint16_t source, PatternEdge::Kind kind, const SymbolSet& symbols = {}) {
    const uint16_t target = AddNode();
    graph_.nodes[source].push_back({kind, target, symbols});
    return target;
  }

  void AddEmptyEdge(uint16_t source, uint16_t target) {
    graph_.nodes[source].push_back({.target = target});
  }

  uint16_t AppendAnyText(uint16_t source) {
    const uint16_t node = AppendEdge(source, PatternEdge::Kind::kEmpty);
    graph_.nodes[node].push_back({PatternEdge::Kind::kSymbol, node, ~SymbolSet()});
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

  Result<Repetition> ParseRepetition() {
    Repetition repetition;
    if (SkipText("*")) {
      repetition = {0, kUnlimitedCount};
    } else if (SkipText("+")) {
      repetition = {1, kUnlimitedCount};
    } else if (SkipText("?")) {
      repetition = {0, 1};
    } else if (SkipText("{")) {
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
    if (std::string_view("*+?{").find(text_[0]) != std::string_view::npos) {
      return RejectSyntax("a repetition of nothing");
    }
    CODEDLM_ASSIGN_OR_RETURN(const SymbolSet symbols, ParseSymbols());
    return AppendEdge(start, PatternEdge::Kind::kSymbol, symbols);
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

  Result<SymbolSet> ParseSymbols() {
    if (SkipText(".")) return ~MakeSymbolSet("\n\r");
    if (!SkipText("[")) {
      CODEDLM_ASSIGN_OR_RETURN(const ClassAtom atom, ParseClassAtom());
      return atom.symbols;
    }
    const bool is_negated = SkipText("^");
    SymbolSet symbols;
    while (!SkipText("]")) {
      CODEDLM_ASSIGN_OR_RETURN(const ClassAtom atom, ParseClassAtom());
      symbols |= atom.symbols;
      if (is_negated && atom.has_non_ascii_spaces) symbols.set(kNonAsciiSymbol);
      if (!atom.character || text_.starts_with("-]") || !SkipText("-")) continue;
      CODEDLM_ASSIGN_OR_RETURN(const ClassAtom last, ParseClassAtom());
      if (last.character < atom.character) return RejectSyntax("a malformed range");
      symbols |= MakeSymbolRange(*atom.character, *last.character);
    }
    return is_negated ? ~symbols : symbols;
  }

  Result<ClassAtom> ParseClassAtom() {
    const bool is_escaped = SkipText("\\");
    if (text_.empty()) return RejectSyntax("an unclosed class or escape");
    const char letter = text_[0];
    text_.remove_prefix(1);
    std::optional<size_t> character = static_cast<uint8_t>(letter);
    if (is_escaped && std::isalnum(static_cast<uint8_t>(letter)) != 0) {
      const SymbolSet digits = MakeSymbolRange('0', '9');
      const SymbolSet word =
          digits | MakeSymbolRange('a', 'z') | MakeSymbolRange('A', 'Z') | MakeSymbolSet("_");
      const SymbolSet spaces = MakeSymbolSet(" \t\n\v\f\r");
      if (letter == 'd' || letter == 'D') return ClassAtom{letter == 'd' ? digits : ~digits};
      if (letter == 'w' || letter == 'W') return ClassAtom{letter == 'w' ? word : ~word};
      if (letter == 's') return ClassAtom{.symbols = spaces, .has_non_ascii_spaces = true};
      if (letter == 'S') return ClassAtom{MakeSymbolRange(0, kNonAsciiSymbol - 1) & ~spaces};
      character = ParseEscapedCharacter(letter);
      if (!character) return RejectSyntax(fmt::format("the escape \\{}", letter));
    }
    if (*character >= kNonAsciiSymbol) return RejectSyntax("a non-ASCII character");
    return ClassAtom{SymbolSet().set(*character), character};
  }

  std::optional<size_t> ParseEscapedCharacter(char letter) {
    if (const size_t index = std::string_view("tnvfr").find(letter);
        index != std::string_view::npos) {
      return '\t' + index;
    }
    if (letter != 'x' && letter != 'u') return std::nullopt;
    const size_t digit_count = letter == 'x' ? 2 : 4;
    const size_t old_size = text_.size();
    const std::optional<uint32_t> value = ParseInteger(16, digit_count);
    if (old_size - text_.size() != digit_count) return std::nullopt;
    return value;
  }

  std::string_view text_;  // What is left to parse.
  PatternGraph graph_;
};

}  // namespace

Result<PatternGraph> ParsePattern(std::string_view pattern) {
  if (pattern.size() > kMaxPatternSize) {
    return MakeError(StatusCode::kInvalidArgument, "exceeds {} bytes", kMaxPatternSize);
  }
  return PatternParser(pattern).ParseGraph();
}

}  // namespace codedlm::model::grammar
