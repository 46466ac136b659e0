#pragma once

#include <boost/asio/ip/tcp.hpp>
#include <deque>
#include <memory>
#include <string>

#include "net/asio_event_loop.h"
#include "net/frame_codec.h"
#include "net/socket_poller.h"
#include "net/tail_loss_prober.h"
#include "net/tls_handshake.h"
#include "net/transport_limits.h"

namespace codedlm::net {

// Frames over one TLS session on one connected socket. Create it with std::make_shared.
class TlsConnection : public std::enable_shared_from_this<TlsConnection> {
 public:
  // Called from the event loop, never from inside a call to the connection.
  class Observer {
   public:
    virtual ~Observer() = default;
    virtual void OnHandshakeDone(TlsConnection& connection) = 0;
    virtual void OnFrame(TlsConnection& connection, Frame frame) = 0;
    // The last event, unless DetachAndClose precedes it.
    virtual void OnClosed(TlsConnection& connection, const std::string& reason) = 0;
  };

  TlsConnection(AsioEventLoop& loop, boost::asio::ip::tcp::socket socket, SSL_CTX& context,
                TlsSide side, const TransportLimits& limits, Observer& observer);

  // Starts the handshake, and the handshake timeout, which runs until CancelHandshakeTimeout.
  void StartHandshake();
  void CancelHandshakeTimeout() { has_handshake_timeout_ = false; }

  // Requires a complete handshake. Writes as much as the socket takes before it returns.
  void SendFrame(Frame frame);
  size_t GetQueuedBytes() const { return queued_bytes_ + output_.size() - output_offset_; }
  // Discards what is queued. Does nothing if the connection is closed.
  void CloseConnection(std::string reason);
  // Closes the connection and cancels all later events.
  void DetachAndClose();

  const FrameDecoder& GetDecoder() const { return decoder_; }
  bool IsOpen() const { return socket_.IsOpen(); }
  const X509& GetPeerCertificate() const { return handshake_.GetPeerCertificate(); }
  const boost::asio::ip::address& GetLocalAddress() const { return local_address_; }
  const boost::asio::ip::address& GetRemoteAddress() const { return remote_address_; }
  uint32_t GetPathMtu() const { return path_mtu_; }

 private:
  void ConfigureSocket();
  // Calls `method` after `delay`, if the connection still exists.
  void ScheduleMethod(Duration delay, void (TlsConnection::*method)());
  void CheckHandshakeTimeout();
  void HandleSocketEvent(bool is_readable, bool is_writable);
  void ReadInput();
  void ProcessInput();
  // Both return false if they need more input, or have closed the connection.
  bool DecryptRecord();
  bool AdvanceHandshake();
  void DecodeFrame();
  // Returns whether the receive rate is within its limit; if not, schedules ProcessInput.
  bool CheckReceiveRate();
  void EnqueueFrame(Frame frame);
  void FlushQueue();
  // Encrypts queued frames up to the size of one write.
  void EncryptQueuedFrames();
  // Returns whether the socket took all of the output.
  bool WriteOutput();
  void SetWaitingForSocket(bool is_waiting);

  AsioEventLoop& loop_;
  boost::asio::ip::address local_address_;
  boost::asio::ip::address remote_address_;
  PolledSocket socket_;
  uint32_t path_mtu_ = 0;
  const TransportLimits limits_;
  Observer* observer_;
  TlsSide side_;
  TlsHandshake handshake_;
  bool has_handshake_timeout_ = true;

  Bytes input_buffer_;
  std::span<uint8_t> input_;            // The part of input_buffer_ that is not yet decrypted.
  ByteView plaintext_;                  // The part that is decrypted, and not yet decoded.
  uint64_t plaintext_checksum_ = 0;     // While the rate limit delays it.
  std::optional<RecordReader> reader_;  // Set by the handshake, as is writer_.
  FrameDecoder decoder_;
  TimePoint rate_window_start_;
  uint32_t window_frame_count_ = 0;
  uint32_t window_short_record_count_ = 0;

  std::deque<Frame> queue_;
  size_t front_offset_ = 0;  // The bytes of queue_.front() that are encrypted.
  size_t queued_bytes_ = 0;  // Not yet encrypted.
  std::optional<RecordWriter> writer_;
  Bytes output_;
  size_t output_offset_ = 0;  // The bytes of output_ that the socket has taken.
  bool is_waiting_for_socket_ = false;
  std::optional<TailLossProber> prober_;
};

}  // namespace codedlm::net
