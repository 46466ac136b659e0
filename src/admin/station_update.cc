#include "admin/station_update.h"

#include <future>

#include "admin/progress_wait.h"
#include "admin/rollout_planner.h"
#include "admin/spec_client.h"
#include "admin/update_check.h"
#include "station/config_parser.h"
#include "station/cooperative_registry.h"

namespace codedlm::admin {
namespace {

using station::SpecRecord;

// Lets the station's own timeout, and the rollback that it starts, come first.
constexpr Duration kRolloutTimeoutMargin = std::chrono::seconds(30);

bool IsRollbackOf(const SpecRecord& record, const SpecRecord& failed) {
  return !record.rollback_reason.empty() && record.generation == failed.generation + 1 &&
         record.DescendsFrom(failed.revision);
}

class StationUpdate {
 public:
  StationUpdate(const station::StationDirectory& directory, const UpdateOptions& options)
      : directory_(directory),
        options_(options),
        installer_(directory, std::chrono::seconds(options.timeout_seconds)) {}

  Result<std::string> RunUpdate() {
    CODEDLM_RETURN_IF_ERROR(PrepareUpdate().AddContext("no board was changed"));
    CODEDLM_RETURN_IF_ERROR(reply_ ? WriteThroughStore() : PlanRecovery());
    CODEDLM_RETURN_IF_ERROR(FollowRecord(record_));
    const Status status =
        WaitForCompletion(std::chrono::seconds(options_.timeout_seconds) + kRolloutTimeoutMargin,
                          std::bind_front(&StationUpdate::PollRollout, this));
    if (!status.IsOk()) {
      return MakeError(status.GetCode(), "{}: {}{}",
                       is_rolled_back_ ? "the update failed, and its rollback has not ended"
                                       : "the update has not ended",
                       status.GetMessage(), call_errors_);
    }
    if (!is_rolled_back_) return DescribeResult();
    return MakeError(StatusCode::kInvalidArgument,
                     "the update was rolled back, and station.toml still has your edit: {}{}",
                     record_.rollback_reason, DescribeKey());
  }

 private:
  // Sets `record_` to the station's spec, and `content_` to what it must become.
  Status PrepareUpdate() {
    CODEDLM_ASSIGN_OR_RETURN(spec_, directory_.ReadSpec());
    CODEDLM_ASSIGN_OR_RETURN(lock_, LockStationDirectory(directory_));
    CODEDLM_RETURN_IF_ERROR(directory_.ValidateSpec(spec_));
    if (options_.replaces_api_key) CODEDLM_RETURN_IF_ERROR(PrepareKeyFile());
    std::string call_errors;
    CODEDLM_ASSIGN_OR_RETURN(reply_, FetchSpec(directory_, &call_errors));
    Result<SpecRecord> record =
        reply_ && reply_->has_store ? reply_->record : DiscoverRecord(call_errors);
    // An election can end during the discovery, and only the store checks the file and drains.
    if (reply_ && !reply_->has_store) {
      CODEDLM_ASSIGN_OR_RETURN(reply_, FetchSpec(directory_));
    }
    if (reply_ && !reply_->has_store) reply_.reset();
    CODEDLM_ASSIGN_OR_RETURN(record_, reply_ ? reply_->record : std::move(record));
    for (const Json& node : reply_ ? reply_->body.at("nodes") : Json::array()) {
      if (node.at("is_in_contact") == false) absent_nodes_.insert(client::GetText(node, "node"));
    }
    CODEDLM_ASSIGN_OR_RETURN(previous_spec_, station::ParseSpecText(record_.content.station_toml));
    CODEDLM_ASSIGN_OR_RETURN(content_, directory_.ReadEditedContent());
    CODEDLM_RETURN_IF_ERROR(CheckBaseRevision());
    if (!options_.allows_unsafe_layout)
      CODEDLM_RETURN_IF_ERROR(CheckLiarTolerance(previous_spec_, spec_));
    // This registers a new name, and fails for a station that was removed from its cooperative.
    CODEDLM_RETURN_IF_ERROR(station::UpdateStationRecord(directory_, previous_spec_));
    CODEDLM_RETURN_IF_ERROR(StartInstallerIfNeeded());
    return SelectKey();
  }

