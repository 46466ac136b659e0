#pragma once

#include <span>
#include <vector>

#include "coordinator/control/scheduling/reader_tracker.h"
#include "coordinator/control/state/station_state.h"

namespace codedlm::coordinator {

// An active request, with the assignment that it is to have.
struct PlannedAssignment {
  const RequestRecord& GetRequest() const { return *entry->record; }

  const RequestEntry* entry = nullptr;
  Assignment assignment;
  const char* reason = "";  // Why the owner changes, for the process log.
};

// Returns the active requests with their committed assignments, by submission.
std::vector<PlannedAssignment> ListAssignments(const StationState& state);

// Returns the indexes of the `plans` without an owner, in the order in which they get one:
// background requests last; requests
// that have a reader first; then interrupted answers; then the user with the fewest running
// requests; then the user served longest ago; then the oldest request.
std::vector<size_t> OrderQueue(std::span<const PlannedAssignment> plans, const StationState& state,
                               const ReaderTracker& readers);

}  // namespace codedlm::coordinator
