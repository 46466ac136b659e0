#pragma once

#include <algorithm>
#include <chrono>
#include <cstdint>
#include <vector>

#include "base/event_loop.h"
#include "coordinator/generator/generator.h"

namespace codedlm::coordinator {

// A crash of a request's owner, from the report that the dying process wrote.
struct OwnerCrash {
  bool operator==(const OwnerCrash&) const = default;

  uint64_t report_id = 0;
  uint32_t coordinator_id = 0;
  bool was_only_request = false;  // Cleared by CrashRecord::DiscountCrashes.
};

// The crashes of a request's owners since it last passed a probation. Kills and power cuts write no
// report, so they are never here.
struct CrashRecord {
  // If only one coordinator can run a request, no second one can confirm that it is the cause.
  static constexpr size_t kMaxCrashCount = kIsolationCrashCount + 6;
  // A request that IsRequestFatal runs nowhere for this long before its refusal, to show whether
  // the coordinators also crash without it.
  static constexpr Duration kControlPeriod = std::chrono::seconds(30);

  bool operator==(const CrashRecord&) const = default;

  size_t CountCrashes(uint32_t coordinator_id) const {
    return std::ranges::count(crashes, coordinator_id, &OwnerCrash::coordinator_id);
  }
  bool NeedsIsolation() const { return crashes.size() >= kIsolationCrashCount; }
  // Whether it has crashed two coordinators as their only request, so that no faulty board and no
  // other request explains the crashes. A coordinator counts only if those are most of its crashes
  // since the isolation, so each use of DiscountCrashes doubles the number that it needs.
  bool IsRequestFatal(uint32_t coordinator_count) const;
  // Call if the coordinator has crashed during the control period. Returns whether that changes the
  // record.
  bool DiscountCrashes(uint32_t coordinator_id);
  // An owner clears `crashes` once it has run the request for this long and computed a token. The
  // time doubles at each use, so no interval between crashes hides a fatal request.
  Duration GetProbationTime() const {
    return std::chrono::seconds(10) * (1 << std::min(passed_probation_count, 16U));
  }
  // Returns the one of `candidates`, which must not be empty, that has crashed least often.
  uint32_t ChooseIsolationOwner(const std::vector<uint32_t>& candidates) const;

  std::vector<OwnerCrash> crashes;
  uint32_t passed_probation_count = 0;
};

}  // namespace codedlm::coordinator
