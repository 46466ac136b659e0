#include "net/tls_connection.h"

#include <netinet/tcp.h>
#include <sys/socket.h>

#include <array>
#include <boost/asio/post.hpp>
#include <system_error>

#include "net/tcp_keep_alive.h"

namespace codedlm::net {
namespace {

namespace asio = boost::asio;
using boost::system::error_code;

// One read, after which the other connections get their turn.
constexpr size_t kReadBytes = 256 << 10;
// The plaintext of one write.
constexpr size_t kWriteBytes = 128 << 10;
// The writes of one turn.
constexpr int kMaxConsecutiveWrites = 16;
// The unsent bytes that the kernel holds, and that GetQueuedBytes therefore cannot see.
constexpr int kNotSentLowWaterBytes = 128 << 10;
constexpr int kMinRetransmissionTimeoutOption = 45;  // TCP_RTO_MIN_US
constexpr int kMaxAcknowledgementDelayOption = 46;   // TCP_DELACK_MAX_US
constexpr auto kRateWindow = std::chrono::milliseconds(100);
constexpr uint32_t kRateWindowsPerSecond = std::chrono::seconds(1) / kRateWindow;

}  // namespace

TlsConnection::TlsConnection(asio::ip::tcp::socket socket, SSL_CTX& context, TlsSide side,
                             const TransportLimits& limits, Observer& observer)
    : socket_(std::move(socket)),
      limits_(limits),
      observer_(&observer),
      session_(context, side),
      handshake_timer_(socket_.get_executor()),
      input_(kReadBytes),
      decoder_(limits.max_header_bytes, limits.max_payload_bytes),
      rate_timer_(socket_.get_executor()) {
  // These fail only on a connection that is already reset, which the first read reports.
  error_code ignored;
  local_address_ = socket_.local_endpoint(ignored).address();
  remote_address_ = socket_.remote_endpoint(ignored).address();
  tcp_info info{};
  socklen_t info_size = sizeof(info);
  getsockopt(socket_.native_handle(), IPPROTO_TCP, TCP_INFO, &info, &info_size);
  path_mtu_ = info.tcpi_pmtu;
  ConfigureSocket();
  if (limits.padding_header) {
    prober_.emplace(socket_, [this, header = *limits.padding_header] {
      EnqueueFrame({header, nullptr});
    });
  }
}

void TlsConnection::ConfigureSocket() {
  const auto set_option = [this](int level, int name, int value) {
    setsockopt(socket_.native_handle(), level, name, &value, sizeof(value));
  };
  set_option(IPPROTO_TCP, TCP_NODELAY, 1);
  set_option(IPPROTO_TCP, TCP_NOTSENT_LOWAT, kNotSentLowWaterBytes);
  // CUBIC takes random loss for congestion. This needs the tcp_bbr module, which the package loads.
  constexpr std::string_view kAlgorithm = "bbr";
  setsockopt(socket_.native_handle(), IPPROTO_TCP, TCP_CONGESTION, kAlgorithm.data(),
             kAlgorithm.size());
  // Linux 6.15 and later accept these in place of 200 and 40 ms.
  set_option(IPPROTO_TCP, kMinRetransmissionTimeoutOption, 20'000);
  set_option(IPPROTO_TCP, kMaxAcknowledgementDelayOption, 12'000);
  EnableKeepAlive(socket_.native_handle(), limits_.dead_peer_timeout);
}

void TlsConnection::StartHandshake() {
  handshake_timer_.expires_after(limits_.handshake_timeout);
  handshake_timer_.async_wait([self = shared_from_this()](const error_code& error) {
    if (!error && self->handshake_timer_.expiry() != TimePoint::max()) {
      self->CloseConnection("the handshake timed out");
    }
  });
  ProcessInput();
}

// The new expiry also stops a handler that is already queued, which cancel() does not.
void TlsConnection::CancelHandshakeTimeout() { handshake_timer_.expires_at(TimePoint::max()); }

void TlsConnection::CloseConnection(std::string reason) {
  if (!IsOpen()) return;
  error_code ignored;
  socket_.close(ignored);
  handshake_timer_.cancel();
  rate_timer_.cancel();
  queue_.clear();
  queued_bytes_ = 0;
  session_.ConsumeOutput(session_.GetOutput().size());
  asio::post(socket_.get_executor(), [self = shared_from_this(), reason = std::move(reason)] {
    if (self->observer_ != nullptr) self->observer_->OnClosed(*self, reason);
  });
}

void TlsConnection::DetachAndClose() {
  observer_ = nullptr;
  CloseConnection({});
}

void TlsConnection::StartRead() {
  socket_.async_read_some(asio::buffer(input_.data(), input_.size()),
                          [self = shared_from_this()](const error_code& error, size_t byte_count) {
                            if (error) {
                              self->CloseConnection(error == asio::error::eof
                                                        ? "the peer closed the connection"
                                                        : error.message());
                              return;
                            }
                            self->session_.SetInput(ByteView(self->input_).first(byte_count));
                            self->ProcessInput();
                          });
}

void TlsConnection::ProcessInput() {
  if (!IsOpen() || !AdvanceHandshake()) return;
  while (IsOpen() && CheckReceiveRate()) {
    const Result<size_t> byte_count = session_.DecryptBytes(decoder_.GetDestination());
    if (!byte_count.IsOk()) return CloseConnection(byte_count.GetStatus().GetMessage());
    if (*byte_count == 0) return StartRead();
    Result<std::optional<Frame>> frame = decoder_.CommitBytes(*byte_count);
    if (!frame.IsOk()) return CloseConnection(frame.GetStatus().GetMessage());
    if (std::optional<Frame>& complete_frame = *frame) {
      ++window_frame_count_;
      if (complete_frame->header == limits_.padding_header && complete_frame->payload->empty())
        continue;
      observer_->OnFrame(*this, std::move(*complete_frame));
    }
  }
}

bool TlsConnection::AdvanceHandshake() {
  if (is_handshake_done_) return true;
  const Result<bool> is_done = session_.ContinueHandshake();
  FlushQueue();  // After an error, this sends the alert that tells the peer the reason.
  if (!is_done.IsOk()) CloseConnection(is_done.GetStatus().GetMessage());
  if (!IsOpen()) return false;
  is_handshake_done_ = *is_done;
  if (is_handshake_done_) {
    observer_->OnHandshakeDone(*this);
  } else {
    StartRead();
  }
  return is_handshake_done_;
}

bool TlsConnection::CheckReceiveRate() {
  window_short_record_count_ += session_.TakeShortRecordCount();
  const uint32_t limit = DivideRoundingUp(limits_.max_frames_per_second, kRateWindowsPerSecond);
  if (window_frame_count_ < limit && window_short_record_count_ < limit) return true;
  window_frame_count_ = 0;
  window_short_record_count_ = 0;
  const TimePoint now = std::chrono::steady_clock::now();
  rate_window_start_ = std::max(now, rate_window_start_ + kRateWindow);
  if (rate_window_start_ == now) return true;
  rate_timer_.expires_at(rate_window_start_);
  rate_timer_.async_wait([self = shared_from_this()](const error_code&) { self->ProcessInput(); });
  return false;
}

void TlsConnection::SendFrame(Frame frame) {
  EnqueueFrame(std::move(frame));
  if (prober_) prober_->RecordWrite();
}

void TlsConnection::EnqueueFrame(Frame frame) {
  if (!IsOpen()) return;
  queued_bytes_ += GetEncodedSize(frame);
  if (queued_bytes_ > limits_.max_queued_bytes) {
    return CloseConnection(fmt::format("the send queue has {} bytes; the limit is {}",
                                       queued_bytes_, limits_.max_queued_bytes));
  }
  queue_.push_back(std::move(frame));
  FlushQueue();
}

void TlsConnection::FlushQueue() {
  if (is_waiting_for_socket_) return;
  for (int write_count = 0; IsOpen() && GetQueuedBytes() > 0; ++write_count) {
    if (write_count == kMaxConsecutiveWrites) return FlushWhenWritable();
    if (session_.GetOutput().empty()) {
      const Status status = EncryptQueuedFrames();
      if (!status.IsOk()) return CloseConnection(status.GetMessage());
    }
    if (!WriteOutput()) return FlushWhenWritable();
  }
}

Status TlsConnection::EncryptQueuedFrames() {
  std::array<uint8_t, TlsSession::kMaxRecordBytes> scratch;  // NOLINT(*-member-init)
  while (!queue_.empty() && session_.GetOutput().size() < kWriteBytes) {
    const ByteView part = EncodeFramePart(queue_.front(), front_offset_, scratch);
    CODEDLM_RETURN_IF_ERROR(session_.EncryptBytes(part));
    queued_bytes_ -= part.size();
    front_offset_ += part.size();
    if (front_offset_ == GetEncodedSize(queue_.front())) {
      queue_.pop_front();
      front_offset_ = 0;
    }
  }
  return {};
}

bool TlsConnection::WriteOutput() {
  const ByteView output = session_.GetOutput();
  const ssize_t byte_count = TEMP_FAILURE_RETRY(
      send(socket_.native_handle(), output.data(), output.size(), MSG_DONTWAIT | MSG_NOSIGNAL));
  if (byte_count < 0) {
    if (errno != EAGAIN) CloseConnection(std::generic_category().message(errno));
    return false;
  }
  session_.ConsumeOutput(byte_count);
  return session_.GetOutput().empty();
}

void TlsConnection::FlushWhenWritable() {
  if (!IsOpen()) return;
  is_waiting_for_socket_ = true;
  socket_.async_wait(asio::socket_base::wait_write, [self = shared_from_this()](const error_code&) {
    self->is_waiting_for_socket_ = false;
    self->FlushQueue();
  });
}

}  // namespace codedlm::net
