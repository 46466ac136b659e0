#include "model/import/float_reference.h"

#include <algorithm>
#include <cmath>
#include <functional>
#include <numbers>

#include "kernels/fixed_point.h"
#include "model/import/float_vector.h"
#include "model/import/weight_quantizer.h"

namespace codedlm::model {
namespace {

using Activations = std::vector<float>;  // [token][channel]

float ComputeDotProduct(const float* left, const float* right, size_t size) {
  return SumTerms(size, [=](size_t i) { return left[i] * right[i]; });
}

void AddActivations(const Activations& addends, Activations& sums) {
  std::ranges::transform(sums, addends, sums.begin(), std::plus());
}

class FloatReference {
 public:
  FloatReference(const SourceConfig& config, size_t token_count, ThreadPool& pool)
      : config_(config), model_(config.model), token_count_(token_count), pool_(pool) {}

  Status RunLayer(const SourceLayer& layer, Activations& hidden) const {
    Activations input = NormalizeRows(hidden, layer.attention_norm);
    CODEDLM_ASSIGN_OR_RETURN(Activations queries,
                             ApplyLinear(layer.query, input, layer.query_bias));
    CODEDLM_ASSIGN_OR_RETURN(Activations keys, ApplyLinear(layer.key, input, layer.key_bias));
    CODEDLM_ASSIGN_OR_RETURN(const Activations values,
                             ApplyLinear(layer.value, input, layer.value_bias));
    if (model_.has_qk_norm) {
      queries = NormalizeRows(queries, layer.query_norm);
      keys = NormalizeRows(keys, layer.key_norm);
    }
    ApplyRope(config_.GetRope(layer.index), queries);
    ApplyRope(config_.GetRope(layer.index), keys);
    CODEDLM_ASSIGN_OR_RETURN(
        Activations output,
        ApplyLinear(layer.output, ComputeAttention(layer.index, queries, keys, values)));
    if (model_.has_output_norms) output = NormalizeRows(output, layer.attention_output_norm);
    AddActivations(output, hidden);

    input = NormalizeRows(hidden, layer.feed_forward_norm);
    CODEDLM_ASSIGN_OR_RETURN(const Activations gates, ApplyLinear(layer.gate, input));
    CODEDLM_ASSIGN_OR_RETURN(Activations products, ApplyLinear(layer.up, input));
    for (size_t i = 0; i < gates.size(); ++i) products[i] *= ComputeActivation(gates[i]);
    CODEDLM_ASSIGN_OR_RETURN(output, ApplyLinear(layer.down, products));
    if (model_.has_output_norms) output = NormalizeRows(output, layer.feed_forward_output_norm);
    AddActivations(output, hidden);
    return {};
  }

  // Applies RMSNorm to each run of weights.size() values.
  Activations NormalizeRows(Activations values, std::span<const float> weights) const {
    const double epsilon = std::ldexp(model_.norm_epsilon, -ModelConfig::kNormEpsilonFractionBits);
    for (size_t offset = 0; offset < values.size(); offset += weights.size()) {
      const std::span<float> row(&values[offset], weights.size());
      const auto factor = static_cast<float>(
          1 / std::sqrt(SumSquares(row) / static_cast<double>(row.size()) + epsilon));
      for (size_t i = 0; i < row.size(); ++i) row[i] *= factor * weights[i];
    }
    return values;
  }

  Result<Activations> ApplyLinear(const SourceTensor& matrix, const Activations& input,
                                  std::span<const float> bias = {}) const {
    constexpr size_t kRowGroupSize = 16;
    const size_t row_count = matrix.shape[0];
    const size_t column_count = matrix.shape[1];
    Activations output(token_count_ * row_count);
    const auto multiply_rows = [&](size_t first_row, std::span<float> rows, size_t /*thread*/) {
      for (size_t token = 0; token < token_count_; ++token) {
        for (size_t offset = 0, row = first_row; offset < rows.size(); offset += column_count) {
          output[token * row_count + row] =
              ComputeDotProduct(&rows[offset], &input[token * column_count], column_count) +
              (bias.empty() ? 0 : bias[row]);
          ++row;
        }
      }
    };
    CODEDLM_RETURN_IF_ERROR(VisitRowGroups({&matrix, 1}, kRowGroupSize, pool_, multiply_rows));
    return output;
  }

 private:
  float ComputeActivation(float gate) const {
    if (!model_.has_gelu) return gate / (1 + std::exp(-gate));
    const float argument =
        std::sqrt(2 / std::numbers::pi_v<float>) * (gate + 0.044715F * gate * gate * gate);
    return gate * (1 + std::tanh(argument)) / 2;
  }

