#include "coordinator/rounds/cache_round_queue.h"

#include <algorithm>
#include <array>

namespace codedlm::coordinator {
namespace {

// For each priority. A round starts if the active ones are below both. The four priorities together
// stay below the limits of a device's RoundServer, which the weight rounds share.
constexpr size_t kMaxActiveCacheRoundCount = 200;
constexpr size_t kMaxActiveCacheBytesPerDevice = 4 << 20;  // Of the inputs and the replies.
constexpr size_t kCacheRoundPriorityCount = 4;

size_t GetPriorityIndex(const RoundSpec& spec) {
  return (spec.request.is_background() ? 2 : 0) + (spec.request.is_bulk() ? 1 : 0);
}

}  // namespace

std::optional<CacheRoundQueue::Entry> CacheRoundQueue::TakeNextRound() {
  if (entries_.empty()) return std::nullopt;
  std::array<size_t, kCacheRoundPriorityCount> round_counts{};
  std::array<size_t, kCacheRoundPriorityCount> byte_counts{};
  for (const auto& [id, round] : active_rounds_) {
    if (!round->spec.request.has_cache()) continue;
    const size_t index = GetPriorityIndex(round->spec);
    ++round_counts[index];
    byte_counts[index] += round->input.size() + round->spec.reply_bytes / data_shard_count_;
  }
  const auto next = std::ranges::find_if(entries_, [&](const Entry& entry) {
    const size_t index = GetPriorityIndex(entry.spec);
    return round_counts[index] < kMaxActiveCacheRoundCount &&
           byte_counts[index] < kMaxActiveCacheBytesPerDevice;
  });
  if (next == entries_.end()) return std::nullopt;
  Entry entry = std::move(*next);
  entries_.erase(next);
  return entry;
}

void CacheRoundQueue::RemoveLane(uint32_t lane) {
  entries_.remove_if([&](const Entry& entry) { return entry.spec.request.lane() == lane; });
}

}  // namespace codedlm::coordinator
