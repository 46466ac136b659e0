#pragma once

#include <algorithm>
#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <vector>

#include "coordinator/control/log/request_log.h"
#include "coordinator/engine/engine.h"
#include "coordinator/remediation/remediation_controller.h"
#include "testing/fakes/simulated_disk.h"
#include "testing/fakes/simulated_store.h"
#include "testing/simulator/promise_checker.h"

namespace codedlm::testing {

// What an engine needs for one k.
struct EngineSetup {
  coordinator::EngineOptions options;  // Except the coordinator id.
  std::vector<Bytes> head_shards;      // See HeadRoundTap.
};

// What the coordinators of one simulation share.
struct CoordinatorEnvironment {
  Scheduler& scheduler;
  SimulatedNetwork& network;
  SimulatedStore& store;
  PromiseChecker& checker;
  std::map<std::string_view, uint64_t>& round_event_counts;  // See RoundEventTap.
  std::function<const EngineSetup&(uint32_t data_shard_count)> get_engine_setup;
  coordinator::RemediationController::Options remediation;  // Except the engine's k.
  bool can_reencode = false;  // Otherwise an engine sends its hello without waiting for the store.
  uint32_t max_jobs_per_owner = 0;
  Duration refusal_timeout{};
  Duration max_task_delay{};
  const Scenario& scenario;
};

// A machine that runs the production Engine, RequestLog and RemediationController on two loops, as
// a coordinator process does. It reports what the engine does to the checker. The process starts
// with the machine.
class SimulatedCoordinator {
 public:
  // What an HTTP server would hold: it ends with the process.
  struct Api {
    coordinator::RequestLog& log;
    std::map<const void*, coordinator::Subscription> subscriptions;  // By client; never iterated.
  };

  SimulatedCoordinator(const CoordinatorEnvironment& environment, uint32_t id,
                       MemoryCacheDirectory* cache_directory);
  ~SimulatedCoordinator();

  // Kills the process first if it is running.
  void StartProcess();
  void KillProcess();
  bool IsRunning() const { return process_ != nullptr; }
  void SetPaused(bool is_paused);
  // Applies from the next start of the process.
  void SetGeneration(uint32_t generation) { generation_ = std::max(generation_, generation); }
  // Ends the miscomputation, and restarts a running process. A positive `generation` is that of
  // another board, with an empty disk.
  void RepairBoard(uint32_t generation);
  // Flips one bit in a random kind of the running process's long-lived memory.
  void FlipBit();
  // The running process then computes wrong tokens and accuses an honest device, until a check of
  // its code fails and it restarts.
  void DamageCode();
  uint32_t GetSelfCheckFailureCount() const { return failure_count_; }

  // Runs `call` on the control loop, unless the process is dead or dies first.
  void PostCall(std::function<void(Api&)> call);

  // The engine's last report.
  const coordinator::GeneratorStatus& GetEngineStatus() const { return engine_status_; }

 private:
  class Process;

  const CoordinatorEnvironment& environment_;
  const uint32_t id_;
  MemoryCacheDirectory* const cache_directory_;  // May be null.
  SimulatedLoop engine_loop_;
  SimulatedLoop control_loop_;
  coordinator::GeneratorStatus engine_status_;
  uint32_t failure_count_ = 0;  // On the disk.
  uint32_t generation_ = 0;
  bool is_repaired_ = false;
  std::unique_ptr<Process> process_;
};

}  // namespace codedlm::testing
