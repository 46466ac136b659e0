#pragma once

#include <deque>
#include <functional>
#include <string>
#include <vector>

#include "store/member_context.h"

namespace codedlm::store {

// Reads a member's whole database at a past revision, and compares it with the checksum that a
// mirror had at that revision. Nothing else shows that a damaged page has hidden some keys. It uses
// the latest checksum of any voter, or an earlier one if that revision has been compacted. If all
// are compacted, it uses the peers' latest ones, once. A database that has revisions after
// the checksum's, or whose marker has format version 1, is compared with its peers' databases.
class ContentCheck : private MemberContext {
 public:
  // Receives kCorruption if the content differs. It succeeds if no checksum is usable.
  using ResultHandler = std::function<void(const Status&)>;

  ContentCheck(const MemberContext& context, ResultHandler on_done);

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
  // Also compares the databases if a voter is absent, because the mirrors' comparison needs three.
  void CheckLaterEntries(Revision checked_revision);
  void StartDatabaseComparison();
  void CompareNextDatabase(DatabaseComparison comparison);
  void ConcludeComparison(const DatabaseComparison& comparison);  // No peer has agreed.
  // Adds the entries of voter `id` from `first_key` upwards to `digest`, whose revision 0 means the
  // latest. For the own member, the only error is kNotFound.
  void ReadDigest(uint32_t id, proto::ContentDigest digest, const std::string& first_key,
                  DigestCallback on_digest);

  ResultHandler on_done_;
  Revision start_revision_ = 0;       // The database had no later one when the member started.
  bool has_retried_ = false;          // At a later revision.
  std::deque<Reference> references_;  // Those that have not been compared.
  Status status_;
  std::string dispute_;
  CallbackGuard guard_;
};

}  // namespace codedlm::store
