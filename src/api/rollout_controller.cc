#include "api/rollout_controller.h"

#include <spdlog/spdlog.h>

#include "admin/update_check.h"
#include "api/json_response.h"
#include "api/status_format.h"
#include "coordinator/models/model_changer.h"
#include "library/library_replica.h"
#include "station/config_parser.h"

namespace codedlm::api {
namespace {

constexpr Duration kRolloutTickInterval = std::chrono::milliseconds(250);
// A settled board reports every 10 s.
constexpr Duration kRosterFillDuration = std::chrono::seconds(12);
constexpr size_t kMaxAwaitedTextCount = 20000;

admin::StatusNode ConvertNodeName(const station::NodeName& name) {
  return {name.role == net::NodeRole::kCoordinator, name.id};
}

// Compares the configuration that a device runs with `spec`. Up to version 0.5.0 it reports none.
const char* GetDeviceConfigState(const station::StationDirectory& directory,
                                 const station::StationSpec& spec, const station::NodeName& name,
                                 std::span<const coordinator::DeviceReport> reports) {
  if (name.id >= reports.size() || !reports[name.id].board.config_digest) return "unknown";
  const std::filesystem::path path = directory.GetConfigFile(name);
  const auto compute_digest = [&]() -> Result<uint64_t> {
    CODEDLM_ASSIGN_OR_RETURN(const std::string text, directory.FormatNodeConfig(spec, name));
    CODEDLM_ASSIGN_OR_RETURN(const toml::table table, station::ParseToml(text, path));
    CODEDLM_ASSIGN_OR_RETURN(const station::DeviceConfig config,
                             station::ParseDeviceConfig(table, path, station::FileAccess::kNone));
    return config.config_digest;
  };
  const Result<uint64_t> digest = compute_digest();
  if (!digest.IsOk()) return "unknown";
  return *digest == reports[name.id].board.config_digest ? "current" : "outdated";
}

// The operator's commands check a coordinator's certificate against its host. A coordinator that
// cannot read the file fails to start, which rolls the update back.
Status CheckNewHttpsCertificate(const admin::StationChange& change,
                                const station::CoordinatorConfig& config) {
  const auto get_path = [](const station::StationSpec& spec) -> std::string {
    return spec.coordinator_options["https_certificate_file"].value_or("");
  };
  const std::string path = get_path(change.spec);
  if (path.empty() || path == get_path(change.previous_spec) ||
      config.id >= change.spec.coordinators.size())
    return {};
  const std::string& host = change.spec.coordinators[config.id].host;
  const auto certificate = station::ReadCertificate(config.directory / path);
  if (!certificate.IsOk() || station::ListsHost(**certificate, host)) return {};
  return MakeError(StatusCode::kInvalidArgument,
                   "https_certificate_file = {} of coordinator {} does not list its host {}, so "
                   "the operator's commands would refuse it",
                   FormatJson(path), config.id, host);
}

// The station keeps trying a stalled board after the rollout, but no command waits for that.
std::string DescribeAwaited(const station::SpecRecord& record, const admin::RolloutView& view,
                            bool is_stored) {
  const auto is_settled = [&](const admin::RolloutBoard& board) {
    return record.stalled_boards.contains(board.GetName()) || !board.rejection_reason.empty() ||
           !(board.is_outdated || board.is_starting);
  };
  if (!record.stalled_boards.empty() && record.rollout.previous_toml.empty() &&
      !record.rollout.owns_station_drain && std::ranges::all_of(view.boards, is_settled)) {
    return {};
  }
  const admin::RolloutStep step = admin::PlanRollout(record, view);
  const bool is_committed = is_stored && step.record == record;
  return step.awaited.empty() && !is_committed ? "waiting for a write to the store" : step.awaited;
}

}  // namespace

RolloutController::RolloutController(EventLoop& loop, coordinator::RequestLog& log,
                                     ApiOptions options, SpecReplica& spec,
                                     const BoardService& boards)
    : loop_(loop),
      log_(log),
      options_(std::move(options)),
      spec_(spec),
      boards_(boards),
      start_time_(loop.GetTime()),
      progress_time_(start_time_),
      timer_(loop, kRolloutTickInterval, [this] { RunTick(); }) {}

Json RolloutController::FormatOwnStatus() const {
  return FormatStatus(options_, boards_.GetPolicy(), log_.GetState(), {});
}

std::vector<station::ReportingBoard> RolloutController::ListMemberBoards(
    const station::StationSpec& spec) const {
  std::vector<station::ReportingBoard> boards = boards_.ListBoards();
  if (boards.empty()) return boards;
  // A coordinator's board of version 0.4.0 does not report its configuration.
  std::erase_if(boards, [](const station::ReportingBoard& board) {
    return !board.coordinator_data_directory.empty() && board.coordinator_config_digest.empty();
  });
  const AdmissionPolicy policy = boards_.GetPolicy();
  std::map<uint32_t, uint32_t> generations;
  for (uint32_t id = 0; id < policy.status.coordinators.size(); ++id) {
    generations[id] = policy.GetGeneration({net::NodeRole::kCoordinator, id});
  }
  return station::SelectMemberBoards(spec, generations, std::move(boards));
}

const station::StationSpec& RolloutController::GetParsedSpec() {
  const station::SpecRecord& record = spec_.GetRecord();
  if (std::exchange(parsed_revision_, record.revision) != record.revision) {
    const Result<station::StationSpec> spec = station::ParseSpecText(record.content.station_toml);
    parsed_spec_ = spec.IsOk() ? *spec : station::StationSpec{{.device_count = 0}};
  }
  return parsed_spec_;
}

bool RolloutController::HasSpecFiles(const station::ReportingBoard& board,
                                     const station::ReportedNode& node) {
  const station::SpecRecord& record = spec_.GetRecord();
  const std::string input = fmt::format("{} {} {} {}", record.revision, board.key_fingerprint,
                                        node.files_digest, board.coordinator_config_digest);
  FilesCheck& check = files_checks_[station::FormatNodeName(node.name)];
  if (check.input != input) {
    check = {input, station::HasSpecFiles(options_.config.directory, record, board, node)};
  }
  return check.is_current;
}

admin::RolloutBoard RolloutController::CompareBoard(const station::ReportingBoard& board) {
  admin::RolloutBoard result{.is_starting = board.is_starting,
                             .has_error = !board.error.empty(),
                             .is_on_trial = board.is_on_trial};
  for (const station::ReportedNode& node : board.nodes) {
    result.nodes.push_back(ConvertNodeName(node.name));
    result.is_outdated |= !HasSpecFiles(board, node);
  }
  if (board.rejected_revision == spec_.GetRecord().revision) {
    result.rejection_reason = board.rejection_reason;
    result.has_write_error = board.has_write_error;
  }
  return result;
}

// Leaves `status` and `stalled_time` to the caller.
admin::RolloutView RolloutController::ObserveStation() {
  const station::StationSpec& spec = GetParsedSpec();
  admin::RolloutView view;
  for (const station::ReportingBoard& board : ListMemberBoards(spec)) {
    view.boards.push_back(CompareBoard(board));
  }
  view.are_all_boards_known = !boards_.AcceptsBoards() ||
                              view.boards.size() >= spec.ListBoards().size() ||
                              loop_.GetTime() - start_time_ >= kRosterFillDuration;
  const std::string digest = station::ComputeConfigDigest(spec_.GetRecord().content);
  for (uint32_t id = 0; id < spec.coordinators.size(); ++id) {
    if (log_.GetNodeRecord({true, id}).config_digest == digest) {
      view.updated_coordinator_ids.insert(id);
    }
  }
  const coordinator::StationStatus status = log_.GetStationStatus();
  view.is_station_drained = status.maintenance.is_drained;
  view.open_answer_count = status.open_answer_count;
  // Held requests wait for the end of the station's drain, which permits any restart.
  view.is_idle =
      status.is_coordinator_drained &&
      status.coordinators[status.coordinator_id].owned_request_count == 0 &&
      status.open_answer_count == (view.is_station_drained ? status.open_held_answer_count : 0) &&
      options_.model_changer->CountUnreplicatedModels() == 0 &&
      (options_.library == nullptr || !options_.library->HasOnlyCopy());
  return view;
}

// A drain from before the rollout is the operator's, and stays.
void RolloutController::UpdateOwnDrain(const station::SpecRecord& record) {
  const std::string name =
      station::FormatNodeName({net::NodeRole::kCoordinator, options_.config.id});
  const bool needs_drain =
      record.rollout.draining_board == name ||
      (owns_coordinator_drain_ && record.rollout.released_boards.contains(name) &&
       station::ComputeConfigDigest(record.content) !=
           station::ComputeConfigDigest(spec_.GetRunningContent()));
  if (needs_drain && !log_.GetStationStatus().is_coordinator_drained) {
    owns_coordinator_drain_ = true;
    log_.SetCoordinatorDrained(true);
  } else if (!needs_drain && std::exchange(owns_coordinator_drain_, false)) {
    log_.SetCoordinatorDrained(false);
  }
}

// A node that keeps restarting repeats its earlier states, which is no progress.
bool RolloutController::IsProgress(const admin::RolloutStep& step) const {
  return step.record != planned_record_ ||
         step.drain_token_count.value_or(drain_token_count_) != drain_token_count_ ||
         (awaited_texts_.size() < kMaxAwaitedTextCount && !awaited_texts_.contains(step.awaited));
}

void RolloutController::RunTick() {
  if (!spec_.IsStored()) {
    progress_time_ = loop_.GetTime();
    return;
  }
  const station::SpecRecord record = spec_.GetRecord();
  UpdateOwnDrain(record);
  if (is_writing_) return;
  admin::RolloutStep step{record};
  const bool is_running = record.rollout != station::RolloutState();
  if (is_running || boards_.AcceptsBoards()) {
    admin::RolloutView view = ObserveStation();
    if (is_running || std::ranges::any_of(view.boards, &admin::RolloutBoard::is_outdated)) {
      view.status = FormatOwnStatus();
      step = admin::PlanRollout(record, view);
      if (!IsProgress(step)) {
        view.stalled_time = loop_.GetTime() - progress_time_;
        step = admin::PlanRollout(record, view);
      }
    }
  }
  if (IsProgress(step)) {
    if (std::exchange(planned_record_, step.record) != step.record) awaited_texts_.clear();
    if (awaited_texts_.size() == kMaxAwaitedTextCount) awaited_texts_.clear();
    awaited_texts_.insert(step.awaited);
    drain_token_count_ = step.drain_token_count.value_or(drain_token_count_);
    progress_time_ = loop_.GetTime();
  }
  if (step.record == record) return;
  spdlog::info("rollout of generation {}: {}", step.record.generation,
               step.awaited.empty() ? "complete" : step.awaited);
  is_writing_ = true;
  log_.UpdateSpec(spec_.ConvertUpdate([record, next = step.record](const auto& latest) {
    return latest == record ? next : latest;
  }),
                  guard_.WrapCallback([this](const Status&) { is_writing_ = false; }));
}

bool RolloutController::AreNodesWorking(const station::ReportingBoard& board) const {
  const coordinator::StationStatus status = log_.GetStationStatus();
  return !board.is_starting && std::ranges::all_of(board.nodes, [&](const auto& node) {
    const uint32_t id = node.name.id;
    if (node.name.role == net::NodeRole::kDevice) {
      // A shared board must not depend on the model for the confirmation of its coordinator.
      return board.nodes.size() > 1 ||
             (id < status.devices.size() &&
              status.devices[id].state != coordinator::DeviceState::kUnavailable);
    }
    return id < status.coordinators.size() &&
           status.coordinators[id].state != coordinator::CoordinatorState::kUnavailable &&
           status.coordinators[id].state != coordinator::CoordinatorState::kRecovering &&
           log_.GetNodeRecord({true, id}).config_digest == board.coordinator_config_digest;
  });
}

// Otherwise the operator's computer supplies them. For new addresses it supplies those of all
// coordinators, because the first restarts can stop the store before the last board has its files.
bool RolloutController::CanMakeCoordinatorFiles(const station::ReportedNode& node) {
  const station::StationSpec& spec = GetParsedSpec();
  const auto chain = station::ParseCertificates(node.certificates.certificate);
  return spec_.GetRunningContent().station_name == spec_.GetRecord().content.station_name &&
         !admin::ChangesAddresses({.coordinators = options_.config.coordinators}, spec) &&
         chain.IsOk() && station::ListsHost(*chain->front(), spec.coordinators[node.name.id].host);
}

// Until this coordinator runs the spec's list, the others may not know an added coordinator, and
// may still need a removed one.
void RolloutController::SetCoordinatorPresence(const station::ReportingBoard& board,
                                               proto::EnrollmentReply& reply) {
  if (board.nodes[0].name.role != net::NodeRole::kCoordinator) return;
  const uint32_t id = board.nodes[0].name.id;
  const bool is_in_spec = id < GetParsedSpec().coordinators.size();
  if (is_in_spec == (id < options_.config.coordinators.size())) {
    reply.set_is_coordinator_in_spec(is_in_spec);
  }
}

Status RolloutController::ExtendReply(const station::ReportingBoard& reporting_board,
                                      proto::EnrollmentReply& reply) {
  if (reporting_board.nodes.empty() || !spec_.IsStored()) return {};
  SetCoordinatorPresence(reporting_board, reply);
  if (spec_.GetRecord().rollout != station::RolloutState()) reply.set_is_settled(false);
  const std::vector<station::ReportingBoard> members = ListMemberBoards(GetParsedSpec());
  const auto board = std::ranges::find(members, reporting_board.key_fingerprint,
                                       &station::ReportingBoard::key_fingerprint);
  if (board == members.end()) return {};
  const station::SpecRecord& record = spec_.GetRecord();
  const admin::RolloutBoard state = CompareBoard(*board);
  const bool needs_files = state.is_outdated && state.rejection_reason.empty();
  reply.set_is_confirmed(AreNodesWorking(*board));
  if (needs_files || board->is_on_trial) reply.set_is_settled(false);
  if (!needs_files || !reply.nodes_to_install().empty() ||
      !admin::MayInstallFiles(record.rollout, state, FormatOwnStatus(),
                              log_.GetStationStatus().maintenance.is_drained)) {
    return {};
  }
  for (const station::ReportedNode& node : board->nodes) {
    if (HasSpecFiles(*board, node)) continue;
    if (node.name.role == net::NodeRole::kCoordinator && !CanMakeCoordinatorFiles(node)) return {};
    CODEDLM_ASSIGN_OR_RETURN(
        *reply.add_nodes_to_install(),
        station::MakeNodeFiles(options_.config.directory, record, node.name, node.certificates));
  }
  reply.set_spec_revision(record.revision);
  reply.set_trial_seconds(record.timeout_seconds);
  return {};
}

Result<station::SpecRecord> RolloutController::PlanChange(const station::SpecRecord& parent,
                                                          station::SpecContent content,
                                                          bool is_all_at_once) const {
  admin::StationChange change{.is_all_at_once = is_all_at_once || parent.rollout.is_all_at_once,
                              .status = FormatOwnStatus()};
  CODEDLM_ASSIGN_OR_RETURN(change.previous_spec,
                           station::ParseSpecText(parent.content.station_toml));
  CODEDLM_ASSIGN_OR_RETURN(change.spec, station::ParseSpecText(content.station_toml));
  if (!parent.rollout.previous_toml.empty()) {
    CODEDLM_ASSIGN_OR_RETURN(change.rollback_spec,
                             station::ParseSpecText(parent.rollout.previous_toml));
  }
  change.boards = ListMemberBoards(change.spec);
  CODEDLM_RETURN_IF_ERROR(admin::CheckStationChange(change));
  CODEDLM_RETURN_IF_ERROR(CheckNewHttpsCertificate(change, options_.config));
  if (content.station_toml != parent.content.station_toml) {
    CODEDLM_ASSIGN_OR_RETURN(const std::string config,
                             station::StationDirectory(options_.config.directory)
                                 .FormatNodeConfig(change.spec, {net::NodeRole::kCoordinator, 0}));
    if (const Status status = options_.check_config(config); !status.IsOk()) {
      return Status(StatusCode::kInvalidArgument, status.GetMessage());
    }
  }
  CODEDLM_ASSIGN_OR_RETURN(station::SpecRecord record,
                           station::MakeNextSpec(parent, std::move(content)));
  record.rollout.is_all_at_once = change.is_all_at_once;
  return record;
}

Json RolloutController::DescribeSpec() {
  const station::SpecRecord& record = spec_.GetRecord();
  Json body = {{"coordinator_id", options_.config.id},
               {"has_store", log_.CheckStoreAccess().IsOk()},
               {"spec", station::FormatSpecRecord(record)}};
  if (body["has_store"] == false) return body;
  admin::RolloutView view = ObserveStation();
  view.status = FormatOwnStatus();
  body["awaited"] = FormatOptionalText(DescribeAwaited(record, view, spec_.IsStored()));
  admin::MarkStalledBoards(record, view.boards);
  body["is_upgraded"] = true;  // `codedlm station update` of release 0.5.0 requires it.
  body["is_station_drained"] = view.is_station_drained;
  body["nodes"] = Json::array();
  const station::StationDirectory directory(options_.config.directory);
  const std::vector<coordinator::DeviceReport> devices = log_.GetStationStatus().devices;
  for (const station::NodeName& name : GetParsedSpec().ListNodes()) {
    const admin::StatusNode node = ConvertNodeName(name);
    const auto board = std::ranges::find_if(view.boards, [&](const admin::RolloutBoard& entry) {
      return std::ranges::count(entry.nodes, node) > 0;
    });
    const bool has_board = board != view.boards.end();
    const bool is_current =
        has_board ? !board->is_outdated : view.updated_coordinator_ids.contains(node.id);
    const char* state = is_current ? "current" : "outdated";
    if (!has_board && !node.is_coordinator)
      state = GetDeviceConfigState(directory, GetParsedSpec(), name, devices);
    body["nodes"].push_back(
        {{"node", station::FormatNodeName(name)},
         {"config", state},
         {"has_board", has_board},
         {"is_in_contact",
          node.id < view.status.at(node.GetListName()).size() && node.IsInContact(view.status)},
         {"error", FormatOptionalText(has_board ? board->rejection_reason : "")}});
  }
  return body;
}

}  // namespace codedlm::api
