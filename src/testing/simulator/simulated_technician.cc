#include "testing/simulator/simulated_technician.h"

#include "coordinator/control/audit/audit_writes.h"
#include "coordinator/control/state/station_state.h"

namespace codedlm::testing {
namespace {

constexpr uint32_t kReplacementGeneration = 1;

}  // namespace

void SimulatedTechnician::InspectReplica(coordinator::RequestLog& log) {
  if (!scenario_.repair || !log.CheckStoreAccess().IsOk()) return;
  const CoordinatorRepair& repair = *scenario_.repair;
  const uint32_t id = scenario_.miscomputing_id;
  if (step_ == Step::kWaiting) {
    if (!repair.awaits_quarantine || log.GetState().IsQuarantined(id)) StartRepair();
    return;
  }
  if (step_ != Step::kCommitting) return;
  if (log.GetState().GetTrustRevision(id) == 0) return CommitRepair(log);
  step_ = Step::kInstalling;
  scheduler_.ScheduleEvent(repair.overlap, [this, id] {
    if (scenario_.repair->replaces_board)
      station_.GetCoordinator(id).RepairBoard(kReplacementGeneration);
    step_ = Step::kDone;
  });
}

void SimulatedTechnician::StartRepair() {
  const CoordinatorRepair& repair = *scenario_.repair;
  const uint32_t id = scenario_.miscomputing_id;
  step_ = Step::kTraveling;
  if (repair.peer_store_delay > Duration::zero()) {
    const NodeMask peer = NodeMask{1} << (id + 1) % kSimulatedCoordinatorCount;
    const Fault power_cut{.duration = std::chrono::milliseconds(100),
                          .kind = FaultKind::kPowerLoss,
                          .targets = peer | NodeMask{1} << id};
    const Fault store_delay{
        .duration = repair.peer_store_delay, .kind = FaultKind::kPauseStoreMember, .targets = peer};
    scheduler_.ScheduleEvent({}, [=, this] {
      station_.StartFault(store_delay);
      station_.StartFault(power_cut);
    });
  }
  scheduler_.ScheduleEvent(repair.delay, [this, id] {
    if (!scenario_.repair->replaces_board) station_.GetCoordinator(id).RepairBoard(0);
    step_ = Step::kCommitting;
  });
}

// Both writes are idempotent.
void SimulatedTechnician::CommitRepair(coordinator::RequestLog& log) const {
  const uint32_t id = scenario_.miscomputing_id;
  if (scenario_.repair->replaces_board) {
    return log.AddAdmissions(
        {{.is_coordinator = true, .node_id = id, .generation = kReplacementGeneration}},
        [](const Status&) {});
  }
  log.CommitCommand({.resource = "quarantine"},
                    coordinator::MakeQuarantineRelease(id, log.GetRevision()),
                    [](const Status&) {});
}

}  // namespace codedlm::testing
