#include "testing/simulator/simulated_coordinator.h"

#include <utility>

#include "coordinator/control/log/gated_store.h"
#include "coordinator/control/state/station_state.h"
#include "coordinator/remediation/code_switch_gate.h"
#include "coordinator/rounds/tick.h"
#include "coordinator_node/generator_bridge.h"
#include "testing/bit_flips/coordinator_memory.h"
#include "testing/device_fixtures/simulated_device.h"
#include "testing/fakes/simulated_task_runner.h"
#include "testing/simulator/head_round_tap.h"
#include "testing/simulator/round_event_tap.h"
#include "testing/simulator/simulated_self_check.h"

namespace codedlm::testing {

// Passes on the calls and events between the request log and the engine.
class SimulatedCoordinator::Process final : private coordinator::Generator,
                                            private coordinator::GeneratorListener {
 public:
  explicit Process(SimulatedCoordinator& machine)
      : machine_(machine),
        environment_(machine.environment_),
        self_check_(environment_.scheduler, machine.control_loop_, [this] { HandleFailedCheck(); }),
        control_transport_(CreateTransport(machine.control_loop_, "control", "control")),
        store_(environment_.store.CreateClient(machine.control_loop_)),
        gated_store_(*store_, self_check_.MakeGate(machine.control_loop_, /*is_urgent=*/true)),
        instance_(std::in_place, *this, environment_.remediation.code.GetDataShardCount()),
        generator_bridge_(machine.engine_loop_, *this),
        log_(coordinator::RequestLog::Create(MakeLogOptions(), machine.control_loop_, gated_store_,
                                             *control_transport_, generator_bridge_)),
        api_{*log_},
        remediation_(MakeRemediationOptions(), machine.control_loop_, *log_),
        code_timer_(machine.control_loop_, coordinator::kTickPeriod, [this] { FollowCode(); }) {
    failures_->RaiseCount(machine.id_, machine.failure_count_);
  }

  Api& GetApi() { return api_; }

  void FlipBit() {
    SplitMix64& random = environment_.scheduler.GetRandom();
    const size_t kind = random.DrawBelow(kEngineMemoryKindCount + 1);
    FlipRandomBit(kind < kEngineMemoryKindCount && instance_
                      ? ListEngineMemory(instance_->engine, static_cast<EngineMemory>(kind))
                      : ListLogMemory(*log_),
                  random);
  }

  void DamageCode() {
    self_check_.DamageCode();
    const auto slot = static_cast<uint32_t>(environment_.scheduler.GetRandom().DrawBelow(
        environment_.remediation.code.GetDeviceCount()));
    OnAccusation({.slot = slot});
  }

 private:
  // An engine with its connections.
  struct EngineInstance {
    EngineInstance(Process& process, uint32_t data_shard_count, bool requests_staging = false)
        : setup(process.environment_.get_engine_setup(data_shard_count)),
          loop(process.machine_.engine_loop_),
          is_confirmed(!process.environment_.can_reencode),
          device_transport(process.CreateTransport(loop, kDevicePortGroup, kDeviceGroup)),
          cache_transport(process.CreateTransport(loop, "cache", "cache")),
          cache_tap(*cache_transport, process.self_check_, process.environment_.checker),
          auditor(setup.options.code),
          event_tap(*device_transport, setup.options.model.GetConfig(),
                    process.environment_.round_event_counts),
          tap(event_tap, setup.options.code, setup.options.model.GetConfig(), setup.head_shards,
              auditor),
          tasks(process.environment_.scheduler, loop, pool,
                {{}, process.environment_.max_task_delay}),
          disk(process.environment_.scheduler, loop, process.machine_.cache_directory_),
          engine(MakeOptions(process, requests_staging), loop, tap, cache_tap, tasks) {
      engine.SetListener(process);
    }

    coordinator::EngineOptions MakeOptions(Process& process, bool requests_staging) {
      coordinator::EngineOptions options = setup.options;
      options.coordinator_id = process.machine_.id_;
      options.is_model_confirmed = [this] { return is_confirmed; };
      options.requests_staging = requests_staging;
      options.archive.disk = disk.GetDisk();
      options.damage = process.damage_;
      options.self_check = {process.self_check_.MakeGate(loop),
                            process.self_check_.MakeGate(loop, /*is_urgent=*/true),
                            process.failures_};
      if (const Scenario& scenario = process.environment_.scenario;
          scenario.miscomputation && scenario.miscomputing_id == process.machine_.id_ &&
          !process.machine_.is_repaired_) {
        options.filter_products = MakeMiscomputingFilter(
            *scenario.miscomputation, process.environment_.scheduler.GetRandom().DrawBits());
      }
      return options;
    }

    const EngineSetup& setup;
    SimulatedLoop& loop;
    bool is_confirmed;
    std::optional<coordinator::CodeSwitchGate> switch_gate;
    std::unique_ptr<Transport> device_transport;
    std::unique_ptr<Transport> cache_transport;
    CacheDataTap cache_tap;
    QuorumAuditor auditor;
    RoundEventTap event_tap;
    HeadRoundTap tap;
    ThreadPool pool{1};
    SimulatedTaskRunner tasks;
    SimulatedDisk disk;
    coordinator::Engine engine;
  };

  void HandleFailedCheck() {
    machine_.failure_count_ = failures_->GetCount(machine_.id_) + 1;
    failures_->RaiseCount(machine_.id_, machine_.failure_count_);
    environment_.scheduler.ScheduleEvent(
        coordinator::kFailureAnnouncementTime,
        guard_.WrapCallback([&machine = machine_] { machine.StartProcess(); }));
  }

  std::unique_ptr<Transport> CreateTransport(SimulatedLoop& loop, const char* group,
                                             const char* peer_group) const {
    return environment_.network.CreateTransport(loop, {group, peer_group, {machine_.id_}});
  }

  coordinator::AuditOptions MakeAuditOptions() {
    if (environment_.scenario.audit_mode == station::AuditMode::kOff) return {};
    return {.mode = environment_.scenario.audit_mode,
            .update_replays =
                [this](const coordinator::ReplayUpdate& update) {
                  machine_.engine_loop_.PostTask([this, update] {
                    if (instance_) instance_->engine.UpdateReplays(update);
                  });
                },
            .idle_delay = std::chrono::milliseconds(200)};
  }

  coordinator::RequestLogOptions MakeLogOptions() {
    const coordinator::EngineOptions& engine_options = instance_->setup.options;
    return {.coordinator_id = machine_.id_,
            .coordinator_count = kSimulatedCoordinatorCount,
            .generation = machine_.generation_,
            .device_count = engine_options.code.GetDeviceCount(),
            .model_digest = engine_options.model.GetDigest(),
            .random_seed =
                Hasher().AddInteger(environment_.scheduler.GetRandom().DrawBits()).FinishDigest(),
            .capacity = coordinator::GetCacheCapacity(engine_options.memory_plan),
            .namer = coordinator::BlockNamer(engine_options.shared_prefixes),
            .damage = damage_,
            .self_check_failures = failures_,
            .audit = MakeAuditOptions(),
            .max_jobs_per_owner = environment_.max_jobs_per_owner,
            .refusal_timeout = environment_.refusal_timeout,
            .max_prefill_token_time = kSimulatedPrefillTokenTime};
  }

  coordinator::RemediationController::Options MakeRemediationOptions() const {
    coordinator::RemediationController::Options options = environment_.remediation;
    options.get_engine_data_shard_count = [this] {
      return instance_ ? instance_->setup.options.code.GetDataShardCount() : 0;
    };
    return options;
  }

  // Replaces the engine as ModelChanger does.
  void FollowCode() {
    const std::optional<coordinator::MaintenanceRecord> record = log_->GetMaintenanceRecord();
    if (!record || !instance_) return;
    const coding::Code& code = environment_.remediation.code;
    const uint32_t count =
        record->GetDataShardCount(code.GetDeviceCount(), code.GetDataShardCount());
    if (count == instance_->setup.options.code.GetDataShardCount()) {
      instance_->is_confirmed |= log_->CheckStoreAccess().IsOk();
      return instance_->switch_gate.reset();
    }
    const TimePoint time = environment_.scheduler.GetTime();
    if (!instance_->switch_gate) instance_->switch_gate.emplace(time);
    if (!instance_->switch_gate->MaySwitch(log_->GetStationStatus(), time)) return;
    instance_.reset();
    machine_.engine_loop_.DropTasks();
    machine_.engine_status_ = {};
    log_->SetGeneratorModel(coordinator::kNoModel, {}, {});
    const Duration load_time = environment_.scheduler.DrawDuration({{}, std::chrono::seconds(2)});
    machine_.control_loop_.ScheduleTask(load_time, [this, count] {
      machine_.engine_loop_.DropTasks();
      const coordinator::EngineOptions& options =
          instance_.emplace(*this, count, log_->GetStationStatus().maintenance.is_reencoding)
              .setup.options;
      instance_->engine.SetLagState(lag_);
      log_->SetGeneratorModel(options.model.GetDigest(),
                              coordinator::GetCacheCapacity(options.memory_plan),
                              coordinator::BlockNamer(options.shared_prefixes));
    });
  }

  void StartJob(coordinator::InferenceJob job) override {
    const coordinator::StationState& state = log_->GetState();
    const uint32_t faulty_id = environment_.scenario.miscomputing_id;
    environment_.checker.RecordJob(
        machine_.id_, job, state.IsQuarantined(faulty_id) || state.GetTrustRevision(faulty_id) > 0);
    if (instance_) instance_->engine.StartJob(std::move(job));
  }
  void StopJob(std::string request_id) override {
    if (instance_) instance_->engine.StopJob(std::move(request_id));
  }
  void SetStandby(std::string request_id, std::optional<uint32_t> coordinator_id) override {
    if (instance_) instance_->engine.SetStandby(std::move(request_id), coordinator_id);
  }
  void SetSlotRecords(std::vector<coordinator::SlotRecord> records) override {
    if (!instance_) return;
    instance_->auditor.SetSlotRecords(records);
    instance_->engine.SetSlotRecords(std::move(records));
  }
  void SetLagState(coordinator::LagState state) override {
    if (!std::exchange(lag_, state).is_demoted && state.is_demoted)
      environment_.checker.RecordDemotion(machine_.id_);
    if (instance_) instance_->engine.SetLagState(state);
  }

  void OnTokens(std::vector<coordinator::GeneratedToken> tokens) override {
    for (const coordinator::GeneratedToken& token : tokens) {
      environment_.checker.CheckGeneratedToken(machine_.id_, token, instance_->auditor);
    }
    for (coordinator::GeneratedToken& token : tokens)
      token.token ^= self_check_.IsDamaged() ? 1 : 0;
    machine_.PostCall([tokens](Api& api) { api.log.OnTokens(tokens); });
  }
  void OnStatus(coordinator::GeneratorStatus status) override {
    environment_.checker.CheckEngineStatus(machine_.id_, status);
    machine_.engine_status_ = status;
    machine_.PostCall([status](Api& api) { api.log.OnStatus(status); });
  }
  void OnAccusation(coordinator::Accusation accusation) override {
    machine_.PostCall([accusation](Api& api) { api.log.OnAccusation(accusation); });
  }
  void OnReplacementConnected(uint32_t slot, uint32_t generation) override {
    machine_.PostCall([=](Api& api) { api.log.OnReplacementConnected(slot, generation); });
  }

  SimulatedCoordinator& machine_;
  const CoordinatorEnvironment& environment_;
  std::shared_ptr<DamageCounter> damage_ = std::make_shared<DamageCounter>();
  std::shared_ptr<FailureCounts> failures_ = std::make_shared<FailureCounts>();
  SimulatedSelfCheck self_check_;
  std::unique_ptr<Transport> control_transport_;
  std::unique_ptr<store::KeyValueStore> store_;
  coordinator::GatedStore gated_store_;
  std::optional<EngineInstance> instance_;  // Empty while the next one is loading.
  coordinator_node::GeneratorBridge generator_bridge_;
  std::unique_ptr<coordinator::RequestLog> log_;
  Api api_;
  coordinator::RemediationController remediation_;
  PeriodicTimer code_timer_;
  coordinator::LagState lag_;
  CallbackGuard guard_;
};

SimulatedCoordinator::SimulatedCoordinator(const CoordinatorEnvironment& environment, uint32_t id,
                                           MemoryCacheDirectory* cache_directory)
    : environment_(environment),
      id_(id),
      cache_directory_(cache_directory),
      engine_loop_(environment.scheduler, id),
      control_loop_(environment.scheduler, id) {
  // Calendar clocks disagree by up to a day.
  control_loop_.SetCalendarOffset(environment.scheduler.DrawDuration({{}, std::chrono::hours(24)}));
  StartProcess();
}

SimulatedCoordinator::~SimulatedCoordinator() = default;

void SimulatedCoordinator::StartProcess() {
  KillProcess();
  process_ = std::make_unique<Process>(*this);
}

void SimulatedCoordinator::KillProcess() {
  process_.reset();
  engine_loop_.DropTasks();
  control_loop_.DropTasks();
  engine_status_ = {};
}

void SimulatedCoordinator::SetPaused(bool is_paused) {
  for (SimulatedLoop* loop : {&engine_loop_, &control_loop_}) {
    is_paused ? loop->PauseTasks() : loop->ResumeTasks();
  }
}

void SimulatedCoordinator::RepairBoard(uint32_t generation) {
  const bool was_running = IsRunning();
  KillProcess();
  is_repaired_ = true;
  SetGeneration(generation);
  if (generation > 0) failure_count_ = 0;
  if (generation > 0 && cache_directory_ != nullptr) cache_directory_->files.clear();
  if (was_running) StartProcess();
}

void SimulatedCoordinator::FlipBit() {
  if (process_) process_->FlipBit();
}

void SimulatedCoordinator::DamageCode() {
  if (process_) process_->DamageCode();
}

void SimulatedCoordinator::PostCall(std::function<void(Api&)> call) {
  if (!process_) return;
  control_loop_.PostTask([this, call = std::move(call)] { call(process_->GetApi()); });
}

}  // namespace codedlm::testing
