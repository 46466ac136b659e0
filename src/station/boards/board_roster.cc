#include "station/boards/board_roster.h"

#include <boost/algorithm/string/predicate.hpp>

#include "store/etcd_process.h"
#include "store/key_value_store.h"

namespace codedlm::station {
namespace {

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

}  // namespace

Status BoardRoster::AddBoard(const ReportingBoard& board) {
  std::erase_if(boards_, [&](const ReportingBoard& other) {
    return other.key_fingerprint == board.key_fingerprint || other.address == board.address ||
           board.report_time - other.report_time > kReportLifetime;
  });
  if (boards_.size() >= kMaxBoardCount && board.nodes.empty()) {
    return MakeError(StatusCode::kResourceExhausted, "the limit of {} boards is reached",
                     kMaxBoardCount);
  }
  boards_.push_back(board);
  return {};
}

std::vector<ReportingBoard> BoardRoster::ListBoards(TimePoint now) const {
  std::vector<ReportingBoard> boards = boards_;
  std::erase_if(boards,
                [&](const auto& board) { return now - board.report_time > kReportLifetime; });
  std::ranges::sort(boards, {}, [](const ReportingBoard& board) {
    return std::tie(board.serial, board.key_fingerprint);
  });
  return boards;
}

bool HasBoardName(const ReportingBoard& board, std::string_view name) {
  return boost::iequals(board.serial, name) || boost::iequals(board.GetId(), name);
}

Result<ReportingBoard> FindBoard(const std::vector<ReportingBoard>& boards, std::string_view name) {
  std::vector<ReportingBoard> matches = boards;
  std::erase_if(matches, [&](const auto& board) { return !HasBoardName(board, name); });
  if (matches.size() == 1) {
    if (matches[0].error.empty()) return matches[0];
    return MakeError(StatusCode::kConflict,
                     "board {} at {} cannot become a node: {}; replace its card, or use another "
                     "board",
                     matches[0].serial, matches[0].address, matches[0].error);
  }
  if (matches.empty()) {
    std::string serials;
    for (const ReportingBoard& board : boards) serials += " " + board.serial;
    return MakeError(StatusCode::kNotFound,
                     "no pending board has the serial number or id {:.64}; pending boards:{}", name,
                     serials.empty() ? " none" : serials);
  }
  return MakeError(StatusCode::kConflict,
                   "{} pending boards claim to be {}, at {} and {}; disconnect the false one, or "
                   "name the id that the true one writes to its log",
                   matches.size(), name, matches[0].address, matches[1].address);
}

std::vector<ReportingBoard> SelectMemberBoards(
    const StationSpec& spec, const std::map<uint32_t, uint32_t>& coordinator_generations,
    std::vector<ReportingBoard> boards) {
  std::erase_if(boards, std::mem_fn(&ReportingBoard::is_coordinator_replaced));
  for (const auto& [id, generation] : coordinator_generations) {
    RemoveOtherGenerations(id, generation, boards);
  }
  const std::vector<NodeName> names = spec.ListNodes();
  for (ReportingBoard& board : boards) {
    std::erase_if(board.nodes,
                  [&](const auto& node) { return std::ranges::count(names, node.name) == 0; });
  }
  std::vector<ReportingBoard> members;
  for (const NodeName& name : names) {
    std::map<uint32_t, const ReportingBoard*> holders;  // By generation.
    for (const ReportingBoard& board : boards) {
      for (const ReportedNode& node : board.nodes) {
        if (node.name == name) holders[node.generation] = &board;
      }
    }
    if (!holders.empty() && holders.rbegin()->second->nodes[0].name == name) {
      members.push_back(*holders.rbegin()->second);
    }
  }
  return members;
}

Status CheckBoardCanJoinStore(const ReportingBoard& board, uint32_t id, size_t coordinator_count,
                              const std::vector<ReportingBoard>& boards) {
  const size_t voter_count = store::GetVoterCount(coordinator_count);
  if (id >= voter_count) return {};
  const auto is_other_voter = [&](const ReportedNode& node) {
    return node.name.role == net::NodeRole::kCoordinator && node.name.id < voter_count &&
           node.name.id != id;
  };
  std::vector<uint32_t> voter_versions;
  for (const ReportingBoard& other : boards) {
    if (!other.is_coordinator_replaced && std::ranges::any_of(other.nodes, is_other_voter))
      voter_versions.push_back(other.etcd_minor_version);
  }
  return store::CheckEtcdCanJoin(board.etcd_minor_version, voter_versions)
      .AddContext(fmt::format("board {} cannot become coordinator {}", board.serial, id));
}

bool HasSpecFiles(const std::filesystem::path& coordinator_directory, const SpecRecord& record,
                  const ReportingBoard& board, const ReportedNode& node) {
  if (node.name.role == net::NodeRole::kCoordinator) {
    return board.coordinator_config_digest == ComputeConfigDigest(record.content);
  }
  const auto files = MakeNodeFiles(coordinator_directory, record, node.name, node.certificates);
  return files.IsOk() && ComputeFilesDigest(*files) == node.files_digest;
}

}  // namespace codedlm::station
