#include "admin/drain.h"
#include "base/file.h"
#include "cli/client_command.h"
#include "client/terminal_text.h"
#include "coding/evidence.h"

namespace codedlm::cli {
namespace {

struct EvidenceListOptions {
  std::filesystem::path download_directory;
  bool prints_json = false;
};

Result<std::string> FetchEvidence(const client::StationClient& client, const net::ServerUrl& url,
                                  const std::string& name) {
  CODEDLM_ASSIGN_OR_RETURN(const auto call,
                           client.StartCall(url, {.path = "/v1/evidence/" + name}));
  return call->ReadBody(coding::kMaxEvidenceFileBytes);
}

// Returns the path of the downloaded file. Every coordinator has it, unless it is still copying.
Result<std::filesystem::path> DownloadEvidence(const client::StationClient& client,
                                               const Json& status, const Json& exclusion,
                                               const std::filesystem::path& directory) {
  const std::string name = exclusion.at("evidence_file");
  Result<std::string> download = FetchEvidence(client, client.GetCurrentUrl(), name);
  for (const Json& coordinator : status.at("coordinators")) {
    if (download.IsOk() || coordinator.at("id") == status.at("coordinator_id")) continue;
    CODEDLM_ASSIGN_OR_RETURN(net::ServerUrl url,
                             net::ParseServerUrl(coordinator.at("url").get<std::string>()));
    url.is_https |= client.GetCurrentUrl().is_https;  // HTTPS is never downgraded.
    if (auto copy = FetchEvidence(client, url, name); copy.IsOk()) download = std::move(copy);
  }
  CODEDLM_ASSIGN_OR_RETURN(const std::string bytes, std::move(download));
  const std::filesystem::path path = directory / std::filesystem::path(name).filename();
  CODEDLM_RETURN_IF_ERROR(CreateDirectories(directory));
  CODEDLM_RETURN_IF_ERROR(WriteFileAtomically(path, {ViewBytes(bytes)}, 0600));
  return path;
}

std::string FormatExclusion(const Json& exclusion) {
  const std::string device = exclusion.at("device").dump();
  std::vector<std::vector<std::string>> rows = {
      {"  Excluded:", client::FormatUnixTime(exclusion.at("created"))},
      {"  Reason:", exclusion.at("summary")},
      {"  Evidence:",
       fmt::format("{}, from coordinator {}", exclusion.at("evidence_file").get<std::string>(),
                   exclusion.at("coordinator").dump())}};
  if (exclusion.contains("path")) {
    rows.push_back({"  Verify:", fmt::format("codedlm evidence verify {} --model MODEL_DIRECTORY",
                                             exclusion.at("path").get<std::string>())});
  }
  if (GetMember(exclusion, "is_on_probation") == true)
    rows.push_back(
        {"  Probation:", "the station uses this board while it has no margin without it"});
  rows.push_back({"  Replace:", exclusion.at("is_replaced")
                                    ? "done, or the board was reinstated"
                                    : exclusion.at("replace_command").get<std::string>()});
  return fmt::format("Device {} (generation {})\n{}", device, exclusion.at("generation").dump(),
                     client::FormatTable(rows));
}

// A download that fails does not prevent the others or the listing.
Status ListEvidence(client::StationClient& client, const EvidenceListOptions& options) {
  CODEDLM_ASSIGN_OR_RETURN(const Json status, admin::FetchBestStatus(client));
  Json exclusions = status.at("exclusions");
  Status outcome;
  if (status.at("coordinators").at(status.at("coordinator_id").get<size_t>()).at("state") ==
      "recovering") {
    outcome =
        MakeError(StatusCode::kUnavailable,
                  "exclusions may be missing, because no coordinator that answers has the store");
    if (exclusions.empty()) return outcome;
  }
  for (Json& exclusion : exclusions) {
    if (options.download_directory.empty()) break;
    const auto path = DownloadEvidence(client, status, exclusion, options.download_directory);
    if (path.IsOk()) {
      exclusion["path"] = path->string();
    } else {
      outcome = path.GetStatus().AddContext("cannot download " +
                                            exclusion.at("evidence_file").get<std::string>());
    }
  }
  if (options.prints_json) {
    fmt::print("{}\n", FormatJson(exclusions));
    return outcome;
  }
  if (exclusions.empty()) fmt::print("No device has been excluded.\n");
  for (const Json& exclusion : exclusions) fmt::print("{}", FormatExclusion(exclusion));
  return outcome;
}

CommandRegistration::Action DefineEvidenceList(CLI::App& command) {
  const auto options = std::make_shared<EvidenceListOptions>();
  command.add_option("--download", options->download_directory,
                     "Save the evidence files in this directory; needs the administrator's key");
  command.add_flag("--json", options->prints_json, "Print a JSON array");
  return DefineClientAction(
      command, [options](client::StationClient& client) { return ListEvidence(client, *options); });
}

const CommandRegistration kEvidenceListCommand("evidence list",
                                               "List excluded devices, and download their evidence",
                                               DefineEvidenceList);

}  // namespace
}  // namespace codedlm::cli
