#pragma once

#include <cstdint>
#include <deque>
#include <span>
#include <string>
#include <vector>

#include "coordinator/cache/prompt_names.h"
#include "coordinator/control/heartbeats/coordinator_view.h"
#include "coordinator/control/scheduling/queue_order.h"

namespace codedlm::coordinator {

// The prompts that each coordinator has answered last, whose blocks are probably still resident
// there. It is an estimate, which affects speed only.
class RecentPrompts {
 public:
  explicit RecentPrompts(uint32_t coordinator_count) : entries_(coordinator_count) {}

  // Adds the prompts of the running answers, and forgets those of coordinators that are down.
  void RecordAnswers(const StationState& state, std::span<const CoordinatorView> views,
                     const BlockNamer& namer);
  // Returns, by coordinator id, how many leading tokens of `prompt` it has answered recently.
  std::vector<uint32_t> CountResidentTokens(const PromptNames& prompt) const;

 private:
  struct Entry {
    std::string request_id;
    PromptNames prompt;
    bool is_running = false;
  };

  std::vector<std::deque<Entry>> entries_;  // By coordinator id, oldest first.
};

}  // namespace codedlm::coordinator
