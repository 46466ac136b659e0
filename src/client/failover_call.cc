#include "client/failover_call.h"

#include <algorithm>
#include <map>
#include <mutex>
#include <thread>
#include <utility>

#include "base/digest.h"
#include "base/random.h"

namespace codedlm::client {
namespace {

using Clock = std::chrono::steady_clock;

constexpr size_t kMaxResponseBytes = 64 << 20;
// A waiting stream has a comment every second, so a longer silence means a failed coordinator.
constexpr auto kStreamSilenceTimeout = std::chrono::milliseconds(2500);
// Within this time, a coordinator that runs has either acknowledged or refused a submission.
constexpr auto kMaxAcknowledgementTime = std::chrono::seconds(15);
constexpr auto kMaxProbeAge = std::chrono::milliseconds(500);
constexpr auto kRetryDelay = std::chrono::milliseconds(200);
constexpr auto kOverloadRetryDelay = std::chrono::seconds(1);
// A station whose coordinators all fail for this long is dark. An election is shorter.
constexpr Duration kDarkTimeout = std::chrono::seconds(2);
constexpr std::string_view kContinuationPrefix = "continuation ";
constexpr std::string_view kResumedPrefix = "resumed ";

Status MakeInterruptionError() { return {StatusCode::kConflict, "interrupted"}; }

// All waiting calls of this process share one probe of each coordinator.
bool ProbeCoordinator(const StationClient& client, const net::ServerUrl& url) {
  struct Probe {
    std::mutex mutex;
    Clock::time_point end_time;
    bool has_answered = false;
  };
  static std::mutex probes_mutex;
  static std::map<std::string, Probe> probes;  // By URL.
  const Clock::time_point start_time = Clock::now();
  std::unique_lock probes_lock(probes_mutex);
  Probe& probe = probes[net::FormatServerUrl(url)];
  probes_lock.unlock();
  const std::scoped_lock lock(probe.mutex);
  if (probe.end_time < start_time - kMaxProbeAge) {
    probe.has_answered = client.StartRawCall(url, {.path = "/healthz"}).IsOk();
    probe.end_time = Clock::now();
  }
  return probe.has_answered;
}

bool HasStatus(const Result<net::HttpResponse>& response, unsigned status) {
  return response.IsOk() && response->status == status;
}

bool HasFinishReason(const Json& chunk) {
  const Json& choices = GetMember(chunk, "choices");
  return std::any_of(choices.begin(), choices.end(), [](const Json& choice) {
    return !GetMember(choice, "finish_reason").is_null();
  });
}

// A station that has its own copy of a request resumes it without seeing the client's tokens.
Status CompareTokens(const Json& received_tokens, const Json& resumed_tokens) {
  for (size_t index = 0; index < std::min(received_tokens.size(), resumed_tokens.size()); ++index) {
    if (received_tokens[index] == resumed_tokens[index]) continue;
    return MakeError(StatusCode::kCorruption,
                     "two stations have computed different tokens at index {}, so the answer may "
                     "be wrong from there on",
                     index);
  }
  return {};
}

bool IsLastEvent(const StreamEvent& event, const Json& chunk) {
  return event.data == kDoneEventData || chunk.contains("error") || event.type == "message_stop" ||
         event.type == "response.completed" || event.type == "response.incomplete";
}

}  // namespace

FailoverCall::FailoverCall(StationClient& client, net::HttpRequest request, FailoverOptions options)
    : client_(client),
      request_(std::move(request)),
      options_(std::move(options)),
      route_(client, options_.list_peers(), options_.starts_at_peer) {
  if (route_.HasPeers()) request_.headers["x-continuation"] = "1";
}

Result<net::HttpResponse> FailoverCall::FetchResponse() {
  while (!options_.is_interrupted()) {
    const bool has_unknown_outcome = std::exchange(may_be_committed_, true);
    Result<net::HttpResponse> response = FetchResponseOnce();
    if (HasStatus(response, 429)) may_be_committed_ = has_unknown_outcome;
    const bool is_transient = response.IsOk()
                                  ? IsWorthRetrying(*response)
                                  : response.GetStatus().GetCode() == StatusCode::kUnavailable;
    if (is_transient && response.IsOk() && route_.GetPeer() == nullptr) options_.on_home_refusal();
    if (!is_transient ||
        !PrepareRetry(response.IsOk() ? ConvertErrorResponse(*response, route_.GetUrl())
                                      : response.GetStatus())) {
      return response;
    }
  }
  return MakeInterruptionError();
}

Result<net::HttpResponse> FailoverCall::FetchResponseOnce() {
  route_.UpdatePeers(options_.list_peers());
  Result<net::HttpResponse> response = SendRequest(request_);
  const bool needs_continuation = HasStatus(response, 404) && !continuation_.is_null();
  if (needs_continuation) {
    response =
        SendRequest({"POST", "/v1/continuations", request_.headers, FormatJson(continuation_)});
  }
  const PeerStation* peer = route_.GetPeer();
  // A 400 means that this station's copy has ended before Last-Event-ID, as a refused one can.
  const bool may_be_elsewhere =
      is_known_at_peer_ && (HasStatus(response, 404) || HasStatus(response, 400));
  if (peer == nullptr && !needs_continuation && !may_be_elsewhere) return response;
  if (!response.IsOk()) return Status(StatusCode::kUnavailable, response.GetStatus().GetMessage());
  const std::string id(net::GetHeader(response->headers, "x-request-id"));
  if (peer != nullptr && !id.empty()) {
    is_known_at_peer_ = true;
    options_.on_peer_serving(*peer, id);
  }
  // Another station may know the key or the request, or have room. An invalid request is final.
  if (response->status == 200 || !id.empty() || (response->status == 400 && !is_acknowledged_))
    return response;
  return Status(StatusCode::kUnavailable,
                ConvertErrorResponse(*response, route_.GetUrl()).GetMessage());
}

Result<net::HttpResponse> FailoverCall::SendRequest(const net::HttpRequest& request) {
  delivery_.reset();
  const net::ServerUrl url = route_.GetUrl();
  // A whole answer has no keep-alive comments, so another call shows that the coordinator runs.
  const Clock::time_point start_time = Clock::now();
  Duration waiting_time{};
  const auto should_keep_waiting = [&] {
    if (options_.is_interrupted() || !ProbeCoordinator(client_, url)) return false;
    waiting_time = Clock::now() - start_time;
    return true;
  };
  Result<std::unique_ptr<net::HttpCall>> result =
      client_.StartRawCall(url, request, should_keep_waiting);
  // A coordinator that failed after a long wait was serving the call. One that refused it was not.
  if (!result.IsOk() && waiting_time > kMaxAcknowledgementTime) failure_count_ = 0;
  CODEDLM_ASSIGN_OR_RETURN(auto call, std::move(result));
  if (options_.defers_delivery)
    delivery_ = std::make_shared<net::DeferredDelivery>(call->GetSocket());
  net::HttpResponse response = call->GetResponse();
  // An error that names a request ends a call that the station had acknowledged. For a resumption,
  // it means that the station's copy is still catching up with the client's tokens.
  if (response.status == 503 && response.headers.contains("x-request-id")) {
    if (request.method != "GET") failure_count_ = 0;
    last_service_time_ = Clock::now();
  }
  if (response.status != 200 ||
      !net::GetHeader(response.headers, "content-type").starts_with("text/event-stream")) {
    CODEDLM_ASSIGN_OR_RETURN(response.body, call->ReadBody(kMaxResponseBytes));
    return response;
  }
  CODEDLM_RETURN_IF_ERROR(StartStream(std::move(call)));
  return response;
}

Status FailoverCall::StartStream(std::unique_ptr<net::HttpCall> call) {
  call->SetTimeout(kStreamSilenceTimeout);
  // The first line has the continuation, so no acknowledged request lacks one.
  unread_bytes_.clear();
  while (route_.HasPeers() && !is_acknowledged_ && unread_bytes_.find('\n') == std::string::npos) {
    CODEDLM_ASSIGN_OR_RETURN(const std::string bytes, call->ReadBodyPart());
    if (bytes.empty() || unread_bytes_.size() > kMaxResponseBytes) break;
    unread_bytes_ += bytes;
  }
  stream_ = std::move(call);
  is_acknowledged_ = true;
  const std::string id(net::GetHeader(stream_->GetResponse().headers, "x-request-id"));
  if (is_known_at_peer_ && route_.GetPeer() == nullptr) options_.on_home_resuming(id);
  request_.method = "GET";
  request_.path = fmt::format("/v1/requests/{}/stream", id);
  request_.body.clear();
  request_.body.shrink_to_fit();
  return {};
}

Status FailoverCall::HandleComment(const StreamEvent& comment,
                                   const std::function<void(const StreamEvent&)>& on_event) {
  if (comment.data.starts_with(kResumedPrefix)) {
    const Result<Json> body = ParseJsonObject(comment.data.substr(kResumedPrefix.size()));
    if (!body.IsOk() || !GetMember(*body, "token_ids").is_array()) return {};
    return CompareTokens(GetMember(continuation_, "token_ids"), GetMember(*body, "token_ids"));
  }
  if (!comment.data.starts_with(kContinuationPrefix)) {
    on_event(comment);
    return {};
  }
  Result<Json> update = ParseJsonObject(comment.data.substr(kContinuationPrefix.size()));
  if (!update.IsOk() || !GetMember(*update, "token_ids").is_array()) return {};
  if (update->contains("ticket")) {
    CODEDLM_RETURN_IF_ERROR(
        CompareTokens(GetMember(continuation_, "token_ids"), (*update)["token_ids"]));
    continuation_ = *std::move(update);
  } else if (!continuation_.is_null()) {
    Json tokens = std::move(continuation_["token_ids"]);
    for (const Json& token : (*update)["token_ids"]) tokens.push_back(token);
    continuation_.update(*update);
    continuation_["token_ids"] = std::move(tokens);
  }
  return {};
}

bool FailoverCall::IsWorthRetrying(const net::HttpResponse& response) const {
  if (response.status == 429) return is_acknowledged_ || options_.retries_overload;
  if (net::GetHeader(response.headers, "x-should-retry") == "false") return false;
  return response.status >= 502 && response.status <= 504;
}

bool FailoverCall::PrepareRetry(const Status& failure) {
  if (++failure_count_ == 1) first_failure_time_ = Clock::now();
  const Duration failure_time = Clock::now() - first_failure_time_;
  const bool have_all_failed = failure_count_ >= client_.GetUrlCount();
  const bool is_dark = have_all_failed && failure.GetCode() == StatusCode::kUnavailable &&
                       failure_time >= std::min(kDarkTimeout, options_.retry_timeout);
  const bool awaits_peer = is_dark && route_.HasPeers() && failure_count_ == client_.GetUrlCount();
  const bool has_timed_out =
      std::min<Duration>(failure_time, Clock::now() - last_service_time_) >= options_.retry_timeout;
  if (options_.is_interrupted() || (have_all_failed && !awaits_peer && has_timed_out)) return false;
  if (failure_count_ == 1)
    options_.on_notice(failure.GetMessage() + "; trying the next coordinator");
  route_.SelectNextCoordinator(is_dark);
  if (failure.GetCode() == StatusCode::kResourceExhausted) {
    std::this_thread::sleep_for(kOverloadRetryDelay);
  } else if (failure_count_ > 1) {
    std::this_thread::sleep_for(kRetryDelay);
  }
  return true;
}

Status FailoverCall::ReadStream(const std::function<void(const StreamEvent&)>& on_event) {
  while (true) {
    Status status = ReadEvents(on_event);
    stream_.reset();
    if (!status.IsOk()) delivery_.reset();
    if (status.GetCode() != StatusCode::kUnavailable || !PrepareRetry(status)) return status;
    CODEDLM_ASSIGN_OR_RETURN(const net::HttpResponse response, FetchResponse());
    if (!HasStream()) return ConvertErrorResponse(response, route_.GetUrl());
  }
}

Result<std::string> FailoverCall::ReadStreamBytes() {
  std::string bytes = std::exchange(unread_bytes_, {});
  if (bytes.empty()) {
    CODEDLM_ASSIGN_OR_RETURN(bytes, stream_->ReadBodyPart());
  }
  if (bytes.empty()) {
    return MakeError(StatusCode::kUnavailable, "{}: the stream ended without an outcome",
                     net::FormatServerUrl(route_.GetUrl()));
  }
  return bytes;
}

void FailoverCall::RecordSuccess() {
  failure_count_ = 0;
  route_.RecordSuccess();
}

Status FailoverCall::CheckHomeRefusal(const Json& chunk) const {
  const Json& error = GetMember(chunk, "error");
  if (!is_known_at_peer_ || route_.GetPeer() != nullptr ||
      GetMember(error, "code") != "request_refused") {
    return {};
  }
  return MakeError(StatusCode::kUnavailable, "{}: {}", net::FormatServerUrl(route_.GetUrl()),
                   FormatJson(GetMember(error, "message")));
}

Status FailoverCall::ReadEvents(const std::function<void(const StreamEvent&)>& on_event) {
  EventStreamParser parser;
  // A stream that resumes after its last token repeats the finish reason and the usage, so the
  // events from the finish reason on are delivered together.
  std::vector<StreamEvent> held_events;
  while (!options_.is_interrupted()) {
    CODEDLM_ASSIGN_OR_RETURN(const std::string bytes, ReadStreamBytes());
    CODEDLM_ASSIGN_OR_RETURN(auto events, parser.ParseBytes(bytes));
    for (StreamEvent& event : events) {
      if (event.is_comment) {
        RecordSuccess();
        CODEDLM_RETURN_IF_ERROR(HandleComment(event, on_event));
        continue;
      }
      CODEDLM_ASSIGN_OR_RETURN(const Json chunk,
                               ParseJsonObject(event.data == kDoneEventData ? "{}" : event.data));
      CODEDLM_RETURN_IF_ERROR(CheckHomeRefusal(chunk));
      RecordSuccess();
      event.is_last = IsLastEvent(event, chunk);
      if (event.is_last) {
        std::for_each(held_events.begin(), held_events.end(), on_event);
        on_event(event);
        return {};
      }
      if (!held_events.empty() || HasFinishReason(chunk)) {
        held_events.push_back(event);
      } else {
        request_.headers["last-event-id"] = event.id;
        on_event(event);
      }
    }
  }
  return MakeInterruptionError();
}

std::string DrawIdempotencyKey() {
  std::array<uint8_t, 16> bytes{};
  FillSecureRandom(bytes);
  return FormatHex(bytes);
}

}  // namespace codedlm::client
