#include "coordinator/rounds/device_timings.h"

#include <algorithm>

#include "base/backoff.h"

namespace codedlm::coordinator {
namespace {

constexpr int kRoundTimeoutFactor = 4;
// A device that has sent nothing since its timeout is asked again after this period.
constexpr Duration kProbePeriod = std::chrono::seconds(1);
// The second timeout in a row demotes a device for this long, and each further one twice as long.
constexpr Duration kDemotionPeriod = std::chrono::milliseconds(125);
constexpr Duration kMaxDemotionPeriod = 32 * kDemotionPeriod;

constexpr double kMinSlowdown = 0.8;
constexpr double kMaxSlowdown = 64;
// The fractions by which one round corrects a slowdown, and moves every slowdown toward 1, which
// gives a device that gets no tiles another chance.
constexpr double kSlowdownGain = 0.02;
constexpr double kSlowdownDecay = 0.003;

}  // namespace

coding::SlotMask DeviceTimings::GetSilentSlots(TimePoint now) const {
  coding::SlotMask slots = 0;
  for (uint32_t slot = 0; slot < devices_.size(); ++slot) {
    const std::optional<TimePoint> timeout_time = devices_[slot].timeout_time;
    if (timeout_time && now < *timeout_time + kProbePeriod) slots |= coding::MakeSlotMask(slot);
  }
  return slots;
}

coding::SlotMask DeviceTimings::GetDemotedSlots(TimePoint now) const {
  coding::SlotMask slots = 0;
  for (uint32_t slot = 0; slot < devices_.size(); ++slot) {
    if (now < devices_[slot].demotion_end_time) slots |= coding::MakeSlotMask(slot);
  }
  return slots;
}

Duration DeviceTimings::GetRoundTimeout() const {
  return kRoundTimeoutFactor * std::max(peak_latency_, lag_tolerance_);
}

void DeviceTimings::RecordTimeout(uint32_t slot, TimePoint now) {
  if (coding::HasSlot(GetSilentSlots(now) | GetDemotedSlots(now), slot)) return;
  Device& device = devices_[slot];
  device.timeout_time = now;
  if (++device.timeout_count < 2) return;
  device.demotion_end_time =
      now + ComputeBackoff(device.timeout_count - 2, kDemotionPeriod, kMaxDemotionPeriod);
  device.slowdown = std::min(kMaxSlowdown, 1.5 * device.slowdown);
}

void DeviceTimings::RecordFirstReply(Duration latency) {
  min_reply_latency_ = std::min(latency, min_reply_latency_ + kMinTolerance / 16);
}

void DeviceTimings::RecordActivity(uint32_t slot, TimePoint now) {
  const std::optional<TimePoint> timeout_time = std::exchange(devices_[slot].timeout_time, {});
  // The device was about to answer, so waiting would have been cheaper. With the decay in
  // RecordRound, this happens in about one round in 60.
  if (timeout_time && now - *timeout_time < 2 * lag_tolerance_) {
    lag_tolerance_ = std::min(lag_tolerance_ * 5 / 4, std::max(kMinTolerance, 2 * peak_latency_));
  }
}

void DeviceTimings::RecordCompletion(uint32_t slot, Duration latency, Duration median_latency) {
  Device& device = devices_[slot];
  device.timeout_count = 0;
  device.latency += (latency - device.latency) / 16;
  const double excess = std::chrono::duration<double>(latency - median_latency) /
                        std::max(median_latency, kMinTolerance / 4);
  device.slowdown =
      std::clamp(device.slowdown * (1 + kSlowdownGain * std::clamp(excess, -1.0, 1.0)),
                 kMinSlowdown, kMaxSlowdown);
}

void DeviceTimings::RecordRound(Duration latency, bool is_hedged) {
  // A hedged round may have waited for a stall or a pause, so it can at most double the estimate.
  if (is_hedged) latency = std::min(latency, 2 * peak_latency_);
  peak_latency_ = std::max({kMinTolerance, latency, peak_latency_ - peak_latency_ / 32});
  lag_tolerance_ = std::max(kMinTolerance, lag_tolerance_ - lag_tolerance_ / 256);
  for (Device& device : devices_) device.slowdown += (1 - device.slowdown) * kSlowdownDecay;
}

}  // namespace codedlm::coordinator
