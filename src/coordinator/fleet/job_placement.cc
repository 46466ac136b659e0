#include "coordinator/fleet/job_placement.h"

#include <algorithm>
#include <functional>
#include <numeric>
#include <tuple>
#include <utility>

#include "coordinator/cache/memory_plan.h"
#include "model/kv_block.h"

namespace codedlm::coordinator {
namespace {

constexpr size_t kMaxHistoryPromptCount = 64;

using Placement = std::vector<std::optional<size_t>>;

// Bin packing: each job goes where it adds the fewest tokens, within a limit per target.
class PlacementPlanner {
 public:
  PlacementPlanner(std::span<const InferenceJob* const> jobs,
                   std::span<const PlacementTarget> targets, const BlockNamer& namer)
      : jobs_(jobs), targets_(targets), job_order_(jobs.size()) {
    for (const InferenceJob* job : jobs)
      prompts_.emplace_back(namer, job->cache_scope, job->tokens);
    for (const PlacementTarget& target : targets) {
      TargetLoad& load = initial_loads_.emplace_back(TargetLoad{target.pending_token_count});
      for (size_t job = 0; job < jobs.size(); ++job) {
        load.added_counts.push_back(target.prompts->CountUncachedTokens(prompts_[job]) +
                                    EstimateAnswerTokenCount(*jobs[job]));
      }
    }
    for (size_t job = 0; job < jobs.size(); ++job) lowest_totals_.push_back(FindLowestTotal(job));
    SortJobs();
  }

  // Returns nullopt if a job would raise every target that has room above `token_limit`.
  std::optional<Placement> PackJobs(uint64_t token_limit) const {
    Placement placement(jobs_.size());
    std::vector<TargetLoad> loads = initial_loads_;
    for (const size_t job : job_order_) {
      if (!ChooseTarget(loads, job, UINT64_MAX)) continue;
      // A job that exceeds the limit anywhere must not raise the limit for the others.
      placement[job] = ChooseTarget(loads, job, std::max(token_limit, lowest_totals_[job]));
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
    const sampling::InferenceParameters& parameters = jobs_[job]->parameters;
    return load.placed_job_count < limits.free_job_count &&
           load.placed_block_count + CountJobBlocks(*jobs_[job]) <= limits.free_block_count &&
           jobs_[job]->GetMaxTotalTokenCount() <= limits.max_total_token_count &&
           ((!parameters.IsMasked() && !parameters.IsValidated()) || !limits.mask_version ||
            parameters.mask_version == *limits.mask_version);
  }

  // The lowest token count of a target that gets only `job`.
  uint64_t FindLowestTotal(size_t job) const {
    uint64_t lowest_total = UINT64_MAX;
    for (size_t target = 0; target < targets_.size(); ++target) {
      const TargetLoad& load = initial_loads_[target];
      if (!HasRoom(target, load, job)) continue;
      lowest_total = std::min(lowest_total, load.token_count + load.added_counts[job]);
    }
    return lowest_total;
  }

  std::optional<size_t> ChooseTarget(const std::vector<TargetLoad>& loads, size_t job,
                                     uint64_t token_limit) const {
    const auto get_cost = [&](size_t target) {
      return std::pair(loads[target].added_counts[job], loads[target].token_count);
    };
    std::optional<size_t> best_target;
    for (size_t target = 0; target < loads.size(); ++target) {
      const TargetLoad& load = loads[target];
      if (!HasRoom(target, load, job) || load.token_count + load.added_counts[job] > token_limit) {
        continue;
      }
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
  std::vector<uint64_t> lowest_totals_;    // By job.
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

void PromptHistory::AddPrompt(PromptNames prompt) {
  prompts_.push_back(std::move(prompt));
  if (prompts_.size() > kMaxHistoryPromptCount) prompts_.erase(prompts_.begin());
}

std::vector<std::optional<size_t>> PlanPlacement(std::span<const InferenceJob* const> jobs,
                                                 std::span<const PlacementTarget> targets,
                                                 const BlockNamer& namer) {
  const PlacementPlanner planner(jobs, targets, namer);
  // Success is not monotonic in the limit, so a binary search could miss the lowest one.
  for (uint64_t token_limit = model::kBlockPositions;; token_limit += token_limit / 32) {
    if (std::optional<Placement> placement = planner.PackJobs(token_limit)) return *placement;
  }
}

}  // namespace codedlm::coordinator
