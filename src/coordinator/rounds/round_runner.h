#pragma once

#include <cstdint>
#include <deque>
#include <memory>
#include <optional>
#include <vector>

#include "base/event_loop.h"
#include "base/task_runner.h"
#include "coordinator/rounds/accuser.h"
#include "coordinator/rounds/cache_round_queue.h"
#include "coordinator/rounds/hold_budget.h"
#include "coordinator/rounds/round_dispatcher.h"
#include "coordinator/rounds/round_meter.h"
#include "coordinator/rounds/round_verifier.h"

namespace codedlm::coordinator {

struct RoundCounters {
  uint64_t weight_rounds = 0;
  uint64_t cache_rounds = 0;
  uint64_t hedged_rounds = 0;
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

  // Returns a lane index that nothing else uses.
  uint32_t AddLane() { return ++last_lane_; }
  // Returns the lane of the rounds that complete evidence, which belong to no pass.
  uint32_t GetEvidenceLane() {
    if (!evidence_lane_) evidence_lane_ = AddLane();
    return *evidence_lane_;
  }
  // Returns the id for AddInput.
  uint64_t StartRound(RoundSpec spec);
  // Adds the next parts of the round's input: what the devices receive, and the `values` that it
  // encodes, part after part.
  void AddInput(uint64_t round_id, uint32_t part_count, ByteView encoded_input, ByteView values);
  // Starts a cache round with its whole `input`, which may be null, once the devices have room.
  void SubmitCacheRound(RoundSpec spec, SharedBytes input);
  // Discards an incomplete input. Returns the id for adding it again from the start.
  uint64_t RestartInput(uint64_t round_id);
  // Ends the lane's rounds and tasks without a callback.
  void CancelLane(uint32_t lane);
  // Call before destroying anything that a round's callbacks use. No round ends afterwards.
  void CancelAllTasks();
  // `handler` learns when the outgoing link has room for `byte_count` bytes before the next input.
  void SetIdleLinkHandler(std::function<void(size_t byte_count)> handler) {
    on_idle_link_ = std::move(handler);
  }
  void HandleTick();

  // Returns the age in ticks of the oldest foreground round, or 0.
  uint64_t GetOldestRoundAge() const;
  Duration GetDeviceLatency(uint32_t slot) const { return timings_.GetLatency(slot); }
  const DeviceTimings& GetTimings() const { return timings_; }
  const RoundCounters& GetCounters() const { return counters_; }
  const RoundTotals& GetTotals() const { return meter_.GetTotals(); }  // As of the last tick.
  uint64_t GetWrongShareCount() const { return verifier_.GetWrongShareCount(); }

 private:
  using RoundPointer = std::shared_ptr<Round>;

  void OnDeviceDisconnected(uint32_t slot) override;
  void OnDeviceMessage(uint32_t slot, const proto::DeviceMessage& message,
                       const SharedBytes& payload) override;
  void OnAvailabilityChanged() override { ScheduleReview(); }

  RoundAttempt MakeAttempt(const std::vector<RoundGroup>& groups);
  void StartQueuedRounds();
  void StartAttempt(const RoundPointer& round);
  bool ShouldSendInput(const Round& round) const;
  void SendInput(Round& round);
  Duration EstimateBacklog(const Round& round) const;
  void StartCollecting(Round& round);
  bool AddReply(Round& round, uint32_t slot, const SharedBytes& payload);
  void RecordSlowRound(uint64_t round_id, uint32_t slot);

  void ScheduleDeadlineCheck();
  void CheckDeadlines();
  void ScheduleReview();
  void ReviewAllRounds();
  void CoverTiles(Round& round);
  void AskAllDevices(Round& round);
  bool CanReplacePendingDevices(const Round& round) const;
  uint64_t GetTimeoutTicks(const RoundAttempt& attempt) const;
  void EndExhaustedAttempt(const RoundPointer& round);
  coding::SlotMask FindCompleteSlots(const RoundAttempt& attempt) const;
  void RepeatWeightRound(const RoundPointer& round);
  void FailExhaustedCacheRound(const RoundPointer& round, bool is_timed_out);
  void FailRound(const RoundPointer& round, coding::SlotMask failed_slots);

  void HandleFaultyReplies(Round& round, const coding::ShareVerdict& verdict);
  void HandleVerdict(const RoundPointer& round, size_t group_index,
                     const coding::ShareVerdict& verdict);
  void RecordResults(Round& round);
  void AcceptRound(const RoundPointer& round);
  void TrimAcceptedRounds();

  EventLoop& loop_;
  TaskRunner& tasks_;
  DevicePool& devices_;
  RoundTuning tuning_;
  DeviceTimings timings_;
  RoundsById active_rounds_;
  CacheRoundQueue queued_rounds_{active_rounds_, devices_.GetCode().GetDataShardCount()};
  RoundMeter meter_{loop_, devices_, active_rounds_};
  RoundDispatcher dispatcher_;
  RoundVerifier verifier_;
  std::vector<HoldBudget> hold_budgets_;  // By merged lane.
  std::function<void(size_t)> on_idle_link_;
  std::deque<RoundPointer> accepted_rounds_;  // Those that still expect replies, oldest first.
  uint32_t last_lane_ = RoundVerifier::kLateCheckLane;
  std::optional<uint32_t> evidence_lane_;
  uint64_t last_round_id_ = 0;
  Duration last_weight_reply_delay_{};  // Of the last accepted weight round, if it was slow.
  bool is_deadline_check_scheduled_ = false;
  bool is_review_scheduled_ = false;
  RoundCounters counters_;
  CallbackGuard guard_;
};

}  // namespace codedlm::coordinator
