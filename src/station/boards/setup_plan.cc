#include "station/boards/setup_plan.h"

#include "base/file.h"
#include "station/boards/enrollment_protocol.h"
#include "station/config_parser.h"

namespace codedlm::station {
namespace {

// Moves the board `name` from `boards` to `plan`.
Status PlanBoard(const std::string& name, std::vector<ReportingBoard>& boards, SetupPlan& plan) {
  CODEDLM_ASSIGN_OR_RETURN(const ReportingBoard board, FindBoard(boards, name));
  plan.push_back({board.serial, board.address, board.key_fingerprint});
  std::erase_if(boards, [&](const ReportingBoard& other) { return HasBoardName(other, name); });
  return {};
}

Status CheckSelection(const StationSpec& spec, const BoardSelection& selection) {
  const auto check_count = [](std::string_view option, size_t count, size_t expected_count) {
    if (count == 0 || count == expected_count) return Status();
    return MakeError(StatusCode::kInvalidArgument, "{} names {} boards, but the station has {}",
                     option, count, expected_count);
  };
  CODEDLM_RETURN_IF_ERROR(check_count("--coordinator-boards", selection.coordinator_boards.size(),
                                      spec.coordinators.size()));
  CODEDLM_RETURN_IF_ERROR(check_count("--device-boards", selection.device_boards.size(),
                                      spec.ListBoards().size() - spec.coordinators.size()));
  std::set<std::string> names;
  for (const auto& list :
       {selection.coordinator_boards, selection.device_boards, selection.spare_boards}) {
    for (const std::string& name : list) {
      if (!names.insert(name).second) {
        return MakeError(StatusCode::kInvalidArgument, "board {} is named twice", name);
      }
    }
  }
  return {};
}

Result<std::string> FindSerialAtAddress(const std::vector<ReportingBoard>& boards,
                                        const std::string& address) {
  const auto board = std::ranges::find(boards, address, &ReportingBoard::address);
  if (board != boards.end()) return board->serial;
  return MakeError(StatusCode::kInvalidArgument,
                   "no pending board has the coordinator's address {}; name the physically secured "
                   "boards with --coordinator-boards",
                   address);
}

Status CheckAddressConflicts(const StationSpec& spec, const SetupPlan& plan) {
  for (size_t id = 0; id < spec.coordinators.size(); ++id) {
    const auto holder = std::ranges::find(plan, spec.coordinators[id].host, &PlannedBoard::address);
    if (holder == plan.end() || &*holder == &plan[id]) continue;
    return MakeError(StatusCode::kConflict, "board {} has the address {} of coordinator {}",
                     holder->serial, holder->address, id);
  }
  return {};
}

bool HasPlannedName(const PlannedBoard& board, const std::string& name) {
  return HasBoardName({.serial = board.serial, .key_fingerprint = board.key_fingerprint}, name);
}

// Returns the name that `selection` gives for an index of the plan, or an empty string.
std::string GetSelectedName(const StationSpec& spec, const BoardSelection& selection,
                            size_t index) {
  const bool is_coordinator = index < spec.coordinators.size();
  const auto& names = is_coordinator ? selection.coordinator_boards : selection.device_boards;
  if (!is_coordinator) index -= spec.coordinators.size();
  return index < names.size() ? names[index] : "";
}

}  // namespace

bool MatchesSelection(const StationSpec& spec, const SetupPlan& plan,
                      const BoardSelection& selection) {
  for (size_t index = 0; index < plan.size(); ++index) {
    const std::string name = GetSelectedName(spec, selection, index);
    const auto has_name = std::bind_front(HasPlannedName, plan[index]);
    if ((!name.empty() && !has_name(name)) || std::ranges::any_of(selection.spare_boards, has_name))
      return false;
  }
  return CheckSelection(spec, selection).IsOk();
}

Result<SetupPlan> ReviseSetupPlan(const StationSpec& spec, const BoardSelection& selection,
                                  SetupPlan plan, std::vector<ReportingBoard> boards) {
  CODEDLM_RETURN_IF_ERROR(CheckSelection(spec, selection));
  const std::vector<ReportingBoard> reporting_boards = boards;
  std::erase_if(boards, [](const ReportingBoard& board) { return !board.nodes.empty(); });
  const auto find_report = [&](const PlannedBoard& planned) {
    return std::ranges::find(reporting_boards, planned.key_fingerprint,
                             &ReportingBoard::key_fingerprint);
  };
  if (std::ranges::all_of(plan, [&](const PlannedBoard& planned) {
        const auto report = find_report(planned);
        return report != reporting_boards.end() && report->nodes.empty() && planned.generation == 0;
      })) {
    return MakeSetupPlan(spec, selection, std::move(boards));
  }
  for (size_t index = 0; index < plan.size(); ++index) {
    const std::string name = GetSelectedName(spec, selection, index);
    if (name.empty() || HasPlannedName(plan[index], name)) continue;
    const auto report = find_report(plan[index]);
    const bool is_absent = report == reporting_boards.end();
    if (!is_absent && !report->nodes.empty()) {
      return MakeError(
          StatusCode::kConflict,
          "an earlier run has already made board {} {}, so {} cannot take its place; {}",
          report->serial, FormatNodeName(report->nodes[0].name), name,
          index < spec.coordinators.size()
              ? "it knows the station's secrets, so if it is not kept secure, treat "
                "it as a stolen coordinator"
              : "finish with the former names, and run `codedlm board approve`");
    }
    CODEDLM_ASSIGN_OR_RETURN(const ReportingBoard board, FindBoard(boards, name));
    plan[index] = {board.serial, board.address, board.key_fingerprint,
                   plan[index].generation + (is_absent ? 1 : 0)};
  }
  const bool has_duplicate = std::ranges::any_of(plan, [&](const PlannedBoard& board) {
    return std::ranges::count(plan, board.key_fingerprint, &PlannedBoard::key_fingerprint) > 1;
  });
  if (has_duplicate || !MatchesSelection(spec, plan, selection)) {
    return MakeError(StatusCode::kConflict,
                     "an earlier run has planned a named board for another node; name all boards "
                     "with --coordinator-boards and --device-boards");
  }
  CODEDLM_RETURN_IF_ERROR(CheckAddressConflicts(spec, plan));
  return plan;
}

void ReplaceReimagedBoards(const StationSpec& spec, const BoardSelection& selection,
                           const std::vector<ReportingBoard>& boards, SetupPlan& plan) {
  for (size_t index = 0; index < plan.size(); ++index) {
    const Result<ReportingBoard> board = FindBoard(boards, plan[index].serial);
    if (!board.IsOk() || !board->nodes.empty() ||
        std::ranges::count(plan, board->key_fingerprint, &PlannedBoard::key_fingerprint) > 0) {
      continue;
    }
    const std::string name = GetSelectedName(spec, selection, index);
    const bool is_selected =
        name.empty() ? index >= spec.coordinators.size() || board->address == plan[index].address
                     : HasBoardName(*board, name);
    if (!is_selected) continue;
    plan[index] = {board->serial, board->address, board->key_fingerprint,
                   plan[index].generation + 1};
  }
}

Result<SetupPlan> MakeSetupPlan(const StationSpec& spec, const BoardSelection& selection,
                                std::vector<ReportingBoard> pending_boards) {
  CODEDLM_RETURN_IF_ERROR(CheckSelection(spec, selection));
  for (const std::string& name : selection.spare_boards) {
    std::erase_if(pending_boards, [&](const auto& board) { return HasBoardName(board, name); });
  }
  const size_t board_count = spec.ListBoards().size();
  if (pending_boards.size() < board_count) {
    return MakeError(StatusCode::kUnavailable, "only {} of the station's {} boards are pending",
                     pending_boards.size(), board_count);
  }
  if (pending_boards.size() > board_count && selection.device_boards.empty()) {
    return MakeError(StatusCode::kConflict,
                     "{} boards are pending, but the station has {}; name the others with "
                     "--spare-boards",
                     pending_boards.size(), board_count);
  }
  SetupPlan plan;
  for (size_t id = 0; id < spec.coordinators.size(); ++id) {
    CODEDLM_ASSIGN_OR_RETURN(const std::string name,
                             selection.coordinator_boards.empty()
                                 ? FindSerialAtAddress(pending_boards, spec.coordinators[id].host)
                                 : selection.coordinator_boards[id]);
    CODEDLM_RETURN_IF_ERROR(PlanBoard(name, pending_boards, plan));
  }
  std::vector<std::string> device_boards = selection.device_boards;
  if (device_boards.empty()) {
    for (const ReportingBoard& board : pending_boards) device_boards.push_back(board.serial);
  }
  for (const std::string& name : device_boards) {
    CODEDLM_RETURN_IF_ERROR(PlanBoard(name, pending_boards, plan));
  }
  CODEDLM_RETURN_IF_ERROR(CheckAddressConflicts(spec, plan));
  return plan;
}

Status WriteSetupPlan(const SetupPlan& plan, const std::filesystem::path& path) {
  toml::array boards;
  for (const PlannedBoard& board : plan) {
    boards.push_back(toml::table{{"serial", board.serial},
                                 {"address", board.address},
                                 {"key_fingerprint", board.key_fingerprint}});
    if (board.generation > 0) boards.back().as_table()->insert("generation", board.generation);
  }
  const toml::table table{{"version", kConfigVersion}, {"boards", std::move(boards)}};
  return WriteFileAtomically(path, {ViewBytes(FormatToml(table))});
}

Result<SetupPlan> ReadSetupPlan(const StationSpec& spec, const std::filesystem::path& path) {
  CODEDLM_ASSIGN_OR_RETURN(const toml::table table, ReadTomlFile(path));
  TomlReader reader(table, path);
  SetupPlan plan;
  ReadVersion(reader);
  reader.ReadTableArray("boards", BoardRoster::kMaxBoardCount, [&](TomlReader& element) {
    PlannedBoard& board = plan.emplace_back();
    element.ReadString("serial", board.serial, Presence::kRequired);
    element.ReadString("address", board.address, Presence::kRequired);
    element.ReadString("key_fingerprint", board.key_fingerprint, Presence::kRequired);
    element.ReadInteger("generation", board.generation, 0, UINT32_MAX);
    if (!IsValidSerial(board.serial)) {
      element.RejectValue("serial", fmt::format("expected {}", kSerialRule));
    }
  });
  if (plan.size() != spec.ListBoards().size()) {
    reader.RejectValue("boards",
                       fmt::format("the station has {} boards", spec.ListBoards().size()));
  }
  CODEDLM_RETURN_IF_ERROR(reader.FinishReading());
  return plan;
}

}  // namespace codedlm::station
