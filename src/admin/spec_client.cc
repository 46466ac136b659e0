#include "admin/spec_client.h"

#include <sys/file.h>

#include <cerrno>
#include <future>

#include "admin/progress_wait.h"
#include "admin/update_check.h"
#include "base/version.h"
#include "station/config_parser.h"
#include "station/cooperative_registry.h"

namespace codedlm::admin {
namespace {

Result<SpecReply> FetchSpecReply(const client::StationClient& client) {
  CODEDLM_ASSIGN_OR_RETURN(Json body, client.FetchJsonOnce({.path = "/v1/spec"}));
  CODEDLM_ASSIGN_OR_RETURN(station::SpecRecord record,
                           station::ParseSpecRecord(FormatJson(GetMember(body, "spec"))));
  const bool has_store = GetMember(body, "has_store") == true;
  return SpecReply{std::move(record), has_store, std::move(body), client};
}

Status ReplaceDirectoryKey(const station::StationDirectory& directory) {
  CODEDLM_ASSIGN_OR_RETURN(const File lock, LockStationDirectory(directory));
  CODEDLM_ASSIGN_OR_RETURN(const station::SpecRecord parent, directory.ReadRecord());
  station::SpecContent content = parent.content;
  CODEDLM_ASSIGN_OR_RETURN(content.api_key_digest, directory.WritePendingApiKey());
  CODEDLM_ASSIGN_OR_RETURN(const auto record, station::MakeNextSpec(parent, content));
  CODEDLM_RETURN_IF_ERROR(directory.ExportRecord(record));
  PrintProgress(
      fmt::format("The new key is in {}. It takes effect when the new coordinator has the store, "
                  "or at the next `codedlm station update`.",
                  directory.GetApiKeyFile().string()));
  return {};
}

}  // namespace

// `codedlm up` locks the directory itself, so this locks authority/.
Result<File> LockStationDirectory(const station::StationDirectory& directory) {
  CODEDLM_ASSIGN_OR_RETURN(File lock,
                           File::OpenForReading(directory.GetApiKeyFile().parent_path()));
  if (flock(lock.GetDescriptor(), LOCK_EX | LOCK_NB) == 0) return lock;
  if (errno != EWOULDBLOCK) return MakeFileError("lock", lock.GetPath());
  return MakeError(StatusCode::kConflict,
                   "another command is writing to {}; wait for it, or interrupt it",
                   directory.GetPath().string());
}

Result<std::vector<SpecReply>> FetchSpecReplies(const station::StationDirectory& directory,
                                                const std::vector<station::StationSpec>& specs,
                                                std::string* call_errors) {
  // By URL and certificate.
  std::map<std::pair<std::string, std::string>, std::future<Result<SpecReply>>> calls;
  for (const station::StationSpec& spec : specs) {
    CODEDLM_ASSIGN_OR_RETURN(client::StationClient client,
                             client::StationClient::CreateForOperator(directory, spec));
    for (size_t index = 0; index < client.GetUrlCount(); ++index, client.SelectNextCoordinator()) {
      auto& call = calls[{net::FormatServerUrl(client.GetCurrentUrl()),
                          spec.coordinator_options["https_certificate_file"].value_or("")}];
      if (!call.valid()) call = std::async(std::launch::async, FetchSpecReply, client);
    }
  }
  std::vector<SpecReply> replies;
  std::string legacy_url;
  for (auto& [key, call] : calls) {
    Result<SpecReply> reply = call.get();
    if (reply.GetStatus().GetCode() == StatusCode::kNotFound) legacy_url = key.first;
    if (!reply.IsOk() && call_errors != nullptr)
      *call_errors += "\n  " + reply.GetStatus().GetMessage();
    // A coordinator that version 0.1.0 has enrolled has no station.toml, and so no first spec.
    if (reply.IsOk() && !reply->record.content.station_toml.empty())
      replies.push_back(*std::move(reply));
  }
  if (replies.empty() && !legacy_url.empty()) {
    return MakeError(StatusCode::kNotFound,
                     "the coordinator at {} has a version before {}; first {}", legacy_url,
                     kMinRollingVersion, kOfflineUpgradeSteps);
  }
  std::ranges::stable_sort(replies, std::greater(), [](const SpecReply& reply) {
    return std::tuple(reply.has_store, reply.record.generation,
                      GetMember(reply.body, "awaited").is_null());
  });
  return replies;
}

SpecReply MergeSpecReplies(const std::vector<SpecReply>& replies) {
  SpecReply merged = replies[0];
  if (!merged.has_store) return merged;
  for (const SpecReply& reply : replies) {
    if (!reply.has_store || reply.record.revision != merged.record.revision) continue;
    for (size_t index = 0; index < merged.body.at("nodes").size(); ++index) {
      Json& node = merged.body["nodes"][index];
      const Json& other_node = reply.body.at("nodes").at(index);
      if (node.at("has_board") == true || other_node.at("has_board") == false) continue;
      node = other_node;
      if (merged.body.at("awaited").is_null()) merged.body["awaited"] = reply.body.at("awaited");
    }
  }
  return merged;
}

Result<std::optional<SpecReply>> FetchSpec(const station::StationDirectory& directory,
                                           std::string* call_errors) {
  CODEDLM_ASSIGN_OR_RETURN(const station::StationSpec enrolled, directory.ReadEnrolledSpec());
  std::vector<station::StationSpec> specs = {enrolled};
  if (const auto edited = directory.ReadSpec(); edited.IsOk()) specs.push_back(*edited);
  CODEDLM_ASSIGN_OR_RETURN(const auto replies, FetchSpecReplies(directory, specs, call_errors));
  return replies.empty() ? std::optional<SpecReply>() : MergeSpecReplies(replies);
}

Status CheckDirectoryIsCurrent(const station::StationDirectory& directory,
                               const station::SpecRecord& station_record) {
  CODEDLM_ASSIGN_OR_RETURN(const station::SpecRecord record, directory.ReadRecord());
  if (record.DescendsFrom(station_record.revision)) return {};
  return MakeError(StatusCode::kConflict,
                   "this directory is outdated: the station's spec has revision {}, and the "
                   "directory has {}. Use its current copy, or run `codedlm station export` and "
                   "repeat your edit",
                   station_record.revision, record.revision);
}

Status PrepareCoordinatorFiles(const station::StationDirectory& directory, bool replaces_api_key) {
  CODEDLM_ASSIGN_OR_RETURN(const station::StationSpec spec, directory.ReadEnrolledSpec());
  std::string call_errors;
  CODEDLM_ASSIGN_OR_RETURN(const std::optional<SpecReply> reply,
                           FetchSpec(directory, &call_errors));
  CODEDLM_RETURN_IF_ERROR(reply ? CheckDirectoryIsCurrent(directory, reply->record)
                                : station::CheckAddressesAreCurrent(directory, spec, spec));
  if (reply) {
    CODEDLM_ASSIGN_OR_RETURN(const auto running,
                             station::ParseSpecText(reply->record.content.station_toml));
    if (ChangesCode(running, spec) || ChangesAddresses(running, spec)) {
      return MakeError(StatusCode::kConflict,
                       "this directory has enrolled another n, k, f or address than the station "
                       "has; undo that edit, and run `codedlm enroll`");
    }
  }
  if (!replaces_api_key) {
    if (reply || !directory.CheckCooperativeMembership().IsOk()) return {};
    return MakeError(StatusCode::kUnavailable,
                     "no coordinator answers, so {} may be a replaced key. Start a remaining "
                     "coordinator and run the command on its LAN, or add --new-api-key if none is "
                     "left{}",
                     directory.GetApiKeyFile().string(), call_errors);
  }
  CODEDLM_RETURN_IF_ERROR(CheckDefaultKeyFile(spec));
  if (!reply || !reply->has_store) return ReplaceDirectoryKey(directory);
  return MakeError(StatusCode::kInvalidArgument,
                   "the station's store runs, so omit --new-api-key; `codedlm station update "
                   "--new-api-key` replaces the key");
}

Status DeliverLostKeyChange(const station::StationDirectory& directory) {
  CODEDLM_ASSIGN_OR_RETURN(const station::SpecRecord record, directory.ReadRecord());
  CODEDLM_ASSIGN_OR_RETURN(const station::StationSpec spec, directory.ReadEnrolledSpec());
  CODEDLM_ASSIGN_OR_RETURN(const auto replies, FetchSpecReplies(directory, {spec}));
  for (const SpecReply& reply : replies) {
    if (reply.has_store || !record.DescendsFrom(reply.record.revision) ||
        (record.content.api_key_digest == reply.record.content.api_key_digest &&
         std::ranges::includes(reply.record.retired_key_digests, record.retired_key_digests))) {
      continue;
    }
    const Result<Json> result =
        reply.client.FetchJsonOnce({"POST", "/v1/spec/copy", {}, station::FormatSpecCopy(record)});
    CODEDLM_RETURN_IF_ERROR(
        result.GetStatus().AddContext("cannot restore the change of the administrator's key"));
  }
  return {};
}

Result<std::string> ExportSpec(const station::StationDirectory& directory) {
  CODEDLM_ASSIGN_OR_RETURN(const File lock, LockStationDirectory(directory));
  std::string call_errors;
  CODEDLM_ASSIGN_OR_RETURN(const std::optional<SpecReply> reply,
                           FetchSpec(directory, &call_errors));
  if (!reply) {
    return MakeError(
        StatusCode::kUnavailable,
        "no coordinator answers; if their addresses have changed, write them into {}{}",
        directory.GetSpecFile().string(), call_errors);
  }
  const station::SpecRecord& record = reply->record;
  CODEDLM_ASSIGN_OR_RETURN(const station::SpecRecord own_record, directory.ReadRecord());
  if (!reply->has_store && !record.DescendsFrom(own_record.revision)) {
    return MakeError(StatusCode::kUnavailable,
                     "no coordinator has the store, and their copy of the spec (revision {}) may "
                     "be older than this directory's (revision {})",
                     record.revision, own_record.revision);
  }
  CODEDLM_RETURN_IF_ERROR(station::ParseSpecText(record.content.station_toml).GetStatus());
  std::string report = fmt::format("Exported generation {}.", record.generation);
  const std::filesystem::path spec_file = directory.GetSpecFile();
  if (!directory.HasStation()) {
    CODEDLM_RETURN_IF_ERROR(
        WriteFileAtomically(spec_file, {ViewBytes(record.content.station_toml)}));
  }
  CODEDLM_ASSIGN_OR_RETURN(const Bytes text, ReadFile(spec_file));
  // station.toml comes first. Otherwise its outdated text would pass for an edit of the new record.
  if (ViewText(text) != record.content.station_toml) {
    const std::string backup_file =
        fmt::format("{}.{:.8}", spec_file.string(), FormatHex(ComputeDigest(text)));
    CODEDLM_RETURN_IF_ERROR(WriteFileAtomically(backup_file, {text}));
    CODEDLM_RETURN_IF_ERROR(
        WriteFileAtomically(spec_file, {ViewBytes(record.content.station_toml)}));
    report += fmt::format("\nThe previous station.toml is in {}.", backup_file);
  }
  CODEDLM_RETURN_IF_ERROR(directory.ExportRecord(record));
  CODEDLM_ASSIGN_OR_RETURN(const std::string key,
                           station::ReadSecretFile(directory.GetApiKeyFile()));
  if (station::FormatKeyDigest(key) == record.content.api_key_digest) return report;
  return report + fmt::format(
                      "\n{} is a replaced key. Copy the present one there, or run `codedlm station "
                      "update --new-api-key`.",
                      directory.GetApiKeyFile().string());
}

}  // namespace codedlm::admin
