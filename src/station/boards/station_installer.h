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

// The enrollment server on the operator's computer, for set-up and recovery. It gives boards the
// files of the record in the station's directory. It answers boards only while one of its methods
// runs, and each method gives up after `timeout`.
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

  // Returns SelectMemberBoards of the latest reports.
  std::vector<ReportingBoard> ListMemberBoards(const StationSpec& spec) const;
  // From now on, the boards that the rollout of `record` has released get its files.
  void ServeRollout(SpecRecord record) { rollout_record_ = std::move(record); }
  // Returns the error of a board that has installed files, but cannot run its nodes.
  Status CheckInstalledBoards();

  // Answers boards until `check` succeeds, and returns its last result.
  Status WaitUntil(const std::function<Status()>& check);
  void ServeBoards(Duration duration);

 private:
  struct AwaitedBoard {
    std::string serial;
    NodeName board_name;
    uint32_t generation = 0;
    bool has_installed = false;
  };

  Result<proto::EnrollmentReply> MakeReply(const ReportingBoard& board);
  Result<std::vector<proto::NodeFiles>> MakePlannedFiles(const ReportingBoard& board,
                                                         const AwaitedBoard& planned) const;
  Result<std::vector<proto::NodeFiles>> MakeChangedFiles(const SpecRecord& record,
                                                         const ReportingBoard& board) const;
  Result<std::vector<proto::NodeFiles>> MakeReleasedFiles(const ReportingBoard& board) const;

  StationDirectory station_;
  Duration timeout_;
  // The boards of the latest InstallPlan, by key fingerprint.
  std::map<std::string, AwaitedBoard> awaited_boards_;
  std::optional<SpecRecord> rollout_record_;
  net::AsioEventLoop loop_;
  std::unique_ptr<EnrollmentServer> server_;
};

}  // namespace codedlm::station
