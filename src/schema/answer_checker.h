#pragma once

#include <span>

#include "schema/grammar_compiler.h"
#include "schema/token_matcher.h"

namespace codedlm::schema {

// Implements TokenMatcher::CheckAnswer.
Status CheckAnswer(const Grammar& grammar, const TokenVocabulary& vocabulary,
                   std::span<const TokenId> answer);
// Implements TokenMatcher::CheckNamedValues.
Status CheckNamedValues(const Grammar& grammar, std::span<const NamedValue> values);

}  // namespace codedlm::schema
