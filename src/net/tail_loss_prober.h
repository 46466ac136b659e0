#pragma once

#include <functional>

#include "base/event_loop.h"
#include "net/socket_poller.h"

namespace codedlm::net {

// TCP retransmits a segment within one round trip if a later segment is acknowledged, and otherwise
// waits for a timer of 8 to 200 ms. While a connection loses segments, this follows each burst of
// writes with small probes, which are those later segments.
class TailLossProber {
 public:
  // `send_probe` writes bytes that the peer ignores.
  TailLossProber(EventLoop& loop, const PolledSocket& socket, std::function<void()> send_probe)
      : loop_(loop), socket_(socket), send_probe_(std::move(send_probe)) {}

  // Call after each write that is not a probe.
  void RecordWrite();

 private:
  void ScheduleProbe(Duration delay, int probe_index);

  EventLoop& loop_;
  const PolledSocket& socket_;
  std::function<void()> send_probe_;
  uint64_t timer_number_ = 0;  // Only the last timer has an effect.
  uint32_t write_count_ = 0;
  uint32_t loss_count_ = 0;
  uint32_t remaining_write_count_ = 0;  // Of the writes that get probes.
  Duration first_probe_delay_{};
  CallbackGuard guard_;
};

}  // namespace codedlm::net
