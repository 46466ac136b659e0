#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <string_view>

// Runs the production store of three voters, or of one, on a model of etcd in virtual time.
// docs/development/simulator.md describes the faults and the checks.

namespace codedlm::testing {

using StoreEventCounts = std::map<std::string_view, uint64_t>;

struct StoreSimulationResult {
  std::string violation;  // Empty if every check held.
  StoreEventCounts event_counts;
  uint64_t trace_hash = 0;
};

// It logs each step at the debug level.
StoreSimulationResult SimulateStore(uint64_t seed);

}  // namespace codedlm::testing
