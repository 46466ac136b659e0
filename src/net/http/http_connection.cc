#include "net/http/http_connection.h"

#include <linux/sockios.h>
#include <poll.h>
#include <sys/ioctl.h>

#include <boost/algorithm/string/case_conv.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/ssl/stream.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http/parser.hpp>
#include <boost/beast/http/read.hpp>
#include <boost/beast/http/string_body.hpp>

#include "base/crash_recorder.h"

namespace codedlm::net {
namespace {

namespace asio = boost::asio;
namespace http = boost::beast::http;
using ErrorCode = boost::system::error_code;
using Socket = asio::ip::tcp::socket;

constexpr auto kLingerTimeout = std::chrono::seconds(2);
// Replaces kLingerTimeout until a delivery is confirmed. Connection pools close a socket only when
// they next need one.
constexpr auto kDeliveryTimeout = std::chrono::hours(1);

class Connection final : public HttpConnection, public std::enable_shared_from_this<Connection> {
 public:
  Connection(Socket socket, HttpServerContext& context, std::function<void()> on_closed)
      : socket_(std::move(socket)), context_(context), on_closed_(std::move(on_closed)) {}

  void StartReading();
  void Close() override;
  void CheckLiveness() override;
  std::optional<TimePoint> GetIdleStartTime() const override { return idle_start_time_; }

 private:
  class Responder;
  enum class State { kReading, kResponding, kFlushing, kLingering, kClosed };

  // Calls `operation` with the TLS stream or the plain socket.
  template <typename Operation>
  void UseStream(Operation operation) {
    tls_stream_ ? operation(*tls_stream_) : operation(socket_);
  }
  // Returns a completion handler that owns the connection and does nothing once it is closed.
  auto BindHandler(void (Connection::*method)(ErrorCode, size_t)) {
    return [self = shared_from_this(), method](ErrorCode error, size_t size = 0) {
      if (self->state_ != State::kClosed) (*self.*method)(error, size);
    };
  }
  void SetTimeout(Duration timeout) { deadline_ = context_.loop.GetTime() + timeout; }
  bool HasClientClosed() {
    pollfd descriptor{.fd = socket_.native_handle(), .events = POLLRDHUP};
    return poll(&descriptor, 1, 0) > 0;
  }
  void SetResetOnClose(bool should_reset) {
    ErrorCode ignored_error;  // The next write reports a broken socket.
    socket_.set_option(Socket::linger(should_reset, 0), ignored_error);
  }

  void OnFirstByte(ErrorCode error, size_t size);
  void OnHandshake(ErrorCode error, size_t size);
  void ReadHeader();
  void OnHeader(ErrorCode error, size_t size);
  void CopyRequestHeader();
  void OnHeadersChecked(std::optional<HttpResponse> refusal);
  void ReadBody(ErrorCode error, size_t size);
  void DeliverRequest();
  void HandleReadError(ErrorCode error);
  void RefuseRequest(HttpResponse response);

  // A missing `content_length` starts a stream.
  void QueueHead(HttpResponse response, std::optional<size_t> content_length);
  // Returns false if it has queued a refusal instead.
  bool TryReserveResponse(const HttpResponse& response);
  void QueueResponse(HttpResponse response);
  void QueueChunk(std::string_view bytes);
  void WriteQueuedBytes();
  void OnWrite(ErrorCode error, size_t size);
  void FinishExchange();
  void StartLingering();
  void ConfirmDelivery();
  void DiscardInput(ErrorCode error, size_t size);

  Socket socket_;
  std::optional<asio::ssl::stream<Socket&>> tls_stream_;
  HttpServerContext& context_;
  std::function<void()> on_closed_;
  std::string client_address_;
  State state_ = State::kReading;
  std::optional<TimePoint> deadline_;
  std::optional<TimePoint> idle_start_time_;

  char first_byte_ = 0;
  boost::beast::flat_buffer input_;
  std::optional<http::request_parser<http::string_body>> parser_;
  HttpRequest request_;
  std::string api_key_;  // Of the current request, unchecked.
  ByteQuota::Reservation response_reservation_;
  uint64_t exchange_index_ = 0;
  bool keeps_alive_ = false;
  bool supports_chunks_ = false;
  bool allows_half_close_ = false;
  bool omits_body_ = false;
  size_t max_body_bytes_ = 0;      // Of the current request.
  bool is_reset_pending_ = false;  // A stream without chunks was aborted.

