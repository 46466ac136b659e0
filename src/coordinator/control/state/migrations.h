#pragma once

#include <span>
#include <string_view>

#include "coordinator/control/state/station_state.h"

namespace codedlm::coordinator {

inline constexpr size_t kMaxMigrationWrites = 128;

// Converts the records of the previous cluster version. Its number is its index in ListMigrations.
struct Migration {
  uint32_t cluster_version = 0;
  std::string_view name;
  // Adds at most kMaxMigrationWrites writes for records that are not yet converted, and none once
  // all are. No WriteQueue commits meanwhile, so only other keys need conditions. It must not
  // overwrite a key of a request, because the snapshot omits those.
  void (*plan)(const StationState& state, store::Transaction& transaction) = nullptr;
};

std::span<const Migration> ListMigrations();

// Returns the transaction that sets target_version, which starts the migrations.
store::Transaction PlanVersionRaise(const StationState& state, uint32_t target_version);
// Requires a record that IsMigrating. Returns the next batch of writes together with the record's
// progress, so that any coordinator can continue after a crash. The last one sets the version.
store::Transaction PlanMigrationStep(const StationState& state,
                                     std::span<const Migration> migrations);

// Returns kUnavailable while the cluster version is below `min_version`.
Status RequireClusterVersion(const StationState& state, uint32_t min_version);

}  // namespace codedlm::coordinator
