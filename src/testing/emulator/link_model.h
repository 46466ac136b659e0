#pragma once

#include <deque>
#include <map>
#include <vector>

#include "base/event_loop.h"
#include "base/random.h"
#include "testing/emulator/offload_packet.h"

namespace codedlm::testing {

// The two directions of a node's link to a store-and-forward switch. There is no token bucket:
// every byte takes its transmission time.

struct LinkOptions {
  uint32_t mbit_per_s = 1000;
  uint32_t delay_microseconds = 0;  // Added once on the way from one node to another.
  double loss_fraction = 0;         // Of the frames to each node, independently.
  size_t port_buffer_bytes = 1 << 20;
};

struct TimedPacket {
  TimePoint time;
  OffloadPacket packet;
};

class Uplink {
 public:
  // A node receives up to this many frames together, as with 100 us of interrupt coalescing.
  static constexpr size_t kMaxCoalescedFrames = 8;

  explicit Uplink(const LinkOptions& options) : options_(options) {}

  // Returns the parts of `packet`, each with the time at which its first frame is in the switch.
  std::vector<TimedPacket> TransmitPacket(const OffloadPacket& packet, TimePoint now);

 private:
  LinkOptions options_;
  TimePoint idle_time_;
};

class Downlink {
 public:
  Downlink(const LinkOptions& options, uint64_t seed) : options_(options), random_(seed) {}

  // `arrival` is a result of Uplink::TransmitPacket.
  void EnqueuePacket(TimedPacket arrival);
  // Removes the packets whose last frame has reached the node by `now`, and returns them without
  // their lost frames.
  std::vector<OffloadPacket> TakeDeliveredPackets(TimePoint now);

 private:
  void AppendSurvivingFrames(const OffloadPacket& packet, std::vector<OffloadPacket>& packets);

  LinkOptions options_;
  SplitMix64 random_;
  TimePoint idle_time_;
  std::multimap<TimePoint, OffloadPacket> arrivals_;
  std::deque<TimedPacket> deliveries_;
};

}  // namespace codedlm::testing
