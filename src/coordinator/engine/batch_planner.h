#pragma once

#include <cstdint>
#include <memory>
#include <vector>

#include "coordinator/engine/session.h"

namespace codedlm::coordinator {

struct BatchLimits {
  uint32_t max_row_count = 0;
  // If false, no chunk may complete a block.
  bool can_seal = true;
};

// Chooses the rows of the next pass from sessions that can all run now.
//
// Decoding sessions come first, least recently served first. Answers that recover follow, nearest
// to their next token first. Prefills come last, in the order of the
// work done before their admission plus their own remaining tokens: a short or mostly cached prompt
// overtakes a long one, but only until the long one has waited for its own length. A prompt
// whose prefix other sessions wait for counts as empty.
std::vector<SessionChunk> PlanBatch(std::vector<std::shared_ptr<Session>> sessions,
                                    const BatchLimits& limits);

}  // namespace codedlm::coordinator
