#pragma once

#include <array>
#include <optional>
#include <utility>

#include "store/member_context.h"

namespace codedlm::store {

// The leader's side of a rejoin: it removes the coordinator's old member, adds a learner, publishes
// an admission, and promotes the learner once it has caught up. It also corrects the peer URL of a
// member whose coordinator has moved. It keeps no state that a new leader would need, and makes one
// change at a time.
class MemberAdmitter : private MemberContext {
 public:
  // `on_copy_damaged` runs if a member that this leader has admitted turns out damaged, which
  // suggests damage to the leader's data.
  MemberAdmitter(const MemberContext& context, EventLoop::Task on_copy_damaged)
      : MemberContext(context), on_copy_damaged_(std::move(on_copy_damaged)) {}

  // Call periodically.
  void AdmitMembers();

 private:
  // Whether a voter asks to join and has no admission yet.
  bool IsJoining(const proto::MemberState& state) const;
  // Returns the voter that was admitted last only if no other asks, since its copy may always fail.
  std::optional<uint32_t> FindJoiningVoter(const VoterStates& voters) const;
  void ChangeMembers(const std::vector<EtcdMember>& members);
  void RemoveVoter(const VoterStates& voters, uint32_t coordinator_id, uint64_t member_id);
  void AddLearner(uint32_t coordinator_id, uint64_t join_token);

  EventLoop::Task on_copy_damaged_;
  std::optional<uint32_t> admitted_id_;  // The latest voter that has copied this member.
  uint64_t admitted_token_ = 0;  // That voter publishes it while it still has its former data.
  std::array<TimePoint, GetVoterCount(3)> contact_times_;  // By voter id.
  bool is_busy_ = false;
  bool has_checked_urls_ = false;  // Since this member became the leader.
  CallbackGuard guard_;
};

}  // namespace codedlm::store
