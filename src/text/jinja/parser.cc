#include "text/jinja/parser.h"

#include <algorithm>
#include <array>
#include <charconv>
#include <utility>

#include "text/jinja/lexer.h"

namespace codedlm::text::jinja {
namespace {

using Kind = SyntaxNode::Kind;

constexpr int kMaxHeight = 100;
constexpr int kMaxNesting = 40;

// Binary operators from the lowest precedence to the highest. The prefix "not" binds at the level
// before the comparisons.
constexpr size_t kComparisonLevel = 2;
constexpr std::array<std::array<std::string_view, 7>, 6> kOperatorLevels = {{
    {"or"},
    {"and"},
    {"==", "!=", "<", "<=", ">", ">=", "in"},
    {"+", "-"},
    {"~"},
    {"*", "/", "//", "%"},
}};

constexpr std::array<std::string_view, 7> kStatementKeywords = {
    "if", "for", "set", "macro", "break", "continue", "generation"};

SyntaxNode MakeLiteral(Value value) { return {.value = std::move(value)}; }

void AddChild(SyntaxNode& parent, SyntaxNode child) {
  parent.height = std::max(parent.height, child.height + 1);
  if (parent.height > kMaxHeight) throw TemplateError("nested deeper than {}", kMaxHeight);
  parent.children.push_back(std::move(child));
}

template <typename... Children>
SyntaxNode MakeNode(Kind kind, std::string name, Children... children) {
  SyntaxNode node{kind, std::move(name)};
  (AddChild(node, std::move(children)), ...);
  return node;
}

class Parser {
 public:
  explicit Parser(std::vector<Token> tokens) : tokens_(std::move(tokens)) {}

  SyntaxNode ParseRoot() {
    SyntaxNode root = ParseBlock();
    if (PeekToken().kind != Token::Kind::kEnd) ThrowSyntaxError("a supported statement");
    return root;
  }

 private:
  const Token& PeekToken(size_t distance = 0) const {
    return tokens_[std::min(index_ + distance, tokens_.size() - 1)];
  }
  // Whether a token is the keyword or symbol `word`.
  bool IsAtWord(std::string_view word, size_t distance = 0) const {
    const Token& token = PeekToken(distance);
    return (token.kind == Token::Kind::kName || token.kind == Token::Kind::kSymbol) &&
           token.text == word;
  }
  bool SkipWord(std::string_view word) {
    const bool is_present = IsAtWord(word);
    if (is_present) ++index_;
    return is_present;
  }
  void ExpectWord(std::string_view word) {
    if (!SkipWord(word)) ThrowSyntaxError(fmt::format("'{}'", word));
  }
  std::string ExpectName() {
    if (PeekToken().kind != Token::Kind::kName) ThrowSyntaxError("a name");
    return tokens_[index_++].text;
  }
  [[noreturn]] void ThrowSyntaxError(std::string_view expected) const {
    if (PeekToken().kind == Token::Kind::kEnd) {
      throw TemplateError("expected {} before the end of the template", expected);
    }
    throw TemplateError("expected {}, got '{:.40}'", expected, PeekToken().text);
  }
  template <typename Parse>
  SyntaxNode ParseNested(Parse parse) {
    if (++nesting_ > kMaxNesting) throw TemplateError("nested deeper than {}", kMaxNesting);
    SyntaxNode node = parse();
    --nesting_;
    return node;
  }

  // Stops at the end, or after a "{%" that starts no statement, such as that of "endif".
  SyntaxNode ParseBlock() {
    SyntaxNode block{Kind::kBlock};
    while (PeekToken().kind != Token::Kind::kEnd) {
      if (PeekToken().kind == Token::Kind::kText) {
        SyntaxNode text = MakeLiteral(Value::MakeMarkup(tokens_[index_++].text));
        AddChild(block, MakeNode(Kind::kOutput, "", std::move(text)));
        continue;
      }
      if (SkipWord("{{")) {
        AddChild(block, MakeNode(Kind::kOutput, "", ParseExpression()));
        ExpectWord("}}");
        continue;
      }
      ExpectWord("{%");
      if (std::ranges::none_of(kStatementKeywords, [&](auto word) { return IsAtWord(word); }))
        break;
      AddChild(block, ParseNested([&] { return ParseStatement(); }));
      ExpectWord("%}");
    }
    return block;
  }

  SyntaxNode ParseBody() {
    ExpectWord("%}");
    return ParseBlock();
  }

