#pragma once

#include <vector>

#include "base/json.h"
#include "base/token_id.h"

namespace codedlm::text {

// Reads an id from a tokenizer file. One beyond 32 bits saturates, so that it fails a later range
// check. Throws Json::exception unless `value` is an unsigned integer.
TokenId ReadTokenId(const Json& value);
// As ReadTokenId, for an array of ids or a single id.
std::vector<TokenId> ReadTokenIds(const Json& value);

}  // namespace codedlm::text
