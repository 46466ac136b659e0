#include "net/tls_connection.h"

#include <netinet/tcp.h>
#include <sys/socket.h>

#include <system_error>

#include "kernels/checksum.h"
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
constexpr size_t kShortRecordBytes = 1024;
constexpr auto kRateWindow = std::chrono::milliseconds(100);
constexpr uint32_t kRateWindowsPerSecond = std::chrono::seconds(1) / kRateWindow;

// This fails only on a connection that is already reset, which the first read reports.
asio::ip::address GetAddress(const asio::ip::tcp::socket& socket, bool is_local) {
  error_code ignored;
  return (is_local ? socket.local_endpoint(ignored) : socket.remote_endpoint(ignored)).address();
}

}  // namespace

TlsConnection::TlsConnection(AsioEventLoop& loop, asio::ip::tcp::socket socket, SSL_CTX& context,
                             TlsSide side, const TransportLimits& limits, Observer& observer)
    : loop_(loop),
      local_address_(GetAddress(socket, /*is_local=*/true)),
      remote_address_(GetAddress(socket, /*is_local=*/false)),
      socket_(loop.GetPoller(), socket.release(),
              [this](bool is_readable, bool is_writable) {
                HandleSocketEvent(is_readable, is_writable);
              }),
      limits_(limits),
      observer_(&observer),
      side_(side),
      handshake_(context, side),
      input_buffer_(kReadBytes),
      decoder_(limits.max_header_bytes, limits.max_payload_bytes) {
  tcp_info info{};
  socklen_t info_size = sizeof(info);
  getsockopt(socket_.GetDescriptor(), IPPROTO_TCP, TCP_INFO, &info, &info_size);
  path_mtu_ = info.tcpi_pmtu;
  ConfigureSocket();
  if (limits.padding_header) {
    prober_.emplace(loop, socket_, [this, header = *limits.padding_header] {
      EnqueueFrame({header, nullptr});
    });
  }
}

