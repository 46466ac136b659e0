#include "testing/simulator/simulated_coordinator.h"

#include <utility>

#include "coordinator/control/log/gated_store.h"
#include "coordinator_node/generator_bridge.h"
#include "testing/bit_flips/coordinator_memory.h"
#include "testing/device_fixtures/simulated_device.h"
#include "testing/fakes/simulated_task_runner.h"
#include "testing/simulator/head_round_tap.h"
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
        device_transport_(CreateTransport(machine.engine_loop_, kDevicePortGroup, kDeviceGroup)),
        cache_transport_(CreateTransport(machine.engine_loop_, "cache", "cache")),
        control_transport_(CreateTransport(machine.control_loop_, "control", "control")),
        store_(environment_.store.CreateClient(machine.control_loop_)),
        gated_store_(*store_, self_check_.MakeGate(machine.control_loop_, /*is_urgent=*/true)),
        cache_tap_(*cache_transport_, self_check_, environment_.checker),
        auditor_(environment_.engine_options.code),
        tap_(*device_transport_, environment_.engine_options.code,
             environment_.engine_options.model.GetConfig(), environment_.head_shards, auditor_),
        tasks_(environment_.scheduler, machine.engine_loop_, pool_,
               {{}, environment_.max_task_delay}),
        engine_(MakeEngineOptions(), machine.engine_loop_, tap_, cache_tap_, tasks_),
        generator_bridge_(machine.engine_loop_, *this),
        log_(coordinator::RequestLog::Create(MakeLogOptions(), machine.control_loop_, gated_store_,
                                             *control_transport_, generator_bridge_)),
        api_{*log_} {
    failures_->RaiseCount(machine.id_, machine.failure_count_);
    engine_.SetListener(*this);
  }

  Api& GetApi() { return api_; }

  void FlipBit() {
    SplitMix64& random = environment_.scheduler.GetRandom();
    const size_t kind = random.DrawBelow(kEngineMemoryKindCount + 1);
    FlipRandomBit(kind < kEngineMemoryKindCount
                      ? ListEngineMemory(engine_, static_cast<EngineMemory>(kind))
                      : ListLogMemory(*log_),
                  random);
  }

  void DamageCode() {
    self_check_.DamageCode();
    const auto slot = static_cast<uint32_t>(environment_.scheduler.GetRandom().DrawBelow(
        environment_.engine_options.code.GetDeviceCount()));
    OnAccusation({.slot = slot});
  }

 private:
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

  coordinator::EngineOptions MakeEngineOptions() {
    coordinator::EngineOptions options = environment_.engine_options;
    options.coordinator_id = machine_.id_;
    options.damage = damage_;
    options.self_check = {self_check_.MakeGate(machine_.engine_loop_),
                          self_check_.MakeGate(machine_.engine_loop_, /*is_urgent=*/true),
                          failures_};
    return options;
  }

  coordinator::RequestLogOptions MakeLogOptions() const {
    return {.coordinator_id = machine_.id_,
            .coordinator_count = kSimulatedCoordinatorCount,
            .device_count = environment_.engine_options.code.GetDeviceCount(),
            .model_digest = environment_.engine_options.model.GetDigest(),
            .random_seed =
                Hasher().AddInteger(environment_.scheduler.GetRandom().DrawBits()).FinishDigest(),
            .capacity = coordinator::GetCacheCapacity(environment_.engine_options.memory_plan),
            .namer = coordinator::BlockNamer(environment_.engine_options.shared_prefixes),
            .damage = damage_,
            .max_jobs_per_owner = environment_.max_jobs_per_owner,
            .refusal_timeout = kSimulatedRefusalTimeout,
            .max_prefill_token_time = kSimulatedPrefillTokenTime};
  }

  void StartJob(coordinator::InferenceJob job) override {
    environment_.checker.RecordJob(machine_.id_, job);
    engine_.StartJob(std::move(job));
  }
  void StopJob(std::string request_id) override { engine_.StopJob(std::move(request_id)); }
  void SetStandby(std::string request_id, std::optional<uint32_t> coordinator_id) override {
    engine_.SetStandby(std::move(request_id), coordinator_id);
  }
  void SetSlotRecords(std::vector<coordinator::SlotRecord> records) override {
    auditor_.SetSlotRecords(records);
    engine_.SetSlotRecords(std::move(records));
  }
  void SetLagState(coordinator::LagState state) override {
    if (!std::exchange(is_demoted_, state.is_demoted) && state.is_demoted)
      environment_.checker.RecordDemotion(machine_.id_);
    engine_.SetLagState(state);
  }

  void OnTokens(std::vector<coordinator::GeneratedToken> tokens) override {
    for (const coordinator::GeneratedToken& token : tokens) {
      environment_.checker.CheckGeneratedToken(machine_.id_, token, auditor_);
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
  std::unique_ptr<Transport> device_transport_;
  std::unique_ptr<Transport> cache_transport_;
  std::unique_ptr<Transport> control_transport_;
  std::unique_ptr<store::KeyValueStore> store_;
  coordinator::GatedStore gated_store_;
  CacheDataTap cache_tap_;
  QuorumAuditor auditor_;
  HeadRoundTap tap_;
  ThreadPool pool_{1};
  SimulatedTaskRunner tasks_;
  coordinator::Engine engine_;
  coordinator_node::GeneratorBridge generator_bridge_;
  std::unique_ptr<coordinator::RequestLog> log_;
  Api api_;
  bool is_demoted_ = false;
  CallbackGuard guard_;
};

SimulatedCoordinator::SimulatedCoordinator(const CoordinatorEnvironment& environment, uint32_t id)
    : environment_(environment),
      id_(id),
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
