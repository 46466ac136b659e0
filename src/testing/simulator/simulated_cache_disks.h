#pragma once

#include <list>
#include <map>
#include <string_view>
#include <vector>

#include "testing/fakes/simulated_disk.h"
#include "testing/simulator/scenario.h"

namespace codedlm::testing {

// The disk caches of a simulated station, and their faults.
class SimulatedCacheDisks {
 public:
  SimulatedCacheDisks(Scheduler& scheduler, const Scenario& scenario);

  // Returns null if the scenario has no disk caches.
  MemoryCacheDirectory* FindDirectory(NodeId node) {
    return directories_.empty() ? nullptr : &directories_[node];
  }
  void ApplyOneTimeEffect(const Fault& fault, NodeId node);
  void ApplyActiveFaults(const std::list<Fault>& faults);
  void CountEvents(std::map<std::string_view, uint64_t>& counts) const;

 private:
  Scheduler& scheduler_;
  std::vector<MemoryCacheDirectory> directories_;  // By node.
};

}  // namespace codedlm::testing