  SyntaxNode ParseStatement() {
    const std::string keyword = ExpectName();
    if (keyword == "set") return ParseSet();
    if (keyword == "macro") return ParseMacro();
    if (keyword == "break" || keyword == "continue") {
      if (loop_depth_ == 0) throw TemplateError("'{}' is outside a loop", keyword);
      return {Kind::kJump, keyword};
    }
    // This marks the assistant's text for training, and only gives that text its own scope.
    if (keyword == "generation") return MakeNode(Kind::kOutput, "", ParseCapture("endgeneration"));
    SyntaxNode node = keyword == "if" ? ParseIf() : ParseFor();
    ExpectWord("end" + keyword);
    return node;
  }

  SyntaxNode ParseIf() {
    SyntaxNode node = MakeNode(Kind::kConditional, "", ParseExpression());
    AddChild(node, ParseBody());
    if (SkipWord("elif")) {
      AddChild(node, ParseNested([&] { return ParseIf(); }));
    } else {
      AddChild(node, SkipWord("else") ? ParseBody() : SyntaxNode{Kind::kBlock});
    }
    return node;
  }

  SyntaxNode ParseFor() {
    SyntaxNode targets{Kind::kList};
    do {
      AddChild(targets, {Kind::kVariable, ExpectName()});
    } while (SkipWord(","));
    ExpectWord("in");
    SyntaxNode node = MakeNode(Kind::kFor, "", std::move(targets), ParseOperators(0));
    AddChild(node, SkipWord("if") ? ParseExpression() : MakeLiteral(Value::MakeBoolean(true)));
    ++loop_depth_;
    AddChild(node, ParseBody());
    --loop_depth_;
    return node;
  }

  SyntaxNode ParseCapture(std::string_view end_keyword) {
    const int outer_loop_depth = std::exchange(loop_depth_, 0);
    SyntaxNode node = MakeNode(Kind::kCapture, "", ParseBody());
    loop_depth_ = outer_loop_depth;
    ExpectWord(end_keyword);
    return node;
  }

  // A macro sees the template's top-level variables only, so it cannot be defined in a loop.
  SyntaxNode ParseMacro() {
    if (loop_depth_ > 0) throw TemplateError("unsupported macro inside a loop");
    SyntaxNode node{Kind::kMacro, ExpectName()};
    ExpectWord("(");
    ParseElements(")", [&] {
      const std::string name = ExpectName();
      AddChild(node,
               MakeNode(Kind::kKeyword, name, SkipWord("=") ? ParseExpression() : SyntaxNode()));
    });
    AddChild(node, ParseCapture("endmacro"));
    return node;
  }

  SyntaxNode ParseSet() {
    const std::string variable = ExpectName();
    const std::string member = SkipWord(".") ? ExpectName() : "";
    SyntaxNode value = SkipWord("=") ? ParseExpression() : ParseCapture("endset");
    if (member.empty()) return MakeNode(Kind::kSet, variable, std::move(value));
    return MakeNode(Kind::kSet, member, std::move(value), SyntaxNode{Kind::kVariable, variable});
  }

  SyntaxNode ParseExpression() {
    return ParseNested([&] {
      SyntaxNode value = ParseOperators(0);
      if (!SkipWord("if")) return value;
      SyntaxNode node = MakeNode(Kind::kConditional, "", ParseOperators(0), std::move(value));
      AddChild(node, SkipWord("else") ? ParseExpression() : SyntaxNode());
      return node;
    });
  }

  SyntaxNode ParseOperators(size_t level) {
    if (level == kOperatorLevels.size()) return ParseFilters(ParseUnary());
    if (level == kComparisonLevel && SkipWord("not")) {
      return MakeNode(Kind::kNot, "", ParseNested([&] { return ParseOperators(level); }));
    }
    SyntaxNode left = ParseOperators(level + 1);
    const auto& operators = kOperatorLevels[level];
    while (true) {
      const bool is_negated = level == kComparisonLevel && IsAtWord("in", 1) && SkipWord("not");
      const auto* const name = std::find_if(operators.begin(), operators.end(),
                                            [&](std::string_view word) { return SkipWord(word); });
      if (name == operators.end()) return left;
      left =
          MakeNode(Kind::kOperator, std::string(*name), std::move(left), ParseOperators(level + 1));
      if (is_negated) left = MakeNode(Kind::kNot, "", std::move(left));
      // Python's chained comparisons are unsupported, so the next operator is a syntax error.
      if (level == kComparisonLevel) return left;
    }
  }

  SyntaxNode ParseUnary() {
    if (!SkipWord("-")) return ParsePostfix(ParsePrimary());
    return MakeNode(Kind::kOperator, "-", MakeLiteral(Value::MakeInteger(0)),
                    ParsePostfix(ParsePrimary()));
  }

