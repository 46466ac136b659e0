#include "coordinator/rounds/device_timings.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "base/backoff.h"

namespace codedlm::coordinator {
namespace {

constexpr int kRoundTimeoutFactor = 4;
// A device that has sent nothing since its timeout is asked again after this period.
constexpr Duration kProbePeriod = std::chrono::seconds(1);
// The second timeout in a row demotes a device for this long, and each further one twice as long.
constexpr Duration kDemotionPeriod = std::chrono::milliseconds(125);
constexpr Duration kMaxDemotionPeriod = 32 * kDemotionPeriod;

constexpr double kMinRelativeCost = 0.8;
constexpr double kMaxRelativeCost = 64;
// The fractions by which one round corrects a relative cost, and moves every one toward 1, which
// gives a device that gets no tiles another chance.
constexpr double kCostGain = 0.02;
constexpr double kCostDecay = 0.003;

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
  return kRoundTimeoutFactor * std::max(peak_latency_, silence_limit_);
}

void DeviceTimings::RecordTimeout(uint32_t slot, TimePoint now) {
  if (coding::HasSlot(GetSilentSlots(now) | GetDemotedSlots(now), slot)) return;
  Device& device = devices_[slot];
  device.timeout_time = now;
  CountTimeout(device, now);
}

void DeviceTimings::RecordMissedRound(uint32_t slot, TimePoint now) {
  if (coding::HasSlot(GetSilentSlots(now) | GetDemotedSlots(now), slot)) return;
  Device& device = devices_[slot];
  // A device whose probe period has ended without a reply is known to be stalled.
  if (device.timeout_time) return RecordTimeout(slot, now);
  device.timeout_time = now;
  device.is_timeout_counted = false;
}

void DeviceTimings::CountTimeout(Device& device, TimePoint now) {
  device.is_timeout_counted = true;
  if (++device.timeout_count < 2) return;
  device.demotion_end_time =
      now + ComputeBackoff(device.timeout_count - 2, kDemotionPeriod, kMaxDemotionPeriod);
  device.relative_cost = std::min(kMaxRelativeCost, 1.5 * device.relative_cost);
}

void DeviceTimings::RecordReply(uint32_t slot, TimePoint now) {
  Device& device = devices_[slot];
  const Duration silence = now - std::exchange(device.reply_time, now);
  const std::optional<TimePoint> timeout_time = std::exchange(device.timeout_time, {});
  if (timeout_time && !device.is_timeout_counted && now - *timeout_time >= silence_limit_)
    CountTimeout(device, now);
  // The silence was about to end, so waiting would have been cheaper. With the decay in
  // RecordRound, this happens in about one round in 60.
  if (timeout_time && silence > silence_limit_ && now - *timeout_time < silence_limit_) {
    silence_limit_ =
        std::min(silence_limit_ * 5 / 4, std::max(kMinSilenceLimit, 2 * peak_latency_));
  }
}

void DeviceTimings::RecordCompletion(uint32_t slot, Duration latency, Duration median_latency,
                                     double planned_cost) {
  Device& device = devices_[slot];
  device.timeout_count = 0;
  device.latency += (latency - device.latency) / 16;
  const double excess = std::chrono::duration<double>(latency - median_latency) /
                        std::max(median_latency, kMinSilenceLimit / 8);
  const double cost = planned_cost * (1 + std::clamp(excess, -1.0, 1.0));
  device.relative_cost = std::clamp(std::lerp(device.relative_cost, cost, kCostGain),
                                    kMinRelativeCost, kMaxRelativeCost);
}

void DeviceTimings::RecordRound(Duration median_latency, bool is_hedged) {
  // A hedged round may have waited for a stall or a pause, so it can at most double the estimate.
  if (is_hedged) median_latency = std::min(median_latency, GetRoundTimeout() / 2);
  peak_latency_ = std::max(median_latency, peak_latency_ - peak_latency_ / 32);
  silence_limit_ = std::max(kMinSilenceLimit, silence_limit_ - silence_limit_ / 256);
  for (Device& device : devices_) device.relative_cost += (1 - device.relative_cost) * kCostDecay;
}

}  // namespace codedlm::coordinator
