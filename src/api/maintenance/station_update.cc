#include "api/maintenance/station_update.h"

#include <utility>

#include "api/maintenance/drain.h"
#include "api/maintenance/progress_wait.h"
#include "api/maintenance/update_check.h"
#include "base/file.h"
#include "station/config_parser.h"
#include "station/enrollment.h"

namespace codedlm::api {
namespace {

namespace fs = std::filesystem;
using ReportingBoards = std::vector<station::ReportingBoard>;

StatusNode ConvertNodeName(const station::NodeName& name) {
  return {name.role == net::NodeRole::kCoordinator, name.id};
}

// `status` may be null, or of a station that lacks `node`.
bool IsListedAsServing(const Json& status, StatusNode node) {
  return node.id < GetMember(status, node.GetListName()).size() && node.IsServing(status);
}

Status CopyPrivateFile(const fs::path& source, const fs::path& destination) {
  CODEDLM_ASSIGN_OR_RETURN(const Bytes content, ReadFile(source));
  return WriteFileAtomically(destination, {content}, 0600);
}

class StationUpdate {
 public:
  StationUpdate(const station::StationDirectory& directory, station::StationInstaller& installer,
                const UpdateOptions& options)
      : directory_(directory),
        former_directory_(directory.GetPath() / "unfinished-update"),
        installer_(installer),
        options_(options) {}

  Result<std::string> RunUpdate() {
    is_resumed_ = fs::exists(former_directory_.GetPath());
    const station::StationDirectory& source = is_resumed_ ? former_directory_ : directory_;
    CODEDLM_ASSIGN_OR_RETURN(change_.former_spec, source.ReadEnrolledSpec());
    CODEDLM_ASSIGN_OR_RETURN(change_.spec, directory_.ReadSpec());
    CODEDLM_ASSIGN_OR_RETURN(StationClient former_client,
                             StationClient::Create({source.GetPath()}));
    if (Result<Json> status = FetchBestStatus(former_client); status.IsOk()) {
      change_.status = *std::move(status);
    } else if (is_resumed_) {  // Every coordinator may have its new address or key.
      CODEDLM_ASSIGN_OR_RETURN(former_client, StationClient::Create({directory_.GetPath()}));
      if (status = FetchBestStatus(former_client); status.IsOk())
        change_.status = *std::move(status);
    }
    change_.boards = installer_.FindMemberBoards(change_.spec, change_.missing_nodes);
    CODEDLM_RETURN_IF_ERROR(
        CheckStationChange(directory_, change_, options_.is_all_at_once, former_client)
            .AddContext("no board was changed"));
    if (!is_resumed_) CODEDLM_RETURN_IF_ERROR(SaveFormerFiles());
    const Status status = ApplyNewFiles(former_client);
    Result<std::string> report = status.IsOk() ? DescribeUpdate() : status;
    if (!status.IsOk()) {
      PrintProgress("The update failed, and is being rolled back: " + status.GetMessage());
      CODEDLM_RETURN_IF_ERROR(RestoreFormerFiles().AddContext(
          "the rollback failed too; correct station.toml, and run the command with --all-at-once"));
      report =
          status.AddContext("the update was rolled back, and station.toml still has your edit");
    }
    std::error_code error;
    fs::remove_all(former_directory_.GetPath(), error);
    return report;
  }

 private:
  fs::path GetFormerKeyFile() const {
    return former_directory_.GetTemplateDirectory() / station::kApiKeyFileName;
  }

  // The copy is a station directory with only coordinator 0, which is enough for a client.
  Status SaveFormerFiles() const {
    const station::StationDirectory copy(former_directory_.GetPath().string() + ".partial");
    CODEDLM_RETURN_IF_ERROR(CreatePrivateDirectory(copy.GetTemplateDirectory()));
    for (const auto& entry : fs::directory_iterator(directory_.GetTemplateDirectory())) {
      if (!entry.is_regular_file()) continue;
      CODEDLM_RETURN_IF_ERROR(
          CopyPrivateFile(entry, copy.GetTemplateDirectory() / entry.path().filename()));
    }
    CODEDLM_RETURN_IF_ERROR(
        CopyPrivateFile(copy.GetTemplateDirectory() / station::kSpecFileName, copy.GetSpecFile()));
    return RenameDurably(copy.GetPath(), former_directory_.GetPath());
  }