  Status StartInstallerIfNeeded() {
    // Only this computer has the CA key for a new address, and the registry with a new name.
    const bool needs_installer = ChangesAddresses(previous_spec_, spec_) ||
                                 content_.station_name != record_.content.station_name;
    // So does a coordinator whose card is from before such a change.
    const bool has_outdated_coordinator =
        reply_ && std::ranges::any_of(reply_->body.at("nodes"), [](const Json& node) {
          return node.at("has_board") == true && node.at("config") == "outdated" &&
                 client::GetText(node, "node").starts_with("coordinator");
        });
    if (needs_installer || has_outdated_coordinator || options_.is_all_at_once ||
        record_.rollout.is_all_at_once || !content_.station_name.empty()) {
      const Status status = StartInstaller();
      if (needs_installer) CODEDLM_RETURN_IF_ERROR(status);
    }
    return {};
  }

  // A lost key file gets a random key, which the station does not have and the update retires.
  Status PrepareKeyFile() const {
    CODEDLM_RETURN_IF_ERROR(CheckDefaultKeyFile(spec_));
    if (std::filesystem::exists(directory_.GetApiKeyFile())) return {};
    CODEDLM_ASSIGN_OR_RETURN(const std::string digest, directory_.WritePendingApiKey());
    return directory_.PromotePendingApiKey(digest).GetStatus();
  }

  Status StartInstaller() {
    if (has_installer_) return {};
    CODEDLM_RETURN_IF_ERROR(installer_.StartServer(options_.board_addresses));
    has_installer_ = true;
    return {};
  }

  // Returns the latest of the copies on the coordinators' boards.
  Result<SpecRecord> DiscoverRecord(const std::string& call_errors) {
    if (!options_.is_all_at_once) {
      return MakeError(StatusCode::kUnavailable,
                       "no coordinator {}, so the update needs --all-at-once{}",
                       reply_ ? "has the store" : "answers", call_errors);
    }
    CODEDLM_RETURN_IF_ERROR(StartInstaller());
    installer_.DiscoverBoards();
    SpecRecord latest;
    for (const station::ReportingBoard& board : installer_.ListMemberBoards(spec_)) {
      if (board.nodes[0].name.role != net::NodeRole::kCoordinator) continue;
      const Result<SpecRecord> record = station::ParseSpecRecord(board.spec_record);
      if (!record.IsOk()) {
        return MakeError(StatusCode::kConflict,
                         "board {} reports no spec; install this version's package on it",
                         board.serial);
      }
      if (record->generation > latest.generation) latest = *record;
    }
    if (latest.generation > 0) return latest;
    return MakeError(StatusCode::kUnavailable,
                     "no coordinator has the store, and no board with the join file runs one; if "
                     "this computer's broadcasts do not reach the boards, give --board-addresses{}",
                     call_errors);
  }

  // The edit may be based on another revision only if it can overwrite nothing that it lacks.
  Status CheckBaseRevision() {
    CODEDLM_ASSIGN_OR_RETURN(const SpecRecord base, directory_.ReadRecord());
    if (content_.station_name.empty()) content_.station_name = record_.content.station_name;
    const std::string& station_toml = record_.content.station_toml;
    if (content_.station_toml == station_toml || base.content.station_toml == station_toml ||
        IsRollbackOf(record_, base)) {
      return {};
    }
    return CheckDirectoryIsCurrent(directory_, record_);
  }

  Status SelectKey() {
    // An interrupted run has committed this key.
    const std::string& digest = record_.content.api_key_digest;
    CODEDLM_ASSIGN_OR_RETURN(has_new_key_, directory_.PromotePendingApiKey(digest));
    if (has_new_key_) content_.api_key_digest = digest;
    // The directory is ahead after a key change that the store has not received, or has lost.
    CODEDLM_ASSIGN_OR_RETURN(const SpecRecord base, directory_.ReadRecord());
    has_new_key_ |= content_.api_key_digest != digest && base.DescendsFrom(record_.revision) &&
                    base.content.api_key_digest == content_.api_key_digest;
    if (options_.replaces_api_key) {
      CODEDLM_ASSIGN_OR_RETURN(content_.api_key_digest, directory_.WritePendingApiKey());
      has_new_key_ = true;
    } else if (!has_new_key_ && content_.api_key_digest != digest) {
      return MakeError(StatusCode::kConflict,
                       "{} is not the station's present key. Use the current copy of this "
                       "directory, or add --new-api-key",
                       directory_.GetApiKeyFile().string());
    }
    return {};
  }

