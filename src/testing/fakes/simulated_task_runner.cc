#include "testing/fakes/simulated_task_runner.h"

#include <algorithm>
#include <vector>

namespace codedlm::testing {

void SimulatedTaskRunner::SubmitTask(ComputeTask task) {
  entries_.push_back({++last_id_, std::move(task)});
  loop_.ScheduleTask(scheduler_.DrawDuration(delay_),
                     guard_.WrapCallback([this, id = last_id_] { CompleteTask(id); }));
}

void SimulatedTaskRunner::CancelTasks(uint32_t lane) {
  entries_.remove_if([&](const Entry& entry) { return entry.task.lane == lane; });
}

void SimulatedTaskRunner::CompleteTask(uint64_t id) {
  const auto due = std::ranges::find(entries_, id, &Entry::id);
  if (due == entries_.end()) return;
  std::vector<const ComputeTask*> tasks;
  for (Entry& entry : entries_) {
    if (entry.id != id && pool_.GetThreadCount() == 1) continue;
    if (!std::exchange(entry.has_run, true)) tasks.push_back(&entry.task);
  }
  pool_.ParallelFor(tasks.size(),
                    [&](size_t index, size_t thread_index) { tasks[index]->work(thread_index); });
  const ComputeTask task = std::move(due->task);
  entries_.erase(due);
  task.on_done();
}

}  // namespace codedlm::testing
