#include "coordinator_node/engine_host.h"

#include <pthread.h>
#include <sys/resource.h>
#include <unistd.h>

#include <thread>

#include "base/cpu_cores.h"
#include "base/crash_recorder.h"
#include "base/worker_pool.h"
#include "coordinator_node/generator_bridge.h"
#include "disk_cache/local_disk.h"
#include "station/transports.h"

namespace codedlm::coordinator_node {
namespace {

// Several layers' time, so it only affects an owner without idle time. A gigabit link delivers 12
// MB of replies meanwhile, which bounds what waiting checks of late shares hold.
constexpr Duration kMaxBulkWait = std::chrono::milliseconds(100);

// Where the engine's threads occupy every core, the control loop, the self-check and etcd must
// preempt them. A starved coordinator otherwise needs seconds to demote itself; see
// journal/demotion.md.
void InitializeEngineThread(uint32_t thread_count) {
  constexpr int kNiceIncrement = 10;
  RecordCrashesOfThisThread();
  if (thread_count < ListAllowedCores().size()) return;
  setpriority(PRIO_PROCESS, gettid(), getpriority(PRIO_PROCESS, getpid()) + kNiceIncrement);
}

}  // namespace

struct EngineHost::Instance {
  net::AsioEventLoop loop;
  std::unique_ptr<Transport> devices;
  std::unique_ptr<Transport> cache_transport;
  std::optional<WorkerPool> workers;
  std::optional<disk_cache::LocalDisk> disk;
  std::optional<coordinator::Engine> engine;
  std::optional<GeneratorBridge> bridge;
  std::thread thread;
};

EngineHost::EngineHost(const station::CoordinatorConfig& config, net::AsioEventLoop& control_loop,
                       SelfCheckNode& self_check, coordinator::ProductFilter filter_products)
    : config_(config),
      control_loop_(control_loop),
      self_check_(self_check),
      filter_products_(std::move(filter_products)),
      status_timer_(control_loop, std::chrono::milliseconds(100), [this] {
        if (!instance_) listener_->OnStatus({.pause_reason = pause_reason_});
      }) {}

EngineHost::~EngineHost() { StopEngine(); }

void EngineHost::SetListeners(coordinator::GeneratorListener& listener,
                              coordinator::Engine::WitnessHandler on_witness_reply) {
  listener_ = &listener;
  on_witness_reply_ = std::move(on_witness_reply);
}

Status EngineHost::StartEngine(coordinator::EngineOptions options) {
  CODEDLM_CHECK(!instance_);
  witness_listener_.reset();
  auto instance = std::make_unique<Instance>();
  net::AsioEventLoop& loop = instance->loop;
  CODEDLM_ASSIGN_OR_RETURN(instance->devices, station::ListenForDevices(loop, config_));
  CODEDLM_ASSIGN_OR_RETURN(
      instance->cache_transport,
      station::ConnectCoordinatorMesh(loop, config_, &station::CoordinatorAddress::cache_port));
  const Duration poll_duration =
      station::GetPollDuration(config_.thread_count, config_.busy_poll_microseconds);
  loop.SetBusyPollDuration(poll_duration);
  const auto initialize_thread = std::bind_front(InitializeEngineThread, config_.thread_count);
  WorkerPool& workers =
      instance->workers.emplace(loop, config_.thread_count - 1,
                                WorkerPoolOptions{initialize_thread, poll_duration,
                                                  /*uses_loop_thread=*/true, kMaxBulkWait});
  options.self_check = self_check_.MakeEngineOptions(loop);
  options.archive = {instance->disk.emplace(loop, config_.data_directory).GetDisk(),
                     {config_.disk_cache_bytes, config_.disk_cache_write_bytes_per_day,
                      config_.request_retention}};
  options.filter_products = filter_products_;
  coordinator::Engine& engine = instance->engine.emplace(
      std::move(options), loop, *instance->devices, *instance->cache_transport, workers);
  instance->bridge.emplace(loop, engine);
  engine.SetListener(*listener_);
  engine.SetLagState(lag_);
  engine.SetWitnessHandler(on_witness_reply_);
  instance->thread = std::thread([&loop, initialize_thread] {
    pthread_setname_np(pthread_self(), "engine");
    initialize_thread();
    loop.RunLoop();
  });
  instance_ = std::move(instance);
  pause_reason_ = "the coordinator is loading its model";
  return {};
}

void EngineHost::StopEngine() {
  if (!instance_) return;
  instance_->loop.StopLoop();
  instance_->thread.join();
  instance_->loop.JoinBackgroundThread();
  instance_.reset();
}

void EngineHost::StartJob(coordinator::InferenceJob job) {
  if (instance_) instance_->bridge->StartJob(std::move(job));
}

void EngineHost::StopJob(std::string request_id) {
  if (instance_) instance_->bridge->StopJob(std::move(request_id));
}

void EngineHost::SetStandby(std::string request_id, std::optional<uint32_t> coordinator_id) {
  if (instance_) instance_->bridge->SetStandby(std::move(request_id), coordinator_id);
}

void EngineHost::SetSlotRecords(std::vector<coordinator::SlotRecord> records) {
  slot_records_ = records;
  if (instance_) instance_->bridge->SetSlotRecords(std::move(records));
}

void EngineHost::SetLagState(coordinator::LagState state) {
  lag_ = state;
  if (instance_) instance_->bridge->SetLagState(state);
}

void EngineHost::UpdateReplays(coordinator::ReplayUpdate update) {
  if (!instance_) return;
  instance_->loop.PostTask([&engine = *instance_->engine, update = std::move(update)]() mutable {
    engine.UpdateReplays(std::move(update));
  });
}

void EngineHost::SendWitnessRequest(uint64_t request_id, const std::string& record) {
  if (!instance_) {
    if (!witness_listener_) {
      auto listener =
          WitnessListener::Create(control_loop_, config_, slot_records_, on_witness_reply_);
      // The store repeats its request, and StartEngine reports a port that stays unusable.
      if (!listener.IsOk()) return;
      witness_listener_ = *std::move(listener);
    }
    return witness_listener_->SendWitnessRequest(request_id, record);
  }
  instance_->loop.PostTask([&engine = *instance_->engine, request_id, record] {
    engine.SendWitnessRequest(request_id, record);
  });
}

}  // namespace codedlm::coordinator_node
