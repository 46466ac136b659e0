#include "coordinator/remediation/remediation_controller.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "coordinator/remediation/spare_mutations.h"

namespace codedlm::coordinator {
namespace {

// Longer than the interval of the heartbeats, from which the status comes.
constexpr Duration kRemediationTickInterval = std::chrono::milliseconds(250);
constexpr size_t kMaxCodeChangeCount = 16;

// Otherwise this coordinator may be the one that is cut off.
bool HearsMostVoters(const StationStatus& status) {
  const std::span voters =
      std::span(status.coordinators).first(store::GetVoterCount(status.coordinators.size()));
  return 2 * std::ranges::count(voters, CoordinatorState::kUnavailable, &CoordinatorReport::state) <
         std::ssize(voters);
}

}  // namespace

RemediationController::RemediationController(Options options, EventLoop& loop, RequestLog& log)
    : options_(std::move(options)),
      loop_(loop),
      log_(log),
      view_{options_.code, options_.board_failure_timeout, options_.refusal_timeout},
      timer_(loop, kRemediationTickInterval, [this] { RunTick(); }) {}

// The timers count ticks, so they stand still while this coordinator cannot observe the station.
void RemediationController::RunTick() {
  log_.SetRecoveryExpected(false);
  const uint32_t engine_count = options_.get_engine_data_shard_count();
  const bool is_engine_new = std::exchange(previous_engine_count_, engine_count) != engine_count;
  if (!log_.CheckStoreAccess().IsOk()) return;
  view_.status = log_.GetStationStatus();
  if (!HearsMostVoters(view_.status)) return;
  view_.limits = options_.get_code_limits();
  // The others may have lowered k meanwhile, for devices that this engine still reports as ready.
  const TimePoint time = loop_.GetTime();
  if (2 * (time - std::exchange(observation_time_, time)) > view_.board_failure_timeout) {
    for (NodeTimers& timers : view_.devices) timers.present_time = {};
  }
  AdvanceTimers(kRemediationTickInterval, view_);
  log_.SetRecoveryExpected(IsRecoveryExpected(view_));
  // The status may still be that of the previous engine.
  if (is_writing_ || FinishReencoding(is_engine_new ? 0 : engine_count)) return;
  if (!StartTakeover() && !StartProbation()) StartReencoding();
}

// Requests wait for a re-encoding, but not for devices that have failed since its start.
bool RemediationController::FinishReencoding(uint32_t engine_count) {
  MaintenanceRecord record = view_.status.maintenance;
  const bool can_answer = engine_count == view_.GetDataShardCount() &&
                          view_.status.coordinators[view_.status.coordinator_id].CanAnswer();
  // Outside a re-encoding, a coordinator without an engine acknowledges no request.
  const bool is_any_loading =
      std::ranges::any_of(view_.status.coordinators, [](const CoordinatorReport& report) {
        return report.state == CoordinatorState::kPaused && report.model_digest == kNoModel;
      });
  loading_wait_time_ = record.is_reencoding && can_answer && is_any_loading
                           ? loading_wait_time_ + kRemediationTickInterval
                           : Duration();
  const bool awaits_loading = is_any_loading && loading_wait_time_ < view_.board_failure_timeout;
  if (!record.is_reencoding || !((can_answer && !awaits_loading) || IsQuorumLost(view_)))
    return false;
  record.is_reencoding = false;
  ReplaceMaintenanceRecord(record);
  return true;
}

bool RemediationController::StartTakeover() {
  std::vector<SharedSpare> spares = view_.status.spares;
  // A secured spare becomes a device only if no other one can.
  std::stable_partition(spares.begin(), spares.end(), [](const SharedSpare& spare) {
    return spare->coordinator_approvals.empty();
  });
  for (const NodeKey& node : ListFailedNodes(view_)) {
    for (const SharedSpare& spare : spares) {
      Result<std::vector<AdmissionRecord>> approvals = options_.plan_takeover(*spare, node);
      if (!approvals.IsOk()) continue;
      for (AdmissionRecord& approval : *approvals) {
        approval.reason = "a spare for a failed board";
        approval.created_unix_seconds = GetUnixSeconds();
        approval.is_automatic = true;
      }
      spdlog::warn("spare {} takes over {} {}", spare->board_serial,
                   node.is_coordinator ? "coordinator" : "device", node.id);
      log_.CommitCommand({.resource = fmt::format("node/{}", node.id)},
                         MakeSpareTakeover(*approvals, log_.GetAdmissions()), BeginWrite());
      return true;
    }
  }
  return false;
}

// The new generation keeps a late accusation for the first wrong share from counting as the second.
bool RemediationController::StartProbation() {
  const std::optional<uint32_t> slot = ChooseProbationSlot(view_);
  if (!slot) return false;
  const uint32_t generation = view_.status.slots[*slot].generation;
  AdmissionRecord probation{.node_id = *slot,
                            .generation = generation + 1,
                            .action = AdmissionRecord::Action::kReinstatement,
                            .reason = "probation after a known-answer test",
                            .is_automatic = true};
  for (const AdmissionRecord& admission : log_.GetAdmissions()) {
    if (!admission.is_coordinator && admission.node_id == *slot &&
        admission.generation == generation) {
      probation.board_serial = admission.board_serial;
    }
  }
  spdlog::warn("the station has no margin, so excluded device {} gets a probation", *slot);
  log_.AddAdmissions({probation}, BeginWrite());
  return true;
}

bool RemediationController::StartReencoding() {
  const uint32_t previous_count = view_.GetDataShardCount();
  const uint32_t count = ChooseDataShardCount(view_);
  if (count == previous_count) return false;
  spdlog::warn("re-encoding the model from k = {} to k = {}", previous_count, count);
  MaintenanceRecord record = view_.status.maintenance;
  if (record.code_changes.size() >= kMaxCodeChangeCount)
    record.code_changes.erase(record.code_changes.begin());
  record.code_changes.push_back({view_.code.GetDeviceCount(), view_.code.GetDataShardCount(),
                                 previous_count, count, GetUnixSeconds()});
  record.is_reencoding = true;
  ReplaceMaintenanceRecord(record);
  return true;
}

void RemediationController::ReplaceMaintenanceRecord(const MaintenanceRecord& record) {
  log_.UpdateMaintenanceRecord(
      [observed = view_.status.maintenance, record](MaintenanceRecord& latest) {
        if (latest == observed) latest = record;
      },
      BeginWrite());
}

// After an error, a later tick decides again.
RequestLog::StatusCallback RemediationController::BeginWrite() {
  is_writing_ = true;
  return guard_.WrapCallback([this](const Status&) { is_writing_ = false; });
}

int64_t RemediationController::GetUnixSeconds() const {
  return std::chrono::system_clock::to_time_t(loop_.GetCalendarTime());
}

}  // namespace codedlm::coordinator
