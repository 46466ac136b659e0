#pragma once

#include <array>
#include <functional>
#include <utility>
#include <vector>

#include "base/check_gate.h"
#include "testing/faulty_device/transport_decorator.h"
#include "testing/simulator/promise_checker.h"

namespace codedlm::testing {

// Replaces the SelfChecker of one process. A check takes no time, but starts after a random delay.
class SimulatedSelfCheck {
 public:
  // Checks and `on_failure` run on `loop`.
  SimulatedSelfCheck(Scheduler& scheduler, EventLoop& loop, std::function<void()> on_failure);

  CheckGate MakeGate(EventLoop& task_loop, bool is_urgent = false);
  // Makes the next check fail.
  void DamageCode();
  bool IsDamaged() const { return is_damaged_; }
  // Whether a gate is running a task, or has posted one that has not run yet.
  bool HasReleasedTask() const { return released_task_count_ > 0; }

 private:
  void RequestCheck(bool is_urgent);
  void RunCheck();

  Scheduler& scheduler_;
  EventLoop& loop_;
  std::function<void()> on_failure_;
  std::vector<std::pair<EventLoop*, EventLoop::Task>> waiting_tasks_;
  size_t released_task_count_ = 0;
  std::array<bool, 2> is_check_requested_{};  // By is_urgent.
  bool has_failed_ = false;
  bool is_damaged_ = false;
};

// Reports cache data that a damaged process sends without a check from before the damage.
class CacheDataTap final : public TransportDecorator {
 public:
  CacheDataTap(Transport& inner, const SimulatedSelfCheck& self_check, PromiseChecker& checker)
      : TransportDecorator(inner), self_check_(self_check), checker_(checker) {}

  void SendFrame(uint32_t peer_index, Frame frame) override;

 private:
  const SimulatedSelfCheck& self_check_;
  PromiseChecker& checker_;
};

}  // namespace codedlm::testing
