#include "api/answer_format.h"

#include "api/request_summary.h"

namespace codedlm {
namespace {

// Each option is one letter, so that other versions ignore the ones that they do not know.
constexpr char kChatOption = 'c';
constexpr char kStreamOption = 's';
constexpr char kTokenIdsOption = 't';
constexpr char kUsageOption = 'u';

Json FormatFinishReason(const RequestRecord& record) {
  if (record.state == RequestState::kStopped) return "stop";
  if (record.state == RequestState::kLengthReached) return "length";
  return nullptr;
}

Json FormatUsage(const RequestRecord& record) {
  return {{"prompt_tokens", record.spec.prompt.size()},
          {"completion_tokens", record.answer.size()},
          {"total_tokens", record.spec.prompt.size() + record.answer.size()},
          {"prompt_tokens_details", {{"cached_tokens", record.cached_prompt_token_count}}}};
}

Json FormatEnvelope(const ApiOptions& options, const RequestRecord& record,
                    std::string_view object) {
  return {{"id", record.id},
          {"object", object},
          {"created", record.created_unix_seconds},
          {"model", options.model_name},
          {"system_fingerprint", FormatModelFingerprint(record.model_digest)},
          {"seed", record.spec.parameters.sampling.seed}};
}

Json FormatChunkEnvelope(const ApiOptions& options, const RequestRecord& record) {
  const bool is_chat = DecodeResponseOptions(record.spec.api_options).is_chat;
  return FormatEnvelope(options, record, is_chat ? "chat.completion.chunk" : "text_completion");
}

// `message_key` holds the text of a chat.
Json FormatChoice(const RequestRecord& record, size_t first_index, size_t end_index,
                  const std::string& text, const char* message_key) {
  const ResponseOptions response = DecodeResponseOptions(record.spec.api_options);
  Json choice = {
      {"index", 0},
      {"logprobs", nullptr},
      {"finish_reason", end_index == record.answer.size() ? FormatFinishReason(record) : Json()}};
  (response.is_chat ? choice[message_key]["content"] : choice["text"]) = text;
  if (response.is_chat && first_index == 0) choice[message_key]["role"] = "assistant";
  if (response.includes_token_ids) {
    choice["token_ids"] = std::span(record.answer).subspan(first_index, end_index - first_index);
  }
  return choice;
}

std::string DecodeAnswer(const ApiOptions& options, const RequestRecord& record) {
  AnswerDecoder decoder = CreateAnswerDecoder(options, record);
  std::string text;
  for (size_t index = 0; index < record.answer.size(); ++index) {
    text += DecodeAnswerToken(decoder, record, index);
  }
  return text;
}

}  // namespace

std::string EncodeResponseOptions(const ResponseOptions& options) {
  std::string bytes;
  if (options.is_chat) bytes += kChatOption;
  if (options.is_streamed) bytes += kStreamOption;
  if (options.includes_token_ids) bytes += kTokenIdsOption;
  if (options.includes_stream_usage) bytes += kUsageOption;
  return bytes;
}

ResponseOptions DecodeResponseOptions(std::string_view bytes) {
  const auto has_option = [&](char option) { return bytes.find(option) != std::string_view::npos; };
  return {.is_chat = has_option(kChatOption),
          .is_streamed = has_option(kStreamOption),
          .includes_token_ids = has_option(kTokenIdsOption),
          .includes_stream_usage = has_option(kUsageOption)};
}

std::optional<ApiError> FindOutcomeError(const RequestRecord& record) {
  if (record.state == RequestState::kCancelled) {
    return ApiError{409, "request_cancelled",
                    fmt::format("the request was cancelled{}{}",
                                record.outcome_reason.empty() ? "" : ": ", record.outcome_reason)};
  }
  if (record.state == RequestState::kRefused) {
    return ApiError{503, "request_refused", "the request was refused: " + record.outcome_reason};
  }
  return std::nullopt;
}

AnswerDecoder CreateAnswerDecoder(const ApiOptions& options, const RequestRecord& record) {
  return {options.codec, record.spec.parameters.stop_strings,
          DecodeResponseOptions(record.spec.api_options).is_chat,
          record.spec.parameters.spells_special_tokens};
}

std::string DecodeAnswerToken(AnswerDecoder& decoder, const RequestRecord& record, size_t index) {
  const bool is_last = index + 1 == record.answer.size() && !FormatFinishReason(record).is_null();
  return decoder.DecodeToken(record.answer[index], is_last);
}

Json FormatChunk(const ApiOptions& options, const RequestRecord& record, size_t first_index,
                 size_t end_index, const std::string& text) {
  Json chunk = FormatChunkEnvelope(options, record);
  chunk["choices"].push_back(FormatChoice(record, first_index, end_index, text, "delta"));
  return chunk;
}

Json FormatUsageChunk(const ApiOptions& options, const RequestRecord& record) {
  Json chunk = FormatChunkEnvelope(options, record);
  chunk["choices"] = Json::array();
  chunk["usage"] = FormatUsage(record);
  return chunk;
}

Json FormatCompletion(const ApiOptions& options, const RequestRecord& record) {
  const ResponseOptions response = DecodeResponseOptions(record.spec.api_options);
  Json completion =
      FormatEnvelope(options, record, response.is_chat ? "chat.completion" : "text_completion");
  Json choice =
      FormatChoice(record, 0, record.answer.size(), DecodeAnswer(options, record), "message");
  if (response.includes_token_ids) {
    // vLLM returns the prompt's ids in these two locations.
    (response.is_chat ? completion : choice)["prompt_token_ids"] = record.spec.prompt;
  }
  completion["choices"].push_back(std::move(choice));
  completion["usage"] = FormatUsage(record);
  return completion;
}

Json FormatRequestState(const ApiOptions& options, const RequestRecord& record) {
  const std::optional<ApiError> error = FindOutcomeError(record);
  Json state = FormatEnvelope(options, record, "request");
  state["state"] = GetRequestStateName(record.state);
  state["owner"] = FormatOptional(record.owner_id);
  state["token_ids"] = record.answer;
  state["text"] = DecodeAnswer(options, record);
  state["finish_reason"] = FormatFinishReason(record);
  state["error"] = error ? FormatError(*error)["error"] : Json();
  state["usage"] = FormatUsage(record);
  return state;
}

}  // namespace codedlm
