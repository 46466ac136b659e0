#include "coordinator/control/state/crash_record.h"

#include <map>
#include <span>
#include <utility>

namespace codedlm::coordinator {

bool CrashRecord::IsRequestFatal(uint32_t coordinator_count) const {
  if (crashes.size() < kIsolationCrashCount + 2) return false;
  std::map<uint32_t, int> margins;  // By coordinator id.
  for (const OwnerCrash& crash : std::span(crashes).subspan(kIsolationCrashCount))
    margins[crash.coordinator_id] += crash.was_only_request ? 1 : -1;
  std::erase_if(margins, [](const auto& entry) { return entry.second <= 0; });
  return margins.size() >= std::min(coordinator_count, 2U) ||
         (!margins.empty() &&
          std::cmp_greater_equal(margins.begin()->second, kMaxCrashCount - kIsolationCrashCount));
}

bool CrashRecord::DiscountCrashes(uint32_t coordinator_id) {
  bool is_changed = false;
  for (OwnerCrash& crash : crashes) {
    if (crash.coordinator_id == coordinator_id)
      is_changed |= std::exchange(crash.was_only_request, false);
  }
  return is_changed;
}

uint32_t CrashRecord::ChooseIsolationOwner(const std::vector<uint32_t>& candidates) const {
  // The owner of the last crash comes last, because a refusal needs a second coordinator.
  return std::ranges::min(candidates, {}, [this](uint32_t id) {
    return std::pair(id == crashes.back().coordinator_id, CountCrashes(id));
  });
}

}  // namespace codedlm::coordinator
