#include <memory>
#include <set>

#include "admin/board_history.h"
#include "cli/client_command.h"
#include "client/terminal_text.h"
#include "station/boards/board_agent.h"
#include "station/boards/enrollment_protocol.h"

namespace codedlm::cli {
namespace {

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

Status PrintBoards(client::StationClient& client) {
  CODEDLM_ASSIGN_OR_RETURN(const Json boards, client.FetchJson({.path = "/v1/boards"}));
  std::vector<std::vector<std::string>> rows = {{"NODE", "SERIAL", "GENERATION", "STATE"}};
  for (const Json& node : boards.at("nodes")) {
    rows.push_back({client::GetText(node, "role") + "-" + node.at("id").dump(),
                    client::GetText(node, "serial"), node.at("generation").dump(),
                    node.at("state")});
  }
  fmt::print("{}\n", client::FormatTable(rows));
  rows = {{"SPARE", "STATE", "ID", "CAN REPLACE"}};
  std::set<std::string> spare_ids;
  for (const Json& spare : GetMember(boards, "spares")) {
    const Json& ids = spare.at("coordinators");
    rows.push_back(
        {spare.at("serial"), spare.at("is_connected") ? "connected" : "not connected",
         spare.at("id"),
         ids.empty() ? "a device" : "a device, or one of the coordinators " + ids.dump()});
    spare_ids.insert(spare.at("id"));
  }
  if (rows.size() > 1) fmt::print("{}\n", client::FormatTable(rows));
  rows = {{"PENDING", "ADDRESS", "ID", "NOTE"}};
  for (const Json& board : boards.at("pending")) {
    if (spare_ids.contains(board.at("id"))) continue;
    const Json& slot = board.at("excluded_from_device");
    rows.push_back({board.at("serial"), board.at("address"), board.at("id"),
                    slot.is_null() ? "" : "was excluded from slot " + slot.dump()});
  }
  fmt::print("{}", rows.size() > 1 ? client::FormatTable(rows) : "No board is pending.\n");
  for (const Json& board : boards.at("pending")) {
    if (GetMember(board, "error").is_null()) continue;
    fmt::print("Board {} cannot become a node: {}\n", client::GetText(board, "serial"),
               client::GetText(board, "error"));
  }
  return {};
}

Status PrintAdmissionHistory(client::StationClient& client) {
  CODEDLM_ASSIGN_OR_RETURN(const Json boards, client.FetchJson({.path = "/v1/boards"}));
  fmt::print("{}", admin::FormatAdmissions(boards.at("admissions")));
  return {};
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

}  // namespace
}  // namespace codedlm::cli
