#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "net/asio_event_loop.h"
#include "station/boards/enrollment_server.h"
#include "station/boards/setup_plan.h"

namespace codedlm::station {

// The enrollment server on the operator's computer. It gives boards the files that were last
// enrolled in the station's directory. It answers boards only while one of its methods runs, and
// each method gives up after `timeout`.
class StationInstaller {
 public:
  StationInstaller(StationDirectory station, Duration timeout)
      : station_(std::move(station)), timeout_(timeout) {}

  // Call this first. Without `board_addresses`, this computer must be in the coordinators' network.
  Status StartServer(std::vector<std::string> board_addresses);
  // Returns the boards that report within a few seconds.
  std::vector<ReportingBoard> DiscoverBoards();

  // `report_progress` gets a line for the operator.
  Result<SetupPlan> WaitForSetupPlan(const StationSpec& spec, const BoardSelection& selection,
                                     const std::function<void(std::string_view)>& report_progress);
  // Gives each board of `plan` the nodes of the board name at the same index, and waits until all
  // have installed them.
  Status InstallPlan(const SetupPlan& plan, const std::vector<NodeName>& board_names);

  // Returns the board with the latest generation of each node of `spec`, in the order of the nodes.
  // Nodes whose boards do not report are added to `missing_nodes`. The board of a replaced
  // coordinator counts as absent. `coordinator_generations` has the store's generations by id, as
  // far as they are known. The returned boards omit a coordinator that `spec` lacks.
  std::vector<ReportingBoard> FindMemberBoards(
      const StationSpec& spec, const std::map<uint32_t, uint32_t>& coordinator_generations,
      std::vector<NodeName>& missing_nodes);
  // Returns the files of `board` that differ from what the station's directory says.
  Result<std::vector<proto::NodeFiles>> ListChangedFiles(const ReportingBoard& board) const;
  // Waits until each of `boards` has installed its changed files, which restarts its nodes.
  Status UpdateBoards(const std::vector<ReportingBoard>& boards);
  // Returns the error of a board that has installed files, and reports that its nodes cannot run.
  Status CheckInstalledBoards();

  // Answers boards until `check` succeeds, and returns its last result.
  Status WaitUntil(const std::function<Status()>& check);
  void ServeBoards(Duration duration);

 private:
  struct AwaitedBoard {
    std::string serial;
    std::optional<NodeName> board_name;  // These two are for a board of a plan.
    uint32_t generation = 0;
    bool has_installed = false;
  };

  Result<proto::EnrollmentReply> MakeReply(const ReportingBoard& board);
  Result<std::vector<proto::NodeFiles>> MakePlannedFiles(const ReportingBoard& board,
                                                         const AwaitedBoard& planned) const;
  Status WaitForInstallations();

  StationDirectory station_;
  Duration timeout_;
  // The boards of the latest InstallPlan or UpdateBoards, by key fingerprint.
  std::map<std::string, AwaitedBoard> awaited_boards_;
  net::AsioEventLoop loop_;
  std::unique_ptr<EnrollmentServer> server_;
};

}  // namespace codedlm::station
