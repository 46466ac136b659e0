#include "coordinator/log/assignment_planner.h"

#include <algorithm>
#include <deque>
#include <tuple>
#include <utility>

namespace codedlm {
namespace {

class AssignmentPlanner {
 public:
  AssignmentPlanner(const StationState& state, std::span<const CoordinatorView> views,
                    const RequestLogOptions& options)
      : views_(views), options_(options), loads_(views.size()), prefill_counts_(views.size()) {
    for (const auto& [order, entry] : state.GetActiveRequests()) {
      plans_.push_back({entry, entry->assignment});
      const std::optional<uint32_t> owner_id = entry->assignment.owner_id;
      if (owner_id && *owner_id < loads_.size()) ++loads_[*owner_id];
    }
  }

  void MoveRequests() {
    for (PlannedAssignment& plan : plans_) {
      const std::optional<uint32_t> owner_id = plan.assignment.owner_id;
      if (!owner_id) continue;
      const bool is_owner_lost = !HasModel(*owner_id, plan);
      if (!is_owner_lost && CanContinue(views_[*owner_id], plan)) continue;
      std::vector<uint32_t> candidates = ListCandidates(plan);
      if (!is_owner_lost)
        std::erase_if(candidates, [&](uint32_t id) { return !views_[id].is_stable; });
      const std::optional<uint32_t> successor_id =
          ChooseOwner(candidates, plan.assignment.standby_id);
      if (successor_id || is_owner_lost) SetOwner(plan, successor_id);
    }
  }

  void AssignQueuedRequests(ServiceOrder& service_order) {
    std::map<std::string, UserQueue> users;
    uint64_t last_turn = 0;
    for (size_t index = 0; index < plans_.size(); ++index) {
      const std::string& name = plans_[index].entry->record->spec.user;
      UserQueue& user = users[name];
      user.turn = service_order[name];
      last_turn = std::max(last_turn, user.turn);
      if (plans_[index].assignment.owner_id) {
        ++user.running_count;
      } else {
        user.plan_indexes.push_back(index);
      }
    }
    if (HasFreeCapacity() && ChooseUser(users) != nullptr) {
      for (const PlannedAssignment& plan : plans_) AddPrefillWork(plan);
    }
    while (UserQueue* user = HasFreeCapacity() ? ChooseUser(users) : nullptr) {
      PlannedAssignment& plan = plans_[user->plan_indexes.front()];
      user->plan_indexes.pop_front();
      const std::optional<uint32_t> owner_id =
          ChooseOwner(ListCandidates(plan), plan.assignment.standby_id);
      if (!owner_id) continue;
      SetOwner(plan, owner_id);
      AddPrefillWork(plan);
      ++user->running_count;
      user->turn = ++last_turn;
    }
    service_order.clear();
    for (const auto& [name, user] : users) service_order[name] = user.turn;
  }

