#include "api/client/answer_reader.h"

#include "api/client/failover_call.h"

namespace codedlm::api {

Result<std::string> ReadAnswer(StationClient& client, const std::string& path, const Json& body,
                               const AnswerListener& listener, Duration retry_timeout) {
  FailoverCall call(
      client,
      client.AuthorizeRequest(
          {"POST", path, {{"idempotency-key", DrawIdempotencyKey()}}, FormatJson(body)}),
      {.retry_timeout = retry_timeout,
       .retries_overload = true,
       .on_notice = listener.on_notice,
       .is_interrupted = listener.is_interrupted});
  CODEDLM_ASSIGN_OR_RETURN(const net::HttpResponse response, call.FetchResponse());
  if (!call.HasStream()) return ConvertErrorResponse(response, client.GetCurrentUrl());
  const std::string request_id(net::GetHeader(response.headers, "x-request-id"));
  Status outcome;
  const Status status = call.ReadStream([&](const StreamEvent& event) {
    if (event.is_comment) return listener.on_comment(event.data);
    if (event.data == kDoneEventData) return;
    const Json chunk = *ParseJsonObject(event.data);
    if (!chunk.contains("error")) return listener.on_chunk(chunk);
    outcome = MakeError(StatusCode::kConflict, "the answer is incomplete: {}",
                        GetErrorMessage(event.data));
  });
  if (!status.IsOk() && listener.is_interrupted()) {
    CODEDLM_RETURN_IF_ERROR(client.FetchJson({"DELETE", "/v1/requests/" + request_id})
                                .GetStatus()
                                .AddContext("cannot cancel request " + request_id));
    return MakeError(StatusCode::kConflict, "interrupted; the answer is incomplete");
  }
  CODEDLM_RETURN_IF_ERROR(status.AddContext("lost request " + request_id));
  CODEDLM_RETURN_IF_ERROR(outcome);
  return request_id;
}

}  // namespace codedlm::api
