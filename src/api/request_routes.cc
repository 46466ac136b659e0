#include <algorithm>
#include <bit>
#include <charconv>
#include <limits>

#include "api/answer_delivery.h"
#include "api/answer_format.h"
#include "api/library_routes.h"
#include "api/record_routes.h"
#include "api/request_source.h"
#include "api/request_summary.h"
#include "api/route.h"
#include "base/parameter_error.h"
#include "base/random.h"
#include "batch/batch_runner.h"
#include "coordinator/generator/cache_scope.h"
#include "request/api_dialect.h"
#include "schema/exact_json.h"

namespace codedlm::api {
namespace {

constexpr size_t kMaxIdempotencyKeySize = 255;
constexpr size_t kMaxUnreadDelaySeconds = 3600;

// 53 bits, so that a JavaScript client can repeat the seed exactly.
uint64_t DrawSeed() {
  std::array<uint8_t, sizeof(uint64_t)> bytes{};
  FillSecureRandom(bytes);
  return std::bit_cast<uint64_t>(bytes) >> 11;
}

// The format of one route's bodies.
struct BodyFormat {
  request::RequestKind kind = request::RequestKind::kChat;
  request::ApiDialect dialect = request::ApiDialect::kCompletions;
};

struct ParsedRequest {
  coordinator::RequestSpec spec;
  bool has_flexible_limit = false;
};

// Whitespace and the order of members do not make a body different.
std::optional<Digest> ComputeBodyDigest(const std::string& body) {
  const Result<Json> object = ParseJsonObject(body);
  if (!object.IsOk()) return std::nullopt;
  return ComputeDigest(ViewBytes(FormatJson(*object)));
}

// Turns each number of the valid JSON `text` into a string, if a double might round it.
std::string QuoteLongNumbers(std::string_view text) {
  std::string quoted_text;
  size_t copied_size = 0;
  for (size_t index = 0; (index = text.find_first_of("\"-0123456789", index)) < text.size();) {
    const std::string_view value = text.substr(index, schema::FindValueSize(text.substr(index)));
    if (!value.starts_with('"') && (value.size() > std::numeric_limits<double>::digits10 ||
                                    value.find_first_of("eE") != std::string_view::npos)) {
      quoted_text += fmt::format("{}\"{}\"", text.substr(copied_size, index - copied_size), value);
      copied_size = index + value.size();
    }
    index += value.size();
  }
  return quoted_text.append(text.substr(copied_size));
}

// See RequestSpec.
struct BodyDigests {
  Digest exact{};
  Digest former{};
};

// Schemas and tools keep all digits of a number, whereas ComputeBodyDigest reads it as a double.
std::optional<BodyDigests> ComputeBodyDigests(const std::string& body,
                                              request::ApiDialect dialect) {
  std::optional<Digest> former = ComputeBodyDigest(body);
  if (!former) return std::nullopt;
  // One body can be valid in two APIs, whose answers have different formats.
  if (dialect != request::ApiDialect::kCompletions)
    former = Hasher()
                 .AddText(request::EncodeDialect(dialect))
                 .AddText(FormatHex(*former))
                 .FinishDigest();
  const std::string quoted_body = QuoteLongNumbers(body);
  if (quoted_body == body) return BodyDigests{*former, *former};
  // With `former`, a quoted number differs from a string of the same digits.
  const std::array digests = {*former, ComputeBodyDigest(quoted_body).value_or(Digest())};
  return BodyDigests{ComputeDigest(ViewBytes(digests)), *former};
}

// Returns 0 for an empty `text`, and nullopt if it is no integer.
std::optional<size_t> ParseHeaderCount(std::string_view text) {
  size_t value = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), value);
  return text.empty() || (error == std::errc() && end == text.end()) ? std::optional(value)
                                                                     : std::nullopt;
}

// Open WebUI can name its user only in a header.
std::string ComputeCachePartition(const net::HttpRequest& request, const std::string& end_user) {
  const std::string_view header = net::GetHeader(request.headers, "x-openwebui-user-id");
  if (end_user.empty() && header.empty()) return "";
  const std::array digests = {ComputeDigest(ViewBytes(end_user)), ComputeDigest(ViewBytes(header))};
  return FormatHex(ComputeDigest(ViewBytes(digests)));
}

