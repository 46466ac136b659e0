#include "admin/station_update.h"

#include <map>
#include <tuple>
#include <utility>

#include "admin/directory_key.h"
#include "admin/drain.h"
#include "admin/progress_wait.h"
#include "admin/update_check.h"
#include "admin/update_record.h"
#include "base/file.h"
#include "base/version.h"
#include "station/config_parser.h"
#include "station/cooperative_registry.h"
#include "station/enrollment.h"
#include "store/key_value_store.h"

namespace codedlm::admin {
namespace {

namespace fs = std::filesystem;
using ReportingBoards = std::vector<station::ReportingBoard>;
using NodeNames = std::vector<station::NodeName>;

StatusNode ConvertNodeName(const station::NodeName& name) {
  return {name.role == net::NodeRole::kCoordinator, name.id};
}

std::string FormatCoordinatorName(size_t id) {
  return station::FormatNodeName({net::NodeRole::kCoordinator, static_cast<uint32_t>(id)});
}

std::string JoinUpdateNodeNames(const NodeNames& names) {
  StatusNodes nodes;
  std::ranges::transform(names, std::back_inserter(nodes), ConvertNodeName);
  return JoinNodeNames(nodes);
}

// `status` may be null, or of a station that lacks `node`.
bool IsListed(const Json& status, StatusNode node) {
  return node.id < GetMember(status, node.GetListName()).size();
}

bool IsListedAsServing(const Json& status, StatusNode node) {
  return IsListed(status, node) && node.IsServing(status);
}

ReportingBoards SelectCoordinatorBoards(ReportingBoards boards) {
  std::erase_if(boards, [](const station::ReportingBoard& board) {
    return board.nodes[0].name.role != net::NodeRole::kCoordinator;
  });
  return boards;
}

Result<std::string> ReadSpecText(const station::StationDirectory& directory) {
  CODEDLM_ASSIGN_OR_RETURN(const Bytes content, ReadFile(directory.GetSpecFile()));
  return std::string(ViewText(content));
}

class StationUpdate {
 public:
  StationUpdate(const station::StationDirectory& directory, UpdateRecord record,
                const UpdateOptions& options)
      : directory_(directory),
        template_directory_(directory.GetTemplateDirectory()),
        record_(std::move(record)),
        installer_(directory, options.timeout),
        options_(options) {}

  Result<std::string> RunUpdate() {
    CODEDLM_RETURN_IF_ERROR(StartInstaller());
    CODEDLM_RETURN_IF_ERROR(CollectApiKeys());
    CODEDLM_ASSIGN_OR_RETURN(change_.spec, directory_.ReadSpec());
    CODEDLM_ASSIGN_OR_RETURN(client::StationClient former_client, ContactStation());
    FetchCoordinatorGenerations(former_client);
    change_.boards =
        installer_.FindMemberBoards(change_.spec, coordinator_generations_, change_.missing_nodes);
    RemoveEndedDrains();
    if (record_.IsInProgress() && is_key_order_known_) {
      CODEDLM_RETURN_IF_ERROR(EndSettledUpdate(former_client));
    }
    CODEDLM_RETURN_IF_ERROR(PrepareUpdate(former_client).AddContext("no board was changed"));
    const Status status = ApplyNewFiles(former_client);
    if (status.IsOk()) return FinishUpdate();
    PrintProgress("The update failed, and is being rolled back: " + status.GetMessage());
    if (Status rollback = RestoreFormerFiles(); !rollback.IsOk()) {
      ResumeWorkingStation(former_client);
      return rollback;
    }
    return status.AddContext("the update was rolled back, and station.toml still has your edit");
  }

 private:
  Status StartInstaller() {
    Status status = installer_.StartServer(options_.board_addresses);
    if (status.IsOk() || !record_.IsInProgress()) return status;
    // An interruption can leave the template directory with a new key and its former certificates.
    CODEDLM_RETURN_IF_ERROR(EnrollSpec(template_directory_));
    return installer_.StartServer(options_.board_addresses);
  }

  // Writes the nodes' directories from the station.toml of `source`.
  Status EnrollSpec(const station::StationDirectory& source) const {
    return station::EnrollNodes({directory_.GetPath(), source.GetSpecFile()}, std::nullopt)
        .GetStatus();
  }

  Status WriteApiKey(const std::string& key) const {
    return WriteFileAtomically(directory_.GetApiKeyFile(), {ViewBytes(key + "\n")}, 0600);
  }

  Status CollectApiKeys() {
    CODEDLM_ASSIGN_OR_RETURN(
        const std::string enrolled_key,
        station::ReadSecretFile(template_directory_.GetPath() / station::kApiKeyFileName));
    CODEDLM_ASSIGN_OR_RETURN(const std::string key,
                             station::ReadSecretFile(directory_.GetApiKeyFile()));
    std::vector<std::string>& keys = record_.api_keys;
    if (!record_.IsInProgress() && !options_.replaces_api_key) {
      CODEDLM_RETURN_IF_ERROR(
          CheckKeyIsLatest(directory_.GetApiKeyFile(), keys).AddContext("no board was changed"));
    }
    if (std::ranges::count(keys, enrolled_key) == 0) {
      // The record is from another copy of the directory, so its keys prove nothing about this one.
      if (!record_.IsInProgress()) keys.clear();
      // Either copy may be the later one. A record of version 0.3.0 also lacks its own new key.
      is_key_order_known_ = !record_.IsInProgress();
      if (!is_key_order_known_ && !options_.replaces_api_key) {
        return MakeError(StatusCode::kPermissionDenied,
                         "no board was changed: the interrupted update in {} has other keys than "
                         "this directory, so either may have a replaced key. Run the command with "
                         "--new-api-key, or delete that record if its update was finished",
                         record_.GetFormerDirectory().GetPath().string());
      }
      keys.insert(keys.begin(), enrolled_key);
    }
    if (std::ranges::count(keys, key) == 0) record_.AddApiKey(key);
    // Only a complete rollback withdraws a new key.
    return key == keys.back() || !is_key_order_known_ ? Status() : WriteApiKey(keys.back());
  }

