#include "text/jinja/lexer.h"

#include <algorithm>
#include <boost/algorithm/string/replace.hpp>
#include <charconv>

#include "base/utf8.h"
#include "text/jinja/value.h"

namespace codedlm::text::jinja {
namespace {

constexpr std::string_view kWhitespace = " \t\n\v\f";
constexpr std::string_view kDigits = "0123456789";
constexpr std::string_view kNameCharacters =
    "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ_0123456789";

bool ContainsByte(std::string_view bytes, char byte) {
  return bytes.find(byte) != std::string_view::npos;
}

// Returns the size of `text` without its final Unicode white space.
size_t GetTrimmedSize(std::string_view text) {
  return MarkedText::FromMarkup(std::string(text)).StripCharacters(false, true).GetText().size();
}

class Lexer {
 public:
  explicit Lexer(std::string_view source) : source_(source), rest_(source) {}

  std::vector<Token> ReadTokens() {
    for (ReadText(); !rest_.empty(); ReadText()) {
      const std::string opener(TakeBytes(2));
      if (!SkipPrefix("-")) SkipPrefix("+");
      if (opener == "{#") {
        while (!SkipCloser("#}")) TakeBytes(1);
      } else {
        ReadTag(opener, opener == "{{" ? "}}" : "%}");
      }
    }
    tokens_.emplace_back();
    return std::move(tokens_);
  }

 private:
  std::string_view TakeBytes(size_t size) {
    if (size > rest_.size()) throw TemplateError("the template ends inside a tag");
    return std::exchange(rest_, rest_.substr(size)).substr(0, size);
  }
  std::string_view TakeWhile(std::string_view bytes) {
    return TakeBytes(std::min(rest_.find_first_not_of(bytes), rest_.size()));
  }
  bool SkipPrefix(std::string_view prefix) {
    return rest_.starts_with(prefix) && !TakeBytes(prefix.size()).empty();
  }

  // Reads up to the next tag, without the whitespace that the tag removes before itself.
  void ReadText() {
    const size_t start = source_.size() - rest_.size();
    size_t size = 0;
    while (size < rest_.size() && !(rest_[size] == '{' && size + 1 < rest_.size() &&
                                    ContainsByte("{%#", rest_[size + 1]))) {
      ++size;
    }
    std::string_view text = TakeBytes(size);
    const char modifier = rest_.size() > 2 ? rest_[2] : ' ';
    if (modifier == '-') {
      text = text.substr(0, GetTrimmedSize(text));
    } else if (!rest_.empty() && rest_[1] != '{' && modifier != '+') {
      const size_t kept_size = std::max(GetTrimmedSize(text), text.rfind('\n') + 1);
      if (start + kept_size == 0 || source_[start + kept_size - 1] == '\n') {
        text = text.substr(0, kept_size);
      }
    }
    if (!text.empty()) tokens_.push_back({Token::Kind::kText, std::string(text)});
  }

  // Skips `closer` and the whitespace that it removes after itself.
  bool SkipCloser(const std::string& closer) {
    if (SkipPrefix("-" + closer)) {
      for (std::string_view next = rest_;
           !next.empty() && GetTrimmedSize(TakeCharacter(next)) == 0;)
        rest_ = next;
      return true;
    }
    if (closer == "}}") return SkipPrefix(closer);
    if (SkipPrefix("+" + closer)) return true;
    return SkipPrefix(closer + "\n") || SkipPrefix(closer);
  }

  void ReadTag(const std::string& opener, const std::string& closer) {
    tokens_.push_back({Token::Kind::kSymbol, opener});
    int brace_depth = 0;
    for (TakeWhile(kWhitespace); brace_depth > 0 || !SkipCloser(closer); TakeWhile(kWhitespace)) {
      if (rest_.starts_with('{')) ++brace_depth;
      if (rest_.starts_with('}')) --brace_depth;
      tokens_.push_back(ReadExpressionToken());
    }
    tokens_.push_back({Token::Kind::kSymbol, closer});
  }

  Token ReadExpressionToken() {
    if (const auto digits = TakeWhile(kDigits); !digits.empty()) {
      return {Token::Kind::kInteger, std::string(digits)};
    }
    if (const auto name = TakeWhile(kNameCharacters); !name.empty()) {
      return {Token::Kind::kName, std::string(name)};
    }
    for (const char* symbol : {"==", "!=", "<=", ">=", "//"}) {
      if (SkipPrefix(symbol)) return {Token::Kind::kSymbol, symbol};
    }
    const char byte = TakeBytes(1).front();
    if (byte == '"' || byte == '\'') return {Token::Kind::kString, ReadString(byte)};
    if (ContainsByte("+-*/%~<>=|.,:()[]{}", byte)) return {Token::Kind::kSymbol, {byte}};
    throw TemplateError("unexpected byte {:#04x} in a tag", static_cast<uint8_t>(byte));
  }

  std::string ReadString(char quote) {
    std::string text;
    for (char byte = TakeBytes(1).front(); byte != quote; byte = TakeBytes(1).front()) {
      text += byte == '\\' ? ReadEscape() : std::string{byte};
    }
    return text;
  }

  std::string ReadEscape() {
    constexpr std::string_view kEscapes = "abfnrtv\\'\"";
    constexpr std::string_view kEscapedBytes = "\a\b\f\n\r\t\v\\'\"";
    const char byte = TakeBytes(1).front();
    if (ContainsByte(kEscapes, byte)) return {kEscapedBytes[kEscapes.find(byte)]};
    if (byte == '\n') return {};
    if (ContainsByte("N01234567", byte)) throw TemplateError("unsupported escape \\{}", byte);
    if (!ContainsByte("xuU", byte)) return {'\\', byte};
    const std::string_view digits = TakeBytes(byte == 'x' ? 2 : byte == 'u' ? 4 : 8);
    int32_t code_point = -1;
    const auto result = std::from_chars(digits.begin(), digits.end(), code_point, 16);
    const std::optional<std::string> character = EncodeCodePoint(code_point);
    if (result.ptr != digits.end() || !character) throw TemplateError("invalid escape \\{}", byte);
    return *character;
  }

  std::string_view source_;
  std::string_view rest_;
  std::vector<Token> tokens_;
};

}  // namespace

std::vector<Token> SplitTemplate(std::string_view source) {
  std::string text = boost::algorithm::replace_all_copy(std::string(source), "\r\n", "\n");
  std::replace(text.begin(), text.end(), '\r', '\n');
  if (text.ends_with('\n')) text.pop_back();
  return Lexer(text).ReadTokens();
}

}  // namespace codedlm::text::jinja
