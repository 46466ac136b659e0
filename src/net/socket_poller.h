#pragma once

#include <sys/epoll.h>

#include <array>
#include <atomic>
#include <boost/asio/posix/stream_descriptor.hpp>
#include <functional>

namespace codedlm::net {

class PolledSocket;

// The level-triggered epoll set of a loop's transports. With it a message takes two system calls,
// where Asio's reactor needs up to four.
class SocketPoller {
 public:
  explicit SocketPoller(boost::asio::io_context& context);

  bool IsEmpty() const { return socket_count_ == 0; }
  // Calls each ready socket's callback once, unless `is_stopping`. Returns whether any was ready.
  bool PollSockets(const std::atomic<bool>& is_stopping);
  // Makes the io_context run a handler when a socket is ready, so that the loop can sleep in it.
  void ArmWakeUp();

 private:
  friend class PolledSocket;

  void ChangeEvents(PolledSocket& socket, uint32_t old_events, uint32_t new_events);

  boost::asio::posix::stream_descriptor epoll_;
  bool is_wake_up_armed_ = false;
  size_t socket_count_ = 0;
  std::array<epoll_event, 64> events_{};
  int event_count_ = 0;  // Of the poll whose callbacks are running.
};

// Owns a socket, and reports on the loop while it is readable or writable, or has an error.
class PolledSocket {
 public:
  // The callback may close the socket, and destroy it as its last action.
  using Callback = std::function<void(bool is_readable, bool is_writable)>;

  // It starts with no event enabled. `poller` must outlive it.
  PolledSocket(SocketPoller& poller, int descriptor, Callback callback)
      : poller_(poller), descriptor_(descriptor), callback_(std::move(callback)) {}
  PolledSocket(const PolledSocket&) = delete;
  PolledSocket& operator=(const PolledSocket&) = delete;
  ~PolledSocket() { CloseSocket(); }

  bool IsOpen() const { return descriptor_ >= 0; }
  int GetDescriptor() const { return descriptor_; }
  // These do nothing if the socket is closed.
  void SetReadEnabled(bool is_enabled) { SetEvent(EPOLLIN, is_enabled); }
  void SetWriteEnabled(bool is_enabled) { SetEvent(EPOLLOUT, is_enabled); }
  void CloseSocket();

 private:
  friend class SocketPoller;

  void SetEvent(uint32_t event, bool is_enabled);

  SocketPoller& poller_;
  int descriptor_;
  uint32_t events_ = 0;
  Callback callback_;
};

}  // namespace codedlm::net