  Status ApplyNewFiles(StationClient& former_client) {
    CODEDLM_ASSIGN_OR_RETURN(const Bytes former_key, ReadFile(GetFormerKeyFile()));
    CODEDLM_ASSIGN_OR_RETURN(const Bytes key, ReadFile(directory_.GetApiKeyFile()));
    // A coordinator may have the key of an interrupted run, and a third key would not reach it.
    if (options_.replaces_api_key && key == former_key)
      CODEDLM_RETURN_IF_ERROR(directory_.WriteNewApiKey());
    CODEDLM_RETURN_IF_ERROR(station::EnrollNodes(directory_, std::nullopt).GetStatus());
    return DistributeFiles(change_.boards, former_client);
  }

  Status RestoreFormerFiles() {
    Result<StationClient> client = StationClient::Create({directory_.GetPath()});
    if (!client.IsOk()) client = StationClient::Create({former_directory_.GetPath()});
    CODEDLM_RETURN_IF_ERROR(client.GetStatus());
    CODEDLM_RETURN_IF_ERROR(CopyPrivateFile(GetFormerKeyFile(), directory_.GetApiKeyFile()));
    CODEDLM_ASSIGN_OR_RETURN(const Bytes edited_spec, ReadFile(directory_.GetSpecFile()));
    CODEDLM_RETURN_IF_ERROR(
        CopyPrivateFile(former_directory_.GetSpecFile(), directory_.GetSpecFile()));
    const Status enrollment = station::EnrollNodes(directory_, std::nullopt).GetStatus();
    CODEDLM_RETURN_IF_ERROR(WriteFileAtomically(directory_.GetSpecFile(), {edited_spec}));
    CODEDLM_RETURN_IF_ERROR(enrollment);
    std::vector<station::NodeName> missing_nodes;
    return DistributeFiles(installer_.FindMemberBoards(change_.former_spec, missing_nodes),
                           *client);
  }

  // `outdated_client` has the addresses and the key of the coordinators that lack the files.
  Status DistributeFiles(const ReportingBoards& boards, StationClient& outdated_client) {
    CODEDLM_ASSIGN_OR_RETURN(StationClient client, StationClient::Create({directory_.GetPath()}));
    ReportingBoards outdated_boards;
    ReportingBoards unchecked_boards;  // An interrupted run may have updated these.
    for (const station::ReportingBoard& board : boards) {
      CODEDLM_ASSIGN_OR_RETURN(const auto changed_files, installer_.ListChangedFiles(board));
      if (!changed_files.empty()) {
        outdated_boards.push_back(board);
      } else if (is_resumed_) {
        unchecked_boards.push_back(board);
      }
    }
    if (std::exchange(is_resumed_, false)) {
      CODEDLM_RETURN_IF_ERROR(installer_.UpdateBoards(unchecked_boards));
      CODEDLM_RETURN_IF_ERROR(installer_.CheckInstalledBoards());
    }
    updated_count_ = outdated_boards.size();
    if (outdated_boards.empty() && !options_.is_all_at_once) return {};
    if (!options_.is_all_at_once) return UpdateInTurn(outdated_boards, outdated_client, client);
    // Requests that wait in a drained station are not refused, however long the restart takes.
    if (!outdated_boards.empty() && !is_drain_started_ &&
        GetText(change_.status, "health") != "paused" && !change_.status.is_null()) {
      is_drain_started_ = true;
      CODEDLM_RETURN_IF_ERROR(DrainStation(outdated_client, options_.timeout));
    }
    CODEDLM_RETURN_IF_ERROR(installer_.UpdateBoards(outdated_boards));
    CODEDLM_RETURN_IF_ERROR(WaitForNodes(boards, client));
    const auto resume_station = [&]() -> Result<std::string> {
      CODEDLM_RETURN_IF_ERROR(ResumeStation(client));
      return std::string();
    };
    CODEDLM_RETURN_IF_ERROR(WaitForCompletion(options_.timeout, resume_station));
    // A voter can be ready briefly, before it finds that its disk is from an earlier epoch. The
    // write of ResumeStation succeeds only after that.
    return WaitForNodes(boards, client);
  }

