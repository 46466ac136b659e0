#pragma once

#include <functional>
#include <vector>

#include "coordinator/control/log/request_log.h"
#include "coordinator/remediation/remediation_planner.h"

namespace codedlm::coordinator {

// Observes the station's nodes, and commits the planner's decisions: a spare's takeover, a
// probation, or another k. Every coordinator has one. Each decision is one conditional write, so
// neither a crash nor a concurrent decision leaves a partial step.
class RemediationController {
 public:
  struct Options {
    coding::Code code;  // As configured.
    Duration board_failure_timeout{};
    Duration refusal_timeout{};
    std::function<CodeLimits()> get_code_limits;
    // Returns the k of this coordinator's engine, or 0 without one.
    std::function<uint32_t()> get_engine_data_shard_count;
    // Returns the approvals with which `spare` takes over `node`, or why it cannot now.
    std::function<Result<std::vector<AdmissionRecord>>(const SpareRecord& spare, NodeKey node)>
        plan_takeover;
  };

  // `loop` and `log` must outlive the controller.
  RemediationController(Options options, EventLoop& loop, RequestLog& log);

 private:
  void RunTick();
  // Each of these returns whether it has started a write.
  bool FinishReencoding(uint32_t engine_count);
  bool StartTakeover();
  bool StartProbation();
  bool StartReencoding();
  void ReplaceMaintenanceRecord(const MaintenanceRecord& record);
  RequestLog::StatusCallback BeginWrite();
  int64_t GetUnixSeconds() const;

  const Options options_;
  EventLoop& loop_;
  RequestLog& log_;
  RemediationView view_;
  TimePoint observation_time_;          // When the timers last advanced.
  uint32_t previous_engine_count_ = 0;  // At the last tick.
  Duration loading_wait_time_{};  // In which a re-encoding has waited only for a peer's engine.
  bool is_writing_ = false;
  CallbackGuard guard_;
  PeriodicTimer timer_;
};

}  // namespace codedlm::coordinator