Result<ParsedRequest> ParseRequest(const RouteCall& call, request::ApiDialect dialect,
                                   const text::TextCodec& codec,
                                   const request::RequestParserOptions& options,
                                   uint32_t coordinator_id,
                                   const std::optional<library::PassageIndex>& library_index) {
  CODEDLM_ASSIGN_OR_RETURN(
      request::CompletionRequest request,
      request::ParseDialectRequest(dialect, call.request.body, codec, options));
  CODEDLM_ASSIGN_OR_RETURN(const uint32_t unread_delay_seconds, ParseUnreadDelay(call.request));
  const uint32_t shared_token_count =
      library_index ? CountLibraryTokens(*library_index, request.prompt_tokens, codec, options) : 0;
  coordinator::RequestSpec spec{
      .user = call.user,
      .cache_partition = coordinator::FormatCacheScope(
          {shared_token_count, ComputeCachePartition(call.request, request.end_user)}),
      .prompt = std::move(request.prompt_tokens),
      .parameters = std::move(request.parameters),
      .api_options =
          answer::EncodeResponseOptions(request.response) + request::EncodeDialect(dialect),
      // The client of such a call learns the request's id only with the answer.
      .is_bound_to_connection = !request.response.is_streamed &&
                                net::GetHeader(call.request.headers, "idempotency-key").empty(),
      .unread_delay_seconds = unread_delay_seconds,
      .is_background = request.is_background || !call.batch_id.empty(),
      .batch_id = call.batch_id,
      .requires_audit = request.requires_audit,
      .source = MakeRequestSource(call.request.body, options, coordinator_id)};
  return ParsedRequest{std::move(spec), request.has_flexible_limit};
}

// A flexible limit shrinks until the session fits the station's memory.
Status FitToMemory(const ApiContext& context, const coordinator::ServedModel& model,
                   ParsedRequest& request) {
  const size_t prompt_size = request.spec.prompt.size();
  uint32_t& limit = request.spec.parameters.max_token_count;
  const auto check_fit = [&](uint32_t count) {
    return CheckMemoryFit(context, model, prompt_size + count);
  };
  if (request.has_flexible_limit) {
    uint32_t fitting_limit = 0;
    for (uint32_t step = std::bit_floor(limit); step > 0; step /= 2) {
      if (fitting_limit + step <= limit && check_fit(fitting_limit + step).IsOk())
        fitting_limit += step;
    }
    if (fitting_limit > 0) limit = fitting_limit;
  }
  return check_fit(limit);
}

// For a request that does not fit the memory: whether it would fit at the configured k.
bool ExceedsOnlyLoweredLimit(const ApiContext& context, const coordinator::ServedModel& model,
                             const ParsedRequest& request) {
  const station::CoordinatorConfig& config = context.options.config;
  const uint32_t token_count =
      request.spec.prompt.size() +
      (request.has_flexible_limit ? 1 : request.spec.parameters.max_token_count);
  const auto plan = model.code_limits.plans.find(config.data_shard_count);
  if (plan == model.code_limits.plans.end() || !plan->second.CheckSessionFits(token_count).IsOk())
    return false;
  // At the configured k, only the devices' reported memory lowers the limit, and that may last.
  const coordinator::MaintenanceRecord record =
      context.log.GetMaintenanceRecord().value_or(coordinator::MaintenanceRecord());
  return !model.check_memory_fit(token_count).IsOk() || record.is_reencoding ||
         record.GetDataShardCount(config.device_count, config.data_shard_count) <
             config.data_shard_count;
}

