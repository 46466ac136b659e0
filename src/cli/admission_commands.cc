#include <charconv>
#include <ctime>
#include <map>
#include <memory>

#include "admin/board_history.h"
#include "admin/drain.h"
#include "admin/library_editor.h"
#include "admin/progress_wait.h"
#include "admin/spec_client.h"
#include "base/file.h"
#include "cli/board_addresses_option.h"
#include "cli/client_command.h"
#include "cli/confirmation.h"
#include "station/boards/enrollment_protocol.h"
#include "station/boards/station_installer.h"
#include "station/certificates.h"

namespace codedlm::cli {
namespace {

constexpr Duration kRecoveryTimeout = std::chrono::minutes(5);
// A coordinator that has just started, or is overloaded, can report a running one as unavailable.
constexpr Duration kMinVoterAbsence = std::chrono::seconds(5);

struct ApprovalArguments {
  std::string board_name;
  std::optional<uint32_t> device_id;
  std::optional<uint32_t> coordinator_id;
  std::string reason;
  bool is_secured_spare = false;
  bool is_confirmed = false;
  bool replaces_api_key = false;
  std::filesystem::path directory;
  std::vector<std::string> board_addresses;
};

Status PostAdmission(client::StationClient& client, const std::string& path, const Json& body) {
  CODEDLM_ASSIGN_OR_RETURN(const Json reply,
                           client.SendCommand({"POST", path, {}, FormatJson(body)}));
  for (const Json& record : reply.at("admissions")) {
    fmt::print("The board is now {}, generation {}.\n", client::GetText(record, "node"),
               record.at("generation").dump());
  }
  return {};
}

// Prints the board's history, and asks if that or `warnings`, which are whole lines, gives a cause.
Status ConfirmApproval(const client::StationClient& client, const ApprovalArguments& arguments,
                       const std::string& serial, std::string warnings) {
  const admin::BoardHistory history =
      admin::FetchBoardHistory(&client, arguments.directory, {serial});
  const bool was_excluded = history.excluded_serials.contains(serial);
  fmt::print(stderr, "{}", history.text);
  const bool is_coordinator = arguments.coordinator_id || arguments.is_secured_spare;
  if (was_excluded &&
      (is_coordinator || arguments.reason.find_first_not_of(" \t") == std::string::npos)) {
    return MakeError(
        StatusCode::kConflict, "board {} was excluded, so {}", serial,
        is_coordinator ? "it cannot become a coordinator" : "its approval needs --reason");
  }
  if (was_excluded) warnings += "This board has sent a wrong share before.\n";
  if (is_coordinator && (history.has_records || !history.is_complete)) {
    warnings +=
        "A coordinator gets the station's secrets and all its requests, and cannot be revoked. Use "
        "only a board that has been kept secure, or whose image has just been written again.\n";
  }
  fmt::print(stderr, "{}", warnings);
  if (warnings.empty() || arguments.is_confirmed ||
      AskConfirmation("Approve board " + serial + "?"))
    return {};
  return MakeError(StatusCode::kPermissionDenied,
                   "no board was approved; --yes answers the question in a script");
}

// Returns a line if the approval would revoke a device that may be working.
Result<std::string> DescribeEviction(client::StationClient& client,
                                     const ApprovalArguments& arguments) {
  CODEDLM_ASSIGN_OR_RETURN(const Json status, admin::FetchBestStatus(client));
  std::optional<uint32_t> replaced_id = arguments.device_id;
  if (arguments.coordinator_id) {  // The new board gets both nodes, also if the device has moved.
    CODEDLM_ASSIGN_OR_RETURN(const station::StationSpec spec,
                             station::StationDirectory(arguments.directory).ReadEnrolledSpec());
    if (*arguments.coordinator_id < spec.shared_board_count) replaced_id = arguments.coordinator_id;
  }
  for (const Json& device : status.at("devices")) {
    const admin::StatusNode node{false, device.at("id")};
    if (replaced_id != node.id) continue;
    if (device.at("total_shards") == 0) {
      return fmt::format("Without a model, the station cannot tell whether {} works.\n",
                         node.GetName());
    }
    if (!node.IsServing(status)) continue;
    return fmt::format("The approval revokes {} at {}, which is {}.{}\n", node.GetName(),
                       client::GetText(device, "address"), node.GetState(status),
                       admin::FindRestartObstacle(status, {node}).empty()
                           ? ""
                           : " Answers can pause until the new board has its shards.");
  }
  return std::string();
}

// A new coordinator gets its configuration from the station, but its certificate from `directory`.
Status CheckCoordinatorHost(client::StationClient client,
                            const station::StationDirectory& directory,
                            const station::NodeName& name) {
  CODEDLM_ASSIGN_OR_RETURN(const station::StationSpec spec, directory.ReadEnrolledSpec());
  CODEDLM_RETURN_IF_ERROR(directory.CheckNodeExists(spec, name));
  CODEDLM_ASSIGN_OR_RETURN(const Json status, client.FetchJson({.path = "/v1/status"}));
  const Json& coordinators = status.at("coordinators");
  if (name.id >= coordinators.size()) return {};  // The station refuses this approval.
  CODEDLM_ASSIGN_OR_RETURN(const net::ServerUrl url,
                           net::ParseServerUrl(client::GetText(coordinators.at(name.id), "url")));
  const std::string& host = spec.coordinators[name.id].host;
  if (url.endpoint.host == host) return {};
  return MakeError(StatusCode::kConflict,
                   "no board was approved: the station has host = {} for coordinator {}, but this "
                   "directory has enrolled {}. Use its current copy, or run `codedlm station "
                   "export`",
                   url.endpoint.host, name.id, host);
}

// `boards` is the body of GET /v1/boards.
Result<station::ReportingBoard> FindPendingBoard(const Json& boards, const std::string& name) {
  std::vector<station::ReportingBoard> pending_boards;
  for (const Json& entry : boards.at("pending")) {
    CODEDLM_ASSIGN_OR_RETURN(auto chain,
                             station::ParseCertificates(client::GetText(entry, "certificate")));
    const std::string fingerprint = station::GetKeyFingerprint(*chain[0]);
    pending_boards.push_back(
        {entry.at("serial"), entry.at("address"), std::move(chain[0]), fingerprint});
  }
  return station::FindBoard(pending_boards, name);
}

// Returns the members of a request that certify `board` as the next generation of a coordinator.
Result<Json> CertifyCoordinator(const client::StationClient& client,
                                const ApprovalArguments& arguments, const Json& boards,
                                const station::ReportingBoard& board, uint32_t id) {
  const station::NodeName name{net::NodeRole::kCoordinator, id};
  const station::StationDirectory directory(arguments.directory);
  CODEDLM_RETURN_IF_ERROR(CheckCoordinatorHost(client, directory, name));
  CODEDLM_ASSIGN_OR_RETURN(
      const station::NodeCertificates certificates,
      station::CertifyBoard(directory, name, admin::GetIssuedGeneration(boards, name) + 1,
                            *board.certificate, board.serial));
  return Json{{"certificate", certificates.certificate}, {"https_chain", certificates.https_chain}};
}

Status ApproveThroughStation(client::StationClient& client, const ApprovalArguments& arguments,
                             const Json& boards) {
  if (arguments.replaces_api_key) {
    return MakeError(StatusCode::kInvalidArgument,
                     "the station's store runs, so omit --new-api-key; `codedlm station update "
                     "--new-api-key` replaces the key");
  }
  Json body = {{"reason", arguments.reason}};
  if (boards.at("accepts_boards") == false) {  // The station's error says what to do instead.
    return PostAdmission(client, fmt::format("/v1/boards/{}/approve", arguments.board_name), body);
  }
  CODEDLM_ASSIGN_OR_RETURN(const auto board, FindPendingBoard(boards, arguments.board_name));
  CODEDLM_ASSIGN_OR_RETURN(const std::string eviction, DescribeEviction(client, arguments));
  CODEDLM_RETURN_IF_ERROR(ConfirmApproval(client, arguments, board.serial, eviction));
  if (arguments.device_id) body["device"] = *arguments.device_id;
  if (arguments.coordinator_id) {
    CODEDLM_ASSIGN_OR_RETURN(
        const Json certificates,
        CertifyCoordinator(client, arguments, boards, board, *arguments.coordinator_id));
    body.update(certificates);
    body["coordinator"] = *arguments.coordinator_id;
  }
  return PostAdmission(client, fmt::format("/v1/boards/{}/approve", board.GetId()), body);
}

// The station reserves the generation of each certificate, so that no other board gets it.
Result<Json> CertifySecuredSpare(client::StationClient& client, const ApprovalArguments& arguments,
                                 const Json& boards, const station::ReportingBoard& board) {
  Json certificates = Json::array();
  for (const Json& node : boards.at("nodes")) {
    if (node.at("role") != "coordinator") continue;
    CODEDLM_ASSIGN_OR_RETURN(certificates.emplace_back(),
                             CertifyCoordinator(client, arguments, boards, board, node.at("id")));
    const Json body = {{"coordinator", node.at("id")},
                       {"generation", node.at("issued_generation").get<uint32_t>() + 1}};
    CODEDLM_RETURN_IF_ERROR(
        client.FetchJson({"POST", "/v1/boards/generations", {}, FormatJson(body)}).GetStatus());
  }
  return certificates;
}

Status ApproveSpare(client::StationClient& client, ApprovalArguments arguments) {
  CODEDLM_ASSIGN_OR_RETURN(const Json boards, client.FetchJson({.path = "/v1/boards"}));
  Json body = Json::object();
  if (boards.at("accepts_boards") == true) {  // Otherwise the station's error says what to do.
    CODEDLM_ASSIGN_OR_RETURN(const auto board, FindPendingBoard(boards, arguments.board_name));
    CODEDLM_RETURN_IF_ERROR(ConfirmApproval(client, arguments, board.serial, ""));
    if (arguments.is_secured_spare) {
      CODEDLM_ASSIGN_OR_RETURN(body["coordinators"],
                               CertifySecuredSpare(client, arguments, boards, board));
    }
    arguments.board_name = board.GetId();
  }
  const std::string path = fmt::format("/v1/boards/{}/spare", arguments.board_name);
  CODEDLM_ASSIGN_OR_RETURN(const Json spare,
                           client.SendCommand({"POST", path, {}, FormatJson(body)}));
  fmt::print("Board {} is now a spare for a failed device{}.\n", client::GetText(spare, "serial"),
             arguments.is_secured_spare ? " or coordinator" : "");
  return {};
}

Status WithdrawSpare(client::StationClient& client, const std::string& board_name) {
  CODEDLM_ASSIGN_OR_RETURN(
      const Json spare,
      client.SendCommand({"DELETE", fmt::format("/v1/boards/{}/spare", board_name)}));
  fmt::print("Board {} is no longer a spare.\n", client::GetText(spare, "serial"));
  return {};
}

// Waits until the new coordinator `node` has the store, or cannot get it yet, and prints which.
Status WaitForRecovery(client::StationClient& client, station::StationInstaller& installer,
                       admin::StatusNode node) {
  std::map<size_t, TimePoint> absence_start_times;  // By coordinator id.
  return admin::WaitForCompletion(kRecoveryTimeout, [&]() -> Result<std::string> {
    installer.ServeBoards(std::chrono::seconds(1));
    CODEDLM_RETURN_IF_ERROR(installer.CheckInstalledBoards());
    CODEDLM_ASSIGN_OR_RETURN(const Json status, admin::FetchBestStatus(client));
    if (!node.IsInContact(status)) return fmt::format("waiting for {} to start", node.GetName());
    // This route needs the store.
    if ((node.GetState(status) != "recovering" || node.NeedsUpgrade(status)) &&
        client.FetchJsonOnce({.path = "/v1/boards"}).IsOk()) {
      fmt::print("The store runs again. New coordinators now copy the model.\n");
      if (node.NeedsUpgrade(status)) {
        fmt::print("The board of {} has version {}, and serves only after `codedlm upgrade`.\n",
                   node.GetName(), client::GetText(node.GetEntry(status), "version"));
      }
      return std::string();
    }
    for (const Json& other : status.at("coordinators")) {
      if (const std::string reason = client::GetText(other, "reason");
          reason.find("accept-loss") != std::string::npos) {
        return Status(StatusCode::kConflict, reason);
      }
      const size_t id = other.at("id");
      if (other.at("state") != "unavailable" || id >= 3) {
        absence_start_times.erase(id);
        continue;
      }
      const TimePoint time = std::chrono::steady_clock::now();
      if (time - absence_start_times.try_emplace(id, time).first->second >= kMinVoterAbsence) {
        fmt::print(
            "The store also needs coordinator {0}. Start it, or approve a spare with --coordinator "
            "{0}.\n",
            id);
        return std::string();
      }
    }
    return std::string("waiting for the coordinators to copy the store");
  });
}

// The stored generation cannot be read, and a lower one would make the station reject the board.
// The clock may lag, so the result also exceeds what this directory has issued and a coordinator
// knows.
Result<uint32_t> IssueRecoveryGeneration(client::StationClient& client,
                                         const station::StationDirectory& station,
                                         const station::NodeName& node) {
  const std::filesystem::path path = station.GetApiKeyFile().parent_path() /
                                     (station::FormatNodeName(node) + "-recovery-generation");
  uint32_t known_generation = 0;
  if (const Result<Bytes> bytes = ReadFile(path); bytes.IsOk()) {
    const std::string_view text = ViewText(*bytes);
    std::from_chars(text.begin(), text.end(), known_generation);
  }
  if (const Result<Json> history = client.FetchJson({.path = "/v1/boards/history"});
      history.IsOk()) {
    for (const Json& admission : history->at("admissions")) {
      if (admission.at("node") == station::FormatNodeName(node))
        known_generation = std::max(known_generation, admission.at("generation").get<uint32_t>());
    }
  }
  const uint32_t generation =
      std::max(static_cast<uint32_t>(std::time(nullptr)), known_generation + 1);
  CODEDLM_RETURN_IF_ERROR(WriteFileAtomically(path, {ViewBytes(fmt::format("{}\n", generation))}));
  return generation;
}

// Without a store the station can record no approval, so this computer gives the board its files.
Status ApproveWithoutStore(client::StationClient& client, const ApprovalArguments& arguments,
                           const Result<Json>& status) {
  const station::StationDirectory station(arguments.directory);
  const station::NodeName name{net::NodeRole::kCoordinator, *arguments.coordinator_id};
  station::StationInstaller installer(station, kRecoveryTimeout);
  CODEDLM_RETURN_IF_ERROR(
      installer.StartServer(arguments.board_addresses)
          .AddContext(
              "the station's store does not answer, so this computer must approve the board"));
  CODEDLM_ASSIGN_OR_RETURN(const station::StationSpec spec, station.ReadEnrolledSpec());
  CODEDLM_RETURN_IF_ERROR(station.CheckNodeExists(spec, name));
  const std::vector<station::ReportingBoard> all_boards = installer.DiscoverBoards();
  const admin::StatusNode node{true, name.id};
  if (status.IsOk() && node.IsInContact(*status)) {
    return MakeError(StatusCode::kConflict, "{} is running; name a coordinator that is broken",
                     node.GetName());
  }
  std::vector<station::ReportingBoard> boards = all_boards;
  std::erase_if(boards, [](const station::ReportingBoard& board) { return !board.nodes.empty(); });
  CODEDLM_ASSIGN_OR_RETURN(const auto board, station::FindBoard(boards, arguments.board_name));
  CODEDLM_RETURN_IF_ERROR(
      station::CheckBoardCanJoinStore(board, name.id, spec.coordinators.size(), all_boards));
  CODEDLM_RETURN_IF_ERROR(ConfirmApproval(
      client, arguments, board.serial,
      fmt::format(
          "The station's store does not run. Continue only if {} is broken and switched off.\n"
          "Once all coordinators run, the store continues from the newest remaining disk. Whatever "
          "only "
          "the broken coordinators had stored is lost, which can be the latest requests, key "
          "changes, exclusions and approvals. "
          "If the devices show that any of those was confirmed, the station waits for 'codedlm "
          "store accept-loss'.\n{}",
          node.GetName(),
          name.id < spec.shared_board_count
              ? fmt::format("The approval also revokes device {}, on whichever board it runs, and "
                            "ends its exclusion if it has one.\n",
                            name.id)
              : "")));
  CODEDLM_RETURN_IF_ERROR(admin::PrepareCoordinatorFiles(station, arguments.replaces_api_key)
                              .AddContext("no board was approved"));
  client.SignCalls(station);
  CODEDLM_ASSIGN_OR_RETURN(const uint32_t generation,
                           IssueRecoveryGeneration(client, station, name));
  CODEDLM_RETURN_IF_ERROR(installer.InstallPlan(
      {{board.serial, board.address, board.key_fingerprint, generation}}, {name}));
  fmt::print("The board is now {}, generation {}.\n", station::FormatNodeName(name), generation);
  CODEDLM_RETURN_IF_ERROR(WaitForRecovery(client, installer, node));
  // While the store still waits for a voter, its approval repeats the exchange.
  const Status library_status = admin::RestoreStationLibrary(station);
  return client.FetchJsonOnce({.path = "/v1/boards"}).IsOk() ? library_status : Status();
}

void DefineBoardName(CLI::App& command, std::string& board_name) {
  command.add_option("board", board_name, "The pending board's serial number or id")
      ->required()
      ->check([](std::string name) {
        std::erase(name, '_');
        return station::IsValidSerial(name)
                   ? ""
                   : fmt::format("expected an id, or {}", station::kSerialRule);
      });
}

CommandRegistration::Action DefineBoardSpare(CLI::App& command) {
  const auto arguments = std::make_shared<ApprovalArguments>();
  auto action = DefineClientAction(command, [arguments, &command](client::StationClient& client) {
    arguments->directory = command.get_option("--directory")->as<std::string>();
    return command.count("--withdraw") > 0 ? WithdrawSpare(client, arguments->board_name)
                                           : ApproveSpare(client, *arguments);
  });
  DefineBoardName(command, arguments->board_name);
  command
      .add_flag("--secured", arguments->is_secured_spare,
                "The board is physically secured, and may also replace a coordinator")
      ->needs("--directory");
  command.add_flag("--withdraw")
      ->description("End the board's approval as a spare")
      ->excludes("--secured");
  command.add_flag("--yes", arguments->is_confirmed, "Approve the board without a question");
  return action;
}

CommandRegistration::Action DefineBoardApprove(CLI::App& command) {
  const auto arguments = std::make_shared<ApprovalArguments>();
  auto action = DefineClientAction(command, [arguments, &command](client::StationClient& client) {
    arguments->directory = command.get_option("--directory")->as<std::string>();
    // This selects a coordinator that has the store, if any has. Each absent one costs a timeout.
    const Result<Json> status = admin::FetchBestStatus(client);
    const Result<Json> boards =
        status.IsOk() ? client.FetchJsonOnce({.path = "/v1/boards"}) : status;
    if (boards.IsOk()) return ApproveThroughStation(client, *arguments, *boards);
    const bool lacks_store = boards.GetStatus().GetCode() == StatusCode::kUnavailable;
    return lacks_store && arguments->coordinator_id
               ? ApproveWithoutStore(client, *arguments, status)
               : boards.GetStatus();
  });
  DefineBoardName(command, arguments->board_name);
  command.add_option(
      "--device", arguments->device_id,
      "The slot to fill; the default is an excluded one or the only unavailable one");
  command.add_option("--coordinator", arguments->coordinator_id, "The coordinator to replace")
      ->excludes("--device")
      ->needs("--directory");
  command.add_option("--reason", arguments->reason,
                     "For the record; required for a board that was excluded");
  command.add_flag("--yes", arguments->is_confirmed, "Approve the board without a question");
  command
      .add_flag("--new-api-key", arguments->replaces_api_key,
                "Replace the administrator's key, which is required if no coordinator answers")
      ->needs("--coordinator");
  DefineBoardAddresses(command, arguments->board_addresses);
  return action;
}

CommandRegistration::Action DefineBoardReinstate(CLI::App& command) {
  const auto slot = std::make_shared<uint32_t>();
  const auto reason = std::make_shared<std::string>();
  command.add_option("--device", *slot, "The excluded device's id")->required();
  command.add_option("--reason", *reason, "Why the board is trusted again")->required();
  return DefineClientAction(command, [slot, reason](client::StationClient& client) {
    return PostAdmission(client, fmt::format("/v1/devices/{}/reinstate", *slot),
                         {{"reason", *reason}});
  });
}

const CommandRegistration kBoardApprove("board approve", "Make a pending board a node",
                                        DefineBoardApprove);
const CommandRegistration kBoardSpare("board spare",
                                      "Let a pending board take over the next node that fails",
                                      DefineBoardSpare);
const CommandRegistration kBoardReinstate("board reinstate", "End a device's exclusion, on record",
                                          DefineBoardReinstate);

}  // namespace
}  // namespace codedlm::cli
