#pragma once

#include <cstdint>
#include <span>

#include "kernels/fixed_point.h"
#include "model/model_config.h"
#include "model/model_parameters.h"

namespace codedlm::model {

// Turns one row's products of a gate-and-up matrix into the input of the following down matrix:
// quantize_down_input of docs/reference/arithmetic.md. The products may be any int32 values.
// Steps are in multiples of the unit of wide values.
class DownInputQuantizer {
 public:
  // `input_scale` is that of the row's input to matrix `gate_up_index`, and `output` receives
  // feed_forward_size values.
  DownInputQuantizer(const ModelConfig& config, const ModelParameters& parameters,
                     uint32_t gate_up_index, kernels::Scale input_scale, std::span<int8_t> output);

  // Block 0 sets `step`, and the others use it. Returns false if the block needs a larger step.
  bool QuantizeBlock(uint32_t block_index, std::span<const int32_t> gate,
                     std::span<const int32_t> up, kernels::Scale& step) const;

  // `products` holds all gate products, then all up products. Returns the row's step.
  kernels::Scale QuantizeRow(std::span<const int32_t> products) const;

 private:
  struct RotatedBlock {
    std::span<const int32_t> values;  // Valid until this thread rotates another block.
    int shift = 0;
    std::span<int8_t> output;

    kernels::Scale ChooseStep(int limit) const;
    void DivideByStep(kernels::Scale step) const;
  };

  RotatedBlock RotateBlock(uint32_t block_index, std::span<const int32_t> gate,
                           std::span<const int32_t> up) const;
  RotatedBlock RotateBlockOfRow(uint32_t block_index, std::span<const int32_t> products) const;
  bool QuantizeRotatedBlock(uint32_t block_index, const RotatedBlock& block,
                            kernels::Scale& step) const;
  kernels::Scale QuantizeWithWholeRowStep(std::span<const int32_t> products) const;

  const ModelConfig& config_;
  uint32_t down_index_;
  uint32_t block_count_;
  std::span<const int16_t> row_scales_;
  kernels::Scale product_scale_;
  std::span<int8_t> output_;
};

}  // namespace codedlm::model