  // The client has `urls` or else the addresses of `source`, and every key that a coordinator may
  // have.
  Result<client::StationClient> CreateClient(const station::StationDirectory& source,
                                             const std::vector<std::string>& urls = {}) const {
    CODEDLM_ASSIGN_OR_RETURN(client::StationClient client,
                             client::StationClient::Create({source.GetPath(), urls}));
    client.SetAlternativeKeys(record_.api_keys);
    return client;
  }

  // Returns the API's URLs in station.toml, or none if it has the enrolled addresses.
  Result<std::vector<std::string>> ListEditedUrls(bool is_https) const {
    CODEDLM_ASSIGN_OR_RETURN(const station::StationSpec enrolled_spec,
                             directory_.ReadEnrolledSpec());
    std::vector<std::string> urls;
    if (!ChangesAddresses({enrolled_spec, change_.spec})) return urls;
    for (const station::CoordinatorAddress& address : change_.spec.coordinators) {
      urls.push_back(net::FormatServerUrl({is_https, {address.host, address.api_port}}));
    }
    return urls;
  }

  // Sets `change_.status`, `key_refusal_` and `record_.has_operator_drain`. Returns a client with
  // the addresses that answer.
  Result<client::StationClient> ContactStation() {
    const bool is_resumed = record_.IsInProgress();
    CODEDLM_ASSIGN_OR_RETURN(client::StationClient client,
                             CreateClient(is_resumed ? record_.GetFormerDirectory() : directory_));
    const auto fetch_status = [&] {
      const std::vector<Status> replies = ProbeCoordinators(client);
      for (const Status& reply : replies) {
        if (IsKeyRefusal(reply)) key_refusal_ = reply;
      }
      if (std::ranges::none_of(replies, &Status::IsOk)) return;
      if (Result<Json> status = FetchBestStatus(client); status.IsOk())
        change_.status = *std::move(status);
      // Any other drain is that of the interrupted run.
      if (is_resumed && !record_.has_operator_drain) return;
      if (const Result<Json> state = client.FetchJsonOnce({.path = "/v1/maintenance"});
          state.IsOk())
        record_.has_operator_drain = GetMember(*state, "is_station_drained") == true;
    };
    fetch_status();
    if (!change_.status.is_null()) return client;
    if (!is_resumed) {
      // After `codedlm enroll` of an edit that is now undone, only station.toml has the addresses.
      CODEDLM_ASSIGN_OR_RETURN(const std::vector<std::string> urls,
                               ListEditedUrls(client.GetCurrentUrl().is_https));
      if (urls.empty()) return client;
      const client::StationClient enrolled_client = client;
      CODEDLM_ASSIGN_OR_RETURN(client, CreateClient(directory_, urls));
      fetch_status();
      return change_.status.is_null() ? enrolled_client : client;
    }
    // Every coordinator may have its new address.
    if (Result<client::StationClient> new_client = CreateClient(directory_); new_client.IsOk()) {
      client = *std::move(new_client);
      fetch_status();
    }
    return client;
  }

  // The store records each board of `station setup` only at a later report of that board.
  bool HasUnrecordedFirstBoard(const station::NodeName& node, const Json& admissions) const {
    const Result<toml::table> plan = station::ReadTomlFile(directory_.GetFirstBoardsFile());
    // An edit of the number of coordinators shifts the devices' indices.
    const Result<station::StationSpec> spec = record_.IsInProgress()
                                                  ? record_.GetFormerDirectory().ReadSpec()
                                                  : directory_.ReadEnrolledSpec();
    if (!plan.IsOk() || !spec.IsOk()) return false;
    const NodeNames boards = spec->ListBoards();
    const size_t index = std::ranges::find(boards, spec->GetBoard(node)) - boards.begin();
    const std::string serial = (*plan)["boards"][index]["serial"].value_or("");
    return !serial.empty() && std::ranges::none_of(admissions, [&](const Json& admission) {
      return client::GetText(admission, "serial") == serial;
    });
  }

  // Without the store, only a board's own report shows that it has been replaced.
  void FetchCoordinatorGenerations(const client::StationClient& client) {
    if (change_.status.is_null()) return;
    const Result<Json> boards = client.FetchJsonOnce({.path = "/v1/boards"});
    if (!boards.IsOk()) return;
    // The admissions also name the boards of removed nodes.
    for (const Json& admission : boards->at("admissions")) {
      if (GetMember(admission, "serial").is_string())
        admitted_board_nodes_.insert(client::GetText(admission, "node"));
    }
    are_admissions_known_ = true;
    for (const Json& node : boards->at("nodes")) {
      const bool is_coordinator = node.at("role") == "coordinator";
      const station::NodeName name{
          is_coordinator ? net::NodeRole::kCoordinator : net::NodeRole::kDevice,
          node.at("id").get<uint32_t>()};
      if (node.at("generation") == 0 && HasUnrecordedFirstBoard(name, boards->at("admissions"))) {
        admitted_board_nodes_.insert(station::FormatNodeName(name));
      } else if (!GetMember(node, "serial").is_string()) {
        admitted_board_nodes_.erase(station::FormatNodeName(name));
      }
      if (is_coordinator) coordinator_generations_[name.id] = node.at("generation");
    }
  }

  // False only if the store shows that `node` has no board with the join file.
  bool MayHaveBoard(const station::NodeName& node) const {
    return !are_admissions_known_ || admitted_board_nodes_.contains(station::FormatNodeName(node));
  }

  bool HasMissingCoordinatorBoard() const {
    return std::ranges::any_of(change_.missing_nodes, [this](const station::NodeName& node) {
      return node.role == net::NodeRole::kCoordinator && MayHaveBoard(node);
    });
  }

  bool HasEnrolledFiles(const station::ReportingBoard& board) const {
    const auto changed_files = installer_.ListChangedFiles(board);
    return changed_files.IsOk() && changed_files->empty();
  }

