#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "base/event_loop.h"
#include "coding/code.h"

namespace codedlm {

// Chooses the devices that receive a round first, from how promptly each has been answering.
class TargetSelector {
 public:
  explicit TargetSelector(const Code& code) : code_(code), devices_(code.GetDeviceCount()) {}

  // Returns `count` of `candidates`, or all if there are fewer. Prompt devices come before those
  // that are overdue or have twice the median latency. Plain roles, whose shards and shares are
  // smaller, come before parity roles, and among those `busy_slots` come last. Now and then it adds
  // an overdue device, which can then show that it has recovered.
  SlotMask SelectTargets(SlotMask candidates, uint32_t count, uint32_t rotation,
                         SlotMask busy_slots, TimePoint now) const;

  void RecordRequest(SlotMask slots, TimePoint now);
  // Records a usable reply that arrived `latency` after its request.
  void RecordReply(uint32_t slot, Duration latency);
  // Records the time from a round's start to its acceptance.
  void RecordAcceptance(Duration latency, bool is_hedged);
  // Records that a round had to be hedged while `slots` had not answered. They come last for a
  // while whatever they send, so that late replies cannot keep a slow device among the first.
  void RecordTimeout(SlotMask slots, TimePoint now);
  void ResetSlot(uint32_t slot) { devices_[slot] = {}; }

  // Returns a moving average.
  Duration GetLatency(uint32_t slot) const { return devices_[slot].latency; }

  // Return a moving average and a slowly decaying maximum of the acceptance latency.
  Duration GetAverageLatency() const { return acceptance_latency_; }
  Duration GetPeakLatency() const { return peak_latency_; }

 private:
  struct Device {
    std::optional<TimePoint> unanswered_since;  // The first request after the last usable reply.
    TimePoint last_request_time;
    TimePoint demotion_end_time;
    Duration latency{};
  };

  Duration ComputeMedianLatency(SlotMask slots) const;

  Code code_;
  std::vector<Device> devices_;
  Duration acceptance_latency_{};
  Duration peak_latency_{};
};

}  // namespace codedlm
