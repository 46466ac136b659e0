#pragma once

#include <memory>

#include "coordinator/cache/self_check_options.h"
#include "coordinator/self_check/code_image.h"
#include "coordinator/self_check/self_checker.h"
#include "station/config.h"

namespace codedlm::coordinator_node {

// The self-check of one coordinator process, and the record of its failures on the disk.
class SelfCheckNode {
 public:
  explicit SelfCheckNode(const station::CoordinatorConfig& config);

  // Verifies the program, its libraries and every core. After an error nothing else may run.
  Status RunInitialChecks();

  // Runs the periodic checks until the result is destroyed, which must be after all gates. A failed
  // check calls `stop_loop`, on a thread of the checker.
  [[nodiscard]] std::shared_ptr<void> StartChecks(std::function<void()> stop_loop);
  // These two require StartChecks. Destroy their results before `loop`.
  CheckGate MakeGate(EventLoop& loop, bool is_urgent = false) {
    return checker_->MakeGate(loop, is_urgent);
  }
  coordinator::SelfCheckOptions MakeEngineOptions(EventLoop& loop) {
    return {MakeGate(loop), MakeGate(loop, /*is_urgent=*/true), failure_counts_,
            probation_end_time_};
  }
  const std::shared_ptr<FailureCounts>& GetFailureCounts() const { return failure_counts_; }

  // Computes the code checksum on the calling thread. Async-signal-safe.
  bool IsCodeIntact() const { return image_.IsIntact(); }

  // Whether a periodic check has failed.
  bool NeedsRestart() const { return needs_restart_; }
  // If so, blocks while the engine tells the other coordinators.
  void WaitForFailureAnnouncement() const;
  // Executes the program again, as read from the disk. Returns only an error.
  Status RestartProgram() const;

 private:
  void CountFailure();
  void SaveFailureRecord() const;

  const uint32_t coordinator_id_;
  const std::filesystem::path directory_;
  const coordinator::CodeImage image_ = coordinator::CodeImage::Capture();
  const std::shared_ptr<FailureCounts> failure_counts_ = std::make_shared<FailureCounts>();
  std::atomic<bool> has_failed_ = false;  // The last check, possibly of an earlier process.
  std::atomic<bool> needs_restart_ = false;
  TimePoint probation_end_time_ = TimePoint::min();
  coordinator::SelfChecker* checker_ = nullptr;
};

}  // namespace codedlm::coordinator_node
