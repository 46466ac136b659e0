#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <memory>

#include "coordinator/cache/block_archive.h"
#include "coordinator/cache/cached_sequence.h"
#include "coordinator/cache/coordinator_links.h"

namespace codedlm::coordinator {

// What a coordinator's sessions are doing about a block that none of them has yet.
enum class BlockIntent { kNone, kLookingUp, kComputing };

// Reuses prefixes across owners. Only metadata travels between coordinators; the values are already
// on the devices. An owner also waits for a block that a peer is computing, so simultaneous
// requests compute a shared prefix once. If both are still looking it up, the block's name decides
// which computes it.
class PrefixExchange final : private CoordinatorObserver {
 public:
  using IntentSource = std::function<BlockIntent(const Digest& name, uint32_t index)>;

  // Without an `archive`, this coordinator provides only the blocks in its memory.
  PrefixExchange(BlockCache& cache, CoordinatorLinks& peers, BlockArchive* archive,
                 IntentSource get_intent);

  // Asks its own disk and the peers in turn for the blocks that `sequence` lacks, and attaches
  // them, until all peers in succession have had neither the next block nor an intent to compute
  // it. `sequence` must not be in a pass until `on_done` runs, which never happens before this
  // returns. Returns false, and starts nothing, if there is no block to ask for or no peer to ask.
  // In both cases it sets the sequence's next saved index, from which another lookup can continue.
  bool StartLookup(const std::shared_ptr<CachedSequence>& sequence, std::function<void()> on_done);
  void HandleTick(bool is_owner_prefilling);
  // Returns whether a coordinator's disk cache has become available since the last call. It may
  // have blocks that earlier lookups did not find, so the running ones ask every peer again.
  bool DetectNewDisk();

 private:
  struct Lookup {
    std::weak_ptr<CachedSequence> sequence;
    std::function<void()> on_done;
    uint32_t peer = 0;
    // How many coordinators in succession, up to `peer`, will not provide the next block.
    uint32_t miss_count = 0;
    uint64_t query_tick = 0;
    uint64_t progress_tick = 0;
    bool is_peer_pending = false;  // The peer has answered, and is asked again on the next tick.
    bool is_disk_pending = false;  // This coordinator is reading the next block.
  };

  void OnCoordinatorMessage(uint32_t peer, const proto::CacheExchangeMessage& message,
                            const SharedBytes& payload) override;
  void AnswerQuery(uint32_t peer, const proto::PrefixQuery& query);
  uint32_t FindNextSavedBlock(uint32_t recipient, std::span<const Digest> names,
                              uint32_t first_index) const;
  bool IsWritePending(const CacheBlock& block) const;
  // Returns whether `peer` must wait for a block that this coordinator lacks.
  bool ClaimBlock(uint32_t peer, const Digest& name, uint32_t index);
  void HandleReply(const proto::PrefixReply& reply);
  // Queries the first responsive peer from lookup.peer on. Returns false if the lookup is over.
  bool SendQuery(Lookup lookup);
  // Returns whether the lookup has advanced.
  bool AttachBlocks(CachedSequence& sequence, Lookup& lookup) const;
  void SkipPeer(Lookup& lookup) const;
  void ContinueLookup(const Lookup& lookup);

  BlockCache& cache_;
  CoordinatorLinks& peers_;
  BlockArchive* archive_;
  uint32_t open_disk_count_ = 0;
  IntentSource get_intent_;
  std::map<uint64_t, Lookup> lookups_;  // By the id of the last query.
  uint64_t last_query_id_ = 0;
};

}  // namespace codedlm::coordinator
