#pragma once

#include <cstdint>
#include <deque>
#include <functional>
#include <list>
#include <map>
#include <memory>
#include <span>
#include <vector>

#include "base/digest.h"
#include "coordinator/cache/block_encoding.h"
#include "coordinator/cache/block_namer.h"
#include "coordinator/cache/memory_plan.h"
#include "coordinator/cache/provenance.h"
#include "coordinator/cache/self_check_options.h"
#include "coordinator/cache/share_writer.h"
#include "coordinator/cache/step_runner.h"
#include "coordinator/rounds/device_pool.h"
#include "model/kv_block.h"

namespace codedlm::coordinator {

// What BlockArchive and DeviceDisks know about a block.
struct BlockDiskState {
  bool is_newly_used = false;  // A session has pinned or released it since their last tick.
  bool is_reused = false;      // A session has taken it from the cache.
  bool is_saved = false;       // This coordinator has its metadata file.
  uint64_t save_end_tick = 0;
  coding::SlotMask saved_slots = 0;     // Devices that were asked to save their share.
  coding::SlotMask answered_slots = 0;  // Devices that have answered a request to load it.
  // Devices that store it, but count as lacking it until another has loaded it. See
  // BlockCache::DeferFailure.
  coding::SlotMask deferred_slots = 0;
  uint32_t deferral_count = 0;
};

// A full block. Its content is a function of its name.
struct CacheBlock {
  // The devices in `slots` count as lacking the block until its shares are written again.
  void RecordFailedSlots(coding::SlotMask slots) {
    stored_slots &= ~slots;
    disk.deferred_slots &= ~slots;
    failed_slots |= slots;
  }

  Digest name{};
  Digest storage_name{};  // On the devices.
  uint32_t index = 0;     // Its first position divided by kBlockPositions.
  // See BlockMetadataLayout. Only that of a resident or retired block can be trimmed.
  SharedBytes metadata;
  SharedBytes values;  // All layers in the sealed form, or null if the block is not resident.
  uint64_t sketch_expiry_tick = 0;  // The metadata is not trimmed before this tick.
  Provenance provenance;
  // The metadata failed its check, or the provenance is revoked. The cache no longer lists the
  // block, which is lost.
  bool is_retired = false;

  coding::SlotMask stored_slots = 0;   // Devices that report a share on their current connection.
  uint64_t retain_tick = 0;            // When the devices were asked about it.
  coding::SlotMask written_slots = 0;  // Devices that were sent a share and have not reported it.
  uint64_t write_tick = 0;
  uint64_t acknowledgement_tick = 0;  // When the last of those writes was reported.
  uint32_t rewrite_count = 0;         // Writes that were repeated; each doubles the timeout.
  // Devices that failed a round over the block. Their reports count again after a write.
  coding::SlotMask failed_slots = 0;

  uint32_t session_pin_count = 0;
  uint32_t standby_pin_count = 0;
  uint32_t session_rank = 0;         // See RankSequences.
  bool is_pinned_on_devices = true;  // As last sent to them; retain_blocks pins a block.
  // Higher for a block that a session released later. It is 0 for a copy of a block that a peer
  // used last: the peer keeps that on the devices, so the copy is evicted first.
  uint64_t release_order = 0;
  BlockDiskState disk;
};

class BlockCache;

// Keeps a block's metadata from being evicted. A session's pin also keeps its shares on the
// devices.
class BlockPin {
 public:
  // kPrivate is for a block that the cache does not list.
  enum class Kind { kSession, kStandby, kPrivate };

  BlockPin(BlockCache& cache, CacheBlock& block, Kind kind);
  BlockPin(BlockPin&& other) noexcept;
  BlockPin& operator=(BlockPin&& other) noexcept;
  ~BlockPin();

  CacheBlock& operator*() const { return *block_; }
  CacheBlock* operator->() const { return block_; }

 private:
  uint32_t& GetPinCount() const;

  BlockCache* cache_;
  CacheBlock* block_;
  Kind kind_;
};

// The blocks that one coordinator knows: which are resident, which devices store their shares,
// and which to evict. A reference to an unpinned block is valid until the loop's task returns or
// EvictBlocks runs.
class BlockCache final : private DeviceObserver {
 public:
  // `tasks` and `damage` outlive this object.
  BlockCache(DevicePool& devices, TaskRunner& tasks, const model::Model& model,
             const coding::StationSecret& secret, const MemoryPlan& plan,
             std::vector<std::vector<TokenId>> shared_prefixes, DamageCounter& damage,
             uint32_t coordinator_id, SelfCheckOptions self_check);

