#pragma once

#include <cstdint>
#include <functional>
#include <vector>

#include "coding/freivalds.h"
#include "coding/weight_row_order.h"
#include "coordinator/rounds/round_dispatcher.h"
#include "coordinator/rounds/round_spec.h"
#include "model/model.h"

namespace codedlm::coordinator {

// Returns the bits that one value of a matrix's plain share takes on the link.
double EstimateProductBits(const model::ModelConfig& config, uint32_t matrix_index);

// Describes the rounds that multiply a model's weight matrices.
class WeightRoundFactory {
 public:
  WeightRoundFactory(model::Model model, const coding::Code& code, coding::WeightKeys keys,
                     const RoundTuning& tuning, uint32_t thread_count = 1)
      : model_(std::move(model)),
        code_(code),
        keys_(std::move(keys)),
        tuning_(tuning),
        thread_count_(thread_count) {}

  // `request` gives the lane and the flags. `row_counts` are the units that the caller consumes,
  // and a group has one or more of them. The caller sets `consume`, `on_consumed`, `on_accepted`
  // and `on_failed`, and for a streamed request `preview` and `on_previewed`. This object must
  // outlive the round.
  RoundSpec MakeSpec(const proto::RoundRequest& request, uint32_t matrix_index,
                     std::span<const uint32_t> row_counts,
                     std::shared_ptr<const MergePlan> merge = nullptr) const;
  coding::WeightRowOrder GetRowOrder(uint32_t matrix_index) const {
    return {code_, model_.GetConfig(), matrix_index};
  }

 private:
  uint32_t ChooseTileLength(uint32_t matrix_index) const;

  model::Model model_;
  coding::Code code_;
  coding::WeightKeys keys_;
  RoundTuning tuning_;
  uint32_t thread_count_;
};

}  // namespace codedlm::coordinator
