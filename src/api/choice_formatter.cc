#include "api/choice_formatter.h"

#include <algorithm>

#include "base/utf8.h"

namespace codedlm::api {
namespace {

constexpr size_t kCallIdBytes = 12;

answer::AnswerParser CreateParser(const text::TextCodec& codec,
                                  const sampling::InferenceParameters& parameters,
                                  const answer::ResponseOptions& response) {
  // A format that does not decode makes its answer invalid, so its split is of no consequence.
  const Result<answer::AnswerFormat> format = answer::DecodeAnswerFormat(parameters.answer_format);
  if (format.IsOk()) return {codec, parameters.GetStopOptions(), *format};
  return {codec, parameters.GetStopOptions(), response};
}

}  // namespace

ChoiceFormatter::ChoiceFormatter(const text::TextCodec& codec,
                                 const coordinator::RequestRecord& record)
    : codec_(codec),
      response_(answer::DecodeResponseOptions(record.spec.api_options)),
      parser_(CreateParser(codec, record.spec.parameters, response_)) {}

void ChoiceFormatter::ParseNextToken(const coordinator::RequestRecord& record,
                                     answer::AnswerDelta& delta) {
  const TokenId token = record.answer[token_count_++];
  const bool is_last = token_count_ == record.answer.size();
  parser_.ParseToken(token, is_last && record.HasResult(), delta);
  if (is_last && record.state == coordinator::RequestState::kInvalidAnswer)
    parser_.DiscardHeldCalls(delta);
  character_count_ += std::ranges::count_if(codec_.GetTokenBytes(token),
                                            [](char byte) { return !IsContinuationByte(byte); });
}

answer::AnswerDelta ChoiceFormatter::SkipTokens(const coordinator::RequestRecord& record,
                                                size_t end_index) {
  answer::AnswerDelta delta;
  while (token_count_ < end_index) ParseNextToken(record, delta);
  return delta;
}

Json ChoiceFormatter::FormatFinishReason(const coordinator::RequestRecord& record) const {
  if (token_count_ < record.answer.size() || !record.HasResult()) return nullptr;
  if (record.state == coordinator::RequestState::kLengthReached) return "length";
  return parser_.GetToolCallCount() > 0 ? "tool_calls" : "stop";
}

Json ChoiceFormatter::FormatChatMembers(const coordinator::RequestRecord& record,
                                        const answer::AnswerDelta& delta, bool is_streamed) const {
  Json members = Json::object();
  if (!delta.reasoning.empty()) members["reasoning_content"] = delta.reasoning;
  size_t index = parser_.GetToolCallCount() - delta.tool_calls.size();
  for (const text::ToolCall& call : delta.tool_calls) {
    const Digest digest = Hasher().AddText(record.id).AddInteger(index).FinishDigest();
    Json entry = {{"id", "call_" + FormatHex(std::span(digest).first(kCallIdBytes))},
                  {"type", "function"},
                  {"function", {{"name", call.name}, {"arguments", call.arguments}}}};
    if (is_streamed) entry["index"] = index;
    members["tool_calls"].push_back(std::move(entry));
    ++index;
  }
  return members;
}

Json ChoiceFormatter::FormatChoice(const coordinator::RequestRecord& record, size_t end_index,
                                   bool is_streamed) {
  const size_t first_index = token_count_;
  Json choice = {{"index", 0}, {"logprobs", nullptr}};
  answer::AnswerDelta delta;
  const bool has_logprobs = record.spec.parameters.top_logprob_count.has_value();
  while (token_count_ < end_index) {
    if (has_logprobs && !response_.is_chat) {
      choice["logprobs"].push_back({token_count_, character_count_});
    }
    ParseNextToken(record, delta);
  }
  choice["finish_reason"] = FormatFinishReason(record);
  if (response_.includes_token_ids) {
    choice["token_ids"] = std::span(record.answer).subspan(first_index, end_index - first_index);
  }
  if (!response_.is_chat) {
    choice.update(FormatChatMembers(record, delta, is_streamed));
    choice["text"] = std::move(delta.content);
    return choice;
  }
  if (has_logprobs) {
    // A chat lists the tokens of its content only.
    Json& tokens = choice["logprobs"] = Json::array();
    for (const size_t index : delta.content_token_indexes) tokens.push_back({index, 0});
  }
  Json& message = choice[is_streamed ? "delta" : "message"] =
      FormatChatMembers(record, delta, is_streamed);
  const bool has_only_calls = !is_streamed && delta.content.empty() && !delta.tool_calls.empty();
  message["content"] = has_only_calls ? Json() : Json(std::move(delta.content));
  if (first_index == 0) message["role"] = "assistant";
  return choice;
}

}  // namespace codedlm::api
