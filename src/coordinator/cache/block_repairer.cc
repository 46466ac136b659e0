#include "coordinator/cache/block_repairer.h"

#include <algorithm>

#include "coordinator/rounds/tick.h"

namespace codedlm::coordinator {
namespace {

constexpr int64_t kTicksPerSecond = ConvertToTicks(std::chrono::seconds(1));
// Fetching a block costs the bytes of about 17 tokens of coded attention, so a load that sessions
// wait for should fill the link. More rounds than this would only delay those of the answers.
constexpr uint32_t kMaxLoadRoundCount = 3;

}  // namespace

BlockRepairer::BlockRepairer(BlockCache& cache, DevicePool& devices, RoundRunner& runner,
                             uint64_t bytes_per_second, SequenceSource get_sequences)
    : cache_(cache),
      devices_(devices),
      runner_(runner),
      lane_(runner.AddLane()),
      bytes_per_tick_(std::max<int64_t>(1, bytes_per_second / kTicksPerSecond)),
      get_sequences_(std::move(get_sequences)) {}

void BlockRepairer::HandleTick() {
  allowance_bytes_ = std::min(bytes_per_tick_, allowance_bytes_ + bytes_per_tick_);
  const std::vector<const CachedSequence*> sequences = get_sequences_();
  RepairNextResidentBlock(sequences);
  ContinueLoading(sequences);
}

std::vector<uint32_t> BlockRepairer::CountMissingBlocks() const {
  std::vector<uint32_t> counts(devices_.GetCode().GetDeviceCount());
  for (const CachedSequence* sequence : get_sequences_()) {
    for (const BlockPin& block : sequence->GetBlocks()) {
      // A block's first write is not a repair, so it gets two ticks to be acknowledged.
      const coding::SlotMask missing = devices_.GetUsableSlots() & ~block->stored_slots;
      if (missing == 0 || devices_.GetTick() < block->retain_tick + 2) continue;
      const bool is_first_write = block->write_tick == block->retain_tick;
      coding::ForEachSlot(is_first_write ? missing & ~block->written_slots : missing,
                          [&](uint32_t slot) { ++counts[slot]; });
    }
  }
  return counts;
}

void BlockRepairer::RepairNextResidentBlock(std::span<const CachedSequence* const> sequences) {
  if (!repairs_.empty()) return;
  const auto start_repair = [&](uint64_t end_tick) {
    for (const CachedSequence* sequence : sequences) {
      for (const BlockPin& block : sequence->GetBlocks()) {
        if (block->values == nullptr || SelectRepairSlots(*block) == 0) continue;
        const bool is_urgent = cache_.IsWriteBackFull() && !cache_.IsStored(*block);
        if (!is_urgent && block->write_tick >= end_tick) continue;
        QueueRepair(*block, block->values);
        return true;
      }
    }
    return false;
  };
  allowance_bytes_ > 0 ? ContinueSweep(resident_sweep_tick_, start_repair)
                       : static_cast<void>(start_repair(0));
}

void BlockRepairer::ContinueSweep(uint64_t& sweep_tick,
                                  const std::function<bool(uint64_t end_tick)>& start_repair) {
  if (start_repair(sweep_tick)) return;
  sweep_tick = devices_.GetTick() + 1;
  start_repair(sweep_tick);
}

bool BlockRepairer::TryStartFetchRepair(std::span<const CachedSequence* const> sequences,
                                        bool is_background, uint64_t end_tick) {
  const auto needs_repair = [&](const CacheBlock& block) {
    return block.write_tick < end_tick && cache_.GetMissingSlots(block) != 0 &&
           std::ranges::find(repairs_, block.name, &Repair::name) == repairs_.end();
  };
  return std::any_of(sequences.begin(), sequences.end(), [&](const CachedSequence* sequence) {
    const std::optional<coding::SlotMask> common_slots = sequence->FindCommonSlots();
    return common_slots && (is_background || !devices_.HasQuorum(*common_slots)) &&
           TryStartLoad(*sequence, GetFetchBlockCount(cache_.GetLayout()), is_background,
                        needs_repair);
  });
}

void BlockRepairer::ContinueLoading(std::span<const CachedSequence* const> sequences) {
  const size_t max_count = GetFetchBlockCount(cache_.GetLayout());
  const auto start_promotion = [&] {
    uint64_t free_bytes = cache_.GetFreeResidentBytes();
    const auto reserve_room = [&](const CacheBlock& block) {
      const size_t size = cache_.GetSealedLayout(block.index).GetBlockValueSize();
      const bool has_room = size <= free_bytes;
      if (has_room) free_bytes -= size;
      return has_room;
    };
    return std::any_of(sequences.begin(), sequences.end(), [&](const CachedSequence* sequence) {
      return TryStartLoad(*sequence, max_count, false, reserve_room);
    });
  };
  // A rate-limited load is replaced by a promotion between its rounds. A repair that sessions wait
  // for replaces it at once, because its round may wait for the device that those have given up on.
  const bool is_replaceable = !load_ || load_->is_background;
  const bool is_between_rounds = !load_ || load_->active_round_count == 0;
  // The repairs of an earlier load hold its values, which no budget counts.
  if (is_replaceable && repairs_.size() <= 1 &&
      !TryStartFetchRepair(sequences, false, UINT64_MAX) && is_between_rounds &&
      !start_promotion() && !load_) {
    ContinueSweep(fetch_sweep_tick_,
                  std::bind_front(&BlockRepairer::TryStartFetchRepair, this, sequences, true));
  }
  if (load_) FetchNextLayers();
}

bool BlockRepairer::TryStartLoad(const CachedSequence& sequence, size_t max_block_count,
                                 bool is_background,
                                 const std::function<bool(const CacheBlock&)>& is_selected) {
  Load load{.tokens = sequence.GetTokenReader(), .is_background = is_background};
  coding::SlotMask common_slots = ~coding::SlotMask{0};
  for (const BlockPin& block : sequence.GetBlocks()) {
    if (load.blocks.size() == max_block_count) break;
    if (block->values != nullptr || block->is_retired ||
        !devices_.HasQuorum(common_slots & block->stored_slots) || !is_selected(*block)) {
      continue;
    }
    common_slots &= block->stored_slots;
    load.pins.emplace_back(cache_, *block, BlockPin::Kind::kSession);
    load.blocks.push_back({&*block, block->metadata});
    load.values.emplace_back(cache_.GetSealedLayout(block->index).GetBlockValueSize());
  }
  if (load.blocks.empty()) return false;
  if (load_) runner_.CancelLane(lane_);
  load_ = std::move(load);
  return true;
}

void BlockRepairer::FetchNextLayers() {
  if (load_->is_background && allowance_bytes_ <= 0) return;
  while (load_->active_round_count < (load_->is_background ? 1 : kMaxLoadRoundCount) &&
         load_->requested_layer_count < cache_.GetLayout().GetLayerCount()) {
    ++load_->active_round_count;
    const uint32_t layer = load_->requested_layer_count++;
    CacheRound round{.layer = layer, .blocks = load_->blocks, .tokens = load_->tokens};
    round.request.set_lane(lane_);
    round.request.set_is_background(load_->is_background);
    StartCacheRound(runner_, cache_, std::move(round),
                    {.consume = [this, layer](RoundResult result) { RestoreLayer(layer, result); },
                     .on_accepted = [this] { EndLayer(); },
                     .on_failed = [this](coding::SlotMask slots) { FailLoad(slots); }});
  }
}

void BlockRepairer::FailLoad(coding::SlotMask failed_slots) {
  runner_.CancelLane(lane_);
  const CacheBlock* block = load_->blocks.back().block;
  for (const CachedSequence* sequence : get_sequences_()) {
    const std::vector<BlockPin>& blocks = sequence->GetBlocks();
    if (block->index < blocks.size() && &*blocks[block->index] == block)
      sequence->RecordFailedSlots(failed_slots);
  }
  load_.reset();
}

// Runs on any thread, while the active round keeps the load unchanged.
void BlockRepairer::RestoreLayer(uint32_t layer, RoundResult result) {
  for (size_t i = 0; i < load_->blocks.size(); ++i) {
    const uint32_t index = load_->blocks[i].block->index;
    const size_t layer_size = cache_.GetSealedLayout(index).GetLayerValueSize();
    cache_.GetCodec().RestoreLayer(
        result.values, i, index,
        std::span(load_->values[i]).subspan(layer * layer_size, layer_size));
  }
}

void BlockRepairer::EndLayer() {
  const size_t layer_count = cache_.GetLayout().GetLayerCount();
  // Parity shares and digests make a fetch up to half as large again as its plain bytes.
  for (const Bytes& values : load_->values) {
    if (load_->is_background) ChargeBytes(values.size() / layer_count * 3 / 2);
  }
  if (--load_->active_round_count > 0 || load_->requested_layer_count < layer_count) {
    FetchNextLayers();
  } else {
    FinishLoad();
  }
}

void BlockRepairer::FinishLoad() {
  uint64_t free_bytes = cache_.GetFreeResidentBytes();
  for (size_t i = 0; i < load_->blocks.size(); ++i) {
    CacheBlock& block = *load_->blocks[i].block;
    const SharedBytes values = MakeSharedBytes(std::move(load_->values[i]));
    if (values->size() <= free_bytes) {
      free_bytes -= values->size();
      cache_.MakeResident(block, values);
    }
    if (SelectRepairSlots(block) != 0) QueueRepair(block, values);
  }
  load_.reset();
  cache_.EvictBlocks();
  ContinueLoading(get_sequences_());
}

void BlockRepairer::QueueRepair(const CacheBlock& block, SharedBytes values) {
  repairs_.push_back({block.name, std::move(values)});
  if (repairs_.size() == 1) StartNextRepair();
}

void BlockRepairer::StartNextRepair() {
  for (; !repairs_.empty(); repairs_.pop_front()) {
    CacheBlock* block = cache_.FindBlock(repairs_.front().name);
    const coding::SlotMask slots = block == nullptr ? 0 : SelectRepairSlots(*block);
    if (slots == 0 || !cache_.VerifyMetadata(*block)) continue;
    const auto computation = std::make_shared<ShareComputation>(
        cache_.GetSealer(), block->index, block->metadata, repairs_.front().values, slots);
    return cache_.GetStepRunner().RunSteps([computation] { return computation->RunStep(); },
                                           guard_.WrapCallback([this, computation, slots] {
                                             EndRepair(computation->TakeShares(), slots);
                                           }));
  }
}

void BlockRepairer::EndRepair(std::optional<std::vector<Bytes>> shares, coding::SlotMask slots) {
  CacheBlock* block = cache_.FindBlock(repairs_.front().name);
  repairs_.pop_front();
  if (block != nullptr && shares) {
    for (const Bytes& share : *shares) ChargeBytes(share.size());
    repaired_share_count_ += coding::CountSlots(
        cache_.WriteShares(*block, std::move(*shares), slots & cache_.GetMissingSlots(*block)));
  } else if (block != nullptr && cache_.VerifyBlock(*block)) {
    cache_.GetDamageCounter().ReportDamage(
        DamageKind::kEncodedShare,
        fmt::format("a share of cache block {} is encoded again", block->index));
  }
  StartNextRepair();
  // After a failure, the next tick tries again.
  if (!shares) return;
  const std::vector<const CachedSequence*> sequences = get_sequences_();
  RepairNextResidentBlock(sequences);
  ContinueLoading(sequences);
}

void BlockRepairer::ChargeBytes(uint64_t byte_count) {
  // The debt is bounded so that urgent repairs do not postpone the others indefinitely.
  allowance_bytes_ = std::max(allowance_bytes_ - static_cast<int64_t>(byte_count),
                              -10 * kTicksPerSecond * bytes_per_tick_);
}

}  // namespace codedlm::coordinator
