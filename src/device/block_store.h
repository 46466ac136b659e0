#pragma once

#include <cstdint>
#include <functional>
#include <list>
#include <unordered_map>

#include "base/bytes.h"
#include "base/digest.h"
#include "protocol/device_memory.h"

namespace codedlm::device {

// A device's cache shares by block name, within a byte budget. A holder is a coordinator id below
// 32. Blocks without a holder are evicted first, then those that no holder has pinned. A pinned
// block is never evicted.
class BlockStore {
 public:
  static constexpr size_t kMaxHeldBlockCount = size_t{1} << 18;

  // `holders` has one bit for each holder of the evicted block. Must not call this object.
  using EvictionHandler = std::function<void(const Digest& name, uint32_t holders)>;

  void SetEvictionHandler(EvictionHandler handler) { on_evicted_ = std::move(handler); }
  // Evicts blocks without a pin until the rest fits, or none is left.
  void SetBudget(uint64_t budget_bytes);
  // Keeps this much of the budget free. Fails, and changes nothing, if pinned blocks occupy it.
  bool SetReservedBytes(uint64_t reserved_bytes);
  // `holders` has one bit for each holder whose pins do not count until the next call.
  void SetSilentHolders(uint32_t holders);

  // Also pins the block, which need not be stored. Returns false if `kMaxHeldBlockCount` other
  // blocks are held.
  bool RetainBlock(const Digest& name, uint32_t holder);
  // Does nothing unless `holder` holds the block.
  void SetPinned(const Digest& name, uint32_t holder, bool is_pinned);
  void ReleaseBlock(const Digest& name, uint32_t holder);
  void ReleaseAllBlocks(uint32_t holder);

  // Stores or replaces a share. Returns false, and changes nothing, if pinned blocks leave no room.
  bool StoreBlock(const Digest& name, SharedBytes share);

  // Returns null if the block is not stored.
  SharedBytes FindShare(const Digest& name) const;
  // Returns a mask with one bit for each holder.
  uint32_t GetHolders(const Digest& name) const;
  uint64_t GetUsedBytes() const { return used_bytes_; }

 private:
  // Has a share, a holder, or both.
  struct Entry {
    SharedBytes share;
    uint32_t holders = 0;
    uint32_t pins = 0;  // A subset of `holders`.
    // Null if the block is pinned or has no share.
    std::list<Digest>* eviction_queue = nullptr;
    std::list<Digest>::iterator eviction_position;
  };
  using EntryMap = std::unordered_map<Digest, Entry, DigestHash>;

  static uint64_t GetChargedBytes(const SharedBytes& share) {
    return share ? share->capacity() + protocol::kDeviceBlockOverheadBytes : 0;
  }
  void RemoveHolder(EntryMap::iterator position, uint32_t holder);
  // Moves the entry to the end of the eviction queue that matches its state, if any does.
  void RequeueEntry(EntryMap::value_type& item);
  void DequeueEntry(Entry& entry);
  void EvictToBudget();

  EntryMap entries_;
  std::list<Digest> released_queue_;  // Blocks without a holder, least recently released first.
  std::list<Digest> unpinned_queue_;  // Held blocks without a pin, least recently unpinned first.
  EvictionHandler on_evicted_;
  uint32_t silent_holders_ = 0;
  uint64_t budget_bytes_ = 0;
  uint64_t reserved_bytes_ = 0;
  uint64_t used_bytes_ = 0;
  uint64_t evictable_bytes_ = 0;  // Of the blocks in both queues.
};

}  // namespace codedlm::device
