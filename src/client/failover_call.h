#pragma once

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "client/call_route.h"
#include "client/event_stream_parser.h"
#include "client/station_client.h"
#include "net/http/deferred_delivery.h"

namespace codedlm::client {

struct FailoverOptions {
  // How long to go on after the first of a series of failures. Each coordinator is tried at least
  // once.
  Duration retry_timeout{};
  bool retries_overload = false;  // Whether a 429 for the first request is retried.
  // Gets one line at the start of each series of failures.
  std::function<void(std::string_view notice)> on_notice = [](std::string_view) {};
  // Polled at least every few seconds.
  std::function<bool()> is_interrupted;
  // Returns the stations to which the call may move now, in this order. Each must accept the
  // request's key. It runs before each attempt.
  std::function<std::vector<PeerStation>()> list_peers = [] { return std::vector<PeerStation>(); };
  // Runs after each response of the client's own station that is worth a retry.
  std::function<void()> on_home_refusal = [] {};
  bool starts_at_peer = false;
  bool defers_delivery = false;  // See TakeDelivery.
  // Runs when a peer station has acknowledged or continued the request `id`.
  std::function<void(const PeerStation& peer, const std::string& id)> on_peer_serving =
      [](const PeerStation&, const std::string&) {};
  // Runs when the client's own station resumes the request `id` after a peer has served it.
  std::function<void(const std::string& id)> on_home_resuming = [](const std::string&) {};
};

// One blocking API call that moves to another coordinator when its own fails, and to a peer station
// when all do. The request carries its own API key, and must be safe to repeat.
class FailoverCall {
 public:
  // `client` supplies the coordinators, and is left at the last one that was tried.
  FailoverCall(StationClient& client, net::HttpRequest request, FailoverOptions options);

  // Returns the first response that is not worth a retry, or else the last one. The body is read,
  // unless the response starts a stream. Fails if there is no response.
  Result<net::HttpResponse> FetchResponse();
  bool HasStream() const { return stream_ != nullptr; }
  const CallRoute& GetRoute() const { return route_; }
  // False before the first attempt, and between attempts that have all got a 429.
  bool MayBeCommitted() const { return may_be_committed_; }
  // Gives `on_event` the stream's comments, and each event exactly once, through [DONE] or an
  // error event. Fails if the stream cannot be resumed.
  Status ReadStream(const std::function<void(const StreamEvent&)>& on_event);
  // With `defers_delivery`, the station counts the last response as read only once the result
  // confirms that. It is null without a response.
  std::shared_ptr<net::DeferredDelivery> TakeDelivery() { return std::move(delivery_); }

 private:
  Result<net::HttpResponse> FetchResponseOnce();
  Result<net::HttpResponse> SendRequest(const net::HttpRequest& request);
  Status StartStream(std::unique_ptr<net::HttpCall> call);
  // Applies an update of the continuation, and passes any other comment to `on_event`. Fails if the
  // update contradicts the tokens of an earlier connection.
  Status HandleComment(const StreamEvent& comment,
                       const std::function<void(const StreamEvent&)>& on_event);
  Result<std::string> ReadStreamBytes();
  void RecordSuccess();
  // Fails with kUnavailable if `chunk` refuses the home station's copy of a request that a peer has
  // served, because the peer's copy may go on.
  Status CheckHomeRefusal(const Json& chunk) const;
  // Succeeds once the stream has ended with an outcome.
  Status ReadEvents(const std::function<void(const StreamEvent&)>& on_event);
  bool IsWorthRetrying(const net::HttpResponse& response) const;
  // Returns false if the retries are used up.
  bool PrepareRetry(const Status& failure);

  StationClient& client_;
  net::HttpRequest request_;  // Once a stream has started, its resumption.
  FailoverOptions options_;
  CallRoute route_;
  std::unique_ptr<net::HttpCall> stream_;
  std::shared_ptr<net::DeferredDelivery> delivery_;
  std::string unread_bytes_;  // Of `stream_`.
  Json continuation_;         // With which another station can continue the answer; null if none.
  bool is_acknowledged_ = false;
  bool is_known_at_peer_ = false;
  bool may_be_committed_ = false;
  size_t failure_count_ = 0;  // Since a coordinator last served the call.
  std::chrono::steady_clock::time_point first_failure_time_;
  std::chrono::steady_clock::time_point last_service_time_;  // Of a 503 that named the request.
};

// Returns a random value for the header Idempotency-Key.
std::string DrawIdempotencyKey();

}  // namespace codedlm::client
