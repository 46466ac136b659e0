#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <span>
#include <utility>
#include <vector>

#include "coordinator/cache/coordinator_links.h"
#include "coordinator/cache/device_disks.h"

namespace codedlm::coordinator {

struct BlockArchiveOptions {
  disk_cache::Disk disk;
  disk_cache::Limits limits;  // For each board.
};

// Saves the blocks of this owner's sessions: their metadata on its own disk, and their shares on
// the devices' disks. A file's name and key derive from the block's name, so only a request with
// the same scope and tokens finds and opens it.
class BlockArchive final : private CoordinatorObserver {
 public:
  BlockArchive(EventLoop& loop, BlockCache& cache, DevicePool& devices, CoordinatorLinks& peers,
               const BlockArchiveOptions& options, const MemoryPlan& plan,
               const coding::StationSecret& secret, std::shared_ptr<FailureCounts> failures);

  void HandleTick(std::vector<const CachedSequence*> sequences);

  // Reads the metadata of the first blocks of `names`, which start at block `first_index`, and
  // gives it to the cache of coordinator `recipient`. Returns whether the first block is on its
  // way.
  bool RestoreBlocks(uint32_t recipient, std::span<const Digest> names, uint32_t first_index);
  // Returns the index of the first block of `names`, after the one at `first_index`, that
  // RestoreBlocks would read for `recipient`; 0 if there is none.
  uint32_t FindNextSavedBlock(uint32_t recipient, std::span<const Digest> names,
                              uint32_t first_index) const;
  uint64_t GetSavedCount() const { return saved_count_; }
  uint64_t GetRestoredCount() const { return restored_count_; }
  // No file can be validated without the audit ledger.
  bool IsOpen() const { return files_.IsOpen() && cache_.GetFailureCounts().HasLedger(); }
  // Counts the coordinators, with this one, that have been known to have an open disk cache or
  // none.
  uint32_t CountOpenCoordinators() const { return std::popcount(open_peers_) + (IsOpen() ? 1 : 0); }

 private:
  void OnCoordinatorMessage(uint32_t peer, const proto::CacheExchangeMessage& message,
                            const SharedBytes& payload) override;
  void OnCoordinatorDisconnected(uint32_t peer) override;
  void SaveBlocks();
  void WriteNextBlock();
  void ReadBlock(uint32_t recipient, const Digest& name, uint32_t index);
  // Returns false if the recipient's link is congested.
  bool DeliverBlock(uint32_t recipient, const Digest& name, uint32_t index, const Bytes& content);

  BlockCache& cache_;
  CoordinatorLinks& peers_;
  DeviceDisks device_disks_;
  const size_t read_ahead_count_;
  std::vector<Digest> unsaved_names_;  // The last one is written first.
  // By recipient and block name: until when the block is not read again, or nullopt during its
  // read.
  std::map<std::pair<uint32_t, Digest>, std::optional<uint64_t>> reads_;
  ReadAllowance allowance_;
  uint64_t progress_tick_ = 0;  // When a read last ended, or none was running.
  uint32_t open_peers_ = 0;     // One bit for each coordinator id.
  uint64_t saved_count_ = 0;
  uint64_t restored_count_ = 0;
  disk_cache::DiskCache files_;
};

}  // namespace codedlm::coordinator
