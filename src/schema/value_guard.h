#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "schema/state_table.h"
#include "schema/value_text.h"

// Keeps a mask from changing a number or a string that the model has begun.
// docs/reference/structured-output.md#values-are-not-changed states the rules.

namespace codedlm::schema {

// The end of a text, if it does not show yet that the model has ended its last value.
enum class ValueSuffix : uint8_t {
  kNone,
  kNumber,       // A number, and any spaces.
  kNumberComma,  // A number and a comma, which may be a thousands or decimal separator.
  kString,       // The closing quote of a string that is not listed, and any spaces.
};

// A state, and what the rules need of the text that led to it.
struct TextPosition {
  // Moves past `bytes` to `next_state`. Starts no task of `table`.
  void AppendBytes(StateTable& table, std::string_view bytes, StateId next_state);

  StateId state = kDeadState;
  char last_byte = 0;
  ValueSuffix suffix = ValueSuffix::kNone;
  // The unfinished number or string from its sign or quote on, or the last one with its `suffix`.
  std::string value_text;
  size_t closing_quote_offset = 0;         // In `value_text`, for ValueSuffix::kString.
  std::vector<NodeId> string_start_nodes;  // Those after the opening quote of `value_text`.
  char last_punctuation = 0;               // The last byte before `value_text` that is not blank.
  // The start of true, false or null that ends the text, unless its schema has no other value.
  std::string literal_text;
  // The text ends with a complete `literal_text` or a listed string, and any spaces.
  bool follows_choice = false;
};

// The value that the model must write after a replacement, in any spelling.
struct ExpectedValue {
  std::string written_text;  // Its part in the tokens before the replacement.
  size_t start_offset = 0;   // Where it starts or continues in the replacement.
  std::string content;
  bool is_listed = false;        // Its words are compared, and not only its quantities.
  bool is_exact = false;         // Another spelling would be another value.
  bool is_item = false;          // Of an array, where any comma ends a number.
  bool is_in_container = false;  // The replacement opens an array or an object before it.
  // A replacement of at least this size leaves the grammar no other listed value.
  size_t decisive_size = std::string::npos;
};

// A value or a sentence in place of which the mask opens a value of another type, or a name whose
// opening quote the mask supplies.
struct DiscardedValue {
  std::string preceding_bytes;  // Those of the model's token, without white space.
  bool is_sentence = false;
  std::string name = {};         // Without white space. Empty for a value.
  std::string scalar_text = {};  // The boolean or the numbers that are the model's whole answer.
};

// The condition for a token that replaces the model's own.
struct ReplacementRule {
  // An end token has no bytes.
  bool AllowsBytes(std::string_view bytes) const;

  std::string prefix;           // The model's bytes through the end of its last value.
  std::string_view next_bytes;  // None of these may follow `prefix`.
  bool follows_value = false;   // The refused byte follows a number or a string.
  // If not empty, the replacement is a start of this, in which spaces after `prefix` are optional.
  std::string spelling;
  std::optional<ExpectedValue> expected_value;
  // The model's bytes through its last accepted closing bracket, if that follows `prefix`.
  std::string bracket_prefix;
  std::optional<DiscardedValue> discarded_value;
  bool needs_lookahead = false;  // There is no rule yet: it depends on more of the model's text.
};

// Returns whether the comma that ends a token with `bytes` can be a thousands separator. A rule is
// then needed even if the grammar accepts the token.
bool MayEndWithThousandsSeparator(const TextPosition& position, std::string_view bytes);

// Returns the condition for a replacement of the model's token at `position`, or fails if any
// replacement would change a value. The token is the first `token_size` bytes of `model_text`.
// Starts no task of `table`.
Result<ReplacementRule> FindReplacementRule(const Network& network, StateTable& table,
                                            TextPosition position, ModelText model_text,
                                            size_t token_size);

// Fails if the model writes another value than `expected` in `replaced_text`, which starts with the
// replacement. Returns false if that depends on more of the text.
Result<bool> VerifyReplacedValue(const ExpectedValue& expected, ModelText replaced_text);

// Fails if `replaced_text`, which starts with the replacement, has an empty value in place of
// `discarded`, only the start of a sentence, or another name. Returns false if that depends on more
// of the text.
Result<bool> VerifyOpenedValue(const DiscardedValue& discarded, const ModelText& replaced_text);

// The error for a rule that no token of the mask meets.
Status MakeValueEndError();

}  // namespace codedlm::schema
