#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "base/event_loop.h"
#include "coding/code.h"

namespace codedlm::coordinator {

// What a coordinator has observed of each device's speed, and how long it waits for a device. It
// uses arrival times only, so a device cannot claim a speed that it does not have.
class DeviceTimings {
 public:
  explicit DeviceTimings(uint32_t device_count) : devices_(device_count) {}

  // Returns the slots that have sent nothing since a recent timeout.
  coding::SlotMask GetSilentSlots(TimePoint now) const;
  // Returns the slots that keep being late, and should be asked only if the others do not suffice.
  coding::SlotMask GetDemotedSlots(TimePoint now) const;
  // Returns how many times longer than an average device the slot takes.
  double GetSlowdown(uint32_t slot) const { return devices_[slot].slowdown; }
  // Returns a moving average of the time from a request to its last reply.
  Duration GetLatency(uint32_t slot) const { return devices_[slot].latency; }
  // Returns for how long a device may be behind most others of a round, besides the round's age.
  Duration GetLagTolerance() const { return lag_tolerance_; }
  // Returns a slowly decaying maximum of the rounds' latencies.
  Duration GetPeakLatency() const { return peak_latency_; }
  // Returns whether even the earliest replies take longer than streaming could save. Packets are
  // then usually costly too.
  bool IsNetworkSlow() const { return min_reply_latency_ > 2 * kMinTolerance; }
  // Returns the age at which a round asks every device.
  Duration GetRoundTimeout() const;

  // Records that a device has fallen behind in a round. It is late until it shows that it runs, or
  // for longer if that keeps happening.
  void RecordTimeout(uint32_t slot, TimePoint now);
  // Records the time from a round's last input to its first reply.
  void RecordFirstReply(Duration latency);
  // Records any reply.
  void RecordActivity(uint32_t slot, TimePoint now);
  // Records that a device completed its part of a round after `latency`, and half of the devices
  // after `median_latency`.
  void RecordCompletion(uint32_t slot, Duration latency, Duration median_latency);
  // Records the time from a round's last input until half of its devices had finished. It
  // excludes the wait for late ones, which could otherwise extend their own deadlines without
  // bound.
  void RecordRound(Duration latency, bool is_hedged);
  void ResetSlot(uint32_t slot) { devices_[slot] = {}; }

 private:
  static constexpr Duration kMinTolerance = std::chrono::milliseconds(1);

  struct Device {
    std::optional<TimePoint> timeout_time;  // Set until its next activity.
    TimePoint demotion_end_time;
    uint32_t timeout_count = 0;  // Since its last timely round.
    double slowdown = 1;
    Duration latency{};
  };

  std::vector<Device> devices_;
  Duration lag_tolerance_ = kMinTolerance;
  Duration min_reply_latency_{};           // A slowly rising minimum.
  Duration peak_latency_ = kMinTolerance;  // A slowly decaying maximum.
};

}  // namespace codedlm::coordinator
