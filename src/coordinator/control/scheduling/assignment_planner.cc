#include "coordinator/control/scheduling/assignment_planner.h"

#include <algorithm>
#include <map>
#include <string_view>
#include <tuple>
#include <utility>

#include "coordinator/cache/prompt_names.h"
#include "coordinator/control/scheduling/owner_loads.h"
#include "coordinator/control/scheduling/pause_reasons.h"

namespace codedlm::coordinator {
namespace {

// A user preempts others only to reach this many running requests, so that a second batch does not
// interrupt half of the first one's answers.
constexpr uint32_t kGuaranteedJobCount = 4;
// An owner fetches this many cached positions in the time in which it computes one.
constexpr int64_t kFetchedPositionsPerToken = 50;
// Above 1, so that the end of one request does not move another's standby.
constexpr uint32_t kMaxStandbyImbalance = 2;
// How long a request waits for the crash reports of coordinators that are down.
constexpr Duration kCrashReportTimeout = std::chrono::seconds(10);

class AssignmentPlanner {
 public:
  explicit AssignmentPlanner(const PlanningInput& input)
      : input_(input),
        views_(input.views),
        plans_(ListAssignments(input.state)),
        loads_(views_, input.options),
        prefill_counts_(views_.size()) {
    for (const PlannedAssignment& plan : plans_) {
      if (!IsUnread(plan) && !AwaitsModel(plan)) {
        has_read_request_ = true;
        has_read_foreground_request_ |= !plan.GetRequest().spec.is_background;
      }
      if (!plan.assignment.owner_id) continue;
      loads_.AddRequest(*plan.assignment.owner_id, plan.GetRequest());
      CountRunningRequest(plan.GetRequest(), 1);
    }
  }

  void SuspendUnreadRequests() {
    for (PlannedAssignment& plan : plans_) {
      if (plan.assignment.owner_id && MustYield(plan)) SuspendRequest(plan, "it is unread");
    }
  }

  void IsolateRequests() {
    const bool has_foreground_request = HasForegroundRequest();
    PlannedAssignment* next = nullptr;
    for (PlannedAssignment& plan : plans_) {
      if (!NeedsIsolation(plan)) continue;
      // Its owner would pause it, so it would reserve that owner without ever being cleared.
      if (has_foreground_request && plan.GetRequest().spec.is_background) {
        SuspendRequest(plan, "it is a background request that needs isolation");
      } else if (!plan.assignment.owner_id) {
        if (MayLeaveQueue(plan) && (!next || CountCrashes(plan) < CountCrashes(*next)))
          next = &plan;
      } else if (isolated_plan_ != nullptr) {
        SuspendRequest(plan, "another request is isolated");
      } else {
        MoveRequest(plan);
        if (plan.assignment.owner_id) isolated_plan_ = &plan;
      }
    }
    if (isolated_plan_ != nullptr || next == nullptr) return;
    const std::vector<uint32_t> candidates = ListCandidates(*next);
    if (candidates.empty()) return;
    SetOwner(*next, next->entry->run_record.crashes.ChooseIsolationOwner(candidates));
    isolated_plan_ = next;
  }

  void MoveRequests() {
    for (PlannedAssignment& plan : plans_) {
      if (plan.assignment.owner_id && &plan != isolated_plan_) MoveRequest(plan);
    }
  }

  void AssignQueuedRequests() {
    // Once a request finds no room, later ones may only preempt, so that it is not starved.
    bool is_blocked = false;
    for (const size_t index : OrderQueue(plans_, input_.state, input_.readers)) {
      PlannedAssignment& plan = plans_[index];
      if (!MayLeaveQueue(plan) || NeedsIsolation(plan)) continue;
      const bool may_preempt = MayPreempt(plan);
      if (is_blocked && !may_preempt) continue;
      const std::vector<uint32_t> candidates = ListOwnerCandidates(plan);
      if (candidates.empty()) continue;
      std::optional<uint32_t> owner_id = is_blocked ? std::nullopt : FindRoom(candidates, plan);
      if (!owner_id && !is_blocked) owner_id = PreemptBackgroundRequests(candidates, plan);
      is_blocked = !owner_id;
      if (!owner_id && may_preempt) owner_id = PreemptRequests(candidates, plan);
      if (!owner_id) continue;
      SetOwner(plan, owner_id);
      if (has_prefill_counts_) AddPrefillWork(plan);
    }
  }

