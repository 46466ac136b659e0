#include "coordinator/fleet/job_placement.h"

#include <algorithm>
#include <cmath>
#include <functional>
#include <numeric>
#include <tuple>
#include <utility>

#include "coordinator/cache/memory_plan.h"
#include "model/kv_block.h"

namespace codedlm::coordinator {
namespace {

constexpr size_t kMaxHistoryPromptCount = 64;
constexpr size_t kMaxSharedPrefixCount = 16;
// A pass takes as long as this many rows in addition to its station's; see journal/surge.md.
constexpr uint32_t kPassOverheadRowCount = 7;

using Placement = std::vector<std::optional<size_t>>;

// Returns a name for each leading block of `tokens` that lies within a shared prefix.
std::vector<uint64_t> ListSharedBlockNames(const BlockNamer& namer,
                                           std::span<const TokenId> tokens) {
  const ScopeKey scope_key = namer.ComputeScopeKey("");
  size_t size = 0;
  while (size + model::kBlockPositions <= tokens.size() &&
         namer.SelectScopeKey(scope_key, tokens.first(size + model::kBlockPositions)) !=
             scope_key.key) {
    size += model::kBlockPositions;
  }
  std::vector<Digest> digests;
  namer.ExtendNames(scope_key, tokens.first(size), digests);
  std::vector<uint64_t> names(digests.size());
  std::ranges::transform(digests, names.begin(), DigestHash());
  return names;
}

// Counts the leading tokens of `job` that `target` has computed for other coordinators' jobs.
uint32_t CountReportedTokens(const PlacementTarget& target, const InferenceJob& job,
                             std::span<const uint64_t> shared_names) {
  const auto last_shared =
      std::find_first_of(shared_names.rbegin(), shared_names.rend(),
                         target.shared_prefix_names.begin(), target.shared_prefix_names.end());
  const uint32_t shared_count = (shared_names.rend() - last_shared) * model::kBlockPositions;
  const auto earlier = job.cached_token_counts.find(target.station_name);
  return std::max(shared_count, earlier == job.cached_token_counts.end() ? 0 : earlier->second);
}

// Bin packing: each job goes where it adds the fewest tokens, within a limit per target.
class PlacementPlanner {
 public:
  PlacementPlanner(std::span<const InferenceJob* const> jobs,
                   std::span<const PlacementTarget> targets, const BlockNamer& namer)
      : jobs_(jobs), targets_(targets), job_order_(jobs.size()) {
    for (const PlacementTarget& target : targets)
      initial_loads_.push_back({target.pending_token_count});
    for (const InferenceJob* job : jobs) {
      const PromptNames& prompt = prompts_.emplace_back(namer, job->cache_scope, job->tokens);
      const std::vector<uint64_t> shared_names = ListSharedBlockNames(namer, job->tokens);
      for (size_t target = 0; target < targets.size(); ++target) {
        const uint32_t uncached_count = std::min<size_t>(
            targets[target].prompts->CountUncachedTokens(prompt),
            job->tokens.size() - CountReportedTokens(targets[target], *job, shared_names));
        initial_loads_[target].added_counts.push_back(uncached_count +
                                                      EstimateAnswerTokenCount(*job));
      }
    }
    for (size_t job = 0; job < jobs.size(); ++job) lowest_times_.push_back(FindLowestTime(job));
    SortJobs();
  }

  // Returns nullopt if a job would raise every target that has room above `time_limit`.
  std::optional<Placement> PackJobs(double time_limit) const {
    Placement placement(jobs_.size());
    std::vector<TargetLoad> loads = initial_loads_;
    for (const size_t job : job_order_) {
      if (!ChooseTarget(loads, job, INFINITY)) continue;
      // A job that exceeds the limit anywhere must not raise the limit for the others.
      placement[job] = ChooseTarget(loads, job, std::max(time_limit, lowest_times_[job]));
      if (!placement[job]) return std::nullopt;
      AddJob(loads[*placement[job]], job);
    }
    return placement;
  }

 private:
  struct TargetLoad {
    uint64_t token_count = 0;
    uint32_t placed_job_count = 0;
    uint64_t placed_block_count = 0;
    std::vector<uint32_t> added_counts;  // By job: the tokens that it would add.
  };

  // Jobs with the same first block are adjacent, and the longest prompts come first.
  void SortJobs() {
    std::vector<std::tuple<size_t, Digest, size_t>> ranks;
    for (size_t job = 0; job < jobs_.size(); ++job) {
      size_t group_length = jobs_[job]->tokens.size();
      for (size_t other = 0; other < jobs_.size(); ++other) {
        if (prompts_[job].CountCommonTokens(prompts_[other]) == 0) continue;
        group_length = std::max(group_length, jobs_[other]->tokens.size());
      }
      ranks.emplace_back(group_length, prompts_[job].GetFirstName(), jobs_[job]->tokens.size());
    }
    std::iota(job_order_.begin(), job_order_.end(), 0);
    std::ranges::stable_sort(job_order_, std::greater(), [&](size_t job) { return ranks[job]; });
  }

