#include "admin/rollout_planner.h"

#include <gmock/gmock.h>

#include <functional>
#include <random>
#include <span>

#include "base/version.h"

namespace codedlm::admin {
namespace {

using station::SpecRecord;
using ::testing::HasSubstr;

constexpr size_t kModelCoordinatorCount = 3;
constexpr size_t kModelDeviceCount = 5;  // With k = 2 and f = 1, one can be spared.

// A station whose boards install, start and revert as ConfigTrial makes them. The configuration
// "broken" never starts, and "silent" starts but never serves.
class ModelStation {
 public:
  struct Board {
    bool IsServing() const { return is_on && !is_starting && toml != "silent"; }

    StatusNode node;
    std::string toml = "first";
    std::string confirmed_toml = "first";
    std::string installed_revision;
    std::string rejected_revision;
    bool is_on = true;
    bool is_starting = false;
  };

  ModelStation() {
    for (size_t id = 0; id < kModelCoordinatorCount; ++id) boards.push_back({{true, id}});
    for (size_t id = 0; id < kModelDeviceCount; ++id) boards.push_back({{false, id}});
  }

  void WriteSpec(const std::string& toml, bool is_all_at_once) {
    record = *station::MakeNextSpec(record, {toml, "", std::to_string(record.generation)});
    record.rollout.is_all_at_once |= is_all_at_once;
  }

  RolloutView MakeView(size_t coordinator_id) const {
    RolloutView view{.status = {{"coordinator_id", coordinator_id},
                                {"health", "ok"},
                                {"code", {{"n", kModelDeviceCount}, {"k", 2}, {"f", 1}}},
                                {"model", {{"digest", "00"}}},
                                {"requests", {{"running", running_count}}}},
                     .is_station_drained = is_drained};
    for (const Board& board : boards) {
      const RolloutBoard state = CompareBoard(board);
      const bool is_draining = record.rollout.draining_board == state.GetName();
      view.status[board.node.GetListName()].push_back(
          {{"state", board.IsServing() ? "ready" : "unavailable"},
           {"version", GetVersion()},
           {"is_drained", is_draining}});
      if (board.is_on && !unheard_boards.contains({coordinator_id, state.GetName()}))
        view.boards.push_back(state);
      if (!board.node.is_coordinator) continue;
      if (board.IsServing() && !state.is_outdated)
        view.updated_coordinator_ids.insert(board.node.id);
      if (board.node.id == coordinator_id) view.is_idle = is_draining;
    }
    return view;
  }

  bool HasStore() const { return CountServing(true) >= 2; }
  size_t CountServing(bool are_coordinators) const {
    return std::ranges::count_if(boards, [&](const Board& board) {
      return board.node.is_coordinator == are_coordinators && board.IsServing();
    });
  }

  // As the store's conditional write, which ignores a step that was planned for another record.
  void CommitStep(const SpecRecord& base, const SpecRecord& next) {
    if (base != record || !HasStore()) return;
    if (next.rollout.owns_station_drain != record.rollout.owns_station_drain) {
      is_drained = next.rollout.owns_station_drain;
    }
    record = next;
  }

  // Returns whether a serving board has restarted.
  bool RunBoard(Board& board) {
    if (!board.is_on) return false;
    if (board.is_starting && board.toml == "broken") {
      board.toml = board.confirmed_toml;
      board.rejected_revision = board.installed_revision;
      return false;
    }
    board.is_starting = false;
    if (board.IsServing() && HasStore()) board.confirmed_toml = board.toml;
    if (!HasStore() ||
        !MayInstallFiles(record.rollout, CompareBoard(board), MakeView(0).status, is_drained)) {
      return false;
    }
    const bool was_serving = board.IsServing();
    board.toml = record.content.station_toml;
    board.installed_revision = record.revision;
    board.is_starting = true;
    return was_serving;
  }

  // Runs all boards and coordinators in turn, and returns what the rollout then waits for.
  std::string RunRounds(int round_count = 40) {
    std::string awaited;
    for (int round = 0; round < round_count; ++round) {
      for (Board& board : boards) {
        RunBoard(board);
        if (!board.node.is_coordinator || !board.IsServing()) continue;
        const RolloutStep step = PlanRollout(record, MakeView(board.node.id));
        CommitStep(record, step.record);
        awaited = step.awaited;
      }
    }
    return awaited;
  }

