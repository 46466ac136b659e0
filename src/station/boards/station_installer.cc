#include "station/boards/station_installer.h"

#include <spdlog/spdlog.h>

#include "station/config_parser.h"
#include "station/enrollment.h"

namespace codedlm::station {
namespace {

// Every board that is running has had two announcements, and time to report, after this long.
constexpr Duration kDiscoveryDuration = std::chrono::seconds(3);
constexpr Duration kInstallerCheckPeriod = std::chrono::milliseconds(250);

}  // namespace

std::filesystem::path StationInstaller::GetTemplateDirectory() const {
  return station_.GetNodeDirectory({net::NodeRole::kCoordinator, 0});
}

Status StationInstaller::StartServer(std::vector<std::string> board_addresses) {
  CODEDLM_ASSIGN_OR_RETURN(spec_, station_.ReadSpec());
  CODEDLM_RETURN_IF_ERROR(station_.CheckCooperativeMembership());
  CODEDLM_RETURN_IF_ERROR(EnrollNodes(station_, std::nullopt).GetStatus());
  EnrollmentServerOptions options{.coordinator_directory = GetTemplateDirectory(),
                                  .station_host = spec_.coordinators[0].host,
                                  .board_addresses = std::move(board_addresses)};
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

Result<SetupPlan> StationInstaller::WaitForSetupPlan(
    const BoardSelection& selection,
    const std::function<void(const ReportingBoard&)>& on_board_found) {
  std::set<std::string> found_keys;
  const auto make_plan = [&] {
    const std::vector<ReportingBoard> boards = server_->ListBlankBoards();
    for (const ReportingBoard& board : boards) {
      if (found_keys.insert(board.key_fingerprint).second) on_board_found(board);
    }
    return MakeSetupPlan(spec_, selection, boards);
  };
  CODEDLM_RETURN_IF_ERROR(WaitUntil([&] {
    const Status status = make_plan().GetStatus();
    return status.GetCode() == StatusCode::kNotFound ? status : Status();
  }));
  // A surplus board must not get a slot merely by reporting first.
  ServeBoards(kDiscoveryDuration);
  return make_plan();
}

Status StationInstaller::InstallPlan(const SetupPlan& plan) {
  plan_ = plan;
  for (const PlannedBoard& board : plan) awaited_boards_[board.key_fingerprint] = board.serial;
  return WaitForInstallations();
}

std::vector<ReportingBoard> StationInstaller::FindMemberBoards(
    std::vector<NodeName>& missing_nodes) {
  std::vector<ReportingBoard> boards;
  // Continues for as long as more boards appear.
  do {
    boards = server_->ListBoards();
    ServeBoards(kDiscoveryDuration);
  } while (server_->ListBoards().size() > boards.size());
  std::vector<ReportingBoard> members;
  for (const NodeName& name : spec_.ListNodes()) {
    std::map<uint32_t, const ReportingBoard*> holders;  // By generation.
    for (const ReportingBoard& board : boards) {
      for (const ReportedNode& node : board.nodes) {
        if (node.name == name) holders[node.generation] = &board;
      }
    }
    if (holders.empty()) {
      missing_nodes.push_back(name);
    } else if (const ReportingBoard& latest = *holders.rbegin()->second;
               latest.nodes[0].name == name) {
      members.push_back(latest);
    }
  }
  return members;
}

Result<std::vector<proto::NodeFiles>> StationInstaller::ListChangedFiles(
    const ReportingBoard& board) const {
  std::vector<proto::NodeFiles> changed;
  for (const ReportedNode& node : board.nodes) {
    CODEDLM_ASSIGN_OR_RETURN(proto::NodeFiles files,
                             MakeNodeFiles(GetTemplateDirectory(), node.name, node.certificates));
    if (ComputeFilesDigest(files) != node.files_digest) changed.push_back(std::move(files));
  }
  return changed;
}

Status StationInstaller::UpdateBoards(const std::vector<ReportingBoard>& boards) {
  for (const ReportingBoard& board : boards) awaited_boards_[board.key_fingerprint] = board.serial;
  return WaitForInstallations();
}

Status StationInstaller::WaitForInstallations() {
  return WaitUntil([this] {
    std::string serials;
    for (const auto& [fingerprint, serial] : awaited_boards_) serials += " " + serial;
    if (serials.empty()) return Status();
    return MakeError(
        StatusCode::kUnavailable,
        "run the command again, because these boards have not confirmed their files:{}", serials);
  });
}

Result<std::vector<proto::NodeFiles>> StationInstaller::MakePlannedFiles(
    const ReportingBoard& board) const {
  std::vector<proto::NodeFiles> files;
  const auto planned =
      std::ranges::find(plan_, board.key_fingerprint, &PlannedBoard::key_fingerprint);
  if (planned == plan_.end()) return files;
  const NodeName board_name = spec_.ListBoards()[planned - plan_.begin()];
  for (const NodeName& node : spec_.ListNodes()) {
    if (spec_.GetBoard(node) != board_name) continue;
    CODEDLM_ASSIGN_OR_RETURN(const NodeCertificates certificates,
                             CertifyBoard(station_, node, 0, *board.certificate, planned->serial));
    CODEDLM_ASSIGN_OR_RETURN(files.emplace_back(),
                             MakeNodeFiles(GetTemplateDirectory(), node, certificates));
  }
  return files;
}

Result<proto::EnrollmentReply> StationInstaller::MakeReply(const ReportingBoard& board) {
  proto::EnrollmentReply reply;
  reply.set_message(fmt::format("the operator's computer sees this board as {}", board.GetId()));
  if (!awaited_boards_.contains(board.key_fingerprint)) return reply;
  CODEDLM_ASSIGN_OR_RETURN(const std::vector<proto::NodeFiles> files,
                           board.nodes.empty() ? MakePlannedFiles(board) : ListChangedFiles(board));
  if (files.empty()) awaited_boards_.erase(board.key_fingerprint);
  reply.mutable_nodes_to_install()->Add(files.begin(), files.end());
  return reply;
}

}  // namespace codedlm::station