  // `codedlm enroll` adds the name file of a renamed station without an edit of station.toml.
  bool LacksOnlyNameFile(const station::ReportingBoard& board) const {
    const station::ReportedNode& node = board.nodes[0];
    auto files =
        station::MakeNodeFiles(template_directory_.GetPath(), node.name, node.certificates);
    if (!files.IsOk()) return false;
    auto& entries = *files->mutable_files();
    const auto name_file = std::find_if(entries.begin(), entries.end(), [](const auto& file) {
      return file.name() == station::kStationNameFileName;
    });
    if (name_file == entries.end()) return false;
    entries.erase(name_file);
    return station::ComputeFilesDigest(*files) == node.files_digest;
  }

  bool HasEnrolledSpec(const station::ReportingBoard& board) const {
    return HasEnrolledFiles(board) || LacksOnlyNameFile(board);
  }

  bool IsChanged(const station::NodeName& node) const {
    return record_.changed_nodes.contains(station::FormatNodeName(node));
  }

  // If an interrupted update has reached its goal and the operator asks for another, a rollback
  // must return to the present files, and not to those from before the interrupted update.
  Status EndSettledUpdate(client::StationClient& client) {
    CODEDLM_ASSIGN_OR_RETURN(const std::string spec_text, ReadSpecText(directory_));
    CODEDLM_ASSIGN_OR_RETURN(const std::string enrolled_text, ReadSpecText(template_directory_));
    CODEDLM_ASSIGN_OR_RETURN(const std::string former_text,
                             ReadSpecText(record_.GetFormerDirectory()));
    // The repetition of an attempt whose rollback has not ended is the same update.
    if (enrolled_text == former_text && record_.HasSentSpec(spec_text)) return {};
    const auto is_settled = [&](const station::ReportingBoard& board) {
      return HasEnrolledFiles(board) &&
             (!IsChanged(board.nodes[0].name) || ListPendingNodes(change_.status, {board}).empty());
    };
    if (spec_text == enrolled_text || change_.status.is_null() ||
        !std::ranges::all_of(change_.boards, is_settled) ||
        std::ranges::any_of(change_.missing_nodes,
                            std::bind_front(&StationUpdate::IsChanged, this)) ||
        !EndDrains(client).IsOk()) {
      return {};
    }
    CODEDLM_RETURN_IF_ERROR(RecordMissedNodes(change_.missing_nodes).GetStatus());
    CODEDLM_RETURN_IF_ERROR(record_.EndUpdate());
    CODEDLM_ASSIGN_OR_RETURN(client, ContactStation());
    return {};
  }

  // Returns the station.toml that the boards have, which a backup or `codedlm enroll` can make
  // differ from the template directory's. Clears `is_key_verified_` if nothing shows their key.
  Result<std::string> FindInstalledSpec(client::StationClient& client) {
    const ReportingBoards coordinators = SelectCoordinatorBoards(change_.boards);
    const bool has_undiscovered_coordinator =
        !change_.boards.empty() && !change_.status.is_null() && HasMissingCoordinatorBoard();
    const auto has_enrolled_spec = std::bind_front(&StationUpdate::HasEnrolledSpec, this);
    if ((coordinators.empty() && !has_undiscovered_coordinator) ||
        std::ranges::any_of(coordinators, has_enrolled_spec)) {
      // A non-voter may have missed the move of the store, as this directory has.
      ReportingBoards voters = coordinators;
      std::erase_if(voters, [this](const auto& board) { return IsNonVoter(board.nodes[0].name); });
      return std::ranges::any_of(voters, has_enrolled_spec) ? ReadSpecText(template_directory_)
                                                            : InferInstalledSpec(voters);
    }
    if (change_.status.is_null()) {
      is_key_verified_ = false;
    } else if (const Result<Json> reply = client.FetchJson({.path = "/v1/boards/spec"});
               reply.IsOk()) {
      return client::GetText(*reply, "station_toml");
    } else {
      return reply.GetStatus().AddContext(
          "the coordinators have other files than this directory and do not report them, so the "
          "change cannot be checked; if they have version 0.3.0 or earlier, run `codedlm upgrade` "
          "first");
    }
    return InferInstalledSpec(coordinators);
  }

  // Returns the enrolled station.toml with the first data_directory that `coordinators` report, so
  // that a rollback does not move the store either.
  Result<std::string> InferInstalledSpec(const ReportingBoards& coordinators) const {
    CODEDLM_ASSIGN_OR_RETURN(toml::table spec,
                             station::ReadTomlFile(template_directory_.GetSpecFile()));
    toml::table* options = spec["coordinator_options"].as_table();
    const auto board = std::ranges::find_if(coordinators, [](const auto& candidate) {
      return !candidate.coordinator_data_directory.empty();
    });
    if (options == nullptr || board == coordinators.end() ||
        (*options)["data_directory"].value<std::string>() == board->coordinator_data_directory) {
      return ReadSpecText(template_directory_);
    }
    options->insert_or_assign("data_directory", board->coordinator_data_directory);
    return station::FormatToml(spec);
  }

  // A backup that was copied during an update has its record, whatever the boards have got since.
  Status CheckRecordIsCurrent() const {
    ReportingBoards boards = SelectCoordinatorBoards(change_.boards);
    if (boards.empty()) boards = change_.boards;
    if (boards.empty() || std::ranges::any_of(boards, [this](const station::ReportingBoard& board) {
          return record_.HasRecordedFiles(board.nodes[0]);
        })) {
      return {};
    }
    return MakeError(StatusCode::kConflict,
                     "the boards have other files than the interrupted update in {} has found or "
                     "sent, so that record is outdated. Use the current copy of the station's "
                     "directory, or compare station.toml with the station, delete the record, and "
                     "run the command again",
                     record_.GetFormerDirectory().GetPath().string());
  }

