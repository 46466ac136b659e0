#include "admin/rollout_planner.h"

#include <fmt/ranges.h>

#include "admin/progress_wait.h"
#include "store/key_value_store.h"

namespace codedlm::admin {
namespace {

// An overloaded coordinator can miss its heartbeats, and then continue its streams.
constexpr int kMaxStallSeconds = 10;

std::string FormatRolloutName(StatusNode node) {
  return fmt::format("{}-{}", node.is_coordinator ? "coordinator" : "device", node.id);
}

// The status of a coordinator with an earlier configuration lacks the nodes that the spec adds.
bool IsListed(const Json& status, StatusNode node) {
  return node.id < status.at(node.GetListName()).size();
}

bool HasStoreAccess(const Json& status, StatusNode node) {
  return node.is_coordinator && IsListed(status, node) && node.IsInContact(status) &&
         node.GetState(status) != "recovering";
}

// Returns nullopt unless the board's coordinator is silent, but may still have its clients.
std::optional<int> FindBriefSilenceSeconds(const Json& status, const RolloutBoard& board) {
  const StatusNode node = board.nodes[0];
  if (!node.is_coordinator || board.has_error || !IsListed(status, node) ||
      node.IsInContact(status))
    return std::nullopt;
  const Json& seconds = GetMember(node.GetEntry(status), "last_contact_seconds");
  if (!seconds.is_number() || seconds >= kMaxStallSeconds) return std::nullopt;
  return seconds.get<int>();
}

std::string FindBoardObstacle(const Json& status, const RolloutBoard& board) {
  StatusNodes nodes = board.nodes;
  std::erase_if(nodes, [&](StatusNode node) { return !IsListed(status, node); });
  return FindRestartObstacle(status, nodes);
}

bool IsRejectingDevice(const RolloutBoard& board) {
  return !board.nodes[0].is_coordinator && !board.rejection_reason.empty();
}

class RolloutPlanner {
 public:
  RolloutPlanner(const station::SpecRecord& record, const RolloutView& view)
      : view_(view), status_(view.status), record_(record), rollout_(record_.rollout) {
    // The rejection of such a board says as little about the spec as a write error.
    for (RolloutBoard& board : view_.boards) {
      board.has_write_error |=
          !board.rejection_reason.empty() && rollout_.failing_boards.contains(board.GetName());
    }
    // Once no rollback is possible, a stalled board gets further turns.
    if (!rollout_.previous_toml.empty()) MarkStalledBoards(record, view_.boards);
  }

  RolloutStep PlanStep() {
    if (const RolloutBoard* board = FindRejection(); board != nullptr)
      return PlanRejectionRollback(*board);
    rollout_.settled_coordinator_ids.erase(GetOwnId());
    std::string awaited = AdvanceRollout();
    if (const RolloutBoard* board = FindUnrefutedRejection(); board != nullptr && awaited.empty())
      return PlanRejectionRollback(*board);
    if (awaited.empty()) awaited = DescribeUnheardBoards();
    if (awaited.empty()) rollout_ = {.owns_station_drain = rollout_.owns_station_drain};
    if (!awaited.empty() && view_.stalled_time >= std::chrono::seconds(record_.timeout_seconds)) {
      if (!rollout_.previous_toml.empty()) {
        if (TrySkipAwaitedDevices()) return {record_, awaited};
        return PlanRollback(
            fmt::format("no progress for {} s: {}", record_.timeout_seconds, awaited));
      }
      // The margin still protects the station while the remaining boards get their turns.
      rollout_ = {.owns_station_drain = rollout_.owns_station_drain};
    }
    // Without a serving coordinator, the end of the drain would refuse the waiting requests.
    if (!rollout_.is_all_at_once && HasServingCoordinator()) rollout_.owns_station_drain = false;
    if (!view_.is_station_drained && !starts_drain_) rollout_.owns_station_drain = false;
    return {record_, awaited, drain_token_count_};
  }

 private:
  uint32_t GetOwnId() const { return status_.at("coordinator_id"); }
  uint64_t CountRunningTokens() const {
    return status_.at("requests").value("running_tokens", uint64_t{0});
  }
  size_t GetMaxFaultyCount() const { return status_.at("code").at("f"); }

  const RolloutBoard* FindRejection() const {
    if (rollout_.previous_toml.empty()) return nullptr;
    // A coordinator that cannot write its files must not serve beside those that have the new ones.
    const auto board = std::ranges::find_if(view_.boards, [this](const RolloutBoard& candidate) {
      return candidate.has_write_error && HasStoreAccess(status_, candidate.nodes[0]);
    });
    return board != view_.boards.end() ? &*board
                                       : FindRollbackCause(view_.boards, GetMaxFaultyCount());
  }

