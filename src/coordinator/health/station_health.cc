#include "coordinator/health/station_health.h"

#include <algorithm>

#include "base/link_monitor.h"
#include "base/version.h"
#include "store/key_value_store.h"

namespace codedlm::coordinator {
namespace {

// The store refuses new requests below this, so the disk counts as full.
constexpr uint64_t kLowDiskBytes = 2 * kFullDiskBytes;
constexpr uint32_t kSlowSyncMicroseconds = 500'000;
// A Raspberry Pi lowers its clock from this temperature on.
constexpr int32_t kHighTemperatureMillicelsius = 80'000;
constexpr uint32_t kRequiredLinkMbitPerSecond = 1000;
// A restart of the switch takes a link down once or twice.
constexpr uint32_t kFlappingDownCount = 3;
constexpr uint32_t kHighErrorsPerMillionFrames = 1000;
// Load delays the pings of all devices alike, so a slow link must also stand out from the median.
constexpr Duration kSlowRoundTrip = std::chrono::milliseconds(20);
constexpr int kSlowRoundTripRatio = 4;
constexpr std::chrono::seconds kCertificateWarningPeriod = std::chrono::days(30);
constexpr Duration kMaxWitnessSilence = std::chrono::seconds(3);
constexpr std::chrono::minutes kMaxAuditWait(30);

// Appends the reasons that concern one node.
class NodeReasons {
 public:
  NodeReasons(StationHealth& health, std::string_view role, size_t id)
      : health_(health), role_(role), id_(id) {}

  // `predicate` continues a sentence that starts with the node's name.
  void AddReason(std::string code, std::string_view predicate) const {
    health_.reasons.push_back({std::move(code), fmt::format("{}-{}", role_, id_),
                               fmt::format("{} {} {}", role_, id_, predicate)});
  }

