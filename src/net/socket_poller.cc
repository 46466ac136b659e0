#include "net/socket_poller.h"

#include <unistd.h>

#include <span>
#include <utility>

#include "base/status.h"

namespace codedlm::net {

SocketPoller::SocketPoller(boost::asio::io_context& context)
    : epoll_(context, epoll_create1(EPOLL_CLOEXEC)) {}

bool SocketPoller::PollSockets(const std::atomic<bool>& is_stopping) {
  if (IsEmpty()) return false;
  event_count_ = std::max(0, epoll_wait(epoll_.native_handle(), events_.data(), events_.size(), 0));
  for (const epoll_event& event : std::span(events_).first(event_count_)) {
    if (event.data.ptr == nullptr || is_stopping) continue;
    const PolledSocket& socket = *static_cast<PolledSocket*>(event.data.ptr);
    const bool has_error = (event.events & (EPOLLERR | EPOLLHUP)) != 0;
    const uint32_t events = socket.events_ & (has_error ? UINT32_MAX : event.events);
    socket.callback_((events & EPOLLIN) != 0, (events & EPOLLOUT) != 0);
  }
  return std::exchange(event_count_, 0) > 0;
}

void SocketPoller::ArmWakeUp() {
  if (IsEmpty() || std::exchange(is_wake_up_armed_, true)) return;
  epoll_.async_wait(boost::asio::posix::descriptor_base::wait_read,
                    [this](const boost::system::error_code&) { is_wake_up_armed_ = false; });
}

// A socket without events leaves the set, because epoll would still report its errors.
void SocketPoller::ChangeEvents(PolledSocket& socket, uint32_t old_events, uint32_t new_events) {
  int operation = EPOLL_CTL_MOD;
  if (old_events == 0) {
    operation = EPOLL_CTL_ADD;
    ++socket_count_;
  } else if (new_events == 0) {
    operation = EPOLL_CTL_DEL;
    --socket_count_;
    for (epoll_event& event : std::span(events_).first(event_count_)) {
      if (event.data.ptr == &socket) event.data.ptr = nullptr;
    }
  }
  epoll_event event{new_events, {&socket}};
  CODEDLM_CHECK(epoll_ctl(epoll_.native_handle(), operation, socket.descriptor_, &event) == 0);
}

void PolledSocket::CloseSocket() {
  if (!IsOpen()) return;
  SetEvent(EPOLLIN | EPOLLOUT, false);
  close(std::exchange(descriptor_, -1));
}

void PolledSocket::SetEvent(uint32_t event, bool is_enabled) {
  const uint32_t events = is_enabled ? events_ | event : events_ & ~event;
  if (IsOpen() && events != events_) {
    poller_.ChangeEvents(*this, std::exchange(events_, events), events);
  }
}

}  // namespace codedlm::net