  void ExpireTimeout() {
    RolloutView view = MakeView(1);
    view.stalled_time = std::chrono::seconds(record.timeout_seconds);
    CommitStep(record, PlanRollout(record, view).record);
  }

  size_t CountBoards(const std::string& toml) const {
    return std::ranges::count(boards, toml, &Board::toml);
  }

  SpecRecord record = *station::MakeNextSpec({}, {"first"});
  std::vector<Board> boards;
  std::set<std::pair<size_t, std::string>> unheard_boards;  // By coordinator id.
  bool is_drained = false;
  uint32_t running_count = 0;

 private:
  RolloutBoard CompareBoard(const Board& board) const {
    return {{board.node},
            board.toml != record.content.station_toml,
            board.is_starting,
            board.rejected_revision == record.revision ? "it exits" : ""};
  }
};

TEST(RolloutPlannerTest, OnlyAnIdleCoordinatorReleasesItself) {
  ModelStation station;
  station.WriteSpec("second", false);
  station.record = PlanRollout(station.record, station.MakeView(1)).record;
  EXPECT_EQ(station.record.rollout.draining_board, "coordinator-0");
  RolloutView view = station.MakeView(1);
  view.is_idle = true;
  EXPECT_EQ(PlanRollout(station.record, view).record, station.record);
  view = station.MakeView(0);
  EXPECT_THAT(PlanRollout(station.record, view).record.rollout.released_boards,
              ::testing::ElementsAre("coordinator-0"));
  view.is_idle = false;
  EXPECT_EQ(PlanRollout(station.record, view).record, station.record);

  // The other coordinators see the progress of the drain, and so do not time out.
  view.open_answer_count = 7;
  station.record = PlanRollout(station.record, view).record;
  const RolloutStep step = PlanRollout(station.record, station.MakeView(1));
  EXPECT_EQ(step.record, station.record);
  EXPECT_THAT(step.awaited, HasSubstr("7 clients wait"));
}

TEST(RolloutPlannerTest, BrieflySilentCoordinatorIsNotRestarted) {
  ModelStation station;
  station.WriteSpec("second", false);
  const auto plan_after_silence = [&](double seconds) {
    RolloutView view = station.MakeView(1);
    view.status["coordinators"][0].update(
        {{"state", "unavailable"}, {"last_contact_seconds", seconds}});
    return PlanRollout(station.record, view);
  };
  const RolloutStep step = plan_after_silence(1.2);
  EXPECT_EQ(step.record.rollout.draining_board, "coordinator-0");
  EXPECT_THAT(step.record.rollout.released_boards, ::testing::IsEmpty());
  EXPECT_NE(plan_after_silence(2.2).awaited, step.awaited) << "the wait must count as progress";
  EXPECT_THAT(plan_after_silence(20).record.rollout.released_boards,
              ::testing::ElementsAre("coordinator-0"));
}

TEST(RolloutPlannerTest, ReleasedCoordinatorGetsNoFilesWhileItIsBrieflySilent) {
  ModelStation station;
  station.WriteSpec("second", false);
  station.record.rollout.released_boards.insert("coordinator-0");
  RolloutView view = station.MakeView(1);
  view.status["coordinators"][2]["state"] = "unavailable";
  const auto may_install_files = [&] {
    return MayInstallFiles(station.record.rollout, view.boards[0], view.status, false);
  };
  ASSERT_FALSE(may_install_files()) << "the store needs coordinator 0";
  view.status["coordinators"][0].update({{"state", "unavailable"}, {"last_contact_seconds", 1.2}});
  EXPECT_FALSE(may_install_files());
  view.status["coordinators"][0]["last_contact_seconds"] = 20;
  EXPECT_TRUE(may_install_files());
}

TEST(RolloutPlannerTest, StationWithoutASpareDeviceKeepsItsDevicesAndRollsBackAtTheTimeout) {
  ModelStation station;
  station.boards.back().is_on = false;
  station.WriteSpec("second", false);
  EXPECT_THAT(station.RunRounds(), HasSubstr("needs --all-at-once"));
  EXPECT_EQ(station.CountBoards("second"), kModelCoordinatorCount);
  station.ExpireTimeout();
  EXPECT_EQ(station.RunRounds(), "");
  EXPECT_EQ(station.CountBoards("first"), station.boards.size());
  EXPECT_THAT(station.record.rollback_reason, HasSubstr("no progress for 300 s"));
}

TEST(RolloutPlannerTest, NodeThatNeverServesAgainStopsTheRollout) {
  ModelStation station;
  station.WriteSpec("silent", false);
  EXPECT_THAT(station.RunRounds(), HasSubstr("waiting for coordinator-0"));
  EXPECT_EQ(station.CountBoards("silent"), 1);
  station.ExpireTimeout();
  EXPECT_EQ(station.RunRounds(), "");
  EXPECT_EQ(station.CountBoards("first"), station.boards.size());
}

TEST(RolloutPlannerTest, AllAtOnceWaitsForRunningAnswersAndEndsOnlyItsOwnDrain) {
  for (const bool has_operator_drain : {false, true}) {
    ModelStation station;
    station.is_drained = has_operator_drain;
    station.running_count = 1;
    station.WriteSpec("second", true);
    EXPECT_THAT(station.RunRounds(), HasSubstr("1 requests run"));
    EXPECT_TRUE(station.is_drained);
    EXPECT_EQ(station.CountBoards("second"), 0);
    station.running_count = 0;
    EXPECT_EQ(station.RunRounds(), "");
    EXPECT_EQ(station.CountBoards("second"), station.boards.size());
    EXPECT_EQ(station.is_drained, has_operator_drain);
  }
}

TEST(RolloutPlannerTest, BoardThatRejectsAFinishedRolloutCausesNoRollback) {
  ModelStation station;
  station.WriteSpec("second", false);
  EXPECT_EQ(station.RunRounds(), "");
  station.boards.back().toml = "first";
  station.boards.back().rejected_revision = station.record.revision;
  EXPECT_EQ(station.RunRounds(), "");
  EXPECT_EQ(station.record.generation, 2);
}

// Runs the rollout of "second" with a view in which `change_board` has changed the first devices.
SpecRecord RunWithFaultyDevices(size_t device_count,
                                const std::function<void(RolloutBoard&)>& change_board) {
  ModelStation station;
  station.WriteSpec("second", false);
  for (int round = 0; round < 100 && station.record.generation == 2; ++round) {
    for (size_t id = 0; id < kModelCoordinatorCount; ++id) {
      for (ModelStation::Board& board : station.boards) station.RunBoard(board);
      for (ModelStation::Board& board : station.boards) station.RunBoard(board);
      RolloutView view = station.MakeView(id);
      for (RolloutBoard& board :
           std::span(view.boards).subspan(kModelCoordinatorCount, device_count)) {
        change_board(board);
      }
      if (PlanRollout(station.record, view).record == station.record && round % 10 == 9)
        view.stalled_time = std::chrono::seconds(station.record.timeout_seconds);
      const RolloutStep step = PlanRollout(station.record, view);
      station.CommitStep(station.record, step.record);
      if (!step.awaited.empty() || station.record.generation > 2) continue;
      EXPECT_GE(station.CountBoards("second"), station.boards.size() - device_count);
      return station.record;
    }
  }
  EXPECT_EQ(station.record.generation, 3);
  return station.record;
}

TEST(RolloutPlannerTest, OnlyMoreThanFDevicesCauseARollback) {
  for (const auto& change_board : std::vector<std::function<void(RolloutBoard&)>>{
           [](RolloutBoard& board) { board.rejection_reason = "it exits"; },
           [](RolloutBoard& board) { board.is_outdated = true; },
           [](RolloutBoard& board) { board.is_starting = true; }}) {
    const SpecRecord record = RunWithFaultyDevices(1, change_board);
    EXPECT_EQ(record.content.station_toml, "second");
    EXPECT_EQ(*station::ParseSpecRecord(FormatJson(station::FormatSpecRecord(record))), record);
    EXPECT_EQ(RunWithFaultyDevices(2, change_board).content.station_toml, "first");
  }
}

TEST(RolloutPlannerTest, WriteErrorOfACoordinatorCausesARollbackOnlyIfItHasTheStore) {
  ModelStation station;
  station.WriteSpec("second", false);
  RolloutView view = station.MakeView(0);
  view.boards[1].rejection_reason = "cannot write";
  view.boards[1].has_write_error = true;
  EXPECT_EQ(PlanRollout(station.record, view).record.content.station_toml, "first");
  view.status["coordinators"][1]["state"] = "recovering";
  EXPECT_EQ(PlanRollout(station.record, view).record.content.station_toml, "second");
}

TEST(RolloutPlannerTest, ReleasedBoardThatGetsNoFilesNamesTheObstacle) {
  ModelStation station;
  station.WriteSpec("second", false);
  station.record.rollout.released_boards = {"coordinator-0"};
  station.boards[2].is_on = false;
  station.ExpireTimeout();
  EXPECT_THAT(station.record.rollback_reason, HasSubstr("coordinator 2 is unavailable"));
}

TEST(RolloutPlannerTest, CoordinatorThatHasJustStartedEndsNoRollout) {
  ModelStation station;
  station.WriteSpec("second", false);
  station.record.rollout.released_boards = {"device-0"};
  RolloutView view = station.MakeView(0);
  view.boards.clear();
  view.are_all_boards_known = false;
  EXPECT_EQ(PlanRollout(station.record, view).record, station.record);
}

TEST(RolloutPlannerTest, ReleasedBoardIsSkippedOnceNoCoordinatorHearsIt) {
  ModelStation station;
  station.record.rollout = {.previous_toml = "earlier", .released_boards = {"device-4"}};
  station.boards.back().is_starting = true;
  for (const size_t id : {0, 1, 2}) {
    EXPECT_THAT(station.record.rollout.released_boards, ::testing::ElementsAre("device-4"));
    station.unheard_boards.emplace(id, "device-4");
    station.record = PlanRollout(station.record, station.MakeView(id)).record;
    EXPECT_EQ(*station::ParseSpecRecord(FormatJson(station::FormatSpecRecord(station.record))),
              station.record);
  }
  EXPECT_EQ(station.RunRounds(1), "");
  EXPECT_EQ(station.record.generation, 1);
}

TEST(RolloutPlannerTest, DeviceThatHadNoShardsAtItsReleaseIsNotAwaited) {
  ModelStation station;
  for (ModelStation::Board& board : std::span(station.boards).first(7)) board.toml = "second";
  station.WriteSpec("second", false);
  const auto plan_step = [&] {
    RolloutView view = station.MakeView(0);
    view.status["devices"][4]["state"] = "rebuilding";
    return PlanRollout(station.record, view);
  };
  station.record = plan_step().record;
  ASSERT_THAT(station.record.rollout.released_boards, ::testing::ElementsAre("device-4"));
  station.boards.back().toml = "second";
  EXPECT_EQ(plan_step().awaited, "");
}

TEST(RolloutPlannerTest, CoordinatorThatHearsNoDeviceBoardPreventsNoRollback) {
  for (const bool is_all_at_once : {false, true}) {
    for (size_t id = 0; id < kModelCoordinatorCount; ++id) {
      ModelStation station;
      for (size_t slot = 0; slot < kModelDeviceCount; ++slot)
        station.unheard_boards.emplace(id, fmt::format("device-{}", slot));
      for (ModelStation::Board& board : std::span(station.boards).first(3)) board.toml = "broken";
      station.WriteSpec("broken", is_all_at_once);
      EXPECT_EQ(station.RunRounds(), "");
      EXPECT_EQ(station.record.content.station_toml, "first");
      EXPECT_EQ(station.CountBoards("first"), station.boards.size());
    }
  }
}

TEST(RolloutPlannerTest, RolloutEndsAlthoughNoCoordinatorHearsAllBoards) {
  ModelStation station;
  station.unheard_boards = {
      {0, "coordinator-1"}, {0, "device-0"}, {1, "device-1"}, {2, "device-2"}};
  station.WriteSpec("second", false);
  EXPECT_EQ(station.RunRounds(), "");
  EXPECT_EQ(station.record.rollout, station::RolloutState());
  EXPECT_EQ(station.CountBoards("second"), station.boards.size());
}

TEST(RolloutPlannerTest, RolloutEndsOnlyAfterTheTrialsOfTheCoordinators) {
  ModelStation station;
  RolloutView view = station.MakeView(0);
  view.boards.back().is_on_trial = true;
  EXPECT_EQ(PlanRollout(station.record, view).awaited, "");
  view.boards[1].is_on_trial = true;
  EXPECT_EQ(PlanRollout(station.record, view).awaited, "waiting for the trials of coordinator-1");
}

TEST(RolloutPlannerTest, DrainReportsOnlyTheTokensThatItWaitsFor) {
  for (const bool is_all_at_once : {false, true}) {
    ModelStation station;
    station.is_drained = is_all_at_once;
    station.running_count = 2;
    station.WriteSpec("second", is_all_at_once);
    RolloutView view = station.MakeView(1);
    view.status["requests"]["running_tokens"] = 900;
    view.status["coordinators"][0]["awaited_tokens"] = 70;
    EXPECT_EQ(PlanRollout(station.record, view).drain_token_count, is_all_at_once ? 900 : 70);
  }
}

// Checks that a restart leaves a majority of the voters and k + 2f devices, or follows a drain.
void CheckRestart(const ModelStation& station, const ModelStation::Board& board) {
  if (station.record.rollout.is_all_at_once && station.is_drained) return;
  EXPECT_GE(station.CountServing(board.node.is_coordinator), board.node.is_coordinator ? 2 : 4);
}

// Commands, power losses, timeouts and late commits of the coordinators come in any order.
TEST(RolloutPlannerTest, EveryScheduleKeepsTheMarginAndConverges) {
  size_t restart_count = 0;
  size_t rollback_count = 0;
  for (uint32_t seed = 0; seed < 200; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937 random(seed);
    ModelStation station;
    const bool may_use_all_at_once = seed % 2 == 0;
    std::array<std::pair<SpecRecord, SpecRecord>, kModelCoordinatorCount> pending_steps;
    for (int count = 0; count < 600; ++count) {
      ModelStation::Board& board = station.boards[random() % station.boards.size()];
      const size_t id = random() % kModelCoordinatorCount;
      const uint32_t event = random() % 200;
      if (event < 2) {
        station.WriteSpec(random() % 2 ? "broken" : std::to_string(count),
                          may_use_all_at_once && random() % 2);
      } else if (event < 12) {
        board.is_on = event != 2;
      } else if (event == 12) {
        station.ExpireTimeout();
      } else if (event < 50) {
        pending_steps[id] = {station.record,
                             PlanRollout(station.record, station.MakeView(id)).record};
      } else if (event < 90) {
        station.CommitStep(pending_steps[id].first, pending_steps[id].second);
      } else if (station.RunBoard(board)) {
        ++restart_count;
        CheckRestart(station, board);
      }
      ASSERT_TRUE(may_use_all_at_once || station.record.rollout.released_boards.size() <= 1);
    }
    const std::string key_digest = station.record.content.api_key_digest;
    for (ModelStation::Board& board : station.boards) board.is_on = true;
    EXPECT_EQ(station.RunRounds(), "");
    EXPECT_EQ(station.record.rollout, station::RolloutState());
    EXPECT_EQ(station.CountBoards(station.record.content.station_toml), station.boards.size());
    EXPECT_EQ(station.CountBoards("broken"), 0);
    EXPECT_EQ(station.record.content.api_key_digest, key_digest);
    EXPECT_FALSE(station.is_drained);
    rollback_count += station.record.rollback_reason.empty() ? 0 : 1;
  }
  EXPECT_GT(restart_count, 1000);
  EXPECT_GT(rollback_count, 50);
}

}  // namespace
}  // namespace codedlm::admin
