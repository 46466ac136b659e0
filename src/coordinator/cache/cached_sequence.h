#pragma once

#include <atomic>
#include <cstdint>
#include <deque>
#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "base/redundant_copies.h"
#include "coordinator/cache/block_cache.h"

namespace codedlm::coordinator {

// Returns the current tokens of a sequence, without any memory damage.
using TokenReader = std::function<std::vector<TokenId>()>;

// A block that is read from the devices, with the metadata that it had when it was not resident.
struct RemoteBlock {
  CacheBlock* block = nullptr;
  SharedBytes metadata;
};

// The sealed blocks of a sequence at one time. It keeps their buffers through evictions and
// repairs.
struct SealedContext {
  std::vector<model::KvLayerView> first_layer_views;  // By block.
  std::vector<RemoteBlock> remote_blocks;
  std::vector<SharedBytes> buffers;
};

// One session's tokens and the cache of its computed positions: sealed blocks, then open ones.
class CachedSequence {
 public:
  // Sequences share blocks only within one `scope`, and within the shared prefixes. With
  // kPrivate, the sequence keeps the blocks that it seals to itself, and must not attach any.
  CachedSequence(BlockCache& cache, const std::vector<TokenId>& tokens, std::string_view scope,
                 BlockPin::Kind pin_kind = BlockPin::Kind::kSession);
  CachedSequence(const CachedSequence&) = delete;
  CachedSequence& operator=(const CachedSequence&) = delete;
  ~CachedSequence() { TruncateBlocks(0); }

  void AppendToken(TokenId token);
  const std::vector<TokenId>& GetTokens() const { return *tokens_; }
  // The reader outlives this object.
  TokenReader GetTokenReader() const {
    return [tokens = tokens_, copies = token_copies_] { return copies->SelectMajority(*tokens); };
  }
  uint32_t GetComputedCount() const { return computed_count_; }
  uint32_t GetPendingCount() const { return tokens_->size() - computed_count_; }

  const std::vector<BlockPin>& GetBlocks() const { return blocks_; }
  // Returns the names of the blocks after the sealed ones that could come from a cache. The last
  // token is never among them, because its logits are needed.
  std::span<const Digest> GetReusableNames() const;
  // Returns whether `name` is one of GetReusableNames() and has block index `index`.
  bool NeedsBlock(const Digest& name, uint32_t index) const;
  // The first block that a disk has beyond the one at which the last lookup ended, or 0.
  uint32_t GetNextSavedIndex() const { return next_saved_index_; }
  void SetNextSavedIndex(uint32_t index) { next_saved_index_ = index; }
  // Appends the next blocks for as long as the cache has them.
  void AttachCachedBlocks();
  // Forgets every position from block `block_count` on.
  void TruncateBlocks(size_t block_count);

  // Of all computed positions, and of the prepared chunk.
  const Provenance& GetProvenance() const { return provenance_; }
  // For positions that a peer adds to the prepared chunk.
  void AddSource(const Provenance& source) { provenance_.AddSource(source); }
  // Forgets the positions whose provenance is revoked, and all later ones. Not during a pass.
  void DropRevokedPositions();

  // Returns the devices that store all non-resident blocks, or nullopt if all are resident.
  std::optional<coding::SlotMask> FindCommonSlots() const;
  // Returns whether a device may still load a non-resident block from its disk.
  bool IsLoading() const;
  // Records the devices that failed a round over some non-resident blocks as lacking all of them.
  // Otherwise each further fetch round would wait for the same devices.
  void RecordFailedSlots(coding::SlotMask slots) const;

  // Allocates the open blocks for the next `row_count` positions.
  void PrepareChunk(uint32_t row_count);
  // Writes one view for each sealed block and each open block of the prepared chunk. They are
  // for rows from `first_position` on, and attention verifies what it reads through them. They are
  // valid while the result is held.
  std::shared_ptr<const SealedContext> GetLayerViews(uint32_t layer, uint32_t first_position,
                                                     std::vector<model::KvLayerView>& views);
  // A chunk whose blocks are all resident when it is prepared reads them until it ends, even if
  // they are evicted: its rows may be in many groups, each of which would run cache rounds. Call
  // this periodically, so that other chunks see changes, and an abandoned one holds no memory.
  void RefreshContext(bool is_in_pass);
  // States that `layer` has all positions before `end`. If those are all of the prepared chunk, the
  // blocks that it completes are sealed in that layer by background tasks. VerifyChunk does
  // whatever these have not done.
  void StartSealingLayer(uint32_t layer, uint32_t end);
  // Returns whether everything that the computed chunk has read or written was intact, and is not
  // revoked. If not, the chunk's results must be discarded, and the damage is repaired, which can
  // drop positions.
  bool VerifyChunk(uint32_t row_count);
  // Marks the rows of a verified chunk as computed, and adds the blocks that they complete.
  void CommitChunk(uint32_t row_count);

