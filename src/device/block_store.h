#pragma once

#include <cstdint>
#include <list>
#include <unordered_map>

#include "base/bytes.h"
#include "base/digest.h"
#include "protocol/device_memory.h"

namespace codedlm::device {

// A device's cache shares by block name, within a byte budget. A holder is a coordinator id below
// 32. A block that has a holder is never evicted to make room for another.
class BlockStore {
 public:
  static constexpr size_t kMaxHeldBlockCount = size_t{1} << 18;

  // Evicts blocks without a holder until the rest fits, or none is left.
  void SetBudget(uint64_t budget_bytes);

  // The block need not be stored. Returns false if `kMaxHeldBlockCount` other blocks are held.
  bool RetainBlock(const Digest& name, uint32_t holder);
  void ReleaseBlock(const Digest& name, uint32_t holder);
  void ReleaseAllBlocks(uint32_t holder);

  // Stores or replaces a share. Returns false, and changes nothing, if held blocks leave no room.
  bool StoreBlock(const Digest& name, SharedBytes share);

  // Returns null if the block is not stored. Valid until the next SetBudget or StoreBlock.
  const Bytes* FindShare(const Digest& name) const;
  // Returns a mask with one bit for each holder.
  uint32_t GetHolders(const Digest& name) const;
  uint64_t GetUsedBytes() const { return used_bytes_; }

 private:
  // Has a share, a holder, or both.
  struct Entry {
    SharedBytes share;
    uint32_t holders = 0;
    std::list<Digest>::iterator eviction_position;  // Valid if `holders` is 0.
  };
  using EntryMap = std::unordered_map<Digest, Entry, DigestHash>;

  static uint64_t GetChargedBytes(const SharedBytes& share) {
    return share ? share->capacity() + protocol::kDeviceBlockOverheadBytes : 0;
  }
  void RemoveHolder(EntryMap::iterator position, uint32_t holder);
  void EvictToBudget();

  EntryMap entries_;
  std::list<Digest> eviction_order_;  // Blocks without a holder, least recently released first.
  uint64_t budget_bytes_ = 0;
  uint64_t used_bytes_ = 0;
  uint64_t held_bytes_ = 0;
};

}  // namespace codedlm::device
