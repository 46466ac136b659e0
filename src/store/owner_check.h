#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "base/event_loop.h"
#include "store/etcd_client.h"
#include "store/etcd_options.h"
#include "store/member_directory.h"
#include "store/member_exchange.h"

namespace codedlm::store {

// Tells whether the data on this disk is this coordinator's member. etcd takes its identity from
// its data, so on a clone of another coordinator's disk it would impersonate that member. The owner
// file decides. Data without one is looked up in the leader's member list, and then gets the file.
class OwnerCheck {
 public:
  // `voter_clients[id]` calls the member of voter `id` only.
  OwnerCheck(const EtcdOptions& options, EventLoop& loop,
             const std::vector<std::unique_ptr<EtcdClient>>& voter_clients);

  // Call periodically while the disk has data.
  void CheckOwner(const VoterStates& voters);
  // Call when the data has been discarded.
  void ResetOwner();

  bool IsOwnerKnown() const { return is_own_.has_value(); }
  // Whether the data is another coordinator's member, or one that has been removed.
  bool IsForeign() const { return is_own_ == false; }

 private:
  void HandleMembers(uint64_t member_id, const std::vector<EtcdMember>& members);

  const EtcdOptions& options_;
  EventLoop& loop_;
  const std::vector<std::unique_ptr<EtcdClient>>& voter_clients_;
  MemberDirectory directory_;
  std::optional<bool> is_own_;
  std::optional<CallbackGuard> call_guard_;  // Exists during a call.
};

}  // namespace codedlm::store
