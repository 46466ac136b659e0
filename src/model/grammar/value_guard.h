#pragma once

#include <string>
#include <string_view>

#include "model/grammar/state_table.h"

// Keeps a mask from changing a number or a string that the model has begun.
// docs/reference/structured-output.md#values-are-not-changed states the rules.

namespace codedlm::model::grammar {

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
  char previous_byte = 0;              // Precedes `last_byte`.
  bool has_digit_after_quote = false;  // The text after the last quote contains a digit.
  ValueSuffix suffix = ValueSuffix::kNone;
};

// The condition for a token that replaces the model's own.
struct ReplacementRule {
  // An end token has no bytes.
  bool AllowsBytes(std::string_view bytes) const;

  std::string prefix;           // The model's bytes through the end of its last value.
  std::string_view next_bytes;  // None of these may follow `prefix`.
  // If not empty, the whole replacement without its white space: the start of the model's number.
  std::string value_start;
  bool follows_value = false;    // The refused byte follows a number or a string.
  bool needs_lookahead = false;  // The replacement is valid only if CheckLookaheadBytes passes.
};

// Returns the condition for a replacement of the token with `bytes`, which the grammar does not
// accept at `position`, or fails if any replacement would change a value. Starts no task of
// `table`.
Result<ReplacementRule> FindReplacementRule(StateTable& table, TextPosition position,
                                            std::string_view bytes, bool is_end_token);

// Fails unless `next_bytes`, the model's token after the refused token with `bytes`, shows that the
// replacement keeps the value. The ReplacementRule for `bytes` had `needs_lookahead`.
Status CheckLookaheadBytes(std::string_view bytes, std::string_view next_bytes);

// The error for a rule that no token of the mask meets.
Status MakeValueEndError();

}  // namespace codedlm::model::grammar
