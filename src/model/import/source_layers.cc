#include "model/import/source_layers.h"

#include <algorithm>
#include <cmath>

#include "model/default_precision.h"
#include "model/import/json_file.h"

namespace codedlm::model {
namespace {

constexpr const char* kFullAttention = "full_attention";
constexpr const char* kSlidingAttention = "sliding_attention";
// Keeps the queries well within the range of narrow values.
constexpr double kMaxQueryScaleGrowth = 1;

// Returns the array `key`, which has an element for each layer, or null.
Result<Json> GetLayerArray(const Json& config, std::string_view key, size_t layer_count) {
  const Json& values = GetMember(config, key);
  if (values.is_null() || (values.is_array() && values.size() == layer_count)) return values;
  return MakeUnsupportedError(config, key, "an array of num_hidden_layers elements");
}

// `has_window` gives each layer's type if the configuration has no layer_types.
Status ParseAttentionWindows(const Json& config, const auto& has_window,
                             std::vector<LayerDescription>& layers) {
  CODEDLM_ASSIGN_OR_RETURN(const Json types, GetLayerArray(config, "layer_types", layers.size()));
  for (size_t index = 0; index < layers.size(); ++index) {
    if (types.is_null() ? !has_window(index) : types[index] != kSlidingAttention) continue;
    CODEDLM_ASSIGN_OR_RETURN(layers[index].attention_window,
                             GetPositiveInteger(config, "sliding_window"));
  }
  return {};
}

Status ParseSmolLm3Layers(const Json& config, SourceConfig& source) {
  std::vector<LayerDescription>& layers = source.layers;
  // A model that was cut to fewer layers keeps the longer array.
  const Json& flags = GetMember(config, "no_rope_layers");
  if (!flags.is_null() && (!flags.is_array() || flags.size() < layers.size()))
    return MakeUnsupportedError(config, "no_rope_layers", "an array of num_hidden_layers elements");
  CODEDLM_ASSIGN_OR_RETURN(const uint32_t interval,
                           GetPositiveInteger(config, "no_rope_layer_interval", 4));
  for (size_t index = 0; index < layers.size(); ++index) {
    // Despite the name, 1 marks a layer that has RoPE.
    const Json flag = flags.is_null() ? Json((index + 1) % interval != 0 ? 1 : 0) : flags[index];
    if (flag != 0 && flag != 1) return MakeUnsupportedError(config, "no_rope_layers", "0 or 1");
    layers[index].rope_table = flag == 1 ? 0 : 1;
  }
  source.rope_tables.push_back({.frequencies = std::vector<uint64_t>(source.model.head_size / 2),
                                .context_length = ModelConfig::kMaxContextLength});
  CODEDLM_ASSIGN_OR_RETURN(const bool uses_window, GetBoolean(config, "use_sliding_window", false));
  const auto has_window = [&](size_t index) {
    return uses_window && !GetMember(config, "sliding_window").is_null() &&
           layers[index].rope_table == 1;
  };
  CODEDLM_RETURN_IF_ERROR(ParseAttentionWindows(config, has_window, layers));
  // The attention implementations of transformers then disagree.
  if (!uses_window && std::ranges::any_of(layers, &LayerDescription::attention_window)) {
    return MakeUnsupportedError(config, "layer_types",
                                "full_attention, since use_sliding_window is false");
  }
  return {};
}

Status ParseMinistral3Layers(const Json& config, SourceConfig& source) {
  if (!GetMember(config, "layer_types").is_null()) {
    return MakeUnsupportedError(config, "layer_types", "null");
  }
  LayerDescription layer;
  if (!GetMember(config, "sliding_window").is_null()) {
    CODEDLM_ASSIGN_OR_RETURN(layer.attention_window, GetPositiveInteger(config, "sliding_window"));
  }
  CODEDLM_ASSIGN_OR_RETURN(const Json rope, CollectRopeKeys(config));
  if (GetMember(rope, "llama_4_scaling_beta") != 0) {
    CODEDLM_ASSIGN_OR_RETURN(source.query_scale_growth,
                             GetPositiveNumber(rope, "llama_4_scaling_beta"));
    if (source.query_scale_growth > kMaxQueryScaleGrowth) {
      return MakeUnsupportedError(rope, "llama_4_scaling_beta", "at most 1");
    }
    CODEDLM_ASSIGN_OR_RETURN(layer.query_scale_period,
                             GetPositiveInteger(rope, "original_max_position_embeddings"));
  }
  std::ranges::fill(source.layers, layer);
  return {};
}

// Returns a configuration with the RoPE keys of Gemma 3's layers of one type.
Result<Json> SelectGemma3Rope(const Json& config, bool is_sliding) {
  const Json& tables = GetMember(config, "rope_parameters");
  for (const auto& [type, table] : tables.items()) {
    if ((type != kFullAttention && type != kSlidingAttention) || !table.is_object()) {
      return MakeUnsupportedError(config, "rope_parameters", "an object for each layer type");
    }
  }
  Json rope = {
      {"rope_parameters", GetMember(tables, is_sliding ? kSlidingAttention : kFullAttention)},
      {"rope_theta", GetMember(config, is_sliding ? "rope_local_base_freq" : "rope_theta")},
      {"partial_rotary_factor", GetMember(config, "partial_rotary_factor")}};
  if (const Json& scaling = GetMember(config, "rope_scaling"); !is_sliding && !scaling.is_null()) {
    if (!GetMember(scaling, "rope_type").is_string()) {
      return MakeUnsupportedError(config, "rope_scaling", "an object with rope_type");
    }
    rope["rope_scaling"] = scaling;
  }
  CODEDLM_ASSIGN_OR_RETURN(Json keys, CollectRopeKeys(rope));
  keys.emplace("rope_theta", is_sliding ? 10'000 : 1'000'000);
  return Json{{"rope_parameters", keys}};
}

Status ParseGemma3Layers(const Json& config, uint32_t max_position_count, SourceConfig& source) {
  for (const bool is_sliding : {false, true}) {
    CODEDLM_ASSIGN_OR_RETURN(const Json rope, SelectGemma3Rope(config, is_sliding));
    CODEDLM_ASSIGN_OR_RETURN(
        source.rope_tables.emplace_back(),
        ParseRopeSettings(rope, source.model.head_size, max_position_count, max_position_count));
  }
  CODEDLM_ASSIGN_OR_RETURN(const uint32_t pattern,
                           GetPositiveInteger(config, "sliding_window_pattern", 6));
  CODEDLM_RETURN_IF_ERROR(ParseAttentionWindows(
      config, [&](size_t index) { return (index + 1) % pattern != 0; }, source.layers));
  for (LayerDescription& layer : source.layers)
    layer.rope_table = layer.attention_window == 0 ? 0 : 1;
  CODEDLM_ASSIGN_OR_RETURN(source.score_divisor_square,
                           GetPositiveNumber(config, "query_pre_attn_scalar"));
  return {};
}

}  // namespace

Status ParseSourceLayers(const TextModel& text_model, uint32_t max_position_count,
                         std::optional<double> stated_length, SourceConfig& source) {
  const Json& config = text_model.config;
  const std::string_view type = text_model.family.model_type;
  source.layers.resize(source.model.layer_count);
  source.score_divisor_square = source.model.head_size;
  if (type == "gemma3_text") return ParseGemma3Layers(config, max_position_count, source);
  CODEDLM_ASSIGN_OR_RETURN(
      source.rope_tables.emplace_back(),
      ParseRopeSettings(config, source.model.head_size, max_position_count, stated_length));
  if (type == "smollm3") return ParseSmolLm3Layers(config, source);
  if (type == "ministral3") return ParseMinistral3Layers(config, source);
  CODEDLM_ASSIGN_OR_RETURN(const Json rope, CollectRopeKeys(config));
  if (IsSet(GetMember(rope, "llama_4_scaling_beta")))
    return MakeUnsupportedError(rope, "llama_4_scaling_beta", "it only for model_type ministral3");
  return {};
}

Status ChooseArithmeticVersion(uint32_t max_version, SourceConfig& source) {
  ModelConfig& model = source.model;
  bool needs_descriptions = source.has_gemma_layers;
  for (LayerDescription& layer : source.layers) {
    if (layer.attention_window >= model.context_length) layer.attention_window = 0;
    if (layer.query_scale_period >= model.context_length) layer.query_scale_period = 0;
    needs_descriptions |= layer != LayerDescription();
  }
  if (!needs_descriptions) {
    source.rope_tables.resize(1);
    SetArithmeticVersion(std::min(max_version, kDefaultArithmeticVersion), model);
    return {};
  }
  if (max_version < 3) {
    return MakeError(
        StatusCode::kInvalidArgument,
        "this model's layers need arithmetic version 3; remove --arithmetic-version {}",
        max_version);
  }
  SetArithmeticVersion(3, model);
  model.rope_table_count = static_cast<uint32_t>(source.rope_tables.size());
  model.has_gelu = model.has_output_norms = source.has_gemma_layers;
  model.layer_descriptions = source.layers;
  return {};
}

}  // namespace codedlm::model
