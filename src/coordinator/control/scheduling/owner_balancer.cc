#include "coordinator/control/scheduling/owner_balancer.h"

#include <algorithm>
#include <utility>

#include "base/backoff.h"
#include "model/kv_block.h"

namespace codedlm::coordinator {
namespace {

using std::chrono::milliseconds;
using std::chrono::seconds;

// A new request usually fills the gap that a finished one has left, and costs no move.
constexpr Duration kMinImbalanceAge = seconds(1);
constexpr Duration kMoveInterval = milliseconds(300);
constexpr Duration kRotationInterval = seconds(10);
// Doubles with each move of a request, so that one which slows any owner soon stays.
constexpr Duration kMoveCooldown = seconds(10);
constexpr Duration kMaxMoveCooldown = 64 * kMoveCooldown;
// A coordinator must be ready for this long before it takes answers back, and four times as long
// after each failure that follows within kReadyBackoffResetTime. A demotion has its own hold time.
constexpr Duration kMinReadyAge = seconds(1);
constexpr Duration kMaxReadyAge = seconds(30);
constexpr Duration kReadyBackoffResetTime = seconds(120);
// Until then, the owner's report may be about the former standby.
constexpr Duration kMinStandbyAge = seconds(1);
// An owner that fails during a change of standby is detected within this time of the change.
constexpr Duration kPreviousStandbyTime = milliseconds(1500);
// A move delays its answer by about two tokens, and the new owner's others while it fetches blocks.
constexpr size_t kMinRemainingTokenCount = 32;
constexpr double kTokenDeficitStep = 20;
// Near the end of a block, the standby may have replaced the open block that the committed tokens
// need. Just after it, the devices may lack the sealed block.
constexpr size_t kMinOpenPositionCount = 4;
constexpr size_t kMaxOpenPositionCount = model::kBlockPositions - 12;

bool IsWorthMoving(const RequestRecord& request, const GeneratorStatus& owner) {
  return !request.answer.empty() && !owner.delegated_request_ids.contains(request.id) &&
         request.answer.size() + kMinRemainingTokenCount <= request.spec.parameters.max_token_count;
}

bool HasForegroundRequest(const StationState& state) {
  return std::ranges::any_of(state.GetUnfinishedRequests(), [](const auto& entry) {
    return entry.second->record->owner_id && !entry.second->record->spec.is_background;
  });
}

bool CanMoveWithoutRecomputation(const RequestRecord& request, const GeneratorStatus& owner) {
  const size_t open_count =
      (request.spec.prompt.size() + request.answer.size()) % model::kBlockPositions;
  return open_count >= kMinOpenPositionCount && open_count <= kMaxOpenPositionCount &&
         !owner.stale_standby_request_ids.contains(request.id);
}

}  // namespace

OwnerBalancer::OwnerBalancer(const RequestLogOptions& options)
    : options_(options),
      speeds_(options.coordinator_count),
      owners_(options.coordinator_count),
      readiness_(options.coordinator_count) {}

void OwnerBalancer::AdvanceTime(const StationState& state, std::span<const CoordinatorView> views,
                                Duration elapsed) {
  last_move_age_ += elapsed;
  speeds_.AdvanceTime(views, elapsed);
  recent_prompts_.RecordAnswers(state, views, options_.namer);
  TrackRequests(state, elapsed);
  TrackReadiness(views, elapsed);
  MeasureOwners(views);
  imbalance_age_ = ListImbalances(views).empty() ? Duration::zero() : imbalance_age_ + elapsed;
}

void OwnerBalancer::TrackRequests(const StationState& state, Duration elapsed) {
  std::map<std::string, TrackedRequest> requests;
  double new_token_count = 0;
  uint32_t decoding_count = 0;
  const bool is_background_paused = HasForegroundRequest(state);
  for (const auto& [order, entry] : state.GetUnfinishedRequests()) {
    const RequestRecord& record = *entry->record;
    if (is_background_paused && record.spec.is_background) continue;
    TrackedRequest request{.assignment = entry->assignment, .token_count = record.answer.size()};
    if (const auto known = requests_.find(record.id); known != requests_.end()) {
      request = known->second;
    }
    const auto added_count =
        static_cast<double>(record.answer.size()) - static_cast<double>(request.token_count);
    request.token_count = record.answer.size();
    request.token_deficit -= added_count;
    new_token_count += added_count;
    decoding_count += record.owner_id && !record.answer.empty() ? 1 : 0;
    request.cooldown = std::max(request.cooldown - elapsed, Duration::zero());
    if (request.assignment.owner_id && request.assignment.owner_id != record.owner_id) {
      request.cooldown = ComputeBackoff(request.move_count++, kMoveCooldown, kMaxMoveCooldown);
      last_move_age_ = {};
    }
    request.assignment_age += elapsed;
    if (request.assignment != entry->assignment) {
      request.assignment_age = {};
      request.previous_standby_id = request.assignment.owner_id == entry->assignment.owner_id
                                        ? request.assignment.standby_id
                                        : std::nullopt;
    }
    request.assignment = entry->assignment;
    request.has_crashes = !entry->run_record.crashes.crashes.empty();
    requests[record.id] = request;
  }
  for (auto& [id, request] : requests)
    request.token_deficit += new_token_count / std::max(decoding_count, 1U);
  requests_ = std::move(requests);
}

void OwnerBalancer::TrackReadiness(std::span<const CoordinatorView> views, Duration elapsed) {
  for (uint32_t id = 0; id < readiness_.size(); ++id) {
    auto& [age, min_age] = readiness_[id];
    if (views[id].is_usable) {
      age += elapsed;
      if (age > kReadyBackoffResetTime) min_age = {};
    } else if (std::exchange(age, {}) > Duration::zero() &&
               views[id].report.generator.impairment_reason.empty()) {
      min_age = IncreaseBackoff(2 * min_age, kMinReadyAge, kMaxReadyAge);
    }
  }
}

void OwnerBalancer::MeasureOwners(std::span<const CoordinatorView> views) {
  std::ranges::fill(owners_, Owner());
  for (const auto& [id, request] : requests_) {
    const std::optional<uint32_t> owner_id = request.assignment.owner_id;
    if (!owner_id || *owner_id >= owners_.size()) continue;
    if (views[*owner_id].report.generator.delegated_request_ids.contains(id)) {
      ++owners_[*owner_id].delegated_job_count;
      continue;
    }
    ++owners_[*owner_id].job_count;
    owners_[*owner_id].max_token_deficit =
        std::max(owners_[*owner_id].max_token_deficit, request.token_deficit);
  }
}

std::optional<uint32_t> OwnerBalancer::FindPreviousStandby(const std::string& request_id) const {
  const auto tracked = requests_.find(request_id);
  if (tracked == requests_.end() || tracked->second.assignment_age >= kPreviousStandbyTime)
    return std::nullopt;
  return tracked->second.previous_standby_id;
}

// A paused background request is not tracked.
bool OwnerBalancer::IsMovable(const std::string& request_id) const {
  const auto tracked = requests_.find(request_id);
  return tracked != requests_.end() && tracked->second.cooldown == Duration::zero();
}

bool OwnerBalancer::IsRunningPrompt(const JobProgress& job) const {
  const auto tracked = requests_.find(job.request_id);
  return tracked == requests_.end() ? job.has_turn : tracked->second.token_count == 0;
}

int OwnerBalancer::GetDeficitLevel(uint32_t id) const {
  return static_cast<int>(owners_[id].max_token_deficit / kTokenDeficitStep);
}

bool OwnerBalancer::CanTakeRequests(uint32_t id, const CoordinatorView& view) const {
  return view.IsReady() && view.is_stable && readiness_[id].age >= readiness_[id].min_age;
}

std::vector<OwnerBalancer::Imbalance> OwnerBalancer::ListImbalances(
    std::span<const CoordinatorView> views) const {
  const auto estimate_gap = [this](uint32_t id, double added_count) {
    return (static_cast<double>(owners_[id].job_count) + added_count) * GetPassTimeRatio(id);
  };
  // Prompts lengthen the token gap to which a move adds, and their end could reverse it.
  const bool has_prompts = std::ranges::any_of(views, [this](const CoordinatorView& view) {
    return view.IsReady() &&
           std::ranges::any_of(view.report.generator.prefilling_jobs,
                               [this](const JobProgress& job) { return IsRunningPrompt(job); });
  });
  std::vector<Imbalance> imbalances;
  for (uint32_t source_id = 0; source_id < owners_.size(); ++source_id) {
    const Owner& source = owners_[source_id];
    if (!views[source_id].IsReady()) continue;
    if (GetPassTimeRatio(source_id) == 1 &&
        (has_prompts || source.job_count <= options_.min_jobs_per_owner)) {
      continue;
    }
    for (uint32_t target_id = 0; target_id < owners_.size(); ++target_id) {
      const Owner& target = owners_[target_id];
      if (!CanTakeRequests(target_id, views[target_id])) continue;
      const double source_gap = estimate_gap(source_id, 0);
      // The extra half of a job is the hysteresis against the reverse move.
      if (estimate_gap(target_id, 1.5) < source_gap) {
        imbalances.push_back({source_id, target_id});
      } else if (estimate_gap(target_id, 1) <= source_gap &&
                 source.max_token_deficit > target.max_token_deficit + kTokenDeficitStep &&
                 last_move_age_ >= kRotationInterval &&
                 views[source_id].report.generator.decode_pass_time >
                     views[target_id].report.generator.decode_pass_time) {
        imbalances.push_back({source_id, target_id, /*is_rotation=*/true});
      }
    }
  }
  std::ranges::stable_sort(imbalances, {}, [&](const Imbalance& imbalance) {
    return std::pair(estimate_gap(imbalance.target_id, 1) - estimate_gap(imbalance.source_id, 0),
                     owners_[imbalance.target_id].max_token_deficit);
  });
  return imbalances;
}

std::optional<PlannedAssignment> OwnerBalancer::PlanMove(
    const StationState& state, std::span<const CoordinatorView> views) const {
  if (last_move_age_ < kMoveInterval) return std::nullopt;
  if (imbalance_age_ < kMinImbalanceAge) return std::nullopt;
  // A move could return a request to a board that keeps crashing.
  if (std::ranges::any_of(requests_, [](const auto& entry) { return entry.second.has_crashes; }))
    return std::nullopt;
  const std::vector<PlannedAssignment> plans = ListAssignments(state);
  for (const Imbalance& imbalance : ListImbalances(views)) {
    if (auto move = PlanPairMove(imbalance, plans, views)) return move;
  }
  return std::nullopt;
}

OwnerLoads OwnerBalancer::MeasureLoad(uint32_t id, std::span<const PlannedAssignment> plans,
                                      std::span<const CoordinatorView> views) const {
  OwnerLoads loads(views, options_);
  for (const PlannedAssignment& plan : plans) {
    if (plan.assignment.owner_id == id) loads.AddRequest(id, plan.GetRequest());
  }
  return loads;
}

// Moves the answer that trails least, because the move costs it time and the target is no faster
// afterwards than the source.
std::optional<PlannedAssignment> OwnerBalancer::PlanPairMove(
    const Imbalance& imbalance, std::span<const PlannedAssignment> plans,
    std::span<const CoordinatorView> views) const {
  const uint32_t source_id = imbalance.source_id;
  const uint32_t target_id = imbalance.target_id;
  const GeneratorStatus& source = views[source_id].report.generator;
  const OwnerLoads loads = MeasureLoad(target_id, plans, views);
  std::vector<PlannedAssignment> candidates;
  for (const PlannedAssignment& plan : plans) {
    const RequestRecord& request = plan.GetRequest();
    if (plan.assignment.owner_id != source_id || !IsWorthMoving(request, source)) continue;
    if (!IsMovable(request.id)) continue;
    if (views[target_id].CanRun(request) && loads.HasRoom(target_id, request)) {
      candidates.push_back(plan);
    }
  }
  std::ranges::stable_sort(candidates, {}, [this](const PlannedAssignment& plan) {
    return requests_.at(plan.GetRequest().id).token_deficit;
  });
  bool is_prepared = false;
  for (const PlannedAssignment& plan : candidates) {
    if (plan.assignment.standby_id != target_id) continue;
    is_prepared = true;
    if (requests_.at(plan.GetRequest().id).assignment_age >= kMinStandbyAge &&
        CanMoveWithoutRecomputation(plan.GetRequest(), source)) {
      return PlannedAssignment{
          plan.entry,
          {target_id, source_id},
          imbalance.is_rotation ? "its owner's answers trail" : "its owner is fuller or slower"};
    }
  }
  // The assigner would undo a change that gives the target more than its share of the standbys, and
  // each change fails the source's commit of that moment.
  const int64_t standby_count =
      std::ranges::count(plans, Assignment{source_id, target_id}, &PlannedAssignment::assignment);
  if (is_prepared || candidates.empty() ||
      standby_count * (std::ssize(owners_) - 1) >
          owners_[source_id].job_count + owners_[source_id].delegated_job_count)
    return std::nullopt;
  return PlannedAssignment{candidates.front().entry, {source_id, target_id}};
}

}  // namespace codedlm::coordinator