  void SpreadStandbys(uint32_t owner_id) {
    std::vector<PlannedAssignment*> plans;
    for (PlannedAssignment& plan : plans_) {
      if (plan.assignment.owner_id == owner_id) plans.push_back(&plan);
    }
    std::map<uint32_t, uint32_t> standby_counts;
    for (PlannedAssignment* plan : plans) {
      std::optional<uint32_t>& standby_id = plan->assignment.standby_id;
      if (std::ranges::count(ListCandidates(*plan, owner_id), standby_id) == 0) standby_id.reset();
      if (standby_id) ++standby_counts[*standby_id];
    }
    // The newest requests have the least cache state to send again, so they change first.
    std::reverse(plans.begin(), plans.end());
    std::stable_partition(plans.begin(), plans.end(),
                          [](const auto* plan) { return !plan->assignment.standby_id; });
    for (PlannedAssignment* plan : plans) {
      const std::vector<uint32_t> candidates = ListCandidates(*plan, owner_id);
      if (candidates.empty()) continue;
      const uint32_t best_id = *std::ranges::min_element(candidates, {}, [&](uint32_t id) {
        return std::pair(standby_counts[id], loads_.GetJobCount(id));
      });
      std::optional<uint32_t>& standby_id = plan->assignment.standby_id;
      if (standby_id &&
          standby_counts[*standby_id] <= standby_counts[best_id] + kMaxStandbyImbalance) {
        continue;
      }
      if (standby_id) --standby_counts[*standby_id];
      standby_id = best_id;
      ++standby_counts[best_id];
    }
  }

  std::vector<PlannedAssignment> TakeChanges() {
    std::erase_if(plans_,
                  [](const auto& plan) { return plan.assignment == plan.entry->assignment; });
    std::stable_partition(plans_.begin(), plans_.end(), [](const auto& plan) {
      return plan.assignment.owner_id != plan.entry->assignment.owner_id;
    });
    return std::move(plans_);
  }

 private:
  bool IsUnread(const PlannedAssignment& plan) const {
    return input_.readers.IsUnread(plan.GetRequest().id);
  }

  // Unread requests of the former model must not yield to requests that wait for them to finish.
  bool AwaitsModel(const PlannedAssignment& plan) const {
    return plan.GetRequest().IsHeldByModelChange(input_.state.GetMaintenance());
  }

  bool MustAvoidPausedOwner(const PlannedAssignment& plan) const {
    return AwaitsMaintenance(plan.GetRequest(), input_.state.GetMaintenance(), views_);
  }

  bool MustYield(const PlannedAssignment& plan) const {
    return IsUnread(plan) && (plan.GetRequest().spec.is_background ? has_read_request_
                                                                   : has_read_foreground_request_);
  }

  static size_t CountCrashes(const PlannedAssignment& plan) {
    return plan.entry->run_record.crashes.crashes.size();
  }

  static bool NeedsIsolation(const PlannedAssignment& plan) {
    return plan.entry->run_record.crashes.NeedsIsolation();
  }

  static bool MayNeedIsolationAfterCrash(const PlannedAssignment& plan) {
    return CountCrashes(plan) + 1 >= kIsolationCrashCount;
  }

  // Its last owner reports a crash only after a restart. Another crash meanwhile would stop the
  // store.
  bool AwaitsCrashReport(const PlannedAssignment& plan) const {
    if (!MayNeedIsolationAfterCrash(plan)) return false;
    const bool are_all_running = std::ranges::all_of(views_, [](const CoordinatorView& view) {
      return view.IsAlive() && view.report.state != CoordinatorState::kRecovering;
    });
    return plan.entry->assignment.owner_id ||
           (!are_all_running && input_.time - plan.entry->assignment_time < kCrashReportTimeout);
  }