Result<size_t> ParseLastEventId(const net::HttpRequest& request,
                                const coordinator::RequestRecord& record) {
  const size_t token_count = record.answer.size();
  const std::string_view text = net::GetHeader(request.headers, "last-event-id");
  const std::optional<size_t> value = ReadLastEventId(request);
  if (value && (*value <= token_count || HasNumberedEvents(record.spec))) return *value;
  // After a disk's rollback, the client can have tokens that are still being computed again.
  if (value && !record.IsFinished() && *value <= record.spec.parameters.max_token_count) {
    return MakeError(StatusCode::kUnavailable,
                     "Last-Event-ID is {}, but the answer has only {} tokens so far", *value,
                     token_count);
  }
  return MakeParameterError("Last-Event-ID",
                            fmt::format("an integer from 0 to the answer's {} tokens", token_count),
                            text);
}

// The events that the client has received belong to another answer than that of a new request.
Status CheckNewStreamOffset(const net::HttpRequest& request, const coordinator::RequestSpec& spec) {
  const std::string_view text = net::GetHeader(request.headers, "last-event-id");
  if (text.find_first_not_of('0') == std::string_view::npos ||
      !answer::DecodeResponseOptions(spec.api_options).is_streamed) {
    return {};
  }
  return MakeParameterError(
      "Last-Event-ID", "0 unless the call repeats the Idempotency-Key and body of a stored request",
      text);
}

bool IsVisible(const coordinator::RequestRecord& request, const std::string& user) {
  return user == request.spec.user || user == kAdministratorUser;
}

// Token ids have a meaning only in their own model's tokenizer.
std::optional<ApiError> FindModelError(const ApiContext& context,
                                       const coordinator::RequestRecord& request) {
  if (context.options.models->FindModel(request.model_digest)) return std::nullopt;
  const Status cause = context.options.models->DescribeMissingModel(request.model_digest);
  const std::string message =
      fmt::format("request {} belongs to model {}; {}", request.id,
                  coordinator::FormatModelFingerprint(request.model_digest), cause.GetMessage());
  const bool is_gone = cause.GetCode() == StatusCode::kNotFound && request.IsFinished();
  return is_gone ? ApiError{410, "model_changed", message} : ApiError{503, "unavailable", message};
}

// Submits, reads, streams and cancels requests.
class RequestRoutes {
 public:
  explicit RequestRoutes(ApiContext& context) : context_(context) {}

  void CreateCompletion(RouteCall call, BodyFormat format) {
    if (net::GetHeader(call.request.headers, "idempotency-key").size() > kMaxIdempotencyKeySize) {
      return call.responder->SendResponse(MakeErrorResponse(MakeParameterError(
          "Idempotency-Key", fmt::format("exceeds {} bytes", kMaxIdempotencyKeySize))));
    }
    const auto job = std::make_shared<ParseJob>(ParseJob{std::move(call), format});
    context_.scheduler.RunOnWorker(job->call.user, [this, job] { return MakeParseTask(job); });
  }

  void ListRequests(const RouteCall& call) {
    context_.log.SynchronizeMirror(guard_.WrapCallback([this, call](const Status& status) {
      if (!status.IsOk()) return call.responder->SendResponse(MakeErrorResponse(status));
      context_.scheduler.RunOnLoop(call.user, [this, call] { SendRequestList(call); });
    }));
  }

  void DescribeRequest(const RouteCall& call) {
    FindRequest(call, [this, call](const coordinator::SharedRequest& request) {
      SendState(call, request);
    });
  }

  void ResumeStream(const RouteCall& call) {
    FindRequest(call, [this, call](const coordinator::SharedRequest& request) {
      StartStream(call, request);
    });
  }

  void GetReceipt(const RouteCall& call) {
    FindRequest(call, [this, call](const coordinator::SharedRequest& request) {
      if (!RejectOtherModel(call, *request)) SendReceipt(context_, call, request);
    });
  }

  void CancelRequest(const RouteCall& call) {
    FindRequest(call, [this, call](const coordinator::SharedRequest& request) {
      context_.log.CancelRequest(
          request->id, call.check_key,
          HandleErrors(call, [this, call](const coordinator::SharedRequest& finished) {
            // The answer may have completed just before the administrator's cancellation.
            if (call.user == finished->spec.user) context_.log.RecordDelivery(finished->id);
            if (context_.options.models->FindModel(finished->model_digest))
              return SendState(call, finished);
            call.responder->SendResponse(MakeJsonResponse(FormatRequestSummary({finished})));
          }));
    });
  }

