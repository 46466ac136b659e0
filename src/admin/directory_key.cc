#include "admin/directory_key.h"

#include "admin/progress_wait.h"
#include "admin/update_check.h"
#include "admin/update_record.h"
#include "station/config_parser.h"
#include "station/enrollment.h"

namespace codedlm::admin {
namespace {

// `client` has the key of `key_file`.
Result<bool> ProbeKeyFile(const station::StationDirectory& directory,
                          const std::filesystem::path& key_file, client::StationClient& client) {
  CODEDLM_ASSIGN_OR_RETURN(const std::vector<std::string> keys, directory.ReadUpdateKeys());
  CODEDLM_RETURN_IF_ERROR(CheckKeyIsLatest(directory.GetApiKeyFile(), keys));
  CODEDLM_RETURN_IF_ERROR(CheckKeyIsLatest(key_file, keys));
  CODEDLM_ASSIGN_OR_RETURN(const std::string key, station::ReadSecretFile(key_file));
  // A record without `key` is from another copy of the directory.
  client.SetAlternativeKeys(std::ranges::count(keys, key) > 0 ? keys : std::vector<std::string>());
  const std::vector<Status> replies = ProbeCoordinators(client);
  const auto refusal = std::ranges::find_if(replies, IsKeyRefusal);
  if (refusal == replies.end()) return std::ranges::any_of(replies, &Status::IsOk);
  return MakeError(StatusCode::kPermissionDenied,
                   "a coordinator refuses the key ({}), so {} may be a replaced key. Use the "
                   "current copy of this directory",
                   refusal->GetMessage(), directory.GetApiKeyFile().string());
}

}  // namespace

Status CheckKeyIsLatest(const std::filesystem::path& key_file,
                        const std::vector<std::string>& recorded_keys) {
  CODEDLM_ASSIGN_OR_RETURN(const std::string key, station::ReadSecretFile(key_file));
  if (std::ranges::count(recorded_keys, key) == 0 || key == recorded_keys.back()) return {};
  return MakeError(StatusCode::kPermissionDenied,
                   "the record of an update has a later key, so {} is a replaced key. Use the "
                   "current copy of this directory, finish an interrupted `codedlm station "
                   "update`, or add --new-api-key",
                   key_file.string());
}

Result<bool> ProbeDirectoryKey(const station::StationDirectory& directory) {
  CODEDLM_ASSIGN_OR_RETURN(client::StationClient client,
                           client::StationClient::Create({directory.GetPath()}));
  return ProbeKeyFile(directory, directory.GetTemplateDirectory() / station::kApiKeyFileName,
                      client);
}

Result<bool> ProbeAuthorityKey(const station::StationDirectory& directory) {
  CODEDLM_ASSIGN_OR_RETURN(const station::StationSpec spec, directory.ReadSpec());
  CODEDLM_RETURN_IF_ERROR(CheckDefaultKeyFile(spec));
  client::StationLocation location{.api_key_file = directory.GetApiKeyFile(),
                                   .ca_file = directory.GetCaFile(net::NodeRole::kCoordinator)};
  const bool uses_https = spec.coordinator_options["use_https"].value_or(true);
  for (const station::CoordinatorAddress& address : spec.coordinators) {
    location.urls.push_back(fmt::format("{}://{}", uses_https ? "https" : "http",
                                        net::FormatEndpoint({address.host, address.api_port})));
  }
  CODEDLM_ASSIGN_OR_RETURN(client::StationClient client, client::StationClient::Create(location));
  return ProbeKeyFile(directory, location.api_key_file, client);
}

Status VerifyDirectoryKey(const station::StationDirectory& directory) {
  CODEDLM_ASSIGN_OR_RETURN(const bool is_accepted, ProbeDirectoryKey(directory));
  if (is_accepted || !directory.CheckCooperativeMembership().IsOk()) return {};
  return MakeError(StatusCode::kUnavailable,
                   "no coordinator answers, so {} may be a replaced key. Start a remaining "
                   "coordinator and run the command on its LAN, or add --new-api-key if none is "
                   "left",
                   directory.GetApiKeyFile().string());
}

Result<std::vector<std::string>> ReplaceDirectoryKey(const station::StationDirectory& directory) {
  CODEDLM_RETURN_IF_ERROR(directory.CheckCooperativeMembership());
  const station::StationDirectory template_directory(directory.GetTemplateDirectory());
  CODEDLM_ASSIGN_OR_RETURN(UpdateRecord record, UpdateRecord::Read(directory));
  CODEDLM_ASSIGN_OR_RETURN(const station::StationSpec spec, template_directory.ReadSpec());
  // An update keeps the former keys until each of these has confirmed the new one.
  for (uint32_t id = 0; id < spec.coordinators.size(); ++id) {
    record.missed_nodes.insert(station::FormatNodeName({net::NodeRole::kCoordinator, id}));
  }
  const auto record_key = [&](const std::filesystem::path& key_file) -> Status {
    CODEDLM_ASSIGN_OR_RETURN(const std::string key, station::ReadSecretFile(key_file));
    if (std::ranges::count(record.api_keys, key) == 0) record.AddApiKey(key);
    return record.SaveProgress();
  };
  CODEDLM_RETURN_IF_ERROR(record_key(template_directory.GetPath() / station::kApiKeyFileName));
  CODEDLM_RETURN_IF_ERROR(directory.WriteNewApiKey());
  CODEDLM_RETURN_IF_ERROR(record_key(directory.GetApiKeyFile()));
  // An edit of station.toml stays pending.
  CODEDLM_RETURN_IF_ERROR(
      station::EnrollNodes({directory.GetPath(), template_directory.GetSpecFile()}, std::nullopt)
          .GetStatus());
  PrintProgress(fmt::format(
      "The new key is in {}. Other coordinators keep their former key until you update them.",
      directory.GetApiKeyFile().string()));
  return record.api_keys;
}

}  // namespace codedlm::admin