  bool MayLeaveQueue(const PlannedAssignment& plan) const {
    return !AwaitsCrashReport(plan) && !MustYield(plan) && !AwaitsModel(plan) &&
           !plan.entry->run_record.crashes.IsRequestFatal(input_.options.coordinator_count) &&
           !plan.GetRequest().IsHeldByDrain(input_.state.GetMaintenance());
  }

  bool HasForegroundRequest() const {
    return std::ranges::any_of(plans_, [this](const PlannedAssignment& plan) {
      return !plan.GetRequest().spec.is_background &&
             (plan.assignment.owner_id || MayLeaveQueue(plan));
    });
  }

  // If the working owners are full, the request waits in the queue. On an owner that cannot run it,
  // that time would count towards its refusal.
  bool MustLeaveLiveOwner(const PlannedAssignment& plan, bool has_better_owner) const {
    const uint32_t owner_id = *plan.assignment.owner_id;
    return (has_better_owner && !views_[owner_id].IsImpaired()) ||
           (views_[owner_id].IsPaused() && MustAvoidPausedOwner(plan)) ||
           AwaitsReservedOwner(owner_id, plan);
  }

  void MoveRequest(PlannedAssignment& plan) {
    const uint32_t owner_id = *plan.assignment.owner_id;
    const bool is_owner_lost = !CanRun(owner_id, plan);
    if (is_owner_lost && !IsReserved(owner_id) && MayNeedIsolationAfterCrash(plan))
      return SuspendRequest(plan, "its owner may have crashed again");
    if (!is_owner_lost && CanContinue(views_[owner_id], plan)) return;
    std::vector<uint32_t> candidates = ListOwnerCandidates(plan);
    if (!is_owner_lost) {
      std::erase_if(candidates, [&](uint32_t id) {
        return !IsBetterOwner(views_[id], views_[owner_id], plan.GetRequest());
      });
    }
    const bool must_leave = is_owner_lost || MustLeaveLiveOwner(plan, !candidates.empty());
    SetOwner(plan, std::nullopt);
    // A started answer has its memory already, and so exceeds the limits of its successor.
    if (plan.GetRequest().answer.empty()) EraseFullOwners(candidates, plan);
    const std::optional<uint32_t> successor_id = ChooseOwner(candidates, plan);
    SetOwner(plan, successor_id || must_leave ? successor_id : owner_id);
    plan.reason = is_owner_lost ? "its owner is lost" : "its owner is not ready";
    if (IsReserved(owner_id)) plan.reason = "its owner isolates another request";
  }

  bool IsReserved(uint32_t id) const {
    return isolated_plan_ != nullptr && isolated_plan_->assignment.owner_id == id;
  }

  // Whether the coordinator `id` cannot answer `plan`, and the isolated request's owner can later.
  bool AwaitsReservedOwner(uint32_t id, const PlannedAssignment& plan) const {
    if (isolated_plan_ == nullptr || isolated_plan_ == &plan || !views_[id].IsPaused() ||
        GetDelegationRank(views_[id], plan.GetRequest()) > 0) {
      return false;
    }
    const CoordinatorView& reserved = views_[*isolated_plan_->assignment.owner_id];
    return reserved.CanRun(plan.GetRequest()) && (reserved.is_usable || reserved.IsImpaired());
  }

  bool CanRun(uint32_t id, const PlannedAssignment& plan) const {
    return !IsReserved(id) && id < views_.size() && views_[id].CanRun(plan.GetRequest());
  }

  // A request that runs at a peer station needs its owner's store, but not its devices.
  static bool CanContinue(const CoordinatorView& owner, const PlannedAssignment& plan) {
    const GeneratorStatus& generator = owner.report.generator;
    return owner.is_usable || (owner.IsPaused() && generator.impairment_reason.empty() &&
                               generator.delegated_request_ids.contains(plan.GetRequest().id));
  }