  // A board that has missed all updates since a backup has that backup's files, so each other
  // coordinator's board must be checked too. Returns those whose coordinator accepts no known key.
  Result<NodeNames> CheckDivergentCoordinators(const client::StationClient& present_client) const {
    ReportingBoards boards = SelectCoordinatorBoards(change_.boards);
    std::erase_if(boards, [this](const station::ReportingBoard& board) {
      const station::ReportedNode& node = board.nodes[0];
      return node.name.id >= change_.former_spec.coordinators.size() ||
             record_.missed_nodes.contains(station::FormatNodeName(node.name)) ||
             (is_resumed_ ? record_.HasRecordedFiles(node) : HasEnrolledFiles(board));
    });
    NodeNames unverified_nodes;
    for (const station::ReportingBoard& board : boards) {
      const station::NodeName& node = board.nodes[0].name;
      client::StationClient client = present_client;
      if (!SelectCoordinatorById(client, node.id).IsOk()) {
        // After `codedlm enroll`, the directory can have an address that the board lacks.
        const station::CoordinatorAddress& address = change_.former_spec.coordinators[node.id];
        const std::string url = net::FormatServerUrl(
            {client.GetCurrentUrl().is_https, {address.host, address.api_port}});
        CODEDLM_ASSIGN_OR_RETURN(client, CreateClient(directory_, {url}));
        if (!SelectCoordinatorById(client, node.id).IsOk()) {
          unverified_nodes.push_back(node);
          continue;
        }
      }
      // Versions up to 0.3.0 lack the route.
      const Result<Json> reply = client.FetchJsonOnce({.path = "/v1/boards/spec"});
      if (!reply.IsOk()) continue;
      CODEDLM_ASSIGN_OR_RETURN(const station::StationSpec spec,
                               station::ParseSpecText(client::GetText(*reply, "station_toml"),
                                                      "a coordinator's station.toml"));
      if ((options_.is_all_at_once || record_.is_all_at_once) &&
          ChangesStoreDirectory(spec, change_.spec)) {
        return MakeError(
            StatusCode::kConflict,
            "coordinator {} has another data_directory than station.toml, so "
            "--all-at-once would start it with an empty or outdated store; change that "
            "in an update without that option",
            node.id);
      }
    }
    return unverified_nodes;
  }

  // A rollback or an undone edit returns the coordinators to their outdated stores, which is safe
  // only for one at a time. A record of version 0.3.0 lacks has_moved_store.
  Status CheckInterruptedMove() {
    CODEDLM_ASSIGN_OR_RETURN(const station::StationSpec enrolled_spec,
                             directory_.ReadEnrolledSpec());
    record_.has_moved_store |=
        ChangesStoreDirectory(change_.former_spec, enrolled_spec) &&
        (std::ranges::any_of(enrolled_spec.ListNodes(),
                             [this](const station::NodeName& node) {
                               return node.role == net::NodeRole::kCoordinator && IsChanged(node);
                             }) ||
         std::ranges::any_of(SelectCoordinatorBoards(change_.boards),
                             std::bind_front(&StationUpdate::HasEnrolledFiles, this)));
    if (!record_.has_moved_store || !options_.is_all_at_once) return {};
    return MakeError(StatusCode::kConflict,
                     "an interrupted update has changed the coordinators' data_directory, so "
                     "--all-at-once would start them with outdated stores; finish or undo that "
                     "change in an update without that option");
  }

  // False if FindInstalledSpec has only assumed that `board` has the enrolled station.toml.
  bool IsFormerSpecVerified(const station::ReportingBoard& board) const {
    if (is_resumed_ || HasEnrolledSpec(board)) return true;
    // If no coordinator has the enrolled station.toml, FindInstalledSpec has fetched theirs.
    return is_key_verified_ &&
           (record_.missed_nodes.contains(station::FormatNodeName(board.nodes[0].name)) ||
            std::ranges::none_of(SelectCoordinatorBoards(change_.boards),
                                 std::bind_front(&StationUpdate::HasEnrolledSpec, this)));
  }

  // Checks the change, and records it.
  Status PrepareUpdate(client::StationClient& client) {
    if (options_.replaces_api_key) CODEDLM_RETURN_IF_ERROR(CheckDefaultKeyFile(change_.spec));
    is_resumed_ = record_.IsInProgress();
    if (is_resumed_) CODEDLM_RETURN_IF_ERROR(CheckRecordIsCurrent());
    is_key_verified_ = key_refusal_.IsOk();
    CODEDLM_ASSIGN_OR_RETURN(
        const std::string former_text,
        is_resumed_ ? ReadSpecText(record_.GetFormerDirectory()) : FindInstalledSpec(client));
    CODEDLM_ASSIGN_OR_RETURN(change_.former_spec,
                             station::ParseSpecText(former_text, "the former station.toml"));
    std::string key_error =
        key_refusal_.IsOk()
            ? "no coordinator answers, and their boards have other files than this directory"
            : fmt::format("a coordinator refuses the key ({})", key_refusal_.GetMessage());
    CODEDLM_ASSIGN_OR_RETURN(const NodeNames unverified_nodes, CheckDivergentCoordinators(client));
    if (is_key_verified_ && !unverified_nodes.empty()) {
      is_key_verified_ = false;
      key_error = fmt::format("there is no answer from {}, whose files differ from this directory",
                              JoinUpdateNodeNames(unverified_nodes));
    }
    if (!is_key_verified_ && !options_.replaces_api_key) {
      return MakeError(
          StatusCode::kPermissionDenied,
          "{}, so {} may be a replaced key. Use the current copy of this directory, or compare its "
          "station.toml with the station and run the command with --new-api-key --all-at-once",
          key_error, directory_.GetApiKeyFile().string());
    }
    if (is_resumed_) CODEDLM_RETURN_IF_ERROR(CheckInterruptedMove());
    // The boards of an interrupted --all-at-once may have different codes or addresses.
    record_.is_all_at_once |= options_.is_all_at_once;
    if (!key_refusal_.IsOk() && !record_.is_all_at_once) {
      return key_refusal_.AddContext(
          "a coordinator that refuses the key cannot be drained, so the update needs "
          "--all-at-once");
    }
    if (record_.is_all_at_once) {
      CODEDLM_RETURN_IF_ERROR(CheckReportedStoreDirectories(
          change_, std::bind_front(&StationUpdate::IsFormerSpecVerified, this)));
    }
    CODEDLM_RETURN_IF_ERROR(
        CheckStationChange(directory_, change_, record_.is_all_at_once, client));
    if (change_.boards.empty() &&
        std::ranges::any_of(change_.missing_nodes,
                            std::bind_front(&StationUpdate::MayHaveBoard, this))) {
      return MakeError(StatusCode::kUnavailable,
                       "no board with the join file runs {}; if this computer's broadcasts do not "
                       "reach the boards, give --board-addresses",
                       JoinUpdateNodeNames(change_.missing_nodes));
    }

    rollback_key_ = record_.api_keys.back();
    if (options_.replaces_api_key) {
      CODEDLM_RETURN_IF_ERROR(directory_.WriteNewApiKey());
      CODEDLM_ASSIGN_OR_RETURN(const std::string key,
                               station::ReadSecretFile(directory_.GetApiKeyFile()));
      record_.AddApiKey(key);
      if (!is_key_verified_ || !is_key_order_known_) rollback_key_ = key;
    }
    for (const station::ReportingBoard& board : change_.boards) {
      for (const station::ReportedNode& node : board.nodes)
        record_.found_digests.insert(node.files_digest);
    }
    if (record_.former_status.is_null()) record_.former_status = change_.status;
    needs_drain_ =
        !change_.status.is_null() && client::GetText(change_.status, "health") != "paused";
    return is_resumed_ ? record_.SaveProgress()
                       : record_.BeginUpdate(former_text, SelectCoordinatorBoards(change_.boards),
                                             HasMissingCoordinatorBoard());
  }

