#pragma once

#include <optional>
#include <set>
#include <string>
#include <vector>

#include "admin/restart_check.h"
#include "base/event_loop.h"
#include "station/spec_record.h"

namespace codedlm::admin {

// A board that reports, compared with the spec.
struct RolloutBoard {
  std::string GetName() const;  // As in RolloutState.
  // A board's name changes if the spec adds or removes its coordinator, so any node's name counts.
  bool IsReleased(const station::RolloutState& rollout) const;

  StatusNodes nodes;  // Not empty. A coordinator is the first.
  bool is_outdated = false;
  bool is_starting = false;  // As in BoardReport.
  // Not empty if it has rejected the spec's revision.
  std::string rejection_reason;
  bool has_error = false;        // Its nodes cannot run with their present files.
  bool has_write_error = false;  // As in BoardReport.
  bool is_on_trial = false;      // As in BoardReport.
};

// What one coordinator observes.
struct RolloutView {
  Json status;  // Its body of GET /v1/status.
  std::vector<RolloutBoard> boards;
  bool are_all_boards_known = true;  // Every running board has had the time to report.
  // The coordinators that have had the store with the spec's configuration.
  std::set<size_t> updated_coordinator_ids;
  bool is_station_drained = false;
  bool is_idle = false;  // This coordinator is drained, and has nothing more to hand over.
  uint32_t open_answer_count = 0;  // Of the clients that wait on this coordinator.
  Duration stalled_time{};         // Since the last new step or `awaited` text.
};

struct RolloutStep {
  // What the store must have next. A change of `rollout.owns_station_drain` starts or ends the
  // station's drain in the same transaction.
  station::SpecRecord record;
  std::string awaited;  // For the operator. Empty once every board has the spec or has rejected it.
  // The computed tokens of the requests that a drain waits for. A change is progress.
  std::optional<uint64_t> drain_token_count;
};

// Gives each of the record's stalled_boards a rejection_reason.
void MarkStalledBoards(const station::SpecRecord& record, std::vector<RolloutBoard>& boards);

// Returns a board whose rejection shows that the spec is at fault, or null. A device can be
// tampered with, so that takes a coordinator that has tried its files, or over `max_faulty_count`
// devices.
const RolloutBoard* FindRollbackCause(const std::vector<RolloutBoard>& boards,
                                      size_t max_faulty_count);

// Returns the next step towards `record`. Every coordinator may call it, and commits the result
// only if the store still has `record`. Unless the rollout is all at once, at most one board is
// released, and only if the station can spare it. A failure gives a generation that rolls back.
RolloutStep PlanRollout(const station::SpecRecord& record, const RolloutView& view);

// Whether `board` gets its files now. Another node may have failed since its release.
bool MayInstallFiles(const station::RolloutState& rollout, const RolloutBoard& board,
                     const Json& status, bool is_station_drained);

}  // namespace codedlm::admin
