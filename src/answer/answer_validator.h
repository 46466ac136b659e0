#pragma once

#include <span>
#include <string_view>

#include "answer/stop_options.h"
#include "text/text_codec.h"

namespace codedlm::answer {

// Validates the content and the calls that AnswerParser delivers for the finished answer `tokens`.
// `format_text` is an untrusted result of EncodeAnswerFormat. With `is_truncated`, the answer
// reached its length limit, so its content may be incomplete, but none of its calls. The result,
// whose message is for the client, and its bounded cost depend on the arguments alone.
Status ValidateAnswer(const text::TextCodec& codec, const StopOptions& stop,
                      std::string_view format_text, std::span<const TokenId> tokens,
                      bool is_truncated);

}  // namespace codedlm::answer
