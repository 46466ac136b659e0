#pragma once

#include <deque>
#include <map>

#include "base/event_loop.h"
#include "base/random.h"
#include "protocol/device.pb.h"
#include "testing/faulty_device/fault_config.h"
#include "testing/faulty_device/transport_decorator.h"

namespace codedlm::testing {

// Makes a device slow by delaying its frames; it never blocks the loop. Frames of one connection
// stay in order, and a frame that is not delayed passes at once.
class ThrottledTransport final : public TransportDecorator {
 public:
  ThrottledTransport(EventLoop& loop, Transport& inner, uint32_t slot)
      : TransportDecorator(inner), loop_(loop), slot_(slot) {}

  void SetConfig(const ThrottleConfig& config);

  void SendFrame(uint32_t peer_index, Frame frame) override;
  size_t GetQueuedBytes(uint32_t peer_index) const override;

 private:
  struct DelayedFrame {
    TimePoint release_time;
    Frame frame;
  };
  struct Stream {
    std::deque<DelayedFrame> frames;
    size_t byte_count = 0;
  };
  // One direction of the device's link, which all connections share.
  struct Direction {
    bool is_outgoing = false;
    std::map<uint32_t, Stream> streams;  // Of the connected peers, by index.
    TimePoint link_idle_time;
  };

  void OnConnected(const PeerIdentity& peer) override;
  void OnFrame(uint32_t peer_index, Frame frame) override;
  void OnDisconnected(uint32_t peer_index) override;

  // `start_time` is when the frame reaches the link.
  void QueueFrame(Direction& direction, uint32_t peer_index, Frame frame, TimePoint start_time);
  // Passes on the frames that are due, and sets a timer for the next one.
  void ReleaseFrames();
  void ReleaseDueFrames(Direction& direction);
  void ScheduleRelease();
  TimePoint GetReleaseTime(const Direction& direction, const Stream& stream) const;
  // Returns whether `request` starts a round on this device. The requests of several coordinators
  // for one matrix of a merged lane are one round.
  bool RecordRoundStart(uint32_t peer_index, const proto::RoundRequest& request);
  Duration DrawStall();
  Duration DrawRetransmissionDelay(size_t packet_count);

  EventLoop& loop_;
  const uint32_t slot_;
  ThrottleConfig config_;
  SplitMix64 random_{0};
  Direction incoming_{.is_outgoing = false};
  Direction outgoing_{.is_outgoing = true};
  // Until then the device is stalled, or computing at its reduced speed, and receives nothing.
  TimePoint busy_end_time_;
  TimePoint stall_end_time_;
  TimePoint compute_start_time_;  // When the device last received or answered a round.
  TimePoint timer_time_ = TimePoint::max();
  // By merged lane: the matrix of its last round, and the peers that have requested it.
  std::map<uint32_t, std::pair<uint32_t, uint32_t>> merged_rounds_;
  CallbackGuard guard_;
};

}  // namespace codedlm::testing
