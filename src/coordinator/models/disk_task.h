#pragma once

#include <memory>
#include <optional>
#include <utility>

#include "base/task_runner.h"

namespace codedlm::coordinator {

// Runs `work` on the one worker of `disk`, and then `on_done` with its result on the loop.
template <typename Work, typename Callback>
void RunDiskTask(TaskRunner& disk, Work work, Callback on_done) {
  const auto result = std::make_shared<std::optional<decltype(work())>>();
  disk.SubmitTask({.work = [result, work = std::move(work)](size_t) { result->emplace(work()); },
                   .on_done = [result, on_done = std::move(
                                           on_done)]() mutable { on_done(std::move(**result)); }});
}

}  // namespace codedlm::coordinator
