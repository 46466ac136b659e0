#include "coordinator/engine/prompt_row_controller.h"

#include <algorithm>
#include <utility>

namespace codedlm::coordinator {
namespace {

// Bounds of the mean gap over its baseline. They leave room for the p99 gap to stay within 2.
constexpr double kMinGapSlowdown = 1.45;
constexpr double kMaxGapSlowdown = 1.7;
constexpr uint32_t kMinGapSampleCount = 4;

}  // namespace

PromptRowController::PromptRowController(uint32_t min_row_count, uint32_t max_row_count,
                                         uint32_t step_row_count)
    : min_row_count_(std::min(min_row_count, max_row_count)),
      max_row_count_(max_row_count),
      step_row_count_(step_row_count),
      row_limit_(min_row_count_) {}

void PromptRowController::RecordBaseline(uint32_t answer_count, Duration time) {
  Duration& baseline = baselines_.try_emplace(answer_count, time).first->second;
  baseline += (time - baseline) / 8;
  row_limit_ = min_row_count_;
  slowdown_sum_ = 0;
  sample_count_ = 0;
}

void PromptRowController::RecordConcurrentPass(uint32_t answer_count, Duration time,
                                               uint64_t prompt_row_count) {
  // The baseline of fewer answers is lower, and so errs on the side of the answers.
  const auto next = baselines_.upper_bound(answer_count);
  if (next == baselines_.begin()) return;
  slowdown_sum_ +=
      std::chrono::duration<double>(time) / std::max(std::prev(next)->second, Duration(1));
  ++sample_count_;
  if (std::exchange(prompt_row_count_, prompt_row_count) != prompt_row_count) UpdateRowLimit();
}

void PromptRowController::UpdateRowLimit() {
  if (sample_count_ < kMinGapSampleCount) return;
  const double slowdown = std::exchange(slowdown_sum_, 0) / std::exchange(sample_count_, 0);
  if (slowdown < kMinGapSlowdown) {
    row_limit_ = std::min(row_limit_ + step_row_count_, max_row_count_);
  } else if (slowdown > kMaxGapSlowdown) {
    row_limit_ -= std::min(row_limit_ - min_row_count_, step_row_count_);
  }
}

}  // namespace codedlm::coordinator
