#include "coordinator/node/coordinator_process.h"

#include <pthread.h>
#include <spdlog/spdlog.h>

#include <thread>

#include "api/api_server.h"
#include "api/status_format.h"
#include "base/board_monitor.h"
#include "base/file.h"
#include "base/heap_trimmer.h"
#include "base/physical_memory.h"
#include "base/worker_pool.h"
#include "coordinator/health/health_exchange.h"
#include "coordinator/log/request_log.h"
#include "coordinator/node/evidence_replicator.h"
#include "coordinator/node/fleet_node.h"
#include "coordinator/node/generator_bridge.h"
#include "coordinator/node/node_options.h"
#include "model/model_text.h"
#include "net/transport_multiplexer.h"
#include "station/transports.h"
#include "store/etcd_store.h"

namespace codedlm {
namespace {

enum ControlChannel : uint8_t {
  kStoreChannel,
  kLogChannel,
  kEvidenceChannel,
  kHealthChannel,
  kControlChannelCount
};

std::vector<std::string> ListEvidenceFiles(const RequestLog& log) {
  std::vector<std::string> names;
  for (const ExclusionRecord& exclusion : log.GetStationStatus().exclusions) {
    names.push_back(exclusion.accusation.evidence_file_name);
  }
  return names;
}

// For the etcd member, and for growth between two checks of the resident set.
constexpr uint64_t kHeapReserveBytes = 200'000'000;

void RunLoops(AsioEventLoop& control_loop, AsioEventLoop& engine_loop) {
  std::thread engine_thread([&] {
    pthread_setname_np(pthread_self(), "engine");
    engine_loop.RunLoop();
  });
  control_loop.StopOnTerminationSignals();
  control_loop.RunLoop();
  engine_loop.StopLoop();
  engine_thread.join();
  engine_loop.JoinBackgroundThread();
  control_loop.JoinBackgroundThread();
}

}  // namespace

Status RunCoordinator(const CoordinatorConfig& config) {
  CODEDLM_RETURN_IF_ERROR(CheckPhysicalMemory(config.memory_bytes));
  CODEDLM_RETURN_IF_ERROR(CreateDirectories(config.data_directory));
  CODEDLM_ASSIGN_OR_RETURN(
      const Model model, Model::Open(config.model_directory, config.data_directory / "embeddings"));
  CODEDLM_ASSIGN_OR_RETURN(const TextCodec codec, LoadTextCodec(model));
  CODEDLM_ASSIGN_OR_RETURN(const EngineOptions engine_options,
                           MakeEngineOptions(config, model, codec));

  AsioEventLoop control_loop;
  AsioEventLoop engine_loop;
  CODEDLM_ASSIGN_OR_RETURN(const auto devices, ListenForDevices(engine_loop, config));
  CODEDLM_ASSIGN_OR_RETURN(
      const auto cache_peers,
      ConnectCoordinatorMesh(engine_loop, config, &CoordinatorAddress::cache_port));
  CODEDLM_ASSIGN_OR_RETURN(
      const auto control_peers,
      ConnectCoordinatorMesh(control_loop, config, &CoordinatorAddress::control_port));
  TransportMultiplexer channels(*control_peers, kControlChannelCount);
  const HeapTrimmer trimmer(control_loop, config.memory_bytes - kHeapReserveBytes);
  WorkerPool workers(engine_loop, config.thread_count - 1);
  Engine engine(engine_options, engine_loop, *devices, *cache_peers, workers);

  const WitnessSender send_witness_request = [&](uint64_t request_id, const std::string& record) {
    engine_loop.PostTask(
        [&engine, request_id, record] { engine.SendWitnessRequest(request_id, record); });
  };
  CODEDLM_ASSIGN_OR_RETURN(
      const auto store,
      EtcdStore::Create(MakeEtcdOptions(config), control_loop, channels.GetChannel(kStoreChannel),
                        send_witness_request));
  engine.SetWitnessHandler([&](uint32_t slot, const proto::WitnessReply& reply) {
    control_loop.PostTask([&store, slot, reply] {
      store->OnWitnessReply(slot, reply.request_id(),
                            {reply.records().begin(), reply.records().end()});
    });
  });

  GeneratorBridge local_generator(engine_loop, engine);
  CODEDLM_ASSIGN_OR_RETURN(const auto fleet,
                           FleetNode::Create(config, MakeFleetOptions(config, engine_options),
                                             control_loop, local_generator));
  Generator& generator = fleet ? static_cast<Generator&>(fleet->GetGenerator()) : local_generator;
  RequestLogOptions log_options = MakeRequestLogOptions(config, model, engine_options.memory_plan);
  log_options.damage = engine_options.damage;
  const BoardMonitor board({config.data_directory, !IsLoopbackHost(config.GetOwnAddress().host)});
  log_options.read_board = [&] { return board.GetReadings(); };
  const std::unique_ptr<RequestLog> log = RequestLog::Create(
      std::move(log_options), control_loop, *store, channels.GetChannel(kLogChannel), generator);
  EvidenceReplicator evidence(GetEvidenceDirectory(config), control_loop,
                              channels.GetChannel(kEvidenceChannel),
                              [&] { return ListEvidenceFiles(*log); });
  ListenerBridge listener(control_loop,
                          fleet ? static_cast<GeneratorListener&>(fleet->GetGenerator()) : *log,
                          evidence);
  engine.SetListener(listener);

  HealthExchange health(
      control_loop, channels.GetChannel(kHealthChannel), config.coordinators.size(),
      [&] { return SummarizeStation(config, model.GetName(), log->GetStationStatus()); });
  if (fleet) fleet->ConnectStation(*log, health);

  ApiOptions api_options{.config = config,
                         .model_name = model.GetName(),
                         .model_digest = model.GetDigest(),
                         .codec = codec,
                         .evidence_directory = GetEvidenceDirectory(config),
                         .check_memory_fit = std::bind_front(&MemoryPlan::CheckSessionFits,
                                                             engine_options.memory_plan)};
  if (fleet) api_options.registry = fleet->GetRegistry();
  api_options.accept_store_loss = [&] { return store->AcceptLoss(); };
  api_options.list_fleet_members = [&] { return health.ListMembers(); };
  CODEDLM_ASSIGN_OR_RETURN(const auto api,
                           ApiServer::Start(control_loop, *log, std::move(api_options)));
  spdlog::info("coordinator {} serves the API on port {}", config.id, api->GetPort());
  RunLoops(control_loop, engine_loop);
  return {};
}

}  // namespace codedlm
