#include "model/import/layer_conversion.h"

#include <algorithm>
#include <cmath>
#include <numbers>

#include "kernels/fixed_point.h"
#include "model/import/key_bias.h"

namespace codedlm::model {
namespace {

using Factors = std::vector<float>;

// Keeps balanced values well within the range and the resolution of narrow values.
constexpr double kMaxBalancingFactor = 16;
constexpr double kMagnitudeEpsilon = 1e-12;

// Random signs stop the rotation from concentrating a structured vector in a few elements.
Factors DrawSigns(size_t count, SplitMix64& random) {
  Factors signs(count);
  for (float& sign : signs) sign = random.DrawBelow(2) == 0 ? 1.0F : -1.0F;
  return signs;
}

void AppendFactors(Factors& destination, const Factors& source) {
  destination.insert(destination.end(), source.begin(), source.end());
}

Factors MultiplyFactors(std::span<const float> left, std::span<const float> right) {
  Factors products(left.size());
  for (size_t i = 0; i < left.size(); ++i) products[i] = left[i] * right[i];
  return products;
}

Factors DivideFactors(std::span<const float> dividends, std::span<const float> divisors) {
  Factors quotients(dividends.size());
  for (size_t i = 0; i < dividends.size(); ++i) quotients[i] = dividends[i] / divisors[i];
  return quotients;
}

std::span<const float> GetGains(const LayerGains& gains, MatrixKind kind) {
  return gains[static_cast<size_t>(kind)];
}

// For a dot product of vectors with these typical magnitudes, dividing the first by the returned
// factors and multiplying the second by them minimizes the quantization noise.
Factors ComputeBalancingFactors(std::span<const float> first, std::span<const float> second) {
  std::vector<double> logarithms(first.size());
  for (size_t i = 0; i < first.size(); ++i) {
    logarithms[i] = std::log((first[i] + kMagnitudeEpsilon) / (second[i] + kMagnitudeEpsilon)) / 2;
  }
  std::vector<double> sorted = logarithms;
  std::sort(sorted.begin(), sorted.end());
  Factors factors;
  for (const double logarithm : logarithms) {
    factors.push_back(static_cast<float>(std::clamp(std::exp(logarithm - sorted[sorted.size() / 2]),
                                                    1 / kMaxBalancingFactor, kMaxBalancingFactor)));
  }
  return factors;
}

// RoPE mixes the two channels of a pair, so they share a magnitude. `values` is [head][head_size].
Factors ComputePairMagnitudes(std::span<const float> values, size_t head_size) {
  Factors magnitudes(head_size / 2);
  for (size_t i = 0; i < values.size(); ++i) {
    float& magnitude = magnitudes[i % magnitudes.size()];
    magnitude = std::hypot(magnitude, values[i]);
  }
  return magnitudes;
}

struct QueryKeyFactors {
  Factors query;
  Factors key;
};

// Appends the factors for one key head and its query heads, given their channels' magnitudes.
void AppendQueryKeyFactors(const SourceConfig& config, uint32_t layer,
                           std::span<const float> queries, std::span<const float> keys,
                           QueryKeyFactors& factors) {
  const size_t head_size = keys.size();
  // Scores are in base 2 and unscaled, and rotating both vectors multiplies them by 2^passes.
  const double score_factor =
      std::ldexp(std::numbers::log2e / std::sqrt(config.score_divisor_square),
                 -kernels::GetRotationPassCount(head_size));
  const auto common =
      static_cast<float>(std::sqrt(score_factor) * config.GetRope(layer).attention_factor);
  const Factors balance = ComputeBalancingFactors(ComputePairMagnitudes(keys, head_size),
                                                  ComputePairMagnitudes(queries, head_size));
  for (size_t i = 0; i < queries.size(); ++i) {
    factors.query.push_back(common * balance[i % balance.size()]);
  }
  for (size_t i = 0; i < head_size; ++i)
    factors.key.push_back(common / balance[i % balance.size()]);
}

// Estimates the root mean square of each output for uncorrelated normalized inputs.
Result<Factors> EstimateOutputMagnitudes(const SourceTensor& matrix, std::span<const float> norm,
                                         std::span<const float> bias, ThreadPool& pool) {
  CODEDLM_ASSIGN_OR_RETURN(Factors magnitudes, ComputeRowNorms(matrix, norm, pool));
  for (size_t i = 0; i < bias.size(); ++i) magnitudes[i] = std::hypot(magnitudes[i], bias[i]);
  return magnitudes;
}

// Returns the factors for the query and key rows. With Q/K norms, which would cancel them, the
// norms' weights take the factors instead.
Result<QueryKeyFactors> ConvertQueriesAndKeys(const SourceConfig& config, const SourceLayer& layer,
                                              ThreadPool& pool, LayerParameters& parameters) {
  const ModelConfig& model = config.model;
  QueryKeyFactors factors;
  if (model.has_qk_norm) {
    AppendQueryKeyFactors(config, layer.index, layer.query_norm, layer.key_norm, factors);
    parameters.query_norm = QuantizeVector(MultiplyFactors(layer.query_norm, factors.query));
    parameters.key_norm = QuantizeVector(MultiplyFactors(layer.key_norm, factors.key));
    return QueryKeyFactors{Factors(model.GetQuerySize(), 1), Factors(model.GetKeySize(), 1)};
  }
  CODEDLM_ASSIGN_OR_RETURN(
      const Factors queries,
      EstimateOutputMagnitudes(layer.query, layer.attention_norm, layer.query_bias, pool));
  CODEDLM_ASSIGN_OR_RETURN(
      const Factors keys,
      EstimateOutputMagnitudes(layer.key, layer.attention_norm, layer.key_bias, pool));
  const size_t group_size = size_t{model.GetHeadsPerKvHead()} * model.head_size;
  for (size_t kv_head = 0; kv_head < model.kv_head_count; ++kv_head) {
    AppendQueryKeyFactors(config, layer.index, {&queries[kv_head * group_size], group_size},
                          {&keys[kv_head * model.head_size], model.head_size}, factors);
  }
  return factors;
}

Result<std::vector<int32_t>> ConvertToNarrowBias(std::span<const float> bias) {
  std::vector<int32_t> converted;
  for (const float value : bias) {
    const float scaled = std::ldexp(value, kernels::kNarrowFractionBits);
    if (std::abs(scaled) > 0x1p30F) {
      return MakeError(StatusCode::kInvalidArgument,
                       "a QKV bias is {} after scaling, which is too large for a narrow value",
                       value);
    }
    converted.push_back(static_cast<int32_t>(std::lround(scaled)));
  }
  return converted;
}

Status ConvertBiases(const SourceLayer& layer, std::span<const float> separate_key_bias,
                     ConvertedLayer& converted) {
  const MatrixRecipe& qkv = converted.matrices[static_cast<size_t>(MatrixKind::kQueryKeyValue)];
  Factors bias = layer.query_bias;
  AppendFactors(bias, layer.key_bias);
  AppendFactors(bias, layer.value_bias);
  bias = MultiplyFactors(bias, qkv.row_factors);
  if (qkv.row_rotation)
    qkv.row_rotation->RotateHeads(std::span(bias).last(layer.value_bias.size()));
  CODEDLM_ASSIGN_OR_RETURN(converted.parameters.qkv_bias, ConvertToNarrowBias(bias));
  const std::span key_factors = std::span(qkv.row_factors).subspan(layer.query_bias.size());
  CODEDLM_ASSIGN_OR_RETURN(converted.parameters.separate_key_bias,
                           ConvertToNarrowBias(MultiplyFactors(separate_key_bias, key_factors)));
  return {};
}

// Takes the large parts out of `layer`'s key bias, and returns the separate key bias, if any.
Result<Factors> ReduceKeyBias(const SourceConfig& config, SourceLayer& layer, ThreadPool& pool) {
  if (!config.model.has_qkv_bias) return Factors();
  CODEDLM_ASSIGN_OR_RETURN(const Factors query_deviations,
                           ComputeRowNorms(layer.query, layer.attention_norm, pool));
  if (config.model.arithmetic_version == 1) {
    layer.key_bias = RemoveConstantKeyBias(config, layer, query_deviations);
    return Factors();
  }
  CODEDLM_ASSIGN_OR_RETURN(const Factors key_deviations,
                           ComputeRowNorms(layer.key, layer.attention_norm, pool));
  return SeparateLargeKeyBias(config, layer, query_deviations, key_deviations);
}

Status ConvertAttention(const SourceConfig& config, const SourceLayer& layer,
                        const LayerGains& gains, SplitMix64& random, ThreadPool& pool,
                        ConvertedLayer& converted) {
  const ModelConfig& model = config.model;
  CODEDLM_ASSIGN_OR_RETURN(const QueryKeyFactors factors,
                           ConvertQueriesAndKeys(config, layer, pool, converted.parameters));
  const Factors value_signs = DrawSigns(model.GetKeySize(), random);
  const std::span<const float> output_gains = GetGains(gains, MatrixKind::kAttentionOutput);
  Factors value_factors(model.GetKeySize());
  MatrixRecipe& output = converted.matrices[static_cast<size_t>(MatrixKind::kAttentionOutput)];
  output = {.tensors = {layer.output}, .row_factors = Factors(model.hidden_size, 1)};
  for (size_t column = 0; column < model.GetQuerySize(); ++column) {
    const size_t channel = model.GetValueChannel(column);
    value_factors[channel] = value_signs[channel] * output_gains[column];
    output.column_factors.push_back(1 / value_factors[channel]);
  }

  MatrixRecipe& qkv = converted.matrices[static_cast<size_t>(MatrixKind::kQueryKeyValue)];
  qkv = {.tensors = {layer.query, layer.key, layer.value}, .row_factors = factors.query};
  AppendFactors(qkv.row_factors, factors.key);
  AppendFactors(qkv.row_factors, value_factors);
  if (config.rotates_values)
    qkv.row_rotation = output.column_rotation = ValueRotation(model.head_size);
  converted.parameters.attention_norm =
      ConvertNorm(layer.attention_norm, GetGains(gains, MatrixKind::kQueryKeyValue), random, qkv);
  return {};
}

Status ConvertFeedForward(const ModelConfig& model, const SourceLayer& layer,
                          const LayerGains& gains, SplitMix64& random, ThreadPool& pool,
                          ConvertedLayer& converted) {
  CODEDLM_ASSIGN_OR_RETURN(const Factors gate_norms,
                           ComputeRowNorms(layer.gate, layer.feed_forward_norm, pool));
  CODEDLM_ASSIGN_OR_RETURN(const Factors up_norms,
                           ComputeRowNorms(layer.up, layer.feed_forward_norm, pool));
  CODEDLM_ASSIGN_OR_RETURN(const Factors down_norms, ComputeColumnNorms(layer.down, pool));
  const Factors balance =
      MultiplyFactors(ComputeBalancingFactors(MultiplyFactors(gate_norms, up_norms), down_norms),
                      DivideFactors(DrawSigns(model.feed_forward_size, random),
                                    GetGains(gains, MatrixKind::kDown)));

  // With g = gate * log2(e), SiLU(gate) = ln(2) * g / (1 + 2^-g). GELU's sigmoid is steeper.
  const float slope = model.has_gelu ? 2 * std::sqrt(2 / std::numbers::pi_v<float>) : 1;
  MatrixRecipe& gate_up = converted.matrices[static_cast<size_t>(MatrixKind::kGateUp)];
  gate_up = {.tensors = {layer.gate, layer.up},
             .row_factors = Factors(model.feed_forward_size, slope * std::numbers::log2e_v<float>)};
  for (const float factor : balance) {
    gate_up.row_factors.push_back(std::numbers::ln2_v<float> / (slope * factor));
  }
  converted.parameters.feed_forward_norm =
      ConvertNorm(layer.feed_forward_norm, GetGains(gains, MatrixKind::kGateUp), random, gate_up);
  converted.matrices[static_cast<size_t>(MatrixKind::kDown)] = {
      .tensors = {layer.down},
      .row_factors = Factors(model.hidden_size, 1),
      .column_factors = balance};
  return {};
}

}  // namespace

Result<ConvertedLayer> ConvertLayer(const SourceConfig& config, SourceLayer layer,
                                    const LayerGains& gains, SplitMix64& random, ThreadPool& pool) {
  CODEDLM_ASSIGN_OR_RETURN(const Factors separate_key_bias, ReduceKeyBias(config, layer, pool));
  ConvertedLayer converted;
  CODEDLM_RETURN_IF_ERROR(ConvertAttention(config, layer, gains, random, pool, converted));
  CODEDLM_RETURN_IF_ERROR(ConvertBiases(layer, separate_key_bias, converted));
  CODEDLM_RETURN_IF_ERROR(ConvertFeedForward(config.model, layer, gains, random, pool, converted));
  LayerParameters& parameters = converted.parameters;
  if (config.model.has_output_norms) {
    parameters.attention_output_norm = QuantizeVector(layer.attention_output_norm);
    parameters.feed_forward_output_norm = QuantizeVector(layer.feed_forward_output_norm);
  }
  Factors query_scales(config.model.GetQueryScaleCount(layer.index));
  for (size_t i = 0; i < query_scales.size(); ++i) {
    query_scales[i] = static_cast<float>(
        config.GetQueryScale(layer.index, i * config.layers[layer.index].query_scale_period));
  }
  if (!query_scales.empty()) parameters.query_scales = QuantizeVector(query_scales);
  return converted;
}

ScaledVector ConvertNorm(std::span<const float> weights, std::span<const float> gains,
                         SplitMix64& random, MatrixRecipe& matrix) {
  matrix.column_factors = DivideFactors(DrawSigns(weights.size(), random), gains);
  return QuantizeVector(DivideFactors(weights, matrix.column_factors));
}

}  // namespace codedlm::model
