#include "store/member_admitter.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "store/etcd_process.h"
#include "store/start_policy.h"

namespace codedlm::store {
namespace {

// A busy coordinator is often silent for a moment. Two of them would displace each other's learner.
constexpr Duration kAbsentLearnerTimeout = std::chrono::seconds(10);

}  // namespace

bool MemberAdmitter::IsJoining(const proto::MemberState& state) const {
  const uint64_t token = state.join_token();
  return token != 0 && token != state_.admission().join_token();
}

std::optional<uint32_t> MemberAdmitter::FindJoiningVoter(const VoterStates& voters) const {
  for (uint32_t step = 1; step <= voters.size(); ++step) {
    const uint32_t id = (admitted_id_.value_or(own_id_) + step) % voters.size();
    if (id != own_id_ && voters[id] != nullptr && IsJoining(*voters[id])) return id;
  }
  return std::nullopt;
}

void MemberAdmitter::AdmitMembers() {
  if (!state_.is_leader()) {
    state_.clear_admission();
    has_checked_urls_ = false;
  }
  const VoterStates voters = exchange_.GetVoterStates();
  for (uint32_t id = 0; id < voters.size(); ++id) {
    if (voters[id] != nullptr) contact_times_[id] = loop_.GetTime();
  }
  if (admitted_id_ && voters[*admitted_id_] != nullptr && voters[*admitted_id_]->is_damaged() &&
      voters[*admitted_id_]->join_token() != admitted_token_) {
    admitted_id_.reset();
    on_copy_damaged_();
  }
  // A new member copies the leader's database.
  if (is_busy_ || !state_.is_leader() || !IsServing(state_)) return;
  const bool has_learner = CountVoters(voters, &proto::MemberState::is_learner) > 0;
  if (has_checked_urls_ && !has_learner && !FindJoiningVoter(voters)) return;
  is_busy_ = true;
  client_.ListMembers(guard_.WrapCallback([this](const Result<std::vector<EtcdMember>>& members) {
    is_busy_ = false;
    if (members.IsOk()) ChangeMembers(*members);
  }));
}

void MemberAdmitter::ChangeMembers(const std::vector<EtcdMember>& members) {
  const auto on_done = guard_.WrapCallback([this](const Status&) { is_busy_ = false; });
  const VoterStates voters = exchange_.GetVoterStates();
  for (const EtcdMember& member : members) {
    const std::optional<uint32_t> id = FindMemberOwner(options_, voters, members, member);
    if (!id || member.peer_url == MakePeerUrl(options_.coordinators[*id])) continue;
    is_busy_ = true;
    return client_.UpdatePeerUrl(member.id, MakePeerUrl(options_.coordinators[*id]), on_done);
  }
  has_checked_urls_ = true;
  const std::optional<uint32_t> joining_id = FindJoiningVoter(voters);
  // etcd allows one learner, so it is promoted, or removed if its coordinator is gone, first.
  const auto learner = std::ranges::find_if(members, &EtcdMember::is_learner);
  if (learner != members.end()) {
    const std::optional<uint32_t> id = FindMemberOwner(options_, voters, members, *learner);
    const proto::MemberState* state = id ? voters[*id] : nullptr;
    const bool is_abandoned =
        state != nullptr ? state->is_failing() || IsJoining(*state)
                         : !id || loop_.GetTime() - contact_times_[*id] > kAbsentLearnerTimeout;
    if (joining_id && is_abandoned) {
      is_busy_ = true;
      client_.RemoveMember(learner->id, on_done);
    } else if (state != nullptr && state->is_learner()) {
      is_busy_ = true;
      client_.PromoteLearner(learner->id, on_done);
    }
    return;
  }
  if (!joining_id) return;
  for (const EtcdMember& member : members) {
    if (FindMemberOwner(options_, voters, members, member) == joining_id)
      return RemoveVoter(voters, *joining_id, member.id);
  }
  is_busy_ = true;
  AddLearner(*joining_id, voters[*joining_id]->join_token());
}

// A removal that lacks a quorum stays in the log. It commits when the stopped member restarts, and
// then leaves the leader with a voter that is down. A write through the third member proves a
// quorum.
void MemberAdmitter::RemoveVoter(const VoterStates& voters, uint32_t coordinator_id,
                                 uint64_t member_id) {
  const uint32_t third_id = (0 + 1 + 2) - own_id_ - coordinator_id;
  if (voters[third_id] == nullptr || !IsVoting(*voters[third_id])) return;
  is_busy_ = true;
  voter_clients_[third_id]->CommitEmptyWrite(
      /*proven_marker=*/0, guard_.WrapCallback([this, coordinator_id, member_id,
                                                join_token = voters[coordinator_id]->join_token()](
                                                   const Result<StorePosition>& position) {
        const proto::MemberState* state = exchange_.GetVoterStates()[coordinator_id];
        is_busy_ = position.IsOk() && state != nullptr && state->join_token() == join_token;
        if (!is_busy_) return;
        client_.RemoveMember(member_id,
                             guard_.WrapCallback([this](const Status&) { is_busy_ = false; }));
      }));
}

void MemberAdmitter::AddLearner(uint32_t coordinator_id, uint64_t join_token) {
  auto on_added = [this, coordinator_id,
                   join_token](const Result<std::vector<EtcdMember>>& members) {
    is_busy_ = false;
    if (!members.IsOk()) return;
    spdlog::info("added coordinator {} to the store as a learner", coordinator_id);
    admitted_id_ = coordinator_id;
    admitted_token_ = join_token;
    const VoterStates voters = exchange_.GetVoterStates();
    std::string list;
    for (const EtcdMember& member : *members) {
      const std::optional<uint32_t> id = FindMemberOwner(options_, voters, *members, member);
      list += (list.empty() ? "" : ",") + (id ? MakeMemberName(*id) : member.name) + "=" +
              member.peer_url;
    }
    proto::Admission& admission = *state_.mutable_admission();
    admission.set_join_token(join_token);
    admission.set_members(list);
    exchange_.PublishState();
  };
  client_.AddLearner(MakePeerUrl(options_.coordinators[coordinator_id]),
                     guard_.WrapCallback(on_added));
}

}  // namespace codedlm::store
