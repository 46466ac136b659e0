#include "coordinator/control/scheduling/owner_speeds.h"

#include <algorithm>

namespace codedlm::coordinator {
namespace {

using Seconds = std::chrono::duration<double>;

constexpr Duration kMinSettleTime = std::chrono::seconds(1);
constexpr int kSettlePassCount = 6;
// The time constants of the estimate with measurements, and of its return to 1 without.
constexpr Seconds kAdaptationTime{1};
constexpr Seconds kDecayTime{60};
constexpr double kNoiseFactor = 1.25;

}  // namespace

bool OwnerSpeeds::Owner::IsSettled() const {
  return steady_time >= std::max(kMinSettleTime, kSettlePassCount * pass_time);
}

void OwnerSpeeds::AdvanceTime(std::span<const CoordinatorView> views, Duration elapsed) {
  for (uint32_t id = 0; id < owners_.size(); ++id) {
    const GeneratorStatus& status = views[id].report.generator;
    Owner& owner = owners_[id];
    owner.pass_time = status.decode_pass_time;
    const bool is_steady = views[id].IsReady() &&
                           std::ranges::none_of(status.prefilling_jobs, &JobProgress::has_turn) &&
                           owner.pass_time > Duration::zero() && owner.row_count > 0 &&
                           owner.row_count == status.running_job_count;
    owner.steady_time = is_steady ? owner.steady_time + elapsed : Duration::zero();
    owner.row_count = status.running_job_count;
    if (!views[id].IsAlive()) owner.pass_time_ratio = 1;
  }
  for (Owner& owner : owners_) {
    double lower_bound = 1;
    double upper_bound = 1;
    Seconds time_constant = kDecayTime;
    for (const Owner& other : owners_) {
      if (&other == &owner || !owner.IsSettled() || !other.IsSettled()) continue;
      const double time_ratio = Seconds(owner.pass_time) / other.pass_time;
      const double row_ratio = static_cast<double>(owner.row_count) / other.row_count;
      lower_bound = std::max(lower_bound, time_ratio / std::max(1.0, row_ratio));
      upper_bound = std::max(upper_bound, time_ratio / std::min(1.0, row_ratio));
      time_constant = kAdaptationTime;
    }
    const double target = std::clamp(owner.pass_time_ratio, lower_bound, upper_bound);
    owner.pass_time_ratio +=
        (target - owner.pass_time_ratio) * std::min(1.0, elapsed / time_constant);
  }
}

double OwnerSpeeds::GetPassTimeRatio(uint32_t id) const {
  return std::max(1.0, owners_[id].pass_time_ratio / kNoiseFactor);
}

}  // namespace codedlm::coordinator
