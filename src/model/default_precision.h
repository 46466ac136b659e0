#pragma once

#include <cstdint>

#include "model/model_config.h"

// The precision that the importer starts from and that the presets imitate. The measurements behind
// it are in journal/five-bit-import.md.

namespace codedlm::model {

// The typical ratio of the largest magnitude in a rotated vector to its root mean square.
inline constexpr double kPeakToDeviationRatio = 3.8;
inline constexpr uint32_t kDefaultFeedForwardBlockSize = 1024;

// Returns the root mean square, in steps, of a weight row of a 5-bit model's matrix that has
// `matrix_weight_bits`, from 5 to 8. At 5 bits, a parity shard of the default code still fits int8.
double GetWeightDeviation(uint32_t matrix_weight_bits);

// Sets weight_bits, and for 5 bits the matrix_precisions. The dimensions are already set.
void SetDefaultPrecision(uint32_t weight_bits, ModelConfig& config);

// Sets arithmetic_version, and that version's feed_forward_block_size and default has_narrow_cache.
void SetArithmeticVersion(uint32_t version, ModelConfig& config,
                          uint32_t block_size = kDefaultFeedForwardBlockSize);

}  // namespace codedlm::model
