#include "coordinator/engine/lane_merger.h"

#include <algorithm>

#include "coordinator/rounds/tick.h"

namespace codedlm::coordinator {
namespace {

using std::chrono::microseconds;

// journal/merged-lanes.md has the measurements behind these values.

// An owner waits for this fraction of the time in the long run, and for a little more than half of
// a pass at once, so that of two owners at least one waits for the other.
constexpr double kWaitFraction = 0.1;
constexpr double kMaxWaitPassFraction = 0.55;
// A peer may be this fraction of a pass later than it has predicted.
constexpr double kLatenessPassFraction = 0.08;
static_assert(kLatenessPassFraction < kWaitFraction);
constexpr double kMaxPassTimeRatio = 1.5;
// The devices close the distance to a peer that has started this long ago.
constexpr Duration kStartWindow = std::chrono::milliseconds(10);
constexpr Duration kNoticeLifetime = 3 * kTickPeriod;

Duration ScaleDuration(Duration duration, double factor) {
  return std::chrono::duration_cast<Duration>(duration * factor);
}

}  // namespace

LaneMerger::LaneMerger(EventLoop& loop, CoordinatorLinks& peers, const DeviceTimings& timings,
                       uint32_t device_count, std::function<void()> on_wake)
    : loop_(loop),
      links_(peers),
      timings_(timings),
      device_count_(device_count),
      on_wake_(std::move(on_wake)),
      peers_(peers.GetCoordinatorCount()),
      budget_(kWaitFraction) {
  links_.AddObserver(*this);
}

std::optional<MergePlan> LaneMerger::TryStartPass(uint32_t row_count, bool is_beside_prompts,
                                                  TimePoint earliest_start_time) {
  const TimePoint now = loop_.GetTime();
  const bool was_waiting = std::exchange(state_, State::kWaiting) == State::kWaiting;
  if (!was_waiting) {
    state_time_ = now;
    is_wait_paced_ = false;
    wait_deadline_ = now + budget_.GetBalance(now, ScaleDuration(pass_time_, kMaxWaitPassFraction));
    // All members must plan from the same figures, so these do not change during the wait.
    notice_.set_row_count(row_count);
    notice_.set_is_beside_prompts(is_beside_prompts);
    notice_.clear_device_costs();
    notice_.clear_cost_corrections();
    for (uint32_t slot = 0; slot < device_count_; ++slot) {
      notice_.add_device_costs(static_cast<float>(timings_.GetRelativeCost(slot)));
      notice_.add_cost_corrections(static_cast<float>(timings_.GetCostCorrection(slot)));
    }
    notice_.set_parity_cost(static_cast<float>(timings_.GetParityCost()));
  }
  if (HasPeerJustStarted()) earliest_start_time = {};
  is_wait_paced_ |= now < earliest_start_time;
  if (const TimePoint end_time = std::max(FindWaitEnd(), earliest_start_time); now < end_time) {
    if (!was_waiting || now - notice_time_ >= kTickPeriod / 2) SendNotice(Duration::zero(), true);
    if (std::exchange(timer_time_, end_time) != end_time)
      loop_.ScheduleTask(end_time - now, guard_.WrapCallback([this] { on_wake_(); }));
    return std::nullopt;
  }
  if (!is_wait_paced_) budget_.RecordWait(now, now - state_time_);
  state_time_ = now;
  state_ = State::kRunning;
  for (Peer& peer : peers_) peer.was_in_last_pass = IsAtStart(peer);
  SendNotice(std::max<Duration>(pass_time_, microseconds(1)), true);
  return MakePlan();
}

void LaneMerger::ReportProgress(double progress) {
  const Duration elapsed = loop_.GetTime() - state_time_;
  if (state_ != State::kRunning || elapsed < kStartWindow) return;
  // The last pass predicts better than the first few rounds do.
  const Duration total_time = pass_time_ == Duration::zero()
                                  ? ScaleDuration(elapsed, 1 / std::max(progress, 0.01))
                                  : elapsed + ScaleDuration(pass_time_, 1 - progress);
  SendNotice(std::max<Duration>(ScaleDuration(total_time, 1 - progress), microseconds(1)), false);
}

void LaneMerger::Withdraw() {
  if (state_ == State::kWithdrawn) return;
  state_ = State::kWithdrawn;
  notice_.Clear();
  SendNotice(Duration::zero(), false);
}

void LaneMerger::OnCoordinatorMessage(uint32_t peer, const proto::CacheExchangeMessage& message,
                                      const SharedBytes& /*payload*/) {
  if (!message.has_pass_notice()) return;
  peers_[peer].notice = message.pass_notice();
  peers_[peer].notice_time = loop_.GetTime();
  if (state_ == State::kWaiting) on_wake_();
}

void LaneMerger::OnCoordinatorDisconnected(uint32_t peer) {
  peers_[peer] = {};
  if (state_ == State::kWaiting) on_wake_();
}

bool LaneMerger::IsRunning(const Peer& peer) const {
  return peer.notice.row_count() > 0 && loop_.GetTime() - peer.notice_time < kNoticeLifetime &&
         !IsAtStart(peer);
}

bool LaneMerger::HasSimilarPassTime(const Peer& peer) const {
  const Duration pass_time = microseconds(peer.notice.pass_microseconds());
  return pass_time <= ScaleDuration(pass_time_, kMaxPassTimeRatio) &&
         pass_time_ <= ScaleDuration(pass_time, kMaxPassTimeRatio);
}

bool LaneMerger::IsAtStart(const Peer& peer) const {
  return peer.notice.is_at_start() &&
         loop_.GetTime() - peer.notice_time <
             (peer.notice.remaining_microseconds() == 0 ? kNoticeLifetime : kStartWindow);
}

bool LaneMerger::HasPeerJustStarted() const {
  return std::ranges::any_of(peers_, [this](const Peer& peer) {
    return IsAtStart(peer) && peer.notice.remaining_microseconds() > 0;
  });
}

TimePoint LaneMerger::FindWaitEnd() const {
  const Duration lateness = ScaleDuration(pass_time_, kLatenessPassFraction);
  TimePoint end_time;
  for (const Peer& peer : peers_) {
    const TimePoint ready_time =
        peer.notice_time + microseconds(peer.notice.remaining_microseconds());
    if (!IsRunning(peer)) continue;
    // The devices have kept this peer in step, whatever it has predicted from an earlier pass. This
    // wait is within kWaitFraction by itself, so the debt of the wait that formed the merge is
    // ignored.
    if (peer.was_in_last_pass) end_time = std::max(end_time, state_time_ + lateness);
    if (HasSimilarPassTime(peer) && ready_time <= wait_deadline_)
      end_time = std::max(end_time, std::min(ready_time + lateness, wait_deadline_));
  }
  return end_time;
}

MergePlan LaneMerger::MakePlan() const {
  MergePlan plan{.rotation = links_.GetOwnId()};
  for (uint32_t id = 0; id < peers_.size(); ++id) {
    const bool is_own = id == links_.GetOwnId();
    const proto::PassNotice& notice = is_own ? notice_ : peers_[id].notice;
    if (!is_own && !IsAtStart(peers_[id])) continue;
    if (notice.device_costs_size() != static_cast<int>(device_count_)) continue;
    ++plan.owner_count;
    plan.parity_cost = std::max<double>(plan.parity_cost, notice.parity_cost());
    plan.row_count += notice.row_count();
    plan.is_beside_prompts |= notice.is_beside_prompts();
    for (int slot = 0; slot < notice.device_costs_size(); ++slot) {
      plan.device_costs[slot] += notice.device_costs(slot);
      plan.cost_corrections[slot] +=
          slot < notice.cost_corrections_size() ? notice.cost_corrections(slot) : 1;
    }
  }
  for (double& correction : plan.cost_corrections) correction /= plan.owner_count;
  for (double& cost : plan.device_costs) cost /= plan.owner_count;
  return plan;
}

void LaneMerger::SendNotice(Duration remaining_time, bool is_at_start) {
  notice_.set_pass_microseconds(pass_time_ / microseconds(1));
  notice_.set_remaining_microseconds(remaining_time / microseconds(1));
  notice_.set_is_at_start(is_at_start);
  notice_time_ = loop_.GetTime();
  proto::CacheExchangeMessage message;
  *message.mutable_pass_notice() = notice_;
  for (uint32_t peer = 0; peer < peers_.size(); ++peer) {
    if (links_.CanSend(peer)) links_.SendMessage(peer, message);
  }
}

}  // namespace codedlm::coordinator
