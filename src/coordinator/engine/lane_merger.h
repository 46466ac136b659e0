#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <vector>

#include "base/event_loop.h"
#include "coordinator/cache/coordinator_links.h"
#include "coordinator/rounds/device_timings.h"
#include "coordinator/rounds/hold_budget.h"
#include "coordinator/rounds/round_spec.h"

namespace codedlm::coordinator {

// Starts this owner's passes together with those of the other owners, and gives them the same tile
// plans, so that the devices can merge their rounds. It affects speed only: no owner needs another
// one, and all waits are bounded.
class LaneMerger final : private CoordinatorObserver {
 public:
  // `on_wake` says that TryStartPass should be called again.
  LaneMerger(EventLoop& loop, CoordinatorLinks& peers, const DeviceTimings& timings,
             uint32_t device_count, std::function<void()> on_wake);

  // Returns the plan of a pass that must start now, or nullopt while a peer is worth waiting for.
  // Before `earliest_start_time`, the pass starts only together with a peer's.
  std::optional<MergePlan> TryStartPass(uint32_t row_count, bool is_beside_prompts,
                                        TimePoint earliest_start_time);
  // Call regularly during that pass, with the fraction of the model that it has reached.
  void ReportProgress(double progress);
  // Call if that pass has completed.
  void EndPass() { pass_time_ = loop_.GetTime() - state_time_; }
  // Tells the peers not to wait for this owner, which neither runs such a pass nor waits for one.
  void Withdraw();

 private:
  enum class State { kWithdrawn, kWaiting, kRunning };

  struct Peer {
    proto::PassNotice notice;
    TimePoint notice_time;
    bool was_in_last_pass = false;  // Whether it started together with this owner's last pass.
  };

  void OnCoordinatorMessage(uint32_t peer, const proto::CacheExchangeMessage& message,
                            const SharedBytes& payload) override;
  void OnCoordinatorDisconnected(uint32_t peer) override;

  // Returns whether a current notice says that the peer is past the start of a pass.
  bool IsRunning(const Peer& peer) const;
  bool HasSimilarPassTime(const Peer& peer) const;
  // Returns whether the peer waits for the others, or has only just started a pass.
  bool IsAtStart(const Peer& peer) const;
  bool HasPeerJustStarted() const;
  // Returns until when the running peers are worth waiting for.
  TimePoint FindWaitEnd() const;
  MergePlan MakePlan() const;
  void SendNotice(Duration remaining_time, bool is_at_start);

  EventLoop& loop_;
  CoordinatorLinks& links_;
  const DeviceTimings& timings_;
  uint32_t device_count_;
  std::function<void()> on_wake_;
  std::vector<Peer> peers_;
  State state_ = State::kWithdrawn;
  proto::PassNotice notice_;  // The last one sent.
  TimePoint notice_time_;
  bool is_wait_paced_ = false;  // The current wait has included one for `earliest_start_time`.
  HoldBudget budget_;
  TimePoint state_time_;  // When the wait or the pass began.
  TimePoint wait_deadline_;
  TimePoint timer_time_;
  Duration pass_time_{};  // Of the last pass.
  CallbackGuard guard_;
};

}  // namespace codedlm::coordinator
