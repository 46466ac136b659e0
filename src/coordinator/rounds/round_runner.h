#pragma once

#include <cstdint>
#include <deque>
#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "base/event_loop.h"
#include "base/task_runner.h"
#include "coordinator/rounds/accuser.h"
#include "coordinator/rounds/round_dispatcher.h"
#include "coordinator/rounds/verification_scheduler.h"

namespace codedlm::coordinator {

struct RoundCounters {
  uint64_t weight_rounds = 0;
  uint64_t cache_rounds = 0;
  uint64_t hedged_rounds = 0;
  uint64_t wrong_shares = 0;
};

// Runs rounds to verified results, through the states of RoundState. It does no arithmetic: each
// group of rows that has enough replies becomes a task. A round never waits for a specific device,
// because the tiles of one that falls behind go to others. The callbacks of a RoundSpec run only
// from a task's completion or from a loop task of their own, so they can call the runner.
class RoundRunner final : private DeviceObserver {
 public:
  RoundRunner(EventLoop& loop, TaskRunner& tasks, DevicePool& devices, Accuser& accuser,
              const Digest& model_digest, RoundTuning tuning);
  ~RoundRunner() override { CancelAllTasks(); }

  // Returns the id for AddInput.
  uint64_t StartRound(RoundSpec spec);
  // Adds the input of the round's next group: what the devices receive, and the `values` that the
  // verifier gets.
  void AddInput(uint64_t round_id, ByteView encoded_input, SharedBytes values);
  // Ends the lane's rounds and tasks without a callback.
  void CancelLane(uint32_t lane);
  // Call before destroying anything that a verifier uses. No round ends afterwards.
  void CancelAllTasks();
  // `handler` learns when the outgoing link has room for `byte_count` bytes before the next input.
  void SetIdleLinkHandler(std::function<void(size_t byte_count)> handler) {
    on_idle_link_ = std::move(handler);
  }
  void HandleTick() { ReviewAllRounds(); }

  // Returns the age in ticks of the oldest foreground round, or 0.
  uint64_t GetOldestRoundAge() const;
  Duration GetDeviceLatency(uint32_t slot) const { return timings_.GetLatency(slot); }
  const RoundCounters& GetCounters() const { return counters_; }
  const Digest& GetModelDigest() const { return model_digest_; }

 private:
  using RoundPointer = std::shared_ptr<Round>;

  void OnDeviceDisconnected(uint32_t slot) override;
  void OnDeviceMessage(uint32_t slot, const proto::DeviceMessage& message,
                       const SharedBytes& payload) override;
  void OnAvailabilityChanged() override { ScheduleReview(); }

  RoundAttempt MakeAttempt(const RoundSpec& spec, uint32_t row_count);
  Duration EstimateBacklog(const Round& round) const;
  void StartCollecting(Round& round);
  void RepeatRound(const RoundPointer& round);
  bool AddReply(Round& round, uint32_t slot, const proto::RoundReply& reply,
                const SharedBytes& payload);

  void ScheduleReview();
  void ReviewAllRounds();
  void CoverTiles(Round& round);
  void AskAllDevices(Round& round);
  void EndHopelessAttempt(const RoundPointer& round);
  void SetTimer(const Round& round);
  void HandleDeadlines();
  void RecordTimings(Round& round);

  void StartVerifications(const RoundPointer& round);
  void EndVerification(const RoundPointer& round, size_t group_index, const GroupVerdict& verdict,
                       const SlotGenerations& generations);
  void AcceptRound(const RoundPointer& round);
  void TrimAcceptedRounds();

  EventLoop& loop_;
  TaskRunner& tasks_;
  DevicePool& devices_;
  Accuser& accuser_;
  Digest model_digest_;
  RoundTuning tuning_;
  DeviceTimings timings_;
  RoundDispatcher dispatcher_;
  VerificationScheduler verifications_;
  std::function<void(size_t)> on_idle_link_;
  std::map<uint64_t, RoundPointer> active_rounds_;
  std::deque<RoundPointer> accepted_rounds_;  // Those that still expect replies, oldest first.
  uint64_t last_round_id_ = 0;
  TimePoint timer_time_ = TimePoint::max();
  bool is_review_scheduled_ = false;
  RoundCounters counters_;
  CallbackGuard guard_;
};

}  // namespace codedlm::coordinator
