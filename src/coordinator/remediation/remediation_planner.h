#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "coding/code.h"
#include "coordinator/control/state/node_record.h"
#include "coordinator/control/state/records.h"
#include "coordinator/remediation/code_limits.h"

// Pure functions that decide what a station does by itself about failed boards.
// docs/design/attrition.md has the rules.

namespace codedlm::coordinator {

// For how long one coordinator has observed a node in each state, without an interruption.
struct NodeTimers {
  uint32_t generation = 0;
  Duration absent_time{};
  Duration present_time{};
  Duration convicted_time{};           // Excluded, or on probation.
  uint64_t memory_bytes = UINT64_MAX;  // As a device has last reported it.
  Duration undersized_time{};          // With too little memory for its shards of the present k.
  uint32_t loaded_shard_count = 0;
  Duration loading_time{};  // For which it still counts as loading, unless it loads another shard.
  Duration stalled_time{};  // Rebuilding without a further shard, while most devices are ready.
  // Its predecessor was stalled, and it has not been ready yet. The cause is then not the board.
  bool has_stalled_predecessor = false;
};

struct RemediationView {
  uint32_t GetDataShardCount() const {
    return status.maintenance.GetDataShardCount(code.GetDeviceCount(), code.GetDataShardCount());
  }

  coding::Code code;  // As configured.
  Duration board_failure_timeout{};
  Duration refusal_timeout{};
  CodeLimits limits;
  StationStatus status;
  std::vector<NodeTimers> devices;
  std::vector<NodeTimers> coordinators;
};

// Adds `elapsed` to the timers, for the states in `view.status`.
void AdvanceTimers(Duration elapsed, RemediationView& view);

// Returns the nodes that a spare should take over, the most urgent first.
std::vector<NodeKey> ListFailedNodes(const RemediationView& view);
// Returns an excluded device that should get its probation now.
std::optional<uint32_t> ChooseProbationSlot(const RemediationView& view);
// Returns the k that the station should have now.
uint32_t ChooseDataShardCount(const RemediationView& view);
// Whether the devices for a quorum of the present k have been absent for the refusal timeout.
bool IsQuorumLost(const RemediationView& view);
// Whether the devices lack a quorum, and will get one without the return of any board: by loading
// their shards, or through a spare or a re-encoding that is due within five refusal timeouts.
bool IsRecoveryExpected(const RemediationView& view);

}  // namespace codedlm::coordinator
