#pragma once

#include <cstdint>
#include <deque>
#include <functional>
#include <optional>
#include <span>
#include <vector>

#include "coordinator/cache/cache_round.h"
#include "coordinator/cache/cached_sequence.h"

namespace codedlm::coordinator {

// Background work on the blocks of sessions: rewrites the shares that devices lack, and makes
// blocks resident again when the budget has room. A share is encoded from the resident copy, or
// from a fetch that passed the quorum rule and the sketch check, so no device ever receives another
// device's unchecked data. The work follows from the devices' reports alone, so it resumes after
// any interruption.
class BlockRepairer {
 public:
  using SequenceSource = std::function<std::vector<const CachedSequence*>()>;

  // Repair traffic is limited to `bytes_per_second`, unless a session cannot continue without it.
  BlockRepairer(BlockCache& cache, DevicePool& devices, RoundRunner& runner,
                uint64_t bytes_per_second, SequenceSource get_sequences);
  ~BlockRepairer() { runner_.CancelLane(lane_); }

  void HandleTick();

  // Returns, by slot, how many blocks of sessions the device lacks.
  std::vector<uint32_t> CountMissingBlocks() const;
  uint64_t GetRepairedShareCount() const { return repaired_share_count_; }

 private:
  // A fetch of all layers of some blocks of one sequence, in one round for each layer.
  struct Load {
    std::vector<BlockPin> pins;
    std::vector<RemoteBlock> blocks;
    std::vector<Bytes> values;
    TokenReader tokens;
    uint32_t requested_layer_count = 0;
    bool is_background = false;
    uint32_t active_round_count = 0;
  };

  // A block whose missing shares wait for their encoding.
  struct Repair {
    Digest name{};
    SharedBytes values;
  };

  void RepairNextResidentBlock(std::span<const CachedSequence* const> sequences);
  // Rate-limited repairs visit each block once before they return to the first, so that a device
  // which keeps losing its shares starves no other. `start_repair` starts one of a block that was
  // last written before `end_tick`, or returns false.
  void ContinueSweep(uint64_t& sweep_tick,
                     const std::function<bool(uint64_t end_tick)>& start_repair);
  bool TryStartFetchRepair(std::span<const CachedSequence* const> sequences, bool is_background,
                           uint64_t end_tick);
  void ContinueLoading(std::span<const CachedSequence* const> sequences);
  // Starts a load of up to `max_block_count` non-resident blocks that satisfy `is_selected`.
  bool TryStartLoad(const CachedSequence& sequence, size_t max_block_count, bool is_background,
                    const std::function<bool(const CacheBlock&)>& is_selected);
  void FetchNextLayers();
  void RestoreLayer(uint32_t layer, RoundResult result);
  void EndLayer();
  void FinishLoad();
  void FailLoad(coding::SlotMask failed_slots);
  coding::SlotMask SelectRepairSlots(const CacheBlock& block) const {
    return devices_.SelectUncongestedSlots(cache_.GetMissingSlots(block));
  }
  void QueueRepair(const CacheBlock& block, SharedBytes values);
  void StartNextRepair();
  void EndRepair(std::optional<std::vector<Bytes>> shares, coding::SlotMask slots);
  void ChargeBytes(uint64_t byte_count);

  BlockCache& cache_;
  DevicePool& devices_;
  RoundRunner& runner_;
  uint32_t lane_;
  int64_t bytes_per_tick_;
  SequenceSource get_sequences_;
  int64_t allowance_bytes_ = 0;  // A token bucket; negative after a large transfer.
  uint64_t resident_sweep_tick_ = 0;
  uint64_t fetch_sweep_tick_ = 0;
  std::optional<Load> load_;
  std::deque<Repair> repairs_;  // The first one is being encoded.
  uint64_t repaired_share_count_ = 0;
  CallbackGuard guard_;
};

}  // namespace codedlm::coordinator
