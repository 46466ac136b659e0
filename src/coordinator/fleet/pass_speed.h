#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "base/event_loop.h"
#include "coordinator/generator/generator.h"

namespace codedlm::coordinator {

// The work of one or more engines. Those of a station share its devices, so their sum sets the
// speed of every answer there.
struct EngineLoad {
  void AddEngine(const GeneratorStatus& status);

  uint32_t job_count = 0;
  // Left for the jobs that have their turn. The others may wait for the same prefix.
  uint32_t prefill_token_count = 0;
  bool is_only_decoding = true;  // No engine is paused or has a prompt to compute.
  Duration pass_time{};          // The longest.
};

// The time that a station has taken for a pass of `job_count` answers. Zeros if it is unknown.
struct PassSample {
  bool IsKnown() const { return pass_time > Duration::zero() && job_count > 0; }

  Duration pass_time{};
  uint32_t job_count = 0;
};

// Remembers the station's last pass time under a steady load, so that an idle station has one too.
class PassMeter {
 public:
  void RecordLoad(const EngineLoad& load, TimePoint time);
  // Records `duration` for which the station was idle beside a busy peer. A minute of that discards
  // the sample, because a station that gets no job for its slowness cannot correct it.
  void RecordAvoidance(Duration duration);
  PassSample GetSample(TimePoint time) const;

 private:
  uint32_t steady_job_count_ = 0;  // 0 while the station computes prompts or is paused.
  TimePoint steady_start_time_;
  PassSample sample_;
  TimePoint sample_time_;
  Duration avoided_time_{};  // Since `sample_time_`.
};

// Returns for each sample by which factor, at least 1, its station is slower than the fastest one.
// A pass with twice the jobs takes between once and twice the time, so only a difference that the
// loads cannot explain counts. An unknown sample gets the median.
std::vector<double> ComputeSlowness(std::span<const PassSample> samples);

}  // namespace codedlm::coordinator
