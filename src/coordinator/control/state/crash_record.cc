#include "coordinator/control/state/crash_record.h"

#include <set>
#include <span>

namespace codedlm::coordinator {

bool CrashRecord::IsRequestFatal(uint32_t coordinator_count) const {
  if (crashes.size() < kIsolationCrashCount + 2) return false;
  std::set<uint32_t> coordinator_ids;
  for (const OwnerCrash& crash : std::span(crashes).subspan(kIsolationCrashCount)) {
    if (crash.was_only_request) coordinator_ids.insert(crash.coordinator_id);
  }
  return coordinator_ids.size() >= std::min(coordinator_count, 2U) ||
         (!coordinator_ids.empty() && crashes.size() >= kMaxCrashCount);
}

uint32_t CrashRecord::ChooseIsolationOwner(const std::vector<uint32_t>& candidates) const {
  // The owner of the last crash comes last, because a refusal needs a second coordinator.
  return std::ranges::min(candidates, {}, [this](uint32_t id) {
    return std::pair(id == crashes.back().coordinator_id, CountCrashes(id));
  });
}

}  // namespace codedlm::coordinator