  SyntaxNode ParseFilters(SyntaxNode operand) {
    while (IsAtWord("|") || IsAtWord("is")) {
      const Kind kind = tokens_[index_++].text == "|" ? Kind::kFilter : Kind::kTest;
      const bool is_negated = kind == Kind::kTest && SkipWord("not");
      operand = MakeNode(kind, ExpectName(), std::move(operand));
      if (SkipWord("(")) ParseArguments(operand);
      if (is_negated) operand = MakeNode(Kind::kNot, "", std::move(operand));
    }
    return operand;
  }

  SyntaxNode ParsePostfix(SyntaxNode operand) {
    while (IsAtWord("[") || IsAtWord(".")) {
      if (tokens_[index_++].text == "[") {
        operand = ParseSubscript(std::move(operand));
        continue;
      }
      const std::string name = ExpectName();
      if (SkipWord("(")) {
        operand = MakeNode(Kind::kMethod, name, std::move(operand));
        ParseArguments(operand);
      } else {
        operand =
            MakeNode(Kind::kItem, ".", std::move(operand), MakeLiteral(Value::MakeMarkup(name)));
      }
    }
    return operand;
  }

  SyntaxNode ParseSubscript(SyntaxNode container) {
    const auto parse_bound = [&] {
      return IsAtWord(":") || IsAtWord("]") ? MakeLiteral(Value::MakeNone()) : ParseExpression();
    };
    SyntaxNode node = MakeNode(Kind::kItem, "", std::move(container), parse_bound());
    if (SkipWord(":")) {
      node.kind = Kind::kSlice;
      AddChild(node, parse_bound());
      AddChild(node, SkipWord(":") ? parse_bound() : MakeLiteral(Value::MakeNone()));
    }
    ExpectWord("]");
    return node;
  }

  // Parses comma-separated elements and then `closer`.
  template <typename ParseElement>
  void ParseElements(std::string_view closer, ParseElement parse_element) {
    while (!SkipWord(closer)) {
      parse_element();
      if (!SkipWord(",")) return ExpectWord(closer);
    }
  }

  void ParseArguments(SyntaxNode& call) {
    ParseElements(")", [&] {
      if (!IsAtWord("=", 1)) return AddChild(call, ParseExpression());
      const std::string name = ExpectName();
      ExpectWord("=");
      AddChild(call, MakeNode(Kind::kKeyword, name, ParseExpression()));
    });
  }

  SyntaxNode ParsePrimary() {
    if (PeekToken().kind == Token::Kind::kName) return ParseName();
    if (PeekToken().kind == Token::Kind::kInteger) return ParseInteger();
    if (PeekToken().kind == Token::Kind::kString) {
      std::string text;
      while (PeekToken().kind == Token::Kind::kString) text += tokens_[index_++].text;
      return MakeLiteral(Value::MakeMarkup(std::move(text)));
    }
    SyntaxNode node{Kind::kList};
    const auto parse_element = [&] { AddChild(node, ParseExpression()); };
    if (SkipWord("[")) {
      ParseElements("]", parse_element);
    } else if (SkipWord("(")) {
      parse_element();
      if (SkipWord(")")) return std::move(node.children.front());
      ExpectWord(",");
      node.name = "(";
      ParseElements(")", parse_element);
    } else if (SkipWord("{")) {
      node.kind = Kind::kMapping;
      ParseElements("}", [&] {
        parse_element();
        ExpectWord(":");
        parse_element();
      });
    } else {
      ThrowSyntaxError("an expression");
    }
    return node;
  }

  SyntaxNode ParseName() {
    const std::string name = ExpectName();
    if (name == "true" || name == "True") return MakeLiteral(Value::MakeBoolean(true));
    if (name == "false" || name == "False") return MakeLiteral(Value::MakeBoolean(false));
    if (name == "none" || name == "None") return MakeLiteral(Value::MakeNone());
    if (!SkipWord("(")) return {Kind::kVariable, name};
    SyntaxNode call{Kind::kFunction, name};
    ParseArguments(call);
    return call;
  }

  SyntaxNode ParseInteger() {
    const std::string_view digits = PeekToken().text;
    int32_t value = 0;
    if (std::from_chars(digits.begin(), digits.end(), value).ec != std::errc()) {
      ThrowSyntaxError("a 32-bit integer");
    }
    ++index_;
    return MakeLiteral(Value::MakeInteger(value));
  }

  std::vector<Token> tokens_;
  size_t index_ = 0;
  int nesting_ = 0;
  int loop_depth_ = 0;
};

}  // namespace

SyntaxNode ParseTemplate(std::string_view source) {
  return Parser(SplitTemplate(source)).ParseRoot();
}

}  // namespace codedlm::text::jinja
