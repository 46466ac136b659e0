#include "admin/rolling_upgrade.h"

#include <algorithm>
#include <cstring>
#include <future>
#include <map>

#include "admin/drain.h"
#include "admin/progress_wait.h"
#include "base/version.h"
#include "coordinator/control/state/cluster_version.h"

namespace codedlm::admin {
namespace {

// An obstacle that lasts this long while no node recovers will not end by itself. Devices reconnect
// to a restarted coordinator within this time.
constexpr Duration kUpgradeSettleTime = std::chrono::seconds(8);

std::string GetNodeText(const Json& status, StatusNode node, std::string_view key) {
  return client::GetText(node.GetEntry(status), key);
}

Result<std::string> FindNodeAddress(const Json& status, StatusNode node) {
  if (std::string address = GetNodeText(status, node, "address"); !address.empty()) return address;
  return MakeError(StatusCode::kNotFound, "the station reports no address of {}", node.GetName());
}

class RollingUpgrade {
 public:
  RollingUpgrade(client::StationClient& client, const UpgradeOptions& options)
      : client_(client), options_(options) {}

  Status UpgradeAllNodes() {
    CODEDLM_RETURN_IF_ERROR(UpdateStatus());
    CODEDLM_RETURN_IF_ERROR(CheckVersions().AddContext("no board was changed"));
    StatusNodes checked_nodes = ListOutdatedNodes();
    std::erase_if(checked_nodes, [this](StatusNode node) {
      return !node.IsInContact(status_) || !FindNodeAddress(status_, node).IsOk();
    });
    CODEDLM_RETURN_IF_ERROR(
        RunOnBoards(checked_nodes, options_.check_login).AddContext("no board was changed"));
    must_resume_ = FetchDrainFlag("is_upgrade_drain");  // Of an interrupted run.
    if (Status status = UpgradeReachableNodes(); !status.IsOk()) {
      if (UpdateStatus().IsOk()) static_cast<void>(ResumeIfServing());
      if (must_resume_) {
        PrintProgress("the station stays drained for 30 minutes; run this command again");
      }
      return status;
    }
    if (must_resume_) {
      const auto resume_station = [this]() -> Result<std::string> {
        CODEDLM_RETURN_IF_ERROR(EndDrains());
        return std::string();
      };
      CODEDLM_RETURN_IF_ERROR(WaitForCompletion(options_.timeout, resume_station));
    } else if (IsStationDrained()) {
      PrintProgress("an earlier command has drained the station; run 'codedlm resume'");
    }
    if (skipped_device_) {
      return skip_error_.AddContext("repair or replace one board, and run this command again");
    }
    const StatusNodes remaining_nodes = ListOutdatedNodes();
    if (remaining_nodes.empty()) return WaitForClusterVersion();
    return MakeError(StatusCode::kUnavailable,
                     "these nodes are unavailable, and all others have version {}: {}",
                     options_.version, JoinNodeNames(remaining_nodes));
  }

 private:
  Status UpdateStatus() {
    CODEDLM_ASSIGN_OR_RETURN(status_, FetchBestStatus(client_));
    return {};
  }

  Status CheckVersions() const {
    for (const StatusNode node : ListStatusNodes(status_)) {
      if (GetState(node) == "excluded") continue;  // Its board can report any version.
      const std::string version = GetNodeText(status_, node, "version");
      if (strverscmp(version.c_str(), options_.version.c_str()) > 0) {
        return MakeError(StatusCode::kInvalidArgument,
                         "{} has version {}, and a downgrade to {} is not supported",
                         node.GetName(), version, options_.version);
      }
      if (!node.is_coordinator || !node.IsInContact(status_) || !IsBeforeMinRollingVersion(version))
        continue;
      // After the raise of the cluster version, an earlier coordinator cannot load the store.
      const bool is_raised = GetClusterVersion(status_) > coordinator::kClusterVersion4;
      if (is_raised && FindStoreObstacle(status_, node.id).empty()) continue;
      return MakeError(
          StatusCode::kInvalidArgument,
          "{} has a version before {}, which cannot run beside {}; {}", node.GetName(),
          kMinRollingVersion, options_.version,
          is_raised ? "install the package on its board with apt" : kOfflineUpgradeSteps);
    }
    return {};
  }

