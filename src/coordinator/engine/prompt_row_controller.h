#pragma once

#include <cstdint>
#include <map>

#include "base/event_loop.h"

namespace codedlm::coordinator {

// Chooses the rows of the bulk prompt passes that run beside an owner's answers: as many as keep
// the answers' token gap within a factor of what it is without prompts.
class PromptRowController {
 public:
  // The limit starts at `min_row_count`, and moves by `step_row_count`, which is positive.
  PromptRowController(uint32_t min_row_count, uint32_t max_row_count, uint32_t step_row_count);

  // Records the time of a pass of `answer_count` answers, during which the station computed no
  // prompt. Resets the limit.
  void RecordBaseline(uint32_t answer_count, Duration time);
  // Records one that ran beside a prompt pass of this coordinator. `prompt_row_count` counts the
  // rows of all completed prompt passes; the limit moves only when it has changed.
  void RecordConcurrentPass(uint32_t answer_count, Duration time, uint64_t prompt_row_count);
  uint32_t GetRowLimit() const { return row_limit_; }

 private:
  void UpdateRowLimit();

  uint32_t min_row_count_;
  uint32_t max_row_count_;
  uint32_t step_row_count_;
  uint32_t row_limit_;
  uint64_t prompt_row_count_ = 0;
  std::map<uint32_t, Duration> baselines_;  // Moving averages, by answer count.

  // Of the concurrent passes since the last update.
  double slowdown_sum_ = 0;
  uint32_t sample_count_ = 0;
};

}  // namespace codedlm::coordinator
