#include <fmt/ranges.h>

#include <ctime>
#include <future>
#include <memory>

#include "admin/registry_sync.h"
#include "cli/registry_command.h"
#include "client/station_client.h"
#include "client/terminal_text.h"
#include "station/cooperative_certificates.h"

namespace codedlm::cli {
namespace {

CommandRegistration::Action DefineCooperativeInit(CLI::App& command) {
  const auto path = std::make_shared<std::filesystem::path>();
  const auto options = std::make_shared<station::CooperativeOptions>();
  command.add_option("--directory,--cooperative", *path, "Directory to create")->required();
  command.add_option("--name", options->name, "The name that phones show for the root certificate")
      ->capture_default_str();
  command
      .add_option("--permit", options->permitted_names,
                  "The networks and DNS domains in which coordinators can be")
      ->delimiter(',')
      ->capture_default_str();
  return [path, options]() -> Status {
    CODEDLM_ASSIGN_OR_RETURN(const auto directory,
                             station::CooperativeDirectory::Create(*path, *options));
    fmt::print(
        "Phones trust {}, which is valid only for {}.\n"
        "Copy {} to /etc/codedlm/join.toml in the boards' image.\n"
        "Create each station with: codedlm init --directory {}/NAME --coordinator HOST,HOST,HOST\n"
        "Back up {}, and keep it off the boards: it holds the keys of every station.\n",
        directory.GetRootCaFile().string(), fmt::join(options->permitted_names, ", "),
        directory.GetJoinFile().string(), directory.GetStationsDirectory().string(),
        directory.GetPath().string());
    return {};
  };
}

// Returns what the operator is told.
Result<std::string> RenewHttpsCertificate(const station::StationDirectory& station, uint32_t id) {
  CODEDLM_ASSIGN_OR_RETURN(
      const station::CoordinatorConfig config,
      station::LoadCoordinatorConfig(station.GetConfigFile({net::NodeRole::kCoordinator, id})));
  if (!config.use_https || config.https_certificate_file != config.credentials.certificate_file) {
    return std::string("does not use the cooperative's root");
  }
  const station::CoordinatorAddress& address = config.GetOwnAddress();
  const std::string url = net::FormatServerUrl({true, {address.host, address.api_port}});
  CODEDLM_ASSIGN_OR_RETURN(client::StationClient client,
                           client::StationClient::Create({station.GetPath(), {url}}));
  constexpr const char* kPath = "/v1/https-certificate";
  // The write needs this coordinator's own access to the store, which an election interrupts.
  constexpr auto kRetryTimeout = std::chrono::seconds(20);
  CODEDLM_ASSIGN_OR_RETURN(const Json present, client.FetchJson({.path = kPath}));
  CODEDLM_ASSIGN_OR_RETURN(
      const auto node, station::ParseCertificates(client::GetText(present, "node_certificate")));
  CODEDLM_ASSIGN_OR_RETURN(const station::CertifiedKey authority,
                           station.ReadAuthority(net::NodeRole::kCoordinator));
  if (!station::IsSignedBy(*node[0], *authority.certificate) ||
      !station::ListsHost(*node[0], address.host)) {
    return MakeError(StatusCode::kPermissionDenied, "{} is not coordinator {}", url, id);
  }
  CODEDLM_ASSIGN_OR_RETURN(const std::string chain,
                           station.CertifyHttpsKey(*X509_get0_pubkey(node[0].get()), address.host));
  CODEDLM_ASSIGN_OR_RETURN(
      const Json renewed,
      client.SendCommand({"POST", kPath, {}, FormatJson({{"https_chain", chain}})}, kRetryTimeout));
  return "valid until " + client::FormatUnixTime(renewed.at("expires"));
}

// Fails if the root has expired, and warns if it shortens a renewed certificate.
Status CheckRootExpiry(const station::CooperativeDirectory& directory) {
  CODEDLM_ASSIGN_OR_RETURN(const auto root, station::ReadCertificate(directory.GetRootCaFile()));
  const int64_t expiry = station::GetExpiryUnixSeconds(*root);
  const std::chrono::seconds lifetime(expiry - std::time(nullptr));
  if (lifetime >= station::kHttpsLifetime) return {};
  const std::string message = fmt::format(
      "the cooperative's root is valid only until {}, and no client accepts a station after that",
      client::FormatUnixTime(expiry));
  if (lifetime.count() <= 0) return {StatusCode::kConflict, message};
  fmt::print(stderr, "warning: {}\n", message);
  return {};
}

Status RenewHttpsCertificates(station::CooperativeRegistry& cooperative) {
  // A directory from a backup may lack a removal.
  CODEDLM_RETURN_IF_ERROR(admin::SynchronizeStations(cooperative).GetStatus());
  std::vector<std::vector<std::string>> rows = {{"STATION", "COORDINATOR", "CERTIFICATE"}};
  std::vector<std::future<Result<std::string>>> renewals;
  for (const auto& [name, station] : cooperative.GetDirectory().ListStations()) {
    const auto* record =
        cooperative.GetRegistry().FindRecord(cooperative::kStationRecordPrefix, name);
    if (station::WasStationRemoved(station, cooperative.GetRegistry())) {
      fmt::print(stderr, "Skipped {}, which was removed from the cooperative.\n", name);
      continue;
    }
    if (record != nullptr && !record->is_revoked && !station::MatchesRecord(station, *record))
      continue;  // Reported below.
    CODEDLM_ASSIGN_OR_RETURN(const station::StationSpec spec, station.ReadSpec());
    for (uint32_t id = 0; id < spec.coordinators.size(); ++id) {
      rows.push_back({name, std::to_string(id)});
      renewals.push_back(std::async(std::launch::async, RenewHttpsCertificate, station, id));
    }
  }
  size_t failure_count = 0;
  for (size_t index = 0; index < renewals.size(); ++index) {
    const Result<std::string> result = renewals[index].get();
    std::string text = result.IsOk() ? *result : "NOT RENEWED: " + result.GetStatus().GetMessage();
    std::erase(text, '\n');
    rows[index + 1].push_back(text);
    failure_count += result.IsOk() ? 0 : 1;
  }
  for (const auto& record :
       cooperative.GetRegistry().ListRecords(cooperative::kStationRecordPrefix)) {
    const std::string name = record.GetSubject();
    if (record.is_revoked ||
        station::MatchesRecord(cooperative.GetDirectory().GetStation(name), record))
      continue;
    for (size_t id = 0; id < record.coordinators.size(); ++id, ++failure_count) {
      rows.push_back({name, std::to_string(id), "NOT RENEWED: restore the station's directory"});
    }
  }
  fmt::print("{}", client::FormatTable(rows));
  if (failure_count == 0) return CheckRootExpiry(cooperative.GetDirectory());
  return MakeError(StatusCode::kUnavailable, "{} of {} certificates were not renewed",
                   failure_count, rows.size() - 1);
}

CommandRegistration::Action DefineCooperativeRenew(CLI::App& command) {
  return DefineRegistryAction(command, RenewHttpsCertificates);
}

const CommandRegistration kCooperativeRenew(
    "cooperative renew", "Renew the HTTPS certificates of all stations, without a restart",
    DefineCooperativeRenew);
const CommandRegistration kCooperativeInit("cooperative init",
                                           "Create a cooperative's root certificate and join file",
                                           DefineCooperativeInit);

}  // namespace
}  // namespace codedlm::cli
