#include "coordinator/control/scheduling/recent_prompts.h"

#include <algorithm>

namespace codedlm::coordinator {
namespace {

// For each coordinator. About as many contexts of 1,000 tokens as a board keeps resident.
constexpr size_t kMaxEndedPromptCount = 32;

}  // namespace

void RecentPrompts::RecordAnswers(const StationState& state, std::span<const CoordinatorView> views,
                                  const BlockNamer& namer) {
  for (std::deque<Entry>& entries : entries_) {
    for (Entry& entry : entries) entry.is_running = false;
  }
  for (const auto& [order, active] : state.GetUnfinishedRequests()) {
    const RequestRecord& request = *active->record;
    if (!request.owner_id || *request.owner_id >= entries_.size() || request.answer.empty() ||
        views[*request.owner_id].report.generator.delegated_request_ids.contains(request.id)) {
      continue;
    }
    std::deque<Entry>& entries = entries_[*request.owner_id];
    const auto entry = std::ranges::find(entries, request.id, &Entry::request_id);
    if (entry != entries.end()) {
      entry->is_running = true;
    } else {
      entries.push_back({request.id,
                         PromptNames(namer, request.spec.GetCacheScope(), request.spec.prompt),
                         true});
    }
  }
  for (uint32_t id = 0; id < entries_.size(); ++id) {
    std::deque<Entry>& entries = entries_[id];
    if (!views[id].IsAlive()) entries.clear();
    for (size_t count = std::ranges::count(entries, false, &Entry::is_running);
         count > kMaxEndedPromptCount; --count) {
      entries.erase(std::ranges::find(entries, false, &Entry::is_running));
    }
  }
}

std::vector<uint32_t> RecentPrompts::CountResidentTokens(const PromptNames& prompt) const {
  std::vector<uint32_t> counts(entries_.size());
  for (uint32_t id = 0; id < entries_.size(); ++id) {
    for (const Entry& entry : entries_[id])
      counts[id] = std::max(counts[id], prompt.CountCommonTokens(entry.prompt));
  }
  return counts;
}

}  // namespace codedlm::coordinator