 private:
  StationHealth& health_;
  std::string_view role_;
  size_t id_;
};

void CheckLinkReadings(const BoardReadings& board, const NodeReasons& node) {
  if (board.link_mbit_per_second.value_or(UINT32_MAX) < kRequiredLinkMbitPerSecond) {
    node.AddReason("link_slow",
                   fmt::format("has a link of only {} Mbit/s", *board.link_mbit_per_second));
  }
  if (board.link_down_count >= kFlappingDownCount) {
    node.AddReason("link_flapping",
                   fmt::format("has lost its link {} times in {} minutes", *board.link_down_count,
                               kLinkHistoryDuration.count()));
  }
  if (board.link_errors_per_million_frames >= kHighErrorsPerMillionFrames) {
    node.AddReason("link_errors", fmt::format("receives {:.1f}% of its frames damaged",
                                              *board.link_errors_per_million_frames / 1e4));
  }
  if (board.has_energy_efficient_ethernet) {
    node.AddReason("link_power_saving", "uses Energy-Efficient Ethernet, which can lose frames");
  }
}

void CheckBoardReadings(const BoardReadings& board, const NodeReasons& node) {
  const uint64_t free_bytes = board.disk_free_bytes.value_or(UINT64_MAX);
  if (free_bytes < kFullDiskBytes) {
    node.AddReason("disk_full", fmt::format("has a full disk: {} MiB are free", free_bytes >> 20));
  } else if (free_bytes < kLowDiskBytes) {
    node.AddReason("disk_low", fmt::format("has only {} MiB of free disk", free_bytes >> 20));
  }
  if (board.has_disk_error) node.AddReason("disk_error", "cannot write to its disk");
  if (board.disk_sync_microseconds >= kSlowSyncMicroseconds) {
    node.AddReason("disk_slow", fmt::format("has a slow disk: syncs often take {:.1f} s",
                                            *board.disk_sync_microseconds / 1e6));
  }
  if (board.temperature_millicelsius >= kHighTemperatureMillicelsius) {
    node.AddReason("temperature_high",
                   fmt::format("is overheating at {} C", *board.temperature_millicelsius / 1000));
  }
  CheckLinkReadings(board, node);
}

void CheckCoordinatorState(const CoordinatorReport& report, const NodeReasons& node) {
  if (report.is_quarantined && report.state == CoordinatorState::kImpaired) {
    node.AddReason("coordinator_quarantined", "gets no work; " + report.reason);
  } else if (report.state == CoordinatorState::kUnavailable) {
    node.AddReason("node_down", report.self_check_failure_count == 0
                                    ? "is down or unreachable"
                                    : "is down or unreachable, and has failed a self-check before");
  } else if (report.state != CoordinatorState::kReady) {
    node.AddReason("coordinator_impaired", "is impaired: " + report.reason);
  }
}

void CheckDeviceState(const DeviceReport& report, uint32_t shard_count, const NodeReasons& node) {
  if (report.state == DeviceState::kExcluded) {
    node.AddReason("device_excluded", "is excluded because it sent a wrong share");
  } else if (report.state == DeviceState::kProbation) {
    node.AddReason("device_probation",
                   "has sent a wrong share, and serves on probation because the station needs it");
  } else if (report.state == DeviceState::kUnavailable && !report.board.version.empty() &&
             IsBeforeMinRollingVersion(report.board.version)) {
    node.AddReason("node_down", fmt::format("has the unsupported version {}; run 'codedlm upgrade'",
                                            report.board.version));
  } else if (report.state == DeviceState::kUnavailable) {
    // There is a round trip only while the device answers pings.
    node.AddReason("node_down", report.round_trip ? "answers, but is not usable; check its version"
                                                  : "is down or unreachable");
  } else if (report.state == DeviceState::kRebuilding) {
    node.AddReason("device_rebuilding",
                   fmt::format("is rebuilding: it has {} of {} shards and lacks {} cache blocks",
                               report.loaded_shard_count, shard_count, report.missing_block_count));
  }
}

// Every device stores an equal share of the cache, so a small one limits the station.
void CheckDeviceMemory(const StationStatus& status, StationHealth& health) {
  std::vector<uint64_t> budgets;
  for (const DeviceReport& device : status.devices) {
    if (device.board.memory_bytes) budgets.push_back(*device.board.memory_bytes);
  }
  if (budgets.empty()) return;
  std::ranges::sort(budgets);
  const uint64_t median_bytes = budgets[(budgets.size() - 1) / 2];
  for (size_t slot = 0; slot < status.devices.size(); ++slot) {
    const uint64_t bytes = status.devices[slot].board.memory_bytes.value_or(median_bytes);
    if (bytes >= median_bytes - median_bytes / 10) continue;
    NodeReasons(health, "device", slot)
        .AddReason("memory_low", fmt::format("can use only {} MB of memory, and most devices {} MB",
                                             bytes / 1'000'000, median_bytes / 1'000'000));
  }
}

void CheckRoundTrips(const StationStatus& status, StationHealth& health) {
  std::vector<Duration> round_trips;
  for (const DeviceReport& device : status.devices) {
    if (device.round_trip) round_trips.push_back(*device.round_trip);
  }
  if (round_trips.empty()) return;
  std::ranges::sort(round_trips);
  const Duration limit =
      std::max(kSlowRoundTrip, kSlowRoundTripRatio * round_trips[(round_trips.size() - 1) / 2]);
  for (size_t slot = 0; slot < status.devices.size(); ++slot) {
    if (const std::optional<Duration> time = status.devices[slot].round_trip; time >= limit) {
      NodeReasons(health, "device", slot)
          .AddReason("link_delayed", fmt::format("answers every ping after {} ms or more",
                                                 *time / std::chrono::milliseconds(1)));
    }
  }
}

uint32_t GetDataShardCount(const StationStatus& status, const coding::Code& code) {
  return status.maintenance.GetDataShardCount(code.GetDeviceCount(), code.GetDataShardCount());
}

// A device that lacks only cache blocks serves weight rounds, and its blocks can be recomputed.
int32_t ComputeDeviceMargin(const StationStatus& status, const coding::Code& code) {
  int32_t serving_count = 0;
  coding::SlotMask excluded_slots = 0;
  for (uint32_t slot = 0; slot < status.devices.size(); ++slot) {
    const DeviceReport& device = status.devices[slot];
    if (device.state == DeviceState::kExcluded) excluded_slots |= coding::MakeSlotMask(slot);
    if (device.state == DeviceState::kReady || device.state == DeviceState::kProbation ||
        (device.state == DeviceState::kRebuilding &&
         device.loaded_shard_count == status.shard_count)) {
      ++serving_count;
    }
  }
  if (std::ranges::count(status.devices, DeviceState::kProbation, &DeviceReport::state) > 0)
    excluded_slots = 0;
  const uint32_t liar_count = code.GetQuorumSize(excluded_slots) - code.GetDataShardCount();
  return serving_count - static_cast<int32_t>(GetDataShardCount(status, code) + liar_count);
}

uint32_t CountWorkingVoters(const StationStatus& status) {
  uint32_t count = 0;
  for (uint32_t id = 0; id < store::GetVoterCount(status.coordinators.size()); ++id) {
    const CoordinatorState state = status.coordinators[id].state;
    if (state != CoordinatorState::kUnavailable && state != CoordinatorState::kRecovering) ++count;
  }
  return count;
}

// A coordinator that runs is also `recovering` while it merely waits for the others.
int32_t ComputeCoordinatorMargin(const StationStatus& status) {
  const int32_t voter_count = store::GetVoterCount(status.coordinators.size());
  const int32_t majority_count = voter_count / 2 + 1;
  const int32_t margin = static_cast<int32_t>(CountWorkingVoters(status)) - majority_count;
  const int32_t down_count =
      std::ranges::count(std::span(status.coordinators).first(voter_count),
                         CoordinatorState::kUnavailable, &CoordinatorReport::state);
  // A voter with a full disk keeps the store running, but accepts no new request.
  const int32_t full_count = std::ranges::count_if(
      std::span(status.coordinators).first(voter_count), [](const CoordinatorReport& report) {
        return report.board.disk_free_bytes.value_or(UINT64_MAX) < kFullDiskBytes;
      });
  // One in quarantine votes too, but another one must remain to answer.
  const int32_t trusted_count =
      std::ranges::count_if(status.coordinators, [](const CoordinatorReport& report) {
        return !report.is_quarantined && report.state != CoordinatorState::kUnavailable;
      });
  if (margin >= 0 || down_count == 0)
    return std::max(std::min(margin - full_count, trusted_count - 1), 0);
  return std::min(-1, voter_count - down_count - majority_count);
}

// Devices can connect only to a coordinator that has loaded a model.
bool AcceptsDevices(const StationStatus& status) { return status.shard_count > 0; }

// An excluded device is still a witness, but one that cannot write to its disk is not.
uint32_t CountWitnesses(const StationStatus& status) {
  return std::ranges::count_if(status.devices, [](const DeviceReport& device) {
    return device.silence_time && device.silence_time < kMaxWitnessSilence &&
           !device.board.has_disk_error;
  });
}

uint32_t GetWitnessQuorumSize(const coding::Code& code) {
  return code.GetDeviceCount() - code.GetDataShardCount() + 1;
}

// With a lower k, the station also answers with too few devices for the store's read quorum. After
// a power cut, no voter may then be missing.
bool CanWitnessesReplaceVoter(const StationStatus& status, const coding::Code& code) {
  const uint32_t count = CountWitnesses(status);
  return count >= GetWitnessQuorumSize(code) &&
         (count >= code.GetQuorumSize(0) ||
          GetDataShardCount(status, code) == code.GetDataShardCount());
}

// Returns why the station cannot acknowledge a new request; empty if it can. The known causes have
// better messages, and apply before a write has failed.
std::string FindRefusalReason(const StationStatus& status, const coding::Code& code) {
  if (!status.space_error.empty()) return status.space_error;
  if (CountWorkingVoters(status) < store::GetVoterCount(status.coordinators.size()) &&
      CountWitnesses(status) < GetWitnessQuorumSize(code)) {
    return fmt::format("with a coordinator down, {} devices must confirm a request, but {} can",
                       GetWitnessQuorumSize(code), CountWitnesses(status));
  }
  if (status.write_error.empty() || !status.pause_reason.empty()) return {};
  return "the latest write to the store failed: " + status.write_error;
}

// Returns why no coordinator generates on the station's own devices; empty if one does.
std::string FindLocalPauseReason(const StationStatus& status) {
  std::string reason;
  for (const CoordinatorReport& report : status.coordinators) {
    if (report.CanAnswer()) return {};
    if (report.state == CoordinatorState::kPaused) reason = report.reason;
  }
  return reason;
}

// `station_reason` is left out for each coordinator that merely repeats it.
void CheckNodes(const StationStatus& status, const std::string& station_reason,
                StationHealth& health) {
  for (size_t id = 0; id < status.coordinators.size(); ++id) {
    const CoordinatorReport& report = status.coordinators[id];
    if (report.reason.empty() || report.reason != station_reason) {
      CheckCoordinatorState(report, {health, "coordinator", id});
    }
  }
  for (size_t slot = 0; AcceptsDevices(status) && slot < status.devices.size(); ++slot) {
    CheckDeviceState(status.devices[slot], status.shard_count, {health, "device", slot});
  }
  for (size_t id = 0; id < status.coordinators.size(); ++id) {
    const BoardReadings& board = status.coordinators[id].board;
    CheckBoardReadings(board, {health, "coordinator", id});
    health.certificate_expiry_times.push_back(board.certificate_expiry_unix_seconds.value_or(0));
  }
  for (size_t slot = 0; slot < status.devices.size(); ++slot) {
    CheckBoardReadings(status.devices[slot].board, {health, "device", slot});
  }
  CheckRoundTrips(status, health);
  CheckDeviceMemory(status, health);
}

// A coordinator without the store does not know the cluster version.
void CheckClusterVersion(const StationStatus& status, StationHealth& health) {
  if (status.cluster_version == kMaxClusterVersion ||
      status.coordinators[status.coordinator_id].state == CoordinatorState::kRecovering) {
    return;
  }
  health.reasons.push_back({"maintenance", "", "the upgrade is unfinished; run 'codedlm upgrade'"});
}

void CheckAudits(const AuditSummary& audits, StationHealth& health) {
  if (audits.longest_wait >= kMaxAuditWait) {
    health.reasons.push_back(
        {"audit_backlog", "",
         fmt::format("{} answers wait for their audit, some for more than {} minutes",
                     audits.pending_count, kMaxAuditWait.count())});
  }
  if (audits.is_cache_separated) {
    health.reasons.push_back({"audit_failed", "",
                              "an answer of several coordinators failed its audit, so they share "
                              "no cache until the faulty one is known"});
  }
}

// The ledger also has the stations that are no longer peers.
void CheckPeerQuarantines(const StationStatus& status, StationHealth& health) {
  for (const PeerStationReport& peer : status.peer_stations) {
    const auto quarantine = status.audits.quarantined_peers.find(peer.name);
    if (quarantine == status.audits.quarantined_peers.end()) continue;
    health.reasons.push_back(
        {"peer_quarantined", "",
         fmt::format("peer station {} has miscomputed request {}, so it gets no jobs", peer.name,
                     quarantine->second)});
  }
}

void CheckCode(const StationStatus& status, const coding::Code& code, StationHealth& health) {
  const uint32_t count = GetDataShardCount(status, code);
  if (status.maintenance.is_reencoding) {
    health.reasons.push_back({"reencoding", "", kReencodingReason});
  } else if (count != code.GetDataShardCount()) {
    health.reasons.push_back(
        {"code_reduced", "",
         fmt::format("the station has lowered k from {} to {} for lack of devices, so it is "
                     "slower and holds fewer sessions",
                     code.GetDataShardCount(), count)});
  }
}

}  // namespace

StationHealth AssessHealth(const StationStatus& status, const coding::Code& code,
                           uint32_t shared_board_count) {
  StationHealth health{
      .device_margin = AcceptsDevices(status) ? ComputeDeviceMargin(status, code) : 0,
      .coordinator_margin = ComputeCoordinatorMargin(status)};
  if (shared_board_count > 0) {  // A coordinator's board takes a device with it.
    health.coordinator_margin =
        std::min(health.coordinator_margin, std::max(health.device_margin, 0));
  }
  if (AcceptsDevices(status) && !CanWitnessesReplaceVoter(status, code))
    health.coordinator_margin = std::min(health.coordinator_margin, 0);
  bool is_paused = !status.pause_reason.empty();
  const std::string station_reason = is_paused ? status.pause_reason : FindLocalPauseReason(status);
  if (is_paused) {
    health.reasons.push_back({"paused", "", "no answer can proceed: " + station_reason});
  } else if (!station_reason.empty()) {
    health.reasons.push_back(
        {"delegating", "", "peer stations do all the work: " + station_reason});
  }
  if (const std::string reason = FindRefusalReason(status, code); !reason.empty()) {
    health.reasons.push_back({"refusing_requests", "", "new requests are refused: " + reason});
    is_paused |= status.running_request_count + status.queued_request_count == 0;
  }
  if (status.maintenance.is_drained) {
    health.reasons.push_back({"maintenance", "", "the station is drained until 'codedlm resume'"});
    is_paused |= status.running_request_count == 0;
  }
  if (status.maintenance.is_switching_model) {
    health.reasons.push_back({"maintenance", "", "the station is changing its model"});
  }
  CheckClusterVersion(status, health);
  CheckCode(status, code, health);
  CheckAudits(status.audits, health);
  CheckPeerQuarantines(status, health);
  CheckNodes(status, station_reason, health);
  if (!health.reasons.empty()) {
    health.level = is_paused ? HealthLevel::kPaused : HealthLevel::kDegraded;
  }
  return health;
}

void CheckCertificateExpiry(int64_t unix_seconds, StationHealth& health) {
  for (size_t id = 0; id < health.certificate_expiry_times.size(); ++id) {
    int64_t& expiry_time = health.certificate_expiry_times[id];
    if (expiry_time <= 0 || expiry_time - kCertificateWarningPeriod.count() >= unix_seconds)
      continue;
    NodeReasons(health, "coordinator", id)
        .AddReason("certificate_expiring", "has an HTTPS certificate with less than 30 days left");
    health.level = std::max(health.level, HealthLevel::kDegraded);
    expiry_time = 0;
  }
}

}  // namespace codedlm::coordinator