  // Ranks paused coordinators as owners of `request`: 0 if no peer station of `view` can run it,
  // 1 if one can but `view` is also impaired or drained, and otherwise 2.
  static int GetDelegationRank(const CoordinatorView& view, const RequestRecord& request) {
    const GeneratorStatus& generator = view.report.generator;
    const bool can_delegate =
        request.GetMaxTotalTokenCount() <= generator.max_delegation_token_count ||
        generator.delegated_request_ids.contains(request.id);
    if (!view.IsPaused() || !can_delegate) return 0;
    return generator.impairment_reason.empty() ? 2 : 1;
  }

  // Whether `successor` is better than `owner`, which is alive but not usable.
  static bool IsBetterOwner(const CoordinatorView& successor, const CoordinatorView& owner,
                            const RequestRecord& request) {
    if (successor.IsPaused()) {
      return !owner.IsImpaired() &&
             GetDelegationRank(successor, request) > GetDelegationRank(owner, request);
    }
    return successor.is_stable && (successor.is_usable || !owner.IsImpaired());
  }

  // The usable coordinators; if there are none, the impaired ones; or else the paused ones.
  std::vector<uint32_t> ListCandidates(const PlannedAssignment& plan,
                                       std::optional<uint32_t> skipped_id = std::nullopt) const {
    std::vector<uint32_t> usable_ids;
    std::vector<uint32_t> impaired_ids;
    std::vector<uint32_t> paused_ids;
    for (uint32_t id = 0; id < views_.size(); ++id) {
      if (id == skipped_id || !CanRun(id, plan)) continue;
      if (views_[id].is_usable) usable_ids.push_back(id);
      if (views_[id].IsImpaired()) impaired_ids.push_back(id);
      if (views_[id].IsPaused() && !AwaitsReservedOwner(id, plan)) paused_ids.push_back(id);
    }
    if (!usable_ids.empty()) return usable_ids;
    return impaired_ids.empty() && !MustAvoidPausedOwner(plan) ? paused_ids : impaired_ids;
  }

  // As ListCandidates, but of the paused coordinators only those of the highest delegation rank.
  std::vector<uint32_t> ListOwnerCandidates(const PlannedAssignment& plan) const {
    std::vector<uint32_t> ids = ListCandidates(plan);
    if (ids.empty() || views_[ids.front()].is_usable) return ids;
    const auto get_rank = [&](uint32_t id) {
      return GetDelegationRank(views_[id], plan.GetRequest());
    };
    const int highest_rank = get_rank(std::ranges::max(ids, {}, get_rank));
    std::erase_if(ids, [&](uint32_t id) { return get_rank(id) < highest_rank; });
    return ids;
  }

  void EraseFullOwners(std::vector<uint32_t>& ids, const PlannedAssignment& plan) const {
    std::erase_if(ids, [&](uint32_t id) { return !loads_.HasRoom(id, plan.GetRequest()); });
  }

  std::optional<uint32_t> FindRoom(std::vector<uint32_t> candidates,
                                   const PlannedAssignment& plan) {
    EraseFullOwners(candidates, plan);
    if (!candidates.empty() && !std::exchange(has_prefill_counts_, true)) {
      for (const PlannedAssignment& other : plans_) AddPrefillWork(other);
    }
    return ChooseOwner(candidates, plan);
  }

  // Counts the prompt tokens of an assigned request that has no answer yet, less those whose cache
  // an earlier request supplies.
  void AddPrefillWork(const PlannedAssignment& plan) {
    const std::optional<uint32_t> owner_id = plan.assignment.owner_id;
    if (!owner_id || *owner_id >= views_.size()) return;
    const RequestRecord& request = plan.GetRequest();
    PromptNames prompt = NamePrompt(plan);
    if (request.answer.empty()) {
      const uint32_t cached_count =
          std::ranges::max(input_.balancer.GetRecentPrompts().CountResidentTokens(prompt));
      prefill_counts_[*owner_id] += std::min<int64_t>(prompt.CountUncachedTokens(assigned_prompts_),
                                                      request.spec.prompt.size() - cached_count);
    }
    assigned_prompts_.push_back(std::move(prompt));
  }

  PromptNames NamePrompt(const PlannedAssignment& plan) const {
    const RequestSpec& spec = plan.GetRequest().spec;
    return {input_.options.namer, spec.GetCacheScope(), spec.prompt};
  }