  Status ApplyNewFiles(client::StationClient& former_client) {
    CODEDLM_RETURN_IF_ERROR(EnrollSpec(directory_));
    former_client.SetAlternativeKeys(record_.api_keys);
    if (!is_resumed_) return DistributeFiles(change_.boards, former_client);
    ReportingBoards unchecked_boards = change_.boards;  // The interrupted run has updated these.
    std::erase_if(unchecked_boards, [&](const station::ReportingBoard& board) {
      return !IsChanged(board.nodes[0].name) || !HasEnrolledFiles(board);
    });
    CODEDLM_RETURN_IF_ERROR(installer_.UpdateBoards(unchecked_boards));
    if (record_.is_all_at_once) {
      CODEDLM_RETURN_IF_ERROR(installer_.CheckInstalledBoards());
      // That run has drained the station, whose store stops until all have their new addresses.
      if (!unchecked_boards.empty() && ChangesAddresses(change_)) needs_drain_ = false;
    } else {
      CODEDLM_RETURN_IF_ERROR(
          WaitForNodes(OmitStoppedNonVoters(unchecked_boards, change_.status), former_client));
      CODEDLM_RETURN_IF_ERROR(EndDrains(former_client));
    }
    return DistributeFiles(change_.boards, former_client);
  }

  bool MovesStore() const {
    return record_.has_moved_store || ChangesStoreDirectory(change_.former_spec, change_.spec);
  }

  // Ends the update only if every board that it has changed confirms the former files.
  Status RestoreFormerFiles() {
    NodeNames missing_nodes;
    const ReportingBoards boards =
        installer_.FindMemberBoards(change_.former_spec, coordinator_generations_, missing_nodes);
    NodeNames unreached_nodes = missing_nodes;
    std::erase_if(unreached_nodes, [&](const station::NodeName& node) { return !IsChanged(node); });
    if (!boards.empty() || unreached_nodes.empty()) {
      CODEDLM_RETURN_IF_ERROR(DistributeFormerFiles(boards).AddContext(
          fmt::format("the rollback failed too; correct station.toml, and run the command {}",
                      MovesStore() ? "again" : "with --all-at-once")));
    }
    if (!unreached_nodes.empty()) {
      return MakeError(StatusCode::kUnavailable,
                       "the update failed, and its rollback has not reached {}; run the command "
                       "again, which continues with the present station.toml",
                       JoinUpdateNodeNames(unreached_nodes));
    }
    CODEDLM_RETURN_IF_ERROR(RecordMissedNodes(missing_nodes).GetStatus());
    record_.AddApiKey(rollback_key_);
    return record_.EndUpdate();
  }

  // Ends the drain of a failed --all-at-once. It remains if no coordinator could run the waiting
  // requests, which would otherwise be refused.
  void ResumeWorkingStation(client::StationClient& client) const {
    if (!record_.is_all_at_once || record_.has_operator_drain) return;
    const Result<Json> status = FetchBestStatus(client);
    if (!status.IsOk() || std::ranges::none_of(ListStatusNodes(*status), [&](StatusNode node) {
          return node.is_coordinator && node.IsServing(*status);
        })) {
      return;
    }
    if (const Status result = EndStationDrain(client); !result.IsOk()) {
      PrintProgress("The station is still drained; run 'codedlm resume': " + result.GetMessage());
    }
  }

  Status DistributeFormerFiles(const ReportingBoards& boards) {
    Result<client::StationClient> client = CreateClient(directory_);
    if (!client.IsOk()) client = CreateClient(record_.GetFormerDirectory());
    CODEDLM_RETURN_IF_ERROR(client.GetStatus());
    CODEDLM_RETURN_IF_ERROR(WriteApiKey(rollback_key_));
    CODEDLM_RETURN_IF_ERROR(EnrollSpec(record_.GetFormerDirectory()));
    CODEDLM_RETURN_IF_ERROR(DistributeFiles(boards, *client));
    // A board's last report may precede its installation of the new files.
    return installer_.UpdateBoards(SelectChangedBoards(boards));
  }

  ReportingBoards SelectChangedBoards(ReportingBoards boards) const {
    // In the rollback of a coordinator's removal, only the board's second node may be changed.
    std::erase_if(boards, [&](const station::ReportingBoard& board) {
      return std::ranges::none_of(board.nodes,
                                  [&](const auto& node) { return IsChanged(node.name); });
    });
    return boards;
  }

