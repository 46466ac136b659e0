#pragma once

#include <optional>
#include <span>

#include "api/route.h"
#include "library/passage_index.h"
#include "request/completion_request.h"

namespace codedlm::api {

void AddLibraryRoutes(ApiContext& context, std::vector<Route>& routes);

// Returns nullopt if the coordinator has no usable index.
std::optional<library::PassageIndex> FindLibraryIndex(const ApiContext& context);

// Returns how many leading tokens of `prompt` equal those of a chat that has only the operator's
// settings and passages of the library. They reveal nothing that a user wrote. Blocks.
uint32_t CountLibraryTokens(const library::PassageIndex& index, std::span<const TokenId> prompt,
                            const text::TextCodec& codec, request::RequestParserOptions options);

}  // namespace codedlm::api
