#pragma once

#include <deque>
#include <vector>

#include "base/event_loop.h"
#include "base/json.h"
#include "coordinator/control/state/records.h"

namespace codedlm::api {

// The station's recent queue length and throughput, as one coordinator saw them.
class StatusHistory {
 public:
  static constexpr auto kSamplePeriod = std::chrono::seconds(2);
  static constexpr size_t kMaxSampleCount = 300;

  // Call once per kSamplePeriod.
  void AddSample(const coordinator::StationStatus& status);
  // Returns the body of GET /v1/status/history.
  Json FormatSamples() const;

 private:
  struct Sample {
    uint32_t queued_request_count = 0;
    uint32_t running_request_count = 0;
    uint64_t generated_token_count = 0;  // In the sample's period.
    uint64_t prefilled_token_count = 0;
  };

  std::deque<Sample> samples_;
  // By coordinator id; nullopt if it was unavailable at the last sample.
  std::vector<std::optional<coordinator::GeneratorCounters>> last_counters_;
};

}  // namespace codedlm::api
