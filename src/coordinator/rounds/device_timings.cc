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
// A device that reports its speed may be this much later than the median without a correction.
constexpr double kToleratedExcess = 0.3;
constexpr double kMinReportedCost = 0.5;
constexpr double kMaxReportedCost = 16;
constexpr Duration kReportLifetime = std::chrono::seconds(1);
// A parity share is also 3 bits per value longer on the link.
constexpr double kMinParityCost = 1.15;
constexpr double kMaxParityCost = 3;

double FindMedian(std::vector<double> values) {
  const auto median = values.begin() + std::ssize(values) / 2;
  std::ranges::nth_element(values, median);
  return *median;
}

}  // namespace

LoadReports NormalizeLoadReports(LoadReports reports) {
  std::vector<double> costs;
  for (auto& [cost, backlog] : reports) {
    if (!std::isnormal(backlog) || backlog < 0) backlog = 0;
    if (!std::isnormal(cost) || cost < 0) cost = 0;
    if (cost > 0) costs.push_back(cost);
  }
  if (costs.empty()) return reports;
  const double median = FindMedian(std::move(costs));
  for (auto& [cost, backlog] : reports) {
    if (cost > 0)
      cost = static_cast<float>(std::clamp(cost / median, kMinReportedCost, kMaxReportedCost));
  }
  return reports;
}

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
  device.observed_cost = std::min(kMaxRelativeCost, 1.5 * device.observed_cost);
}

void DeviceTimings::RecordSpeed(uint32_t slot, double plain_cost, double parity_cost,
                                TimePoint now) {
  if (!std::isnormal(plain_cost) || !std::isnormal(parity_cost) || plain_cost < 0 ||
      parity_cost < 0)
    return;
  Device& device = devices_[slot];
  device.plain_cost = plain_cost;
  device.parity_cost = parity_cost;
  device.report_time = now;
}

void DeviceTimings::UpdateReportedCosts(TimePoint now) {
  std::vector<double> plain_costs;
  std::vector<double> parity_costs;
  for (Device& device : devices_) {
    device.reported_cost = 1;
    if (now > device.report_time + kReportLifetime) device.plain_cost = 0;
    if (device.plain_cost == 0) continue;
    plain_costs.push_back(device.plain_cost);
    parity_costs.push_back(device.parity_cost);
  }
  if (plain_costs.empty()) return;
  const double plain_median = FindMedian(std::move(plain_costs));
  const double parity_median = FindMedian(std::move(parity_costs));
  parity_cost_ = std::clamp(parity_median / plain_median, kMinParityCost, kMaxParityCost);
  for (Device& device : devices_) {
    if (device.plain_cost == 0) continue;
    device.reported_cost =
        std::clamp((device.plain_cost / plain_median + device.parity_cost / parity_median) / 2,
                   kMinReportedCost, kMaxReportedCost);
  }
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
                                     double planned_correction) {
  Device& device = devices_[slot];
  device.timeout_count = 0;
  device.latency += (latency - device.latency) / 16;
  const double excess = std::chrono::duration<double>(latency - median_latency) /
                        std::max(median_latency, kMinSilenceLimit / 8);
  const bool has_report = device.plain_cost > 0;
  const double cost =
      std::max(planned_correction *
                   (1 + std::clamp(excess - (has_report ? kToleratedExcess : 0), -1.0, 1.0)),
               has_report ? 1.0 : 0.0);
  device.observed_cost = std::clamp(std::lerp(device.observed_cost, cost, kCostGain),
                                    kMinRelativeCost, kMaxRelativeCost);
}

void DeviceTimings::RecordRound(Duration median_latency, bool is_hedged) {
  // A hedged round may have waited for a stall or a pause, so it can at most double the estimate.
  if (is_hedged) median_latency = std::min(median_latency, GetRoundTimeout() / 2);
  peak_latency_ = std::max(median_latency, peak_latency_ - peak_latency_ / 32);
  silence_limit_ = std::max(kMinSilenceLimit, silence_limit_ - silence_limit_ / 256);
  for (Device& device : devices_) device.observed_cost += (1 - device.observed_cost) * kCostDecay;
}

}  // namespace codedlm::coordinator