  void SpreadStandbys(uint32_t owner_id) {
    std::vector<PlannedAssignment*> plans;
    for (PlannedAssignment& plan : plans_) {
      if (plan.assignment.owner_id == owner_id) plans.push_back(&plan);
    }
    if (plans.empty()) return;
    std::vector<uint32_t> candidates = ListCandidates(*plans.front(), owner_id);
    std::map<uint32_t, uint32_t> standby_counts;
    for (const uint32_t id : candidates) standby_counts[id] = 0;
    for (PlannedAssignment* plan : plans) {
      std::optional<uint32_t>& standby_id = plan->assignment.standby_id;
      if (standby_id && !standby_counts.contains(*standby_id)) standby_id.reset();
      if (standby_id) ++standby_counts[*standby_id];
    }
    if (candidates.empty()) return;
    // The newest requests have the least cache state to send again, so they change first.
    std::reverse(plans.begin(), plans.end());
    std::stable_partition(plans.begin(), plans.end(),
                          [](const auto* plan) { return !plan->assignment.standby_id; });
    for (PlannedAssignment* plan : plans) {
      const uint32_t best_id = *std::min_element(
          candidates.begin(), candidates.end(), [&](uint32_t left, uint32_t right) {
            return std::pair(standby_counts[left], loads_[left]) <
                   std::pair(standby_counts[right], loads_[right]);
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
  // Above 1, so that the end of one request does not move another's standby.
  static constexpr uint32_t kMaxStandbyImbalance = 2;

  struct UserQueue {
    std::deque<size_t> plan_indexes;  // Oldest first.
    uint32_t running_count = 0;
    uint64_t turn = 0;
  };

  bool HasModel(uint32_t id, const PlannedAssignment& plan) const {
    return id < views_.size() && views_[id].HasModel(plan.entry->record->model_digest);
  }

  // A request that runs at a peer station needs its owner's store, but not its devices.
  static bool CanContinue(const CoordinatorView& owner, const PlannedAssignment& plan) {
    return owner.is_usable ||
           (owner.report.state == CoordinatorState::kPaused &&
            owner.report.generator.delegated_request_ids.contains(plan.entry->record->id));
  }

  bool HasFreeCapacity() const {
    for (uint32_t id = 0; id < views_.size(); ++id) {
      if (views_[id].IsAlive() && loads_[id] < options_.max_jobs_per_owner) return true;
    }
    return false;
  }

  // The usable coordinators or, if there are none, the paused ones.
  std::vector<uint32_t> ListCandidates(const PlannedAssignment& plan,
                                       std::optional<uint32_t> skipped_id = std::nullopt) const {
    std::vector<uint32_t> usable_ids;
    std::vector<uint32_t> paused_ids;
    for (uint32_t id = 0; id < views_.size(); ++id) {
      if (id == skipped_id || !HasModel(id, plan)) continue;
      if (views_[id].is_usable) usable_ids.push_back(id);
      if (views_[id].report.state == CoordinatorState::kPaused) paused_ids.push_back(id);
    }
    return usable_ids.empty() ? paused_ids : usable_ids;
  }

  // Counts the prompt tokens of an assigned request that has no answer yet, less the prefix that it
  // shares with an earlier assigned request.
  void AddPrefillWork(const PlannedAssignment& plan) {
    const std::optional<uint32_t> owner_id = plan.assignment.owner_id;
    if (!owner_id || *owner_id >= views_.size() || !plan.entry->record->answer.empty()) return;
    const std::vector<TokenId>& prompt = plan.entry->record->spec.prompt;
    auto shared_end = prompt.begin();
    for (const PlannedAssignment& earlier : std::span(plans_).first(&plan - plans_.data())) {
      if (!earlier.assignment.owner_id) continue;
      shared_end = std::max(shared_end,
                            std::ranges::mismatch(prompt, earlier.entry->record->spec.prompt).in1);
    }
    prefill_counts_[*owner_id] += prompt.end() - shared_end;
  }

  std::optional<uint32_t> ChooseOwner(const std::vector<uint32_t>& candidates,
                                      std::optional<uint32_t> preferred_id) const {
    const auto get_rank = [this](uint32_t id) {
      const bool is_underfilled = loads_[id] > 0 && loads_[id] < options_.min_jobs_per_owner;
      return std::pair(!is_underfilled,
                       loads_[id] * kExpectedAnswerTokenCount + prefill_counts_[id]);
    };
    std::optional<uint32_t> best_id;
    for (const uint32_t id : candidates) {
      if (loads_[id] >= options_.max_jobs_per_owner) continue;
      if (id == preferred_id) return id;
      if (!best_id || get_rank(id) < get_rank(*best_id)) best_id = id;
    }
    return best_id;
  }

  // An interrupted answer precedes all new requests.
  UserQueue* ChooseUser(std::map<std::string, UserQueue>& users) const {
    const auto get_rank = [this](const UserQueue& user) {
      const size_t index = user.plan_indexes.front();
      const bool is_new = plans_[index].entry->record->answer.empty();
      return std::tuple(is_new, user.running_count, user.turn, index);
    };
    UserQueue* best = nullptr;
    for (auto& [name, user] : users) {
      if (user.plan_indexes.empty()) continue;
      if (best == nullptr || get_rank(user) < get_rank(*best)) best = &user;
    }
    return best;
  }

  // A request that returns to the queue keeps its standby, which has its cache state.
  void SetOwner(PlannedAssignment& plan, std::optional<uint32_t> owner_id) {
    const std::optional<uint32_t> previous_id = std::exchange(plan.assignment.owner_id, owner_id);
    if (previous_id && *previous_id < loads_.size()) --loads_[*previous_id];
    if (owner_id) ++loads_[*owner_id];
  }

  std::span<const CoordinatorView> views_;
  const RequestLogOptions& options_;
  std::vector<uint32_t> loads_;           // By coordinator id.
  std::vector<uint64_t> prefill_counts_;  // By coordinator id. See AddPrefillWork.
  std::vector<PlannedAssignment> plans_;  // By submission.
};

}  // namespace

std::vector<PlannedAssignment> PlanAssignments(const StationState& state,
                                               std::span<const CoordinatorView> views,
                                               const RequestLogOptions& options,
                                               ServiceOrder& service_order) {
  AssignmentPlanner planner(state, views, options);
  planner.MoveRequests();
  planner.AssignQueuedRequests(service_order);
  for (uint32_t id = 0; id < views.size(); ++id) planner.SpreadStandbys(id);
  return planner.TakeChanges();
}

}  // namespace codedlm
