#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "coordinator/cache/prompt_names.h"
#include "coordinator/generator/generator.h"

namespace codedlm::coordinator {

// Counts at most kExpectedAnswerTokenCount, which is also the estimate for another station's job.
uint32_t EstimateAnswerTokenCount(const InferenceJob& job);

// The cache blocks that an engine reserves for `job`.
uint32_t CountJobBlocks(const InferenceJob& job);

// The recent prompts of one coordinator, whose cache blocks its station probably still has.
class PromptHistory {
 public:
  void AddPrompt(PromptNames prompt, uint64_t job_id = 0);
  // For a job that was never computed there.
  void RemovePrompt(uint64_t job_id);
  uint32_t CountUncachedTokens(const PromptNames& prompt) const {
    return prompt.CountUncachedTokens(prompts_);
  }

 private:
  std::vector<PromptNames> prompts_;  // The oldest first.
  std::vector<uint64_t> job_ids_;     // Of `prompts_`.
};

// The operator's shared prefixes that one engine has recently computed, for any station.
class SharedPrefixes {
 public:
  void AddPrompt(const BlockNamer& namer, std::span<const TokenId> tokens);
  // Each names the last block that a prompt had within a shared prefix, and reveals no user's text.
  std::span<const uint64_t> GetNames() const { return names_; }

 private:
  std::vector<uint64_t> names_;  // The oldest first.
};

struct PlacementTarget {
  bool CanRun(const InferenceJob& job) const;
  bool Pauses(const InferenceJob& job) const { return is_background_paused && job.is_background; }
  // Returns a value that is proportional to the time in which it computes `token_count` tokens,
  // while it decodes an answer of `answer_token_count` tokens.
  double EstimateTime(uint64_t token_count, uint32_t answer_token_count) const;

  uint64_t pending_token_count = 0;  // Of the jobs that its station already runs.
  uint32_t free_job_count = 0;
  uint32_t max_total_token_count = 0;
  const PromptHistory* prompts = nullptr;
  uint32_t free_block_count = UINT32_MAX;
  uint64_t job_count = 0;  // That its station already runs.
  double slowness = 1;     // See ComputeSlowness.
  std::string station_name;
  std::vector<uint64_t> shared_prefix_names;  // Of its SharedPrefixes.
  bool is_background_paused = false;
  bool accepts_background_jobs = true;
};

// Returns an index into `targets` for each job, or nullopt if none has room for it. Approximately
// minimizes the time of the target that finishes last, and counts a shared prefix once per target.
// Jobs with one prefix therefore stay together only while that costs less than computing it again.
// The first of equally good targets wins.
std::vector<std::optional<size_t>> PlanPlacement(std::span<const InferenceJob* const> jobs,
                                                 std::span<const PlacementTarget> targets,
                                                 const BlockNamer& namer);

}  // namespace codedlm::coordinator
