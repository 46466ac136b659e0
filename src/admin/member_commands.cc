#include "admin/member_commands.h"

#include <fmt/ranges.h>

#include <regex>

#include "admin/registry_sync.h"
#include "base/json.h"
#include "client/terminal_text.h"
#include "cooperative/legacy_revocations.h"
#include "cooperative/member_key.h"

namespace codedlm::admin {
namespace {

// Returns whether each member who has or had a key has an active one, by member id.
Result<std::map<std::string, bool>> MapNamesToActivity(station::CooperativeRegistry& cooperative) {
  // The stations may know keys and revocations that a directory from a backup lacks.
  CODEDLM_RETURN_IF_ERROR(SynchronizeStations(cooperative).GetStatus());
  std::map<std::string, bool> names;
  for (const std::string_view prefix :
       {cooperative::kMemberRevocationPrefix, cooperative::kLegacyNameRecordPrefix}) {
    for (const auto& record : cooperative.GetRegistry().ListRecords(prefix))
      names[cooperative::GetMemberId(cooperative::GetMemberName(record.GetSubject()))] = false;
  }
  for (const cooperative::RegistryRecord& key : cooperative.ListKeys()) {
    names[cooperative::GetMemberId(cooperative::GetMemberName(key.GetSubject()))] |=
        !key.is_revoked;
  }
  return names;
}

Result<SyncReport> SynchronizeAndReport(station::CooperativeRegistry& cooperative) {
  CODEDLM_ASSIGN_OR_RETURN(SyncReport report,
                           SynchronizeStations(cooperative, /*resends_removals=*/true));
  fmt::print(stderr, "{}", FormatSyncReport(report));
  return report;
}

Status CheckDelivery(const SyncReport& report) {
  if (report.confirmed_count > 0 || (report.errors.empty() && report.unlisted_errors.empty()))
    return {};
  return MakeError(StatusCode::kUnavailable,
                   "the change is saved, but no station has it yet; run `codedlm cooperative sync` "
                   "when one is reachable");
}

// Saves the registry only once the output exists, and shows no key before the registry has it.
// An interrupted command leaves that file empty, so an empty one may be replaced.
Status SaveAndWriteKeys(station::CooperativeRegistry& cooperative,
                        const std::vector<std::string>& users,
                        const std::filesystem::path& output_file) {
  if (!output_file.empty()) {
    std::error_code error;
    if (std::filesystem::exists(output_file) && std::filesystem::file_size(output_file, error) != 0)
      return MakeError(StatusCode::kConflict, "--output {} already exists", output_file.string());
    CODEDLM_RETURN_IF_ERROR(File::OpenForWriting(output_file, 0600).GetStatus());
  }
  CODEDLM_RETURN_IF_ERROR(cooperative.SaveChanges());
  std::string text = "name,key\n";
  for (const std::string& user : users) {
    text += fmt::format("\"{}\",{}\n", cooperative::GetMemberName(user), cooperative.GetKey(user));
  }
  // Excel reads a CSV file as UTF-8 only after a byte order mark.
  if (!output_file.empty())
    return WriteFileAtomically(output_file, {ViewBytes("\ufeff" + text)}, 0600);
  fmt::print("{}", text);
  return {};
}

// A station that was unreachable before may have a revocation that this copy lacked.
Status DeliverNewKeys(station::CooperativeRegistry& cooperative,
                      const std::vector<std::string>& users) {
  CODEDLM_RETURN_IF_ERROR(SynchronizeStations(cooperative).GetStatus());
  for (const std::string& user : users) {
    if (!cooperative.GetRegistry().IsKeyRevoked(user)) continue;
    return MakeError(StatusCode::kConflict,
                     "the stations have a revocation that covers the new key of \"{}\"; run "
                     "`codedlm key create` for that name",
                     cooperative::GetMemberName(user));
  }
  return {};
}

// Signs the records that revoke `target`, whether or not the registry lists its keys.
Result<cooperative::KeySelector> RevokeTarget(station::CooperativeRegistry& cooperative,
                                              std::string_view target) {
  if (const size_t start = target.find(cooperative::kMemberKeyPrefix); start != target.npos) {
    CODEDLM_ASSIGN_OR_RETURN(const std::string key,
                             cooperative::NormalizeText(target.substr(start)));
    const auto user = cooperative::VerifyMemberKey(cooperative.GetRegistry().GetPublicKey(), key);
    if (!user) {
      return MakeError(StatusCode::kInvalidArgument,
                       "the key is incomplete, or belongs to another cooperative");
    }
    CODEDLM_RETURN_IF_ERROR(cooperative.RevokeKey(cooperative::kKeyRecordPrefix, *user));
    return cooperative::ParseKeySelector(*user);
  }
  // As a name, a station's secret would be sent to all stations.
  if (std::regex_search(target.begin(), target.end(), std::regex("[0-9a-f]{32}"))) {
    return MakeError(
        StatusCode::kInvalidArgument,
        "this is a key of a single station; pass --directory instead of --cooperative");
  }
  CODEDLM_ASSIGN_OR_RETURN(const auto selector, cooperative::ParseKeySelector(target));
  if (!selector.member_id.empty())
    CODEDLM_RETURN_IF_ERROR(cooperative.RevokeMember(selector.member_id));
  if (!selector.id.empty())
    CODEDLM_RETURN_IF_ERROR(cooperative.RevokeKey(cooperative::kIdRecordPrefix, selector.id));
  return selector;
}

std::vector<cooperative::RegistryRecord> ListSelectedKeys(
    const cooperative::Registry& registry, const cooperative::KeySelector& selector) {
  auto keys = registry.ListRecords(cooperative::kKeyRecordPrefix);
  std::erase_if(keys, [&](const auto& key) { return !selector.MatchesUser(key.GetSubject()); });
  return keys;
}

}  // namespace

Status CreateMemberKey(station::CooperativeRegistry& cooperative, const std::string& name) {
  CODEDLM_ASSIGN_OR_RETURN(const std::string normalized_name, cooperative::ParseMemberName(name));
  CODEDLM_ASSIGN_OR_RETURN(auto known_names, MapNamesToActivity(cooperative));
  if (known_names[cooperative::GetMemberId(normalized_name)]) {
    return MakeError(StatusCode::kConflict,
                     "\"{}\" already has a key; revoke it first, or see `codedlm key export`",
                     normalized_name);
  }
  CODEDLM_ASSIGN_OR_RETURN(const std::string user, cooperative.AddMember(normalized_name));
  CODEDLM_RETURN_IF_ERROR(cooperative.SaveChanges());
  fmt::print("{}\n", cooperative.GetKey(user));
  return DeliverNewKeys(cooperative, {user});
}

Status ImportMemberKeys(station::CooperativeRegistry& cooperative,
                        const std::vector<cooperative::ListedMember>& members,
                        const std::filesystem::path& output_file) {
  CODEDLM_ASSIGN_OR_RETURN(const auto known_names, MapNamesToActivity(cooperative));
  std::vector<std::string> users;
  for (const auto& [line_number, name] : members) {
    if (const auto known = known_names.find(cooperative::GetMemberId(name));
        known == known_names.end()) {
      CODEDLM_ASSIGN_OR_RETURN(users.emplace_back(), cooperative.AddMember(name));
    } else {
      fmt::print(stderr, "Skipped \"{}\", {}.\n", name,
                 known->second ? "who already has a key, which `codedlm key export` writes"
                               : "whose key was revoked; `codedlm key create` issues a new one");
    }
  }
  CODEDLM_RETURN_IF_ERROR(SaveAndWriteKeys(cooperative, users, output_file));
  fmt::print(stderr, "Created keys for {} of {} names.\n", users.size(), members.size());
  return DeliverNewKeys(cooperative, users);
}

Status ExportMemberKeys(station::CooperativeRegistry& cooperative,
                        const std::filesystem::path& output_file) {
  CODEDLM_RETURN_IF_ERROR(SynchronizeStations(cooperative).GetStatus());
  std::vector<std::string> users;
  for (const cooperative::RegistryRecord& record : cooperative.ListKeys()) {
    if (!record.is_revoked) users.push_back(record.GetSubject());
  }
  return SaveAndWriteKeys(cooperative, users, output_file);
}

Status ListMemberKeys(station::CooperativeRegistry& cooperative) {
  std::vector<std::vector<std::string>> rows = {{"USER", "STATE", "CREATED"}};
  for (const cooperative::RegistryRecord& record : cooperative.ListKeys()) {
    rows.push_back({record.GetSubject(), record.is_revoked ? "revoked" : "active",
                    client::FormatUnixTime(record.created_unix_seconds)});
  }
  fmt::print("{}", client::FormatTable(rows));
  return {};
}

Status RevokeMemberKeys(station::CooperativeRegistry& cooperative,
                        const std::vector<std::string>& targets) {
  std::vector<cooperative::KeySelector> selectors;
  for (const std::string& target : targets) {
    CODEDLM_ASSIGN_OR_RETURN(selectors.emplace_back(), RevokeTarget(cooperative, target));
  }
  CODEDLM_ASSIGN_OR_RETURN(const SyncReport report, SynchronizeStations(cooperative));
  std::vector<std::string> unlisted_targets;
  for (size_t index = 0; index < targets.size(); ++index) {
    const auto keys = ListSelectedKeys(cooperative.GetRegistry(), selectors[index]);
    for (const auto& key : keys) fmt::print("The key {} is revoked.\n", key.GetSubject());
    if (keys.empty()) unlisted_targets.push_back(AbbreviateJson(targets[index]));
  }
  fmt::print(stderr, "{}", FormatSyncReport(report));
  if (unlisted_targets.empty()) return CheckDelivery(report);
  return MakeError(
      StatusCode::kNotFound,
      "no key has the name {} or that id in `codedlm key list`; check the spelling. If "
      "the registry has lost such a key, it is revoked all the same",
      fmt::join(unlisted_targets, " or "));
}

Status RemoveMemberStation(station::CooperativeRegistry& cooperative,
                           const cooperative::RegistryRecord& station) {
  const std::string name = station.GetSubject();
  const bool is_displaced = station.name.starts_with(cooperative::kFormerStationRecordPrefix);
  CODEDLM_RETURN_IF_ERROR(cooperative.RemoveStation(station));
  CODEDLM_ASSIGN_OR_RETURN(const SyncReport report, SynchronizeAndReport(cooperative));
  if (is_displaced) {
    fmt::print("Station {} is removed. If it still runs, switch it off.\n", name);
    return CheckDelivery(report);
  }
  const cooperative::RegistryRecord& record =
      *cooperative.GetRegistry().FindRecord(cooperative::kStationRecordPrefix, name);
  if (!record.is_revoked) {
    return MakeError(StatusCode::kConflict,
                     "another copy of the directory has replaced station {} with a new one; repeat "
                     "the command to remove that too",
                     name);
  }
  if (report.removal_errors.contains(name) ||
      !station::MatchesRecord(cooperative.GetDirectory().GetStation(name), record)) {
    return MakeError(StatusCode::kUnavailable,
                     "the removal is saved, but {} itself has not confirmed it", name);
  }
  fmt::print(
      "Station {0} is removed, and refuses all member keys.\nOnce its coordinators' cards and "
      "their backups are erased, run: codedlm cooperative sync --erased {0}\n",
      name);
  return CheckDelivery(report);
}

Status SynchronizeCooperative(station::CooperativeRegistry& cooperative,
                              const std::vector<std::string>& erased_names) {
  // A directory from a backup may lack the removal.
  if (!erased_names.empty()) CODEDLM_RETURN_IF_ERROR(SynchronizeStations(cooperative).GetStatus());
  for (const std::string& name : erased_names)
    CODEDLM_RETURN_IF_ERROR(MarkStationErased(cooperative, name));
  CODEDLM_ASSIGN_OR_RETURN(const SyncReport report, SynchronizeAndReport(cooperative));
  if (report.errors.empty() && report.unlisted_errors.empty() && report.removal_errors.empty())
    return {};
  return MakeError(StatusCode::kUnavailable, "not every station has confirmed the registry");
}

}  // namespace codedlm::admin
