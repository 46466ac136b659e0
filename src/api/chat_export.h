#pragma once

#include <cstddef>
#include <string>
#include <string_view>

#include "base/json.h"
#include "base/status.h"
#include "text/text_codec.h"

// Compares an export of the chat page, which is untrusted JSON, with its receipts.

namespace codedlm::api {

// Fails unless each member of `request` agrees with its "receipt", which must be verified.
Status CheckExportedRequest(const Json& request);

// Fails unless the answer and the outcome of `turn` are those of its receipts. It has at least one
// request, and each has a verified receipt.
Status CheckExportedAnswer(const Json& turn);

// Returns the member `name`, "text" or "reasoning_content", of the receipts of the first
// `request_count` elements of the array `requests`, joined as the page joins them.
std::string JoinReceiptTexts(const Json& requests, size_t request_count, const char* name);

// Fails unless the prompt in the receipt of turns[turn_index]["requests"][request_index], which
// must exist, has exactly the messages that pages/conversation.js builds from the array `turns`.
// `system_prompt` is the station's. It may be empty if the template writes it before all turns.
Status CheckExportedPrompt(const text::TextCodec& codec, std::string_view system_prompt,
                           const Json& turns, size_t turn_index, size_t request_index);

}  // namespace codedlm::api