  CacheBlock* FindBlock(const Digest& name);
  CacheBlock* FindByStorageName(const Digest& storage_name);
  // Returns the known block, or adds a non-resident one. `metadata` has its sketch, and has passed
  // its check.
  CacheBlock& AddBlock(const Digest& name, uint32_t index, SharedBytes metadata,
                       Provenance provenance);
  // Returns whether a known block called `name`, if there is one, agrees with `seal`. If not, one
  // of them was computed wrongly, and the known one is retired.
  bool AgreesWithKnownBlock(const Digest& name, const BlockSeal& seal);
  // Adds a computed block as resident, and sends each device its share.
  CacheBlock& AddSealedBlock(const Digest& name, uint32_t index, Bytes values, BlockSeal seal,
                             Provenance provenance);
  void MakeResident(CacheBlock& block, SharedBytes values);
  // Makes the block called `name` resident if `values` match its metadata. Returns the block, or
  // null if it is unknown.
  CacheBlock* AdoptValues(const Digest& name, SharedBytes values);
  void MarkAsRecentlyUsed(CacheBlock& block) { block.release_order = ++release_count_; }

  // Returns whether the block's metadata has its sketch, which a peer needs. If not, the sketch is
  // derived again in the background. Either way, it is then kept for some seconds.
  bool RequireSketch(CacheBlock& block);

  // Returns whether the block's metadata is intact, and retires the block if not.
  bool VerifyMetadata(CacheBlock& block);
  // As VerifyMetadata, and also checks the resident copy. It evicts a damaged one, or retires its
  // block if that has no sketch.
  bool VerifyBlock(CacheBlock& block);

  // Adds this coordinator to `provenance`.
  void RecordOwnComputation(Provenance& provenance) const {
    provenance.AddProducer(coordinator_id_, GetFailureCounts());
  }
  bool IsRevoked(const Provenance& provenance) const {
    return provenance.IsRevoked(GetFailureCounts());
  }
  // Returns false while all that this coordinator computes would be revoked: before it has read the
  // audit ledger, in quarantine, and after its replacement.
  bool HasOwnEpoch() const {
    return GetFailureCounts().GetEpoch(coordinator_id_) != FailureCounts::kNoEpoch;
  }
  const FailureCounts& GetFailureCounts() const { return *self_check_.failures; }

  // Queues those of `shares`, which are by slot, whose devices are among `slots` and can take them
  // now, once the gate has released them. Returns the slots that get one.
  coding::SlotMask WriteShares(CacheBlock& block, std::vector<Bytes> shares,
                               coding::SlotMask slots);
  // Returns the ready devices that are known to lack the block, with no write or load in progress.
  coding::SlotMask GetMissingSlots(const CacheBlock& block) const;
  // Returns the devices that lack the block in memory, and may still load it from their disks.
  coding::SlotMask GetLoadableSlots(const CacheBlock& block) const {
    return disk_slots_ & devices_.GetUsableSlots() &
           ~(block.stored_slots | block.disk.deferred_slots | block.written_slots |
             block.failed_slots | block.disk.answered_slots);
  }
  void SetDiskSlots(coding::SlotMask slots) { disk_slots_ = slots; }
  // `handler` gets the name of each block that is retired.
  void SetRetirementHandler(std::function<void(const Digest&)> handler) {
    on_retired_ = std::move(handler);
  }
  // Returns whether a quorum of usable devices stores the block.
  bool IsStored(const CacheBlock& block) const { return devices_.HasQuorum(block.stored_slots); }
  // One liar among the first k + f devices to load `blocks` fails a round for all of them. Returns
  // true if devices outside its `candidate_slots` have loaded the blocks or may still do so.
  // `failed_slots` must then not be recorded, and the blocks become readable with the next device.
  bool DeferFailure(std::span<CacheBlock* const> blocks, coding::SlotMask candidate_slots,
                    coding::SlotMask failed_slots);
  // Returns whether the block can only be recomputed, and waiting for devices is pointless.
  bool IsLost(const CacheBlock& block) const;

