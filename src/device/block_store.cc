#include "device/block_store.h"

#include <utility>

namespace codedlm::device {

void BlockStore::SetBudget(uint64_t budget_bytes) {
  budget_bytes_ = budget_bytes;
  EvictToBudget();
}

bool BlockStore::RetainBlock(const Digest& name, uint32_t holder) {
  if (GetHolders(name) == 0 && entries_.size() - eviction_order_.size() >= kMaxHeldBlockCount) {
    return false;
  }
  Entry& entry = entries_[name];
  if (entry.holders == 0 && entry.share) {
    eviction_order_.erase(entry.eviction_position);
    held_bytes_ += GetChargedBytes(entry.share);
  }
  entry.holders |= 1U << holder;
  return true;
}

void BlockStore::ReleaseBlock(const Digest& name, uint32_t holder) {
  const auto position = entries_.find(name);
  if (position != entries_.end()) RemoveHolder(position, holder);
}

void BlockStore::ReleaseAllBlocks(uint32_t holder) {
  for (auto position = entries_.begin(); position != entries_.end();) {
    RemoveHolder(position++, holder);
  }
}

bool BlockStore::StoreBlock(const Digest& name, SharedBytes share) {
  const auto position = entries_.find(name);
  const bool is_new = position == entries_.end();
  const bool is_held = !is_new && position->second.holders != 0;
  const uint64_t old_bytes = is_new ? 0 : GetChargedBytes(position->second.share);
  const uint64_t new_bytes = GetChargedBytes(share);
  if (held_bytes_ - (is_held ? old_bytes : 0) + new_bytes > budget_bytes_) return false;

  Entry& entry = entries_[name];
  entry.share = std::move(share);
  used_bytes_ += new_bytes - old_bytes;
  if (is_held) {
    held_bytes_ += new_bytes - old_bytes;
  } else {
    if (!is_new) eviction_order_.erase(entry.eviction_position);
    entry.eviction_position = eviction_order_.insert(eviction_order_.end(), name);
  }
  EvictToBudget();
  return true;
}

const Bytes* BlockStore::FindShare(const Digest& name) const {
  const auto position = entries_.find(name);
  return position == entries_.end() ? nullptr : position->second.share.get();
}

uint32_t BlockStore::GetHolders(const Digest& name) const {
  const auto position = entries_.find(name);
  return position == entries_.end() ? 0 : position->second.holders;
}

void BlockStore::RemoveHolder(EntryMap::iterator position, uint32_t holder) {
  Entry& entry = position->second;
  if (entry.holders == 0) return;
  entry.holders &= ~(1U << holder);
  if (entry.holders != 0) return;
  if (entry.share) {
    held_bytes_ -= GetChargedBytes(entry.share);
    entry.eviction_position = eviction_order_.insert(eviction_order_.end(), position->first);
  } else {
    entries_.erase(position);
  }
}

void BlockStore::EvictToBudget() {
  while (used_bytes_ > budget_bytes_ && !eviction_order_.empty()) {
    const auto position = entries_.find(eviction_order_.front());
    used_bytes_ -= GetChargedBytes(position->second.share);
    entries_.erase(position);
    eviction_order_.pop_front();
  }
}

}  // namespace codedlm::device
