#include "coordinator/control/log/station_status.h"

#include <algorithm>
#include <map>

#include "coordinator/control/scheduling/pause_reasons.h"
#include "coordinator/control/scheduling/reader_tracker.h"

namespace codedlm::coordinator {
namespace {

bool IsShorter(std::optional<Duration> time, std::optional<Duration> other_time) {
  return time.value_or(Duration::max()) < other_time.value_or(Duration::max());
}

// A coordinator without the store may have missed a change of the model or the code.
bool IsOutdated(const CoordinatorView& view, std::span<const CoordinatorView> views) {
  const auto has_store = [](const CoordinatorView& other) {
    return other.IsAlive() && other.report.state != CoordinatorState::kRecovering;
  };
  return !has_store(view) && std::ranges::any_of(views, has_store);
}

// A device is rebuilding if any coordinator says so, and otherwise ready if any can use it. It is
// excluded only once the exclusion is committed.
DeviceState MergeDeviceStates(uint32_t slot, const SlotRecord& record,
                              std::span<const CoordinatorView> views) {
  const auto is_reported = [&](DeviceState state) {
    return std::ranges::any_of(views, [&](const CoordinatorView& view) {
      const std::vector<DeviceReport>& reports = view.report.generator.devices;
      return slot < reports.size() && reports[slot].state == state && !IsOutdated(view, views);
    });
  };
  if (record.is_on_probation && is_reported(DeviceState::kProbation))
    return DeviceState::kProbation;
  if (record.is_excluded || record.is_on_probation) return DeviceState::kExcluded;
  if (is_reported(DeviceState::kRebuilding)) return DeviceState::kRebuilding;
  return is_reported(DeviceState::kReady) ? DeviceState::kReady : DeviceState::kUnavailable;
}

DeviceReport MergeDeviceReports(uint32_t slot, const SlotRecord& record,
                                std::span<const CoordinatorView> views) {
  DeviceReport merged{.state = MergeDeviceStates(slot, record, views)};
  for (const CoordinatorView& view : views) {
    if (slot >= view.report.generator.devices.size()) continue;
    const DeviceReport& report = view.report.generator.devices[slot];
    merged.tested_generation = std::max(merged.tested_generation, report.tested_generation);
    if (!IsOutdated(view, views)) {
      merged.loaded_shard_count = std::max(merged.loaded_shard_count, report.loaded_shard_count);
      merged.missing_block_count += report.missing_block_count;
    }
    merged.round_latency = std::max(merged.round_latency, report.round_latency);
    if (IsShorter(report.round_trip, merged.round_trip)) merged.round_trip = report.round_trip;
    if (IsShorter(report.silence_time, merged.silence_time)) {
      merged.silence_time = report.silence_time;
      merged.address = report.address;
      merged.board = report.board;
    }
  }
  return merged;
}

std::vector<PeerStationReport> MergePeerReports(std::span<const CoordinatorView> views) {
  std::map<std::string, PeerStationReport> merged_by_name;
  for (const CoordinatorView& view : views) {
    for (const PeerStationReport& report : view.report.generator.peer_stations) {
      PeerStationReport& merged = merged_by_name[report.name];
      merged.name = report.name;
      merged.state = std::max(merged.state, report.state);
      merged.delegated_job_count += report.delegated_job_count;
      merged.hosted_job_count += report.hosted_job_count;
    }
  }
  std::vector<PeerStationReport> reports;
  reports.reserve(merged_by_name.size());
  for (const auto& [name, report] : merged_by_name) reports.push_back(report);
  return reports;
}

// The purges of audits raise the same count.
uint32_t CountSelfCheckFailures(const RequestLogOptions& options, const StationState& state,
                                uint32_t id) {
  const uint32_t count = options.self_check_failures->GetCount(id);
  const auto& standings = state.GetAuditLedger().standings;
  return count - std::min(count, standings.contains(id) ? standings.at(id).purge_count : 0);
}

uint64_t CountComputedTokens(const RequestRecord& request, std::span<const CoordinatorView> views) {
  const GeneratorStatus* owner = FindOwnerStatus(request, views);
  const JobProgress* job = owner != nullptr ? owner->FindPrefillingJob(request.id) : nullptr;
  if (job != nullptr) return job->computed_token_count;
  return request.answer.empty() ? 0 : request.spec.prompt.size() + request.answer.size();
}

// The reader of a queued request waits for all running requests.
void CountTokens(const StationState& state, std::span<const CoordinatorView> views,
                 StationStatus& status) {
  std::vector<bool> has_queued_reader(views.size());
  for (const auto& [order, entry] : state.GetActiveRequests()) {
    const RequestRecord& request = *entry->record;
    if (request.IsFinished() || request.IsHeldByDrain(state.GetMaintenance())) continue;
    const uint64_t token_count = request.owner_id ? CountComputedTokens(request, views) : 0;
    status.running_token_count += token_count;
    const uint32_t hash = HashRequestId(request.id);
    for (uint32_t id = 0; id < views.size(); ++id) {
      if (request.owner_id != id && !views[id].HasReader(hash)) continue;
      status.coordinators[id].awaited_token_count += token_count;
      if (!request.owner_id) has_queued_reader[id] = true;
    }
  }
  for (uint32_t id = 0; id < views.size(); ++id) {
    if (has_queued_reader[id])
      status.coordinators[id].awaited_token_count = status.running_token_count;
  }
}

// The audit of a withheld answer can wait behind any other replay, so all replays count.
void CountReplayedTokens(const StationState& state, std::span<const CoordinatorView> views,
                         StationStatus& status) {
  std::vector<uint32_t> hashes;
  for (const auto& [order, entry] : state.GetActiveRequests()) {
    const RequestRecord& request = *entry->record;
    if (request.IsFinished() &&
        FindMaintenanceReason(request, state.GetMaintenance(), views).empty()) {
      hashes.push_back(HashRequestId(request.id));
    }
  }
  if (hashes.empty()) return;
  uint64_t token_count = 0;
  for (const CoordinatorView& view : views)
    token_count += view.report.generator.replayed_token_count;
  status.running_token_count += token_count;
  for (uint32_t id = 0; id < views.size(); ++id) {
    if (std::ranges::any_of(hashes, [&](uint32_t hash) { return views[id].HasReader(hash); }))
      status.coordinators[id].awaited_token_count += token_count;
  }
}

void CountActiveRequest(const RequestRecord& request, const MaintenanceRecord& maintenance,
                        std::span<const CoordinatorView> views, StationStatus& status) {
  const bool is_held = !FindMaintenanceReason(request, maintenance, views).empty();
  if (is_held) status.held_request_ids.push_back(request.id);
  ++status.active_request_counts[request.model_digest];
  // The audit of a background request is queued for idle time.
  const bool is_running =
      request.IsFinished() ? !is_held && !request.spec.is_background : request.owner_id.has_value();
  ++(is_running ? status.running_request_count : status.queued_request_count);
  if (!request.IsFinished() && is_running && *request.owner_id < views.size())
    ++status.coordinators[*request.owner_id].owned_request_count;
}

}  // namespace

StationStatus BuildStationStatus(const RequestLogOptions& options, const StationState& state,
                                 std::span<const CoordinatorView> views) {
  StationStatus status{.coordinator_id = options.coordinator_id,
                       .slots = state.GetSlotRecords(options.device_count),
                       .peer_stations = MergePeerReports(views),
                       .exclusions = state.ListExclusions(),
                       .pause_reason = views[options.coordinator_id].report.reason};
  for (const CoordinatorView& view : views) {
    const uint32_t failure_count =
        CountSelfCheckFailures(options, state, status.coordinators.size());
    status.coordinators.emplace_back(view.report).self_check_failure_count = failure_count;
    if (!IsOutdated(view, views))
      status.shard_count = std::max(status.shard_count, view.report.generator.shard_count);
    if (!view.report.is_quarantined && (view.IsReady() || view.IsImpaired() || view.IsDelegating()))
      status.pause_reason.clear();
  }
  for (uint32_t slot = 0; slot < options.device_count; ++slot) {
    status.devices.push_back(MergeDeviceReports(slot, status.slots[slot], views));
  }
  for (const auto& [order, entry] : state.GetActiveRequests())
    CountActiveRequest(*entry->record, state.GetMaintenance(), views, status);
  CountTokens(state, views, status);
  CountReplayedTokens(state, views, status);
  for (const AdmissionRecord& admission : state.GetAdmissions()) {
    if (!admission.is_coordinator || admission.node_id >= views.size()) continue;
    uint32_t& generation = status.coordinators[admission.node_id].generation;
    generation = std::max(generation, admission.generation);
  }
  status.cluster_version = state.GetClusterVersion();
  status.maintenance = state.GetMaintenance();
  status.spares = state.ListSpares();
  status.retained_request_count = state.GetFinishedRequests().size();
  return status;
}

}  // namespace codedlm::coordinator
