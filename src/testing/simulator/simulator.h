#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <string_view>
#include <vector>

#include "model/generated_model.h"
#include "testing/simulator/scenario.h"

namespace codedlm::testing {

// How often notable things happened, by name. Tests use them to show that scenarios reach the paths
// that they are meant to reach.
using EventCounts = std::map<std::string_view, uint64_t>;

struct SimulationResult {
  std::string violation;  // Empty if every promise held.
  uint64_t trace_hash = 0;
  EventCounts counts;
};

struct SeedRangeResult {
  std::map<uint64_t, std::string> violations;  // By seed.
  EventCounts counts;
};

// Runs whole stations in virtual time. Thread-safe.
class Simulator {
 public:
  Simulator();

  // The result depends only on `scenario`. With `logs_virtual_time`, the default logger's lines get
  // the virtual time; no other simulation may then run concurrently.
  SimulationResult RunScenario(const Scenario& scenario, bool logs_virtual_time = false) const;
  SeedRangeResult RunSeeds(const std::vector<uint64_t>& seeds, size_t thread_count) const;

 private:
  // By weight bits and arithmetic version.
  std::map<std::pair<uint32_t, uint32_t>, model::GeneratedModel> models_;
};

}  // namespace codedlm::testing
