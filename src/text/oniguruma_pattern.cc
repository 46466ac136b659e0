#include "text/oniguruma_pattern.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <boost/algorithm/string/predicate.hpp>
#include <cctype>
#include <utility>
#include <vector>

#include "base/json.h"
#include "base/utf8.h"
#include "text/settings_file.h"

namespace codedlm::text {
namespace {

constexpr int kMaxPatternDepth = 32;
// The properties other than scripts that both engines define alike.
constexpr std::string_view kPortableProperties =
    "[CLMNPSZ] [CLMNPSZ][a-z] White_Space Alphabetic Uppercase Lowercase";

struct PatternFragment {
  std::string text;
  bool matches_empty = false;
};

// A recursive-descent parser that accepts only the constructs that it knows.
class PatternTranslator {
 public:
  explicit PatternTranslator(std::string_view pattern) : rest_(pattern) {}

  Result<std::string> TranslateWholePattern() {
    const PatternFragment fragment = ReadAlternatives();
    if (!rest_.empty()) RejectConstruct(rest_);
    CODEDLM_RETURN_IF_ERROR(status_);
    if (fragment.matches_empty)
      return Status(StatusCode::kInvalidArgument, "it matches empty text");
    return fragment.text;
  }

 private:
  // Also ends the parsing.
  std::string RejectConstruct(std::string_view construct) {
    if (status_.IsOk()) {
      status_ = MakeError(StatusCode::kInvalidArgument, "unsupported construct at {}",
                          AbbreviateJson(construct));
    }
    rest_ = {};
    return {};
  }

  bool SkipPrefix(std::string_view prefix) {
    const bool is_present = rest_.starts_with(prefix);
    if (is_present) rest_.remove_prefix(prefix.size());
    return is_present;
  }

  // Returns the text before `terminator`, and skips both.
  std::string TakeUntil(char terminator) {
    const size_t size = rest_.find(terminator);
    if (size == std::string_view::npos) return RejectConstruct(rest_);
    return std::string(std::exchange(rest_, rest_.substr(size + 1)).substr(0, size));
  }

  PatternFragment ReadAlternatives() {
    PatternFragment result;
    while (true) {
      bool matches_empty = true;
      while (!rest_.empty() && rest_[0] != '|' && rest_[0] != ')') {
        const PatternFragment term = ReadQuantifiers(ReadAtom());
        result.text += term.text;
        matches_empty &= term.matches_empty;
      }
      result.matches_empty |= matches_empty;
      if (!SkipPrefix("|")) return result;
      result.text += '|';
    }
  }

  PatternFragment ReadAtom() {
    const std::string_view start = rest_;
    if (SkipPrefix("(")) return ReadGroup();
    if (SkipPrefix("[")) return {ReadClass()};
    // In Oniguruma these always refer to lines.
    if (SkipPrefix("^")) return {"(?m:^)", true};
    if (SkipPrefix("$")) return {"(?m:$)", true};
    for (const char* anchor : {"\\A", "\\z", "\\Z"}) {
      if (SkipPrefix(anchor)) return {anchor, true};
    }
    if (std::string_view("*+?{").find(rest_[0]) != std::string_view::npos)
      return {RejectConstruct(start)};
    return {ReadCharacter()};
  }

  PatternFragment ReadGroup() {
    const std::string_view start = rest_;
    constexpr std::array<std::string_view, 8> kOpeners = {"?=", "?!", "?<=", "?<!",
                                                          "?:", "?>", "?i:", ""};
    const std::string_view opener =
        *std::ranges::find_if(kOpeners, [&](std::string_view text) { return SkipPrefix(text); });
    if (++depth_ > kMaxPatternDepth) return {RejectConstruct(start)};
    const bool outer_ignores_case = std::exchange(ignores_case_, ignores_case_ || opener == "?i:");
    const PatternFragment body = ReadAlternatives();
    ignores_case_ = outer_ignores_case;
    --depth_;
    if (!SkipPrefix(")")) return {RejectConstruct(start)};
    const bool is_lookaround = opener.ends_with('=') || opener.ends_with('!');
    return {fmt::format("({}{})", opener, body.text), body.matches_empty || is_lookaround};
  }

  PatternFragment ReadQuantifiers(PatternFragment atom) {
    for (bool is_quantified = false; !rest_.empty(); is_quantified = true) {
      std::string quantifier;
      if (SkipPrefix("{")) {
        quantifier = ReadInterval();
      } else if (rest_[0] == '*' || rest_[0] == '+' || rest_[0] == '?') {
        quantifier = TakeCharacter(rest_);
        if (rest_.starts_with('?') || rest_.starts_with('+')) quantifier += TakeCharacter(rest_);
      } else {
        break;
      }
      // Oniguruma reads {n,m}+ and {n}? as two quantifiers.
      atom.text = (is_quantified ? "(?:" + atom.text + ")" : atom.text) + quantifier;
      atom.matches_empty |= quantifier.starts_with('*') || quantifier.starts_with('?') ||
                            quantifier.starts_with("{0");
    }
    return atom;
  }

