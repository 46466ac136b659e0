#include <iostream>
#include <memory>

#include "admin/board_history.h"
#include "admin/progress_wait.h"
#include "admin/spec_client.h"
#include "admin/station_update.h"
#include "base/file.h"
#include "cli/board_addresses_option.h"
#include "cli/confirmation.h"
#include "client/station_client.h"
#include "client/terminal_text.h"
#include "station/enrollment.h"

namespace codedlm::cli {
namespace {

struct InstallerArguments {
  std::filesystem::path directory;
  std::vector<std::string> board_addresses;
  uint32_t timeout_seconds = 300;
  station::BoardSelection selection;
  bool is_confirmed = false;
};

std::shared_ptr<InstallerArguments> DefineInstallerOptions(CLI::App& command) {
  auto arguments = std::make_shared<InstallerArguments>();
  command.add_option("--directory", arguments->directory, "The station's directory")
      ->envname("CODEDLM_DIRECTORY")
      ->required();
  DefineBoardAddresses(command, arguments->board_addresses);
  command.add_option("--timeout-seconds", arguments->timeout_seconds, "For each wait for boards")
      ->capture_default_str();
  return arguments;
}

Status ConfirmSetupPlan(const station::StationSpec& spec, const station::SetupPlan& plan,
                        bool is_confirmed) {
  std::vector<std::vector<std::string>> rows = {{"NODE", "SERIAL", "ADDRESS"}};
  const std::vector<station::NodeName> boards = spec.ListBoards();
  for (const station::NodeName& node : spec.ListNodes()) {
    const station::PlannedBoard& board =
        plan[std::ranges::find(boards, spec.GetBoard(node)) - boards.begin()];
    rows.push_back({station::FormatNodeName(node), board.serial, board.address});
  }
  std::cout << client::FormatTable(rows) << std::flush;
  if (is_confirmed || AskConfirmation("Coordinators get the station's secrets. Do these serial "
                                      "numbers match the labels of your boards?"))
    return {};
  return MakeError(StatusCode::kPermissionDenied, "no board was approved");
}

// Continues with the boards of an interrupted set-up, except where `selection` names others.
Result<station::SetupPlan> ResumeSetupPlan(const station::StationSpec& spec,
                                           const station::BoardSelection& selection,
                                           const std::filesystem::path& plan_file,
                                           station::StationInstaller& installer) {
  CODEDLM_ASSIGN_OR_RETURN(station::SetupPlan former_plan, station::ReadSetupPlan(spec, plan_file));
  const std::vector<station::ReportingBoard> boards = installer.DiscoverBoards();
  station::SetupPlan plan = former_plan;
  if (!station::MatchesSelection(spec, plan, selection)) {
    CODEDLM_ASSIGN_OR_RETURN(plan, station::ReviseSetupPlan(spec, selection, former_plan, boards));
  }
  station::ReplaceReimagedBoards(spec, selection, boards, plan);
  for (size_t id = 0; id < spec.coordinators.size(); ++id) {
    if (plan[id].generation == former_plan[id].generation) continue;
    admin::PrintProgress(
        fmt::format("Board {} does not report with its planned key, and may have received the "
                    "station's secrets as coordinator {}.",
                    former_plan[id].serial, id));
  }
  return plan;
}

// Prints what the cooperative's other stations have recorded about the boards.
Status CheckPlannedBoards(const station::SetupPlan& plan, const std::filesystem::path& directory) {
  std::vector<std::string> serials;
  std::ranges::transform(plan, std::back_inserter(serials), &station::PlannedBoard::serial);
  const admin::BoardHistory history = admin::FetchBoardHistory(nullptr, directory, serials);
  fmt::print(stderr, "{}", history.text);
  if (history.excluded_serials.empty()) return {};
  return MakeError(StatusCode::kConflict,
                   "board {} was excluded, so it cannot become a coordinator, and as a device it "
                   "needs `codedlm board approve --reason`; set up the station with another board",
                   *history.excluded_serials.begin());
}

Status SetUpStation(const InstallerArguments& arguments) {
  const station::StationDirectory station(arguments.directory);
  station::StationInstaller installer(station, std::chrono::seconds(arguments.timeout_seconds));
  CODEDLM_RETURN_IF_ERROR(installer.StartServer(arguments.board_addresses));
  const std::filesystem::path plan_file = station.GetPath() / "unfinished-setup.toml";
  const std::filesystem::path record_file = station.GetFirstBoardsFile();
  const bool is_resumed = std::filesystem::exists(plan_file);
  Status conflict(StatusCode::kConflict,
                  "this station is already set up; swap boards with `codedlm board approve`");
  if (!is_resumed && std::filesystem::exists(record_file)) return conflict;
  CODEDLM_ASSIGN_OR_RETURN(const auto reply, admin::FetchSpec(station));
  if (reply && !is_resumed) return conflict;
  if (reply) CODEDLM_RETURN_IF_ERROR(admin::CheckDirectoryIsCurrent(station, reply->record));
  CODEDLM_RETURN_IF_ERROR(station::EnrollNodes(station, std::nullopt).GetStatus());
  CODEDLM_ASSIGN_OR_RETURN(const station::StationSpec spec, station.ReadSpec());
  CODEDLM_ASSIGN_OR_RETURN(client::StationClient client,
                           client::StationClient::Create({arguments.directory}));
  CODEDLM_ASSIGN_OR_RETURN(
      const station::SetupPlan plan,
      is_resumed ? ResumeSetupPlan(spec, arguments.selection, plan_file, installer)
                 : installer.WaitForSetupPlan(spec, arguments.selection, admin::PrintProgress));
  CODEDLM_RETURN_IF_ERROR(CheckPlannedBoards(plan, arguments.directory));
  CODEDLM_RETURN_IF_ERROR(ConfirmSetupPlan(spec, plan, arguments.is_confirmed));
  CODEDLM_RETURN_IF_ERROR(station::WriteSetupPlan(plan, plan_file));
  CODEDLM_RETURN_IF_ERROR(
      installer.InstallPlan(plan, spec.ListBoards()).AddContext("run the command again"));
  Status board_status;
  const Status store_status = installer.WaitUntil([&] {
    board_status = installer.CheckInstalledBoards();
    return board_status.IsOk() ? client.FetchJson({.path = "/v1/boards"}).GetStatus() : Status();
  });
  CODEDLM_RETURN_IF_ERROR(
      (board_status.IsOk() ? store_status : board_status)
          .AddContext("all boards have their nodes, but the coordinators have not started; remove "
                      "the cause, and run the command again"));
  CODEDLM_RETURN_IF_ERROR(RenameDurably(plan_file, record_file));
  fmt::print("The station is set up. Next: codedlm model install MODEL --directory {}\n",
             arguments.directory.string());
  return {};
}

CommandRegistration::Action DefineStationSetup(CLI::App& command) {
  const auto arguments = DefineInstallerOptions(command);
  const auto add_boards = [&](const char* name, std::vector<std::string>& list, const char* text) {
    command.add_option(name, list, text)->type_name("SERIAL")->delimiter(',');
  };
  add_boards(
      "--coordinator-boards", arguments->selection.coordinator_boards,
      "The physically secured boards; the default is those with the coordinators' addresses");
  add_boards("--device-boards", arguments->selection.device_boards,
             "The devices in slot order; the default is all other pending boards");
  add_boards("--spare-boards", arguments->selection.spare_boards, "Boards that stay pending");
  command.add_flag("--yes", arguments->is_confirmed, "Approve the boards without a question");
  return [arguments] { return SetUpStation(*arguments); };
}

CommandRegistration::Action DefineStationUpdate(CLI::App& command) {
  const auto arguments = DefineInstallerOptions(command);
  const auto options = std::make_shared<admin::UpdateOptions>();
  command.add_flag("--all-at-once", options->is_all_at_once,
                   "Restart the nodes together, as a change of n, k, f or an address needs");
  command.add_flag("--allow-unsafe-layout", options->allows_unsafe_layout,
                   "Accept a change of max_faulty_count to 0");
  command.add_flag("--new-api-key", options->replaces_api_key,
                   "Replace the administrator's API key");
  return [arguments, options]() -> Status {
    const station::StationDirectory station(arguments->directory);
    options->timeout_seconds = std::max(1U, arguments->timeout_seconds);
    options->board_addresses = arguments->board_addresses;
    CODEDLM_ASSIGN_OR_RETURN(const std::string report, admin::UpdateStation(station, *options));
    fmt::print("{}\n", report);
    return {};
  };
}

CommandRegistration::Action DefineStationExport(CLI::App& command) {
  const auto directory = std::make_shared<std::filesystem::path>();
  command.add_option("--directory", *directory, "The station's directory")
      ->envname("CODEDLM_DIRECTORY")
      ->required();
  return [directory]() -> Status {
    CODEDLM_ASSIGN_OR_RETURN(const std::string report,
                             admin::ExportSpec(station::StationDirectory(*directory)));
    fmt::print("{}\n", report);
    return {};
  };
}

const CommandRegistration kStationExport("station export",
                                         "Write the station's present spec into its directory",
                                         DefineStationExport);
const CommandRegistration kStationSetup(
    "station setup", "Approve all blank boards of a new station, from a computer on its LAN",
    DefineStationSetup);
const CommandRegistration kStationUpdate(
    "station update", "Make station.toml the station's spec, and wait for the boards",
    DefineStationUpdate);

}  // namespace
}  // namespace codedlm::cli
