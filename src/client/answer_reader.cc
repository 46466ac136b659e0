#include "client/answer_reader.h"

#include <optional>

#include "client/failover_call.h"

namespace codedlm::client {
namespace {

// After an interruption, a submission continues for this time, because DELETE needs its id.
constexpr auto kInterruptedSubmissionTimeout = std::chrono::seconds(10);

Status MakeInterruptionError(const FailoverCall& call) {
  if (!call.MayBeCommitted())
    return MakeError(StatusCode::kConflict, "interrupted before the request was accepted");
  return MakeError(StatusCode::kConflict,
                   "interrupted without an acknowledgement; the request may still run");
}

// A call can wait for hours, during which a peer may be removed. A failure keeps the list.
void UpdatePeersIfDue(StationClient& client, std::chrono::steady_clock::time_point& update_time) {
  if (std::chrono::steady_clock::now() - update_time < kDiscoveryPeriod) return;
  static_cast<void>(client.DiscoverStations());
  update_time = std::chrono::steady_clock::now();
}

}  // namespace

Result<std::string> ReadAnswer(StationClient& client, const std::string& path, const Json& body,
                               const AnswerListener& listener, Duration retry_timeout) {
  bool is_acknowledged = false;
  std::optional<std::chrono::steady_clock::time_point> submission_deadline;
  const auto should_end_call = [&](const FailoverCall& call) {
    if (!listener.is_interrupted()) return false;
    if (is_acknowledged || !call.MayBeCommitted()) return true;
    const auto now = std::chrono::steady_clock::now();
    if (!submission_deadline) {
      submission_deadline = now + kInterruptedSubmissionTimeout;
      listener.on_notice("waiting for the request's id to cancel it; a second Ctrl-C exits");
    }
    return now >= *submission_deadline;
  };
  auto update_time = std::chrono::steady_clock::now();
  const auto update_peers = [&] { UpdatePeersIfDue(client, update_time); };
  FailoverCall call(
      client,
      client.AuthorizeRequest(
          {"POST", path, {{"idempotency-key", DrawIdempotencyKey()}}, FormatJson(body)}),
      {.retry_timeout = retry_timeout,
       .retries_overload = true,
       .on_notice = listener.on_notice,
       .is_interrupted = [&] { return should_end_call(call); },
       .list_peers = [&] { return client.SelectOwnPeers(); },
       .on_home_refusal = update_peers,
       .starts_at_peer = client.IsStationDark(),
       .on_peer_serving =
           [&](const PeerStation& peer, const std::string&) {
             listener.on_notice("the station does not answer; continuing at station " + peer.name);
           }});
  Result<net::HttpResponse> submission = call.FetchResponse();
  is_acknowledged = call.HasStream();
  if (!is_acknowledged && listener.is_interrupted()) return MakeInterruptionError(call);
  CODEDLM_ASSIGN_OR_RETURN(const net::HttpResponse response, std::move(submission));
  if (!is_acknowledged) return ConvertErrorResponse(response, call.GetRoute().GetUrl());
  const std::string request_id(net::GetHeader(response.headers, "x-request-id"));
  Status outcome;
  const Status status = call.ReadStream([&](const StreamEvent& event) {
    if (call.GetRoute().GetPeer() == nullptr) update_peers();
    if (event.is_comment) return listener.on_comment(event.data);
    if (event.data == kDoneEventData) return;
    const Json chunk = *ParseJsonObject(event.data);
    if (!chunk.contains("error")) return listener.on_chunk(chunk);
    outcome = MakeError(StatusCode::kConflict, "the answer is incomplete: {}",
                        GetErrorMessage(event.data));
  });
  if (const PeerStation* peer = call.GetRoute().GetPeer()) client.SwitchToPeer(*peer);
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

}  // namespace codedlm::client