  // A device's rejection stands unless an honest device is among those that have the files.
  const RolloutBoard* FindUnrefutedRejection() const {
    const auto board = std::ranges::find_if(view_.boards, IsRejectingDevice);
    const size_t updated_count = std::ranges::count_if(view_.boards, [](const RolloutBoard& other) {
      return !other.nodes.back().is_coordinator && !other.is_outdated &&
             other.rejection_reason.empty();
    });
    const bool is_refuted = board == view_.boards.end() || updated_count > GetMaxFaultyCount();
    return is_refuted || rollout_.previous_toml.empty() ? nullptr : &*board;
  }

  RolloutStep PlanRejectionRollback(const RolloutBoard& board) {
    return PlanRollback(
        fmt::format("the board of {} reports: {}", board.GetName(), board.rejection_reason));
  }

  // Up to f devices can fail or stall on purpose, which says nothing about the spec.
  bool TrySkipAwaitedDevices() {
    std::set<std::string> names = record_.stalled_boards;
    for (const RolloutBoard& board : view_.boards) {
      if (IsRejectingDevice(board)) names.insert(board.GetName());
    }
    names.insert(awaited_boards_.begin(), awaited_boards_.end());
    const auto is_device = [](const std::string& name) { return name.starts_with("device"); };
    if (awaited_boards_.empty() || names.size() > GetMaxFaultyCount() ||
        !std::ranges::all_of(names, is_device)) {
      return false;
    }
    record_.stalled_boards.merge(awaited_boards_);
    return true;
  }

  RolloutStep PlanRollback(std::string reason) {
    rollout_.draining_board.clear();
    return {station::MakeRollbackSpec(record_, std::move(reason)), "starting a rollback"};
  }

  bool IsServing(StatusNode node) const {
    return IsListed(status_, node) && node.IsServing(status_);
  }

  bool IsVoter(StatusNode coordinator) const {
    return coordinator.id < store::GetVoterCount(status_.at("coordinators").size());
  }

  bool HasServingCoordinator() const {
    return std::ranges::any_of(ListStatusNodes(status_), [this](StatusNode node) {
      return node.is_coordinator && IsServing(node);
    });
  }

  // A node that served at its release must serve again, and a voter must have the store. Any other
  // coordinator stays suspended until the voters' configurations have it.
  bool HasRecovered(StatusNode node) const {
    if (!IsListed(status_, node)) return true;
    const bool must_serve = rollout_.serving_nodes.contains(FormatRolloutName(node));
    if (node.is_coordinator && (must_serve || IsVoter(node)) &&
        !(view_.updated_coordinator_ids.contains(node.id) && HasStoreAccess(status_, node))) {
      return false;
    }
    const std::string state = node.GetState(status_);
    return !must_serve || state == "ready" || state == "impaired" || state == "excluded" ||
           state == "probation";
  }

  const RolloutBoard* FindBoard(const std::string& node_name) const {
    const auto board = std::ranges::find_if(view_.boards, [&](const RolloutBoard& candidate) {
      return candidate.IsReleased({.released_boards = {node_name}});
    });
    return board == view_.boards.end() ? nullptr : &*board;
  }

  // Records that this coordinator waits only for boards that it does not hear. Another one may hear
  // them, so this returns true only once all coordinators with the store have recorded the same.
  bool TrySkipUnheardBoards() {
    if (!view_.are_all_boards_known) return false;
    rollout_.settled_coordinator_ids.insert(GetOwnId());
    const bool is_unanimous =
        std::ranges::all_of(ListStatusNodes(status_), [this](StatusNode node) {
          return !HasStoreAccess(status_, node) ||
                 rollout_.settled_coordinator_ids.contains(node.id);
        });
    if (is_unanimous) rollout_.settled_coordinator_ids.clear();
    return is_unanimous;
  }

  // Returns what the end of the rollout waits for, after all boards in the view have settled.
  std::string DescribeUnheardBoards() {
    if (rollout_.previous_toml.empty() && !rollout_.is_all_at_once) return {};
    StatusNodes nodes = ListStatusNodes(status_);
    std::erase_if(
        nodes, [this](StatusNode node) { return FindBoard(FormatRolloutName(node)) != nullptr; });
    if (nodes.empty() || TrySkipUnheardBoards()) return {};
    if (view_.is_station_drained) drain_token_count_ = CountRunningTokens();
    return fmt::format("waiting for the coordinators that may hear the boards of {}",
                       JoinNodeNames(nodes));
  }