  bool HasRoom(size_t target, const TargetLoad& load, size_t job) const {
    const PlacementTarget& limits = targets_[target];
    return load.placed_job_count < limits.free_job_count &&
           load.placed_block_count + CountJobBlocks(*jobs_[job]) <= limits.free_block_count &&
           limits.CanRun(*jobs_[job]);
  }

  // The time of `target` once it has `job` too.
  double EstimateTime(size_t target, const TargetLoad& load, size_t job) const {
    return targets_[target].EstimateTime(load.token_count + load.added_counts[job],
                                         EstimateAnswerTokenCount(*jobs_[job]));
  }

  // The lowest time of a target that gets only `job`.
  double FindLowestTime(size_t job) const {
    double lowest_time = INFINITY;
    for (size_t target = 0; target < targets_.size(); ++target) {
      const TargetLoad& load = initial_loads_[target];
      if (HasRoom(target, load, job))
        lowest_time = std::min(lowest_time, EstimateTime(target, load, job));
    }
    return lowest_time;
  }

  std::optional<size_t> ChooseTarget(const std::vector<TargetLoad>& loads, size_t job,
                                     double time_limit) const {
    const auto get_cost = [&](size_t target) {
      return std::pair(loads[target].added_counts[job], EstimateTime(target, loads[target], job));
    };
    std::optional<size_t> best_target;
    for (size_t target = 0; target < loads.size(); ++target) {
      if (!HasRoom(target, loads[target], job) || get_cost(target).second > time_limit) continue;
      if (!best_target || get_cost(target) < get_cost(*best_target)) best_target = target;
    }
    return best_target;
  }

  void AddJob(TargetLoad& load, size_t job) const {
    load.token_count += load.added_counts[job];
    ++load.placed_job_count;
    load.placed_block_count += CountJobBlocks(*jobs_[job]);
    for (size_t other = 0; other < jobs_.size(); ++other) {
      const uint32_t added_count = jobs_[other]->tokens.size() -
                                   prompts_[job].CountCommonTokens(prompts_[other]) +
                                   EstimateAnswerTokenCount(*jobs_[other]);
      load.added_counts[other] = std::min(load.added_counts[other], added_count);
    }
  }

  std::span<const InferenceJob* const> jobs_;
  std::span<const PlacementTarget> targets_;
  std::vector<size_t> job_order_;
  std::vector<PromptNames> prompts_;       // By job.
  std::vector<double> lowest_times_;       // By job.
  std::vector<TargetLoad> initial_loads_;  // By target.
};

}  // namespace

uint32_t EstimateAnswerTokenCount(const InferenceJob& job) {
  return std::min<size_t>(job.GetMaxTotalTokenCount() - job.tokens.size(),
                          kExpectedAnswerTokenCount);
}

uint32_t CountJobBlocks(const InferenceJob& job) {
  return CountReservedBlocks(job.GetMaxTotalTokenCount());
}

void PromptHistory::AddPrompt(PromptNames prompt, uint64_t job_id) {
  prompts_.push_back(std::move(prompt));
  job_ids_.push_back(job_id);
  if (prompts_.size() > kMaxHistoryPromptCount) RemovePrompt(job_ids_.front());
}

void PromptHistory::RemovePrompt(uint64_t job_id) {
  const auto position = std::ranges::find(job_ids_, job_id);
  if (position == job_ids_.end()) return;
  prompts_.erase(prompts_.begin() + (position - job_ids_.begin()));
  job_ids_.erase(position);
}

void SharedPrefixes::AddPrompt(const BlockNamer& namer, std::span<const TokenId> tokens) {
  const std::vector<uint64_t> names = ListSharedBlockNames(namer, tokens);
  if (names.empty()) return;
  std::erase(names_, names.back());
  names_.push_back(names.back());
  if (names_.size() > kMaxSharedPrefixCount) names_.erase(names_.begin());
}

bool PlacementTarget::CanRun(const InferenceJob& job) const {
  return free_job_count > 0 && !Pauses(job) && CountJobBlocks(job) <= free_block_count &&
         job.GetMaxTotalTokenCount() <= max_total_token_count &&
         (accepts_background_jobs || !job.is_background);
}

double PlacementTarget::EstimateTime(uint64_t token_count, uint32_t answer_token_count) const {
  return slowness *
         static_cast<double>(token_count + uint64_t{kPassOverheadRowCount} * answer_token_count);
}

std::vector<std::optional<size_t>> PlanPlacement(std::span<const InferenceJob* const> jobs,
                                                 std::span<const PlacementTarget> targets,
                                                 const BlockNamer& namer) {
  const PlacementPlanner planner(jobs, targets, namer);
  // Success is not monotonic in the limit, so a binary search could miss the lowest one.
  for (uint64_t time_limit = model::kBlockPositions;; time_limit += time_limit / 64) {
    if (std::optional<Placement> placement = planner.PackJobs(static_cast<double>(time_limit)))
      return *placement;
  }
}

}  // namespace codedlm::coordinator
