#pragma once

#include <cstdint>
#include <functional>
#include <vector>

#include "coding/freivalds.h"
#include "coordinator/rounds/round_dispatcher.h"
#include "coordinator/rounds/round_spec.h"
#include "model/model.h"

namespace codedlm::coordinator {

// Returns the bits that one value of a matrix's plain share takes on the link.
double EstimateProductBits(const model::ModelConfig& config, uint32_t matrix_index);

// Describes the rounds that multiply a model's weight matrices.
class WeightRoundFactory {
 public:
  // Receives int32[row of the group][stride], whose rows start with the products. Runs in the task
  // that verified them, concurrently for different groups.
  using Consumer = std::function<void(size_t group_index, RoundResult result)>;

  WeightRoundFactory(model::Model model, const coding::Code& code, coding::WeightKeys keys,
                     const RoundTuning& tuning)
      : model_(std::move(model)),
        code_(code),
        keys_(std::move(keys)),
        min_tile_weight_count_(tuning.min_tile_weight_count) {}

  // `request` gives the lane, the stage and the flags. The caller sets `on_accepted`. A group's
  // input is int8[row][column], encoded by EncodeInputRows. This object must outlive the round.
  RoundSpec MakeSpec(const proto::RoundRequest& request, uint32_t matrix_index,
                     std::vector<uint32_t> group_row_counts, Consumer consume) const;

 private:
  class Verifier;

  coding::TileLayout ChooseTiles(uint32_t matrix_index) const;

  model::Model model_;
  coding::Code code_;
  coding::WeightKeys keys_;
  uint64_t min_tile_weight_count_;
};

}  // namespace codedlm::coordinator
