#include "coordinator/cache/device_disks.h"

#include <algorithm>

#include "protocol/frames.h"

namespace codedlm::coordinator {
namespace {

// For each device. On `13b`, this many in each tick are 90 MB/s.
constexpr size_t kMaxLoadingShareCount = 16;
constexpr size_t kMaxSavedShareCountPerTick = 64;
constexpr uint64_t kLoadResetTicks = ConvertToTicks(std::chrono::seconds(60));

}  // namespace

DeviceDisks::DeviceDisks(BlockCache& cache, DevicePool& devices, const disk_cache::Limits& limits)
    : cache_(cache), pool_(devices), devices_(devices.GetCode().GetDeviceCount()) {
  proto::DiskCacheLimits& message = *limits_message_.mutable_disk_cache_limits();
  message.set_capacity_bytes(limits.capacity_bytes);
  message.set_write_bytes_per_day(limits.write_bytes_per_day);
  message.set_retention_seconds(limits.retention.count());
  pool_.AddObserver(*this);
}

void DeviceDisks::SaveShares(std::span<CacheBlock* const> blocks) {
  for (uint32_t slot = 0; slot < devices_.size(); ++slot) {
    proto::CoordinatorMessage message;
    for (CacheBlock* block : blocks) {
      if (!coding::HasSlot(block->stored_slots & ~block->disk.saved_slots, slot)) continue;
      if (std::cmp_equal(message.save_shares().files_size(), kMaxSavedShareCountPerTick)) break;
      block->disk.saved_slots |= coding::MakeSlotMask(slot);
      if (devices_[slot].has_disk) DescribeShare(*block, slot, *message.mutable_save_shares());
    }
    if (message.has_save_shares())
      pool_.SendMessage(pool_.SelectUncongestedSlots(coding::MakeSlotMask(slot)), message);
  }
}

void DeviceDisks::LoadShares(std::vector<const CachedSequence*> sequences) {
  std::ranges::stable_sort(sequences, {},
                           [](const auto* sequence) { return sequence->GetBlocks().size(); });
  std::vector<proto::CoordinatorMessage> messages(devices_.size());
  coding::SlotMask awaited_slots = 0;
  for (const CachedSequence* sequence : sequences) {
    for (const BlockPin& block : sequence->GetBlocks()) {
      const coding::SlotMask slots = cache_.GetLoadableSlots(*block);
      if (slots == 0) continue;
      // No answer would reach a block that is retired, or whose storage name is damaged.
      if (cache_.FindByStorageName(block->storage_name) != &*block) {
        block->disk.answered_slots |= slots;
        continue;
      }
      awaited_slots |= slots;
      coding::ForEachSlot(slots, [&](uint32_t slot) {
        std::set<Digest>& names = devices_[slot].loading_names;
        if (names.size() < kMaxLoadingShareCount && names.insert(block->storage_name).second)
          DescribeShare(*block, slot, *messages[slot].mutable_load_shares());
      });
    }
  }
  for (uint32_t slot = 0; slot < devices_.size(); ++slot) {
    if (messages[slot].has_load_shares())
      pool_.SendMessage(coding::MakeSlotMask(slot), messages[slot]);
    devices_[slot].allowance.HandleTick(coding::HasSlot(awaited_slots, slot));
    if (devices_[slot].allowance.IsSuspended()) devices_[slot].loading_names.clear();
  }
  PublishDiskSlots();
}

// No device knows a block's name, and the storage name does not reveal it.
void DeviceDisks::DescribeShare(const CacheBlock& block, uint32_t slot,
                                proto::ShareFiles& shares) const {
  proto::ShareFiles::File& file = *shares.add_files();
  protocol::AppendBlockName(*file.mutable_name(), block.storage_name);
  protocol::AppendBlockName(
      *file.mutable_key(),
      Hasher().AddText("codedlm share key").AddBytes(block.name).AddInteger(slot).FinishDigest());
  file.set_checksum(
      cache_.GetMetadataLayout(block.index).GetShareChecksums(*block.metadata, slot).back());
}

void DeviceDisks::OnDeviceConnected(uint32_t slot) {
  pool_.SendMessage(coding::MakeSlotMask(slot), limits_message_);
}

void DeviceDisks::OnDeviceDisconnected(uint32_t slot) {
  Device& device = devices_[slot];
  device.has_disk = false;
  device.loading_names.clear();
  const bool repeats_loads = pool_.GetTick() >= device.next_reset_tick;
  for (auto& [name, block] : cache_.GetBlocks()) {
    block.disk.saved_slots &= ~coding::MakeSlotMask(slot);
    if (!repeats_loads || !coding::HasSlot(block.disk.answered_slots, slot)) continue;
    block.disk.answered_slots &= ~coding::MakeSlotMask(slot);
    device.next_reset_tick = pool_.GetTick() + kLoadResetTicks;
  }
  PublishDiskSlots();
}

void DeviceDisks::OnDeviceMessage(uint32_t slot, const proto::DeviceMessage& message,
                                  const SharedBytes& /*payload*/) {
  Device& device = devices_[slot];
  if (message.has_missing_shares() && !std::exchange(device.has_disk, true)) PublishDiskSlots();
  if (device.loading_names.empty()) return;
  const proto::BlockList& list =
      message.has_missing_shares() ? message.missing_shares() : message.stored_blocks();
  for (const Digest& name :
       protocol::SplitBlockNames(list.names()).value_or(std::vector<Digest>())) {
    if (device.loading_names.erase(name) == 0) continue;
    device.allowance.RecordBlock();
    if (CacheBlock* block = cache_.FindByStorageName(name))
      block->disk.answered_slots |= coding::MakeSlotMask(slot);
  }
}

void DeviceDisks::PublishDiskSlots() {
  coding::SlotMask slots = 0;
  for (uint32_t slot = 0; slot < devices_.size(); ++slot) {
    if (devices_[slot].has_disk && !devices_[slot].allowance.IsSuspended())
      slots |= coding::MakeSlotMask(slot);
  }
  cache_.SetDiskSlots(slots);
}

}  // namespace codedlm::coordinator
