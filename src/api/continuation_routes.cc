#include <algorithm>

#include "api/answer_delivery.h"
#include "api/continuation.h"
#include "api/json_response.h"
#include "api/route.h"
#include "coordinator/registry/registry_replica.h"
#include "sampling/token_sampler.h"

namespace codedlm::api {
namespace {

// The signer has checked all of this for its own model, memory and version.
Status CheckContinuedRequest(const ApiContext& context, const coordinator::RequestSpec& spec,
                             const coordinator::ServedModel& model) {
  if (spec.prompt_model_digest != model.digest) {
    return MakeError(StatusCode::kConflict,
                     "the answer is from model {}, but this station has model {}",
                     coordinator::FormatModelFingerprint(*spec.prompt_model_digest),
                     coordinator::FormatModelFingerprint(model.digest));
  }
  CODEDLM_RETURN_IF_ERROR(sampling::CheckInferenceParameters(model.codec, spec.parameters));
  const std::vector<TokenId>& answer = spec.continued_answer->tokens;
  const auto is_token = [&](TokenId token) { return token < model.codec.GetVocabularySize(); };
  const uint64_t total_count = spec.prompt.size() + uint64_t{spec.parameters.max_token_count};
  if (spec.prompt.empty() || answer.size() >= spec.parameters.max_token_count ||
      total_count > model.codec.GetContextLength() || !std::ranges::all_of(spec.prompt, is_token) ||
      !std::ranges::all_of(answer, is_token)) {
    return MakeError(StatusCode::kConflict, "the continuation is invalid for this station's model");
  }
  const Status fit = CheckMemoryFit(context, model, total_count);
  return fit.IsOk() ? fit : Status(StatusCode::kConflict, fit.GetMessage());
}

class ContinuationRoute {
 public:
  explicit ContinuationRoute(ApiContext& context) : context_(context) {}

  void ContinueAnswer(RouteCall call) {
    const auto job = std::make_shared<ParseJob>(ParseJob{std::move(call)});
    context_.scheduler.RunOnWorker(job->call.user, [this, job]() -> ComputeTask {
      return {
          .work = [job](size_t) { job->continuation = ParseContinuation(job->call.request.body); },
          .on_done =
              [this, job] {
                std::string().swap(job->call.request.body);
                job->call.request.body_reservation.reset();
                const Status status = SubmitContinuation(job->call, *std::move(job->continuation));
                if (!status.IsOk()) job->call.responder->SendResponse(MakeErrorResponse(status));
              }};
    });
  }

 private:
  struct ParseJob {
    RouteCall call;
    std::optional<Result<Continuation>> continuation;
  };

  // Answers `call` unless it fails.
  Status SubmitContinuation(const RouteCall& call, Result<Continuation> parsed) {
    CODEDLM_ASSIGN_OR_RETURN(Continuation continuation, std::move(parsed));
    if (context_.options.registry != nullptr)
      CODEDLM_RETURN_IF_ERROR(context_.options.registry->CheckPeersKnown());
    CODEDLM_RETURN_IF_ERROR(VerifyContinuation(
        continuation, context_.options.find_station_authority(continuation.station_name)));
    const coordinator::SharedModel model = context_.options.models->GetCurrentModel();
    if (!model) return MakeError(StatusCode::kUnavailable, "the coordinator has no model yet");
    coordinator::RequestSpec& spec = continuation.spec;
    CODEDLM_RETURN_IF_ERROR(CheckContinuedRequest(context_, spec, *model));
    const std::optional<size_t> offset = ReadLastEventId(call.request);
    if (!offset || (*offset > spec.parameters.max_token_count && !HasNumberedEvents(spec))) {
      return MakeError(StatusCode::kInvalidArgument,
                       "Last-Event-ID must be an integer from 0 to {}",
                       spec.parameters.max_token_count);
    }
    spec.user = call.user;
    CODEDLM_ASSIGN_OR_RETURN(spec.unread_delay_seconds, ParseUnreadDelay(call.request));
    // Another user's request with this id, and so any other content, is a conflict.
    spec.body_digest = ComputeContinuationDigest(call.user);
    if (RejectRevokedKey(context_, call)) return {};
    context_.log.SubmitRequest(
        std::move(spec), "", call.check_key,
        guard_.WrapCallback([this, call,
                             offset](const Result<coordinator::SharedRequest>& request) {
          if (RejectRevokedKey(context_, call)) return;
          if (request.IsOk() && context_.options.models->FindModel((*request)->model_digest)) {
            return StreamAnswer(context_, call, *request, *offset);
          }
          call.responder->SendResponse(MakeErrorResponse(
              request.IsOk() ? Status(StatusCode::kConflict, "the station has changed its model")
                             : request.GetStatus()));
        }));
    return {};
  }

  ApiContext& context_;
  CallbackGuard guard_;
};

}  // namespace

void AddContinuationRoutes(ApiContext& context, std::vector<Route>& routes) {
  const auto route = std::make_shared<ContinuationRoute>(context);
  routes.push_back({"POST", "/v1/continuations", Access::kUser,
                    [route](RouteCall call) { route->ContinueAnswer(std::move(call)); },
                    kMaxBodyBytes});
}

}  // namespace codedlm::api
