#include "coordinator/cache/block_archive.h"

#include <algorithm>
#include <tuple>

namespace codedlm::coordinator {
namespace {

// A file's content is the stamps of the block's provenance, its metadata, and the epochs of its
// provenance. Both lists are padded with zeros. A file of release 0.5.0 has no epochs.
using StoredStamps = std::array<uint32_t, FailureCounts::kMaxCoordinatorCount>;
using StoredEpochs = std::array<uint64_t, FailureCounts::kMaxCoordinatorCount>;
constexpr size_t kStoredProvenanceBytes = sizeof(StoredStamps) + sizeof(StoredEpochs);

// How long after its last session a block may still be saved.
constexpr uint64_t kSaveWindowTicks = ConvertToTicks(std::chrono::seconds(60));
// A recipient that asks for a block again within this time has found its shares lost.
constexpr uint64_t kRepeatedReadTicks = ConvertToTicks(std::chrono::seconds(30));
constexpr uint64_t kStallTicksPerBlock = ConvertToTicks(std::chrono::milliseconds(200));
constexpr size_t kMaxReadAheadCount = 64;
constexpr size_t kMaxDeliveryQueueBytes = 2 * CoordinatorLinks::kCongestedQueueBytes;

Digest ComputeFileId(const Digest& name) {
  return Hasher().AddText("codedlm metadata file").AddBytes(name).FinishDigest();
}

Digest ComputeFileKey(const Digest& name) {
  return Hasher().AddText("codedlm metadata key").AddBytes(name).FinishDigest();
}

// Each device writes a share for every file of every coordinator. With these limits, the
// coordinators end their writes before the devices, so a saved block has all its shares.
disk_cache::Limits GetMetadataLimits(disk_cache::Limits limits, const MemoryPlan& plan) {
  const uint64_t file_bytes = disk_cache::DiskCache::GetChargedBytes(plan.block.metadata_bytes);
  const uint64_t share_bytes = disk_cache::DiskCache::GetChargedBytes(plan.block.share_bytes);
  limits.write_bytes_per_day = limits.write_bytes_per_day /
                               std::max(file_bytes, share_bytes * plan.coordinator_count) *
                               file_bytes;
  return limits;
}

}  // namespace

BlockArchive::BlockArchive(EventLoop& loop, BlockCache& cache, DevicePool& devices,
                           CoordinatorLinks& peers, const BlockArchiveOptions& options,
                           const MemoryPlan& plan, const coding::StationSecret& secret,
                           std::shared_ptr<FailureCounts> failures)
    : cache_(cache),
      peers_(peers),
      device_disks_(cache, devices, options.limits),
      read_ahead_count_(
          std::clamp<size_t>(CoordinatorLinks::kCongestedQueueBytes / plan.block.metadata_bytes, 1,
                             kMaxReadAheadCount)),
      files_(loop, options.disk,
             {Hasher().AddText("codedlm disk cache index").AddBytes(secret).FinishDigest(),
              std::move(failures), [this] { WriteNextBlock(); }}) {
  files_.SetLimits(GetMetadataLimits(options.limits, plan));
  peers_.AddObserver(*this);
  // The block may have been computed wrongly.
  cache_.SetRetirementHandler(
      [this](const Digest& name) { files_.RemoveFile(ComputeFileId(name)); });
}

void BlockArchive::OnCoordinatorMessage(uint32_t peer, const proto::CacheExchangeMessage& message,
                                        const SharedBytes& /*payload*/) {
  if (message.has_load() && !message.load().is_opening_disk_cache()) open_peers_ |= 1U << peer;
}

void BlockArchive::OnCoordinatorDisconnected(uint32_t peer) {
  std::erase_if(reads_, [&](const auto& read) { return read.first.first == peer && read.second; });
}

void BlockArchive::HandleTick(std::vector<const CachedSequence*> sequences) {
  std::erase_if(reads_,
                [&](const auto& read) { return read.second && peers_.GetTick() >= *read.second; });
  const bool is_reading =
      std::ranges::any_of(reads_, [](const auto& read) { return !read.second; });
  allowance_.HandleTick(is_reading);
  if (!is_reading) progress_tick_ = peers_.GetTick();
  device_disks_.LoadShares(std::move(sequences));
  if (files_.IsOpen()) SaveBlocks();
}

void BlockArchive::SaveBlocks() {
  std::vector<CacheBlock*> saved_blocks;
  std::vector<const CacheBlock*> unsaved_blocks;
  for (auto& [name, block] : cache_.GetBlocks()) {
    BlockDiskState& state = block.disk;
    const bool is_newly_used = std::exchange(state.is_newly_used, false);
    if (is_newly_used) {
      state.is_saved = files_.TouchFile(ComputeFileId(name));
      state.saved_slots = 0;
    }
    const bool has_session = block.session_pin_count > 0;
    if (is_newly_used || has_session) state.save_end_tick = peers_.GetTick() + kSaveWindowTicks;
    if (peers_.GetTick() >= state.save_end_tick || !cache_.IsStored(block)) continue;
    if (state.is_saved) {
      if ((block.stored_slots & ~state.saved_slots) != 0) saved_blocks.push_back(&block);
    } else if (has_session || state.is_reused || !files_.IsAllowanceBelowHalf()) {
      unsaved_blocks.push_back(&block);
    }
  }
  std::ranges::stable_sort(saved_blocks, {}, &CacheBlock::index);
  device_disks_.SaveShares(saved_blocks);
  // A block is of use only together with all earlier ones.
  std::ranges::stable_sort(unsaved_blocks, std::greater(), [](const CacheBlock* block) {
    return std::tuple(!block->disk.is_reused, block->session_pin_count == 0, block->index);
  });
  unsaved_names_.clear();
  for (const CacheBlock* block : unsaved_blocks) unsaved_names_.push_back(block->name);
  WriteNextBlock();
}

void BlockArchive::WriteNextBlock() {
  for (; !unsaved_names_.empty() && files_.IsWriterIdle(); unsaved_names_.pop_back()) {
    CacheBlock* block = cache_.FindBlock(unsaved_names_.back());
    if (block == nullptr || cache_.IsRevoked(block->provenance)) continue;
    StoredStamps stamps{};
    StoredEpochs epochs{};
    const BlockMetadataLayout& layout = cache_.GetMetadataLayout(block->index);
    if (!files_.CanWrite(kStoredProvenanceBytes + layout.GetSize())) return;
    if (!layout.HasSketch(*block->metadata) && !cache_.RequireSketch(*block)) return;
    std::ranges::copy(block->provenance.GetStamps(), stamps.begin());
    std::ranges::copy(block->provenance.GetEpochs(), epochs.begin());
    files_.WriteFile(ComputeFileId(block->name), ComputeFileKey(block->name),
                     {MakeSharedBytes(CopyBytes(ViewBytes(stamps))), block->metadata,
                      MakeSharedBytes(CopyBytes(ViewBytes(epochs)))});
    block->disk.is_saved = true;
    ++saved_count_;
  }
}

bool BlockArchive::RestoreBlocks(uint32_t recipient, std::span<const Digest> names,
                                 uint32_t first_index) {
  // The peers' reports have the self-check failures that this coordinator missed while it was down.
  if (!IsOpen() || CountOpenCoordinators() <= peers_.GetCoordinatorCount() / 2) return false;
  // A stall is not worth more than the blocks' recomputation.
  if (allowance_.IsSuspended() ||
      peers_.GetTick() - progress_tick_ >= kStallTicksPerBlock * names.size())
    return false;
  const bool is_own = recipient == peers_.GetOwnId();
  for (size_t offset = 0; offset < std::min(names.size(), read_ahead_count_); ++offset) {
    const Digest& name = names[offset];
    const auto read = reads_.find({recipient, name});
    const bool is_known = is_own && cache_.FindBlock(name) != nullptr;
    if (is_known || (read != reads_.end() && read->second) ||
        !files_.HasFile(ComputeFileId(name))) {
      return offset > 0;
    }
    if (read == reads_.end() && (is_own || peers_.CanSend(recipient)))
      ReadBlock(recipient, name, first_index + offset);
  }
  return true;
}

uint32_t BlockArchive::FindNextSavedBlock(uint32_t recipient, std::span<const Digest> names,
                                          uint32_t first_index) const {
  if (!IsOpen() || allowance_.IsSuspended()) return 0;
  for (uint32_t offset = 1; offset < names.size(); ++offset) {
    const Digest& name = names[offset];
    if (!reads_.contains({recipient, name}) && files_.HasFile(ComputeFileId(name)))
      return first_index + offset;
  }
  return 0;
}

void BlockArchive::ReadBlock(uint32_t recipient, const Digest& name, uint32_t index) {
  reads_[{recipient, name}] = std::nullopt;
  files_.ReadFile(ComputeFileId(name), ComputeFileKey(name),
                  kStoredProvenanceBytes + cache_.GetMetadataLayout(index).GetSize(),
                  [=, this](const SharedBytes& content) {
                    allowance_.RecordBlock();
                    progress_tick_ = peers_.GetTick();
                    reads_[{recipient, name}] = peers_.GetTick() + kRepeatedReadTicks;
                    if (content != nullptr && !DeliverBlock(recipient, name, index, *content))
                      reads_.erase({recipient, name});
                  });
}

bool BlockArchive::DeliverBlock(uint32_t recipient, const Digest& name, uint32_t index,
                                const Bytes& content) {
  ByteView rest = content;
  const auto take_bytes = [&rest](size_t size) {
    const ByteView part = rest.first(std::min(size, rest.size()));
    rest = rest.subspan(part.size());
    return CopyBytes(part);
  };
  const Bytes stamps = take_bytes(sizeof(StoredStamps));
  const SharedBytes metadata =
      MakeSharedBytes(take_bytes(cache_.GetMetadataLayout(index).GetSize()));
  const Bytes epochs = take_bytes(sizeof(StoredEpochs));
  const Provenance provenance =
      Provenance::Decode(ViewElements<uint32_t>(stamps), ViewElements<uint64_t>(epochs));
  if (!IsValidBlock(cache_, name, index, provenance, *metadata)) {
    files_.RemoveFile(ComputeFileId(name));
    return true;
  }
  if (recipient == peers_.GetOwnId()) {
    cache_.AddBlock(name, index, metadata, provenance);
    ++restored_count_;
    return true;
  }
  if (!peers_.CanSend(recipient, kMaxDeliveryQueueBytes)) return false;
  proto::CacheExchangeMessage message;
  DescribeBlock({.name = name, .index = index, .provenance = provenance}, *message.mutable_block());
  peers_.SendMessage(recipient, message, metadata);
  ++restored_count_;
  return true;
}

}  // namespace codedlm::coordinator
