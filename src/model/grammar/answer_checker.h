#pragma once

#include <span>

#include "model/grammar/grammar_compiler.h"
#include "model/grammar/token_matcher.h"

namespace codedlm::model::grammar {

// Implements TokenMatcher::CheckAnswer.
Status CheckAnswer(const Grammar& grammar, const TokenVocabulary& vocabulary,
                   std::span<const TokenId> answer);
// Implements TokenMatcher::CheckNamedValues.
Status CheckNamedValues(const Grammar& grammar, std::span<const NamedValue> values);

}  // namespace codedlm::model::grammar
