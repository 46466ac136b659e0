#include "station/cooperative_registry.h"

#include <sys/file.h>

#include <boost/algorithm/string/case_conv.hpp>
#include <boost/asio/ip/address.hpp>
#include <ctime>
#include <set>

#include "cooperative/legacy_revocations.h"
#include "cooperative/member_key.h"
#include "station/certificates.h"
#include "station/fleet_config.h"

namespace codedlm::station {
namespace {

std::string NormalizeHost(const std::string& host) {
  return net::IsIpAddress(host) ? boost::asio::ip::make_address(host).to_string()
                                : boost::algorithm::to_lower_copy(host);
}

std::vector<net::Endpoint> ListFleetEndpoints(const StationSpec& spec) {
  std::vector<net::Endpoint> endpoints;
  endpoints.reserve(spec.coordinators.size());
  for (const CoordinatorAddress& address : spec.coordinators) {
    endpoints.push_back(
        {address.fleet_host.empty() ? address.host : address.fleet_host, address.fleet_port});
  }
  return endpoints;
}

Result<cooperative::Registry> ReadDirectoryRegistry(const CooperativeDirectory& directory) {
  return ReadRegistry(directory.GetPublicKeyFile(), directory.GetRegistryFile());
}

}  // namespace

Result<cooperative::Registry> ReadRegistry(const std::filesystem::path& public_key_file,
                                           const std::filesystem::path& registry_file) {
  CODEDLM_ASSIGN_OR_RETURN(net::OpenSslPointer<EVP_PKEY> public_key,
                           ReadPublicKey(public_key_file));
  cooperative::Registry registry(std::move(public_key));
  if (std::filesystem::exists(registry_file)) {
    CODEDLM_RETURN_IF_ERROR(registry.MergeFile(registry_file));
  }
  return registry;
}

CooperativeRegistry::CooperativeRegistry(CooperativeDirectory directory, File lock,
                                         net::OpenSslPointer<EVP_PKEY> signing_key,
                                         cooperative::Registry registry)
    : directory_(std::move(directory)),
      lock_(std::move(lock)),
      signing_key_(std::move(signing_key)),
      registry_(std::move(registry)),
      saved_summary_(registry_.GetSummary()) {}

Result<CooperativeRegistry> CooperativeRegistry::Open(const CooperativeDirectory& directory) {
  CODEDLM_ASSIGN_OR_RETURN(File lock, File::OpenForReading(directory.GetSigningKeyFile()));
  if (flock(lock.GetDescriptor(), LOCK_EX) != 0) return MakeFileError("lock", lock.GetPath());
  CODEDLM_ASSIGN_OR_RETURN(auto signing_key, ReadPrivateKey(directory.GetSigningKeyFile()));
  if (EVP_PKEY_is_a(signing_key.get(), "ED25519") != 1) {
    return MakeError(StatusCode::kInvalidArgument, "{} is not an Ed25519 key",
                     directory.GetSigningKeyFile().string());
  }
  CODEDLM_ASSIGN_OR_RETURN(cooperative::Registry registry, ReadDirectoryRegistry(directory));
  return CooperativeRegistry(directory, std::move(lock), std::move(signing_key),
                             std::move(registry));
}

Status CooperativeRegistry::SaveChanges() {
  for (const cooperative::RegistryRecord& key : ListKeys()) {
    if (key.is_revoked)
      CODEDLM_RETURN_IF_ERROR(RevokeKey(cooperative::kKeyRecordPrefix, key.GetSubject()));
  }
  for (const auto& station : registry_.ListRecords(cooperative::kStationRecordPrefix)) {
    if (registry_.IsStationRemoved(station)) CODEDLM_RETURN_IF_ERROR(RemoveStation(station));
  }
  CODEDLM_RETURN_IF_ERROR(registry_.SignFormerStations(*signing_key_, std::time(nullptr)));
  if (saved_summary_ == registry_.GetSummary()) return {};
  CODEDLM_RETURN_IF_ERROR(registry_.WriteFile(directory_.GetRegistryFile()));
  saved_summary_ = registry_.GetSummary();
  return {};
}

Status CooperativeRegistry::SignRecord(cooperative::RegistryRecord record) {
  return registry_.SignRecord(*signing_key_, std::move(record), std::time(nullptr));
}

Status CooperativeRegistry::RegisterStation(const StationDirectory& station,
                                            const StationSpec& spec) {
  const std::string name = station.GetPath().filename();
  if (!IsValidStationName(name)) {
    return MakeError(StatusCode::kInvalidArgument, "rename {}: a station's name has {}",
                     station.GetPath().string(), kStationNameRule);
  }
  CODEDLM_ASSIGN_OR_RETURN(const auto authority,
                           ReadCertificate(station.GetCaFile(net::NodeRole::kCoordinator)));
  cooperative::RegistryRecord record{.name = std::string(cooperative::kStationRecordPrefix) + name,
                                     .coordinator_ca = FormatCertificate(*authority)};
  record.coordinators = ListFleetEndpoints(spec);
  if (registry_.IsStationRemoved(record))
    return MakeError(StatusCode::kConflict, "station {} was removed from the cooperative", name);
  size_t other_count = 0;
  for (const cooperative::RegistryRecord& known :
       registry_.ListRecords(cooperative::kStationRecordPrefix)) {
    const bool has_same_ca = known.coordinator_ca == record.coordinator_ca;
    if (known.name == record.name && !has_same_ca && !known.is_revoked) {
      return MakeError(StatusCode::kConflict,
                       "the cooperative has another station {0}; if that one is gone for good, run "
                       "`codedlm cooperative remove {0}`, and then `codedlm enroll`",
                       name);
    }
    if (known.name == record.name) {
      if (has_same_ca && known.coordinators == record.coordinators) return {};
    } else if (has_same_ca && !known.is_revoked) {
      return MakeError(StatusCode::kConflict,
                       "stations {0} and {1} have the same CA; to rename {1}, first run: codedlm "
                       "cooperative remove {1}",
                       name, known.GetSubject());
    } else if (!known.is_revoked && ++other_count == kMaxFleetStationCount) {
      return MakeError(StatusCode::kResourceExhausted, "a cooperative has at most {} stations",
                       kMaxFleetStationCount);
    }
  }
  return SignRecord(std::move(record));
}

Status CooperativeRegistry::RemoveStation(const cooperative::RegistryRecord& station) {
  if (station.is_revoked) return {};
  // A stale copy still has the station under each name that it has lost without a removal.
  CODEDLM_RETURN_IF_ERROR(registry_.SignFormerStations(*signing_key_, std::time(nullptr)));
  for (const auto& former : registry_.ListRecords(cooperative::kFormerStationRecordPrefix)) {
    if (station.name.starts_with(cooperative::kStationRecordPrefix) && !former.is_revoked &&
        former.coordinator_ca == station.coordinator_ca) {
      CODEDLM_RETURN_IF_ERROR(SignRecord(
          {.name = former.name, .is_revoked = true, .coordinator_ca = former.coordinator_ca}));
    }
  }
  return SignRecord(
      {.name = station.name, .is_revoked = true, .coordinator_ca = station.coordinator_ca});
}

std::vector<cooperative::RegistryRecord> CooperativeRegistry::ListKeys() const {
  auto keys = registry_.ListRecords(cooperative::kKeyRecordPrefix);
  for (auto& key : keys) key.is_revoked = registry_.IsKeyRevoked(key.GetSubject());
  return keys;
}

Result<std::string> CooperativeRegistry::AddMember(const std::string& name) {
  return registry_.SignMemberKey(*signing_key_, name, std::time(nullptr));
}

Status CooperativeRegistry::RevokeMember(const std::string& member_id) {
  return registry_.SignMemberRevocation(*signing_key_, member_id);
}

Status CooperativeRegistry::RevokeKey(std::string_view prefix, const std::string& subject) {
  const cooperative::RegistryRecord* known = registry_.FindRecord(prefix, subject);
  if (known != nullptr && known->is_revoked && !cooperative::IsLegacyRecord(*known)) return {};
  return SignRecord({.name = std::string(prefix) + subject, .is_revoked = true});
}

std::string CooperativeRegistry::GetKey(const std::string& user) const {
  return cooperative::IssueMemberKey(*signing_key_, user);
}

bool MatchesRecord(const StationDirectory& station, const cooperative::RegistryRecord& record) {
  const auto authority = ReadCertificate(station.GetCaFile(net::NodeRole::kCoordinator));
  return authority.IsOk() && FormatCertificate(**authority) == record.coordinator_ca;
}

std::vector<cooperative::RegistryRecord> ListMatchingRecords(const StationDirectory& station,
                                                             const cooperative::Registry& registry,
                                                             std::string_view prefix,
                                                             bool is_revoked) {
  std::vector<cooperative::RegistryRecord> records = registry.ListRecords(prefix);
  std::erase_if(records, [&](const cooperative::RegistryRecord& record) {
    return record.is_revoked != is_revoked || !MatchesRecord(station, record);
  });
  return records;
}

bool WasStationRemoved(const StationDirectory& station, const cooperative::Registry& registry) {
  const auto authority = ReadCertificate(station.GetCaFile(net::NodeRole::kCoordinator));
  return authority.IsOk() &&
         registry.IsStationRemoved({.name = std::string(cooperative::kStationRecordPrefix) +
                                            station.GetPath().filename().string(),
                                    .coordinator_ca = FormatCertificate(**authority)});
}

Result<bool> HasFormerName(const StationDirectory& station) {
  const auto directory = CooperativeDirectory::FindForStation(station);
  if (!directory) return false;
  CODEDLM_ASSIGN_OR_RETURN(const cooperative::Registry registry, ReadDirectoryRegistry(*directory));
  for (const std::string_view prefix :
       {cooperative::kStationRecordPrefix, cooperative::kFormerStationRecordPrefix}) {
    for (const cooperative::RegistryRecord& record : registry.ListRecords(prefix)) {
      const std::string subject = record.GetSubject();
      if (subject.substr(0, subject.find('#')) != station.GetPath().filename() &&
          MatchesRecord(station, record)) {
        return true;
      }
    }
  }
  return false;
}

Status CheckAddressesAreCurrent(const StationDirectory& station, const StationSpec& enrolled_spec,
                                const StationSpec& spec) {
  const auto directory = CooperativeDirectory::FindForStation(station);
  const std::vector<net::Endpoint> endpoints = ListFleetEndpoints(spec);
  if (!directory || endpoints != ListFleetEndpoints(enrolled_spec)) return {};
  CODEDLM_ASSIGN_OR_RETURN(const cooperative::Registry registry, ReadDirectoryRegistry(*directory));
  for (const cooperative::RegistryRecord& record : ListMatchingRecords(
           station, registry, cooperative::kStationRecordPrefix, /*is_revoked=*/false)) {
    // `codedlm enroll --coordinator` changes the registry and only that coordinator's directory.
    const auto has_registered_addresses = [&](const NodeName& node) {
      const Result<StationSpec> node_spec =
          StationDirectory(station.GetNodeDirectory(node)).ReadSpec();
      return node_spec.IsOk() && ListFleetEndpoints(*node_spec) == record.coordinators;
    };
    if (record.coordinators == endpoints ||
        std::ranges::any_of(spec.ListNodes(), has_registered_addresses)) {
      continue;
    }
    std::string addresses;
    for (const net::Endpoint& endpoint : record.coordinators)
      addresses += " " + net::FormatEndpoint(endpoint);
    return MakeError(StatusCode::kConflict,
                     "{} may be an outdated copy: the cooperative's registry has other hosts or "
                     "fleet ports for its coordinators:{}. Use the current copy of the directory, "
                     "or write those into station.toml and run `codedlm enroll` before any other "
                     "change of them",
                     station.GetSpecFile().string(), addresses);
  }
  return {};
}

Status CheckStationRegistered(const CooperativeDirectory& directory,
                              const StationDirectory& station) {
  CODEDLM_ASSIGN_OR_RETURN(const cooperative::Registry registry, ReadDirectoryRegistry(directory));
  const std::string name = station.GetPath().filename();
  const cooperative::RegistryRecord* record =
      registry.FindRecord(cooperative::kStationRecordPrefix, name);
  if (record == nullptr || !MatchesRecord(station, *record)) {
    return MakeError(StatusCode::kNotFound,
                     "the cooperative's registry does not list station {}; run codedlm enroll",
                     name);
  }
  if (!registry.IsStationRemoved(*record)) return {};
  return MakeError(StatusCode::kConflict, "station {} was removed from the cooperative", name);
}

Status CheckHostsUnused(const CooperativeDirectory& directory, const StationDirectory& station,
                        const StationSpec& spec) {
  CODEDLM_ASSIGN_OR_RETURN(const cooperative::Registry registry, ReadDirectoryRegistry(directory));
  std::set<std::string> hosts;
  for (const CoordinatorAddress& address : spec.coordinators) {
    if (!net::IsLoopbackHost(address.host)) hosts.insert(NormalizeHost(address.host));
  }
  for (const auto& [name, other] : directory.ListStations()) {
    const auto* record = registry.FindRecord(cooperative::kStationRecordPrefix, name);
    const Result<StationSpec> other_spec = other.ReadSpec();
    if (other.GetPath() == station.GetPath() || (record != nullptr && record->is_revoked) ||
        !other_spec.IsOk()) {
      continue;
    }
    for (const CoordinatorAddress& address : other_spec->coordinators) {
      if (!hosts.contains(NormalizeHost(address.host))) continue;
      return MakeError(StatusCode::kConflict,
                       "host {} is a coordinator of station {}; each station needs a subnet of its "
                       "own, with routes to the other stations and the operator's computer",
                       address.host, name);
    }
  }
  return {};
}

Status UpdateStationRecord(const StationDirectory& station, const StationSpec& spec) {
  const auto directory = CooperativeDirectory::FindForStation(station);
  if (!directory) return {};
  CODEDLM_ASSIGN_OR_RETURN(auto cooperative, CooperativeRegistry::Open(*directory));
  CODEDLM_RETURN_IF_ERROR(cooperative.RegisterStation(station, spec));
  return cooperative.SaveChanges();
}

}  // namespace codedlm::station
