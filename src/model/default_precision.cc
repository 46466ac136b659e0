#include "model/default_precision.h"

#include <array>

namespace codedlm::model {
namespace {

constexpr double kFiveBitDeviation = 4.3;

// By MatrixKind.
constexpr std::array<MatrixPrecision, 5> kFiveBitPrecisions = {
    {{5, 29}, {5, 29}, {5, 27}, {5, 55}, {6, 63}}};

}  // namespace

double GetWeightDeviation(uint32_t matrix_weight_bits) {
  return kFiveBitDeviation * (1 << (matrix_weight_bits - 5));
}

void SetDefaultPrecision(uint32_t weight_bits, ModelConfig& config) {
  config.weight_bits = weight_bits;
  config.matrix_precisions.clear();
  if (weight_bits != 5) return;
  for (uint32_t index = 0; index < config.GetMatrixCount(); ++index) {
    config.matrix_precisions.push_back(
        kFiveBitPrecisions[static_cast<size_t>(config.GetMatrixKind(index))]);
  }
}

void SetArithmeticVersion(uint32_t version, ModelConfig& config, uint32_t block_size) {
  config.arithmetic_version = version;
  config.feed_forward_block_size = version == 1 ? 0 : block_size;
  config.has_narrow_cache = version >= 2;
}

}  // namespace codedlm::model
