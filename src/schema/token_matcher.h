#pragma once

#include <array>
#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "base/status.h"
#include "schema/token_vocabulary.h"
#include "schema/value_text.h"

namespace codedlm::schema {

// What an answer that is not cut by its length limit must deliver.
enum class ContentKind {
  kText,  // Any content and any calls.
  kJson,  // Only calls, or only content that is valid for the schema with the name "".
  kNone,  // Only calls, and at least one.
};
inline constexpr std::array<std::string_view, 3> kContentKindNames = {"text", "json", "none"};

// How the answer is split into the content and the calls that its client gets.
struct DeliveryFormat {
  std::string options;  // A result of EncodeResponseOptions.
  ContentKind content_kind = ContentKind::kText;
};

// With a DeliveryFormat, only the model starts a "text" expression with these bytes.
inline constexpr std::string_view kCallIdPrefix = R"(, "id": )";

struct NamedValue {
  std::string name;
  std::string text;
};

struct TokenSelection {
  TokenId token = 0;
  // If set, nothing is selected yet: more of the model's text from `token` on is needed.
  bool needs_lookahead = false;

  bool operator==(const TokenSelection&) const = default;
};

// The position of a replaced token relative to the tool calls of an answer.
struct ReplacementContext {
  // The refused bytes follow the arguments of a call, or a text that is complete.
  bool follows_value = false;
  bool continues_call = false;  // After the replacement, the text can be the start of a call.
  bool requires_call = false;  // After the replacement, the text cannot end without a further call.
};

// Constrains one answer to a grammar. The mask is a function of the grammar, the vocabulary and the
// accepted tokens, so a new matcher that accepts the same tokens continues identically. Any thread
// may call a matcher, but only one at a time. docs/reference/structured-output.md lists the limits.
//
// A grammar is the JSON text of one expression.
//   {"json": SCHEMA}       a JSON value that is valid for SCHEMA
//   {"json": SCHEMA, "name": STRING}  the same, with a name for CheckNamedValues
//   {"text": STRING}       these bytes; "" makes an alternative of a choice optional
//   {"token": ID}          this token, which may be a special one
//   {"whitespace": true}   nothing, one space, or up to two newlines and a short indentation
//   {"until": STRING}      any UTF-8 text, through the first occurrence of the ASCII STRING
//   {"without": [...]}     any UTF-8 text, also an empty one, that has none of the ASCII strings
//   {"sequence": [...]}, {"choice": [...]}
//   {"repeat": EXPRESSION} one or more times; an optional "separator": EXPRESSION is between them
// The root may also be {"answer": EXPRESSION, "options": BASE64, "content": KIND}, a
// DeliveryFormat. Requests store their grammar. Raise InferenceParameters::kMaskVersion with any
// change to what a method returns for a grammar, which includes a change to the limits and to the
// steps charged.
class TokenMatcher {
 public:
  using TokenDraw = std::function<TokenId(std::span<const uint64_t> mask)>;
  // Returns the bytes of `token`, and of the tokens that the model is known to write after it.
  using LookaheadReader = std::function<ModelText(TokenId token)>;

  // Fails with kInvalidArgument, and names the keyword and its location, if a schema uses an
  // unsupported keyword, exceeds a limit or accepts no value.
  static Result<std::unique_ptr<TokenMatcher>> Create(
      std::string_view grammar, std::shared_ptr<const TokenVocabulary> vocabulary);
  virtual ~TokenMatcher() = default;

  // Returns the tokens that may come next, of which there is at least one, or fails if that is too
  // much work. End tokens are allowed only where the text is complete. The result is valid until
  // the next call of this method.
  virtual Result<std::span<const uint64_t>> ComputeMask() = 0;
  // Returns the token to append for a `token` of the mask. That is `token` itself, unless it ends
  // an object that lacks a required property; its replacement then leads towards that property.
  virtual TokenId ReplaceEarlyEnd(TokenId token) = 0;
  // Returns the token to append if the model chooses `model_token` without a mask. That is
  // `model_token` if the grammar accepts it, a token that spells the model's value as the grammar
  // requires, or follows from `sample_token`, which gets the allowed tokens that keep the model's
  // numbers and strings. Fails if there are none. Needs a successful ComputeMask after the last
  // AcceptToken.
  virtual Result<TokenSelection> SelectToken(TokenId model_token, const TokenDraw& sample_token,
                                             const LookaheadReader& read_lookahead) = 0;
  // `replacement` is a result of SelectToken for `model_token`.
  virtual ReplacementContext DescribeReplacement(TokenId model_token, TokenId replacement) = 0;
  // Returns false, and changes nothing, unless `token` is a result of ReplaceEarlyEnd. Needs no
  // call of the other methods. Only end tokens may follow an end token.
  [[nodiscard]] virtual bool AcceptToken(TokenId token) = 0;
  // Fails if a JSON value in `answer` is not valid for its schema, which the masks do not ensure.
  // Without an end token, the last value may be incomplete, and is then not checked.
  virtual Status CheckAnswer(std::span<const TokenId> answer) const = 0;
  // Fails if the grammar has schemas with the name of a value, and its text is valid for none.
  virtual Status CheckNamedValues(std::span<const NamedValue> values) const = 0;
  virtual const std::optional<DeliveryFormat>& GetDeliveryFormat() const = 0;
};

}  // namespace codedlm::schema
