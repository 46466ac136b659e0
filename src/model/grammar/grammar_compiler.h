#pragma once

#include <string_view>

#include "model/grammar/network.h"
#include "model/grammar/token_vocabulary.h"

namespace codedlm::model::grammar {

// Compiles the grammar `text`, which token_matcher.h describes. From every node that the result
// can reach, some tokens of `vocabulary` complete the text.
Result<Network> CompileGrammar(std::string_view text, const TokenVocabulary& vocabulary);

}  // namespace codedlm::model::grammar