  Status WaitForClusterVersion() {
    return WaitForCompletion(options_.timeout, [this]() -> Result<std::string> {
      CODEDLM_RETURN_IF_ERROR(UpdateStatus());
      if (GetClusterVersion(status_) >= coordinator::kMaxClusterVersion) return std::string();
      return fmt::format("waiting for cluster version {}; a coordinator's log names any failure",
                         coordinator::kMaxClusterVersion);
    });
  }

  Status UpgradeReachableNodes() {
    while (true) {
      StatusNodes nodes;
      settle_start_time_ = std::chrono::steady_clock::now();
      CODEDLM_RETURN_IF_ERROR(
          WaitForCompletion(options_.timeout, [&] { return SelectNodes(nodes); }));
      if (nodes.empty()) return {};
      const Status status = UpgradeNodes(nodes);
      if (status.IsOk()) continue;
      return skipped_device_ ? status.AddContext(skip_error_.GetMessage() + "; and then") : status;
    }
  }

  bool IsStationDrained() { return FetchDrainFlag("is_station_drained"); }

  bool FetchDrainFlag(const char* key) {
    const Result<Json> state = client_.FetchJson({.path = "/v1/maintenance"});
    return state.IsOk() && GetMember(*state, key) == true;
  }

  bool HasServingCoordinator() const {
    return std::ranges::any_of(ListStatusNodes(status_), [this](StatusNode node) {
      return node.is_coordinator && node.IsServing(status_);
    });
  }

  // No run of this command drains an upgraded coordinator, so such a drain is the operator's.
  Status EndDrains() {
    return ResumeStation(client_, [this](size_t id) {
      return !IsUpgraded({/*is_coordinator=*/true, id});
    });
  }

  // Without the drain, the waiting requests would be refused while too few devices are back.
  Status ResumeIfServing() {
    if (!must_resume_ || !HasServingCoordinator()) return {};
    CODEDLM_RETURN_IF_ERROR(EndDrains());
    must_resume_ = false;
    return {};
  }

  std::string FindUpgradeObstacle(StatusNodes nodes) const {
    // Its installation may still be running, if only the connection has failed.
    if (skipped_device_) nodes.push_back(*skipped_device_);
    return HasServingCoordinator() ? FindRestartObstacle(status_, nodes)
                                   : "no coordinator can answer";
  }

  std::string GetState(StatusNode node) const { return node.GetState(status_); }

  bool IsUpgraded(StatusNode node) const {
    return GetNodeText(status_, node, "version") == options_.version;
  }

  StatusNodes ListOutdatedNodes() const {
    StatusNodes nodes = ListStatusNodes(status_);
    std::erase_if(nodes, [this](StatusNode node) {
      return IsUpgraded(node) || GetState(node) == "excluded" || node == skipped_device_;
    });
    return nodes;
  }

  // As the `poll` of WaitForCompletion. The coordinators are first, because the cluster
  // version is raised once they are upgraded.
  Result<std::string> SelectNodes(StatusNodes& selected_nodes) {
    CODEDLM_RETURN_IF_ERROR(UpdateStatus());
    CODEDLM_RETURN_IF_ERROR(ResumeIfServing());
    StatusNodes nodes = ListOutdatedNodes();
    if (nodes.empty()) return std::string();
    std::string obstacle = "waiting for " + JoinNodeNames(nodes);
    std::erase_if(nodes, [this](StatusNode node) { return !node.IsInContact(status_); });
    // No coordinator restarts at the cost of the store's majority.
    for (const StatusNode node : nodes) {
      if (node.is_coordinator && !FindStoreObstacle(status_, node.id).empty())
        return FindRestartObstacle(status_, {node});
    }
    if (!nodes.empty() && nodes.front().is_coordinator)
      std::erase_if(nodes, [](StatusNode node) { return !node.is_coordinator; });
    for (const StatusNode node : nodes) {
      obstacle = FindUpgradeObstacle(ListBoardNodes(status_, node));
      if (!obstacle.empty()) continue;
      selected_nodes = ListBoardNodes(status_, node);
      return std::string();
    }
    const TimePoint time = std::chrono::steady_clock::now();
    if (std::ranges::any_of(ListStatusNodes(status_), [this](StatusNode node) {
          return GetState(node) == "rebuilding" || GetState(node) == "recovering";
        })) {
      settle_start_time_ = time;
    }
    if (time - settle_start_time_ < kUpgradeSettleTime) return obstacle;
    if (!nodes.empty()) selected_nodes = SelectUnsafeNodes(nodes);
    return std::string();
  }

