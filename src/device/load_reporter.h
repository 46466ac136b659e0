#pragma once

#include <array>
#include <cstdint>
#include <optional>

#include "device/speed_meter.h"
#include "protocol/device.pb.h"
#include "protocol/frames.h"

namespace codedlm::device {

// Measures this device's speed for its replies, from which the owners divide the next tiles.
class LoadReporter {
 public:
  // As in RoundReply.
  struct Report {
    float recent_cost = 0;
    float backlog = 0;
  };

  // `role_cost` is the factor by which the owner expects the step to exceed one of a plain shard.
  void RecordStep(const coding::ShareMultiplier::Step& step, Duration time, bool is_parity,
                  double role_cost) {
    (is_parity ? parity_speed_ : plain_speed_).RecordStep(step, time);
    recent_speed_.RecordStep(step, time, role_cost);
  }
  double GetPlainCost() const { return plain_speed_.GetCost(); }
  double GetParityCost() const { return parity_speed_.GetCost(); }

  // Returns the report for a round that starts now. `merged_lane` is 0 or valid. The owners of a
  // merged round all get the report of the first one, so that their next plans are equal.
  Report SampleReport(uint32_t merged_lane, uint32_t matrix_index, double backlog) {
    const Report report{static_cast<float>(recent_speed_.GetCost()), static_cast<float>(backlog)};
    if (merged_lane == 0) return report;
    Sample& sample = samples_[merged_lane - 1][matrix_index % kSampleCount];
    if (sample.matrix_index != matrix_index) sample = {matrix_index, report};
    return sample.report;
  }

 private:
  // The owners of a merged lane are fewer than this many rounds apart.
  static constexpr size_t kSampleCount = 4;

  struct Sample {
    std::optional<uint32_t> matrix_index;
    Report report;
  };

  SpeedMeter plain_speed_{std::chrono::milliseconds(30)};
  SpeedMeter parity_speed_{std::chrono::milliseconds(30)};
  // About one layer of one lane, which predicts the next round best; see journal/load-reports.md.
  SpeedMeter recent_speed_{std::chrono::milliseconds(6)};
  std::array<std::array<Sample, kSampleCount>, protocol::kMergedLaneCount> samples_{};
};

}  // namespace codedlm::device
