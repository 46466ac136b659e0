#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "base/task_runner.h"
#include "coordinator/rounds/device_pool.h"
#include "coordinator/rounds/round.h"
#include "protocol/frames.h"

namespace codedlm::coordinator {

// Turns the verification of one group of a round into a task, and owns each thread's scratch
// memory.
class VerificationScheduler {
 public:
  // The tasks that check late replies belong to no lane's pass.
  static constexpr uint32_t kLateCheckLane = protocol::kMaxLaneCount;

  // Runs on the loop. `generations` are those of the devices that sent the pieces.
  using VerdictHandler =
      std::function<void(const std::shared_ptr<Round>& round, size_t group_index,
                         const GroupVerdict& verdict, const SlotGenerations& generations)>;

  VerificationScheduler(TaskRunner& tasks, const DevicePool& devices, size_t min_worker_value_count,
                        VerdictHandler on_verdict)
      : tasks_(tasks),
        devices_(devices),
        min_worker_value_count_(min_worker_value_count),
        on_verdict_(std::move(on_verdict)),
        scratch_by_thread_(tasks.GetThreadCount()) {}

  // Verifies the group with the pieces that have arrived so far.
  void StartVerification(const std::shared_ptr<Round>& round, size_t group_index);
  // Makes later tasks create their decoders again. A bit flip in a decoder's matrices makes correct
  // shares fail, so call this after each failed attempt and each accusation.
  void RenewDecoders() { ++scratch_epoch_; }

 private:
  struct ThreadScratch {
    uint64_t epoch = 0;
    std::optional<VerifierScratch> scratch;
  };

  // Runs on that thread.
  VerifierScratch& GetScratch(size_t thread_index, uint64_t epoch);

  TaskRunner& tasks_;
  const DevicePool& devices_;
  size_t min_worker_value_count_;
  VerdictHandler on_verdict_;
  std::vector<ThreadScratch> scratch_by_thread_;
  uint64_t scratch_epoch_ = 1;
};

}  // namespace codedlm::coordinator
