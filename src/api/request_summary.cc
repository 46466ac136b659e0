#include "api/request_summary.h"

#include <array>

#include "api/json_response.h"

namespace codedlm::api {
namespace {

constexpr size_t kMaxListedFinishedCount = 1000;

}  // namespace

std::string_view GetRequestStateName(coordinator::RequestState state) {
  switch (state) {
    case coordinator::RequestState::kQueued:
      return "queued";
    case coordinator::RequestState::kRunning:
      return "running";
    case coordinator::RequestState::kCancelled:
      return "cancelled";
    case coordinator::RequestState::kRefused:
    case coordinator::RequestState::kInvalidAnswer:
      return "refused";
    default:
      return "completed";
  }
}

std::string_view GetAuditStateName(const coordinator::RequestRecord& request) {
  constexpr std::array<std::string_view, 4> kNames = {"skipped", "pending", "passed", "failed"};
  return kNames[static_cast<size_t>(request.GetAuditState())];
}

Json FormatProgress(const coordinator::RequestProgress& progress) {
  using Phase = coordinator::RequestProgress::Phase;
  if (progress.phase == Phase::kNone) return nullptr;
  if (progress.phase == Phase::kQueued) {
    return {{"phase", "queued"}, {"queue_position", progress.queue_position}};
  }
  return {{"phase", progress.phase == Phase::kPrompt ? "prompt" : "recomputing"},
          {"done_tokens", progress.done_token_count},
          {"total_tokens", progress.total_token_count}};
}

Json FormatRequestSummary(const coordinator::ListedRequest& listed) {
  const coordinator::RequestRecord& request = *listed.request;
  return {{"id", request.id},
          {"object", "request"},
          {"user", request.spec.user},
          {"created", request.created_unix_seconds},
          {"system_fingerprint", coordinator::FormatModelFingerprint(request.model_digest)},
          {"state", GetRequestStateName(request.state)},
          {"audit", GetAuditStateName(request)},
          {"reason", FormatOptionalText(request.outcome_reason)},
          {"owner", FormatOptional(request.owner_id)},
          {"is_unread", listed.is_unread},
          {"progress", FormatProgress(listed.progress)},
          {"prompt_tokens", request.spec.prompt.size()},
          {"completion_tokens", request.answer.size()}};
}

Json FormatRequestList(std::span<const coordinator::ListedRequest> requests) {
  Json data = Json::array();
  std::array<size_t, 2> finished_counts{};  // By is_unread.
  for (const coordinator::ListedRequest& listed : requests) {
    if (listed.request->IsFinished() &&
        ++finished_counts[listed.is_unread] > kMaxListedFinishedCount)
      continue;
    data.push_back(FormatRequestSummary(listed));
  }
  return {
      {"object", "list"}, {"has_more", data.size() < requests.size()}, {"data", std::move(data)}};
}

}  // namespace codedlm::api
