#pragma once

#include <deque>
#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "base/event_loop.h"
#include "store/etcd_client.h"
#include "store/member_exchange.h"

namespace codedlm::store {

// Reads a member's whole database at a past revision, and compares it with the checksum that a
// mirror had at that revision. Nothing else shows that a damaged page has hidden some keys. It uses
// the voter's own checksum, or its peers' if that is missing or its revision has been compacted.
// If all of those are compacted too, it uses the peers' latest ones, once.
//
// A disk of a version up to 0.3.0 has no checksum, and is compared with its peers' databases.
class ContentCheck {
 public:
  // Receives kCorruption if the content differs. It succeeds if no checksum is usable.
  using ResultHandler = std::function<void(const Status&)>;
  using StateReader = std::function<VoterStates()>;

  // `voter_clients[id]` calls the member of voter `id` only.
  ContentCheck(EventLoop& loop, const std::vector<std::unique_ptr<EtcdClient>>& voter_clients,
               StateReader read_states, uint32_t own_id, ResultHandler on_done);

  // Why the check cannot finish; empty unless a peer's database differs without a majority.
  const std::string& GetDispute() const { return dispute_; }

 private:
  using DigestCallback = std::function<void(const Result<proto::ContentDigest>&)>;

  struct Reference {
    proto::ContentDigest digest;
    bool is_own = false;
  };
  struct DatabaseComparison {
    proto::ContentDigest own_digest;
    uint32_t next_peer_id = 0;
    std::vector<uint64_t> differing_checksums;
    bool is_compacted = false;
  };

  void AddPeerReferences();
  void CompareNextReference();
  // Entries after the checksum's revision are left to the comparison of the mirrors, which needs
  // three voters. With only two in contact, their databases are compared.
  void CheckLaterEntries();
  void StartDatabaseComparison();
  void CompareNextDatabase(DatabaseComparison comparison);
  // Adds the entries of voter `id` from `first_key` upwards to `digest`, whose revision 0 means the
  // latest. For the own member, the only error is kNotFound.
  void ReadDigest(uint32_t id, proto::ContentDigest digest, const std::string& first_key,
                  DigestCallback on_digest);

  EventLoop& loop_;
  const std::vector<std::unique_ptr<EtcdClient>>& voter_clients_;
  StateReader read_states_;
  uint32_t own_id_;
  ResultHandler on_done_;
  bool has_retried_ = false;          // At a later revision.
  std::deque<Reference> references_;  // Those that have not been compared.
  Status status_;
  std::string dispute_;
  CallbackGuard guard_;
};

}  // namespace codedlm::store
