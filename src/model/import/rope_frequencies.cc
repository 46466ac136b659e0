#include "model/import/rope_frequencies.h"

#include <algorithm>
#include <cmath>
#include <numbers>

#include "model/import/json_file.h"

namespace codedlm::model {
namespace {

constexpr double kTurn = 2 * std::numbers::pi;

// The last three change nothing in `transformers`.
constexpr std::string_view kRopeKeys =
    "attention_factor beta_fast beta_slow factor high_freq_factor llama_4_scaling_beta "
    "low_freq_factor mscale mscale_all_dim original_max_position_embeddings partial_rotary_factor "
    "rope_theta rope_type truncate type attn_factor finetuned max_position_embeddings";

struct RopeParameters {
  double theta = 0;
  double factor = 1;  // Divides the frequencies that are interpolated.
  double original_context_length = 0;
};

// For each pair, from 0 (the frequency is kept) to 1 (it is divided by the factor).
using InterpolationWeights = std::vector<double>;

double ComputeBaseFrequency(double theta, size_t pair, size_t pair_count) {
  return std::pow(theta, -static_cast<double>(pair) / static_cast<double>(pair_count));
}

Status ApplyLlama3Scaling(const Json& rope, const RopeParameters& parameters,
                          InterpolationWeights& weights) {
  CODEDLM_ASSIGN_OR_RETURN(const double low, GetPositiveNumber(rope, "low_freq_factor"));
  CODEDLM_ASSIGN_OR_RETURN(const double high, GetPositiveNumber(rope, "high_freq_factor"));
  for (size_t pair = 0; pair < weights.size(); ++pair) {
    const double turn_count = ComputeBaseFrequency(parameters.theta, pair, weights.size()) *
                              parameters.original_context_length / kTurn;
    if (turn_count < high)
      weights[pair] = turn_count <= low ? 1 : (high - turn_count) / (high - low);
  }
  return {};
}

Result<double> ParseYarnAttentionFactor(const Json& rope, double factor) {
  const auto compute_factor = [&](double mscale) { return 1 + 0.1 * mscale * std::log(factor); };
  // These are the defaults of the programs that define both keys.
  const bool has_denominator = IsSet(GetMember(rope, "mscale_all_dim"));
  const Json& weight = GetMember(rope, "mscale");
  if (!has_denominator && (weight.is_null() || weight == 1))
    return GetPositiveNumber(rope, "attention_factor", compute_factor(1));
  const bool has_numerator = !weight.is_null();
  // transformers ignores one without the other, and other programs do not.
  if (has_numerator != has_denominator) {
    return MakeUnsupportedError(rope, has_numerator ? "mscale" : "mscale_all_dim",
                                "both mscale and mscale_all_dim, or neither");
  }
  CODEDLM_ASSIGN_OR_RETURN(const double numerator, GetPositiveNumber(rope, "mscale", 1));
  CODEDLM_ASSIGN_OR_RETURN(const double denominator, GetPositiveNumber(rope, "mscale_all_dim", 1));
  return GetPositiveNumber(rope, "attention_factor",
                           compute_factor(numerator) / compute_factor(denominator));
}

Status ApplyYarnScaling(const Json& rope, const RopeParameters& parameters,
                        InterpolationWeights& weights, RopeSettings& settings) {
  CODEDLM_ASSIGN_OR_RETURN(const double fast, GetPositiveNumber(rope, "beta_fast", 32));
  CODEDLM_ASSIGN_OR_RETURN(const double slow, GetPositiveNumber(rope, "beta_slow", 1));
  CODEDLM_ASSIGN_OR_RETURN(const bool is_truncated, GetBoolean(rope, "truncate", true));
  CODEDLM_ASSIGN_OR_RETURN(settings.attention_factor,
                           ParseYarnAttentionFactor(rope, parameters.factor));
  const auto pair_count = static_cast<double>(weights.size());
  // Returns the fractional pair that makes `turn_count` turns over the original context.
  const auto find_pair = [&](double turn_count) {
    return pair_count * std::log(parameters.original_context_length / (turn_count * kTurn)) /
           std::log(parameters.theta);
  };
  const double first = std::max(is_truncated ? std::floor(find_pair(fast)) : find_pair(fast), 0.0);
  const double last =
      std::min(is_truncated ? std::ceil(find_pair(slow)) : find_pair(slow), 2 * pair_count - 1);
  const double ramp_length = last == first ? 0.001 : last - first;
  for (size_t pair = 0; pair < weights.size(); ++pair) {
    weights[pair] = std::clamp((static_cast<double>(pair) - first) / ramp_length, 0.0, 1.0);
  }
  settings.context_length =
      std::max(settings.context_length, parameters.original_context_length * parameters.factor);
  return {};
}

Result<RopeParameters> ParseRopeParameters(const Json& rope, bool is_scaled,
                                           uint32_t max_position_count) {
  CODEDLM_ASSIGN_OR_RETURN(const double rotated_fraction,
                           GetPositiveNumber(rope, "partial_rotary_factor", 1));
  if (rotated_fraction != 1) return MakeUnsupportedError(rope, "partial_rotary_factor", "1");
  RopeParameters parameters;
  CODEDLM_ASSIGN_OR_RETURN(parameters.theta, GetPositiveNumber(rope, "rope_theta", 10000));
  if (parameters.theta <= 1) return MakeUnsupportedError(rope, "rope_theta", "more than 1");
  if (const Json& factor = GetMember(rope, "factor");
      GetMember(rope, "rope_type") == "default" && !factor.is_null() && factor != 1) {
    return MakeUnsupportedError(rope, "factor", "a rope_type other than default beside it");
  }
  if (!is_scaled) return parameters;
  CODEDLM_ASSIGN_OR_RETURN(
      parameters.original_context_length,
      GetPositiveNumber(rope, "original_max_position_embeddings", max_position_count));
  std::optional<double> default_factor;
  if (GetMember(rope, "rope_type") == "yarn" && rope.contains("original_max_position_embeddings"))
    default_factor = max_position_count / parameters.original_context_length;
  CODEDLM_ASSIGN_OR_RETURN(parameters.factor, GetPositiveNumber(rope, "factor", default_factor));
  if (parameters.factor < 1) return MakeUnsupportedError(rope, "factor", "at least 1");
  return parameters;
}

// The versions of `transformers` disagree on which of two values counts.
Status MergeRopeKey(const std::string& name, const Json& value, Json& rope) {
  if (value.is_null() || *rope.emplace(name, value).first == value) return {};
  return MakeError(StatusCode::kInvalidArgument,
                   "{} is {}, and elsewhere in the file it is {}; delete the wrong one", name,
                   AbbreviateJson(value), AbbreviateJson(rope[name]));
}

}  // namespace

Result<Json> CollectRopeKeys(const Json& config) {
  Json rope = Json::object();
  for (const char* name :
       {"rope_theta", "partial_rotary_factor", "original_max_position_embeddings"}) {
    CODEDLM_RETURN_IF_ERROR(MergeRopeKey(name, GetMember(config, name), rope));
  }
  for (const char* key : {"rope_parameters", "rope_scaling"}) {
    const Json& table = GetMember(config, key);
    if (!table.is_null() && !table.is_object())
      return MakeUnsupportedError(config, key, "an object");
    if (std::any_of(table.begin(), table.end(),
                    [](const Json& value) { return value.is_object(); }))
      return MakeUnsupportedError(config, key, "the same for all layers");
    CODEDLM_RETURN_IF_ERROR(text::RefuseUnknownMembers(table, kRopeKeys).AddContext(key));
    // `transformers` 5 saves this type for a model without scaling, and rope_scaling then adds one.
    if (GetMember(rope, "rope_type") == "default" && !table.empty()) rope.erase("rope_type");
    for (const auto& [name, value] : table.items()) {
      CODEDLM_RETURN_IF_ERROR(
          MergeRopeKey(name == "type" ? "rope_type" : name, value, rope).AddContext(key));
    }
  }
  return rope;
}

Result<RopeSettings> ParseRopeSettings(const Json& config, uint32_t head_size,
                                       uint32_t max_position_count,
                                       std::optional<double> stated_length) {
  CODEDLM_ASSIGN_OR_RETURN(const Json rope, CollectRopeKeys(config));
  const Json& type = GetMember(rope, "rope_type");
  const bool is_scaled = type == "linear" || type == "llama3" || type == "yarn";
  // Dynamic scaling changes nothing within max_position_embeddings.
  const bool is_unscaled = type == "default" || type == "dynamic" ||
                           (type.is_null() && GetMember(rope, "factor").is_null());
  if (!is_scaled && !is_unscaled) {
    return MakeUnsupportedError(rope, "rope_type", "default, linear, dynamic, llama3 or yarn");
  }
  CODEDLM_ASSIGN_OR_RETURN(const RopeParameters parameters,
                           ParseRopeParameters(rope, is_scaled, max_position_count));
  RopeSettings settings = {.context_length = static_cast<double>(max_position_count)};
  InterpolationWeights weights(head_size / 2, type == "linear" ? 1 : 0);
  if (type == "linear") {
    // max_position_embeddings is the length before the scaling in some checkpoints, and the length
    // after it in others. Those state their length again, so that the factor does not apply twice.
    const double scaled_length = parameters.original_context_length * parameters.factor;
    settings.context_length = std::max(
        settings.context_length, std::min(scaled_length, stated_length.value_or(scaled_length)));
  }
  if (type == "llama3") CODEDLM_RETURN_IF_ERROR(ApplyLlama3Scaling(rope, parameters, weights));
  if (type == "yarn")
    CODEDLM_RETURN_IF_ERROR(ApplyYarnScaling(rope, parameters, weights, settings));
  for (size_t pair = 0; pair < weights.size(); ++pair) {
    const double radians = ComputeBaseFrequency(parameters.theta, pair, weights.size()) *
                           std::lerp(1.0, 1 / parameters.factor, weights[pair]);
    settings.frequencies.push_back(static_cast<uint64_t>(std::ldexp(radians / kTurn, 64)));
  }
  return settings;
}

}  // namespace codedlm::model