  // Returns all devices that have their own boards, or else the first node's board.
  StatusNodes SelectUnsafeNodes(const StatusNodes& nodes) const {
    StatusNodes devices = nodes;
    std::erase_if(devices, [this](StatusNode node) {
      return ListBoardNodes(status_, node).front().is_coordinator;
    });
    return devices.empty() ? ListBoardNodes(status_, nodes.front()) : devices;
  }

  Status UpgradeNodes(const StatusNodes& nodes) {
    const bool is_safe = FindUpgradeObstacle(nodes).empty();
    const StatusNode first = nodes.front();
    if (first.is_coordinator) {
      CODEDLM_RETURN_IF_ERROR(is_safe ? DrainBoard(client_, first, options_.timeout).GetStatus()
                                      : DrainCoordinator(client_, first.id, options_.timeout));
    }
    Status status;
    // A coordinator's board can also have a device that the station needs.
    if (!is_safe && !nodes.back().is_coordinator) {
      PrintProgress(
          "the station is drained for the remaining devices; new requests wait meanwhile");
      const bool was_drained = IsStationDrained();
      status = DrainStation(client_, options_.timeout, /*is_for_upgrade=*/true);
      must_resume_ |= status.IsOk() && !was_drained;
    }
    if (status.IsOk()) status = InstallPackages(nodes);
    if (!status.IsOk() && first.is_coordinator) EndCoordinatorDrain(client_, first.id);
    return status;
  }

  Status RunOnBoards(const StatusNodes& nodes,
                     const std::function<Status(const std::string&)>& action) const {
    std::map<std::string, std::future<Status>> results;  // By address.
    for (const StatusNode node : nodes) {
      CODEDLM_ASSIGN_OR_RETURN(const std::string address, FindNodeAddress(status_, node));
      if (!results.contains(address))
        results[address] = std::async(std::launch::async, action, address);
    }
    for (auto& [address, result] : results) CODEDLM_RETURN_IF_ERROR(result.get());
    return {};
  }

  Status InstallPackages(const StatusNodes& nodes) {
    PrintProgress("upgrading " + JoinNodeNames(nodes));
    // The nodes of one board can have different addresses.
    StatusNodes first_nodes;
    StatusNodes other_nodes;
    for (const StatusNode node : nodes) {
      const bool is_first =
          *std::ranges::find_first_of(nodes, ListBoardNodes(status_, node)) == node;
      (is_first ? first_nodes : other_nodes).push_back(node);
    }
    if (Status status = RunOnBoards(first_nodes, options_.install_package); !status.IsOk()) {
      // After a second failure, the package may be the cause.
      if (skipped_device_ || nodes.size() > 1 || nodes[0].is_coordinator) return status;
      skipped_device_ = nodes[0];
      skip_error_ = status.AddContext(nodes[0].GetName());
      return {};
    }
    CODEDLM_RETURN_IF_ERROR(WaitForReturn(first_nodes));
    // A node that has not restarted with its board is on another host than the layout says.
    std::erase_if(other_nodes, [this](StatusNode node) {
      return !node.IsInContact(status_) || IsUpgraded(node) || GetState(node) == "excluded";
    });
    CODEDLM_RETURN_IF_ERROR(RunOnBoards(other_nodes, options_.install_package));
    return WaitForReturn(nodes);
  }

  Status WaitForReturn(const StatusNodes& nodes) {
    return WaitForCompletion(options_.timeout, [&]() -> Result<std::string> {
      CODEDLM_RETURN_IF_ERROR(UpdateStatus());
      StatusNodes pending_nodes = nodes;
      std::erase_if(pending_nodes, [this](StatusNode node) { return HasReturned(node); });
      if (pending_nodes.empty()) return std::string();
      return fmt::format("waiting for {} to return with version {}", JoinNodeNames(pending_nodes),
                         options_.version);
    });
  }

  bool HasReturned(StatusNode node) const {
    const std::string state = GetState(node);
    return state == "excluded" || (IsUpgraded(node) && state != "unavailable" &&
                                   state != "recovering" && state != "rebuilding");
  }

  client::StationClient& client_;
  const UpgradeOptions& options_;
  Json status_;
  TimePoint settle_start_time_;
  std::optional<StatusNode> skipped_device_;  // Its board could not install the package.
  Status skip_error_;
  bool must_resume_ = false;  // Whether the station has a drain of this command.
};

}  // namespace

Status UpgradeStation(client::StationClient& client, const UpgradeOptions& options) {
  return RollingUpgrade(client, options).UpgradeAllNodes();
}

}  // namespace codedlm::admin