void TlsConnection::ConfigureSocket() {
  const auto set_option = [this](int level, int name, int value) {
    setsockopt(socket_.GetDescriptor(), level, name, &value, sizeof(value));
  };
  set_option(IPPROTO_TCP, TCP_NODELAY, 1);
  set_option(IPPROTO_TCP, TCP_NOTSENT_LOWAT, kNotSentLowWaterBytes);
  // CUBIC takes random loss for congestion. This needs the tcp_bbr module, which the package loads.
  constexpr std::string_view kAlgorithm = "bbr";
  setsockopt(socket_.GetDescriptor(), IPPROTO_TCP, TCP_CONGESTION, kAlgorithm.data(),
             kAlgorithm.size());
  // Linux 6.15 and later accept these in place of 200 and 40 ms.
  set_option(IPPROTO_TCP, kMinRetransmissionTimeoutOption, 20'000);
  set_option(IPPROTO_TCP, kMaxAcknowledgementDelayOption, 12'000);
  EnableKeepAlive(socket_.GetDescriptor(), limits_.dead_peer_timeout);
}

void TlsConnection::ScheduleMethod(Duration delay, void (TlsConnection::*method)()) {
  loop_.ScheduleTask(delay, [weak_self = weak_from_this(), method] {
    if (const auto self = weak_self.lock()) std::invoke(method, *self);
  });
}

void TlsConnection::StartHandshake() {
  ScheduleMethod(limits_.handshake_timeout, &TlsConnection::CheckHandshakeTimeout);
  ProcessInput();
}

void TlsConnection::CheckHandshakeTimeout() {
  if (has_handshake_timeout_) CloseConnection("the handshake timed out");
}

void TlsConnection::CloseConnection(std::string reason) {
  if (!IsOpen()) return;
  socket_.CloseSocket();
  queue_.clear();
  queued_bytes_ = 0;
  output_.clear();
  output_offset_ = 0;
  loop_.PostTask([self = shared_from_this(), reason = std::move(reason)] {
    if (self->observer_ != nullptr) self->observer_->OnClosed(*self, reason);
  });
}

void TlsConnection::DetachAndClose() {
  observer_ = nullptr;
  CloseConnection({});
}

// A closed connection lives until its task for OnClosed has run, so no observer can destroy it
// here.
void TlsConnection::HandleSocketEvent(bool is_readable, bool is_writable) {
  if (is_writable) {
    SetWaitingForSocket(false);
    FlushQueue();
  }
  if (is_readable && IsOpen()) ReadInput();
}

void TlsConnection::ReadInput() {
  const size_t offset = input_.size();  // Less than a record.
  if (offset > 0) std::memmove(input_buffer_.data(), input_.data(), offset);
  const ssize_t byte_count =
      recv(socket_.GetDescriptor(), &input_buffer_[offset], kReadBytes - offset, MSG_DONTWAIT);
  input_ = std::span(input_buffer_).first(offset + std::max<ssize_t>(byte_count, 0));
  if (byte_count > 0) return ProcessInput();
  if (byte_count == 0) return CloseConnection("the peer closed the connection");
  if (errno != EAGAIN) CloseConnection(std::generic_category().message(errno));
}

void TlsConnection::ProcessInput() {
  if (!plaintext_.empty() && kernels::ComputeChecksum(plaintext_) != plaintext_checksum_)
    return CloseConnection("a record has changed in memory during its arrival");
  bool has_input = IsOpen() && (reader_ || AdvanceHandshake());
  while (has_input && IsOpen()) {
    if (!CheckReceiveRate()) {
      plaintext_checksum_ = kernels::ComputeChecksum(plaintext_);
      return decoder_.ProtectReceivedBytes();
    }
    if (plaintext_.empty()) has_input = DecryptRecord();
    if (!plaintext_.empty()) DecodeFrame();
  }
  // TLS no longer covers these bytes, and a changed share would be evidence against its sender.
  decoder_.ProtectReceivedBytes();
  socket_.SetReadEnabled(true);
}

bool TlsConnection::AdvanceHandshake() {
  const Result<bool> is_done = handshake_.ProcessInput(input_, output_);
  FlushQueue();  // After an error, this sends the alert that tells the peer the reason.
  if (!is_done.IsOk()) CloseConnection(is_done.GetStatus().GetMessage());
  if (!IsOpen() || !*is_done) return false;
  writer_.emplace(handshake_.GetKeys(side_));
  reader_.emplace(
      handshake_.GetKeys(side_ == TlsSide::kClient ? TlsSide::kServer : TlsSide::kClient));
  observer_->OnHandshakeDone(*this);
  return true;
}

bool TlsConnection::DecryptRecord() {
  if (input_.empty()) return false;
  const Result<std::optional<ByteView>> record = reader_->ConsumeRecord(input_);
  if (!record.IsOk()) CloseConnection(record.GetStatus().GetMessage());
  if (!record.IsOk() || !record->has_value()) return false;
  plaintext_ = **record;
  // A record costs CPU time whatever its size.
  if (plaintext_.size() < kShortRecordBytes) ++window_short_record_count_;
  return true;
}

void TlsConnection::DecodeFrame() {
  Result<std::optional<Frame>> result = decoder_.ConsumeBytes(plaintext_);
  if (!result.IsOk()) return CloseConnection(result.GetStatus().GetMessage());
  std::optional<Frame>& frame = *result;
  if (!frame) return;
  ++window_frame_count_;
  if (frame->payload->empty() && frame->header == limits_.padding_header) return;
  observer_->OnFrame(*this, std::move(*frame));
}

bool TlsConnection::CheckReceiveRate() {
  const uint32_t limit = DivideRoundingUp(limits_.max_frames_per_second, kRateWindowsPerSecond);
  if (window_frame_count_ < limit && window_short_record_count_ < limit) return true;
  window_frame_count_ = 0;
  window_short_record_count_ = 0;
  const TimePoint now = std::chrono::steady_clock::now();
  rate_window_start_ = std::max(now, rate_window_start_ + kRateWindow);
  if (rate_window_start_ == now) return true;
  socket_.SetReadEnabled(false);
  ScheduleMethod(rate_window_start_ - now, &TlsConnection::ProcessInput);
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
    if (write_count == kMaxConsecutiveWrites) return SetWaitingForSocket(true);
    if (output_.empty()) EncryptQueuedFrames();
    if (!WriteOutput()) return SetWaitingForSocket(true);
  }
}

void TlsConnection::EncryptQueuedFrames() {
  while (!queue_.empty() && output_.size() < kWriteBytes) {
    const Frame& frame = queue_.front();
    const size_t frame_bytes = GetEncodedSize(frame);
    const size_t part_bytes = std::min(kMaxRecordContentBytes, frame_bytes - front_offset_);
    writer_->AppendRecord(output_, part_bytes, [&](std::span<uint8_t> content) {
      EncodeFramePart(frame, front_offset_, content);
    });
    queued_bytes_ -= part_bytes;
    front_offset_ += part_bytes;
    if (front_offset_ == frame_bytes) {
      queue_.pop_front();
      front_offset_ = 0;
    }
  }
}

bool TlsConnection::WriteOutput() {
  const ByteView output = ByteView(output_).subspan(output_offset_);
  const ssize_t byte_count = TEMP_FAILURE_RETRY(
      send(socket_.GetDescriptor(), output.data(), output.size(), MSG_DONTWAIT | MSG_NOSIGNAL));
  if (byte_count < 0) {
    if (errno != EAGAIN) CloseConnection(std::generic_category().message(errno));
    return false;
  }
  output_offset_ += byte_count;
  if (output_offset_ < output_.size()) return false;
  output_.clear();
  output_offset_ = 0;
  return true;
}

void TlsConnection::SetWaitingForSocket(bool is_waiting) {
  is_waiting_for_socket_ = is_waiting;
  socket_.SetWriteEnabled(is_waiting);
}

}  // namespace codedlm::net
