#include "coordinator/remediation/remediation_planner.h"

#include <algorithm>

#include "coordinator/control/state/cache_capacity.h"

namespace codedlm::coordinator {
namespace {

// A device reconnects within this time after its generation has changed.
constexpr Duration kReconnectionTime = std::chrono::seconds(3);
// A higher k only gains capacity, so it waits for this many failure timeouts.
constexpr int kReturnTimeoutFactor = 6;
// Requests wait for a remedy that is due within this many refusal timeouts. That is the ratio of
// the two default timeouts, and an operator who sets a shorter refusal timeout gets early refusals.
constexpr int kRemedyWaitFactor = 5;

bool IsConvicted(const SlotRecord& record) { return record.is_excluded || record.is_on_probation; }

// The devices that a quorum can draw on, under one of DevicePool's two rules.
struct DeviceSupply {
  // The largest k that has a quorum.
  int32_t GetMaxCount() const { return device_count - liar_count; }

  int32_t device_count = 0;
  int32_t liar_count = 0;  // That a quorum must allow for.
};

struct DeviceSupplies {
  int32_t GetMaxCount() const { return std::max(strict.GetMaxCount(), probation.GetMaxCount()); }

  DeviceSupply strict;     // Without the devices on probation.
  DeviceSupply probation;  // With them.
};

// Counts the devices whose timers satisfy `is_counted`. One that was convicted less than
// `grace_time` ago still counts as in use.
template <typename Predicate>
DeviceSupplies CountDevices(const RemediationView& view, Predicate is_counted,
                            Duration grace_time = {}) {
  const auto max_faulty_count = static_cast<int32_t>(view.code.GetMaxFaultyCount());
  DeviceSupplies supplies{{0, max_faulty_count}, {0, max_faulty_count}};
  for (uint32_t slot = 0; slot < view.devices.size(); ++slot) {
    const SlotRecord& record = view.status.slots[slot];
    if (IsConvicted(record) && supplies.strict.liar_count > 0) --supplies.strict.liar_count;
    if (!is_counted(view.devices[slot])) continue;
    const bool is_in_use = !IsConvicted(record) || view.devices[slot].convicted_time < grace_time;
    supplies.strict.device_count += is_in_use ? 1 : 0;
    supplies.probation.device_count += is_in_use || record.is_on_probation ? 1 : 0;
  }
  return supplies;
}

DeviceSupplies CountPresentDevices(const RemediationView& view, Duration max_absent_time) {
  return CountDevices(
      view, [&](const NodeTimers& timers) { return timers.absent_time < max_absent_time; });
}

// Returns how many devices `count` lacks to outvote the remaining liars and let one device reboot,
// or nullopt if it has no quorum.
std::optional<int32_t> ComputeShortfall(const RemediationView& view, const DeviceSupplies& supplies,
                                        int32_t count) {
  const auto configured_margin =
      static_cast<int32_t>(view.code.GetDeviceCount() - view.code.GetQuorumSize(0));
  std::optional<int32_t> shortfall;
  for (const DeviceSupply& supply : {supplies.strict, supplies.probation}) {
    const int32_t margin = supply.GetMaxCount() - count;
    const int32_t target_margin = std::min(std::max(supply.liar_count, 1), configured_margin);
    if (margin >= 0)
      shortfall = std::min(shortfall.value_or(INT32_MAX), std::max(target_margin - margin, 0));
  }
  return shortfall;
}

// A device that misreports its memory removes only itself.
bool HoldsShards(const CodeLimits& limits, const NodeTimers& timers, uint32_t count) {
  const auto min_bytes = limits.min_device_bytes.find(count);
  return min_bytes == limits.min_device_bytes.end() || timers.memory_bytes > min_bytes->second;
}

// Whether the longest request is shorter at `count` than at the configured k, for the configured
// memory or for that of the devices whose timers satisfy `is_counted`.
template <typename Predicate>
bool ShortensRequests(const RemediationView& view, Predicate is_counted, uint32_t count) {
  const CodeLimits& limits = view.limits;
  if (count < limits.min_lossless_count) return true;
  if (!limits.plans.contains(count)) return false;
  std::vector<DeviceReport> devices;
  for (uint32_t slot = 0; slot < view.devices.size(); ++slot) {
    if (!is_counted(view.devices[slot])) continue;
    devices.push_back({.state = view.status.devices[slot].state,
                       .board = {.memory_bytes = view.devices[slot].memory_bytes}});
  }
  const uint32_t configured_count = view.code.GetDataShardCount();
  const auto get_max_token_count = [&](uint32_t data_shard_count) {
    const CacheCapacity capacity =
        FitCapacityToDevices(GetCacheCapacity(limits.plans.at(data_shard_count)), devices,
                             (view.code.GetDeviceCount() - configured_count) / 2);
    return std::min(capacity.max_request_token_count, limits.context_length);
  };
  return get_max_token_count(count) < get_max_token_count(configured_count);
}

// Returns the largest k with the least shortfall, or 0 if none has a quorum. Only a quorum, and no
// margin, is worth a shorter request limit. The other arguments are those of CountDevices.
template <typename Predicate>
uint32_t FindBestCount(const RemediationView& view, Predicate is_counted, Duration grace_time) {
  const CodeLimits& limits = view.limits;
  uint32_t best_count = 0;
  int32_t best_shortfall = INT32_MAX;
  for (uint32_t count = view.code.GetDataShardCount(); count >= limits.min_data_shard_count;
       --count) {
    if (best_count > 0 && ShortensRequests(view, is_counted, count)) break;
    const DeviceSupplies supplies = CountDevices(
        view,
        [&](const NodeTimers& timers) {
          return is_counted(timers) && HoldsShards(limits, timers, count);
        },
        grace_time);
    const int32_t shortfall =
        ComputeShortfall(view, supplies, static_cast<int32_t>(count)).value_or(INT32_MAX);
    if (shortfall >= best_shortfall) continue;
    best_shortfall = shortfall;
    best_count = count;
  }
  return best_count;
}

// A spare comes after half the timeout, so that it prevents a re-encoding.
Duration GetTakeoverTimeout(const RemediationView& view) { return view.board_failure_timeout / 2; }

// Whether no code has a quorum without the failed devices, even with `spare_count` further ones.
bool IsOutage(const RemediationView& view, size_t spare_count) {
  const int32_t max_count = CountPresentDevices(view, GetTakeoverTimeout(view)).GetMaxCount();
  return std::cmp_less(max_count + static_cast<int64_t>(spare_count),
                       view.limits.min_data_shard_count);
}

void AdvanceNodeTimers(Duration elapsed, uint32_t generation, bool is_present, NodeTimers& timers) {
  // A new board gets the whole timeout.
  const bool is_new = std::exchange(timers.generation, generation) != generation;
  timers.absent_time = is_present || is_new ? Duration() : timers.absent_time + elapsed;
  timers.present_time = is_present ? timers.present_time + elapsed : Duration();
}

// Coordinators that cannot supply the shards stall all devices that lack them.
bool AreMostDevicesReady(const StationStatus& status) {
  return std::ranges::count(status.devices, DeviceState::kReady, &DeviceReport::state) >
         std::ranges::count(status.devices, DeviceState::kRebuilding, &DeviceReport::state);
}

bool CannotLoadShards(const RemediationView& view, const NodeTimers& timers) {
  return timers.undersized_time >= GetTakeoverTimeout(view) ||
         (timers.stalled_time >= std::max(GetTakeoverTimeout(view), view.refusal_timeout) &&
          !timers.has_stalled_predecessor);
}

// Must precede AdvanceNodeTimers, which records the slot's generation.
void AdvanceShardTimers(Duration elapsed, uint32_t slot, RemediationView& view) {
  const DeviceReport& report = view.status.devices[slot];
  NodeTimers& timers = view.devices[slot];
  if (timers.generation != view.status.slots[slot].generation) {
    timers.memory_bytes = UINT64_MAX;
    timers.undersized_time = {};
    timers.has_stalled_predecessor = std::exchange(timers.stalled_time, {}) > Duration();
  }
  // Otherwise a device could switch the station between two codes at any rate.
  const uint64_t memory_bytes = report.board.memory_bytes.value_or(timers.memory_bytes);
  if (std::exchange(timers.memory_bytes, memory_bytes) != memory_bytes) timers.present_time = {};
  timers.undersized_time = HoldsShards(view.limits, timers, view.GetDataShardCount())
                               ? Duration()
                               : timers.undersized_time + elapsed;
  const bool has_loaded_shard =
      std::exchange(timers.loaded_shard_count, report.loaded_shard_count) <
      report.loaded_shard_count;
  timers.loading_time =
      has_loaded_shard ? view.refusal_timeout : std::max(timers.loading_time - elapsed, Duration());
  const bool is_stalled = report.state == DeviceState::kRebuilding && !has_loaded_shard &&
                          report.loaded_shard_count < view.status.shard_count &&
                          AreMostDevicesReady(view.status);
  timers.stalled_time = is_stalled ? timers.stalled_time + elapsed : Duration();
  if (report.state == DeviceState::kReady) timers.has_stalled_predecessor = false;
}

bool IsPresent(const NodeTimers& timers) { return timers.absent_time == Duration(); }

// Whether the present devices lack a quorum only for those that keep loading further shards.
bool IsQuorumLoading(const RemediationView& view) {
  const auto has_quorum = [&](bool counts_loading_devices) {
    const DeviceSupplies supplies = CountDevices(view, [&](const NodeTimers& timers) {
      return IsPresent(timers) && (timers.loaded_shard_count >= view.status.shard_count ||
                                   (counts_loading_devices && timers.loading_time > Duration()));
    });
    return std::cmp_greater_equal(supplies.GetMaxCount(), view.GetDataShardCount());
  };
  return !has_quorum(false) && has_quorum(true);
}

}  // namespace

void AdvanceTimers(Duration elapsed, RemediationView& view) {
  const StationStatus& status = view.status;
  view.coordinators.resize(status.coordinators.size());
  view.devices.resize(status.devices.size());
  // The operator may switch boards off in a drained station.
  if (status.maintenance.is_drained) elapsed = {};
  for (uint32_t id = 0; id < view.coordinators.size(); ++id) {
    const CoordinatorReport& report = status.coordinators[id];
    // A coordinator that cannot write to its disk never gets its store member back.
    const bool has_failed =
        report.state == CoordinatorState::kUnavailable ||
        (report.state == CoordinatorState::kRecovering && report.board.has_disk_error);
    AdvanceNodeTimers(elapsed, report.generation, !has_failed, view.coordinators[id]);
  }
  const bool is_outage = IsOutage(view, /*spare_count=*/0);
  bool is_outage_ending = false;
  // Devices report only to a coordinator that has loaded a model.
  for (uint32_t slot = 0; status.shard_count > 0 && slot < view.devices.size(); ++slot) {
    const DeviceReport& report = status.devices[slot];
    const SlotRecord& record = status.slots[slot];
    NodeTimers& timers = view.devices[slot];
    const bool is_present = IsConvicted(record) ? report.round_trip.has_value()
                                                : report.state != DeviceState::kUnavailable;
    is_outage_ending |= is_outage && is_present && timers.absent_time >= GetTakeoverTimeout(view);
    AdvanceShardTimers(elapsed, slot, view);
    AdvanceNodeTimers(elapsed, record.generation, is_present, timers);
    timers.convicted_time = IsConvicted(record) ? timers.convicted_time + elapsed : Duration();
  }
  // Devices do not all start at once when their power or their switch returns.
  if (!is_outage_ending) return;
  for (NodeTimers& timers : view.devices) timers.absent_time = {};
}

std::vector<NodeKey> ListFailedNodes(const RemediationView& view) {
  const auto has_failed = [&](const NodeTimers& timers) {
    return timers.absent_time >= GetTakeoverTimeout(view);
  };
  std::vector<NodeKey> nodes;
  for (uint32_t id = 0; id < view.coordinators.size(); ++id) {
    if (has_failed(view.coordinators[id])) nodes.push_back({true, id});
  }
  if (IsOutage(view, view.status.spares.size())) return nodes;
  std::vector<NodeKey> excluded_nodes;
  for (uint32_t slot = 0; slot < view.devices.size(); ++slot) {
    const DeviceReport& report = view.status.devices[slot];
    if (report.state == DeviceState::kExcluded) {
      if (view.status.slots[slot].is_excluded || has_failed(view.devices[slot]))
        excluded_nodes.push_back({false, slot});
    } else if ((has_failed(view.devices[slot]) && !report.round_trip) ||
               CannotLoadShards(view, view.devices[slot])) {
      nodes.push_back({false, slot});
    }
  }
  // The end of one of the first f exclusions raises the quorum before the spare has its shards.
  const uint32_t convicted_count = std::ranges::count_if(view.status.slots, IsConvicted);
  const int32_t ready_count =
      std::ranges::count(view.status.devices, DeviceState::kReady, &DeviceReport::state);
  if (convicted_count > view.code.GetMaxFaultyCount() ||
      std::cmp_greater(ready_count, view.GetDataShardCount() + view.code.GetMaxFaultyCount() -
                                        convicted_count)) {
    nodes.insert(nodes.end(), excluded_nodes.begin(), excluded_nodes.end());
  }
  return nodes;
}

std::optional<uint32_t> ChooseProbationSlot(const RemediationView& view) {
  const DeviceSupplies supplies = CountPresentDevices(view, kReconnectionTime);
  if (std::cmp_greater(supplies.GetMaxCount(), view.GetDataShardCount())) return std::nullopt;
  std::vector<uint32_t> slots;
  for (uint32_t slot = 0; slot < view.devices.size(); ++slot) {
    const SlotRecord& record = view.status.slots[slot];
    if (record.IsProbationCandidate() &&
        view.status.devices[slot].tested_generation == record.generation) {
      slots.push_back(slot);
    }
  }
  // The larger quorum takes up the first f devices on probation.
  if (slots.empty() ||
      supplies.probation.GetMaxCount() + std::ssize(slots) <= supplies.strict.GetMaxCount()) {
    return std::nullopt;
  }
  return slots.front();
}

// A device counts towards a lower k only after a long absence, and towards a higher one only after
// a longer presence. One that reboots or flaps therefore changes nothing.
uint32_t ChooseDataShardCount(const RemediationView& view) {
  if (view.limits.min_data_shard_count == 0) return view.GetDataShardCount();
  const uint32_t count = std::max(view.GetDataShardCount(), view.limits.min_data_shard_count);
  const Duration timeout = view.board_failure_timeout;
  const uint32_t upper_count = FindBestCount(
      view, [&](const NodeTimers& timers) { return timers.absent_time < timeout; }, timeout);
  // Without a code that fits, the devices keep their shards for the return of the others.
  if (upper_count == 0) return count;
  if (upper_count < count) {
    // Boards that fail together time out a little apart, and must cause only one re-encoding.
    const uint32_t final_count = FindBestCount(
        view, [&](const NodeTimers& timers) { return 2 * timers.absent_time < timeout; }, timeout);
    return final_count > 0 ? std::min(final_count, upper_count) : upper_count;
  }
  const uint32_t lower_count =
      FindBestCount(view,
                    [&](const NodeTimers& timers) {
                      return timers.present_time >= kReturnTimeoutFactor * timeout;
                    },
                    /*grace_time=*/{});
  return std::min(std::max(count, lower_count), upper_count);
}

bool IsQuorumLost(const RemediationView& view) {
  return std::cmp_less(CountPresentDevices(view, view.refusal_timeout).GetMaxCount(),
                       view.GetDataShardCount());
}

bool IsRecoveryExpected(const RemediationView& view) {
  if (view.limits.min_data_shard_count == 0 || view.status.shard_count == 0) return false;
  const int32_t max_count = CountDevices(view, IsPresent).GetMaxCount();
  if (std::cmp_greater_equal(max_count, view.GetDataShardCount())) return IsQuorumLoading(view);

  const Duration wait_time = kRemedyWaitFactor * view.refusal_timeout;
  const Duration min_absent_time = std::max(view.board_failure_timeout - wait_time, Duration());
  const uint32_t next_count = FindBestCount(
      view, [&](const NodeTimers& timers) { return timers.absent_time <= min_absent_time; },
      min_absent_time);
  if (next_count > 0 && std::cmp_less_equal(next_count, max_count)) return true;

  // A spare that has not taken over at its time may never do so.
  const int64_t takeover_count = std::ranges::count_if(view.devices, [&](const NodeTimers& timers) {
    const Duration remaining_time = GetTakeoverTimeout(view) - timers.absent_time;
    return !IsPresent(timers) && remaining_time > Duration() && remaining_time <= wait_time;
  });
  const int64_t spare_count = std::min<int64_t>(takeover_count, std::ssize(view.status.spares));
  return spare_count > 0 && max_count + spare_count >= view.limits.min_data_shard_count;
}

}  // namespace codedlm::coordinator
