#include "testing/simulator/simulated_self_check.h"

#include "protocol/cache_exchange.pb.h"

namespace codedlm::testing {

SimulatedSelfCheck::SimulatedSelfCheck(Scheduler& scheduler, EventLoop& loop,
                                       std::function<void()> on_failure)
    : scheduler_(scheduler), loop_(loop), on_failure_(std::move(on_failure)) {}

CheckGate SimulatedSelfCheck::MakeGate(EventLoop& task_loop, bool is_urgent) {
  return [this, &task_loop, is_urgent](EventLoop::Task task) {
    waiting_tasks_.emplace_back(&task_loop, std::move(task));
    RequestCheck(is_urgent);
  };
}

void SimulatedSelfCheck::DamageCode() {
  is_damaged_ = true;
  RequestCheck(/*is_urgent=*/false);
}

void SimulatedSelfCheck::RequestCheck(bool is_urgent) {
  if (std::exchange(is_check_requested_[is_urgent], true)) return;
  // As on a board, a check takes up to 6 ms, and one that is not urgent can wait for a pause.
  const bool has_pause = !is_urgent && scheduler_.GetRandom().DrawBelow(2) == 0;
  const std::chrono::milliseconds max_delay(has_pause ? 100 : 6);
  loop_.ScheduleTask(scheduler_.DrawDuration({{}, max_delay}), [this, is_urgent] {
    is_check_requested_[is_urgent] = false;
    RunCheck();
  });
}

void SimulatedSelfCheck::RunCheck() {
  if (is_damaged_) {
    if (!std::exchange(has_failed_, true)) on_failure_();
    return;
  }
  for (auto& [task_loop, task] : std::exchange(waiting_tasks_, {})) {
    ++released_task_count_;
    task_loop->PostTask([this, task = std::move(task)] {
      task();
      --released_task_count_;
    });
  }
}

void CacheDataTap::SendFrame(uint32_t peer_index, Frame frame) {
  proto::CacheExchangeMessage message;
  CODEDLM_CHECK(message.ParseFromString(frame.header));
  const bool is_provisional = message.has_context_layer() ||
                              (message.has_computed_layer() && !message.computed_layer().is_last());
  if (frame.payload != nullptr && !is_provisional && self_check_.IsDamaged() &&
      !self_check_.HasReleasedTask())
    checker_.ReportViolation("P1", "a coordinator with damaged code sent cache data");
  TransportDecorator::SendFrame(peer_index, std::move(frame));
}

}  // namespace codedlm::testing
