#include "station/fleet_config.h"

#include <algorithm>
#include <cctype>
#include <map>

#include "station/certificates.h"
#include "station/config_parser.h"
#include "station/cooperative_registry.h"
#include "station/toml_reader.h"

namespace codedlm::station {
namespace {

constexpr size_t kMaxStationNameLength = 63;

struct FleetEntry {
  std::filesystem::path ca_file;
  net::OpenSslPointer<X509> authority;
  std::vector<net::Endpoint> coordinators;
};

using FleetEntries = std::map<std::string, FleetEntry>;  // By name.

FleetEntries::const_iterator FindAuthority(const FleetEntries& entries, const X509& authority) {
  return std::find_if(entries.begin(), entries.end(), [&](const auto& entry) {
    return X509_cmp(entry.second.authority.get(), &authority) == 0;
  });
}

void ReadFleetEntry(TomlReader& reader, FleetEntries& entries) {
  std::string name;
  FleetEntry entry;
  reader.ReadString("name", name, Presence::kRequired);
  reader.ReadPath("ca_file", entry.ca_file, Presence::kRequired);
  reader.ReadTableArray("coordinators", kMaxCoordinatorCount, [&](TomlReader& element) {
    net::Endpoint& endpoint =
        entry.coordinators.emplace_back(net::Endpoint{.port = CoordinatorAddress().fleet_port});
    ReadHost(element, endpoint.host);
    element.ReadInteger("port", endpoint.port, 1, UINT16_MAX);
  });
  if (reader.HasError()) return;
  if (!IsValidStationName(name)) {
    return reader.RejectValue("name", fmt::format("expected {}", kStationNameRule));
  }
  if (entries.contains(name)) return reader.RejectValue("name", "another station has this name");
  Result<net::OpenSslPointer<X509>> authority = ReadCertificate(entry.ca_file);
  if (!authority.IsOk()) return reader.RejectValue("ca_file", authority.GetStatus().GetMessage());
  if (const auto other = FindAuthority(entries, **authority); other != entries.end()) {
    return reader.RejectValue("ca_file", fmt::format("station {} has the same CA", other->first));
  }
  entry.authority = *std::move(authority);
  entries[name] = std::move(entry);
}

}  // namespace

bool IsValidStationName(const std::string& name) {
  return !name.empty() && name.size() <= kMaxStationNameLength &&
         std::all_of(name.begin(), name.end(), [](unsigned char character) {
           return std::isalnum(character) != 0 || character == '-' || character == '_';
         });
}

Result<FleetConfig> LoadFleetConfig(const CoordinatorConfig& config) {
  CODEDLM_ASSIGN_OR_RETURN(const toml::table table, ReadTomlFile(config.fleet_file));
  TomlReader reader(table, config.fleet_file);
  FleetEntries entries;
  ReadVersion(reader);
  reader.ReadTableArray("stations", kMaxFleetStationCount,
                        [&](TomlReader& element) { ReadFleetEntry(element, entries); });
  CODEDLM_RETURN_IF_ERROR(reader.FinishReading());

  const std::filesystem::path& own_ca_file = config.credentials.coordinator_ca_file;
  CODEDLM_ASSIGN_OR_RETURN(const net::OpenSslPointer<X509> own_authority,
                           ReadCertificate(own_ca_file));
  const auto own = FindAuthority(entries, *own_authority);
  if (own == entries.end()) {
    return MakeError(StatusCode::kInvalidArgument,
                     "{}: no station's ca_file equals this station's {}",
                     config.fleet_file.string(), own_ca_file.string());
  }
  if (own->second.coordinators.size() != config.coordinators.size()) {
    return MakeError(StatusCode::kInvalidArgument,
                     "{}: station {} lists {} coordinators, but has {}", config.fleet_file.string(),
                     own->first, own->second.coordinators.size(), config.coordinators.size());
  }
  FleetConfig fleet{own->first, own->second.coordinators[config.id].port};
  for (const auto& [name, entry] : entries) {
    if (name == fleet.station_name) continue;
    fleet.authorities[name] = FormatCertificate(*entry.authority);
    if (config.id < entry.coordinators.size())
      fleet.peers.push_back({name, fleet.authorities[name], entry.coordinators[config.id]});
  }
  return fleet;
}

std::map<std::string, std::string> FleetMembership::ListAuthorities(
    const cooperative::Registry& current) const {
  std::map<std::string, std::string> authorities = fleet.authorities;
  for (const cooperative::RegistryRecord& record :
       current.ListRecords(cooperative::kStationRecordPrefix)) {
    const std::string name = record.GetSubject();
    authorities.erase(name);
    if (name != fleet.station_name && !current.IsStationRemoved(record))
      authorities[name] = record.coordinator_ca;
  }
  return authorities;
}

std::vector<PeerStation> FleetMembership::ListPeers(const cooperative::Registry& current) const {
  std::vector<PeerStation> peers = fleet.peers;
  for (const cooperative::RegistryRecord& record :
       current.ListRecords(cooperative::kStationRecordPrefix)) {
    const std::string name = record.GetSubject();
    std::erase_if(peers, [&](const PeerStation& peer) { return peer.name == name; });
    if (name != fleet.station_name && !current.IsStationRemoved(record) &&
        coordinator_id < record.coordinators.size()) {
      peers.push_back({name, record.coordinator_ca, record.coordinators[coordinator_id]});
    }
  }
  std::ranges::sort(peers, {}, &PeerStation::name);
  return peers;
}

Result<FleetMembership> LoadFleetMembership(const CoordinatorConfig& config) {
  FleetMembership membership{config.id};
  FleetConfig& fleet = membership.fleet;
  if (!config.fleet_file.empty()) {
    CODEDLM_ASSIGN_OR_RETURN(fleet, LoadFleetConfig(config));
  }
  if (!std::filesystem::exists(config.cooperative_key_file)) return membership;
  CODEDLM_ASSIGN_OR_RETURN(membership.registry,
                           ReadRegistry(config.cooperative_key_file, config.registry_file));
  CODEDLM_ASSIGN_OR_RETURN(const auto authority,
                           ReadCertificate(config.credentials.coordinator_ca_file));
  const uint16_t port = config.GetOwnAddress().fleet_port;
  for (const cooperative::RegistryRecord& record :
       membership.registry->ListRecords(cooperative::kStationRecordPrefix)) {
    if (record.is_revoked || record.coordinator_ca != FormatCertificate(*authority)) continue;
    const std::string name = record.GetSubject();
    if (!config.fleet_file.empty() && (fleet.station_name != name || fleet.listen_port != port)) {
      return MakeError(StatusCode::kInvalidArgument,
                       "{} lists this station as {} on port {}, but in its cooperative it is {} "
                       "with fleet_port {}; use the same name and port in both",
                       config.fleet_file.string(), fleet.station_name, fleet.listen_port, name,
                       port);
    }
    fleet.station_name = name;
    fleet.listen_port = port;
    return membership;
  }
  return MakeError(StatusCode::kInvalidArgument,
                   "{} is missing, or does not list this station; run codedlm enroll",
                   config.registry_file.string());
}

}  // namespace codedlm::station
