#pragma once

#include "testing/simulator/simulated_station.h"

namespace codedlm::testing {

// Carries out Scenario::repair on the coordinator that miscomputes.
class SimulatedTechnician {
 public:
  SimulatedTechnician(Scheduler& scheduler, const Scenario& scenario, SimulatedStation& station)
      : scheduler_(scheduler), scenario_(scenario), station_(station) {}

  // Call periodically, with any replica, from the start of the scenario's time.
  void InspectReplica(coordinator::RequestLog& log);
  // Whether a repair has started and not ended.
  bool IsWorking() const { return step_ != Step::kWaiting && step_ != Step::kDone; }
  bool IsDone() const { return step_ == Step::kDone; }

 private:
  enum class Step { kWaiting, kTraveling, kCommitting, kInstalling, kDone };

  void StartRepair();
  void CommitRepair(coordinator::RequestLog& log) const;

  Scheduler& scheduler_;
  const Scenario& scenario_;
  SimulatedStation& station_;
  Step step_ = Step::kWaiting;
};

}  // namespace codedlm::testing