  Status RecordChangedBoards(const ReportingBoards& boards) {
    for (const station::ReportingBoard& board : boards) {
      for (const station::ReportedNode& node : board.nodes) {
        record_.changed_nodes.insert(station::FormatNodeName(node.name));
        if (node.name.role == net::NodeRole::kCoordinator) record_.has_moved_store = MovesStore();
      }
    }
    return record_.SaveProgress();
  }

  // `outdated_client` has the addresses of the coordinators that lack the files.
  Status DistributeFiles(const ReportingBoards& boards, client::StationClient& outdated_client) {
    CODEDLM_ASSIGN_OR_RETURN(client::StationClient client, CreateClient(directory_));
    ReportingBoards outdated_boards;
    for (const station::ReportingBoard& board : boards) {
      CODEDLM_ASSIGN_OR_RETURN(const auto changed_files, installer_.ListChangedFiles(board));
      if (!changed_files.empty()) outdated_boards.push_back(board);
    }
    updated_count_ = outdated_boards.size();
    CODEDLM_RETURN_IF_ERROR(record_.RecordSentFiles());
    if (!record_.is_all_at_once) {
      CODEDLM_RETURN_IF_ERROR(UpdateInTurn(outdated_boards, client));
      ReportingBoards non_voters = SelectChangedBoards(boards);
      std::erase_if(non_voters,
                    [this](const auto& board) { return !IsNonVoter(board.nodes[0].name); });
      return non_voters.empty() ? Status() : WaitForNodes(non_voters, client);
    }
    // Requests that wait in a drained station are not refused, however long the restart takes.
    if (!outdated_boards.empty() && std::exchange(needs_drain_, false)) {
      CODEDLM_RETURN_IF_ERROR(RecordFormerVersionDrains(outdated_client));
      CODEDLM_RETURN_IF_ERROR(
          DrainStation(outdated_client, options_.timeout, /*skips_paused_station=*/true));
    }
    CODEDLM_RETURN_IF_ERROR(RecordChangedBoards(outdated_boards));
    CODEDLM_RETURN_IF_ERROR(installer_.UpdateBoards(SelectChangedBoards(boards)));
    CODEDLM_RETURN_IF_ERROR(WaitForNodes(boards, client));
    CODEDLM_RETURN_IF_ERROR(EndDrains(client));
    // A voter can be ready briefly, before it finds that its disk is from an earlier epoch. The
    // write of EndDrains succeeds only after that.
    return WaitForNodes(boards, client);
  }

  // Call this before a drain of `node`. An earlier drain that the record lacks is the operator's.
  Status RecordDrain(const client::StationClient& client, const Json& status, StatusNode node) {
    if (!node.is_coordinator || (node.IsInContact(status) && IsCoordinatorDrained(client, node.id)))
      return {};
    record_.drained_nodes.insert(FormatCoordinatorName(node.id));
    return record_.SaveProgress();
  }

  Result<StatusNodes> RecordAndDrainBoard(client::StationClient& client, StatusNode node) {
    CODEDLM_ASSIGN_OR_RETURN(const Json status, FetchBestStatus(client));
    if (IsListed(status, node)) {
      CODEDLM_RETURN_IF_ERROR(RecordDrain(client, status, ListBoardNodes(status, node).front()));
    }
    return DrainBoard(client, node, options_.timeout);
  }

  // DrainStation can also drain the coordinators of an earlier version.
  Status RecordFormerVersionDrains(const client::StationClient& client) {
    for (const StatusNode node : ListStatusNodes(change_.status)) {
      if (client::GetText(node.GetEntry(change_.status), "version") == GetVersion()) continue;
      CODEDLM_RETURN_IF_ERROR(RecordDrain(client, change_.status, node));
    }
    return {};
  }

  // A coordinator that got the enrolled files during the interrupted run has restarted, so its
  // present drain is the operator's. A record of version 0.3.0 has no digests that show this.
  void RemoveEndedDrains() {
    if (record_.found_digests.empty()) return;
    for (const station::ReportingBoard& board : SelectCoordinatorBoards(change_.boards)) {
      const station::ReportedNode& node = board.nodes[0];
      if (!record_.found_digests.contains(node.files_digest) && HasEnrolledFiles(board)) {
        record_.drained_nodes.erase(station::FormatNodeName(node.name));
      }
    }
  }

  bool HasOwnDrain(size_t coordinator_id) const {
    return record_.drained_nodes.contains(FormatCoordinatorName(coordinator_id));
  }

  Status EndStationDrain(client::StationClient& client) const {
    return ResumeStation(client, std::bind_front(&StationUpdate::HasOwnDrain, this));
  }

  // A rolling update drains only coordinators, so it leaves a drain of the station in effect.
  Status EndDrains(client::StationClient& client) const {
    if (!record_.is_all_at_once) {
      for (size_t id = 0; id < client.GetUrlCount(); ++id) {
        if (HasOwnDrain(id)) EndCoordinatorDrain(client, id);
      }
      return {};
    }
    return WaitForCompletion(options_.timeout, [&]() -> Result<std::string> {
      CODEDLM_RETURN_IF_ERROR(record_.has_operator_drain ? RenewStationDrain(client)
                                                         : EndStationDrain(client));
      return std::string();
    });
  }

  // An update can add or remove only such a coordinator.
  bool IsNonVoter(const station::NodeName& node) const {
    return node.role == net::NodeRole::kCoordinator &&
           node.id >= store::GetVoterCount(change_.spec.coordinators.size());
  }

  // A removed coordinator stays suspended until the voters' files have it again, so it can be
  // neither drained nor awaited before then.
  ReportingBoards OmitStoppedNonVoters(ReportingBoards boards, const Json& status) const {
    for (station::ReportingBoard& board : boards) {
      std::erase_if(board.nodes, [&](const station::ReportedNode& reported) {
        const StatusNode node = ConvertNodeName(reported.name);
        return IsNonVoter(reported.name) && (!IsListed(status, node) || !node.IsInContact(status));
      });
    }
    std::erase_if(boards, [](const station::ReportingBoard& board) { return board.nodes.empty(); });
    return boards;
  }

