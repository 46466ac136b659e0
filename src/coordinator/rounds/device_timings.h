#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <vector>

#include "base/event_loop.h"
#include "coding/code.h"

namespace codedlm::coordinator {

// What a device has said of itself in one round; see RoundReply. Both are 0 without a reply.
struct LoadReport {
  float cost = 0;
  float backlog = 0;
};
using LoadReports = std::array<LoadReport, coding::kMaxDeviceCount>;  // By slot.

// Returns the untrusted `reports` with costs relative to their median, and 0 for unusable values.
LoadReports NormalizeLoadReports(LoadReports reports);

// What a coordinator knows of each device's speed, and how long it waits for a device.
//
// Pacing hides a device's speed unless it is too slow, so devices report theirs. A report only
// divides the tiles, and arrival times correct it, so a false one gains a device nothing.
class DeviceTimings {
 public:
  explicit DeviceTimings(uint32_t device_count) : devices_(device_count) {}

  // Returns the slots that have sent nothing since a recent timeout.
  coding::SlotMask GetSilentSlots(TimePoint now) const;
  // Returns the slots that keep being late, and should be asked only if the others do not suffice.
  coding::SlotMask GetDemotedSlots(TimePoint now) const;
  // Returns how many times longer than an average device the slot takes.
  double GetRelativeCost(uint32_t slot) const {
    return devices_[slot].reported_cost * devices_[slot].observed_cost;
  }
  // Returns the factor of that cost that comes from arrival times.
  double GetCostCorrection(uint32_t slot) const { return devices_[slot].observed_cost; }
  // Returns how many times longer a parity shard takes than a plain one, or 0 if that is unknown.
  double GetParityCost() const { return parity_cost_; }
  // Returns a moving average of the time from a request to its last share.
  Duration GetLatency(uint32_t slot) const { return devices_[slot].latency; }
  TimePoint GetLastReplyTime(uint32_t slot) const { return devices_[slot].reply_time; }
  // Returns for how long a device that has work may send nothing.
  Duration GetSilenceLimit() const { return silence_limit_; }
  // Returns the time within which nearly all rounds end.
  Duration GetRoundTimeout() const;

  // Records that a device is late in a round. It is avoided until its next reply, or for longer if
  // that keeps happening.
  void RecordTimeout(uint32_t slot, TimePoint now);
  // Records that a round has ended without a device's spare share. One device is always last, so
  // this counts as a timeout only if the device then stays silent for the silence limit.
  void RecordMissedRound(uint32_t slot, TimePoint now);
  // Records the untrusted figures of a RoundReply, which UpdateReportedCosts then uses.
  void RecordSpeed(uint32_t slot, double plain_cost, double parity_cost, TimePoint now);
  void UpdateReportedCosts(TimePoint now);
  // Records any reply, keep-alives included.
  void RecordReply(uint32_t slot, TimePoint now);
  // Records that a device was in time for a whole round, and had sent its shares after `latency`.
  // Its tiles were planned with a GetCostCorrection of `planned_correction`.
  void RecordCompletion(uint32_t slot, Duration latency, Duration median_latency,
                        double planned_correction);
  // Records the time from a round's last input until half of its devices had finished. It
  // excludes the wait for late ones, which could otherwise extend their own deadlines without
  // bound.
  void RecordRound(Duration median_latency, bool is_hedged);
  void ResetSlot(uint32_t slot) { devices_[slot] = {}; }

 private:
  static constexpr Duration kMinSilenceLimit = std::chrono::milliseconds(2);

  struct Device {
    TimePoint reply_time;
    std::optional<TimePoint> timeout_time;  // Set until its next reply.
    bool is_timeout_counted = true;
    TimePoint demotion_end_time;
    uint32_t timeout_count = 0;  // Since its last timely round.
    double plain_cost = 0;       // 0 without a recent report.
    double parity_cost = 0;
    TimePoint report_time;
    double reported_cost = 1;  // Relative to the median device.
    double observed_cost = 1;  // The correction from arrival times.
    Duration latency{};
  };

  static void CountTimeout(Device& device, TimePoint now);

  std::vector<Device> devices_;
  double parity_cost_ = 0;
  Duration silence_limit_ = kMinSilenceLimit;
  Duration peak_latency_{};  // A slowly decaying maximum of the rounds' median latencies.
};

}  // namespace codedlm::coordinator