  Status WriteThroughStore() {
    // A new revision also makes a board try again that has rejected the present one.
    const bool changes_mode = options_.is_all_at_once && !record_.rollout.is_all_at_once;
    const auto needs_new_revision = [&](const Json& node) {
      return node.at("has_board") == true && node.at("config") == "outdated" &&
             (changes_mode || !node.at("error").is_null());
    };
    if (content_ == record_.content &&
        std::ranges::none_of(reply_->body.at("nodes"), needs_new_revision))
      return {};
    const Json body = {
        {"expected_revision", record_.revision},  {"station_toml", content_.station_toml},
        {"station_name", content_.station_name},  {"api_key_digest", content_.api_key_digest},
        {"all_at_once", options_.is_all_at_once}, {"timeout_seconds", options_.timeout_seconds}};
    const Result<Json> reply =
        reply_->client.SendCommand({"POST", "/v1/spec", {}, FormatJson(body)});
    const StatusCode code = reply.GetStatus().GetCode();
    if ((code == StatusCode::kUnavailable || code == StatusCode::kPermissionDenied) &&
        AdoptWrittenRecord())
      return {};
    // The operator token has expired with the revision that it signs.
    if (code == StatusCode::kPermissionDenied) {
      return MakeError(StatusCode::kConflict,
                       "the spec has changed during this command; run the command again");
    }
    CODEDLM_RETURN_IF_ERROR(reply.GetStatus().AddContext(
        code == StatusCode::kUnavailable ? "the update may have started; run the command again"
                                         : "no board was changed"));
    CODEDLM_ASSIGN_OR_RETURN(record_,
                             station::ParseSpecRecord(FormatJson(GetMember(*reply, "spec"))));
    return {};
  }

  // The rollout starts at the commit, and can restart the coordinators before one of them replies.
  // Sets `record_` and returns true if the first coordinators that answer again have the write.
  bool AdoptWrittenRecord() {
    const Result<SpecRecord> written = station::MakeNextSpec(record_, content_);
    if (!written.IsOk()) return false;
    std::vector<SpecReply> replies;
    const Status status = WaitForCompletion(kRolloutTimeoutMargin, [&]() -> Result<std::string> {
      CODEDLM_ASSIGN_OR_RETURN(replies, FetchSpecReplies(directory_, {previous_spec_, spec_}));
      return std::string(replies.empty() ? "waiting for a coordinator" : "");
    });
    if (!status.IsOk()) return false;
    const auto reply = std::ranges::find_if(replies, [&](const SpecReply& candidate) {
      return candidate.record.DescendsFrom(written->revision);
    });
    if (reply == replies.end()) return false;
    record_ = reply->record.revision == written->revision ? reply->record : *written;
    return true;
  }

  // The coordinators write the record of their new files once they have the store.
  Status PlanRecovery() {
    const std::vector<station::ReportingBoard> boards = installer_.ListMemberBoards(spec_);
    CODEDLM_RETURN_IF_ERROR(CheckStationChange({previous_spec_, spec_, true, boards, Json()})
                                .AddContext("no board was changed"));
    const auto needs_files = [this](const station::ReportingBoard& board) {
      return board.nodes[0].name.role == net::NodeRole::kCoordinator &&
             board.coordinator_config_digest != station::ComputeConfigDigest(content_);
    };
    if (std::ranges::any_of(boards, needs_files)) {
      // The store may have a generation of the directory that the boards' copies lack.
      CODEDLM_ASSIGN_OR_RETURN(const SpecRecord base, directory_.ReadRecord());
      const std::string previous_toml = record_.content.station_toml;
      CODEDLM_ASSIGN_OR_RETURN(
          record_, station::MakeNextSpec(station::FastForwardSpec(record_, base), content_));
      record_.rollout.previous_toml = previous_toml == content_.station_toml ? "" : previous_toml;
      if (ChangesAddresses(previous_spec_, spec_))
        record_.rollout.previous_toml = MakeRollbackToml(previous_toml, content_.station_toml);
      record_.needs_rollout = true;
    } else if (content_ != record_.content) {
      return MakeError(StatusCode::kUnavailable,
                       "no board was changed: no coordinator has the store, and the update gives "
                       "none of them new files");
    }
    record_.timeout_seconds = options_.timeout_seconds;
    for (const station::ReportingBoard& board : boards) {
      record_.rollout.released_boards.insert(station::FormatNodeName(board.nodes[0].name));
    }
    return {};
  }

