#include "testing/simulator/simulated_station.h"

#include <algorithm>

#include "coding/weight_shard.h"
#include "coding/weight_shard_encoder.h"
#include "coordinator/remediation/spare_mutations.h"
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

// A probation raises a slot's generation by one, so these steps tell its boards apart.
constexpr uint32_t kCertificateGenerationStep = 10;

uint32_t GetCertificateGeneration(uint32_t generation) {
  return generation - generation % kCertificateGenerationStep;
}

coordinator::MemoryLimits ChooseMemoryLimits(const Scenario& scenario,
                                             const model::ModelConfig& config) {
  coordinator::MemoryLimits limits{.coordinator_count = kSimulatedCoordinatorCount,
                                   .coordinator_bytes = 1'000'000'000,
                                   .device_bytes = 1'000'000'000};
  const coordinator::MemoryPlan sizes = *coordinator::MakeMemoryPlan(config, scenario.code, limits);
  limits.device_bytes = protocol::kDeviceOverheadBytes + sizes.shard_bytes +
                        scenario.device_block_count * sizes.first_block.share_bytes;
  if (scenario.resident_block_count) {
    limits.resident_cache_bytes = *scenario.resident_block_count * sizes.first_block.value_bytes;
  }
  return limits;
}

coordinator::MemoryPlan MakeScenarioMemoryPlan(const Scenario& scenario,
                                               const model::ModelConfig& config,
                                               const coding::Code& code,
                                               const coordinator::MemoryLimits& limits) {
  coordinator::MemoryPlan plan = *coordinator::MakeMemoryPlan(config, code, limits);
  if (scenario.has_shared_cache_memory && limits.resident_cache_bytes > 0U) {
    plan.cache_bytes =
        plan.write_back_bytes + 2 * plan.session_bytes + 2 * plan.resident_limit_bytes;
    plan.resident_limit_bytes = plan.cache_bytes;
  }
  return plan;
}

}  // namespace

SimulatedStation::SimulatedStation(Scheduler& scheduler, const Scenario& scenario,
                                   const model::Model& model, PromiseChecker& checker)
    : scheduler_(scheduler),
      scenario_(scenario),
      model_(model),
      checker_(checker),
      memory_limits_(ChooseMemoryLimits(scenario, model.GetConfig())),
      network_(scheduler, scenario.network),
      store_(scheduler, network_, scenario.store),
      environment_(MakeEnvironment()) {
  for (uint32_t id = 0; id < kSimulatedCoordinatorCount; ++id) {
    coordinators_.emplace_back(environment_, id, cache_disks_.FindDirectory(id));
  }
  for (uint32_t slot = 0; slot < scenario.code.GetDeviceCount(); ++slot) {
    devices_.emplace_back(
        scheduler, network_, GetDeviceNode(slot),
        device::ShareService::Options{
            .slot = slot,
            .coordinator_count = kSimulatedCoordinatorCount,
            .memory_bytes = memory_limits_.device_bytes - protocol::kDeviceOverheadBytes},
        cache_disks_.FindDirectory(GetDeviceNode(slot)));
  }
}

CoordinatorEnvironment SimulatedStation::MakeEnvironment() {
  coordinator::CodeLimits limits =
      coordinator::FindCodeLimits(model_.GetConfig(), scenario_.code, memory_limits_);
  return {.scheduler = scheduler_,
          .network = network_,
          .store = store_,
          .checker = checker_,
          .round_event_counts = round_event_counts_,
          .get_engine_setup = std::bind_front(&SimulatedStation::GetEngineSetup, this),
          .remediation = {.code = scenario_.code,
                          .board_failure_timeout =
                              scenario_.board_failure_timeout.value_or(std::chrono::hours(1)),
                          .refusal_timeout = scenario_.refusal_timeout,
                          .get_code_limits = [limits] { return limits; },
                          .plan_takeover = std::bind_front(&SimulatedStation::PlanTakeover, this)},
          .can_reencode = scenario_.board_failure_timeout.has_value(),
          .max_jobs_per_owner = scenario_.max_jobs_per_owner,
          .refusal_timeout = scenario_.refusal_timeout,
          .max_task_delay = scenario_.max_task_delay,
          .scenario = scenario_};
}

const EngineSetup& SimulatedStation::GetEngineSetup(uint32_t data_shard_count) {
  if (engine_setups_.contains(data_shard_count)) return engine_setups_.at(data_shard_count);
  const coding::Code code = coordinator::LowerCode(scenario_.code, data_shard_count);
  const coding::StationSecret secret = Hasher().AddInteger(scenario_.seed).FinishDigest();
  EngineSetup setup{
      {.model = model_,
       .codec = *model::LoadTextCodec(model_),
       .code = code,
       .weight_keys = *coding::WeightKeys::Derive(code, model_, secret),
       .load_weight_keys = std::bind_front(coding::WeightKeys::Derive, code, model_, secret),
       .shared_prefixes = {scenario_.shared_prefix},
       .secret = secret,
       .memory_plan = MakeScenarioMemoryPlan(scenario_, model_.GetConfig(), code, memory_limits_),
       .system_prompt =
           scenario_.has_system_prompt ? scenario_.shared_prefix : std::vector<TokenId>(),
       .write_evidence = std::bind_front(&SimulatedStation::CheckEvidence, this),
       .tuning = scenario_.tuning,
       .archive = {.limits = scenario_.disk_cache_limits.value_or(disk_cache::Limits())}}};
  for (uint32_t slot = 0; slot < code.GetDeviceCount(); ++slot) {
    setup.head_shards.push_back(
        *coding::EncodeWeightShard(code, model_, model_.GetConfig().GetMatrixCount() - 1, slot));
  }
  return engine_setups_.emplace(data_shard_count, std::move(setup)).first->second;
}

