#include "station/boards/station_installer.h"

#include <spdlog/spdlog.h>

#include "base/version.h"
#include "station/boards/host_addresses.h"
#include "station/config_parser.h"
#include "station/enrollment.h"

namespace codedlm::station {
namespace {

// Every board that is running has had two announcements, and time to report, after this long.
constexpr Duration kDiscoveryDuration = std::chrono::seconds(3);
constexpr Duration kInstallerCheckPeriod = std::chrono::milliseconds(250);

// An agent before kMinRollingVersion never confirms the files of its coordinator.
bool HasUnsupportedAgent(const ReportingBoard& board) {
  return board.coordinator_config_digest.empty() &&
         std::ranges::any_of(board.nodes, [](const ReportedNode& node) {
           return node.name.role == net::NodeRole::kCoordinator;
         });
}

}  // namespace

Status StationInstaller::StartServer(std::vector<std::string> board_addresses) {
  CODEDLM_ASSIGN_OR_RETURN(const StationSpec spec, station_.ReadSpec());
  CODEDLM_RETURN_IF_ERROR(station_.CheckCooperativeMembership());
  for (const CoordinatorAddress& address : spec.coordinators) {
    if (!board_addresses.empty() || !ListBroadcastAddresses(address.host).empty()) continue;
    return MakeError(StatusCode::kInvalidArgument,
                     "this computer is not in the network of the coordinator address {}. Connect "
                     "it to the boards' LAN, "
                     "correct the address in {}, or give --board-addresses",
                     address.host, station_.GetSpecFile().string());
  }
  const std::filesystem::path directory = station_.GetTemplateDirectory();
  if (!std::filesystem::exists(directory / kHttpsChainFileName)) {
    CODEDLM_RETURN_IF_ERROR(EnrollNodes(station_, std::nullopt).GetStatus());
  }
  // An interrupted change of addresses can leave a new key without its certificates.
  if (!ReadCertifiedKey(directory / kHttpsChainFileName, directory / kKeyFileName).IsOk()) {
    CODEDLM_ASSIGN_OR_RETURN(const SpecRecord record, station_.ReadRecord());
    CODEDLM_RETURN_IF_ERROR(
        station_.EnrollNode(record, {net::NodeRole::kCoordinator, 0}).GetStatus());
  }
  EnrollmentServerOptions options{.coordinator_directory = directory,
                                  .station_host = spec.coordinators[0].host,
                                  .board_addresses = std::move(board_addresses),
                                  .max_report_bytes = kMaxSpecRecordBytes};
  options.make_reply = [this](const ReportingBoard& board) {
    Result<proto::EnrollmentReply> reply = MakeReply(board);
    if (!reply.IsOk()) spdlog::warn("board {}: {}", board.serial, reply.GetStatus().GetMessage());
    return reply;
  };
  CODEDLM_ASSIGN_OR_RETURN(server_, EnrollmentServer::Start(loop_, std::move(options)));
  return {};
}

void StationInstaller::ServeBoards(Duration duration) {
  loop_.ScheduleTask(duration, [this] { loop_.StopLoop(); });
  loop_.RunLoop();
}

Status StationInstaller::WaitUntil(const std::function<Status()>& check) {
  const TimePoint deadline = loop_.GetTime() + timeout_;
  while (true) {
    Status status = check();
    if (status.IsOk() || loop_.GetTime() >= deadline) return status;
    ServeBoards(kInstallerCheckPeriod);
  }
}

std::vector<ReportingBoard> StationInstaller::DiscoverBoards() {
  size_t board_count = 0;
  // Continues for as long as more boards appear.
  do {
    board_count = server_->ListBoards().size();
    ServeBoards(kDiscoveryDuration);
  } while (server_->ListBoards().size() > board_count);
  return server_->ListBoards();
}

Result<SetupPlan> StationInstaller::WaitForSetupPlan(
    const StationSpec& spec, const BoardSelection& selection,
    const std::function<void(std::string_view)>& report_progress) {
  std::set<std::string> found_keys;
  const auto make_plan = [&] {
    const std::vector<ReportingBoard> boards = server_->ListBlankBoards();
    for (const ReportingBoard& board : boards) {
      if (!found_keys.insert(board.key_fingerprint).second) continue;
      report_progress(
          fmt::format("Found {} at {} ({}).", board.serial, board.address, board.GetId()));
    }
    return MakeSetupPlan(spec, selection, boards);
  };
  const auto check_board_count = [&] {
    const Status status = make_plan().GetStatus();
    return status.GetCode() == StatusCode::kUnavailable ? status : Status();
  };
  DiscoverBoards();
  if (const Status status = check_board_count(); !status.IsOk()) {
    report_progress(fmt::format(
        "Waiting, because {}. A board appears if it has booted, has this cooperative's join file, "
        "belongs to no station, and has an address in the network of {}.",
        status.GetMessage(), spec.coordinators[0].host));
    CODEDLM_RETURN_IF_ERROR(WaitUntil(check_board_count));
    // A surplus board must not get a slot merely by reporting first.
    DiscoverBoards();
  }
  return make_plan();
}

Status StationInstaller::InstallPlan(const SetupPlan& plan,
                                     const std::vector<NodeName>& board_names) {
  awaited_boards_.clear();
  for (size_t index = 0; index < plan.size(); ++index) {
    awaited_boards_[plan[index].key_fingerprint] = {plan[index].serial, board_names[index],
                                                    plan[index].generation};
  }
  return WaitUntil([this] {
    std::string serials;
    for (const auto& [fingerprint, board] : awaited_boards_) {
      if (!board.has_installed) serials += " " + board.serial;
    }
    if (serials.empty()) return Status();
    return MakeError(StatusCode::kUnavailable, "these boards have not confirmed their files:{}",
                     serials);
  });
}

std::vector<ReportingBoard> StationInstaller::ListMemberBoards(const StationSpec& spec) const {
  return SelectMemberBoards(spec, {}, server_->ListBoards());
}

Result<std::vector<proto::NodeFiles>> StationInstaller::MakeChangedFiles(
    const SpecRecord& record, const ReportingBoard& board) const {
  std::vector<proto::NodeFiles> files;
  if (HasUnsupportedAgent(board)) return files;
  for (const ReportedNode& node : board.nodes) {
    if (HasSpecFiles(station_.GetTemplateDirectory(), record, board, node)) continue;
    NodeCertificates certificates = node.certificates;
    if (node.name.role == net::NodeRole::kCoordinator) {  // Its host may have changed.
      CODEDLM_ASSIGN_OR_RETURN(
          certificates, CertifyBoard(station_, node.name, node.generation, *board.certificate,
                                     node.approved_serial));
    }
    CODEDLM_ASSIGN_OR_RETURN(files.emplace_back(), MakeNodeFiles(station_.GetTemplateDirectory(),
                                                                 record, node.name, certificates));
  }
  return files;
}

Result<std::vector<proto::NodeFiles>> StationInstaller::MakeReleasedFiles(
    const ReportingBoard& board) const {
  const SpecRecord& record = *rollout_record_;
  CODEDLM_ASSIGN_OR_RETURN(const StationSpec spec, ParseSpecText(record.content.station_toml));
  const auto is_released = [&](const ReportedNode& node) {
    return record.rollout.released_boards.contains(FormatNodeName(node.name));
  };
  for (const ReportingBoard& member : ListMemberBoards(spec)) {
    if (member.key_fingerprint == board.key_fingerprint &&
        member.rejected_revision != record.revision &&
        std::ranges::any_of(member.nodes, is_released)) {
      return MakeChangedFiles(record, member);
    }
  }
  return std::vector<proto::NodeFiles>();
}

Status StationInstaller::CheckInstalledBoards() {
  const auto find_error = [this] {
    for (const ReportingBoard& board : server_->ListBoards()) {
      if (!awaited_boards_.contains(board.key_fingerprint)) continue;
      if (HasUnsupportedAgent(board)) {
        return MakeError(StatusCode::kInvalidArgument,
                         "board {} at {} has a version before {}; install the package of {} on it "
                         "with apt. It keeps its approval",
                         board.serial, board.address, kMinRollingVersion, GetVersion());
      }
      if (board.error.empty()) continue;
      return MakeError(StatusCode::kInvalidArgument, "board {} at {} reports: {}", board.serial,
                       board.address, board.error);
    }
    return Status();
  };
  // The board tries again meanwhile, which may succeed.
  if (!find_error().IsOk()) ServeBoards(2 * kDiscoveryDuration);
  return find_error();
}

Result<std::vector<proto::NodeFiles>> StationInstaller::MakePlannedFiles(
    const ReportingBoard& board, const AwaitedBoard& planned) const {
  CODEDLM_ASSIGN_OR_RETURN(const StationSpec spec, station_.ReadEnrolledSpec());
  CODEDLM_ASSIGN_OR_RETURN(const SpecRecord record, station_.ReadRecord());
  CODEDLM_ASSIGN_OR_RETURN(std::vector<proto::NodeFiles> files, MakeChangedFiles(record, board));
  for (const NodeName& node : spec.ListNodes()) {
    // A power loss can leave a board with one of its two nodes.
    if (spec.GetBoard(node) != planned.board_name ||
        std::ranges::count(board.nodes, node, &ReportedNode::name) > 0)
      continue;
    CODEDLM_ASSIGN_OR_RETURN(
        const NodeCertificates certificates,
        CertifyBoard(station_, node, planned.generation, *board.certificate, planned.serial));
    CODEDLM_ASSIGN_OR_RETURN(files.emplace_back(), MakeNodeFiles(station_.GetTemplateDirectory(),
                                                                 record, node, certificates));
  }
  return files;
}

Result<proto::EnrollmentReply> StationInstaller::MakeReply(const ReportingBoard& board) {
  proto::EnrollmentReply reply;
  reply.set_message(fmt::format("the operator's computer sees this board as {}", board.GetId()));
  reply.set_needs_spec(true);
  std::vector<proto::NodeFiles> files;
  if (rollout_record_) {
    CODEDLM_ASSIGN_OR_RETURN(files, MakeReleasedFiles(board));
    reply.set_spec_revision(rollout_record_->revision);
    reply.set_trial_seconds(rollout_record_->timeout_seconds);
  } else if (const auto awaited = awaited_boards_.find(board.key_fingerprint);
             awaited != awaited_boards_.end() && !awaited->second.has_installed) {
    CODEDLM_ASSIGN_OR_RETURN(files, MakePlannedFiles(board, awaited->second));
    awaited->second.has_installed = files.empty();
  }
  reply.mutable_nodes_to_install()->Add(files.begin(), files.end());
  return reply;
}

}  // namespace codedlm::station