  Status FollowRecord(const SpecRecord& record) {
    if (IsRollbackOf(record, record_)) {
      is_rolled_back_ = true;
      PrintProgress("The update failed, and is being rolled back: " + record.rollback_reason);
    }
    record_ = record;
    if (std::exchange(exported_revision_, record_.revision) != record_.revision) {
      CODEDLM_RETURN_IF_ERROR(directory_.ExportRecord(record_));
    }
    installer_.ServeRollout(record_);
    return {};
  }

  // As the `poll` of WaitForCompletion.
  Result<std::string> PollRollout() {
    std::vector specs{previous_spec_, spec_};
    // After an interrupted run, only the rollout has the addresses at which the coordinators
    // listen.
    if (auto running = station::ParseSpecText(record_.rollout.previous_toml); running.IsOk())
      specs.push_back(*std::move(running));
    call_errors_.clear();
    auto call = std::async(std::launch::async, FetchSpecReplies, directory_, specs, &call_errors_);
    while (has_installer_ && call.wait_for(Duration()) != std::future_status::ready) {
      installer_.ServeBoards(std::chrono::milliseconds(500));
    }
    CODEDLM_ASSIGN_OR_RETURN(const std::vector<SpecReply> replies, call.get());
    if (replies.empty() || !replies[0].has_store) return PollWithoutStore();
    reply_ = MergeSpecReplies(replies);
    if (reply_->record.revision != record_.revision && !IsRollbackOf(reply_->record, record_)) {
      if (record_.DescendsFrom(reply_->record.revision)) {
        // A board that has reverted needs no files, so none brings the rollback to the store.
        if (is_rolled_back_ && record_.needs_rollout) {
          static_cast<void>(reply_->client.FetchJsonOnce(
              {"POST", "/v1/spec/copy", {}, station::FormatSpecCopy(record_)}));
        }
        return DescribeLag(*reply_);
      }
      return MakeError(StatusCode::kConflict,
                       "another command has written revision {} of the spec; run `codedlm station "
                       "export` to see it",
                       reply_->record.revision);
    }
    CODEDLM_RETURN_IF_ERROR(FollowRecord(reply_->record));
    const std::string awaited = client::GetText(reply_->body, "awaited");
    return awaited.empty() ? DescribeLaggingCoordinator(replies) : awaited;
  }

  Result<std::string> PollWithoutStore() {
    std::string text = "waiting for a coordinator that has the store";
    if (has_installer_) {
      std::vector<RolloutBoard> boards;
      for (const station::ReportingBoard& board : installer_.ListMemberBoards(spec_)) {
        if (board.rejected_revision != record_.revision) continue;
        const station::NodeName& node = board.nodes[0].name;
        // Only the station can tell whether such a node also fails with its previous files.
        if (const std::string name = station::FormatNodeName(node);
            absent_nodes_.contains(name) || record_.rollout.failing_boards.contains(name)) {
          continue;
        }
        boards.push_back({.nodes = {{node.role == net::NodeRole::kCoordinator, node.id}},
                          .rejection_reason = fmt::format("board {} reports: {}", board.serial,
                                                          board.rejection_reason),
                          .has_write_error = board.has_write_error});
      }
      if (const RolloutBoard* cause = FindRollbackCause(boards, previous_spec_.max_faulty_count)) {
        if (record_.rollout.previous_toml.empty()) return text + "; " + cause->rejection_reason;
        CODEDLM_RETURN_IF_ERROR(
            FollowRecord(station::MakeRollbackSpec(record_, cause->rejection_reason)));
      }
    }
    return text;
  }