  Status UpdateInTurn(ReportingBoards boards, client::StationClient& client) {
    if (boards.empty()) return {};
    CODEDLM_ASSIGN_OR_RETURN(const Json status, FetchBestStatus(client));
    // A board that does not serve costs no margin, and its repair can add some. A suspended
    // coordinator must have its files, and so the present key, before the voters let it run.
    std::ranges::stable_sort(boards, {}, [&](const station::ReportingBoard& board) {
      const StatusNode node = ConvertNodeName(board.nodes[0].name);
      return std::tuple(!node.is_coordinator, IsListedAsServing(status, node),
                        IsListed(status, node));
    });
    for (const station::ReportingBoard& board : boards) {
      const StatusNode node = ConvertNodeName(board.nodes[0].name);
      const ReportingBoards awaited_boards = OmitStoppedNonVoters({board}, status);
      const Result<StatusNodes> drained_nodes =
          awaited_boards.empty()
              ? StatusNodes{node}
              : RecordAndDrainBoard(client, ConvertNodeName(awaited_boards[0].nodes[0].name));
      CODEDLM_RETURN_IF_ERROR(drained_nodes.GetStatus().AddContext(
          MovesStore() ? "a change of the coordinators' data_directory needs a node to spare"
                       : "a station without a node to spare needs --all-at-once"));
      Status result = RecordChangedBoards({board});
      if (result.IsOk()) result = installer_.UpdateBoards({board});
      // Only a restart ends a drain. A failed installation restarts nothing, and the status can
      // name a coordinator on another board.
      if (const StatusNode first = drained_nodes->front();
          first.is_coordinator && HasOwnDrain(first.id) && (!result.IsOk() || first != node)) {
        EndCoordinatorDrain(client, first.id);
      }
      CODEDLM_RETURN_IF_ERROR(result);
      if (record_.drained_nodes.erase(station::FormatNodeName(board.nodes[0].name)) > 0) {
        CODEDLM_RETURN_IF_ERROR(record_.SaveProgress());
      }
      CODEDLM_RETURN_IF_ERROR(WaitForNodes(awaited_boards, client));
      PrintProgress(fmt::format("Restarted the board of {}.", node.GetName()));
    }
    return {};
  }

  // A node that served before the update must serve again, and a coordinator must have the store.
  bool HasRecovered(const Json& status, StatusNode node) const {
    if (!IsListed(status, node)) return true;
    const std::string state = node.GetState(status);
    if (!IsListedAsServing(record_.former_status, node)) {
      return !node.is_coordinator || (state != "unavailable" && state != "recovering");
    }
    return state == "ready" || state == "impaired" || state == "excluded";
  }

  StatusNodes ListPendingNodes(const Json& status, const ReportingBoards& boards) const {
    StatusNodes pending_nodes;
    for (const station::ReportingBoard& board : boards) {
      for (const station::ReportedNode& reported : board.nodes) {
        const StatusNode node = ConvertNodeName(reported.name);
        if (!HasRecovered(status, node)) pending_nodes.push_back(node);
      }
    }
    return pending_nodes;
  }

  Status WaitForNodes(const ReportingBoards& boards, client::StationClient& client) {
    return WaitForCompletion(options_.timeout, [&]() -> Result<std::string> {
      installer_.ServeBoards(std::chrono::seconds(1));  // Heartbeats report a restart by then.
      CODEDLM_RETURN_IF_ERROR(installer_.CheckInstalledBoards());
      const Result<Json> status = FetchBestStatus(client);
      if (!status.IsOk()) return std::string("waiting for a coordinator to answer");
      const StatusNodes pending_nodes = ListPendingNodes(*status, boards);
      if (pending_nodes.empty()) return std::string();
      uint32_t shard_count = 0;
      for (const Json& device : status->at("devices")) {
        shard_count += device.at("loaded_shards").get<uint32_t>();
      }
      return fmt::format("waiting for {}; the devices have {} shards", JoinNodeNames(pending_nodes),
                         shard_count);
    });
  }

  // Whether the node's files differ from those before the update.
  Result<bool> HasNewFiles(const station::StationSpec& former_spec,
                           const station::NodeName& node) const {
    if (!directory_.CheckNodeExists(former_spec, node).IsOk()) return true;
    CODEDLM_ASSIGN_OR_RETURN(
        const auto former_files,
        station::MakeNodeFiles(record_.GetFormerDirectory().GetTemplateDirectory(), node, {}));
    CODEDLM_ASSIGN_OR_RETURN(const auto files,
                             station::MakeNodeFiles(template_directory_.GetPath(), node, {}));
    return station::ComputeFilesDigest(former_files) != station::ComputeFilesDigest(files);
  }

  // A node that runs without a board's report or serial was installed by hand, and no later run can
  // confirm its files. A coordinator can still show that it has the present key.
  Result<bool> IsBeyondUpdates(const station::NodeName& name) const {
    const StatusNode node = ConvertNodeName(name);
    if (!IsListed(change_.status, node) || !node.IsInContact(change_.status)) return false;
    if (MayHaveBoard(name)) return false;
    if (!node.is_coordinator) return true;
    CODEDLM_ASSIGN_OR_RETURN(
        const client::StationClient client,
        client::StationClient::Create(
            {.directory = directory_.GetPath(), .api_key_file = directory_.GetApiKeyFile()}));
    const std::vector<Status> replies = ProbeCoordinators(client);
    return node.id < replies.size() && replies[node.id].IsOk();
  }

