#include <memory>

#include "api/client/terminal_text.h"
#include "cli/client_command.h"
#include "station/boards/board_agent.h"
#include "station/boards/board_roster.h"
#include "station/boards/enrollment_protocol.h"
#include "station/certificates.h"

namespace codedlm::cli {
namespace {

struct ApprovalArguments {
  std::string board_name;
  std::optional<uint32_t> device_id;
  std::optional<uint32_t> coordinator_id;
  std::string reason;
};

CommandRegistration::Action DefineBoardRun(CLI::App& command) {
  const auto options = std::make_shared<station::BoardAgentOptions>();
  command.add_option("--join-file", options->join_file, "The cooperative's join.toml")
      ->capture_default_str();
  command
      .add_option("--state-directory", options->state_directory, "For the board's key and nodes")
      ->capture_default_str();
  command.add_option("--serial", options->serial, "Replaces the hardware's serial number")
      ->check([](const std::string& serial) {
        return station::IsValidSerial(serial) ? ""
                                              : fmt::format("expected {}", station::kSerialRule);
      });
  return [options] { return station::RunBoardAgent(*options); };
}

Status PrintBoards(api::StationClient& client) {
  CODEDLM_ASSIGN_OR_RETURN(const Json boards, client.FetchJson({.path = "/v1/boards"}));
  std::vector<std::vector<std::string>> rows = {{"NODE", "SERIAL", "GENERATION", "STATE"}};
  for (const Json& node : boards.at("nodes")) {
    rows.push_back({api::GetText(node, "role") + "-" + node.at("id").dump(),
                    api::GetText(node, "serial"), node.at("generation").dump(), node.at("state")});
  }
  fmt::print("{}\n", api::FormatTable(rows));
  rows = {{"PENDING", "ADDRESS", "ID", "NOTE"}};
  for (const Json& board : boards.at("pending")) {
    const Json& slot = board.at("excluded_from_device");
    rows.push_back({board.at("serial"), board.at("address"), board.at("id"),
                    slot.is_null() ? "" : "was excluded from slot " + slot.dump()});
  }
  fmt::print("{}", rows.size() > 1 ? api::FormatTable(rows) : "No board is pending.\n");
  return {};
}

Status PrintAdmissionHistory(api::StationClient& client) {
  CODEDLM_ASSIGN_OR_RETURN(const Json boards, client.FetchJson({.path = "/v1/boards"}));
  std::vector<std::vector<std::string>> rows = {
      {"NODE", "GENERATION", "ACTION", "SERIAL", "TIME", "REASON"}};
  for (const Json& record : boards.at("admissions")) {
    const Json& reason = record.at("reason");
    rows.push_back({record.at("node"), record.at("generation").dump(), record.at("action"),
                    api::GetText(record, "serial"), api::FormatUnixTime(record.at("created")),
                    reason.is_null() ? "" : api::ReplaceControlCharacters(FormatJson(reason))});
  }
  fmt::print("{}", api::FormatTable(rows));
  return {};
}

Status PostAdmission(api::StationClient& client, const std::string& path, const Json& body) {
  CODEDLM_ASSIGN_OR_RETURN(const Json reply,
                           client.FetchJson({"POST", path, {}, FormatJson(body)}));
  for (const Json& record : reply.at("admissions")) {
    fmt::print("The board is now {}, generation {}.\n", api::GetText(record, "node"),
               record.at("generation").dump());
  }
  return {};
}

Result<station::NodeCertificates> CertifyPendingCoordinator(api::StationClient& client,
                                                            const std::filesystem::path& directory,
                                                            const ApprovalArguments& arguments) {
  CODEDLM_ASSIGN_OR_RETURN(const Json boards, client.FetchJson({.path = "/v1/boards"}));
  std::vector<station::ReportingBoard> pending_boards;
  for (const Json& entry : boards.at("pending")) {
    CODEDLM_ASSIGN_OR_RETURN(auto chain,
                             station::ParseCertificates(api::GetText(entry, "certificate")));
    const std::string fingerprint = station::GetKeyFingerprint(*chain[0]);
    pending_boards.push_back(
        {entry.at("serial"), entry.at("address"), std::move(chain[0]), fingerprint});
  }
  CODEDLM_ASSIGN_OR_RETURN(const auto board,
                           station::FindBoard(pending_boards, arguments.board_name));
  const station::NodeName name{net::NodeRole::kCoordinator, *arguments.coordinator_id};
  uint32_t generation = 0;
  for (const Json& node : boards.at("nodes")) {
    if (node.at("role") == "coordinator" && node.at("id") == name.id) {
      generation = node.at("generation");
    }
  }
  return station::CertifyBoard(station::StationDirectory(directory), name, generation + 1,
                               *board.certificate, board.serial);
}

CommandRegistration::Action DefineBoardApprove(CLI::App& command) {
  const auto arguments = std::make_shared<ApprovalArguments>();
  auto action =
      DefineClientAction(command, [arguments, &command](api::StationClient& client) -> Status {
        Json body = {{"reason", arguments->reason}};
        if (arguments->device_id) body["device"] = *arguments->device_id;
        if (arguments->coordinator_id) {
          const auto directory = command.get_option("--directory")->as<std::string>();
          CODEDLM_ASSIGN_OR_RETURN(const station::NodeCertificates certificates,
                                   CertifyPendingCoordinator(client, directory, *arguments));
          body["coordinator"] = *arguments->coordinator_id;
          body["certificate"] = certificates.certificate;
          body["https_chain"] = certificates.https_chain;
        }
        return PostAdmission(client, fmt::format("/v1/boards/{}/approve", arguments->board_name),
                             body);
      });
  command.add_option("board", arguments->board_name, "The pending board's serial number or id")
      ->required()
      ->check([](std::string name) {
        std::erase(name, '_');
        return station::IsValidSerial(name)
                   ? ""
                   : fmt::format("expected an id, or {}", station::kSerialRule);
      });
  command.add_option(
      "--device", arguments->device_id,
      "The slot to fill; the default is an excluded one or the only unavailable one");
  command.add_option("--coordinator", arguments->coordinator_id, "The coordinator to replace")
      ->excludes("--device")
      ->needs("--directory");
  command.add_option("--reason", arguments->reason,
                     "For the record; required for a board that was excluded");
  return action;
}

CommandRegistration::Action DefineBoardReinstate(CLI::App& command) {
  const auto slot = std::make_shared<uint32_t>();
  const auto reason = std::make_shared<std::string>();
  command.add_option("--device", *slot, "The excluded device's id")->required();
  command.add_option("--reason", *reason, "Why the board is trusted again")->required();
  return DefineClientAction(command, [slot, reason](api::StationClient& client) {
    return PostAdmission(client, fmt::format("/v1/devices/{}/reinstate", *slot),
                         {{"reason", *reason}});
  });
}

const CommandRegistration kBoardRun("board run",
                                    "Join a station of the cooperative, and run this board's nodes",
                                    DefineBoardRun);
const CommandRegistration kBoardList("board list",
                                     "List a station's boards, and those that wait for approval",
                                     [](CLI::App& command) {
                                       return DefineClientAction(command, PrintBoards);
                                     });
const CommandRegistration kBoardHistory("board history", "List every approval and reinstatement",
                                        [](CLI::App& command) {
                                          return DefineClientAction(command, PrintAdmissionHistory);
                                        });
const CommandRegistration kBoardApprove("board approve", "Make a pending board a node",
                                        DefineBoardApprove);
const CommandRegistration kBoardReinstate("board reinstate", "End a device's exclusion, on record",
                                          DefineBoardReinstate);

}  // namespace
}  // namespace codedlm::cli
