#include "station/boards/station_installer.h"

#include <spdlog/spdlog.h>

#include "station/boards/host_addresses.h"
#include "station/config_parser.h"
#include "station/enrollment.h"

namespace codedlm::station {
namespace {

// Every board that is running has had two announcements, and time to report, after this long.
constexpr Duration kDiscoveryDuration = std::chrono::seconds(3);
constexpr Duration kInstallerCheckPeriod = std::chrono::milliseconds(250);

// Removes the boards that have coordinator `id` with a generation below `stored_generation`. A
// higher one is from an approval without the store, which was abandoned if the stored one reports.
void RemoveOtherGenerations(uint32_t id, uint32_t stored_generation,
                            std::vector<ReportingBoard>& boards) {
  const auto get_generation = [id](const ReportingBoard& board) {
    const auto node = std::ranges::find(board.nodes, NodeName{net::NodeRole::kCoordinator, id},
                                        &ReportedNode::name);
    return node == board.nodes.end() ? std::nullopt : std::optional(node->generation);
  };
  const bool has_stored_board = std::ranges::any_of(boards, [&](const ReportingBoard& board) {
    return get_generation(board) == stored_generation;
  });
  std::erase_if(boards, [&](const ReportingBoard& board) {
    const uint32_t generation = get_generation(board).value_or(stored_generation);
    return generation < stored_generation || (generation > stored_generation && has_stored_board);
  });
}

// A coordinator without a [[coordinators]] table stays on its board, suspended, and gets no files.
void OmitUnconfiguredCoordinator(const StationSpec& spec, ReportingBoard& board) {
  std::erase_if(board.nodes, [&](const ReportedNode& node) {
    return node.name.role == net::NodeRole::kCoordinator &&
           node.name.id >= spec.coordinators.size();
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
  if (!std::filesystem::exists(station_.GetTemplateDirectory() / kHttpsChainFileName)) {
    CODEDLM_RETURN_IF_ERROR(EnrollNodes(station_, std::nullopt).GetStatus());
  }
  EnrollmentServerOptions options{.coordinator_directory = station_.GetTemplateDirectory(),
                                  .station_host = spec.coordinators[0].host,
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
  return WaitForInstallations();
}

std::vector<ReportingBoard> StationInstaller::FindMemberBoards(
    const StationSpec& spec, const std::map<uint32_t, uint32_t>& coordinator_generations,
    std::vector<NodeName>& missing_nodes) {
  awaited_boards_.clear();
  std::vector<ReportingBoard> boards = DiscoverBoards();
  std::erase_if(boards, std::mem_fn(&ReportingBoard::is_coordinator_replaced));
  for (const auto& [id, generation] : coordinator_generations) {
    RemoveOtherGenerations(id, generation, boards);
  }
  for (ReportingBoard& board : boards) OmitUnconfiguredCoordinator(spec, board);
  std::vector<ReportingBoard> members;
  for (const NodeName& name : spec.ListNodes()) {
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
  CODEDLM_ASSIGN_OR_RETURN(const StationSpec spec, station_.ReadEnrolledSpec());
  std::vector<proto::NodeFiles> changed;
  for (const ReportedNode& node : board.nodes) {
    if (node.name.role == net::NodeRole::kCoordinator) {
      CODEDLM_RETURN_IF_ERROR(station_.CheckNodeExists(spec, node.name));
    }
    NodeCertificates certificates = node.certificates;
    CODEDLM_ASSIGN_OR_RETURN(const auto chain, ParseCertificates(certificates.certificate));
    if (node.name.role == net::NodeRole::kCoordinator &&
        !ListsHost(*chain[0], spec.coordinators.at(node.name.id).host)) {
      CODEDLM_ASSIGN_OR_RETURN(
          certificates, CertifyBoard(station_, node.name, node.generation, *board.certificate,
                                     node.approved_serial));
    }
    CODEDLM_ASSIGN_OR_RETURN(proto::NodeFiles files, MakeNodeFiles(station_.GetTemplateDirectory(),
                                                                   node.name, certificates));
    if (ComputeFilesDigest(files) == node.files_digest) continue;
    // The reported chain may have expired, and its renewal is only in the former data_directory.
    if (node.name.role == net::NodeRole::kCoordinator) {
      CODEDLM_ASSIGN_OR_RETURN(certificates.https_chain,
                               station_.CertifyHttpsKey(*X509_get0_pubkey(board.certificate.get()),
                                                        spec.coordinators[node.name.id].host));
      CODEDLM_ASSIGN_OR_RETURN(
          files, MakeNodeFiles(station_.GetTemplateDirectory(), node.name, certificates));
    }
    changed.push_back(std::move(files));
  }
  return changed;
}

Status StationInstaller::UpdateBoards(const std::vector<ReportingBoard>& boards) {
  awaited_boards_.clear();
  for (const ReportingBoard& board : boards)
    awaited_boards_[board.key_fingerprint] = {board.serial};
  return WaitForInstallations();
}

Status StationInstaller::WaitForInstallations() {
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

Status StationInstaller::CheckInstalledBoards() {
  const auto find_error = [this] {
    for (const ReportingBoard& board : server_->ListBoards()) {
      if (board.error.empty() || !awaited_boards_.contains(board.key_fingerprint)) continue;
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
  CODEDLM_ASSIGN_OR_RETURN(std::vector<proto::NodeFiles> files, ListChangedFiles(board));
  for (const NodeName& node : spec.ListNodes()) {
    // A power loss can leave a board with one of its two nodes.
    if (spec.GetBoard(node) != planned.board_name ||
        std::ranges::count(board.nodes, node, &ReportedNode::name) > 0)
      continue;
    CODEDLM_ASSIGN_OR_RETURN(
        const NodeCertificates certificates,
        CertifyBoard(station_, node, planned.generation, *board.certificate, planned.serial));
    CODEDLM_ASSIGN_OR_RETURN(files.emplace_back(),
                             MakeNodeFiles(station_.GetTemplateDirectory(), node, certificates));
  }
  return files;
}

Result<proto::EnrollmentReply> StationInstaller::MakeReply(const ReportingBoard& board) {
  proto::EnrollmentReply reply;
  reply.set_message(fmt::format("the operator's computer sees this board as {}", board.GetId()));
  const auto awaited = awaited_boards_.find(board.key_fingerprint);
  if (awaited == awaited_boards_.end() || awaited->second.has_installed) return reply;
  const std::optional<NodeName>& board_name = awaited->second.board_name;
  CODEDLM_ASSIGN_OR_RETURN(const StationSpec spec, station_.ReadEnrolledSpec());
  ReportingBoard member = board;
  OmitUnconfiguredCoordinator(spec, member);
  CODEDLM_ASSIGN_OR_RETURN(
      const std::vector<proto::NodeFiles> files,
      board_name ? MakePlannedFiles(board, awaited->second) : ListChangedFiles(member));
  awaited->second.has_installed = files.empty();
  reply.mutable_nodes_to_install()->Add(files.begin(), files.end());
  return reply;
}

}  // namespace codedlm::station