  // Returns those of `missing_nodes` that this or an earlier update concerns.
  Result<NodeNames> RecordMissedNodes(const NodeNames& missing_nodes) {
    CODEDLM_ASSIGN_OR_RETURN(const station::StationSpec former_spec,
                             record_.GetFormerDirectory().ReadSpec());
    const std::set<std::string> earlier_nodes = std::exchange(record_.missed_nodes, {});
    CODEDLM_ASSIGN_OR_RETURN(const station::StationSpec spec, directory_.ReadEnrolledSpec());
    // The board of a removed coordinator keeps its key, and runs it again if an update adds it.
    std::set<std::string> former_nodes = earlier_nodes;
    for (const station::NodeName& node : former_spec.ListNodes())
      former_nodes.insert(station::FormatNodeName(node));
    for (const station::NodeName& node : spec.ListNodes())
      former_nodes.erase(station::FormatNodeName(node));
    std::ranges::copy_if(former_nodes,
                         std::inserter(record_.missed_nodes, record_.missed_nodes.end()),
                         [](const std::string& name) {
                           return name.starts_with(net::GetRoleName(net::NodeRole::kCoordinator));
                         });
    NodeNames missed_nodes;
    for (const station::NodeName& node : missing_nodes) {
      if (!directory_.CheckNodeExists(spec, node).IsOk()) continue;
      const std::string name = station::FormatNodeName(node);
      if (!directory_.CheckNodeExists(former_spec, node).IsOk() &&
          (node.role == net::NodeRole::kDevice ||
           (!earlier_nodes.contains(name) && !admitted_board_nodes_.contains(name)))) {
        continue;
      }
      CODEDLM_ASSIGN_OR_RETURN(const bool has_new_files, HasNewFiles(former_spec, node));
      const bool is_concerned = has_new_files || IsChanged(node);
      if (!is_concerned && !earlier_nodes.contains(name)) continue;
      CODEDLM_ASSIGN_OR_RETURN(const bool is_beyond_updates, IsBeyondUpdates(node));
      if (!is_beyond_updates) record_.missed_nodes.insert(name);
      if (!is_beyond_updates || is_concerned) missed_nodes.push_back(node);
    }
    return missed_nodes;
  }

  // A coordinator without a [[coordinators]] table gets no files, so it keeps the former key. Its
  // board stops it on the reply of an updated coordinator.
  Status WaitForRemovedCoordinators() const {
    const size_t count = change_.spec.coordinators.size();
    if (count >= change_.former_spec.coordinators.size()) return {};
    CODEDLM_ASSIGN_OR_RETURN(const client::StationClient client,
                             CreateClient(record_.GetFormerDirectory()));
    return WaitForCompletion(options_.timeout, [&]() -> Result<std::string> {
      const std::vector<Status> replies = ProbeCoordinators(client);
      for (size_t id = count; id < replies.size(); ++id) {
        if (replies[id].IsOk())
          return fmt::format("waiting for the removed coordinator {} to stop", id);
      }
      return std::string();
    });
  }

  // Fails if a node that has no running board lacks a change.
  Result<std::string> FinishUpdate() {
    CODEDLM_RETURN_IF_ERROR(WaitForRemovedCoordinators().AddContext(
        change_.missing_nodes.empty()
            ? "all other boards are updated; switch off the removed coordinator, and run the "
              "command again"
            : fmt::format("the update has not reached {}, which no board with the join file runs; "
                          "run the command again, and switch off the removed coordinator once the "
                          "other coordinators are updated",
                          JoinUpdateNodeNames(change_.missing_nodes))));
    if (record_.has_operator_drain) {
      PrintProgress("The station was drained before the update; run 'codedlm resume'.");
    }
    CODEDLM_ASSIGN_OR_RETURN(
        const std::string former_key,
        station::ReadSecretFile(record_.GetFormerDirectory().GetTemplateDirectory() /
                                station::kApiKeyFileName));
    const std::string key_line =
        record_.api_keys.back() == former_key
            ? ""
            : fmt::format("\nThe new key is in {}.", directory_.GetApiKeyFile().string());
    CODEDLM_ASSIGN_OR_RETURN(const NodeNames missed_nodes,
                             RecordMissedNodes(change_.missing_nodes));
    CODEDLM_RETURN_IF_ERROR(record_.EndUpdate());
    if (!missed_nodes.empty() && change_.boards.empty()) {
      return MakeError(
          StatusCode::kUnavailable,
          "the nodes' directories are updated, but no board with the join file runs {}; "
          "install those directories on their hosts, and run the command again without options{}",
          JoinUpdateNodeNames(missed_nodes), key_line.empty() ? "" : "." + key_line);
    }
    if (!missed_nodes.empty()) {
      return MakeError(
          StatusCode::kUnavailable,
          "all other boards are updated, but no board with the join file runs {}; run "
          "the command again when one does, which may be an approved spare. A spare that was "
          "approved as a coordinator before a key change needs a new image and approval{}",
          JoinUpdateNodeNames(missed_nodes), key_line.empty() ? "" : "." + key_line);
    }
    std::string report = fmt::format("Boards updated: {}.", updated_count_);
    for (const station::NodeName& name : change_.missing_nodes) {
      const std::string node = ConvertNodeName(name).GetName();
      report += directory_.CheckNodeExists(change_.former_spec, name).IsOk()
                    ? fmt::format(
                          "\nNo board with the join file runs {}, which this change does "
                          "not concern.",
                          node)
                    : fmt::format("\nApprove a board for {}.", node);
    }
    return report + key_line;
  }

  const station::StationDirectory& directory_;
  const station::StationDirectory template_directory_;  // Its station.toml is the enrolled one.
  UpdateRecord record_;
  station::StationInstaller installer_;
  const UpdateOptions& options_;
  StationChange change_;
  std::map<uint32_t, uint32_t> coordinator_generations_;  // By id; empty without the store.
  // By FormatNodeName. The store has a board's serial for each of these, or may still get it.
  std::set<std::string> admitted_board_nodes_;
  bool are_admissions_known_ = false;
  Status key_refusal_;  // The reply of a coordinator that accepts none of the record's keys.
  bool is_key_verified_ = true;
  bool is_key_order_known_ = true;  // Whether CollectApiKeys has found the latest key.
  std::string rollback_key_;  // The former key, unless it may have been replaced before this run.
  bool is_resumed_ = false;
  bool needs_drain_ = false;
  size_t updated_count_ = 0;
};

}  // namespace

Result<std::string> UpdateStation(const station::StationDirectory& directory,
                                  const UpdateOptions& options) {
  CODEDLM_ASSIGN_OR_RETURN(UpdateRecord record, UpdateRecord::Read(directory));
  return StationUpdate(directory, std::move(record), options).RunUpdate();
}

}  // namespace codedlm::admin