 private:
  using SuccessCallback = std::function<void(const coordinator::SharedRequest&)>;

  struct ParseJob {
    RouteCall call;
    BodyFormat format;
    std::optional<Result<ParsedRequest>> parsed;
    std::optional<BodyDigests> body_digests;  // Of a JSON object that is valid or has a key.
  };

  ComputeTask MakeParseTask(const std::shared_ptr<ParseJob>& job) {
    const coordinator::SharedModel model = context_.options.models->GetCurrentModel();
    if (!model) SendModelError(job->call, "the coordinator has no model yet");
    if (!model || !job->call.responder->IsWritable()) return {};
    return {.work =
                [job, model, id = context_.options.config.id,
                 library_index = FindLibraryIndex(context_),
                 system_prompt = context_.options.config.system_prompt,
                 defaults = context_.options.config.request_defaults,
                 prefixes = context_.options.config.shared_prefixes](size_t) {
                  job->parsed = ParseRequest(job->call, job->format.dialect, model->codec,
                                             {.kind = job->format.kind,
                                              .default_seed = DrawSeed(),
                                              .system_prompt = system_prompt,
                                              .request_defaults = defaults,
                                              .shared_prefixes = prefixes},
                                             id, library_index);
                  // A refused body may be large, so it is parsed only to find an earlier request.
                  if (job->parsed->IsOk() ||
                      !net::GetHeader(job->call.request.headers, "idempotency-key").empty()) {
                    job->body_digests =
                        ComputeBodyDigests(job->call.request.body, job->format.dialect);
                  }
                },
            .on_done =
                [this, job, model] {
                  if (!IsModelChanging(*model)) {
                    std::string().swap(job->call.request.body);
                    job->call.request.body_reservation.reset();
                  }
                  SubmitRequest(std::move(job->call), job->format, *model, *std::move(job->parsed),
                                job->body_digests);
                }};
  }

  void SendRequestList(const RouteCall& call) const {
    if (!call.responder->IsWritable() || RejectRevokedKey(context_, call)) return;
    std::vector<coordinator::ListedRequest> requests = context_.log.ListRequests();
    const bool is_active_only = FindQueryValue(call.request.query, "active") == "true";
    std::erase_if(requests, [&](const coordinator::ListedRequest& listed) {
      return !IsVisible(*listed.request, call.user) ||
             (is_active_only && listed.request->IsFinished());
    });
    call.responder->SendResponse(MakeJsonResponse(FormatRequestList(requests)));
  }

  static void SendModelError(const RouteCall& call, const std::string& message) {
    call.responder->SendResponse(MakeErrorResponse(Status(StatusCode::kUnavailable, message)));
  }

  bool IsModelChanging(const coordinator::ServedModel& model) const {
    const coordinator::MaintenanceRecord record =
        context_.log.GetMaintenanceRecord().value_or(coordinator::MaintenanceRecord());
    return record.next_model_digest != coordinator::kNoModel ||
           (record.model_digest != coordinator::kNoModel && record.model_digest != model.digest);
  }

  // The model has changed between the tokenization of a request and its commit.
  void RepeatCompletion(const RouteCall& call, BodyFormat format, const Digest& former_digest,
                        const Status& error) {
    const coordinator::SharedModel model = context_.options.models->GetCurrentModel();
    if (call.request.body.empty() || !model || model->digest == former_digest) {
      return SendModelError(call, error.GetMessage());
    }
    CreateCompletion(call, format);
  }

