#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "base/event_loop.h"
#include "coordinator/generator/generator.h"

namespace codedlm::coordinator {

// The time that an engine has taken for a pass of `job_count` answers. Zeros if it is unknown.
struct PassSample {
  bool IsKnown() const { return pass_time > Duration::zero() && job_count > 0; }

  Duration pass_time{};
  uint32_t job_count = 0;
};

// Remembers the engine's last pass time under a steady load, so that an idle station has one too.
class PassMeter {
 public:
  void RecordStatus(const GeneratorStatus& status, TimePoint time);
  PassSample GetSample(TimePoint time) const;

 private:
  uint32_t steady_job_count_ = 0;  // 0 while the engine computes prompts or is paused.
  TimePoint steady_start_time_;
  PassSample sample_;
  TimePoint sample_time_;
};

// Returns for each sample by which factor, at least 1, its engine is slower than the fastest one.
// A pass with twice the jobs takes between once and twice the time, so only a difference that the
// loads cannot explain counts. An unknown sample gets the median.
std::vector<double> ComputeSlowness(std::span<const PassSample> samples);

}  // namespace codedlm::coordinator
