#include "api/status_history.h"

namespace codedlm::api {
namespace {

// A counter restarts from zero with its process.
uint64_t ComputeIncrease(uint64_t previous, uint64_t current) {
  return current >= previous ? current - previous : current;
}

}  // namespace

void StatusHistory::AddSample(const coordinator::StationStatus& status) {
  Sample sample{status.queued_request_count, status.running_request_count};
  last_counters_.resize(status.coordinators.size());
  for (size_t id = 0; id < status.coordinators.size(); ++id) {
    const coordinator::CoordinatorReport& coordinator = status.coordinators[id];
    const auto previous = std::exchange(last_counters_[id], std::nullopt);
    if (coordinator.state == coordinator::CoordinatorState::kUnavailable) continue;
    const coordinator::GeneratorCounters& current =
        last_counters_[id].emplace(coordinator.generator.counters);
    if (!previous) continue;
    sample.generated_token_count +=
        ComputeIncrease(previous->generated_tokens, current.generated_tokens);
    sample.prefilled_token_count +=
        ComputeIncrease(previous->prefilled_tokens, current.prefilled_tokens);
  }
  if (samples_.size() == kMaxSampleCount) samples_.pop_front();
  samples_.push_back(sample);
}

Json StatusHistory::FormatSamples() const {
  const double period_seconds = std::chrono::duration<double>(kSamplePeriod).count();
  Json samples = Json::array();
  for (const Sample& sample : samples_) {
    samples.push_back({{"queued", sample.queued_request_count},
                       {"running", sample.running_request_count},
                       {"generated_per_second", sample.generated_token_count / period_seconds},
                       {"prefilled_per_second", sample.prefilled_token_count / period_seconds}});
  }
  return {{"period_seconds", period_seconds}, {"samples", samples}};
}

}  // namespace codedlm::api