  std::string queued_output_;
  std::string active_output_;  // What the pending write sends.
  bool is_writing_ = false;
  size_t active_output_offset_ = 0;
  std::function<void()> on_writable_;
  std::function<void()> on_delivered_;           // For the current response.
  std::function<void()> on_previous_delivered_;  // For the one that has been written in full.
};

class Connection::Responder final : public HttpResponder {
 public:
  explicit Responder(const std::shared_ptr<Connection>& connection)
      : connection_(connection), exchange_index_(connection->exchange_index_) {}

  void SendResponse(HttpResponse response) override {
    const auto connection = LockConnection();
    if (connection && connection->TryReserveResponse(response)) {
      connection->QueueResponse(std::move(response));
    }
  }
  void StartStream(HttpResponse response) override {
    const auto connection = LockConnection();
    if (!connection || !connection->TryReserveResponse(response)) return;
    const std::string body = std::move(response.body);
    connection->QueueHead(std::move(response), std::nullopt);
    if (connection->omits_body_) connection->state_ = State::kFlushing;
    connection->WriteQueuedBytes();
    WriteStream(body);
  }
  void WriteStream(std::string_view bytes) override {
    if (const auto connection = LockConnection(); connection && !bytes.empty()) {
      connection->QueueChunk(bytes);
    }
  }
  void FinishStream() override {
    if (const auto connection = LockConnection()) {
      connection->state_ = State::kFlushing;
      connection->QueueChunk({});
    }
  }
  void AbortStream() override {
    if (const auto connection = LockConnection()) {
      connection->keeps_alive_ = false;
      connection->on_delivered_ = nullptr;
      connection->is_reset_pending_ = !std::exchange(connection->supports_chunks_, false);
      FinishStream();
    }
  }
  bool IsWritable() const override {
    const auto connection = LockConnection();
    return connection &&
           connection->queued_output_.size() < connection->context_.limits.max_queued_stream_bytes;
  }
  bool IsClientWaiting() const override {
    const auto connection = LockConnection();
    return connection && !connection->HasClientClosed();
  }
  void SetWritableCallback(std::function<void()> callback) override {
    if (const auto connection = LockConnection()) connection->on_writable_ = std::move(callback);
  }
  void SetDeliveryCallback(std::function<void()> callback) override {
    if (const auto connection = LockConnection(); connection && !connection->omits_body_)
      connection->on_delivered_ = std::move(callback);
  }

 private:
  // Returns null once this response has ended.
  std::shared_ptr<Connection> LockConnection() const {
    auto connection = connection_.lock();
    const bool is_current = connection && connection->exchange_index_ == exchange_index_ &&
                            connection->state_ == State::kResponding;
    return is_current ? connection : nullptr;
  }

