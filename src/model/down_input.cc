#include "model/down_input.h"

#include <algorithm>
#include <utility>

#include "base/bytes.h"

namespace codedlm::model {
namespace {

// The whole row's largest magnitude is typically this many 128ths of the first block's.
constexpr uint64_t kStepMarginNumerator = 137;
constexpr int kStepMarginShift = 7;

// Both mantissas are in [2^14, 2^15).
bool IsSmallerStep(kernels::Scale left, kernels::Scale right) {
  return std::pair(left.exponent, left.mantissa) < std::pair(right.exponent, right.mantissa);
}

}  // namespace

DownInputQuantizer::DownInputQuantizer(const ModelConfig& config, const ModelParameters& parameters,
                                       uint32_t gate_up_index, kernels::Scale input_scale,
                                       std::span<int8_t> output)
    : config_(config),
      down_index_(gate_up_index + 1),
      block_count_(config.GetInputBlockCount(down_index_)),
      row_scales_(parameters.row_scales[gate_up_index].mantissas),
      product_scale_(
          input_scale.MultiplyByPowerOfTwo(parameters.row_scales[gate_up_index].exponent)),
      output_(output) {}

bool DownInputQuantizer::QuantizeBlock(uint32_t block_index, std::span<const int32_t> gate,
                                       std::span<const int32_t> up, kernels::Scale& step) const {
  return QuantizeRotatedBlock(block_index, RotateBlock(block_index, gate, up), step);
}

kernels::Scale DownInputQuantizer::QuantizeRow(std::span<const int32_t> products) const {
  kernels::Scale step;
  for (uint32_t index = 0; index < block_count_; ++index) {
    if (!QuantizeRotatedBlock(index, RotateBlockOfRow(index, products), step)) {
      return QuantizeWithWholeRowStep(products);
    }
  }
  return step;
}

kernels::Scale DownInputQuantizer::RotatedBlock::ChooseStep(int limit) const {
  return kernels::ChooseActivationStep(values, limit).MultiplyByPowerOfTwo(shift);
}

void DownInputQuantizer::RotatedBlock::DivideByStep(kernels::Scale step) const {
  kernels::DivideActivations(values, step.MultiplyByPowerOfTwo(-shift), output);
}

DownInputQuantizer::RotatedBlock DownInputQuantizer::RotateBlock(
    uint32_t block_index, std::span<const int32_t> gate, std::span<const int32_t> up) const {
  const auto [first_column, size] = config_.GetInputBlock(down_index_, block_index);
  CODEDLM_CHECK(gate.size() == size && up.size() == size);
  // For a block of 1,024 columns these take 16 KiB, which stay in the L1 cache.
  thread_local Buffer<int32_t> narrow;
  thread_local Buffer<int64_t> wide;
  narrow.resize(size_t{2} * size);
  wide.resize(size);
  const std::span first(narrow.data(), size);
  const std::span second(narrow.data() + size, size);
  kernels::RescaleToNarrow(gate, row_scales_.subspan(first_column, size), product_scale_, first);
  kernels::RescaleToNarrow(up, row_scales_.subspan(output_.size() + first_column, size),
                           product_scale_, second);
  (config_.has_gelu ? kernels::ApplyGeluGatedUnit : kernels::ApplyGatedUnit)(first, second, wide);
  const int shift = kernels::RotateVector(wide, first, second);
  return {first, shift, output_.subspan(first_column, size)};
}

DownInputQuantizer::RotatedBlock DownInputQuantizer::RotateBlockOfRow(
    uint32_t block_index, std::span<const int32_t> products) const {
  const auto [first_column, size] = config_.GetInputBlock(down_index_, block_index);
  return RotateBlock(block_index, products.subspan(first_column, size),
                     products.subspan(output_.size() + first_column, size));
}

bool DownInputQuantizer::QuantizeRotatedBlock(uint32_t block_index, const RotatedBlock& block,
                                              kernels::Scale& step) const {
  if (block_index == 0) {
    step = block.ChooseStep(config_.GetInputLimit(down_index_));
    if (block_count_ > 1) {
      step = kernels::MakeScale(step.mantissa * kStepMarginNumerator,
                                step.exponent - kStepMarginShift);
    }
  } else if (IsSmallerStep(step, block.ChooseStep(INT8_MAX))) {
    return false;
  }
  block.DivideByStep(step);
  return true;
}

// This is rare, so it rotates each block twice instead of storing the row.
kernels::Scale DownInputQuantizer::QuantizeWithWholeRowStep(
    std::span<const int32_t> products) const {
  const int limit = config_.GetInputLimit(down_index_);
  kernels::Scale step = RotateBlockOfRow(0, products).ChooseStep(limit);
  for (uint32_t index = 1; index < block_count_; ++index) {
    step = std::max(step, RotateBlockOfRow(index, products).ChooseStep(limit), IsSmallerStep);
  }
  for (uint32_t index = 0; index < block_count_; ++index) {
    RotateBlockOfRow(index, products).DivideByStep(step);
  }
  return step;
}

}  // namespace codedlm::model
