#include "coordinator_node/fleet_node.h"

#include <algorithm>

#include "api/continuation.h"
#include "station/certificates.h"
#include "store/key_value_store.h"

namespace codedlm::coordinator_node {
namespace {

// The store refuses requests below 256 MiB, and its write-ahead log grows in files of 64 MB.
constexpr uint64_t kLibraryReservedDiskBytes = uint64_t{384} << 20;

enum FleetChannel : uint8_t {
  kJobChannel,
  kPeerHealthChannel,
  kRegistryChannel,  // This and the later ones exist only in a cooperative.
  kPeerLibraryChannel,
  kFleetChannelCount
};

FrameGating ClassifyJobFrame(const Frame& frame) {
  proto::FleetMessage message;
  const bool is_offer = message.ParseFromString(frame.header) && message.has_offer();
  return is_offer ? FrameGating::kOrdered : FrameGating::kChecked;
}

}  // namespace

Result<std::unique_ptr<FleetNode>> FleetNode::Create(const station::CoordinatorConfig& config,
                                                     coordinator::FleetOptions options,
                                                     net::AsioEventLoop& loop,
                                                     coordinator::Generator& engine,
                                                     CheckGate gate) {
  CODEDLM_ASSIGN_OR_RETURN(station::FleetMembership membership,
                           station::LoadFleetMembership(config));
  if (!membership.registry && membership.fleet.authorities.empty())
    return std::unique_ptr<FleetNode>();
  station::FleetConfig fleet = membership.fleet;
  if (membership.registry) fleet.peers = membership.ListPeers(*membership.registry);
  // Coordinators of one station start at different peers too, so that a small burst spreads out.
  options.first_peer_index =
      config.id + std::ranges::count_if(fleet.peers, [&](const station::PeerStation& peer) {
        return peer.name < fleet.station_name;
      });
  // The registry file may list a station whose removal is in the store, so RegistryReplica supplies
  // the peers once it has read the store.
  if (membership.registry) fleet.peers.clear();
  CODEDLM_ASSIGN_OR_RETURN(station::PeerStationLinks links,
                           station::PeerStationLinks::Create(loop, config, fleet));
  options.station_name = fleet.station_name;
  options.peer_names = links.GetPeerNames();
  return std::make_unique<FleetNode>(std::move(membership), std::move(links), std::move(options),
                                     loop, engine, std::move(gate));
}

FleetNode::FleetNode(station::FleetMembership membership, station::PeerStationLinks links,
                     coordinator::FleetOptions options, EventLoop& loop,
                     coordinator::Generator& engine, CheckGate gate)
    : loop_(loop),
      membership_(std::move(membership)),
      links_(std::move(links)),
      channels_(links_.GetTransport(),
                membership_.registry ? kFleetChannelCount : kRegistryChannel),
      job_channel_(channels_.GetChannel(kJobChannel), std::move(gate), ClassifyJobFrame),
      generator_(std::move(options), loop, job_channel_, engine) {}

void FleetNode::ConnectStation(coordinator::RequestLog& log, coordinator::HealthExchange& health) {
  generator_.SetListener(log);
  generator_.SetImpairmentCheck([&log] {
    const coordinator::StationStatus status = log.GetStationStatus();
    return status.maintenance.is_drained ||
           !status.coordinators[status.coordinator_id].generator.impairment_reason.empty();
  });
  generator_.SetQuarantineCheck(
      [&log](const std::string& name) { return log.GetAuditLedger().IsPeerQuarantined(name); });
  generator_.SetSiblingLoadSource([&log] {
    const coordinator::StationStatus status = log.GetStationStatus();
    coordinator::EngineLoad load;
    for (uint32_t id = 0; id < status.coordinators.size(); ++id) {
      if (id != status.coordinator_id) load.AddEngine(status.coordinators[id].generator);
    }
    return load;
  });
  health.ConnectPeers(channels_.GetChannel(kPeerHealthChannel), links_.GetStationName(),
                      links_.GetPeerNames(), std::bind_front(&FleetNode::FindAuthority, this));
  if (!membership_.registry) {
    authorities_ = membership_.fleet.authorities;
    return;
  }
  registry_ = std::make_unique<coordinator::RegistryReplica>(
      *std::move(membership_.registry), links_.GetStationName(), loop_,
      channels_.GetChannel(kRegistryChannel), links_.GetPeerNames(), log,
      [this](const cooperative::Registry& registry) {
        authorities_ = membership_.ListAuthorities(registry);
        links_.SetPeers(membership_.ListPeers(registry));
        generator_.SetPeerNames(links_.GetPeerNames());
      });
  generator_.SetRemovalCheck(
      [this](const std::string& name) { return registry_->IsStationRemoved(name); });
}

Status FleetNode::ConnectLibrary(const station::CoordinatorConfig& config,
                                 Transport& coordinators) {
  if (!registry_) return {};
  CODEDLM_ASSIGN_OR_RETURN(auto public_key, station::ReadPublicKey(config.cooperative_key_file));
  library_worker_ = std::make_unique<WorkerPool>(loop_, 1);
  library_ = std::make_unique<library::LibraryReplica>(config.data_directory / "library",
                                                       std::move(public_key), loop_,
                                                       *library_worker_, kLibraryReservedDiskBytes);
  library_->AddCoordinators(coordinators, config.id,
                            store::GetVoterCount(config.coordinators.size()));
  library_->AddTransport(channels_.GetChannel(kPeerLibraryChannel), [this](uint32_t peer_index) {
    return registry_->IsMemberStation(links_.GetPeerNames().at(peer_index));
  });
  return {};
}

std::string FleetNode::FindAuthority(const std::string& name) {
  const bool is_removed = registry_ && registry_->IsStationRemoved(name);
  return !authorities_.contains(name) || is_removed ? std::string() : authorities_.at(name);
}

Status FleetNode::ExtendApiOptions(api::ApiOptions& options) {
  options.library = library_.get();
  options.registry = registry_.get();
  options.find_station_authority = std::bind_front(&FleetNode::FindAuthority, this);
  const net::TlsCredentials& credentials = options.config.credentials;
  CODEDLM_ASSIGN_OR_RETURN(
      station::CertifiedKey key,
      station::ReadCertifiedKey(credentials.certificate_file, credentials.key_file));
  options.continuation_signer = std::make_shared<api::ContinuationSigner>(
      api::ContinuationSigner{GetStationName(), std::move(key)});
  return {};
}

}  // namespace codedlm::coordinator_node
