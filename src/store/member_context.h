#pragma once

#include <memory>
#include <vector>

#include "store/etcd_client.h"
#include "store/etcd_options.h"
#include "store/member_directory.h"
#include "store/member_exchange.h"

namespace codedlm::store {

// What the components of one voter share. Each derives from a copy, and runs on `loop_`.
struct MemberContext {
  // Runs `work(directory)` on the background thread, and passes its result to `on_done`.
  template <typename Work, typename Callback>
  void RunOnDisk(Work work, const CallbackGuard& guard, Callback on_done) const {
    auto result = std::make_shared<decltype(work(*directory_))>();
    loop_.RunInBackground([=, directory = directory_] { *result = work(*directory); },
                          guard.WrapCallback([=]() mutable { on_done(*result); }));
  }

  const EtcdOptions& options_;
  EventLoop& loop_;
  const std::vector<std::unique_ptr<EtcdClient>>& voter_clients_;  // Each calls one voter's member.
  MemberExchange& exchange_;
  std::shared_ptr<const MemberDirectory> directory_;
  uint32_t own_id_ = options_.coordinator_id;
  EtcdClient& client_ = *voter_clients_[own_id_];
  proto::MemberState& state_ = exchange_.GetOwnState();
};

}  // namespace codedlm::store
