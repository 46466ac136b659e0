#include <algorithm>
#include <tuple>

#include "coordinator/cache/block_cache.h"
#include "coordinator/rounds/tick.h"

// The part of BlockCache that keeps values and sketches within the resident budget.

namespace codedlm::coordinator {
namespace {

// How long a resident block waits for its next acknowledgement before it is evicted without it.
constexpr uint64_t kAcknowledgementTicks = ConvertToTicks(std::chrono::milliseconds(200));
// Long enough for the devices to store a new block, after which its standby gets the sketch.
constexpr uint64_t kSketchRetentionTicks =
    ShareWriter::kMaxDelayTicks + ConvertToTicks(std::chrono::seconds(2));

}  // namespace

// Orders unused blocks first, oldest first, and then a standby's. The blocks of sessions follow by
// rank, and from the end within a session.
bool BlockCache::IsEvictedEarlier(const CacheBlock* left, const CacheBlock* right) {
  const auto make_key = [](const CacheBlock* block) {
    const bool has_session = block->session_pin_count > 0;
    const uint64_t session_order = uint64_t{block->session_rank} << 32 | block->index;
    return std::tuple(has_session, !has_session && block->standby_pin_count > 0,
                      has_session ? ~session_order : block->release_order);
  };
  return make_key(left) < make_key(right);
}

uint64_t BlockCache::GetResidentBudget() const {
  return plan_.GetResidentBudget(metadata_bytes_, open_block_count_);
}

uint64_t BlockCache::GetFreeResidentBytes() const {
  uint64_t used_bytes = 0;
  uint64_t metadata_bytes = metadata_bytes_;
  for (const auto& [name, block] : resident_) {
    if (block->session_pin_count == 0) continue;
    used_bytes += block->values->size();
    // A load that relied on a sketch which cannot be trimmed yet would evict another block.
    if (devices_.GetTick() < block->sketch_expiry_tick) continue;
    metadata_bytes -= block->metadata->size() - GetMetadataLayout(block->index).GetTrimmedSize();
  }
  // The margin keeps a block from being loaded and evicted in turn as the budget fluctuates.
  const uint64_t capacity = plan_.GetResidentBudget(metadata_bytes, open_block_count_) / 16 * 15;
  return capacity - std::min(capacity, used_bytes);
}

bool BlockCache::IsWriteBackFull() const {
  return resident_bytes_ >= GetResidentBudget() + plan_.write_back_bytes;
}

// Returns whether k + 2f usable devices store the block, or all of them if there are fewer. A cache
// round needs devices that store all its blocks, so the block also waits for the other writes.
bool BlockCache::IsEvictable(const CacheBlock& block) const {
  const coding::Code& code = devices_.GetCode();
  const coding::SlotMask usable = devices_.GetUsableSlots();
  if ((block.written_slots & usable) != 0 && !IsWriteBackFull() &&
      devices_.GetTick() < block.acknowledgement_tick + kAcknowledgementTicks) {
    return false;
  }
  return IsStored(block) && coding::CountSlots(block.stored_slots & usable) >=
                                std::min(coding::CountSlots(usable),
                                         code.GetDataShardCount() + 2 * code.GetMaxFaultyCount());
}

void BlockCache::EvictValues() {
  if (resident_bytes_ <= GetResidentBudget()) return;
  std::vector<CacheBlock*> candidates;
  candidates.reserve(resident_.size());
  for (const auto& [name, block] : resident_) candidates.push_back(block);
  std::ranges::stable_sort(candidates, IsEvictedEarlier);
  TrimSketches(candidates);

  // A block without its sketch counts as evicted while that is derived again.
  uint64_t pending_bytes = 0;
  const auto evict_while_over = [&](uint64_t allowance_bytes, const auto& is_selected) {
    for (CacheBlock*& block : candidates) {
      if (resident_bytes_ - pending_bytes < GetResidentBudget() + allowance_bytes) return;
      if (block == nullptr || block->values == nullptr || !is_selected(*block)) continue;
      if (RequireSketch(*block)) {
        EvictBlockValues(*block);
      } else {
        pending_bytes += std::exchange(block, nullptr)->values->size();
      }
    }
  };
  evict_while_over(1, [&](const CacheBlock& block) {
    return IsEvictable(block) || (block.session_pin_count == 0 && GetMissingSlots(block) != 0);
  });
  // A device that withholds acknowledgements must not stop sessions: a bare quorum is enough.
  evict_while_over(plan_.write_back_bytes, [&](const CacheBlock& block) {
    return IsStored(block) || block.session_pin_count == 0;
  });
}

// Only the blocks of sessions are worth the cost of deriving a sketch twice.
void BlockCache::TrimSketches(std::span<CacheBlock* const> blocks) {
  uint64_t session_bytes = 0;
  for (const CacheBlock* block : blocks) {
    if (block->session_pin_count > 0) session_bytes += block->values->size();
  }
  for (size_t index = blocks.size(); index-- > 0;) {
    CacheBlock* block = blocks[index];
    if (GetResidentBudget() >= std::min(session_bytes, plan_.resident_limit_bytes) ||
        block->session_pin_count == 0) {
      return;
    }
    const BlockMetadataLayout& layout = GetMetadataLayout(block->index);
    if (!layout.HasSketch(*block->metadata) || devices_.GetTick() < block->sketch_expiry_tick)
      continue;
    Bytes trimmed = layout.TrimMetadata(block->name, block->index, *block->metadata);
    if (VerifyMetadata(*block)) SetMetadata(*block, MakeSharedBytes(std::move(trimmed)));
  }
}

void BlockCache::SetMetadata(CacheBlock& block, SharedBytes metadata) {
  metadata_bytes_ += metadata->size() - (block.metadata ? block.metadata->size() : 0);
  block.metadata = std::move(metadata);
}

bool BlockCache::RequireSketch(CacheBlock& block) {
  block.sketch_expiry_tick = devices_.GetTick() + kSketchRetentionTicks;
  if (GetMetadataLayout(block.index).HasSketch(*block.metadata)) return true;
  if (std::ranges::find(required_sketch_names_, block.name) == required_sketch_names_.end()) {
    required_sketch_names_.push_back(block.name);
    if (required_sketch_names_.size() == 1) RestoreNextSketch();
  }
  return false;
}

void BlockCache::RestoreNextSketch() {
  for (; !required_sketch_names_.empty(); required_sketch_names_.pop_front()) {
    const CacheBlock* block = FindBlock(required_sketch_names_.front());
    if (block == nullptr || GetMetadataLayout(block->index).HasSketch(*block->metadata)) continue;
    const auto computation =
        std::make_shared<SketchComputation>(sealer_, block->index, *block->metadata, block->values);
    // New answers wait while the write-back memory is full.
    return steps_.RunSteps([computation] { return computation->RunStep(); },
                           [this, computation] { EndSketchRestoration(*computation); },
                           [this] { return IsWriteBackFull(); });
  }
}

void BlockCache::EndSketchRestoration(SketchComputation& computation) {
  if (CacheBlock* block = FindBlock(required_sketch_names_.front())) {
    Bytes metadata = computation.TakeMetadata();
    if (GetMetadataLayout(block->index).IsMetadataIntact(block->name, block->index, metadata)) {
      SetMetadata(*block, MakeSharedBytes(std::move(metadata)));
      RequireSketch(*block);
    } else if (sealer_.VerifyKeys(computation.GetKeys()) && VerifyBlock(*block)) {
      damage_.ReportDamage(
          DamageKind::kBlockMetadata,
          fmt::format("the sketch of cache block {} is derived again", block->index));
    }
  }
  required_sketch_names_.pop_front();
  RestoreNextSketch();
  EvictValues();
}

}  // namespace codedlm::coordinator