  std::weak_ptr<Connection> connection_;
  uint64_t exchange_index_;
};

void Connection::StartReading() {
  ErrorCode ignored_error;  // The first read reports a broken socket.
  socket_.set_option(asio::ip::tcp::no_delay(true), ignored_error);
  client_address_ = socket_.remote_endpoint(ignored_error).address().to_string();
  idle_start_time_ = context_.loop.GetTime();
  SetTimeout(context_.limits.header_timeout);
  if (!context_.tls_context) return ReadHeader();
  socket_.async_receive(asio::buffer(&first_byte_, 1), Socket::message_peek,
                        BindHandler(&Connection::OnFirstByte));
}

// An HTTP method starts with a capital letter, and a TLS record does not.
void Connection::OnFirstByte(ErrorCode error, size_t /*size*/) {
  if (error) return Close();
  if (first_byte_ >= 'A' && first_byte_ <= 'Z') {
    return RefuseRequest(context_.handler.MakeProtocolError(
        400, "plain HTTP was sent to an HTTPS port; use https:// in the URL"));
  }
  tls_stream_.emplace(socket_, *context_.tls_context);
  tls_stream_->async_handshake(asio::ssl::stream_base::server,
                               BindHandler(&Connection::OnHandshake));
}

void Connection::Close() {
  if (state_ == State::kClosed) return;
  const auto self = shared_from_this();
  state_ = State::kClosed;
  ErrorCode ignored_error;
  socket_.close(ignored_error);
  request_.body_reservation.reset();
  response_reservation_.reset();
  on_writable_ = nullptr;
  on_closed_();
}

void Connection::CheckLiveness() {
  const bool is_disconnected =
      state_ == State::kResponding && !allows_half_close_ && HasClientClosed();
  if (!is_disconnected && (!deadline_ || context_.loop.GetTime() < *deadline_)) return;
  if (state_ != State::kReading || !on_previous_delivered_) return Close();
  ErrorCode ignored_error;
  socket_.cancel(ignored_error);  // OnHeader then starts lingering.
}

void Connection::OnHandshake(ErrorCode error, size_t /*size*/) { error ? Close() : ReadHeader(); }

void Connection::ReadHeader() {
  state_ = State::kReading;
  omits_body_ = false;
  parser_.emplace();
  parser_->header_limit(context_.limits.max_header_bytes);
  parser_->body_limit(UINT64_MAX);  // OnHeader sets it.
  // Also bounds chunk extensions and trailers, which the parser's limits do not cover.
  input_.max_size(4 * size_t{context_.limits.max_header_bytes});
  UseStream([&](auto& stream) {
    http::async_read_header(stream, input_, *parser_, BindHandler(&Connection::OnHeader));
  });
}

void Connection::CopyRequestHeader() {
  const auto& message = parser_->get();
  keeps_alive_ = parser_->keep_alive();
  supports_chunks_ = message.version() >= 11;
  omits_body_ = message.method() == http::verb::head;
  request_ = {.method = omits_body_ ? "GET" : std::string(message.method_string()),
              .path = message.target().substr(0, message.target().find('?'))};
  request_.query = message.target().substr(request_.path.size());
  for (const auto& field : message) {
    request_.headers.emplace(boost::algorithm::to_lower_copy(std::string(field.name_string())),
                             field.value());
  }
  const std::string_view authorization = GetHeader(request_.headers, "authorization");
  api_key_ = authorization.empty() ? GetHeader(request_.headers, "x-api-key")
                                   : authorization.substr(authorization.find(' ') + 1);
  request_.client_address = client_address_;
  if (tls_stream_) {
    request_.client_certificate.reset(SSL_get1_peer_certificate(tls_stream_->native_handle()),
                                      X509_free);
  }
}

void Connection::OnHeader(ErrorCode error, size_t /*size*/) {
  // A reset can follow the end of a TLS stream, so only DiscardInput confirms a close.
  if (on_previous_delivered_ &&
      (error == http::error::end_of_stream || error == asio::ssl::error::stream_truncated ||
       error == asio::error::operation_aborted)) {
    return StartLingering();
  }
  if (error) return HandleReadError(error);
  ConfirmDelivery();
  idle_start_time_ = context_.loop.GetTime();
  CopyRequestHeader();
  max_body_bytes_ =
      context_.handler.FindBodyLimit(request_).value_or(context_.limits.max_body_bytes);
  if (parser_->content_length().value_or(0) > max_body_bytes_)
    return HandleReadError(http::error::body_limit);
  parser_->body_limit(max_body_bytes_);
  SetTimeout(context_.limits.body_timeout);
  context_.handler.CheckHeaders(request_, !parser_->is_done(), client_address_,
                                [self = shared_from_this()](std::optional<HttpResponse> refusal) {
                                  self->OnHeadersChecked(std::move(refusal));
                                });
}

void Connection::OnHeadersChecked(std::optional<HttpResponse> refusal) {
  if (state_ == State::kClosed) return;
  if (parser_->is_done()) return refusal ? QueueResponse(*std::move(refusal)) : DeliverRequest();
  if (refusal) return RefuseRequest(*std::move(refusal));
  SetTimeout(context_.limits.body_timeout);
  input_.reserve(context_.limits.max_header_bytes);  // The default is 512 bytes for each read.
  ReadBody({}, 0);
  if (state_ == State::kReading && supports_chunks_ &&
      boost::beast::iequals(GetHeader(request_.headers, "expect"), "100-continue")) {
    queued_output_ += "HTTP/1.1 100 Continue\r\n\r\n";
    WriteQueuedBytes();
  }
}

// The reservation grows with the body, so that a stalled upload holds only what it has sent.
void Connection::ReadBody(ErrorCode error, size_t /*size*/) {
  request_.body_reservation.reset();
  if (error) return HandleReadError(error);
  Result<ByteQuota::Reservation> reservation =
      context_.request_quota.ReserveBytes(api_key_, parser_->get().body().size());
  if (!reservation.IsOk()) {
    return RefuseRequest(
        context_.handler.MakeProtocolError(429, reservation.GetStatus().GetMessage()));
  }
  request_.body_reservation = *std::move(reservation);
  if (parser_->is_done()) return DeliverRequest();
  UseStream([&](auto& stream) {
    http::async_read_some(stream, input_, *parser_, BindHandler(&Connection::ReadBody));
  });
}

void Connection::DeliverRequest() {
  request_.body = std::move(parser_->get().body());
  parser_.reset();
  state_ = State::kResponding;
  allows_half_close_ = context_.handler.AllowsHalfClose(request_);
  deadline_.reset();
  idle_start_time_.reset();
  RunWithoutCrashRecording([this] {
    context_.handler.HandleRequest(std::exchange(request_, {}),
                                   std::make_shared<Responder>(shared_from_this()));
  });
}

void Connection::HandleReadError(ErrorCode error) {
  HttpHandler& handler = context_.handler;
  const bool is_syntax_error =
      error.category() == make_error_code(http::error::bad_target).category() &&
      error != http::error::end_of_stream && error != http::error::partial_message;
  if (error == http::error::body_limit) {
    RefuseRequest(handler.MakeProtocolError(
        413, fmt::format("the request body exceeds {} bytes", max_body_bytes_)));
  } else if (error == http::error::header_limit) {
    RefuseRequest(handler.MakeProtocolError(
        431, fmt::format("the request headers exceed {} bytes", context_.limits.max_header_bytes)));
  } else if (is_syntax_error) {
    RefuseRequest(handler.MakeProtocolError(400, "malformed HTTP request: " + error.message()));
  } else {
    Close();
  }
}

// The rest of the request is unread, so the connection cannot serve another.
void Connection::RefuseRequest(HttpResponse response) {
  keeps_alive_ = false;
  parser_.reset();
  QueueResponse(std::move(response));
}

void Connection::QueueHead(HttpResponse response, std::optional<size_t> content_length) {
  if (content_length) {
    if (response.status != 204)
      response.headers["content-length"] = std::to_string(*content_length);
  } else if (supports_chunks_) {
    response.headers["transfer-encoding"] = "chunked";
  } else {
    keeps_alive_ = false;
    // A normal close would complete the body, even if this process is killed.
    SetResetOnClose(true);
  }
  response.headers["connection"] = keeps_alive_ ? "keep-alive" : "close";
  response.headers.merge(HttpHeaders(context_.common_response_headers));
  const std::string_view reason = http::obsolete_reason(http::int_to_status(response.status));
  queued_output_ += fmt::format("HTTP/1.1 {} {}\r\n", response.status, reason);
  for (auto& [name, value] : response.headers) {
    std::erase_if(value, [](char byte) { return byte == '\r' || byte == '\n'; });
    queued_output_ += fmt::format("{}: {}\r\n", name, value);
  }
  queued_output_ += "\r\n";
}

bool Connection::TryReserveResponse(const HttpResponse& response) {
  Result<ByteQuota::Reservation> reservation =
      context_.response_quota.ReserveBytes(api_key_, response.body.size());
  if (!reservation.IsOk()) {
    on_delivered_ = nullptr;
    QueueResponse(context_.handler.MakeProtocolError(429, reservation.GetStatus().GetMessage()));
    return false;
  }
  response_reservation_ = *std::move(reservation);
  return true;
}

void Connection::QueueResponse(HttpResponse response) {
  idle_start_time_ = context_.loop.GetTime();
  const std::string body = std::move(response.body);
  QueueHead(std::move(response), body.size());
  if (!omits_body_) queued_output_ += body;
  state_ = State::kFlushing;
  WriteQueuedBytes();
}

void Connection::QueueChunk(std::string_view bytes) {
  queued_output_ +=
      supports_chunks_ ? fmt::format("{:x}\r\n{}\r\n", bytes.size(), bytes) : std::string(bytes);
  // The chunks of one task share a write, so a client that stops reading at a stream's last event
  // has the final chunk too, and closes without a reset.
  if (std::exchange(is_writing_, true)) return;
  asio::post(socket_.get_executor(), [self = shared_from_this()] {
    self->is_writing_ = false;
    if (self->state_ != State::kClosed) self->WriteQueuedBytes();
  });
}

// An empty write completes at once, which ends a response that has nothing left to send.
void Connection::WriteQueuedBytes() {
  if (is_writing_) return;
  if (active_output_offset_ == active_output_.size()) {
    active_output_ = std::exchange(queued_output_, {});
    active_output_offset_ = 0;
  }
  // A close that precedes these bytes, such as a half-close, does not show that they were read.
  if (on_delivered_ && !active_output_.empty() && HasClientClosed()) on_delivered_ = nullptr;
  is_writing_ = true;
  if (state_ != State::kReading) SetTimeout(context_.limits.write_timeout);
  UseStream([&](auto& stream) {
    stream.async_write_some(asio::buffer(active_output_) + active_output_offset_,
                            BindHandler(&Connection::OnWrite));
  });
}

void Connection::OnWrite(ErrorCode error, size_t size) {
  if (error) return Close();
  is_writing_ = false;
  active_output_offset_ += size;
  if (active_output_offset_ < active_output_.size() || !queued_output_.empty()) {
    WriteQueuedBytes();
  } else if (state_ == State::kFlushing) {
    FinishExchange();
  } else if (state_ == State::kResponding) {
    deadline_.reset();
    if (on_writable_) on_writable_();
  }
}

void Connection::FinishExchange() {
  if (is_reset_pending_) return Close();
  ++exchange_index_;
  on_previous_delivered_ = std::exchange(on_delivered_, nullptr);
  on_writable_ = nullptr;
  std::string().swap(active_output_);
  response_reservation_.reset();
  active_output_offset_ = 0;
  idle_start_time_ = context_.loop.GetTime();
  if (keeps_alive_) {
    SetTimeout(context_.limits.keep_alive_timeout);
    return ReadHeader();
  }
  SetResetOnClose(false);
  StartLingering();
}

// Closing a socket with unread input resets it, and the client could lose the response.
void Connection::StartLingering() {
  state_ = State::kLingering;
  tls_stream_.reset();
  ErrorCode error;
  socket_.shutdown(Socket::shutdown_send, error);
  SetTimeout(on_previous_delivered_ ? Duration(kDeliveryTimeout) : kLingerTimeout);
  input_.clear();
  DiscardInput(error, 0);
}

// Call when the client has sent its next request, or has closed the connection without a reset.
void Connection::ConfirmDelivery() {
  const std::function<void()> on_delivered = std::exchange(on_previous_delivered_, nullptr);
  int unacknowledged_bytes = 0;  // Includes the FIN of a lingering connection.
  if (on_delivered && ioctl(socket_.native_handle(), SIOCOUTQ, &unacknowledged_bytes) == 0 &&
      unacknowledged_bytes <= (state_ == State::kLingering ? 1 : 0)) {
    on_delivered();
  }
}

void Connection::DiscardInput(ErrorCode error, size_t /*size*/) {
  if (error == asio::error::eof) ConfirmDelivery();
  if (error) return Close();
  socket_.async_read_some(input_.prepare(context_.limits.max_header_bytes),
                          BindHandler(&Connection::DiscardInput));
}

}  // namespace

std::shared_ptr<HttpConnection> HttpConnection::Start(Socket socket, HttpServerContext& context,
                                                      std::function<void()> on_closed) {
  auto connection = std::make_shared<Connection>(std::move(socket), context, std::move(on_closed));
  connection->StartReading();
  return connection;
}

}  // namespace codedlm::net