  // The body may have been valid for the model, the limits or the version that acknowledged it.
  void RejectUnlessRepeated(const RouteCall& call, const std::optional<BodyDigests>& digests,
                            const net::HttpResponse& rejection) {
    const std::string key(net::GetHeader(call.request.headers, "idempotency-key"));
    if (key.empty() || !digests) return call.responder->SendResponse(rejection);
    context_.log.GetKeyedRequest(
        {.user = call.user, .body_digest = digests->exact, .former_body_digest = digests->former},
        key, guard_.WrapCallback([=, this](const Result<coordinator::SharedRequest>& request) {
          if (RejectRevokedKey(context_, call)) return;
          if (request.IsOk()) return DeliverAnswer(call, *request);
          const bool is_unknown = request.GetStatus().GetCode() == StatusCode::kUnavailable;
          call.responder->SendResponse(is_unknown ? MakeErrorResponse(request.GetStatus())
                                                  : rejection);
        }));
  }

  // `call` has its body only during a model change.
  void SubmitRequest(RouteCall call, BodyFormat format, const coordinator::ServedModel& model,
                     Result<ParsedRequest> parsed, const std::optional<BodyDigests>& digests) {
    Status status = parsed.IsOk() ? FitToMemory(context_, model, *parsed) : parsed.GetStatus();
    if (!status.IsOk() && parsed.IsOk() && !call.batch_id.empty() &&
        ExceedsOnlyLoweredLimit(context_, model, *parsed)) {
      return RejectUnlessRepeated(
          call, digests, MakeErrorResponse({503, batch::kLoweredLimitCode, status.GetMessage()}));
    }
    if (status.IsOk()) status = CheckNewStreamOffset(call.request, parsed->spec);
    if (!status.IsOk()) return RejectUnlessRepeated(call, digests, MakeValidationResponse(status));
    if (RejectRevokedKey(context_, call)) return;
    if (digests) {
      parsed->spec.body_digest = digests->exact;
      parsed->spec.former_body_digest = digests->former;
    }
    parsed->spec.prompt_model_digest = model.digest;
    context_.log.SubmitRequest(
        std::move(parsed->spec),
        std::string(net::GetHeader(call.request.headers, "idempotency-key")), call.check_key,
        guard_.WrapCallback([this, call, format, digest = model.digest](
                                const Result<coordinator::SharedRequest>& request) {
          if (RejectRevokedKey(context_, call)) return;
          if (request.IsOk()) return DeliverAnswer(call, *request);
          if (request.GetStatus().GetCode() == StatusCode::kNotFound) {
            return RepeatCompletion(call, format, digest, request.GetStatus());
          }
          call.responder->SendResponse(MakeErrorResponse(request.GetStatus()));
        }));
  }

  void DeliverAnswer(const RouteCall& call, const coordinator::SharedRequest& request) {
    if (answer::DecodeResponseOptions(request->spec.api_options).is_streamed) {
      return StartStream(call, request);
    }
    if (!RejectOtherModel(call, *request)) SendWholeAnswer(context_, call, request);
  }

  // Returns whether it has answered `call` with an error.
  bool RejectOtherModel(const RouteCall& call, const coordinator::RequestRecord& request) const {
    const std::optional<ApiError> error = FindModelError(context_, request);
    if (error) call.responder->SendResponse(MakeErrorResponse(*error));
    return error.has_value();
  }

  void StartStream(const RouteCall& call, const coordinator::SharedRequest& request) {
    if (RejectOtherModel(call, *request)) return;
    const Result<size_t> offset = ParseLastEventId(call.request, *request);
    if (offset.IsOk()) return StreamAnswer(context_, call, request, *offset);
    net::HttpResponse response = MakeErrorResponse(offset.GetStatus());
    // Tells a client that the request is running here, so that it keeps retrying.
    if (response.status == 503) response.headers["x-request-id"] = request->id;
    call.responder->SendResponse(std::move(response));
  }

  void SendState(const RouteCall& call, const coordinator::SharedRequest& request) const {
    if (!RejectOtherModel(call, *request)) SendRequestState(context_, call, request);
  }

