#pragma once

#include <array>
#include <span>

#include "base/random.h"
#include "base/status.h"
#include "base/thread_pool.h"
#include "model/import/checkpoint.h"
#include "model/import/weight_quantizer.h"
#include "model/model_parameters.h"

// Rewrites a Hugging Face layer as an equivalent one for the graph of docs/reference/arithmetic.md,
// moving factors between tensors so that quantization loses less (docs/guide/model-import.md).

namespace codedlm::model {

struct ConvertedLayer {
  LayerParameters parameters;
  std::array<MatrixRecipe, ModelConfig::kMatricesPerLayer> matrices;  // By MatrixKind.
};

// By MatrixKind: the factors by which to multiply the matrix's input channels, beyond the factors
// that follow from the weights. Heads that share a KV head have equal gains.
using LayerGains = std::array<std::vector<float>, ModelConfig::kMatricesPerLayer>;

Result<ConvertedLayer> ConvertLayer(const SourceConfig& config, SourceLayer layer,
                                    const LayerGains& gains, SplitMix64& random, ThreadPool& pool);

// Returns the stored form of the RMSNorm `weights` before `matrix`, and sets the column factors of
// `matrix` to match.
ScaledVector ConvertNorm(std::span<const float> weights, std::span<const float> gains,
                         SplitMix64& random, MatrixRecipe& matrix);

}  // namespace codedlm::model
