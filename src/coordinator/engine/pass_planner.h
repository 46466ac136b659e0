#pragma once

#include <cstdint>
#include <optional>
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
  TimePoint admission_time;
  // When this owner computed its first token and its last one; both admission_time until then.
  TimePoint first_token_time;
  TimePoint last_token_time;
  bool has_had_answer_pass = false;  // On this owner.
};

struct EngineSnapshot {
  TimePoint now;
  std::vector<SessionSnapshot> sessions;
  // The fraction of the model that each running answer pass has completed.
  std::vector<double> answer_pass_progress;
  Duration answer_pass_time{};  // A moving average.
  Duration excess_round_trip{};
  // Rises while the prompts pause, and falls to zero at the same rate while they do not.
  Duration excess_pause_time{};
  // The earliest admission_time of the other owners' burst prompts.
  TimePoint peer_prompt_time = TimePoint::max();
  bool is_computing_slice = false;  // For another owner.
  uint32_t max_row_count = 0;       // Of any pass.
  uint32_t min_lane_row_count = 0;
};

// What to start, if a pipeline is free for it. Sessions are indexes into the snapshot.
struct PassPlan {
  std::vector<size_t> answers;
  // What each of their rounds waits for a slow network, unless prompts fill that time.
  Duration network_wait{};
  // The running answer passes are abandoned first, so that their sessions join these.
  bool restarts_answer_passes = false;
  // If there are none although some can run: when they are due, unless a pass ends earlier.
  std::optional<TimePoint> answer_time;
  // In the order in which they fill `prompt_row_count` rows.
  std::vector<size_t> prompts;
  uint32_t prompt_row_count = 0;
  // An answer is late, so running prompt passes and slices wait.
  bool pauses_prompts = false;
  // The rows that this coordinator can spare for another owner's prompt, if it has no prompt pass.
  uint32_t offered_row_count = 0;
  // Its contribution to the other owners' peer_prompt_time.
  TimePoint prompt_time = TimePoint::max();
};

PassPlan PlanPasses(const EngineSnapshot& snapshot);

}  // namespace codedlm::coordinator
