#pragma once

#include <optional>
#include <string>
#include <vector>

#include "answer/answer_format.h"
#include "answer/response_options.h"
#include "request/tool_offer.h"

namespace codedlm::request {

// What response_format and the tools ask of an answer.
struct StructuredOutput {
  answer::AnswerFormat format;
  std::string instructions;  // For the system message of a chat; may be empty.
};

// Reads response_format. Returns nullopt if the request has neither that nor a function.
Result<std::optional<StructuredOutput>> ReadStructuredOutput(ParameterReader& reader,
                                                             const text::TextCodec& codec,
                                                             const ToolOffer& offer, bool is_chat);

// Adapts `format` to the end of `prompt`, which `response` describes, and appends its opening.
// `is_reply_started` is false if the model must write the start of its own turn first.
Status PrefillOpening(const text::TextCodec& codec, const answer::ResponseOptions& response,
                      bool is_reply_started, answer::AnswerFormat& format,
                      std::vector<TokenId>& prompt);

// Reads answer_format, with which a replay body repeats a stored request. Returns its encoding, or
// an empty string if it is absent.
Result<std::string> ReadReplayedFormat(ParameterReader& reader);

}  // namespace codedlm::request
