#pragma once

#include <string>
#include <string_view>

#include "model/grammar/state_table.h"

// Keeps a mask from changing a number or a string that the model has begun.
// docs/reference/structured-output.md#values-are-not-changed states the rules.

namespace codedlm::model::grammar {

// A state, and what the rules need of the text that led to it.
struct TextPosition {
  // Moves past `bytes` to `next_state`.
  void AppendBytes(const StateTable& table, std::string_view bytes, StateId next_state);

  StateId state = kDeadState;
  char last_byte = 0;
  char previous_byte = 0;        // Precedes `last_byte`.
  bool is_after_number = false;  // `last_byte` is a comma or a space that ended a number.
};

// The condition for a token that replaces the model's own.
struct ReplacementRule {
  // An end token has no bytes.
  bool AllowsBytes(std::string_view bytes) const;

  std::string prefix;           // The model's bytes through the end of its last value.
  std::string_view next_bytes;  // None of these may follow `prefix`.
};

// Returns the condition for a replacement of the token with `bytes`, which the grammar does not
// accept at `position`, or fails if any replacement would change a value. Starts no task of
// `table`.
Result<ReplacementRule> FindReplacementRule(StateTable& table, TextPosition position,
                                            std::string_view bytes, bool is_end_token);

// The error for a rule that no token of the mask meets.
Status MakeValueEndError();

}  // namespace codedlm::model::grammar
