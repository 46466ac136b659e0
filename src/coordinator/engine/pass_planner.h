#pragma once

#include <cstdint>
#include <vector>

#include "base/event_loop.h"

// The one decision between an owner's prompts and answers. docs/design/rounds.md explains it.
namespace codedlm::coordinator {

// A session that was taken over runs with the answers if it lacks no more rows than this.
inline constexpr uint32_t kMaxAnswerRowCount = 16;

struct SessionSnapshot {
  bool is_runnable = false;  // Now, which also means that it is in no pass.
  uint32_t pending_row_count = 0;
  uint32_t answer_token_count = 0;
  // Prompts are computed in ascending order of this.
  uint64_t prompt_rank = 0;
  bool overtakes_recomputations = false;  // See RecomputationOrder.
  TimePoint admission_time;
  // When this owner computed its last token; admission_time until then.
  TimePoint last_token_time;
  // Both on this owner.
  bool has_had_answer_pass = false;
  bool has_had_prompt_pass = false;
};

// Of all owners together.
struct StationDemand {
  uint32_t answer_count = 0;
  uint32_t user_count = 0;  // With a foreground session.
  bool has_prompt_pass = false;
};

struct EngineSnapshot {
  std::vector<SessionSnapshot> sessions;
  // The fraction of the model that each running answer pass has completed.
  std::vector<double> answer_pass_progress;
  Duration answer_pass_age{};  // Of the oldest one.
  Duration last_answer_pass_time{};
  StationDemand station;
  Duration excess_round_trip{};
  bool is_computing_slice = false;  // For another owner.
  uint32_t max_row_count = 0;       // Of any pass.
  uint32_t min_lane_row_count = 0;
};

// What limits a pass of prompts.
struct PromptLimits {
  uint32_t row_count = 0;  // Of this coordinator.
  // Of a peer that has answers. A peer without them may get all the rows that it offers.
  uint32_t busy_peer_row_count = 0;
  // The last row of each prompt is left to an answer pass, so that its answer needs no pass of its
  // own to join the others.
  bool leaves_last_rows = false;
};

// What to start, if a pipeline is free for it. Sessions are indexes into the snapshot.
struct PassPlan {
  std::vector<size_t> answers;
  // A merged pass of the answers leaves the devices to the prompts until then.
  TimePoint earliest_answer_start_time;
  // The running answer passes are abandoned first, so that their sessions join these.
  bool restarts_answer_passes = false;
  // Both lists are in the order in which they fill their rows. A takeover lacks too many rows to
  // join the answers. It gets an interactive pass, because a pass of prompts can take 10 s.
  std::vector<size_t> takeovers;
  uint32_t takeover_row_count = 0;  // The most rows of that pass.
  std::vector<size_t> prompts;
  PromptLimits prompt_limits;
};

PassPlan PlanPasses(const EngineSnapshot& snapshot);

// Returns whether an answer pass that has completed the fraction `progress` of the model in
// `elapsed_time` is too slow for the prompts to use more than one lane at a time.
bool IsAnswerPassLate(Duration elapsed_time, double progress, Duration excess_round_trip);

}  // namespace codedlm::coordinator
