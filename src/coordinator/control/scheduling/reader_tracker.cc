#include "coordinator/control/scheduling/reader_tracker.h"

#include <algorithm>
#include <charconv>
#include <utility>

namespace codedlm::coordinator {

// An id is a digest in hexadecimal digits.
uint32_t HashRequestId(const std::string& id) {
  uint32_t hash = 0;
  std::from_chars(id.data(), id.data() + std::min(id.size(), 2 * sizeof(hash)), hash, 16);
  return hash;
}

void ReaderTracker::AdvanceTime(const StationState& state, std::span<const CoordinatorView> views,
                                Duration elapsed) {
  std::map<std::string, Duration> unread_times;
  for (const auto& [order, entry] : state.GetActiveRequests()) {
    const std::string& id = entry->record->id;
    const bool is_read = std::ranges::any_of(
        views, [hash = HashRequestId(id)](const auto& view) { return view.HasReader(hash); });
    if (is_read) continue;
    const std::chrono::seconds delay(entry->record->spec.unread_delay_seconds);
    unread_times[id] = (unread_times_.contains(id) ? GetUnreadTime(id) : -delay) + elapsed;
  }
  unread_times_ = std::move(unread_times);
  were_all_alive_ = std::ranges::all_of(views, &CoordinatorView::IsAlive);
}

Duration ReaderTracker::GetUnreadTime(const std::string& id) const {
  const auto position = unread_times_.find(id);
  return position == unread_times_.end() ? Duration::zero() : position->second;
}

}  // namespace codedlm::coordinator
