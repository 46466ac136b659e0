#pragma once

#include <deque>
#include <functional>
#include <string>

#include "base/event_loop.h"
#include "store/etcd_client.h"
#include "store/member_exchange.h"

namespace codedlm::store {

// Reads a member's whole database at a past revision, and compares it with the checksum that a
// mirror had at that revision. Nothing else shows that a damaged page has hidden some keys. It uses
// the voter's own checksum, or its peers' if that is missing or its revision has been compacted.
class ContentCheck {
 public:
  // Receives kCorruption if the content differs. It succeeds if no checksum is usable.
  using ResultHandler = std::function<void(const Status&)>;

  ContentCheck(EventLoop& loop, EtcdClient& client, const VoterStates& voters, uint32_t own_id,
               ResultHandler on_done);

 private:
  void StartComparison();
  void ReadPage(const std::string& first_key);
  void HandlePage(const RangePage& page);

  struct Reference {
    proto::ContentDigest digest;
    bool is_own = false;
  };

  EventLoop& loop_;
  EtcdClient& client_;
  ResultHandler on_done_;
  std::deque<Reference> references_;  // The first is being compared.
  uint64_t checksum_ = 0;
  Status status_;
  CallbackGuard guard_;
};

}  // namespace codedlm::store