  // `block_limit` bounds the blocks without a standby pin; `open_block_count` lowers the budget.
  void SetLimits(uint32_t block_limit, uint32_t open_block_count);
  // Also purges the blocks whose provenance is revoked, here and on the devices.
  void EvictBlocks();
  // Returns the resident budget without its configured limit.
  uint64_t GetSpareBytes() const { return plan_.GetSpareBytes(metadata_bytes_, open_block_count_); }
  // Return the room for further resident blocks of sessions.
  uint64_t GetFreeResidentBytes() const;
  size_t CountFreeResidentBlocks() const {
    return GetFreeResidentBytes() / plan_.block.value_bytes;
  }
  // Returns whether sealing must wait until the devices have stored earlier blocks.
  bool IsWriteBackFull() const;
  uint64_t GetResidentBytes() const { return resident_bytes_; }
  uint64_t GetMetadataBytes() const { return metadata_bytes_; }

  // Of open blocks.
  const model::KvLayout& GetLayout() const { return layout_; }
  const model::KvLayout& GetSealedLayout(uint32_t block_index) const {
    return GetMetadataLayout(block_index).GetKvLayout();
  }
  StepRunner& GetStepRunner() { return steps_; }
  const BlockNamer& GetNamer() const { return namer_; }
  const BlockSealer& GetSealer() const { return sealer_; }
  ShareWriter& GetShareWriter() { return writer_; }
  const coding::CacheCodec& GetCodec() const { return sealer_.GetCodec(); }
  const BlockMetadataLayout& GetMetadataLayout(uint32_t block_index) const {
    return sealer_.GetMetadataLayout(block_index);
  }
  DamageCounter& GetDamageCounter() const { return damage_; }
  const std::map<Digest, CacheBlock>& GetBlocks() const { return blocks_; }
  // The caller must neither add nor remove an entry.
  std::map<Digest, CacheBlock>& GetBlocks() { return blocks_; }

 private:
  friend class BlockPin;

  void OnDeviceConnected(uint32_t slot) override;
  void OnDeviceDisconnected(uint32_t slot) override;
  void OnDeviceMessage(uint32_t slot, const proto::DeviceMessage& message,
                       const SharedBytes& payload) override;

  // Tells the devices which of `changed_pin_names_` sessions use now.
  void SendPinChanges();
  void SendPinState(coding::SlotMask slots, std::span<const CacheBlock* const> blocks,
                    bool is_pinned);

  static bool IsEvictedEarlier(const CacheBlock* left, const CacheBlock* right);
  uint64_t GetResidentBudget() const;
  bool IsEvictable(const CacheBlock& block) const;
  void EvictValues();
  void EvictBlockValues(CacheBlock& block);
  // `blocks` are in the order of their eviction.
  void TrimSketches(std::span<CacheBlock* const> blocks);
  void SetMetadata(CacheBlock& block, SharedBytes metadata);
  void RestoreNextSketch();
  void EndSketchRestoration(SketchComputation& computation);
  // Returns the block's node, which keeps its address valid.
  std::map<Digest, CacheBlock>::node_type RemoveBlock(CacheBlock& block);
  void RetireBlock(CacheBlock& block);
  void RetireDamagedBlock(CacheBlock& block, std::string_view cause);
  void PurgeRevokedBlocks();
  void QueueShares(const Digest& storage_name, std::vector<Bytes>& shares, coding::SlotMask slots);

  DevicePool& devices_;
  MemoryPlan plan_;
  model::KvLayout layout_;
  DamageCounter& damage_;
  uint32_t coordinator_id_;
  SelfCheckOptions self_check_;
  Provenance purged_provenance_;  // Has every coordinator as a producer, as of the last purge.
  BlockNamer namer_;
  BlockSealer sealer_;
  ShareWriter writer_{devices_};
  std::map<Digest, CacheBlock> blocks_;
  std::map<Digest, CacheBlock*> resident_;
  std::map<Digest, CacheBlock*> blocks_by_storage_name_;
  std::list<std::map<Digest, CacheBlock>::node_type> retired_blocks_;  // Until they are unpinned.
  // Storage names of the blocks that were added, or got their first or lost their last session pin,
  // since SendPinChanges.
  std::vector<Digest> changed_pin_names_;
  coding::SlotMask disk_slots_ = 0;
  std::function<void(const Digest&)> on_retired_;
  uint32_t block_limit_;
  uint32_t open_block_count_ = 0;
  uint64_t release_count_ = 0;
  uint64_t resident_bytes_ = 0;
  uint64_t metadata_bytes_ = 0;
  std::deque<Digest> required_sketch_names_;  // The first one is being derived.
  StepRunner steps_;                          // Its tasks use `sealer_`.
  CallbackGuard guard_;
};

}  // namespace codedlm::coordinator