  // Copy positions [begin, end) of one layer of the open blocks, with their checksums. The second
  // returns false, and changes nothing, if `bytes` has another size than the first returns.
  Bytes SerializeLayer(uint32_t layer, uint32_t begin, uint32_t end) const;
  bool DeserializeLayer(uint32_t layer, uint32_t begin, uint32_t end, ByteView bytes);
  // Ends a chunk that a peer commits. The open blocks whose metadata the cache has meanwhile become
  // resident and sealed; the others are dropped.
  void AttachRemoteSealedBlocks();
  size_t GetOpenBlockCount() const { return open_blocks_.size(); }
  const model::KvLayout& GetLayout() const { return cache_.GetLayout(); }

  // Identifies the scope and the sealed blocks that the open block follows.
  Digest GetOpenKey() const { return ComputeOpenKey(scope_key_.key, blocks_.size()); }
  // As GetOpenKey for the block that has position `end`, but the same for all users if the
  // positions before `end` are in a shared prefix.
  Digest GetTailKey(uint32_t end) const;
  // Of the initial tokens except the last one. See BlockNamer::CountSharedPrefixTokens.
  uint32_t GetSharedPrefixLength() const { return shared_prefix_length_; }
  // Returns whether both sequences continue with the same `min_count` or more positions of a shared
  // prefix's tail, and neither has an open block.
  bool NeedsSamePrefixTail(const CachedSequence& other, uint32_t min_count) const;
  uint32_t GetOpenCount() const { return computed_count_ % model::kBlockPositions; }
  // The open block exists if GetOpenCount() is positive.
  const OpenBlock& GetOpenBlock() const { return open_blocks_.front(); }
  std::span<const OpenBlock> GetOpenBlocks() const { return open_blocks_; }
  // Returns how many of the next positions `block` has; 0 unless GetOpenCount() is 0.
  size_t CountReusablePositions(const PartialBlock& block) const;
  // Takes over those positions of the intact `block`.
  void AdoptOpenBlock(PartialBlock block);

 private:
  Digest ComputeOpenKey(const Digest& scope_key, size_t block_index) const;
  // Returns whether the tokens were intact, and repairs them.
  bool VerifyTokens();
  void RepairBlocks();
  std::shared_ptr<const SealedContext> MakeSealedContext();
  // Creates the seal computations of the blocks that `row_count` more positions complete.
  void CreateSealComputations(uint32_t row_count);
  // Call before any change of the open blocks.
  void CancelSealing();
  void DropOpenBlocks();
  bool IsPrivate() const { return pin_kind_ == BlockPin::Kind::kPrivate; }
  CacheBlock& AddSealedBlock(BlockSeal seal);

  BlockCache& cache_;
  BlockPin::Kind pin_kind_;
  std::shared_ptr<std::vector<TokenId>> tokens_;
  std::shared_ptr<RedundantCopies<std::vector<TokenId>>> token_copies_;
  ScopeKey scope_key_;
  uint32_t shared_prefix_length_ = 0;
  std::vector<Digest> names_;  // Of every full block of tokens, computed or not.
  std::deque<CacheBlock> private_blocks_;
  std::vector<BlockPin> blocks_;
  std::vector<OpenBlock> open_blocks_;
  uint32_t computed_count_ = 0;
  uint32_t next_saved_index_ = 0;
  Provenance provenance_;

  // Of the prepared chunk.
  uint32_t chunk_row_count_ = 0;
  std::shared_ptr<const SealedContext> context_;
  // These two are for the first open blocks.
  std::vector<std::shared_ptr<SealComputation>> seal_computations_;
  std::vector<BlockSeal> seals_;
  std::atomic<bool> is_chunk_damaged_ = false;
  uint64_t initial_damage_count_ = 0;
};

struct RankedSequence {
  const CachedSequence* sequence = nullptr;
  uint32_t max_token_count = 0;
};

// Decides whose blocks are evicted first. Each sequence with a non-resident block costs two rounds
// in every layer, so those lose all their blocks before another loses one. The longest is next, and
// of equal ones the first in `sequences`. Blocks that several sequences use are evicted last.
void RankSequences(std::vector<RankedSequence> sequences);

}  // namespace codedlm::coordinator
