#include "device/block_store.h"

#include <utility>

namespace codedlm::device {

void BlockStore::SetBudget(uint64_t budget_bytes) {
  budget_bytes_ = budget_bytes;
  EvictToBudget();
}

bool BlockStore::SetReservedBytes(uint64_t reserved_bytes) {
  if (reserved_bytes > 0 && used_bytes_ - evictable_bytes_ + reserved_bytes > budget_bytes_)
    return false;
  reserved_bytes_ = reserved_bytes;
  EvictToBudget();
  return true;
}

void BlockStore::SetSilentHolders(uint32_t holders) {
  const uint32_t changed_holders = std::exchange(silent_holders_, holders) ^ holders;
  if (changed_holders == 0) return;
  for (auto& item : entries_) {
    if ((item.second.pins & changed_holders) != 0) RequeueEntry(item);
  }
}

bool BlockStore::RetainBlock(const Digest& name, uint32_t holder) {
  if (GetHolders(name) == 0 && entries_.size() - released_queue_.size() >= kMaxHeldBlockCount) {
    return false;
  }
  entries_[name].holders |= 1U << holder;
  SetPinned(name, holder, true);
  return true;
}

void BlockStore::SetPinned(const Digest& name, uint32_t holder, bool is_pinned) {
  const uint32_t mask = 1U << holder;
  const auto position = entries_.find(name);
  if (position == entries_.end() || (position->second.holders & mask) == 0) return;
  uint32_t& pins = position->second.pins;
  pins = is_pinned ? pins | mask : pins & ~mask;
  RequeueEntry(*position);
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
  const uint64_t old_bytes = is_new ? 0 : GetChargedBytes(position->second.share);
  const uint64_t new_bytes = GetChargedBytes(share);
  const bool is_pinned = !is_new && position->second.eviction_queue == nullptr;
  if (used_bytes_ - evictable_bytes_ - (is_pinned ? old_bytes : 0) + new_bytes + reserved_bytes_ >
      budget_bytes_) {
    return false;
  }

  auto& item = *entries_.try_emplace(name).first;
  DequeueEntry(item.second);
  item.second.share = std::move(share);
  used_bytes_ += new_bytes - old_bytes;
  EvictToBudget();
  RequeueEntry(item);
  return true;
}

SharedBytes BlockStore::FindShare(const Digest& name) const {
  const auto position = entries_.find(name);
  return position == entries_.end() ? nullptr : position->second.share;
}

uint32_t BlockStore::GetHolders(const Digest& name) const {
  const auto position = entries_.find(name);
  return position == entries_.end() ? 0 : position->second.holders;
}

void BlockStore::RemoveHolder(EntryMap::iterator position, uint32_t holder) {
  Entry& entry = position->second;
  const uint32_t mask = 1U << holder;
  if ((entry.holders & mask) == 0) return;
  const bool was_pinned = (entry.pins & mask) != 0;
  entry.holders &= ~mask;
  entry.pins &= ~mask;
  if (entry.holders == 0 && !entry.share) {
    entries_.erase(position);
  } else if (entry.holders == 0 || was_pinned) {
    RequeueEntry(*position);
  }
}

void BlockStore::RequeueEntry(EntryMap::value_type& item) {
  Entry& entry = item.second;
  DequeueEntry(entry);
  if (!entry.share || (entry.pins & ~silent_holders_) != 0) return;
  entry.eviction_queue = entry.holders == 0 ? &released_queue_ : &unpinned_queue_;
  entry.eviction_position = entry.eviction_queue->insert(entry.eviction_queue->end(), item.first);
  evictable_bytes_ += GetChargedBytes(entry.share);
}

void BlockStore::DequeueEntry(Entry& entry) {
  if (entry.eviction_queue == nullptr) return;
  std::exchange(entry.eviction_queue, nullptr)->erase(entry.eviction_position);
  evictable_bytes_ -= GetChargedBytes(entry.share);
}

void BlockStore::EvictToBudget() {
  while (used_bytes_ + reserved_bytes_ > budget_bytes_ && evictable_bytes_ > 0) {
    const auto position =
        entries_.find((released_queue_.empty() ? unpinned_queue_ : released_queue_).front());
    Entry& entry = position->second;
    DequeueEntry(entry);
    used_bytes_ -= GetChargedBytes(std::exchange(entry.share, nullptr));
    if (entry.holders == 0) {
      entries_.erase(position);
    } else if (on_evicted_) {
      on_evicted_(position->first, entry.holders);
    }
  }
}

}  // namespace codedlm::device
