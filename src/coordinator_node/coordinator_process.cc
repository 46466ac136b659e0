#include "coordinator_node/coordinator_process.h"

#include <spdlog/spdlog.h>

#include "api/api_server.h"
#include "api/peer_referrals.h"
#include "api/receipt.h"
#include "api/status_format.h"
#include "base/board_monitor.h"
#include "base/file.h"
#include "base/heap_trimmer.h"
#include "base/worker_pool.h"
#include "coordinator/control/log/gated_store.h"
#include "coordinator/control/log/request_log.h"
#include "coordinator/health/health_exchange.h"
#include "coordinator/remediation/remediation_controller.h"
#include "coordinator_node/changer_options.h"
#include "coordinator_node/crash_report_files.h"
#include "coordinator_node/evidence_replicator.h"
#include "coordinator_node/fleet_node.h"
#include "coordinator_node/generator_bridge.h"
#include "coordinator_node/node_options.h"
#include "net/transport_multiplexer.h"
#include "station/certificates.h"
#include "station/node_signature.h"
#include "station/station_directory.h"
#include "station/transports.h"
#include "store/etcd_store.h"

namespace codedlm::coordinator_node {
namespace {

enum ControlChannel : uint8_t {
  kStoreChannel,
  kLogChannel,
  kEvidenceChannel,
  kHealthChannel,
  kModelChannel,
  kLibraryChannel,  // Only in a cooperative, and so the last.
  kControlChannelCount
};

uint8_t CountControlChannels(const station::CoordinatorConfig& config) {
  return std::filesystem::exists(config.cooperative_key_file) ? kControlChannelCount
                                                              : kLibraryChannel;
}

std::vector<std::string> ListEvidenceFiles(const coordinator::RequestLog& log) {
  std::vector<std::string> names;
  for (const coordinator::ExclusionRecord& exclusion : log.GetStationStatus().exclusions) {
    names.push_back(exclusion.accusation.evidence_file_name);
  }
  return names;
}

constexpr Duration kGenerationSaveInterval = std::chrono::milliseconds(200);

// Returns the generations by id. The list ends at the last coordinator that has been replaced.
std::vector<uint32_t> ListCoordinatorGenerations(const coordinator::RequestLog& log) {
  std::vector<uint32_t> generations;
  for (const coordinator::AdmissionRecord& admission : log.GetAdmissions()) {
    if (!admission.is_coordinator || admission.generation == 0) continue;
    generations.resize(std::max<size_t>(generations.size(), admission.node_id + 1));
    generations[admission.node_id] = std::max(generations[admission.node_id], admission.generation);
  }
  return generations;
}

// For the etcd member, and for growth between two checks of the resident set.
constexpr uint64_t kHeapReserveBytes = 200'000'000;

coordinator::Engine::WitnessHandler MakeWitnessHandler(EventLoop& control_loop,
                                                       store::EtcdStore& store) {
  return [&](uint32_t slot, const proto::WitnessReply& reply) {
    control_loop.PostTask([&store, slot, reply] {
      store.OnWitnessReply(slot, reply.request_id(),
                           {reply.records().begin(), reply.records().end()});
    });
  };
}

// `api` is null until it has started.
BoardReadings ReadCoordinatorBoard(const BoardMonitor& board, const api::ApiServer* api) {
  BoardReadings readings = board.GetReadings();
  if (api != nullptr) readings.certificate_expiry_unix_seconds = api->GetCertificateExpiry();
  return readings;
}

api::ApiOptions MakeApiOptions(const station::CoordinatorConfig& config,
                               coordinator::ModelChanger& models, EvidenceReplicator& evidence,
                               store::EtcdStore& store) {
  api::ApiOptions options{.config = config,
                          .models = &models,
                          .model_changer = &models,
                          .evidence_directory = GetEvidenceDirectory(config)};
  options.recheck_evidence = std::bind_front(&EvidenceReplicator::RecheckFile, &evidence);
  options.check_model_fit = [&](const model::ModelConfig& model) {
    return PlanStationMemory(config, model).GetStatus();
  };
  options.check_config = [&](const std::string& text) {
    return CheckProposedConfig(text, config.directory, models.GetCurrentModel().get());
  };
  options.check_store_witnesses = std::bind_front(&store::EtcdStore::CheckWitnesses, &store);
  options.identify_store_loss = [&] { return store.IdentifyLoss(); };
  options.accept_store_loss = [&] { return store.AcceptLoss(); };
  options.is_coordinator_replaced = [&](uint32_t id, uint32_t generation) {
    return store.IsReplaced({.index = id, .generation = generation});
  };
  return options;
}

coordinator::RemediationController::Options MakeRemediationOptions(
    const station::CoordinatorConfig& config, const coordinator::ModelChanger& models,
    const api::ApiServer& api) {
  return {.code = CreateConfiguredCode(config),
          .board_failure_timeout = config.board_failure_timeout,
          .refusal_timeout = config.refusal_timeout,
          .get_code_limits =
              [&] {
                const coordinator::SharedModel model = models.GetCurrentModel();
                return model ? model->code_limits : coordinator::CodeLimits();
              },
          .get_engine_data_shard_count = [&] { return models.GetEngineDataShardCount(); },
          .plan_takeover = std::bind_front(&api::ApiServer::PlanTakeover, &api)};
}

proto::HealthSummary SummarizeOwnStation(const api::ApiOptions& options,
                                         const coordinator::SharedModel& model,
                                         const coordinator::RequestLog& log,
                                         const FleetNode* fleet) {
  proto::HealthSummary summary =
      api::SummarizeStation(options, model ? model->name : "", log.GetStationStatus());
  if (fleet == nullptr) return summary;
  api::DescribeClientAccess(options.config, fleet->GetStationName(), summary);
  if (model) summary.set_model_digest(std::string(ViewText(model->digest)));
  return summary;
}

Result<coordinator::AuditOptions> MakeAuditOptions(const station::CoordinatorConfig& config,
                                                   EngineHost& engine, const FleetNode* fleet) {
  CODEDLM_ASSIGN_OR_RETURN(
      station::CertifiedKey key,
      station::ReadCertifiedKey(config.credentials.certificate_file, config.credentials.key_file));
  return coordinator::AuditOptions{
      .mode = config.audit,
      .update_replays = std::bind_front(&EngineHost::UpdateReplays, &engine),
      .signer = {fleet != nullptr ? fleet->GetStationName() : config.coordinators.front().host,
                 station::FormatCertificate(*key.certificate)},
      .sign_digest = [private_key = std::shared_ptr(std::move(key.key))](const Digest& digest) {
        return station::SignWithKey(*private_key, api::kReceiptPurpose, ViewText(digest));
      }};
}

// `fleet` may be null.
Status ConnectFleetApi(FleetNode* fleet, net::TransportMultiplexer& channels,
                       api::ApiOptions& options) {
  if (fleet == nullptr) return {};
  if (CountControlChannels(options.config) > kLibraryChannel) {
    CODEDLM_RETURN_IF_ERROR(
        fleet->ConnectLibrary(options.config, channels.GetChannel(kLibraryChannel)));
  }
  return fleet->ExtendApiOptions(options);
}

Status ServeUntilStopped(const station::CoordinatorConfig& config, SelfCheckNode& self_check,
                         coordinator::ProductFilter filter_products) {
  CODEDLM_RETURN_IF_ERROR(CreateDirectories(config.data_directory));
  CODEDLM_RETURN_IF_ERROR(self_check.RunInitialChecks());

  net::AsioEventLoop control_loop;
  const auto periodic_checks = self_check.StartChecks([&] { control_loop.StopLoop(); });
  const CheckGate gate = self_check.MakeGate(control_loop);
  CODEDLM_ASSIGN_OR_RETURN(const auto control_peers,
                           station::ConnectCoordinatorMesh(
                               control_loop, config, &station::CoordinatorAddress::control_port));
  net::TransportMultiplexer channels(*control_peers, CountControlChannels(config));
  const HeapTrimmer trimmer(control_loop, config.memory_bytes - kHeapReserveBytes);
  CrashReportFiles crash_reports(control_loop, config.data_directory / "crashes",
                                 {.max_resident_bytes = config.memory_bytes},
                                 [&] { return self_check.IsCodeIntact(); });
  EngineHost engine(config, control_loop, self_check, std::move(filter_products));
  CODEDLM_ASSIGN_OR_RETURN(
      const auto store,
      store::EtcdStore::Create(MakeEtcdOptions(config), control_loop,
                               channels.GetChannel(kStoreChannel),
                               std::bind_front(&EngineHost::SendWitnessRequest, &engine)));

  const auto damage = std::make_shared<DamageCounter>();
  CODEDLM_ASSIGN_OR_RETURN(
      const auto fleet,
      FleetNode::Create(config, MakeFleetOptions(config, damage), control_loop, engine, gate));
  coordinator::FleetGenerator* const fleet_generator = fleet ? &fleet->GetGenerator() : nullptr;
  coordinator::Generator& generator =
      fleet ? static_cast<coordinator::Generator&>(*fleet_generator) : engine;
  CODEDLM_ASSIGN_OR_RETURN(const uint32_t own_generation,
                           station::ReadNodeGeneration(config.credentials.certificate_file,
                                                       {net::NodeRole::kCoordinator, config.id}));
  coordinator::RequestLogOptions log_options = MakeRequestLogOptions(config);
  log_options.generation = own_generation;
  log_options.damage = damage;
  log_options.self_check_failures = self_check.GetFailureCounts();
  log_options.crash_reports = &crash_reports;
  CODEDLM_ASSIGN_OR_RETURN(log_options.audit, MakeAuditOptions(config, engine, fleet.get()));
  const BoardMonitor board({config.data_directory,
                            !net::IsLoopbackHost(config.GetOwnAddress().host),
                            config.memory_bytes});
  const api::ApiServer* running_api = nullptr;
  log_options.read_board = [&] { return ReadCoordinatorBoard(board, running_api); };
  coordinator::GatedStore gated_store(*store,
                                      self_check.MakeGate(control_loop, /*is_urgent=*/true));
  const std::unique_ptr<coordinator::RequestLog> log =
      coordinator::RequestLog::Create(std::move(log_options), control_loop, gated_store,
                                      channels.GetChannel(kLogChannel), generator);
  GatedTransport evidence_channel(channels.GetChannel(kEvidenceChannel), gate,
                                  [](const Frame&) { return FrameGating::kChecked; });
  EvidenceReplicator evidence(GetEvidenceDirectory(config), control_loop, evidence_channel,
                              config.coordinators.size(), [&] { return ListEvidenceFiles(*log); });
  ListenerBridge listener(
      control_loop, fleet ? static_cast<coordinator::GeneratorListener&>(*fleet_generator) : *log,
      evidence);
  engine.SetListeners(listener, MakeWitnessHandler(control_loop, *store));

  CODEDLM_ASSIGN_OR_RETURN(const auto certificate,
                           station::ReadCertificate(config.credentials.certificate_file));
  const bool is_on_board = !station::GetSubjectAttribute(*certificate, NID_serialNumber).empty();
  OwnNodeRecord own_record(control_loop, *log, config, own_generation, is_on_board);
  std::optional<coordinator::ModelChanger> models;
  WorkerPool disk_worker(control_loop, 1);  // Ends first, because its tasks use `models`.
  models.emplace(MakeChangerOptions(config, damage, engine, own_record, fleet_generator),
                 control_loop, disk_worker, channels.GetChannel(kModelChannel), *log);
  Status exit_status;
  CODEDLM_RETURN_IF_ERROR(models->StartCurrentModel([&](const Status& error) {
    exit_status = error;
    control_loop.StopLoop();
  }));

  api::ApiOptions api_options = MakeApiOptions(config, *models, evidence, *store);
  coordinator::HealthExchange health(
      control_loop, channels.GetChannel(kHealthChannel), config.coordinators.size(), [&] {
        return SummarizeOwnStation(api_options, models->GetCurrentModel(), *log, fleet.get());
      });
  if (fleet) fleet->ConnectStation(*log, health);

  api_options.gate = gate;
  CODEDLM_ASSIGN_OR_RETURN(const auto authority,
                           station::ReadCertificate(config.credentials.coordinator_ca_file));
  api_options.coordinator_authority = station::FormatCertificate(*authority);
  CODEDLM_RETURN_IF_ERROR(ConnectFleetApi(fleet.get(), channels, api_options));
  const PeriodicTimer generation_timer(control_loop, kGenerationSaveInterval, [&] {
    if (log->CheckStoreAccess().IsOk()) store->SaveGenerations(ListCoordinatorGenerations(*log));
  });
  api_options.list_fleet_members = [&] { return health.ListMembers(); };
  CODEDLM_ASSIGN_OR_RETURN(const auto api, api::ApiServer::Start(control_loop, *log, api_options));
  running_api = api.get();
  const coordinator::RemediationController remediation(
      MakeRemediationOptions(config, *models, *api), control_loop, *log);
  spdlog::info("coordinator {} serves the API on port {}", config.id, api->GetPort());
  control_loop.StopOnTerminationSignals();
  control_loop.RunLoop();
  self_check.WaitForFailureAnnouncement();
  control_loop.JoinBackgroundThread();
  return exit_status;
}

}  // namespace

Status RunCoordinator(const station::CoordinatorConfig& config,
                      coordinator::ProductFilter filter_products) {
  SelfCheckNode self_check(config);
  const Status status = ServeUntilStopped(config, self_check, std::move(filter_products));
  return self_check.NeedsRestart() ? self_check.RestartProgram() : status;
}

}  // namespace codedlm::coordinator_node