Result<std::string> SimulatedStation::CheckEvidence(const coding::Evidence& evidence) {
  const uint32_t slot = evidence.accused_slot;
  const uint32_t generation = GetCertificateGeneration(evidence.accused_generation);
  checker_.CheckEvidence(evidence, generation == devices_[slot].GetGeneration()
                                       ? devices_[slot].GetWrongShareCount() > 0
                                       : replaced_liars_.contains({slot, generation}));
  // The next glitch starts once the exclusion, and a probation, can have been committed.
  scheduler_.ScheduleEvent(std::chrono::seconds(1), [this, slot] {
    for (Fault& fault : active_faults_) {
      if (fault.kind == FaultKind::kGlitch) fault.targets &= ~(NodeMask{1} << GetDeviceNode(slot));
    }
    ApplyActiveFaults();
  });
  return fmt::format("{}.evidence", ++evidence_count_);
}

void SimulatedStation::ApproveSpares() {
  for (uint32_t index = 0; index < scenario_.spare_count; ++index) {
    coordinator::SpareRecord spare{fmt::format("serial{}", index), fmt::format("key{}", index)};
    if (scenario_.is_last_spare_secured && index + 1 == scenario_.spare_count)
      spare.coordinator_approvals.resize(kSimulatedCoordinatorCount);
    coordinators_[0].PostCall([spare](SimulatedCoordinator::Api& api) {
      api.log.CommitCommand({.resource = spare.board_serial}, coordinator::MakeSpareUpdate(spare),
                            [](const Status&) {});
    });
  }
}

Result<std::vector<coordinator::AdmissionRecord>> SimulatedStation::PlanTakeover(
    const coordinator::SpareRecord& spare, coordinator::NodeKey node) {
  if (node.is_coordinator && spare.coordinator_approvals.empty())
    return Status(StatusCode::kConflict, "the spare is not secured");
  return std::vector{
      coordinator::AdmissionRecord{.is_coordinator = node.is_coordinator,
                                   .node_id = node.id,
                                   .generation = issued_generation_ += kCertificateGenerationStep,
                                   .board_serial = spare.board_serial,
                                   .key_fingerprint = spare.key_fingerprint}};
}

void SimulatedStation::InstallSpares(const std::vector<coordinator::AdmissionRecord>& admissions) {
  for (const coordinator::AdmissionRecord& admission : admissions) {
    const std::string& key = admission.key_fingerprint;
    if (key.empty()) continue;
    if (std::ranges::count(admissions, key, &coordinator::AdmissionRecord::key_fingerprint) > 1)
      checker_.ReportViolation("liveness", fmt::format("the spare {} has two nodes", key));
    if (!installed_spares_.insert(key).second) continue;
    // This runs in a task of a coordinator, which the takeover may restart.
    scheduler_.ScheduleEvent({}, [this, admission] {
      const uint32_t id = admission.node_id;
      const NodeId node = admission.is_coordinator ? id : GetDeviceNode(id);
      for (Fault& fault : active_faults_) fault.targets &= ~(NodeMask{1} << node);
      if (admission.is_coordinator) {
        coordinators_[id].KillProcess();
        coordinators_[id].SetGeneration(admission.generation);
      } else if (admission.generation > devices_[id].GetGeneration()) {
        ReplaceBoard(id, admission.generation, admission.key_fingerprint);
      }
      ApplyActiveFaults();
    });
  }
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
    if ((records[slot].is_excluded || records[slot].is_on_probation) &&
        GetCertificateGeneration(records[slot].generation) == devices_[slot].GetGeneration()) {
      ReplaceBoard(slot);
    }
  }
}

void SimulatedStation::ReplaceBoard(uint32_t slot, uint32_t generation,
                                    std::string key_fingerprint) {
  if (generation == 0) generation = issued_generation_ += kCertificateGenerationStep;
  SimulatedDevice& device = devices_[slot];
  if (device.GetWrongShareCount() > 0) replaced_liars_.emplace(slot, device.GetGeneration());
  device.ReplaceBoard(generation, std::move(key_fingerprint));
  UpdateDevice(slot);
}

void SimulatedStation::ApplyOneTimeEffect(const Fault& fault, NodeId node) {
  cache_disks_.ApplyOneTimeEffect(fault, node);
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
  cache_disks_.ApplyActiveFaults(active_faults_);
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
    if (fault.kind == FaultKind::kLie || (fault.kind == FaultKind::kGlitch &&
                                          std::cmp_equal(std::countr_zero(fault.targets), node))) {
      config.lie = fault.config.lie;
    }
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
