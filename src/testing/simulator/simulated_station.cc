#include "testing/simulator/simulated_station.h"

#include <algorithm>

#include "coding/weight_shard.h"
#include "coding/weight_shard_encoder.h"
#include "model/model_text.h"
#include "protocol/device_memory.h"

namespace codedlm::testing {
namespace {

bool HasNode(NodeMask nodes, NodeId node) { return (nodes >> node & 1) != 0; }

bool DoesFaultBlockLink(const Fault& fault, NodeId source, NodeId destination) {
  const bool is_outgoing = HasNode(fault.targets, source) && HasNode(fault.peers, destination);
  const bool is_incoming = HasNode(fault.targets, destination) && HasNode(fault.peers, source);
  switch (fault.kind) {
    case FaultKind::kPowerLoss:
      return HasNode(fault.targets, source) || HasNode(fault.targets, destination);
    case FaultKind::kPartition:
      return is_outgoing || is_incoming;
    case FaultKind::kBlockOutgoing:
      return is_outgoing;
    case FaultKind::kBlockIncoming:
      return is_incoming;
    default:
      return false;
  }
}

coordinator::MemoryPlan MakeScenarioMemoryPlan(const Scenario& scenario,
                                               const model::ModelConfig& config) {
  coordinator::MemoryLimits limits{.coordinator_count = kSimulatedCoordinatorCount,
                                   .coordinator_bytes = 1'000'000'000,
                                   .device_bytes = 1'000'000'000};
  const coordinator::MemoryPlan sizes = *coordinator::MakeMemoryPlan(config, scenario.code, limits);
  limits.device_bytes = protocol::kDeviceOverheadBytes + sizes.shard_bytes +
                        scenario.device_block_count * sizes.block_share_bytes;
  if (scenario.resident_block_count) {
    limits.resident_cache_bytes = *scenario.resident_block_count * sizes.block_value_bytes;
  }
  return *coordinator::MakeMemoryPlan(config, scenario.code, limits);
}

}  // namespace

SimulatedStation::SimulatedStation(Scheduler& scheduler, const Scenario& scenario,
                                   const model::Model& model, PromiseChecker& checker)
    : scheduler_(scheduler),
      network_(scheduler, scenario.network),
      store_(scheduler, network_, scenario.store),
      environment_(MakeEnvironment(scenario, model, checker)) {
  for (uint32_t id = 0; id < kSimulatedCoordinatorCount; ++id) {
    coordinators_.emplace_back(environment_, id);
  }
  const coordinator::MemoryPlan& plan = environment_.engine_options.memory_plan;
  for (uint32_t slot = 0; slot < scenario.code.GetDeviceCount(); ++slot) {
    devices_.emplace_back(
        scheduler, network_, GetDeviceNode(slot),
        device::ShareService::Options{.slot = slot,
                                      .coordinator_count = kSimulatedCoordinatorCount,
                                      .memory_bytes = plan.shard_bytes + plan.device_cache_bytes});
  }
}

CoordinatorEnvironment SimulatedStation::MakeEnvironment(const Scenario& scenario,
                                                         const model::Model& model,
                                                         PromiseChecker& checker) {
  const coding::StationSecret secret = Hasher().AddInteger(scenario.seed).FinishDigest();
  const auto write_evidence = [this,
                               &checker](const coding::Evidence& evidence) -> Result<std::string> {
    const SimulatedDevice& device = devices_[evidence.accused_slot];
    checker.CheckEvidence(evidence, evidence.accused_generation == device.GetGeneration()
                                        ? device.GetWrongShareCount() > 0
                                        : replaced_liars_.contains({evidence.accused_slot,
                                                                    evidence.accused_generation}));
    return fmt::format("{}.evidence", ++evidence_count_);
  };
  CoordinatorEnvironment environment{
      .scheduler = scheduler_,
      .network = network_,
      .store = store_,
      .checker = checker,
      .engine_options = {.model = model,
                         .codec = *model::LoadTextCodec(model),
                         .code = scenario.code,
                         .weight_keys = *coding::WeightKeys::Derive(scenario.code, model, secret),
                         .load_weight_keys = std::bind_front(coding::WeightKeys::Derive,
                                                             scenario.code, model, secret),
                         .shared_prefixes = {scenario.shared_prefix},
                         .secret = secret,
                         .memory_plan = MakeScenarioMemoryPlan(scenario, model.GetConfig()),
                         .write_evidence = write_evidence,
                         .tuning = scenario.tuning},
      .max_jobs_per_owner = scenario.max_jobs_per_owner,
      .max_task_delay = scenario.max_task_delay};
  for (uint32_t slot = 0; slot < scenario.code.GetDeviceCount(); ++slot) {
    environment.head_shards.push_back(*coding::EncodeWeightShard(
        scenario.code, model, model.GetConfig().GetMatrixCount() - 1, slot));
  }
  return environment;
}

bool SimulatedStation::AreAllDevicesReady() const {
  return std::all_of(coordinators_.begin(), coordinators_.end(), [](const auto& coordinator) {
    const std::vector<coordinator::DeviceReport>& reports = coordinator.GetEngineStatus().devices;
    return !reports.empty() && std::all_of(reports.begin(), reports.end(), [](const auto& report) {
      return report.state == coordinator::DeviceState::kReady;
    });
  });
}

bool SimulatedStation::AreAllEnginesIdle() const {
  return std::all_of(coordinators_.begin(), coordinators_.end(), [](const auto& coordinator) {
    const coordinator::GeneratorStatus& status = coordinator.GetEngineStatus();
    return status.running_job_count + status.waiting_job_count + status.session_block_count == 0;
  });
}

void SimulatedStation::StartFault(const Fault& fault) {
  if (is_healed_) return;
  const auto position = active_faults_.insert(active_faults_.end(), fault);
  ApplyActiveFaults();
  for (NodeId node = 0; node < GetNodeCount(); ++node) {
    if (HasNode(fault.targets, node)) ApplyOneTimeEffect(fault, node);
  }
  if (!fault.duration) return;
  scheduler_.ScheduleEvent(*fault.duration, [this, position] {
    if (is_healed_) return;
    active_faults_.erase(position);
    ApplyActiveFaults();
  });
}

void SimulatedStation::HealFaults() {
  is_healed_ = true;
  active_faults_.clear();
  ApplyActiveFaults();
}

void SimulatedStation::ReplaceExcludedBoards(const std::vector<coordinator::SlotRecord>& records) {
  for (uint32_t slot = 0; slot < records.size(); ++slot) {
    if (records[slot].is_excluded && records[slot].generation == devices_[slot].GetGeneration()) {
      ReplaceBoard(slot);
    }
  }
}

void SimulatedStation::ReplaceBoard(uint32_t slot) {
  SimulatedDevice& device = devices_[slot];
  if (device.GetWrongShareCount() > 0) replaced_liars_.emplace(slot, device.GetGeneration());
  device.ReplaceBoard();
  UpdateDevice(slot);
}

void SimulatedStation::ApplyOneTimeEffect(const Fault& fault, NodeId node) {
  SplitMix64& random = scheduler_.GetRandom();
  const uint32_t slot = node - GetDeviceNode(0);
  if (fault.kind == FaultKind::kResetConnections) {
    for (NodeId peer = 0; peer < GetNodeCount(); ++peer) {
      if (HasNode(fault.peers, peer)) network_.ResetConnections(node, peer);
    }
  } else if (fault.kind == FaultKind::kWipeDisk) {
    devices_[slot].GetStorage() = {};
  } else if (fault.kind == FaultKind::kDamageDisk) {
    for (auto& [matrix_index, file] : devices_[slot].GetStorage().shard_files) {
      if (random.DrawBelow(2) == 0) file[random.DrawBelow(file.size())] ^= 1;
    }
  } else if (fault.kind == FaultKind::kReplaceBoard) {
    ReplaceBoard(slot);
  } else if (fault.kind == FaultKind::kFlipBit) {
    coordinators_[node].FlipBit();
  } else if (fault.kind == FaultKind::kDamageCode) {
    coordinators_[node].DamageCode();
  }
}

void SimulatedStation::ApplyActiveFaults() {
  UpdateLinks();
  for (uint32_t id = 0; id < coordinators_.size(); ++id) {
    SimulatedCoordinator& coordinator = coordinators_[id];
    if (coordinator.IsRunning() == IsNodeDown(id)) {
      IsNodeDown(id) ? coordinator.KillProcess() : coordinator.StartProcess();
    }
    coordinator.SetPaused(HasActiveFault(id, {FaultKind::kPause}));
    store_.SetMemberPaused(id, HasActiveFault(id, {FaultKind::kPauseStoreMember}));
    network_.SetPortDelay(id, {});
    for (const Fault& fault : active_faults_) {
      if (fault.kind == FaultKind::kSlowPort && HasNode(fault.targets, id))
        network_.SetPortDelay(id, fault.port_delay);
    }
  }
  for (uint32_t slot = 0; slot < devices_.size(); ++slot) UpdateDevice(slot);
}

void SimulatedStation::UpdateLinks() {
  for (NodeId source = 0; source < GetNodeCount(); ++source) {
    for (NodeId destination = 0; destination < GetNodeCount(); ++destination) {
      if (source == destination || std::min(source, destination) >= GetDeviceNode(0)) continue;
      const bool is_blocked = std::any_of(
          active_faults_.begin(), active_faults_.end(),
          [&](const Fault& fault) { return DoesFaultBlockLink(fault, source, destination); });
      is_blocked ? network_.BlockLink(source, destination)
                 : network_.UnblockLink(source, destination);
    }
  }
}

void SimulatedStation::UpdateDevice(uint32_t slot) {
  SimulatedDevice& device = devices_[slot];
  const NodeId node = GetDeviceNode(slot);
  FaultConfig config;
  for (const Fault& fault : active_faults_) {
    if (!HasNode(fault.targets, node)) continue;
    if (fault.kind == FaultKind::kLie) config.lie = fault.config.lie;
    if (fault.kind == FaultKind::kThrottle) config.throttle = fault.config.throttle;
  }
  device.SetFaults(config);
  device.GetStorage().is_full = HasActiveFault(node, {FaultKind::kFillDisk});
  if (device.IsRunning() == IsNodeDown(node)) {
    IsNodeDown(node) ? device.KillProcess() : device.StartProcess();
  }
  HasActiveFault(node, {FaultKind::kPause}) ? device.GetLoop().PauseTasks()
                                            : device.GetLoop().ResumeTasks();
}

bool SimulatedStation::HasActiveFault(NodeId node, std::initializer_list<FaultKind> kinds) const {
  return std::any_of(active_faults_.begin(), active_faults_.end(), [&](const Fault& fault) {
    return HasNode(fault.targets, node) && std::count(kinds.begin(), kinds.end(), fault.kind) > 0;
  });
}

bool SimulatedStation::IsNodeDown(NodeId node) const {
  return HasActiveFault(node, {FaultKind::kKill, FaultKind::kPowerLoss, FaultKind::kWipeDisk,
                               FaultKind::kDamageDisk, FaultKind::kReplaceBoard});
}

}  // namespace codedlm::testing
