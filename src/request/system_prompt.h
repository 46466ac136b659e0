#pragma once

#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/json.h"
#include "text/text_codec.h"

namespace codedlm::request {

// Puts the operator's `system_prompt`, unless it is empty, at the start of the chat request `body`.
// Many templates accept one system message only, so the request's own follows in the same message,
// after a blank line. Leaves invalid messages for the request parser to report.
void PrependSystemPrompt(std::string_view system_prompt, Json& body);

// Returns the tokens that chats start with when the operator sets `system_prompt`, up to the date
// if the template writes one; none if it is empty. Fails if the model's chat template rejects it,
// or if it fills the context.
Result<std::vector<TokenId>> EncodeSystemPromptPrefix(const text::TextCodec& codec,
                                                      std::string_view system_prompt,
                                                      std::string_view request_defaults = {});

// Returns the token sequences whose cache all users share: the start of every chat, and each of
// `texts` as the start of a completion prompt and, if the model takes one, of a chat's own system
// message. Fails if one of them fills the context.
Result<std::vector<std::vector<TokenId>>> EncodeSharedPrefixes(
    const text::TextCodec& codec, std::string_view system_prompt,
    std::span<const std::string> texts, std::string_view request_defaults = {});

}  // namespace codedlm::request