  Status UpdateInTurn(ReportingBoards boards, StationClient& outdated_client,
                      StationClient& client) {
    Result<Json> status = FetchBestStatus(outdated_client);
    if (!status.IsOk()) status = FetchBestStatus(client);
    CODEDLM_RETURN_IF_ERROR(status.GetStatus());
    // A board that does not serve costs no margin, and its repair can add some.
    std::ranges::stable_sort(boards, {}, [&](const station::ReportingBoard& board) {
      const StatusNode node = ConvertNodeName(board.nodes[0].name);
      return std::pair(!node.is_coordinator, IsListedAsServing(*status, node));
    });
    for (const station::ReportingBoard& board : boards) {
      const StatusNode node = ConvertNodeName(board.nodes[0].name);
      const bool uses_former_key = FetchBestStatus(outdated_client).IsOk();
      CODEDLM_RETURN_IF_ERROR(
          DrainBoard(uses_former_key ? outdated_client : client, node, options_.timeout)
              .GetStatus()
              .AddContext("a station without a node to spare needs --all-at-once"));
      CODEDLM_RETURN_IF_ERROR(installer_.UpdateBoards({board}));
      CODEDLM_RETURN_IF_ERROR(WaitForNodes({board}, client));
      PrintProgress(fmt::format("Restarted the board of {}.", node.GetName()));
    }
    return {};
  }

  // A node that served before the update must serve again, and a coordinator must have the store.
  bool HasRecovered(const Json& status, StatusNode node) const {
    if (node.id >= status.at(node.GetListName()).size()) return true;
    const std::string state = node.GetState(status);
    if (!IsListedAsServing(change_.status, node)) {
      return !node.is_coordinator || (state != "unavailable" && state != "recovering");
    }
    return state == "ready" || state == "impaired" || state == "excluded";
  }

  Status WaitForNodes(const ReportingBoards& boards, StationClient& client) {
    return WaitForCompletion(options_.timeout, [&]() -> Result<std::string> {
      installer_.ServeBoards(std::chrono::seconds(1));  // Heartbeats report a restart by then.
      CODEDLM_RETURN_IF_ERROR(installer_.CheckInstalledBoards());
      const Result<Json> status = FetchBestStatus(client);
      if (!status.IsOk()) return std::string("waiting for a coordinator to answer");
      StatusNodes pending_nodes;
      for (const station::ReportingBoard& board : boards) {
        for (const station::ReportedNode& reported : board.nodes) {
          const StatusNode node = ConvertNodeName(reported.name);
          if (!HasRecovered(*status, node)) pending_nodes.push_back(node);
        }
      }
      if (pending_nodes.empty()) return std::string();
      uint32_t shard_count = 0;
      for (const Json& device : status->at("devices")) {
        shard_count += device.at("loaded_shards").get<uint32_t>();
      }
      return fmt::format("waiting for {}; the devices have {} shards", JoinNodeNames(pending_nodes),
                         shard_count);
    });
  }

  // Fails if the change concerns a node that has no running board.
  Result<std::string> DescribeUpdate() const {
    std::string report = fmt::format("Boards updated: {}.", updated_count_);
    StatusNodes missed_nodes;
    for (const station::NodeName& name : change_.missing_nodes) {
      const StatusNode node = ConvertNodeName(name);
      if (!directory_.CheckNodeExists(change_.former_spec, name).IsOk()) {
        report += fmt::format("\nApprove a board for {}.", node.GetName());
        continue;
      }
      CODEDLM_ASSIGN_OR_RETURN(
          const auto former_files,
          station::MakeNodeFiles(former_directory_.GetTemplateDirectory(), name, {}));
      CODEDLM_ASSIGN_OR_RETURN(const auto files,
                               station::MakeNodeFiles(directory_.GetTemplateDirectory(), name, {}));
      if (station::ComputeFilesDigest(former_files) != station::ComputeFilesDigest(files)) {
        missed_nodes.push_back(node);
      } else {
        report += fmt::format(
            "\nNo board with the join file runs {}, which this change does not concern.",
            node.GetName());
      }
    }
    if (missed_nodes.empty()) return report;
    return MakeError(StatusCode::kUnavailable,
                     "all other boards are updated, but no board with the join file runs {}; run "
                     "the command again when one does",
                     JoinNodeNames(missed_nodes));
  }

  const station::StationDirectory& directory_;
  // Holds the files from before the update, until it has succeeded or has been rolled back.
  const station::StationDirectory former_directory_;
  station::StationInstaller& installer_;
  const UpdateOptions& options_;
  StationChange change_;
  bool is_resumed_ = false;
  bool is_drain_started_ = false;
  size_t updated_count_ = 0;
};

}  // namespace

Result<std::string> UpdateStation(const station::StationDirectory& directory,
                                  station::StationInstaller& installer,
                                  const UpdateOptions& options) {
  return StationUpdate(directory, installer, options).RunUpdate();
}

}  // namespace codedlm::api