  bool IsPending(const std::string& name) const {
    if (record_.stalled_boards.contains(name) && !rollout_.previous_toml.empty()) return false;
    const RolloutBoard* board = FindBoard(name);
    if (board == nullptr) return true;
    // A board that was broken before its release is not awaited once it has its files.
    if (board->has_error && !rollout_.serving_nodes.contains(name)) {
      return board->is_starting || (board->is_outdated && board->rejection_reason.empty());
    }
    return board->rejection_reason.empty() &&
           (board->is_outdated || board->is_starting ||
            !std::ranges::all_of(board->nodes,
                                 std::bind_front(&RolloutPlanner::HasRecovered, this)));
  }

  std::string DescribePendingBoards() {
    awaited_boards_ = rollout_.released_boards;
    std::erase_if(awaited_boards_, [this](const std::string& name) { return !IsPending(name); });
    const auto is_unheard = [this](const std::string& name) { return FindBoard(name) == nullptr; };
    if (!awaited_boards_.empty() && std::ranges::all_of(awaited_boards_, is_unheard) &&
        TrySkipUnheardBoards()) {
      awaited_boards_.clear();
    }
    if (awaited_boards_.empty()) return {};
    for (const std::string& name : awaited_boards_) {
      const RolloutBoard* board = FindBoard(name);
      if (board == nullptr || !board->is_outdated ||
          MayInstallFiles(rollout_, *board, status_, view_.is_station_drained))
        continue;
      if (std::string obstacle = FindBoardObstacle(status_, *board); !obstacle.empty())
        return obstacle;
    }
    uint64_t shard_count = 0;
    for (const Json& device : status_.at("devices"))
      shard_count += device.value("loaded_shards", 0);
    return fmt::format("waiting for {}; the devices have {} shards",
                       fmt::join(awaited_boards_, ", "), shard_count);
  }

  // A board that does not serve costs no margin, and its repair can add some.
  std::vector<RolloutBoard> ListOutdatedBoards() const {
    std::vector<RolloutBoard> boards = view_.boards;
    std::erase_if(boards, [](const RolloutBoard& board) {
      return !board.is_outdated || !board.rejection_reason.empty();
    });
    std::ranges::stable_sort(boards, {}, [this](const RolloutBoard& board) {
      return std::tuple(board.GetName() != rollout_.draining_board, !board.nodes[0].is_coordinator,
                        IsServing(board.nodes[0]));
    });
    return boards;
  }

  void ReleaseBoard(const RolloutBoard& board) {
    if (!rollout_.released_boards.insert(board.GetName()).second) return;
    rollout_.settled_coordinator_ids.clear();
    if (board.has_error && board.nodes[0].is_coordinator &&
        !HasStoreAccess(status_, board.nodes[0]))
      rollout_.failing_boards.insert(board.GetName());
    for (const StatusNode node : board.nodes) {
      // A device that is loading its shards may never finish.
      if (IsServing(node) && node.GetState(status_) != "rebuilding")
        rollout_.serving_nodes.insert(FormatRolloutName(node));
    }
  }

  // A coordinator's board that is not confirmed reverts after a long outage of the store.
  bool AwaitsConfirmation(const RolloutBoard& board) const {
    const StatusNode node = board.nodes[0];
    return board.is_on_trial && node.is_coordinator && IsListed(status_, node) &&
           (IsVoter(node) || node.IsInContact(status_));
  }

  std::string DescribeTrials() {
    for (const RolloutBoard& board : view_.boards) {
      if ((board.is_starting && !IsRejectingDevice(board)) || AwaitsConfirmation(board))
        awaited_boards_.insert(board.GetName());
    }
    if (!awaited_boards_.empty())
      return fmt::format("waiting for the trials of {}", fmt::join(awaited_boards_, ", "));
    return view_.are_all_boards_known ? "" : "waiting for the boards' reports";
  }

  std::string DescribeCoordinatorDrain(StatusNode node) {
    const Json& entry = node.GetEntry(status_);
    drain_token_count_ = entry.value("awaited_tokens", uint64_t{0});
    return fmt::format("draining {}: it owns {} requests, and {} clients wait on it{}",
                       node.GetName(), entry.value("owned_requests", 0),
                       rollout_.draining_answer_count, FormatTokenProgress(*drain_token_count_));
  }