  std::string DescribeLag(const SpecReply& reply) const {
    return fmt::format("waiting for coordinator {} to read generation {}",
                       reply.body.at("coordinator_id").dump(), record_.generation);
  }

  std::string DescribeLaggingCoordinator(const std::vector<SpecReply>& replies) const {
    for (const SpecReply& reply : replies) {
      const Json& id = reply.body.at("coordinator_id");
      if (!is_rolled_back_ && id >= spec_.coordinators.size()) {
        return fmt::format("waiting for the removed coordinator {} to stop", id.dump());
      }
      if (reply.has_store && reply.record.revision != record_.revision) return DescribeLag(reply);
    }
    return {};
  }

  std::string DescribeKey() const {
    if (!has_new_key_) return {};
    return fmt::format("\nThe new key is in {}.", directory_.GetApiKeyFile().string());
  }

  // Fails if a node runs without the change. A device of version 0.5.0 reports no configuration.
  Result<std::string> DescribeResult() const {
    const station::NodeName device{net::NodeRole::kDevice, 0};
    CODEDLM_ASSIGN_OR_RETURN(const std::string previous_config,
                             directory_.FormatNodeConfig(previous_spec_, device));
    CODEDLM_ASSIGN_OR_RETURN(const std::string config, directory_.FormatNodeConfig(spec_, device));
    std::string notes;
    std::string errors;
    for (const Json& node : reply_->body.at("nodes")) {
      const std::string name = node.at("node");
      if (node.at("config") == "current") {
        if (node.at("error").is_null() || node.at("is_in_contact") == true) continue;
        errors += fmt::format("\n{} has the change, but does not run: {}", name,
                              client::GetText(node, "error"));
      } else if (node.at("has_board") == true) {
        errors += fmt::format("\nThe board of {} keeps its previous files: {}", name,
                              client::GetText(node, "error"));
      } else if (node.at("is_in_contact") == false) {
        notes += fmt::format(
            "\n{} does not run. Its board, or a spare that you approve, gets the "
            "spec when it starts.",
            name);
      } else {
        const bool is_outdated = node.at("config") == "outdated" || config != previous_config;
        (is_outdated ? errors : notes) += fmt::format(
            "\nNo board reports for {0}, {1}. On a manually installed host, install the directory "
            "{0}; a board needs TCP port 7400 of the coordinators.",
            name, is_outdated ? "which lacks the change" : "so its files are unknown");
      }
    }
    if (reply_->body.at("is_station_drained") == true) {
      notes += "\nThe station is drained; run 'codedlm resume'.";
    }
    const std::string report = fmt::format("The station has generation {} of its spec.{}{}{}",
                                           record_.generation, errors, notes, DescribeKey());
    if (errors.empty()) return report;
    return Status(StatusCode::kUnavailable, report);
  }

  const station::StationDirectory& directory_;
  const UpdateOptions& options_;
  std::optional<File> lock_;
  station::StationInstaller installer_;
  bool has_installer_ = false;
  station::StationSpec previous_spec_;
  station::StationSpec spec_;
  station::SpecContent content_;
  std::optional<SpecReply> reply_;      // The latest from a coordinator that has the store.
  SpecRecord record_;                   // The latest that is known.
  std::set<std::string> absent_nodes_;  // Before the update.
  std::string exported_revision_;
  bool has_new_key_ = false;
  // Of the last poll. A poll's text omits them, because each change of it restarts the timeout.
  std::string call_errors_;
  bool is_rolled_back_ = false;
};

}  // namespace

Result<std::string> UpdateStation(const station::StationDirectory& directory,
                                  const UpdateOptions& options) {
  if (std::filesystem::exists(directory.GetPath() / "cluster.json")) {
    return MakeError(StatusCode::kInvalidArgument,
                     "`codedlm up` runs the station in {}; restart it with the new options",
                     directory.GetPath().string());
  }
  return StationUpdate(directory, options).RunUpdate();
}

}  // namespace codedlm::admin
