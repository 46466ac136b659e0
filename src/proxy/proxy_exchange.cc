#include "proxy/proxy_exchange.h"

#include <spdlog/spdlog.h>

#include "api/api_key.h"
#include "api/json_response.h"
#include "api/route.h"
#include "client/terminal_text.h"

namespace codedlm::proxy {
namespace {

constexpr auto kWritablePollPeriod = std::chrono::milliseconds(10);

// These describe one connection, and each side writes its own.
void RemoveConnectionHeaders(net::HttpHeaders& headers) {
  for (const char* name : {"connection", "content-length", "expect", "host", "keep-alive", "te",
                           "transfer-encoding", "upgrade"}) {
    headers.erase(name);
  }
}

// A station also accepts a final slash.
bool HasPathSuffix(const net::HttpRequest& request,
                   std::initializer_list<std::string_view> suffixes) {
  std::string_view path = request.path;
  if (path.ends_with('/')) path.remove_suffix(1);
  return std::ranges::any_of(suffixes,
                             [&](std::string_view suffix) { return path.ends_with(suffix); });
}

bool IsSubmission(const net::HttpRequest& request) {
  return request.method == "POST" &&
         HasPathSuffix(request, {"/completions", "/responses", "/messages"});
}

// Any station with the same model can answer these calls.
bool NeedsNoState(const net::HttpRequest& request) {
  return IsSubmission(request) ||
         HasPathSuffix(request, {"/models", "/tokenize", "/count_tokens", "/input_tokens"}) ||
         (request.method == "GET" && request.path.starts_with("/v1/models/"));
}

bool IsBatchCall(const net::HttpRequest& request) {
  return request.path.find("/files") != std::string::npos ||
         request.path.find("/batches") != std::string::npos;
}

bool IsRecordRead(const net::HttpRequest& request) {
  return request.method == "GET" && !request.path.ends_with("/stream");
}

// Unless `record_peer_name` is empty, only that peer may give the record. Another station's copy of
// the request can have other tokens, and so another audit.
net::HttpResponse FetchResponse(client::FailoverCall& call, const std::string& record_peer_name) {
  Result<net::HttpResponse> result = call.FetchResponse();
  if (!result.IsOk()) {
    return api::MakeErrorResponse(
        {503, "unavailable",
         "the proxy reaches no coordinator: " + result.GetStatus().GetMessage()});
  }
  const client::PeerStation* peer = call.GetRoute().GetPeer();
  if (record_peer_name.empty() || result->status != 200 ||
      (peer != nullptr && peer->name == record_peer_name))
    return *std::move(result);
  call.TakeDelivery();  // The client has not read that copy.
  return api::MakeErrorResponse(
      {503, "unavailable",
       fmt::format("the proxy cannot reach station {}, which served this request",
                   record_peer_name)});
}

// No blank line follows a comment, because OpenAI's Python client would take it as an empty event.
std::string FormatEvent(const client::StreamEvent& event) {
  if (event.is_comment) return fmt::format(": {}\n", event.data);
  return fmt::format("{}{}data: {}\n\n", event.id.empty() ? "" : fmt::format("id: {}\n", event.id),
                     event.type.empty() ? "" : fmt::format("event: {}\n", event.type), event.data);
}

}  // namespace

ProxyExchange::ProxyExchange(EventLoop& loop, client::StationClient client,
                             net::HttpRequest request,
                             std::shared_ptr<net::HttpResponder> responder, ExchangeOptions options)
    : loop_(loop),
      client_(std::move(client)),
      options_(std::move(options)),
      responder_(std::move(responder)),
      body_reservation_(std::move(request.body_reservation)) {
  // The responder destroys its callback when the client is gone.
  const std::shared_ptr<Flags> flags(flags_.get(),
                                     [owner = flags_](Flags*) { owner->is_interrupted = true; });
  responder_->SetWritableCallback([flags] { flags->is_writable = true; });
  thread_ = std::jthread([this, request = std::move(request)]() mutable {
    try {
      ForwardRequest(std::move(request));
    } catch (const std::exception& error) {
      ReportException(error);
    }
    loop_.PostTask([client = client_, on_finished = options_.on_finished] { on_finished(client); });
  });
}

client::FailoverOptions ProxyExchange::MakeFailoverOptions(const net::HttpRequest& request) {
  const bool needs_no_state = NeedsNoState(request);
  const bool waits_for_station = needs_no_state || request.path.ends_with("/stream");
  client::FailoverOptions options{
      .retry_timeout =
          waits_for_station || IsBatchCall(request) ? options_.retry_timeout : Duration(),
      .on_notice =
          [](std::string_view notice) {
            spdlog::warn("{}", client::ReplaceControlCharacters(notice));
          },
      .is_interrupted = [this] { return flags_->is_interrupted.load(); },
      .defers_delivery = true,
      .on_peer_serving =
          [this](const client::PeerStation& peer, const std::string& id) {
            spdlog::info("{}", client::ReplaceControlCharacters(
                                   fmt::format("station {} serves request {}", peer.name, id)));
            loop_.PostTask([callback = options_.on_peer_serving, name = peer.name, id] {
              callback(name, id);
            });
          },
      .on_home_resuming =
          [this](const std::string& id) {
            loop_.PostTask([callback = options_.on_peer_serving, id] { callback("", id); });
          }};
  // Every other call concerns the station itself.
  if (!waits_for_station && options_.peer_name.empty()) return options;
  options.list_peers = [this, api_key = std::string(api::GetBearerToken(request))] {
    std::vector<client::PeerStation> peers = options_.select_peers(api_key);
    std::stable_partition(peers.begin(), peers.end(),
                          [this](const auto& peer) { return peer.name == options_.peer_name; });
    return peers;
  };
  const bool has_serving_peer =
      std::ranges::count(options.list_peers(), options_.peer_name, &client::PeerStation::name) > 0;
  options.starts_at_peer = has_serving_peer || (needs_no_state && client_.IsStationDark());
  return options;
}

void ProxyExchange::ForwardRequest(net::HttpRequest request) {
  RemoveConnectionHeaders(request.headers);
  // A non-streaming call gets no key, so the station cancels it when its connection closes.
  if (IsBatchCall(request) || (IsSubmission(request) && HasTrueMember(request.body, "stream"))) {
    request.headers.try_emplace("idempotency-key", client::DrawIdempotencyKey());
  }
  if (request.method == "POST" && request.path == "/v1/keys")
    request.headers.try_emplace(api::kKeyNonceHeader, client::DrawIdempotencyKey());
  client::FailoverOptions options = MakeFailoverOptions(request);
  const std::string_view last_event_id = net::GetHeader(request.headers, "last-event-id");
  if (IsSubmission(request) && !last_event_id.empty() && last_event_id != "0" &&
      !options.list_peers().empty()) {
    return loop_.PostTask([this] {
      responder_->SendResponse(api::MakeErrorResponse(
          {400, "invalid_request",
           "an Idempotency-Key can name another answer at each station; send Last-Event-ID with "
           "GET /v1/requests/ID/stream"}));
    });
  }
  const std::string record_peer_name = IsRecordRead(request) ? options_.peer_name : "";
  client::FailoverCall call(client_, std::move(request), std::move(options));
  net::HttpResponse response = FetchResponse(call, record_peer_name);
  RemoveConnectionHeaders(response.headers);
  if (!call.HasStream()) {
    ReportCorrection(call.GetRoute().GetPeer(), response.body);
    return loop_.PostTask([this, response = std::move(response), delivery = call.TakeDelivery()] {
      ForwardDelivery(delivery);
      responder_->SendResponse(response);
    });
  }
  loop_.PostTask([this, response] {
    body_reservation_.reset();
    responder_->StartStream(response);
  });
  has_started_stream_ = true;
  client::StreamEvent last_event;
  const Status status = call.ReadStream([&](const client::StreamEvent& event) {
    event.is_last ? static_cast<void>(last_event = event) : WriteEvent(event);
  });
  if (!status.IsOk()) {
    call.TakeDelivery();
    last_event = {.data = FormatJson(api::FormatErrorEvent(
                      {503, "stream_lost",
                       "the answer is incomplete, because the proxy cannot resume it: " +
                           status.GetMessage()})),
                  .type = "error"};
  }
  // A client may close its connection as soon as it has the last event.
  loop_.PostTask([this, bytes = FormatEvent(last_event), delivery = call.TakeDelivery()] {
    ForwardDelivery(delivery);
    responder_->WriteStream(bytes);
    responder_->FinishStream();
  });
}

void ProxyExchange::ReportCorrection(const client::PeerStation* peer, std::string_view body) {
  if (peer == nullptr || options_.peer_name.empty()) return;
  const Result<Json> record = ParseJsonObject(body);
  const std::string id = record.IsOk() ? client::GetText(*record, "correction") : "";
  if (!id.empty()) loop_.PostTask(std::bind_front(options_.on_peer_correction, peer->name, id));
}

void ProxyExchange::ForwardDelivery(const std::shared_ptr<net::DeferredDelivery>& delivery) {
  if (delivery) responder_->SetDeliveryCallback([delivery] { delivery->ConfirmDelivery(); });
}

void ProxyExchange::ReportException(const std::exception& error) {
  const std::string message = fmt::format("the proxy cannot forward the call: {}", error.what());
  spdlog::warn("{}", message);
  if (has_started_stream_) return loop_.PostTask([this] { responder_->AbortStream(); });
  loop_.PostTask([this, response = api::MakeErrorResponse({503, "unavailable", message})] {
    responder_->SendResponse(response);
  });
}

void ProxyExchange::WriteEvent(const client::StreamEvent& event) {
  while (!flags_->is_writable && !flags_->is_interrupted)
    std::this_thread::sleep_for(kWritablePollPeriod);
  loop_.PostTask([this, bytes = FormatEvent(event)] {
    responder_->WriteStream(bytes);
    flags_->is_writable = responder_->IsWritable();
  });
}

}  // namespace codedlm::proxy
