#include "api/answer_format.h"

#include <algorithm>

#include "api/choice_formatter.h"
#include "api/request_summary.h"
#include "request/inference_request.h"

namespace codedlm::api {
namespace {

Json FormatUsage(const coordinator::RequestRecord& record) {
  return {{"prompt_tokens", record.spec.prompt.size()},
          {"completion_tokens", record.answer.size()},
          {"total_tokens", record.spec.prompt.size() + record.answer.size()},
          {"prompt_tokens_details", {{"cached_tokens", record.cached_prompt_token_count}}}};
}

Json FormatEnvelope(const coordinator::ServedModel& model, const coordinator::RequestRecord& record,
                    std::string_view object) {
  Json envelope = {{"id", record.id},
                   {"object", object},
                   {"created", record.created_unix_seconds},
                   {"model", model.name},
                   {"system_fingerprint", coordinator::FormatModelFingerprint(record.model_digest)},
                   {"seed", record.spec.parameters.sampling.seed}};
  if (record.spec.is_background) envelope["service_tier"] = "flex";
  return envelope;
}

Json FormatChunkEnvelope(const coordinator::ServedModel& model,
                         const coordinator::RequestRecord& record) {
  const bool is_chat = answer::DecodeResponseOptions(record.spec.api_options).is_chat;
  return FormatEnvelope(model, record, is_chat ? "chat.completion.chunk" : "text_completion");
}

void AddStationNames(const coordinator::RequestRecord& record, Json& body) {
  if (!record.station_names.empty()) body["computed_at"] = record.station_names;
}

}  // namespace

std::optional<ApiError> FindOutcomeError(const coordinator::RequestRecord& record) {
  if (record.audit.state == coordinator::AuditState::kFailed)
    return ApiError{503, "audit_failed", record.audit.reason};
  if (record.state == coordinator::RequestState::kCancelled) {
    return ApiError{409, "request_cancelled",
                    fmt::format("the request was cancelled{}{}",
                                record.outcome_reason.empty() ? "" : ": ", record.outcome_reason)};
  }
  if (record.state == coordinator::RequestState::kRefused) {
    return ApiError{503, "request_refused", "the request was refused: " + record.outcome_reason};
  }
  if (record.state == coordinator::RequestState::kInvalidAnswer) {
    return ApiError{422, "invalid_answer", record.outcome_reason};
  }
  return std::nullopt;
}

Json FormatChunk(const coordinator::ServedModel& model, const coordinator::RequestRecord& record,
                 Json choice) {
  Json chunk = FormatChunkEnvelope(model, record);
  if (!GetMember(choice, "finish_reason").is_null()) AddStationNames(record, chunk);
  chunk["choices"].push_back(std::move(choice));
  return chunk;
}

Json FormatEmptyChunk(const coordinator::ServedModel& model,
                      const coordinator::RequestRecord& record) {
  const auto response = answer::DecodeResponseOptions(record.spec.api_options);
  Json choice = {{"index", 0}, {"logprobs", nullptr}, {"finish_reason", nullptr}};
  (response.is_chat ? choice["delta"]["content"] : choice["text"]) = "";
  if (response.includes_token_ids) choice["token_ids"] = Json::array();
  return FormatChunk(model, record, std::move(choice));
}

Json FormatUsageChunk(const coordinator::ServedModel& model,
                      const coordinator::RequestRecord& record) {
  Json chunk = FormatChunkEnvelope(model, record);
  chunk["choices"] = Json::array();
  chunk["usage"] = FormatUsage(record);
  return chunk;
}

Json FormatCompletion(const coordinator::ServedModel& model,
                      const coordinator::RequestRecord& record) {
  const answer::ResponseOptions response = answer::DecodeResponseOptions(record.spec.api_options);
  Json completion =
      FormatEnvelope(model, record, response.is_chat ? "chat.completion" : "text_completion");
  Json choice = ChoiceFormatter(model.codec, record).FormatMessage(record);
  if (response.includes_token_ids) {
    // vLLM returns the prompt's ids in these two locations.
    (response.is_chat ? completion : choice)["prompt_token_ids"] = record.spec.prompt;
  }
  completion["choices"].push_back(std::move(choice));
  completion["usage"] = FormatUsage(record);
  AddStationNames(record, completion);
  return completion;
}

Json FormatRequestState(const coordinator::ServedModel& model,
                        const coordinator::RequestRecord& record) {
  const std::optional<ApiError> error = FindOutcomeError(record);
  Json state = FormatEnvelope(model, record, "request");
  state["state"] = GetRequestStateName(record.state);
  state["audit"] = GetAuditStateName(record);
  const auto has_checked_prompt = [](const auto& report) {
    return report.second.has_checked_prompt;
  };
  state["is_tokenization_audited"] =
      std::ranges::count_if(record.audit.reports, has_checked_prompt) >= 2;
  state["correction"] = FormatOptionalText(record.audit.correction_id);
  state["owner"] = FormatOptional(record.owner_id);
  state["token_ids"] = record.answer;
  ChoiceFormatter formatter(model.codec, record);
  const answer::AnswerDelta delta = formatter.SkipTokens(record, record.answer.size());
  const bool is_rejected = record.spec.parameters.IsValidated() &&
                           record.state == coordinator::RequestState::kInvalidAnswer;
  state["text"] = is_rejected ? formatter.GetWholeText() : delta.content;
  state.update(formatter.FormatChatMembers(record, delta, /*is_streamed=*/false));
  state["finish_reason"] = formatter.FormatFinishReason(record);
  state["model_digest"] = FormatHex(record.model_digest);
  state["request"] =
      request::FormatReplayRequest(model.codec, record.spec.prompt, record.spec.parameters);
  state["error"] = error ? FormatError(*error)["error"] : Json();
  state["usage"] = FormatUsage(record);
  AddStationNames(record, state);
  return state;
}

}  // namespace codedlm::api
