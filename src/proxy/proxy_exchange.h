#pragma once

#include <atomic>
#include <exception>
#include <memory>
#include <thread>

#include "client/failover_call.h"
#include "net/http/http_server.h"

namespace codedlm::proxy {

struct ExchangeOptions {
  Duration retry_timeout{};
  // The peer station that has served the request which the path names; empty if none has.
  std::string peer_name;
  // As StationClient::SelectPeers, from the latest discovery. Any thread may call it.
  std::function<std::vector<client::PeerStation>(std::string_view api_key)> select_peers;
  // These three run on the loop. The first is as in FailoverOptions, with the peer's name, which is
  // empty if the request has returned to the client's own station.
  std::function<void(const std::string& peer_name, const std::string& id)> on_peer_serving;
  // Gets the id of the correction that a record from a peer names.
  std::function<void(const std::string& peer_name, const std::string& id)> on_peer_correction;
  // Gets the client as the call left it, and may destroy the exchange.
  std::function<void(const client::StationClient&)> on_finished;
};

// Forwards one request to a station on a thread of its own, and writes the response on `loop`.
class ProxyExchange {
 public:
  // Throws if the thread cannot be created.
  ProxyExchange(EventLoop& loop, client::StationClient client, net::HttpRequest request,
                std::shared_ptr<net::HttpResponder> responder, ExchangeOptions options);
  // Waits for the thread. Unless `on_finished` has run, `loop` must run no further tasks.
  ~ProxyExchange() { Interrupt(); }

  // Makes the thread end within a few seconds.
  void Interrupt() { flags_->is_interrupted = true; }

 private:
  struct Flags {
    std::atomic<bool> is_interrupted = false;
    std::atomic<bool> is_writable = true;
  };

  // These run on the thread.
  client::FailoverOptions MakeFailoverOptions(const net::HttpRequest& request);
  void ForwardRequest(net::HttpRequest request);
  void ReportException(const std::exception& error);
  void WriteEvent(const client::StreamEvent& event);
  // Runs on the loop, before the response ends.
  void ReportCorrection(const client::PeerStation* peer, std::string_view body);
  void ForwardDelivery(const std::shared_ptr<net::DeferredDelivery>& delivery);

  EventLoop& loop_;
  client::StationClient client_;
  const ExchangeOptions options_;
  std::shared_ptr<net::HttpResponder> responder_;  // Used on the loop only.
  std::shared_ptr<void> body_reservation_;         // Likewise; held until a stream starts.
  std::shared_ptr<Flags> flags_ = std::make_shared<Flags>();
  bool has_started_stream_ = false;  // Used on the thread only.
  std::jthread thread_;
};

}  // namespace codedlm::proxy
