#include "coordinator/fleet/pass_speed.h"

#include <algorithm>
#include <utility>

namespace codedlm::coordinator {
namespace {

// The engine's moving average has reached a new load's pass time after this many passes.
constexpr int kSettlingPassCount = 8;
// A station that was repaired while it was idle gets jobs again after this time.
constexpr Duration kMaxSampleAge = std::chrono::hours(1);
constexpr Duration kMaxAvoidedTime = std::chrono::minutes(1);
constexpr double kMinSignificantSlowness = 1.25;
constexpr double kMaxSlowness = 16;

double MeasureSlowness(const PassSample& sample, std::span<const PassSample> samples) {
  double slowness = 1;
  for (const PassSample& other : samples) {
    if (!other.IsKnown()) continue;
    const double time_ratio = std::chrono::duration<double>(sample.pass_time) / other.pass_time;
    const double load_ratio = static_cast<double>(sample.job_count) / other.job_count;
    slowness = std::max(slowness, time_ratio / std::max(1.0, load_ratio));
  }
  return slowness < kMinSignificantSlowness ? 1 : std::min(slowness, kMaxSlowness);
}

}  // namespace

void EngineLoad::AddEngine(const GeneratorStatus& status) {
  if (status.running_job_count == 0) return;
  job_count += status.running_job_count;
  for (const JobProgress& job : status.prefilling_jobs) {
    if (job.has_turn && job.total_token_count > job.computed_token_count)
      prefill_token_count += job.total_token_count - job.computed_token_count;
  }
  is_only_decoding &= status.pause_reason.empty() && status.prefilling_jobs.empty();
  pass_time = std::max<Duration>(pass_time, status.decode_pass_time);
}

void PassMeter::RecordLoad(const EngineLoad& load, TimePoint time) {
  const PassSample sample{load.pass_time, load.is_only_decoding ? load.job_count : 0};
  if (std::exchange(steady_job_count_, sample.job_count) != sample.job_count)
    steady_start_time_ = time;
  if (!sample.IsKnown() || time - steady_start_time_ < kSettlingPassCount * sample.pass_time)
    return;
  sample_ = sample;
  sample_time_ = time;
  avoided_time_ = {};
}

void PassMeter::RecordAvoidance(Duration duration) {
  avoided_time_ += duration;
  if (avoided_time_ >= kMaxAvoidedTime) sample_ = {};
}

PassSample PassMeter::GetSample(TimePoint time) const {
  return time - sample_time_ < kMaxSampleAge ? sample_ : PassSample();
}

std::vector<double> ComputeSlowness(std::span<const PassSample> samples) {
  std::vector<double> factors;
  std::vector<double> known_factors;
  for (const PassSample& sample : samples) {
    factors.push_back(sample.IsKnown() ? MeasureSlowness(sample, samples) : 0);
    if (sample.IsKnown()) known_factors.push_back(factors.back());
  }
  std::ranges::sort(known_factors);
  const double median = known_factors.empty() ? 1 : known_factors[(known_factors.size() - 1) / 2];
  std::ranges::replace(factors, 0.0, median);
  return factors;
}

}  // namespace codedlm::coordinator