  // An owner's work includes fetching the cached blocks of the prompt that are resident only on
  // another. Among owners with equal work, another row goes to the one whose answers trail least.
  std::optional<uint32_t> ChooseOwner(const std::vector<uint32_t>& candidates,
                                      const PlannedAssignment& plan) const {
    if (candidates.empty()) return std::nullopt;
    const std::vector<uint32_t> resident_counts =
        input_.balancer.GetRecentPrompts().CountResidentTokens(NamePrompt(plan));
    const uint32_t cached_count = std::ranges::max(resident_counts);
    return *std::ranges::min_element(candidates, {}, [&](uint32_t id) {
      const int64_t job_count = loads_.GetJobCount(id);
      const bool is_underfilled = job_count > 0 && job_count < input_.options.min_jobs_per_owner;
      const int64_t work = (job_count + 1) * kExpectedAnswerTokenCount + prefill_counts_[id] +
                           (cached_count - resident_counts[id]) / kFetchedPositionsPerToken;
      return std::tuple(plan.entry->run_record.crashes.CountCrashes(id),
                        id != input_.balancer.FindPreviousStandby(plan.GetRequest().id),
                        id != plan.assignment.standby_id, !is_underfilled,
                        static_cast<double>(work) * input_.balancer.GetPassTimeRatio(id),
                        input_.balancer.GetDeficitLevel(id));
    });
  }

  // Lower for a better victim: of the user with the most running requests, one without an answer,
  // and then the newest.
  auto GetVictimRank(const PlannedAssignment& victim) const {
    const RequestRecord& request = victim.GetRequest();
    return std::tuple(-int64_t{running_counts_.at(request.spec.user)}, !request.answer.empty(),
                      plans_.data() - &victim);
  }

  // Returns requests of `owner_id` without which `request` fits there, or none if it cannot. Each
  // victim's user keeps at least as many running requests as the user of `request` gets.
  std::vector<PlannedAssignment*> ListVictims(uint32_t owner_id, const RequestRecord& request) {
    const uint32_t min_count = running_counts_[request.spec.user] + 2;
    std::vector<PlannedAssignment*> plans;
    for (PlannedAssignment& plan : plans_) {
      if (plan.assignment.owner_id == owner_id && loads_.IsLimited(owner_id, plan.GetRequest()) &&
          !plan.GetRequest().spec.is_background &&
          running_counts_[plan.GetRequest().spec.user] >= min_count) {
        plans.push_back(&plan);
      }
    }
    std::ranges::sort(plans, {}, [this](const auto* plan) { return GetVictimRank(*plan); });
    OwnerLoads loads = loads_;
    loads.AddRequest(owner_id, request);
    std::map<std::string_view, uint32_t> victim_counts;
    std::vector<PlannedAssignment*> victims;
    for (PlannedAssignment* plan : plans) {
      const std::string& user = plan->GetRequest().spec.user;
      if (running_counts_[user] < min_count + victim_counts[user]++) continue;
      victims.push_back(plan);
      loads.RemoveRequest(owner_id, plan->GetRequest());
      if (loads.IsWithinLimits(owner_id, loads_)) return victims;
    }
    return {};
  }

  bool MayPreempt(const PlannedAssignment& plan) {
    const RequestSpec& spec = plan.GetRequest().spec;
    return !IsUnread(plan) && !spec.is_background &&
           running_counts_[spec.user] < kGuaranteedJobCount;
  }

  // As PreemptRequests, on the owner with the most background requests. The newest go first.
  std::optional<uint32_t> PreemptBackgroundRequests(const std::vector<uint32_t>& candidates,
                                                    const PlannedAssignment& plan) {
    if (background_count_ == 0 || plan.GetRequest().spec.is_background) return std::nullopt;
    std::vector<PlannedAssignment*> best;
    for (const uint32_t id : candidates) {
      std::vector<PlannedAssignment*> victims;
      OwnerLoads loads = loads_;
      for (PlannedAssignment& other : plans_) {
        const RequestRecord& request = other.GetRequest();
        if (other.assignment.owner_id != id || !request.spec.is_background ||
            !loads_.IsLimited(id, request)) {
          continue;
        }
        victims.push_back(&other);
        loads.RemoveRequest(id, request);
      }
      if (victims.size() > best.size() && loads.HasRoom(id, plan.GetRequest())) best = victims;
    }
    if (best.empty()) return std::nullopt;
    const uint32_t owner_id = *best.front()->assignment.owner_id;
    for (; !loads_.HasRoom(owner_id, plan.GetRequest()); best.pop_back())
      SuspendRequest(*best.back(), "it is a background request, and another needs its room");
    return owner_id;
  }

