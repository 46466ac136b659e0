#include <fmt/ranges.h>
#include <unistd.h>

#include "admin/member_commands.h"
#include "api/api_key.h"
#include "cli/client_command.h"
#include "cli/confirmation.h"
#include "cli/registry_command.h"
#include "client/failover_call.h"
#include "client/terminal_text.h"
#include "cooperative/member_list.h"

namespace codedlm::cli {
namespace {

// Returns the action of a command that works on one station, or with --cooperative on all.
CommandRegistration::Action DefineKeyAction(
    CLI::App& command, std::function<Status(client::StationClient&)> run_at_station,
    std::function<Status(station::CooperativeRegistry&)> run_in_cooperative) {
  auto station_action = DefineClientAction(command, std::move(run_at_station));
  auto cooperative_action = DefineRegistryAction(command, std::move(run_in_cooperative));
  command.get_option("--cooperative")->required(false);
  return [&command, station_action, cooperative_action]() -> Status {
    // An option outranks a variable.
    const auto get_rank = [&command](const std::string& name) {
      return IsOnCommandLine(command, name) ? 2 : static_cast<int>(command.count(name) > 0);
    };
    const int cooperative_rank = get_rank("--cooperative");
    const int station_rank = std::max(get_rank("--directory"), get_rank("--url"));
    if (cooperative_rank > 0 && cooperative_rank == station_rank) {
      return MakeError(StatusCode::kInvalidArgument,
                       "both a cooperative and a station are named; pass only --cooperative, or "
                       "only --directory or --url");
    }
    return cooperative_rank > station_rank ? cooperative_action() : station_action();
  };
}

Status CheckStationUserName(const std::string& user) {
  if (api::IsValidUserName(user)) return {};
  return MakeError(StatusCode::kInvalidArgument,
                   "user {}: expected {}; for a member of a cooperative, pass --cooperative",
                   AbbreviateJson(user), api::kUserNameRule);
}

Status CreateKey(client::StationClient& client, const std::string& user) {
  CODEDLM_RETURN_IF_ERROR(CheckStationUserName(user));
  const std::string body = FormatJson({{"user", user}});
  const net::HttpHeaders headers = {{api::kKeyNonceHeader, client::DrawIdempotencyKey()}};
  CODEDLM_ASSIGN_OR_RETURN(const Json reply,
                           client.SendCommand({"POST", "/v1/keys", headers, body}));
  const std::string key = reply.at("key");
  if (std::puts(key.c_str()) != EOF && std::fflush(stdout) == 0) return {};
  const Status revocation = client.SendCommand({"DELETE", "/v1/keys/" + key}).GetStatus();
  return MakeError(StatusCode::kIoError, "a write to standard output failed, so the new key {}",
                   revocation.IsOk() ? "was revoked"
                                     : fmt::format("is lost; run 'codedlm key revoke {}'", user));
}

CommandRegistration::Action DefineKeyCreate(CLI::App& command) {
  const auto user = std::make_shared<std::string>();
  command.add_option("user", *user, "The user's name")->required();
  return DefineKeyAction(
      command, [user](client::StationClient& client) { return CreateKey(client, *user); },
      [user](station::CooperativeRegistry& cooperative) {
        return admin::CreateMemberKey(cooperative, *user);
      });
}

Status RevokeKeys(client::StationClient& client, const std::vector<std::string>& users) {
  for (const std::string& user : users) {
    CODEDLM_RETURN_IF_ERROR(CheckStationUserName(user));
    CODEDLM_RETURN_IF_ERROR(client.SendCommand({"DELETE", "/v1/keys/" + user}).GetStatus());
  }
  return {};
}

CommandRegistration::Action DefineKeyRevoke(CLI::App& command) {
  const auto users = std::make_shared<std::vector<std::string>>();
  command.add_option("user", *users, "Each key, or its id, or the name of its user in quotes")
      ->required();
  return DefineKeyAction(
      command, [users](client::StationClient& client) { return RevokeKeys(client, *users); },
      [users](station::CooperativeRegistry& cooperative) {
        return admin::RevokeMemberKeys(cooperative, *users);
      });
}

Status ListKeys(client::StationClient& client) {
  CODEDLM_ASSIGN_OR_RETURN(const Json keys, client.FetchJson({.path = "/v1/keys"}));
  std::vector<std::vector<std::string>> rows = {{"USER", "STATE", "CREATED"}};
  for (const Json& key : keys.at("data")) {
    rows.push_back({key.at("user"), key.at("is_revoked") ? "revoked" : "active",
                    client::FormatUnixTime(key.at("created"))});
  }
  fmt::print("{}", client::FormatTable(rows));
  return {};
}

CommandRegistration::Action DefineKeyList(CLI::App& command) {
  return DefineKeyAction(command, ListKeys, admin::ListMemberKeys);
}

std::shared_ptr<std::string> AddKeyOutputOption(CLI::App& command) {
  auto output_file = std::make_shared<std::string>();
  command
      .add_option("--output", *output_file,
                  "A new CSV file for the names and keys (default: standard output)")
      ->type_name("FILE");
  return output_file;
}

Status ConfirmMemberList(const cooperative::MemberList& list) {
  if (list.ambiguities.empty()) return {};
  std::vector<std::vector<std::string>> rows = {{"LINE", "NAME"}};
  for (const auto& [line_number, name] : list.members) {
    rows.push_back({std::to_string(line_number), name});
  }
  fmt::print(stderr, "{}", client::FormatTable(rows));
  const std::string ambiguities =
      client::ReplaceControlCharacters(fmt::format("\n- {}", fmt::join(list.ambiguities, "\n- ")));
  if (isatty(STDIN_FILENO) != 0 &&
      AskConfirmation(fmt::format("The list is ambiguous:{}\nAre these {} the whole names of "
                                  "members, and nothing else?",
                                  ambiguities, list.members.size()))) {
    return {};
  }
  return MakeError(StatusCode::kInvalidArgument,
                   "no key was created, because the list is ambiguous:{}", ambiguities);
}

CommandRegistration::Action DefineKeyImport(CLI::App& command) {
  const auto input_file = std::make_shared<std::string>();
  const auto options = std::make_shared<cooperative::MemberListOptions>();
  command.add_option("file", *input_file, "A CSV file with a header row")->required();
  command
      .add_option("--column", options->name_columns,
                  "The header of the column with the names; repeat it to join several columns")
      ->type_name("HEADER")
      ->allow_extra_args(false);
  command
      .add_option("--lines", options->line_ranges,
                  "The lines that are members, such as 2-40,43-80, or 2- for all from line 2")
      ->type_name("FIRST-LAST")
      ->allow_extra_args(false)
      ->delimiter(',');
  command.add_option("--encoding", options->encoding, "The file's encoding, such as windows-1252")
      ->capture_default_str();
  const auto output_file = AddKeyOutputOption(command);
  return DefineRegistryAction(command, [=](station::CooperativeRegistry& cooperative) -> Status {
    CODEDLM_ASSIGN_OR_RETURN(const auto list, cooperative::ReadMemberList(*input_file, *options));
    CODEDLM_RETURN_IF_ERROR(ConfirmMemberList(list));
    return admin::ImportMemberKeys(cooperative, list.members, *output_file);
  });
}

CommandRegistration::Action DefineKeyExport(CLI::App& command) {
  const auto output_file = AddKeyOutputOption(command);
  return DefineRegistryAction(command, [=](station::CooperativeRegistry& cooperative) {
    return admin::ExportMemberKeys(cooperative, *output_file);
  });
}

const CommandRegistration kKeyCreateCommand(
    "key create", "Print a new API key for a user of one station, or of a whole cooperative",
    DefineKeyCreate);
const CommandRegistration kKeyImportCommand(
    "key import", "Create a cooperative's keys for the names in a CSV file", DefineKeyImport);
const CommandRegistration kKeyExportCommand("key export",
                                            "Write a cooperative's active keys as a CSV file",
                                            DefineKeyExport);
const CommandRegistration kKeyRevokeCommand("key revoke", "Revoke users' API keys",
                                            DefineKeyRevoke);
const CommandRegistration kKeyListCommand("key list", "List the users that have API keys",
                                          DefineKeyList);

}  // namespace
}  // namespace codedlm::cli
