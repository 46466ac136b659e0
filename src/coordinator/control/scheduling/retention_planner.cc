#include "coordinator/control/scheduling/retention_planner.h"

#include <algorithm>
#include <numeric>
#include <utility>

#include "coordinator/control/scheduling/reader_tracker.h"

namespace codedlm::coordinator {
namespace {

// The clock understates an age by at most this fraction of the retention period.
constexpr int kCheckpointsPerRetentionPeriod = 96;
// A restart loses the time since the clock's last write.
constexpr Duration kMinClockInterval = std::chrono::seconds(10);
constexpr Duration kMaxClockInterval = std::chrono::minutes(15);

Duration GetAge(const StationState& state, const RequestEntry& entry, TimePoint time) {
  return std::max(time - entry.finish_time,
                  state.GetRetentionClock().GetMinAge(entry.end_revision, time));
}

// Returns the highest quota for which the sum of min(usage, quota) is at most `limit`.
uint64_t ComputeUserQuota(std::vector<uint64_t> usages, uint64_t limit) {
  std::ranges::sort(usages);
  for (size_t index = 0; index < usages.size(); ++index) {
    const uint64_t quota = limit / (usages.size() - index);
    if (usages[index] > quota) return quota;
    limit -= usages[index];
  }
  return UINT64_MAX;
}

// Returns the newest finished request that exceeds max_retained_requests or max_retained_bytes
// together with those that follow it, or nullptr. `total_bytes` is the size of all of them.
const StationState::RequestOrder::key_type* FindLastExcessRequest(const StationState& state,
                                                                  const RequestLogOptions& options,
                                                                  uint64_t total_bytes) {
  size_t request_count = state.GetFinishedRequests().size();
  const StationState::RequestOrder::key_type* last_order = nullptr;
  for (const auto& [order, entry] : state.GetFinishedRequests()) {
    if (request_count <= options.max_retained_requests && total_bytes <= options.max_retained_bytes)
      break;
    last_order = &order;
    --request_count;
    total_bytes -= entry->stored_bytes;
  }
  return last_order;
}

bool HasReportedReader(const RequestEntry& entry, std::span<const CoordinatorView> views) {
  return std::ranges::any_of(views, [hash = HashRequestId(entry.record->id)](const auto& view) {
    return view.HasReader(hash);
  });
}

}  // namespace

std::vector<const RequestEntry*> ListExpiredRequests(const StationState& state,
                                                     std::span<const CoordinatorView> views,
                                                     const RequestLogOptions& options,
                                                     TimePoint time, size_t max_count) {
  std::vector<uint64_t> request_counts;
  std::vector<uint64_t> byte_counts;
  for (const auto& [user, history] : state.GetUserHistories()) {
    request_counts.push_back(history.finished_requests.size());
    byte_counts.push_back(history.finished_bytes);
  }
  const auto* last_excess_order =
      FindLastExcessRequest(state, options, std::reduce(byte_counts.begin(), byte_counts.end()));
  const uint64_t count_quota =
      ComputeUserQuota(std::move(request_counts), options.max_retained_requests);
  const uint64_t byte_quota = ComputeUserQuota(std::move(byte_counts), options.max_retained_bytes);

  std::vector<const RequestEntry*> entries;
  for (const auto& [user, history] : state.GetUserHistories()) {
    size_t request_count = history.finished_requests.size();
    uint64_t bytes = history.finished_bytes;
    for (const auto& [order, entry] : history.finished_requests) {
      if (entries.size() == max_count) return entries;
      const Duration age = GetAge(state, *entry, time);
      const bool is_over_quota = request_count > count_quota || bytes > byte_quota;
      const bool is_evictable = is_over_quota && age >= kMinRetentionPeriod &&
                                last_excess_order != nullptr && order <= *last_excess_order;
      if (age < options.retention_period && !is_evictable) break;
      if (age < options.retention_period && (entry->AwaitsDelivery() || entry->HasPendingAudit()))
        continue;
      if (!HasReportedReader(*entry, views)) entries.push_back(entry);
      --request_count;
      bytes -= entry->stored_bytes;
    }
  }
  return entries;
}

void PlanRetentionClock(const StationState& state, const RequestLogOptions& options, TimePoint time,
                        store::Transaction& transaction) {
  const StationState::RequestOrder& finished = state.GetFinishedRequests();
  const store::Transaction::Condition condition{kRetentionClockKey,
                                                state.GetKeyRevision(kRetentionClockKey)};
  RetentionClock clock = state.GetRetentionClock();
  if (finished.empty()) {
    if (clock.ages.empty()) return;
    transaction.conditions.push_back(condition);
    transaction.deleted_prefixes.emplace_back(kRetentionClockKey);
    return;
  }
  const RequestEntry& oldest = *finished.begin()->second;
  const RequestEntry& newest = *finished.rbegin()->second;
  const Duration spacing = options.retention_period / kCheckpointsPerRetentionPeriod;
  const Duration elapsed = time - (clock.ages.empty() ? oldest.finish_time : clock.update_time);
  if (elapsed < std::clamp(spacing, kMinClockInterval, kMaxClockInterval)) return;
  clock.ages.erase(clock.ages.begin(), clock.ages.lower_bound(oldest.end_revision));
  for (auto& [revision, age] : clock.ages) age += elapsed;
  if (clock.ages.empty() || clock.ages.rbegin()->second >= spacing)
    clock.ages.emplace(newest.end_revision, time - newest.finish_time);
  transaction.conditions.push_back(condition);
  transaction.puts.push_back(EncodeRetentionClock(clock));
}

}  // namespace codedlm::coordinator
