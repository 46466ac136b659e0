#pragma once

#include <functional>
#include <memory>

#include "coordinator/rounds/round_spec.h"

namespace codedlm::coordinator {

// A round whose shares are packed integers that arrive in one piece, as those of cache rounds do.
struct WholeShareRound {
  coding::RoundShape shape;
  // What it refers to must stay valid until the round is accepted or its lane is cancelled.
  std::unique_ptr<coding::ResultCheck> check;
  Digest model_digest{};
  uint32_t row_count = 0;  // Of the input.
  // Called on the loop for evidence, possibly after the round has ended, so it must own what it
  // captures.
  std::function<coding::RoundDescription()> describe_round;
  std::function<void(RoundResult)> consume;
};

std::shared_ptr<RoundVerifier> MakeWholeShareVerifier(WholeShareRound round);

}  // namespace codedlm::coordinator