  std::string ReadInterval() {
    const std::string_view start = rest_;
    std::string bounds = TakeUntil('}');
    if (bounds.find_first_not_of("0123456789,") != std::string::npos || bounds.empty() ||
        bounds == "," || std::ranges::count(bounds, ',') > 1) {
      return RejectConstruct(start);
    }
    if (bounds.starts_with(',')) bounds.insert(0, "0");
    const bool is_lazy = bounds.find(',') != std::string::npos && SkipPrefix("?");
    return fmt::format("{{{}}}{}", bounds, is_lazy ? "?" : "");
  }

  // PCRE2 has neither nested classes nor intersections, so they become groups with lookaheads.
  std::string ReadClass() {
    const std::string_view start = rest_;
    const bool is_negated = SkipPrefix("^");
    if (rest_.starts_with(':') || ++depth_ > kMaxPatternDepth) return RejectConstruct(start);
    std::string conditions;
    std::string operand = ReadClassUnion();
    while (SkipPrefix("&&")) conditions += "(?=" + std::exchange(operand, ReadClassUnion()) + ")";
    --depth_;
    if (!SkipPrefix("]")) return RejectConstruct(start);
    if (conditions.empty() && operand.starts_with('[') && !operand.starts_with("[^"))
      return is_negated ? "[^" + operand.substr(1) : operand;
    return is_negated ? fmt::format("(?:(?!{}{})(?s:.))", conditions, operand)
                      : fmt::format("(?:{}{})", conditions, operand);
  }

  std::string ReadClassUnion() {
    const std::string_view start = rest_;
    std::string characters;
    std::vector<std::string> classes;
    while (!rest_.empty() && rest_[0] != ']' && !rest_.starts_with("&&")) {
      if (SkipPrefix("[")) {
        classes.push_back(ReadClass());
        if (rest_.starts_with('-')) return RejectConstruct(rest_);
      } else {
        characters += characters.empty() && SkipPrefix("^") ? "\\^" : ReadCharacter();
      }
    }
    if (!characters.empty()) classes.push_back('[' + characters + ']');
    if (classes.empty()) return RejectConstruct(start);
    return classes.size() == 1 ? classes[0] : fmt::format("(?>{})", fmt::join(classes, "|"));
  }

  std::string ReadCharacter() {
    if (ignores_case_ && HasAmbiguousCase()) return RejectConstruct(rest_);
    return rest_.starts_with('\\') ? ReadEscape() : std::string(TakeCharacter(rest_));
  }

  // Only Oniguruma folds properties, and matches a ligature or U+00DF with several letters.
  bool HasAmbiguousCase() const {
    constexpr std::array<std::string_view, 8> kPrefixes = {"ss", "st",  "ff",  "fi",
                                                           "fl", "\\p", "\\x", "\\u"};
    return static_cast<uint8_t>(rest_[0]) >= 0x80 ||
           std::ranges::any_of(kPrefixes, [&](std::string_view prefix) {
             return boost::algorithm::istarts_with(rest_, prefix);
           });
  }

  std::string ReadEscape() {
    const std::string_view start = rest_;
    if (SkipPrefix("\\p{") || SkipPrefix("\\P{")) {
      const std::string name = TakeUntil('}');
      if (MatchesAnyPattern(name, kPortableProperties))
        return fmt::format("\\{}{{{}}}", start[1], name);
      // A bare name means Script in Oniguruma, and Script_Extensions in PCRE2.
      std::string script = fmt::format("\\{}{{sc={}}}", start[1], name);
      return IsScriptName(name) ? script : RejectConstruct(start);
    }
    if (SkipPrefix("\\x{")) return fmt::format("\\x{{{}}}", TakeUntil('}'));
    if (rest_.size() >= 6 && SkipPrefix("\\u"))
      return fmt::format("\\x{{{}}}", std::exchange(rest_, rest_.substr(4)).substr(0, 4));
    // Oniguruma reads a higher value as a byte of UTF-8.
    const bool is_ascii_code =
        MatchesAnyPattern(std::string(rest_.substr(1, 3)), "x[0-7][0-9a-fA-F]");
    const char letter = rest_.size() > 1 ? rest_[1] : '\0';
    if (!is_ascii_code && std::ispunct(static_cast<uint8_t>(letter)) == 0 &&
        std::string_view(" sSdDrntf").find(letter) == std::string_view::npos) {
      return RejectConstruct(start);
    }
    rest_.remove_prefix(2);
    return {'\\', letter};
  }

  static bool IsScriptName(const std::string& name) {
    return MatchesAnyPattern(
        name,
        "Arabic Armenian Bengali Bopomofo Common Cyrillic Devanagari Ethiopic Georgian Greek "
        "Gujarati Gurmukhi Han Hangul Hebrew Hiragana Inherited Kannada Katakana Khmer Lao Latin "
        "Malayalam Mongolian Myanmar Oriya Sinhala Tamil Telugu Thai Tibetan");
  }

  std::string_view rest_;
  Status status_;
  int depth_ = 0;
  bool ignores_case_ = false;
};

}  // namespace

Result<std::string> TranslateOnigurumaPattern(std::string_view pattern) {
  Result<std::string> translation = PatternTranslator(pattern).TranslateWholePattern();
  CODEDLM_RETURN_IF_ERROR(translation.GetStatus().AddContext(
      fmt::format("the pre_tokenizer's regular expression {}", AbbreviateJson(pattern))));
  return translation;
}

}  // namespace codedlm::text
