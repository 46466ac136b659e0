#include "api/maintenance/directory_key.h"

#include "api/maintenance/progress_wait.h"
#include "api/maintenance/update_check.h"
#include "api/maintenance/update_record.h"
#include "station/config_parser.h"
#include "station/enrollment.h"

namespace codedlm::api {

Result<bool> ProbeDirectoryKey(const station::StationDirectory& directory) {
  CODEDLM_ASSIGN_OR_RETURN(const StationClient client,
                           StationClient::Create({directory.GetPath()}));
  const std::vector<Status> replies = ProbeCoordinators(client);
  const auto refusal = std::ranges::find_if(replies, IsKeyRefusal);
  if (refusal == replies.end()) return std::ranges::any_of(replies, &Status::IsOk);
  return MakeError(StatusCode::kPermissionDenied,
                   "a coordinator refuses the key ({}), so {} may be a replaced key. Use the "
                   "current copy of this directory",
                   refusal->GetMessage(), directory.GetApiKeyFile().string());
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
  const auto record_key = [&](const std::filesystem::path& key_file) -> Status {
    CODEDLM_ASSIGN_OR_RETURN(const std::string key, station::ReadSecretFile(key_file));
    record.AddApiKey(key);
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

}  // namespace codedlm::api