  void ApplyRope(const RopeSettings& rope, Activations& heads) const {
    const size_t pair_count = model_.head_size / 2;
    const size_t row_size = heads.size() / token_count_;
    for (size_t token = 0; token < token_count_; ++token) {
      for (size_t pair = 0; pair < pair_count; ++pair) {
        const double turns = std::ldexp(static_cast<double>(rope.frequencies[pair] * token), -64);
        const double cosine = std::cos(2 * std::numbers::pi * turns) * rope.attention_factor;
        const double sine = std::sin(2 * std::numbers::pi * turns) * rope.attention_factor;
        for (size_t channel = pair; channel < row_size; channel += model_.head_size) {
          float& first = heads[token * row_size + channel];
          float& second = heads[token * row_size + channel + pair_count];
          const double rotated_first = first * cosine - second * sine;
          second = static_cast<float>(first * sine + second * cosine);
          first = static_cast<float>(rotated_first);
        }
      }
    }
  }

  Activations ComputeAttention(uint32_t layer, const Activations& queries, const Activations& keys,
                               const Activations& values) const {
    const size_t head_size = model_.head_size;
    const size_t key_size = model_.GetKeySize();
    Activations output(queries.size());
    pool_.ParallelFor(queries.size() / head_size, [&](size_t index, size_t /*thread_index*/) {
      const size_t offset = index * head_size;
      const size_t kv_channel = model_.GetValueChannel(offset % model_.GetQuerySize());
      const auto position = static_cast<uint32_t>(offset / model_.GetQuerySize());
      const auto scale = static_cast<float>(config_.GetQueryScale(layer, position) /
                                            std::sqrt(config_.score_divisor_square));
      std::vector<float> weights(position + 1, -INFINITY);
      for (size_t token = config_.layers[layer].GetWindowStart(position); token < weights.size();
           ++token) {
        weights[token] = scale * ComputeDotProduct(&queries[offset],
                                                   &keys[token * key_size + kv_channel], head_size);
      }
      const float max_score = std::ranges::max(weights);
      float sum = 0;
      for (float& weight : weights) sum += weight = std::exp(weight - max_score);
      for (size_t token = 0; token < weights.size(); ++token) {
        const float probability = weights[token] / sum;
        for (size_t i = 0; i < head_size; ++i)
          output[offset + i] += probability * values[token * key_size + kv_channel + i];
      }
    });
    return output;
  }

  const SourceConfig& config_;
  const ModelConfig& model_;
  size_t token_count_;
  ThreadPool& pool_;
};

// Saturates, also for NaN.
int32_t ConvertToNarrowLogit(float logit) {
  constexpr float kMaxMagnitude = 0x1p30F;
  const float scaled = std::ldexp(logit, kernels::kNarrowFractionBits);
  return static_cast<int32_t>(std::fmin(std::fmax(scaled, -kMaxMagnitude), kMaxMagnitude));
}

}  // namespace

Result<std::vector<int32_t>> ComputeFloatLogits(const SourceConfig& config,
                                                const Checkpoint& checkpoint,
                                                std::span<const TokenId> tokens, ThreadPool& pool,
                                                ProgressReporter& progress) {
  const size_t hidden_size = config.model.hidden_size;
  Activations hidden(tokens.size() * hidden_size);
  for (size_t index = 0; index < tokens.size(); ++index) {
    CODEDLM_RETURN_IF_ERROR(checkpoint.embeddings.ReadValues(
        tokens[index] * hidden_size, {&hidden[index * hidden_size], hidden_size}));
  }
  MultiplyVector(config.GetEmbeddingScale(), hidden);
  const FloatReference reference(config, tokens.size(), pool);
  for (size_t index = 0; index < checkpoint.layers.size(); ++index) {
    progress.ReportProgress(static_cast<double>(index) / config.model.layer_count);
    CODEDLM_RETURN_IF_ERROR(reference.RunLayer(checkpoint.layers[index], hidden));
  }
  CODEDLM_ASSIGN_OR_RETURN(
      const Activations logits,
      reference.ApplyLinear(checkpoint.language_model_head,
                            reference.NormalizeRows(hidden, checkpoint.final_norm)));
  std::vector<int32_t> narrow_logits(logits.size());
  std::ranges::transform(logits, narrow_logits.begin(), ConvertToNarrowLogit);
  return narrow_logits;
}

}  // namespace codedlm::model
