#pragma once

#include <functional>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "net/asio_event_loop.h"
#include "station/boards/enrollment_server.h"
#include "station/boards/setup_plan.h"

namespace codedlm::station {

// The enrollment server on the operator's computer. It answers boards only while one of its methods
// runs, and each method gives up after `timeout`.
class StationInstaller {
 public:
  StationInstaller(StationDirectory station, Duration timeout)
      : station_(std::move(station)), timeout_(timeout) {}

  // Call this first. It brings the station's directory up to date with station.toml.
  Status StartServer(std::vector<std::string> board_addresses);
  const StationSpec& GetSpec() const { return spec_; }

  Result<SetupPlan> WaitForSetupPlan(
      const BoardSelection& selection,
      const std::function<void(const ReportingBoard&)>& on_board_found);
  // Gives each board of `plan` generation 0 of its nodes, and waits until all have installed them.
  Status InstallPlan(const SetupPlan& plan);

  // Returns the board with the latest generation of each node, in the order of the nodes. Nodes
  // whose boards have not reported within a few seconds are added to `missing_nodes`.
  std::vector<ReportingBoard> FindMemberBoards(std::vector<NodeName>& missing_nodes);
  // Returns the files of `board` that differ from what the station's directory says.
  Result<std::vector<proto::NodeFiles>> ListChangedFiles(const ReportingBoard& board) const;
  // Waits until each of `boards` has installed its changed files, which restarts its nodes.
  Status UpdateBoards(const std::vector<ReportingBoard>& boards);

  // Answers boards until `check` succeeds, and returns its last result.
  Status WaitUntil(const std::function<Status()>& check);
  void ServeBoards(Duration duration);

 private:
  std::filesystem::path GetTemplateDirectory() const;
  Result<proto::EnrollmentReply> MakeReply(const ReportingBoard& board);
  Result<std::vector<proto::NodeFiles>> MakePlannedFiles(const ReportingBoard& board) const;
  Status WaitForInstallations();

  StationDirectory station_;
  Duration timeout_;
  StationSpec spec_;
  SetupPlan plan_;
  // The serial numbers, by key fingerprint, of the boards that may get files and still lack them.
  std::map<std::string, std::string> awaited_boards_;
  net::AsioEventLoop loop_;
  std::unique_ptr<EnrollmentServer> server_;
};

}  // namespace codedlm::station
