#pragma once

#include <cstdint>
#include <deque>
#include <optional>
#include <span>
#include <vector>

#include "coordinator/engine/generator.h"

namespace codedlm {

// Placement measures work in tokens, because a prompt token and an answer token each add one row to
// a pass. Most answers end before `max_tokens`, so none is expected to have more tokens left than
// this. It is also the estimate for a job of another station.
constexpr uint32_t kExpectedAnswerTokenCount = 400;

uint32_t EstimateAnswerTokenCount(const GenerationJob& job);

// The recent prompts of one coordinator, whose cache blocks its station probably still has.
class PromptHistory {
 public:
  void AddPrompt(std::span<const TokenId> tokens);
  uint32_t CountUncachedTokens(std::span<const TokenId> tokens) const;

 private:
  std::deque<std::vector<size_t>> block_hashes_;  // By prompt, then by full block.
};

struct PlacementTarget {
  uint64_t pending_token_count = 0;  // Of the jobs that it already runs.
  uint32_t free_job_count = 0;
  uint32_t max_total_token_count = 0;
  const PromptHistory* prompts = nullptr;
};

// Returns an index into `targets` for each job, or nullopt if none has room for it. Approximately
// minimizes the largest pending token count, and counts a shared prefix once per target. Jobs with
// one prefix therefore stay together only while that costs less than computing it again. The first
// of equally good targets wins.
std::vector<std::optional<size_t>> PlanPlacement(std::span<const GenerationJob* const> jobs,
                                                 std::span<const PlacementTarget> targets);

}  // namespace codedlm
