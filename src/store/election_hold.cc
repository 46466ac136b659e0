#include "store/election_hold.h"

#include <algorithm>
#include <utility>

#include "store/start_policy.h"

namespace codedlm::store {
namespace {

// With the sampling period and the heartbeat interval, well below the election timeout.
constexpr Duration kMinLogStall = std::chrono::milliseconds(140);
constexpr Duration kMaxLogStall = std::chrono::seconds(2);
constexpr float kAveragedSampleCount = 600;  // 30 s.
constexpr float kMaxLeaderStallFraction = 0.15F;
constexpr float kMaxLeaderStallRatio = 4;
// etcd abandons a transfer after its election timeout.
constexpr Duration kTransferTimeout = std::chrono::milliseconds(600);
constexpr Duration kMaxForcedElectionTime = std::chrono::seconds(2);

}  // namespace

bool LogStallDetector::AddSample(const std::optional<LogPosition>& call, TimePoint time) {
  if (std::exchange(call_, call) != call) start_time_ = time;
  const Duration age = time - start_time_;
  const bool is_stalled = call && age >= kMinLogStall;
  stall_fraction_ += ((is_stalled ? 1.0F : 0.0F) - stall_fraction_) / kAveragedSampleCount;
  return is_stalled && age < kMaxLogStall;
}

bool ShouldHoldElection(const VoterStates& voters, uint32_t own_id) {
  size_t working_count = 0;
  size_t stalled_count = 0;
  bool has_working_leader = false;
  const proto::MemberState* stalled_leader = nullptr;
  float tolerated_fraction = kMaxLeaderStallFraction;
  for (const proto::MemberState* voter : voters) {
    if (voter == nullptr || !voter->is_running() || voter->is_learner()) continue;
    ++(voter->is_log_stalled() ? stalled_count : working_count);
    if (!voter->is_leader()) {
      tolerated_fraction =
          std::max(tolerated_fraction, kMaxLeaderStallRatio * voter->log_stall_fraction());
    } else if (voter->is_log_stalled()) {
      stalled_leader = voter;
    } else {
      has_working_leader = true;
    }
  }
  const proto::MemberState& own = *voters[own_id];
  if (own.is_log_stalled()) return false;  // Its timer is already stopped.
  const size_t majority_count = voters.size() / 2 + 1;
  const size_t running_count = working_count + stalled_count;
  if (own.is_leader()) return working_count < majority_count && running_count >= majority_count;
  if (stalled_leader == nullptr || has_working_leader) return false;
  return running_count <= majority_count ||
         stalled_leader->log_stall_fraction() <= tolerated_fraction;
}

bool ShouldForceElection(const VoterStates& voters, uint32_t own_id, Duration transfer_age,
                         bool is_forcing) {
  if (transfer_age < kTransferTimeout || transfer_age > kTransferTimeout + kMaxForcedElectionTime)
    return false;
  const proto::MemberState* own = voters[own_id];
  return std::ranges::all_of(voters, [&](const proto::MemberState* voter) {
    if (voter == own) return is_forcing || own->is_leader();
    // A voter that becomes silent meanwhile is probably behind the bad link.
    return voter == nullptr ? is_forcing : IsServing(*voter) && !voter->is_leader();
  });
}

}  // namespace codedlm::store
