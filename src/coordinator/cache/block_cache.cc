#include "coordinator/cache/block_cache.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/backoff.h"
#include "coordinator/rounds/tick.h"
#include "protocol/frames.h"

namespace codedlm::coordinator {
namespace {

constexpr uint64_t kWriteTimeoutTicks = ConvertToTicks(std::chrono::seconds(5));
constexpr uint64_t kMaxWriteTimeoutTicks = 128 * kWriteTimeoutTicks;
constexpr uint32_t kMaxDeferralCount = 16;

bool IsPinned(const CacheBlock& block) {
  return block.session_pin_count + block.standby_pin_count > 0;
}

const CacheBlock* GetAddress(const CacheBlock& block) { return &block; }
const CacheBlock* GetAddress(const CacheBlock* block) { return block; }

// Removes the entry of `block`, if there is one, even if a bit flip has changed `key` or the map's.
template <typename Map>
typename Map::node_type ExtractEntry(Map& map, const Digest& key, const CacheBlock& block) {
  const auto is_match = [&](const auto& entry) { return GetAddress(entry.second) == &block; };
  auto entry = map.find(key);
  if (entry == map.end() || !is_match(*entry)) entry = std::ranges::find_if(map, is_match);
  return entry == map.end() ? typename Map::node_type() : map.extract(entry);
}

}  // namespace

BlockPin::BlockPin(BlockCache& cache, CacheBlock& block, Kind kind)
    : cache_(&cache), block_(&block), kind_(kind) {
  if (++GetPinCount() == 1 && kind == Kind::kSession)
    cache.changed_pin_names_.push_back(block.storage_name);
  block.disk.is_newly_used |= kind == Kind::kSession;
}

BlockPin::BlockPin(BlockPin&& other) noexcept
    : cache_(other.cache_), block_(std::exchange(other.block_, nullptr)), kind_(other.kind_) {}

BlockPin& BlockPin::operator=(BlockPin&& other) noexcept {
  std::swap(cache_, other.cache_);
  std::swap(block_, other.block_);
  std::swap(kind_, other.kind_);
  return *this;
}

BlockPin::~BlockPin() {
  if (block_ == nullptr) return;
  --GetPinCount();
  if (kind_ != Kind::kSession) return;
  block_->release_order = ++cache_->release_count_;
  block_->disk.is_newly_used = true;
  if (block_->session_pin_count == 0) cache_->changed_pin_names_.push_back(block_->storage_name);
}

uint32_t& BlockPin::GetPinCount() const {
  return kind_ == Kind::kSession ? block_->session_pin_count : block_->standby_pin_count;
}

BlockCache::BlockCache(DevicePool& devices, TaskRunner& tasks, const model::Model& model,
                       const coding::StationSecret& secret, const MemoryPlan& plan,
                       std::vector<std::vector<TokenId>> shared_prefixes, DamageCounter& damage,
                       uint32_t coordinator_id, SelfCheckOptions self_check)
    : devices_(devices),
      plan_(plan),
      layout_(model.GetConfig()),
      damage_(damage),
      coordinator_id_(coordinator_id),
      self_check_(std::move(self_check)),
      namer_(devices.GetCode(), model.GetDigest(), secret, std::move(shared_prefixes)),
      sealer_(devices.GetCode(), model.GetConfig(), secret, damage),
      block_limit_(plan.block_capacity / plan.coordinator_count),
      steps_(tasks) {
  devices_.AddObserver(*this);
}

CacheBlock* BlockCache::FindBlock(const Digest& name) {
  const auto entry = blocks_.find(name);
  return entry == blocks_.end() ? nullptr : &entry->second;
}

CacheBlock& BlockCache::AddBlock(const Digest& name, uint32_t index, SharedBytes metadata,
                                 Provenance provenance) {
  const auto [entry, is_new] = blocks_.try_emplace(name);
  CacheBlock& block = entry->second;
  if (is_new) {
    const Digest storage_name = BlockMetadataLayout::ComputeStorageName(name, *metadata);
    block = {.name = name,
             .storage_name = storage_name,
             .index = index,
             .provenance = std::move(provenance),
             .retain_tick = devices_.GetTick(),
             .release_order = ++release_count_};
    SetMetadata(block, std::move(metadata));
    RequireSketch(block);
    blocks_by_storage_name_[block.storage_name] = &block;
    changed_pin_names_.push_back(block.storage_name);
    proto::CoordinatorMessage message;
    protocol::AppendBlockName(*message.mutable_retain_blocks()->mutable_names(),
                              block.storage_name);
    devices_.SendMessage(devices_.GetConnectedSlots(), message);
  }
  return block;
}

bool BlockCache::AgreesWithKnownBlock(const Digest& name, const BlockSeal& seal) {
  PurgeRevokedBlocks();
  CacheBlock* block = FindBlock(name);
  if (block == nullptr || !VerifyMetadata(*block)) return true;
  // The body ends with the checksum of the sketch.
  const BlockMetadataLayout& layout = GetMetadataLayout(block->index);
  if (std::ranges::equal(layout.GetBody(*block->metadata), layout.GetBody(seal.metadata)))
    return true;
  RetireDamagedBlock(*block, "differs from a second computation");
  return false;
}

CacheBlock& BlockCache::AddSealedBlock(const Digest& name, uint32_t index, Bytes values,
                                       BlockSeal seal, Provenance provenance) {
  // The devices may need the memory of a session that has just ended.
  SendPinChanges();
  const SharedBytes metadata = MakeSharedBytes(std::move(seal.metadata));
  CacheBlock& block = AddBlock(name, index, metadata, std::move(provenance));
  SetMetadata(block, metadata);  // That of a known block may be trimmed.
  RequireSketch(block);
  MakeResident(block, MakeSharedBytes(std::move(values)));
  WriteShares(block, std::move(seal.shares), devices_.GetReadySlots() & ~block.stored_slots);
  return block;
}

void BlockCache::MakeResident(CacheBlock& block, SharedBytes values) {
  if (block.is_retired || block.values != nullptr) return;
  if (!resident_.emplace(block.name, &block).second) return;
  resident_bytes_ += values->size();
  block.values = std::move(values);
}

CacheBlock* BlockCache::AdoptValues(const Digest& name, SharedBytes values) {
  CacheBlock* block = FindBlock(name);
  if (block != nullptr && values->size() == GetSealedLayout(block->index).GetBlockValueSize() &&
      GetMetadataLayout(block->index).AreValuesIntact(*block->metadata, *values)) {
    MakeResident(*block, std::move(values));
  }
  return block;
}

bool BlockCache::VerifyMetadata(CacheBlock& block) {
  if (block.is_retired) return false;
  if (GetMetadataLayout(block.index).IsMetadataIntact(block.name, block.index, *block.metadata) &&
      block.storage_name == BlockMetadataLayout::ComputeStorageName(block.name, *block.metadata)) {
    return true;
  }
  RetireDamagedBlock(block, "has damaged metadata");
  return false;
}

bool BlockCache::VerifyBlock(CacheBlock& block) {
  if (!VerifyMetadata(block)) return false;
  if (block.values == nullptr ||
      GetMetadataLayout(block.index).AreValuesIntact(*block.metadata, *block.values)) {
    return true;
  }
  damage_.ReportDamage(DamageKind::kResidentBlock,
                       fmt::format("cache block {} is read from the devices again", block.index));
  // No fetch can be checked without the sketch. The session then gets it from its standby.
  if (GetMetadataLayout(block.index).HasSketch(*block.metadata)) {
    EvictBlockValues(block);
  } else {
    RetireBlock(block);
  }
  return false;
}

coding::SlotMask BlockCache::WriteShares(CacheBlock& block, std::vector<Bytes> shares,
                                         coding::SlotMask slots) {
  slots = devices_.SelectUncongestedSlots(slots);
  if (slots == 0 || block.is_retired) return 0;
  const bool is_repeated = (block.written_slots & slots) != 0;
  if (is_repeated) ++block.rewrite_count;
  block.written_slots |= slots;
  block.failed_slots &= ~slots;
  block.write_tick = devices_.GetTick();
  self_check_.urgent_gate(
      guard_.WrapCallback([this, storage_name = block.storage_name, slots,
                           held_shares = std::make_shared<std::vector<Bytes>>(std::move(shares))] {
        QueueShares(storage_name, *held_shares, slots);
      }));
  return slots;
}

// The block may have been removed, and devices may have disconnected, while the gate was closed.
void BlockCache::QueueShares(const Digest& storage_name, std::vector<Bytes>& shares,
                             coding::SlotMask slots) {
  const CacheBlock* block = FindByStorageName(storage_name);
  if (block == nullptr) return;
  coding::ForEachSlot(slots & block->written_slots, [&](uint32_t slot) {
    writer_.QueueShare(
        storage_name, slot,
        GetMetadataLayout(block->index).GetShareChecksums(*block->metadata, slot).back(),
        std::move(shares[slot]));
  });
}

coding::SlotMask BlockCache::GetMissingSlots(const CacheBlock& block) const {
  coding::SlotMask missing = devices_.GetReadySlots() & ~block.stored_slots;
  if (devices_.GetTick() - block.write_tick <
      ComputeBackoff(block.rewrite_count, kWriteTimeoutTicks, kMaxWriteTimeoutTicks))
    missing &= ~block.written_slots;
  if (block.session_pin_count > 0) missing &= ~GetLoadableSlots(block);
  return missing == 0 ? 0 : missing & devices_.GetSynchronizedSlots(block.retain_tick);
}

bool BlockCache::DeferFailure(std::span<CacheBlock* const> blocks, coding::SlotMask candidate_slots,
                              coding::SlotMask failed_slots) {
  const auto loaded = std::ranges::find_if(
      blocks, [](const CacheBlock* block) { return block->disk.answered_slots != 0; });
  if (loaded == blocks.end() || !devices_.HasQuorum(failed_slots)) return false;
  const coding::SlotMask other_slots = devices_.GetUsableSlots() & ~candidate_slots;
  coding::SlotMask expected_slots = other_slots;
  for (const CacheBlock* block : blocks)
    expected_slots &= block->stored_slots | GetLoadableSlots(*block);
  // The count bounds the rounds that a device can cause by revoking and repeating its reports.
  if ((expected_slots == 0 && devices_.IsSettled()) ||
      ++(*loaded)->disk.deferral_count > kMaxDeferralCount) {
    return false;
  }
  for (CacheBlock* block : blocks) {
    if ((block->stored_slots & other_slots) == 0)
      block->disk.deferred_slots |= std::exchange(block->stored_slots, 0);
  }
  return true;
}

bool BlockCache::IsLost(const CacheBlock& block) const {
  if (block.is_retired || IsRevoked(block.provenance)) return true;
  if (block.values != nullptr || IsStored(block)) return false;
  if (block.disk.deferred_slots != 0 && GetLoadableSlots(block) != 0) return false;
  const coding::SlotMask lacking_slots = devices_.GetSynchronizedSlots(block.retain_tick) &
                                         ~block.stored_slots & ~GetLoadableSlots(block);
  return !devices_.HasQuorum(~lacking_slots) && devices_.IsSettled();
}

void BlockCache::SetLimits(uint32_t block_limit, uint32_t open_block_count) {
  block_limit_ = block_limit;
  open_block_count_ = open_block_count;
}

void BlockCache::EvictBlocks() {
  PurgeRevokedBlocks();
  std::erase_if(retired_blocks_, [](const auto& node) { return !IsPinned(node.mapped()); });
  if (blocks_.size() > block_limit_) {
    std::vector<CacheBlock*> unpinned;
    size_t own_count = 0;
    for (auto& [name, block] : blocks_) {
      if (!IsPinned(block)) unpinned.push_back(&block);
      if (block.session_pin_count > 0 || !IsPinned(block)) ++own_count;
    }
    const size_t excess =
        std::min(unpinned.size(), own_count - std::min<size_t>(own_count, block_limit_));
    std::partial_sort(unpinned.begin(), unpinned.begin() + excess, unpinned.end(),
                      IsEvictedEarlier);
    for (size_t i = 0; i < excess; ++i) RemoveBlock(*unpinned[i]);
  }
  SendPinChanges();
  EvictValues();
}

void BlockCache::OnDeviceConnected(uint32_t slot) {
  for (auto entry = blocks_.begin(); entry != blocks_.end();) {
    proto::CoordinatorMessage message;
    for (size_t i = 0; i < protocol::kMaxBlockListNames && entry != blocks_.end(); ++i, ++entry) {
      protocol::AppendBlockName(*message.mutable_retain_blocks()->mutable_names(),
                                entry->second.storage_name);
    }
    devices_.SendMessage(coding::MakeSlotMask(slot), message);
  }
  std::vector<const CacheBlock*> unpinned;
  for (const auto& [name, block] : blocks_) {
    if (!block.is_pinned_on_devices) unpinned.push_back(&block);
  }
  std::ranges::stable_sort(unpinned, IsEvictedEarlier);
  SendPinState(coding::MakeSlotMask(slot), unpinned, false);
}

void BlockCache::OnDeviceDisconnected(uint32_t slot) {
  writer_.DropSlot(slot);
  for (auto& [name, block] : blocks_) {
    block.stored_slots &= ~coding::MakeSlotMask(slot);
    block.disk.deferred_slots &= ~coding::MakeSlotMask(slot);
    block.written_slots &= ~coding::MakeSlotMask(slot);
  }
}

void BlockCache::OnDeviceMessage(uint32_t slot, const proto::DeviceMessage& message,
                                 const SharedBytes& /*payload*/) {
  for (const Digest& name : protocol::SplitBlockNames(message.evicted_blocks().names())
                                .value_or(std::vector<Digest>())) {
    if (CacheBlock* block = FindByStorageName(name)) {
      block->stored_slots &= ~coding::MakeSlotMask(slot);
      block->disk.deferred_slots &= ~coding::MakeSlotMask(slot);
    }
  }
  if (!message.has_stored_blocks()) return;
  bool has_new_candidate = false;
  for (const Digest& name :
       protocol::SplitBlockNames(message.stored_blocks().names()).value_or(std::vector<Digest>())) {
    CacheBlock* block = FindByStorageName(name);
    if (block == nullptr || coding::HasSlot(block->failed_slots, slot)) continue;
    const bool was_evictable = IsEvictable(*block);
    if (coding::HasSlot(block->written_slots, slot))
      block->acknowledgement_tick = devices_.GetTick();
    block->stored_slots |=
        coding::MakeSlotMask(slot) | std::exchange(block->disk.deferred_slots, 0);
    block->written_slots &= ~coding::MakeSlotMask(slot);
    has_new_candidate |= !was_evictable && IsEvictable(*block);
  }
  if (has_new_candidate) EvictValues();
}

void BlockCache::SendPinChanges() {
  std::vector<const CacheBlock*> pinned;
  std::vector<const CacheBlock*> unpinned;
  for (const Digest& name : std::exchange(changed_pin_names_, {})) {
    CacheBlock* block = FindByStorageName(name);
    if (block == nullptr) continue;
    const bool is_pinned = block->session_pin_count > 0;
    const bool was_pinned = std::exchange(block->is_pinned_on_devices, is_pinned);
    if (is_pinned && !was_pinned) pinned.push_back(block);
    // Unpinning a block again marks it as recently used.
    if (!is_pinned) unpinned.push_back(block);
  }
  SendPinState(devices_.GetConnectedSlots(), pinned, true);
  SendPinState(devices_.GetConnectedSlots(), unpinned, false);
}

void BlockCache::SendPinState(coding::SlotMask slots, std::span<const CacheBlock* const> blocks,
                              bool is_pinned) {
  for (size_t begin = 0; begin < blocks.size(); begin += protocol::kMaxBlockListNames) {
    proto::CoordinatorMessage message;
    proto::BlockList& list =
        is_pinned ? *message.mutable_pin_blocks() : *message.mutable_unpin_blocks();
    const size_t count = std::min(blocks.size() - begin, protocol::kMaxBlockListNames);
    for (const CacheBlock* block : blocks.subspan(begin, count))
      protocol::AppendBlockName(*list.mutable_names(), block->storage_name);
    devices_.SendMessage(slots, message);
  }
}

CacheBlock* BlockCache::FindByStorageName(const Digest& storage_name) {
  const auto entry = blocks_by_storage_name_.find(storage_name);
  return entry == blocks_by_storage_name_.end() ? nullptr : entry->second;
}

void BlockCache::EvictBlockValues(CacheBlock& block) {
  if (block.values == nullptr) return;
  resident_bytes_ -= std::exchange(block.values, nullptr)->size();
  ExtractEntry(resident_, block.name, block);
}

std::map<Digest, CacheBlock>::node_type BlockCache::RemoveBlock(CacheBlock& block) {
  EvictBlockValues(block);
  metadata_bytes_ -= block.metadata->size();
  if (const auto entry = ExtractEntry(blocks_by_storage_name_, block.storage_name, block)) {
    writer_.DropBlock(entry.key());
    proto::CoordinatorMessage message;
    protocol::AppendBlockName(*message.mutable_release_blocks()->mutable_names(), entry.key());
    devices_.SendMessage(devices_.GetConnectedSlots(), message);
  }
  return ExtractEntry(blocks_, block.name, block);
}

void BlockCache::RetireBlock(CacheBlock& block) {
  block.is_retired = true;
  if (on_retired_) on_retired_(block.name);
  retired_blocks_.push_back(RemoveBlock(block));
}

void BlockCache::RetireDamagedBlock(CacheBlock& block, std::string_view cause) {
  damage_.ReportDamage(DamageKind::kBlockMetadata,
                       fmt::format("cache block {} {}, and is computed again", block.index, cause));
  RetireBlock(block);
}

void BlockCache::PurgeRevokedBlocks() {
  Provenance current;
  for (uint32_t id = 0; id < plan_.coordinator_count; ++id)
    current.AddProducer(id, GetFailureCounts());
  if (std::exchange(purged_provenance_, current) == current) return;
  std::vector<CacheBlock*> revoked_blocks;
  for (auto& [name, block] : blocks_) {
    if (IsRevoked(block.provenance)) revoked_blocks.push_back(&block);
  }
  for (CacheBlock* block : revoked_blocks) RetireBlock(*block);
  if (revoked_blocks.empty()) return;
  spdlog::warn("{} cache blocks are purged, because a producer has failed a check or is replaced",
               revoked_blocks.size());
}

}  // namespace codedlm::coordinator
