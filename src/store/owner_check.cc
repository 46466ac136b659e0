#include "store/owner_check.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "store/etcd_process.h"
#include "store/start_policy.h"

namespace codedlm::store {

OwnerCheck::OwnerCheck(const EtcdOptions& options, EventLoop& loop,
                       const std::vector<std::unique_ptr<EtcdClient>>& voter_clients)
    : options_(options), loop_(loop), voter_clients_(voter_clients), directory_(options.directory) {
  if (const auto owner_id = directory_.ReadOwner()) is_own_ = *owner_id == options.coordinator_id;
}

void OwnerCheck::CheckOwner(const VoterStates& voters) {
  const std::optional<uint32_t> leader_id = FindLeader(voters);
  if (IsOwnerKnown() || call_guard_ || !leader_id) return;
  // An unreadable log gives the id 0, which no member has.
  const uint64_t member_id = directory_.ReadIdentity().value_or(proto::EtcdIdentity()).member_id();
  call_guard_.emplace();
  voter_clients_[*leader_id]->ListMembers(
      call_guard_->WrapCallback([this, member_id](const Result<std::vector<EtcdMember>>& members) {
        if (members.IsOk()) HandleMembers(member_id, *members);
        call_guard_.reset();
      }));
}

void OwnerCheck::ResetOwner() {
  is_own_.reset();
  call_guard_.reset();
}

void OwnerCheck::HandleMembers(uint64_t member_id, const std::vector<EtcdMember>& members) {
  const uint32_t own_id = options_.coordinator_id;
  const auto member = std::ranges::find(members, member_id, &EtcdMember::id);
  is_own_ = member != members.end() && FindMemberOwner(options_, VoterStates(voter_clients_.size()),
                                                       members, *member) == own_id;
  if (IsForeign()) return;
  loop_.RunInBackground(
      [directory = directory_, own_id] {
        const Status status = directory.WriteOwner(own_id);
        if (!status.IsOk()) spdlog::warn("{}", status.GetMessage());
      },
      [] {});
}

}  // namespace codedlm::store
