#pragma once

#include <cstdint>
#include <deque>
#include <list>
#include <map>
#include <set>
#include <utility>
#include <vector>

#include "testing/device_fixtures/simulated_device.h"
#include "testing/simulator/scenario.h"
#include "testing/simulator/simulated_cache_disks.h"
#include "testing/simulator/simulated_coordinator.h"

namespace codedlm::testing {

// The machines of one scenario, and the faults that act on them. Faults may overlap.
class SimulatedStation {
 public:
  SimulatedStation(Scheduler& scheduler, const Scenario& scenario, const model::Model& model,
                   PromiseChecker& checker);

  SimulatedCoordinator& GetCoordinator(uint32_t id) { return coordinators_[id]; }
  const SimulatedStore& GetStore() const { return store_; }
  // Whether every engine reports every device as ready.
  bool AreAllDevicesReady() const;
  bool AreAllEnginesIdle() const;
  const std::map<std::string_view, uint64_t>& GetRoundEventCounts() const {
    return round_event_counts_;
  }
  uint64_t GetEvidenceCount() const { return evidence_count_; }

  // Starts `fault` now, and ends it after its duration. Never call it from a task of its target.
  void StartFault(const Fault& fault);
  // Ends all faults, and ignores later ones.
  void HealFaults();
  // Does what an operator does about an exclusion.
  void ReplaceExcludedBoards(const std::vector<coordinator::SlotRecord>& records);
  // Approves the scenario's spares. Call it once, while the station runs.
  void ApproveSpares();
  // Lets each spare that `admissions` name take over its node, without the node's active faults.
  void InstallSpares(const std::vector<coordinator::AdmissionRecord>& admissions);

  const SimulatedCacheDisks& GetCacheDisks() const { return cache_disks_; }

 private:
  CoordinatorEnvironment MakeEnvironment();
  const EngineSetup& GetEngineSetup(uint32_t data_shard_count);
  Result<std::string> CheckEvidence(const coding::Evidence& evidence);
  Result<std::vector<coordinator::AdmissionRecord>> PlanTakeover(
      const coordinator::SpareRecord& spare, coordinator::NodeKey node);
  // `generation` is that of the next board by default.
  void ReplaceBoard(uint32_t slot, uint32_t generation = 0, std::string key_fingerprint = "");
  void ApplyOneTimeEffect(const Fault& fault, NodeId node);
  // Brings nodes and links to the state that the active faults require.
  void ApplyActiveFaults();
  void UpdateLinks();
  void UpdateDevice(uint32_t slot);
  bool HasActiveFault(NodeId node, std::initializer_list<FaultKind> kinds) const;
  bool IsNodeDown(NodeId node) const;
  NodeId GetNodeCount() const { return GetDeviceNode(devices_.size()); }

  Scheduler& scheduler_;
  const Scenario& scenario_;
  const model::Model& model_;
  PromiseChecker& checker_;
  const coordinator::MemoryLimits memory_limits_;
  std::map<uint32_t, EngineSetup> engine_setups_;  // By k.
  SimulatedCacheDisks cache_disks_{scheduler_, scenario_};
  SimulatedNetwork network_;
  SimulatedStore store_;
  std::map<std::string_view, uint64_t> round_event_counts_;
  const CoordinatorEnvironment environment_;
  std::deque<SimulatedCoordinator> coordinators_;
  std::deque<SimulatedDevice> devices_;
  std::list<Fault> active_faults_;
  std::set<std::pair<uint32_t, uint32_t>> replaced_liars_;  // Slot and certificate generation.
  std::set<std::string> installed_spares_;
  uint32_t issued_generation_ = 0;  // The highest of any node.
  uint64_t evidence_count_ = 0;
  bool is_healed_ = false;
};

}  // namespace codedlm::testing