  // Another user's request gets the same response as one that does not exist.
  void FindRequest(const RouteCall& call, SuccessCallback on_found) {
    const Status not_found =
        MakeError(StatusCode::kNotFound,
                  "there is no request {}; finished requests are kept for a limited time",
                  AbbreviateJson(call.path_argument));
    context_.log.GetRequest(
        call.path_argument,
        [user = call.user, not_found, on_done = HandleErrors(call, std::move(on_found))](
            const Result<coordinator::SharedRequest>& request) {
          const bool is_hidden = request.IsOk()
                                     ? !IsVisible(**request, user)
                                     : request.GetStatus().GetCode() == StatusCode::kNotFound;
          on_done(is_hidden ? not_found : request);
        });
  }

  coordinator::RequestLog::RequestCallback HandleErrors(const RouteCall& call,
                                                        SuccessCallback on_success) {
    return guard_.WrapCallback([this, call, on_success = std::move(on_success)](
                                   const Result<coordinator::SharedRequest>& request) {
      if (RejectRevokedKey(context_, call)) return;
      if (request.IsOk()) return on_success(*request);
      call.responder->SendResponse(MakeErrorResponse(request.GetStatus()));
    });
  }

  ApiContext& context_;
  CallbackGuard guard_;
};

}  // namespace

std::optional<size_t> ReadLastEventId(const net::HttpRequest& request) {
  return ParseHeaderCount(net::GetHeader(request.headers, "last-event-id"));
}

Result<uint32_t> ParseUnreadDelay(const net::HttpRequest& request) {
  const std::string_view text = net::GetHeader(request.headers, "x-unread-delay");
  const std::optional<size_t> seconds = ParseHeaderCount(text);
  if (seconds && *seconds <= kMaxUnreadDelaySeconds) return static_cast<uint32_t>(*seconds);
  return MakeParameterError("X-Unread-Delay",
                            fmt::format("an integer from 0 to {}", kMaxUnreadDelaySeconds), text);
}

bool HasNumberedEvents(const coordinator::RequestSpec& spec) {
  return request::DecodeDialect(spec.api_options) != request::ApiDialect::kCompletions;
}

Status CheckMemoryFit(const ApiContext& context, const coordinator::ServedModel& model,
                      uint32_t token_count) {
  CODEDLM_RETURN_IF_ERROR(model.check_memory_fit(token_count));
  return context.log.CheckCapacity(model.digest, token_count);
}

bool RejectRevokedKey(const ApiContext& context, const RouteCall& call) {
  if (!call.batch_id.empty()) return false;  // A revocation cancels the batch.
  std::optional<net::HttpResponse> refusal = context.find_key_refusal(call.request);
  if (!refusal) return false;
  call.responder->SendResponse(*std::move(refusal));
  return true;
}

void AddRequestRoutes(ApiContext& context, std::vector<Route>& routes) {
  const auto requests = std::make_shared<RequestRoutes>(context);
  const auto add_submission_route = [&](std::string_view path, BodyFormat format) {
    const auto submit = [requests, format](RouteCall call) {
      requests->CreateCompletion(std::move(call), format);
    };
    routes.push_back({"POST", path, Access::kUser, submit, kMaxBodyBytes});
  };
  add_submission_route("/v1/completions", {.kind = request::RequestKind::kCompletion});
  add_submission_route("/v1/chat/completions", {});
  add_submission_route("/v1/responses", {.dialect = request::ApiDialect::kResponses});
  add_submission_route("/v1/messages", {.dialect = request::ApiDialect::kMessages});
  routes.push_back({"GET", "/v1/requests", Access::kUser,
                    [requests](const RouteCall& call) { requests->ListRequests(call); }});
  routes.push_back({"GET", "/v1/requests/*", Access::kUser,
                    [requests](const RouteCall& call) { requests->DescribeRequest(call); }});
  routes.push_back({"GET", "/v1/requests/*/stream", Access::kUser,
                    [requests](const RouteCall& call) { requests->ResumeStream(call); }});
  routes.push_back({"GET", "/v1/requests/*/receipt", Access::kUser,
                    [requests](const RouteCall& call) { requests->GetReceipt(call); }});
  routes.push_back({"DELETE", "/v1/requests/*", Access::kUser,
                    [requests](const RouteCall& call) { requests->CancelRequest(call); }});
}

}  // namespace codedlm::api
