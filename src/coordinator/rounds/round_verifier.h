#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "base/task_runner.h"
#include "coordinator/rounds/accuser.h"
#include "coordinator/rounds/round.h"

namespace codedlm::coordinator {

// Turns the replies to each group of a round into a task, which checks and consumes its result.
// Accuses the devices whose shares differ from an accepted result.
class RoundVerifier {
 public:
  // The tasks that check replies to accepted rounds belong to no pass.
  static constexpr uint32_t kLateCheckLane = 0;
  // Each of those tasks keeps its round in memory. Beyond these limits, a late reply is not
  // checked.
  static constexpr size_t kMaxLateCheckRoundCount = 64;
  static constexpr size_t kMaxLateCheckBytes = 24 << 20;

  // Runs on the loop. If the verdict is the group's first with is_checked, it has been consumed.
  using VerdictHandler = std::function<void(const std::shared_ptr<Round>& round, size_t group_index,
                                            const coding::ShareVerdict& verdict)>;

  RoundVerifier(const EventLoop& loop, TaskRunner& tasks, DevicePool& devices, Accuser& accuser,
                const Digest& model_digest, VerdictHandler on_verdict)
      : loop_(loop),
        tasks_(tasks),
        devices_(devices),
        accuser_(accuser),
        model_digest_(model_digest),
        on_verdict_(std::move(on_verdict)),
        collectors_(tasks.GetThreadCount()) {}

  // Verifies each group that has something new, and enough replies to get further.
  void StartVerifications(const std::shared_ptr<Round>& round);
  // Makes later tasks create their decoders again. A bit flip in a decoder's matrices makes correct
  // shares fail, so call this after each failed attempt.
  void RenewDecoders() { ++collector_epoch_; }
  uint64_t GetWrongShareCount() const { return wrong_share_count_; }

 private:
  struct ThreadCollector {
    uint64_t epoch = 0;
    std::optional<coding::ShareCollector> collector;
  };

  struct Verification;

  bool HasRoomForLateCheck(const std::shared_ptr<Round>& round) const;
  // Previews the tiles up to `end_tile`, if that is positive, and with `collects` judges the group.
  void StartVerification(const std::shared_ptr<Round>& round, size_t group_index, uint32_t end_tile,
                         bool collects);
  // Runs on any thread.
  void RunVerification(Verification& verification, size_t thread_index);
  void EndVerification(Verification& verification);
  // Runs on that thread.
  coding::ShareCollector& GetCollector(size_t thread_index, uint64_t epoch);
  void AccuseDevice(Round& round, const RoundGroup& group, const coding::WrongTile& tile,
                    uint32_t generation);

  const EventLoop& loop_;
  TaskRunner& tasks_;
  DevicePool& devices_;
  Accuser& accuser_;
  Digest model_digest_;
  VerdictHandler on_verdict_;
  std::vector<ThreadCollector> collectors_;
  std::vector<std::shared_ptr<Round>> late_checked_rounds_;  // One entry for each task.
  uint64_t collector_epoch_ = 1;
  uint64_t wrong_share_count_ = 0;
};

}  // namespace codedlm::coordinator