  // Returns the owner on which it has made room for `plan`, if it can.
  std::optional<uint32_t> PreemptRequests(const std::vector<uint32_t>& candidates,
                                          const PlannedAssignment& plan) {
    const uint32_t running_count = running_counts_[plan.GetRequest().spec.user];
    if (running_count >= preemption_limit_) return std::nullopt;
    std::vector<PlannedAssignment*> best;
    for (const uint32_t id : candidates) {
      std::vector<PlannedAssignment*> victims = ListVictims(id, plan.GetRequest());
      if (victims.empty()) continue;
      if (best.empty() || std::pair(victims.size(), GetVictimRank(*victims.front())) <
                              std::pair(best.size(), GetVictimRank(*best.front()))) {
        best = std::move(victims);
      }
    }
    if (best.empty()) {
      const auto has_more = [&](const auto& user) { return user.second >= running_count + 2; };
      if (std::ranges::none_of(running_counts_, has_more)) preemption_limit_ = running_count;
      return std::nullopt;
    }
    const std::optional<uint32_t> owner_id = best.front()->assignment.owner_id;
    for (PlannedAssignment* victim : best) SuspendRequest(*victim, "another user preempts it");
    return owner_id;
  }

  // The standby's copy goes too, because the owner's stream to it ends.
  void SuspendRequest(PlannedAssignment& plan, const char* reason) {
    SetOwner(plan, std::nullopt);
    plan.assignment.standby_id.reset();
    plan.reason = reason;
  }

  // A request that returns to the queue keeps its standby, which has its cache state.
  void SetOwner(PlannedAssignment& plan, std::optional<uint32_t> owner_id) {
    const RequestRecord& request = plan.GetRequest();
    if (const auto previous_id = std::exchange(plan.assignment.owner_id, owner_id)) {
      loads_.RemoveRequest(*previous_id, request);
      CountRunningRequest(request, -1);
    }
    if (!owner_id) return;
    loads_.AddRequest(*owner_id, request);
    CountRunningRequest(request, 1);
  }

  void CountRunningRequest(const RequestRecord& request, int sign) {
    (request.spec.is_background ? background_count_ : running_counts_[request.spec.user]) += sign;
  }

  const PlanningInput& input_;
  std::span<const CoordinatorView> views_;
  std::vector<PlannedAssignment> plans_;  // By submission.
  OwnerLoads loads_;
  std::map<std::string_view, uint32_t> running_counts_;  // By user; without background ones.
  uint32_t background_count_ = 0;                        // Of the running requests.
  // A user with at least this many running requests finds no victim.
  uint32_t preemption_limit_ = kGuaranteedJobCount;
  std::vector<int64_t> prefill_counts_;  // By coordinator id. See AddPrefillWork.
  std::vector<PromptNames> assigned_prompts_;
  bool has_prefill_counts_ = false;  // Comparing the prompts is left until it is needed.
  bool has_read_request_ = false;
  bool has_read_foreground_request_ = false;
  const PlannedAssignment* isolated_plan_ = nullptr;  // Its owner runs no other request.
};

}  // namespace

std::vector<PlannedAssignment> PlanAssignments(const PlanningInput& input) {
  AssignmentPlanner planner(input);
  planner.SuspendUnreadRequests();
  planner.IsolateRequests();
  planner.MoveRequests();
  planner.AssignQueuedRequests();
  for (uint32_t id = 0; id < input.views.size(); ++id) planner.SpreadStandbys(id);
  return planner.TakeChanges();
}

}  // namespace codedlm::coordinator
