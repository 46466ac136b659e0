#include "api/client/answer_reader.h"

#include <thread>

#include "api/client/event_stream_parser.h"
#include "base/digest.h"
#include "base/random.h"

namespace codedlm {
namespace {

using Clock = std::chrono::steady_clock;

constexpr auto kRetryDelay = std::chrono::milliseconds(200);
constexpr auto kOverloadRetryDelay = std::chrono::seconds(1);

class AnswerReader {
 public:
  AnswerReader(StationClient& client, HttpRequest submission, const AnswerListener& listener)
      : client_(client), request_(std::move(submission)), listener_(listener) {}

  Result<std::string> ReadWithRetries(Duration retry_timeout) {
    while (!listener_.is_interrupted()) {
      const Status status = ReadStream();
      if (is_complete_) return request_id_;
      if (status.IsOk()) continue;
      const bool is_overloaded = status.GetCode() == StatusCode::kResourceExhausted;
      if (!is_overloaded && status.GetCode() != StatusCode::kUnavailable) return status;
      if (Clock::now() - last_contact_time_ >= retry_timeout) {
        return request_id_.empty() ? status : status.AddContext("lost request " + request_id_);
      }
      if (!std::exchange(is_retrying_, true)) {
        listener_.on_notice(status.GetMessage() + "; trying the next coordinator");
      }
      client_.SelectNextCoordinator();
      std::this_thread::sleep_for(is_overloaded ? kOverloadRetryDelay : kRetryDelay);
    }
    if (!request_id_.empty()) {
      CODEDLM_RETURN_IF_ERROR(client_.FetchJson({"DELETE", "/v1/requests/" + request_id_})
                                  .GetStatus()
                                  .AddContext("cannot cancel request " + request_id_));
    }
    return MakeError(StatusCode::kConflict, "interrupted; the answer is incomplete");
  }

 private:
  // Succeeds if the answer is complete or the user has interrupted it.
  Status ReadStream() {
    CODEDLM_ASSIGN_OR_RETURN(const auto call, client_.StartCall(request_));
    if (request_id_.empty()) {
      request_id_ = GetHeader(call->GetResponse().headers, "x-request-id");
      request_ = {.path = fmt::format("/v1/requests/{}/stream", request_id_)};
    }
    EventStreamParser parser;
    while (!is_complete_ && !listener_.is_interrupted()) {
      CODEDLM_ASSIGN_OR_RETURN(const std::string bytes, call->ReadBodyPart());
      if (bytes.empty()) {
        return MakeError(StatusCode::kUnavailable, "{}: the stream ended without an outcome",
                         FormatServerUrl(client_.GetCurrentUrl()));
      }
      last_contact_time_ = Clock::now();
      is_retrying_ = false;
      CODEDLM_ASSIGN_OR_RETURN(const auto events, parser.ParseBytes(bytes));
      for (const StreamEvent& event : events) CODEDLM_RETURN_IF_ERROR(HandleEvent(event));
    }
    return {};
  }

  Status HandleEvent(const StreamEvent& event) {
    if (event.is_comment) {
      listener_.on_comment(event.data);
      return {};
    }
    if (event.data == "[DONE]") {
      is_complete_ = true;
      return {};
    }
    CODEDLM_ASSIGN_OR_RETURN(const Json chunk, ParseJsonObject(event.data));
    if (chunk.contains("error")) {
      return MakeError(StatusCode::kConflict, "the answer is incomplete: {}",
                       GetErrorMessage(event.data));
    }
    listener_.on_chunk(chunk);
    request_.headers["last-event-id"] = event.id;
    return {};
  }

  StationClient& client_;
  HttpRequest request_;  // The submission, and after its acknowledgement the resumption.
  const AnswerListener& listener_;
  std::string request_id_;
  Clock::time_point last_contact_time_ = Clock::now();
  bool is_retrying_ = false;
  bool is_complete_ = false;
};

}  // namespace

Result<std::string> ReadAnswer(StationClient& client, const std::string& path, const Json& body,
                               const AnswerListener& listener, Duration retry_timeout) {
  std::array<uint8_t, 16> idempotency_key{};
  FillSecureRandom(idempotency_key);
  HttpRequest submission{
      "POST", path, {{"idempotency-key", FormatHex(idempotency_key)}}, FormatJson(body)};
  return AnswerReader(client, std::move(submission), listener).ReadWithRetries(retry_timeout);
}

}  // namespace codedlm