  // This function and the next two return what the rollout waits for.
  std::string AdvanceRollout() {
    for (const StatusNode node : ListStatusNodes(status_)) {
      const std::string name = FormatRolloutName(node);
      if (name == rollout_.draining_board && FindBoard(name) == nullptr && !TrySkipUnheardBoards())
        return DescribeCoordinatorDrain(node);
    }
    const std::vector<RolloutBoard> boards = ListOutdatedBoards();
    rollout_.draining_board.clear();
    if (rollout_.is_all_at_once && !boards.empty()) return ReleaseAllBoards(boards);
    if (std::string pending = DescribePendingBoards(); !pending.empty()) return pending;
    if (!rollout_.released_boards.empty()) rollout_.settled_coordinator_ids.clear();
    rollout_.released_boards.clear();
    rollout_.serving_nodes.clear();
    if (!boards.empty()) return ReleaseNextBoard(boards);
    return DescribeTrials();
  }

  // Requests that wait in a drained station are not refused, however long the restart takes.
  std::string ReleaseAllBoards(const std::vector<RolloutBoard>& boards) {
    if (!view_.is_station_drained || !std::ranges::all_of(boards, [this](const auto& board) {
          return board.IsReleased(rollout_);
        })) {
      if (!view_.is_station_drained) {
        starts_drain_ = !rollout_.owns_station_drain;  // Otherwise the operator has resumed it.
        rollout_.owns_station_drain = true;
        return "draining the station";
      }
      const Json& running_count = status_.at("requests").at("running");
      if (running_count != 0 && status_.at("health") != "paused") {
        drain_token_count_ = CountRunningTokens();
        return fmt::format("draining the station: {} requests run{}", running_count.dump(),
                           FormatTokenProgress(*drain_token_count_));
      }
    }
    for (const RolloutBoard& board : boards) ReleaseBoard(board);
    return DescribePendingBoards();
  }

  std::string ReleaseNextBoard(const std::vector<RolloutBoard>& boards) {
    const auto board = std::ranges::find_if(boards, [this](const RolloutBoard& candidate) {
      return FindBoardObstacle(status_, candidate).empty();
    });
    if (board == boards.end()) {
      return FindBoardObstacle(status_, boards[0]) +
             "; a station without a node to spare needs --all-at-once";
    }
    // Only the coordinator itself knows when no client waits on it.
    const StatusNode node = board->nodes[0];
    const bool is_own_board = GetOwnId() == node.id;
    if (HasStoreAccess(status_, node) && !(is_own_board && view_.is_idle)) {
      rollout_.draining_board = board->GetName();
      if (is_own_board) rollout_.draining_answer_count = view_.open_answer_count;
      return DescribeCoordinatorDrain(node);
    }
    if (const std::optional<int> seconds = FindBriefSilenceSeconds(status_, *board)) {
      rollout_.draining_board = board->GetName();
      return fmt::format("draining {}: it has been silent for {} s", node.GetName(), *seconds);
    }
    ReleaseBoard(*board);
    return DescribePendingBoards();
  }

  RolloutView view_;
  const Json& status_;
  station::SpecRecord record_;
  station::RolloutState& rollout_;        // That of `record_`.
  std::set<std::string> awaited_boards_;  // Empty if the step waits for something else.
  std::optional<uint64_t> drain_token_count_;
  bool starts_drain_ = false;
};

}  // namespace

std::string RolloutBoard::GetName() const { return FormatRolloutName(nodes[0]); }

bool RolloutBoard::IsReleased(const station::RolloutState& rollout) const {
  return std::ranges::any_of(nodes, [&](StatusNode node) {
    return rollout.released_boards.contains(FormatRolloutName(node));
  });
}

void MarkStalledBoards(const station::SpecRecord& record, std::vector<RolloutBoard>& boards) {
  for (RolloutBoard& board : boards) {
    if (board.rejection_reason.empty() && record.stalled_boards.contains(board.GetName()))
      board.rejection_reason = fmt::format("no progress for {} s", record.timeout_seconds);
  }
}

const RolloutBoard* FindRollbackCause(const std::vector<RolloutBoard>& boards,
                                      size_t max_faulty_count) {
  size_t device_count = 0;
  for (const RolloutBoard& board : boards) {
    if (board.rejection_reason.empty()) continue;
    if (IsRejectingDevice(board) ? ++device_count > max_faulty_count : !board.has_write_error) {
      return &board;
    }
  }
  return nullptr;
}

RolloutStep PlanRollout(const station::SpecRecord& record, const RolloutView& view) {
  return RolloutPlanner(record, view).PlanStep();
}

bool MayInstallFiles(const station::RolloutState& rollout, const RolloutBoard& board,
                     const Json& status, bool is_station_drained) {
  return board.is_outdated && board.rejection_reason.empty() && board.IsReleased(rollout) &&
         ((rollout.is_all_at_once && is_station_drained) ||
          (!FindBriefSilenceSeconds(status, board) && FindBoardObstacle(status, board).empty()));
}

}  // namespace codedlm::admin
