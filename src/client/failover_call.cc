#include "client/failover_call.h"

#include <algorithm>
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
constexpr auto kRetryDelay = std::chrono::milliseconds(200);
constexpr auto kOverloadRetryDelay = std::chrono::seconds(1);

Status MakeInterruptionError() { return {StatusCode::kConflict, "interrupted"}; }

bool HasFinishReason(const Json& chunk) {
  const Json& choices = GetMember(chunk, "choices");
  return std::any_of(choices.begin(), choices.end(), [](const Json& choice) {
    return !GetMember(choice, "finish_reason").is_null();
  });
}

}  // namespace

FailoverCall::FailoverCall(StationClient& client, net::HttpRequest request, FailoverOptions options)
    : client_(client), request_(std::move(request)), options_(std::move(options)) {}

Result<net::HttpResponse> FailoverCall::FetchResponse() {
  while (!options_.is_interrupted()) {
    const bool has_unknown_outcome = std::exchange(may_be_committed_, true);
    Result<net::HttpResponse> response = FetchResponseOnce();
    if (response.IsOk() && response->status == 429) may_be_committed_ = has_unknown_outcome;
    const bool is_transient = response.IsOk()
                                  ? IsWorthRetrying(*response)
                                  : response.GetStatus().GetCode() == StatusCode::kUnavailable;
    if (!is_transient ||
        !PrepareRetry(response.IsOk() ? ConvertErrorResponse(*response, client_.GetCurrentUrl())
                                      : response.GetStatus())) {
      return response;
    }
  }
  return MakeInterruptionError();
}

Result<net::HttpResponse> FailoverCall::FetchResponseOnce() {
  const net::ServerUrl url = client_.GetCurrentUrl();
  // A whole answer has no keep-alive comments, so another call shows that the coordinator runs.
  const Clock::time_point start_time = Clock::now();
  Duration waiting_time{};
  const auto should_keep_waiting = [&] {
    if (options_.is_interrupted() || !client_.StartRawCall(url, {.path = "/healthz"}).IsOk())
      return false;
    waiting_time = Clock::now() - start_time;
    return true;
  };
  Result<std::unique_ptr<net::HttpCall>> result =
      client_.StartRawCall(url, request_, should_keep_waiting);
  // A coordinator that failed after a long wait was serving the call. One that refused it was not.
  if (!result.IsOk() && waiting_time > kMaxAcknowledgementTime) failure_count_ = 0;
  CODEDLM_ASSIGN_OR_RETURN(auto call, std::move(result));
  net::HttpResponse response = call->GetResponse();
  // An error that names a request ends a call that the station had acknowledged.
  if (response.status == 503 && response.headers.contains("x-request-id")) failure_count_ = 0;
  if (response.status != 200 ||
      !net::GetHeader(response.headers, "content-type").starts_with("text/event-stream")) {
    CODEDLM_ASSIGN_OR_RETURN(response.body, call->ReadBody(kMaxResponseBytes));
    return response;
  }
  stream_ = std::move(call);
  stream_->SetTimeout(kStreamSilenceTimeout);
  is_acknowledged_ = true;
  request_.method = "GET";
  request_.path =
      fmt::format("/v1/requests/{}/stream", net::GetHeader(response.headers, "x-request-id"));
  request_.body.clear();
  request_.body.shrink_to_fit();
  return response;
}

bool FailoverCall::IsWorthRetrying(const net::HttpResponse& response) const {
  if (response.status == 429) return is_acknowledged_ || options_.retries_overload;
  if (net::GetHeader(response.headers, "x-should-retry") == "false") return false;
  return response.status >= 502 && response.status <= 504;
}

bool FailoverCall::PrepareRetry(const Status& failure) {
  if (++failure_count_ == 1) first_failure_time_ = Clock::now();
  if (options_.is_interrupted() || (failure_count_ >= client_.GetUrlCount() &&
                                    Clock::now() - first_failure_time_ >= options_.retry_timeout)) {
    return false;
  }
  if (failure_count_ == 1)
    options_.on_notice(failure.GetMessage() + "; trying the next coordinator");
  client_.SelectNextCoordinator();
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
    if (status.GetCode() != StatusCode::kUnavailable || !PrepareRetry(status)) return status;
    CODEDLM_ASSIGN_OR_RETURN(const net::HttpResponse response, FetchResponse());
    if (!HasStream()) return ConvertErrorResponse(response, client_.GetCurrentUrl());
  }
}

Status FailoverCall::ReadEvents(const std::function<void(const StreamEvent&)>& on_event) {
  EventStreamParser parser;
  // A stream that resumes after its last token repeats the finish reason and the usage, so the
  // events from the finish reason on are delivered together.
  std::vector<StreamEvent> held_events;
  while (!options_.is_interrupted()) {
    CODEDLM_ASSIGN_OR_RETURN(const std::string bytes, stream_->ReadBodyPart());
    if (bytes.empty()) {
      return MakeError(StatusCode::kUnavailable, "{}: the stream ended without an outcome",
                       net::FormatServerUrl(client_.GetCurrentUrl()));
    }
    failure_count_ = 0;
    CODEDLM_ASSIGN_OR_RETURN(const auto events, parser.ParseBytes(bytes));
    for (const StreamEvent& event : events) {
      if (event.is_comment) {
        on_event(event);
        continue;
      }
      CODEDLM_ASSIGN_OR_RETURN(const Json chunk,
                               ParseJsonObject(event.data == kDoneEventData ? "{}" : event.data));
      if (event.data == kDoneEventData || chunk.contains("error")) {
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
