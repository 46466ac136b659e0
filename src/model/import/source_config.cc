#include "model/import/source_config.h"

#include <algorithm>
#include <cmath>

#include "model/default_precision.h"
#include "model/import/json_file.h"
#include "model/import/source_layers.h"

namespace codedlm::model {
namespace {

constexpr uint32_t kDefaultSlidingWindow = 4096;

Status RefuseUnsupportedFunctions(const Json& config, const Family& family) {
  if (!family.has_gemma_layers) {
    const Json& activation = GetMember(config, "hidden_act");
    if (activation.is_null() || activation == "silu" || activation == "swish") return {};
    return MakeUnsupportedError(config, "hidden_act", "silu");
  }
  if (GetMember(config, "hidden_activation") != "gelu_pytorch_tanh") {
    return MakeUnsupportedError(config, "hidden_activation", "gelu_pytorch_tanh");
  }
  for (const std::string_view key :
       {"attn_logit_softcapping", "final_logit_softcapping", "use_bidirectional_attention"}) {
    if (IsSet(GetMember(config, key))) return MakeUnsupportedError(config, key, "null");
  }
  return {};
}

Status RefuseUnsupportedSettings(const Json& config) {
  if (!GetMember(config, "quantization_config").is_null()) {
    return MakeUnsupportedError(config, "quantization_config", "BF16, F16 or F32 weights");
  }
  for (const std::string_view key :
       {"attention_chunk_size", "per_layer_config", "pruned_heads", "transformers_weights"}) {
    if (IsSet(GetMember(config, key))) return MakeUnsupportedError(config, key, "null");
  }
  CODEDLM_ASSIGN_OR_RETURN(const bool is_causal, GetBoolean(config, "is_causal", true));
  if (!is_causal) return MakeUnsupportedError(config, "is_causal", "true");
  for (const Json& type : GetMember(config, "layer_types")) {
    if (type != "full_attention" && type != "sliding_attention") {
      return MakeUnsupportedError(config, "layer_types", "full_attention or sliding_attention");
    }
  }
  // attention_bias also adds a bias to the attention output.
  for (const std::string_view key : {"attention_bias", "mlp_bias", "rope_interleaved"}) {
    CODEDLM_ASSIGN_OR_RETURN(const bool is_set, GetBoolean(config, key, false));
    if (is_set) return MakeUnsupportedError(config, key, "false");
  }
  return {};
}

// A repository's own code can give any key a meaning. Phi-3's is a copy of the class in
// transformers, which it predates.
Status RefuseCustomCode(const Json& config) {
  const Json& classes = GetMember(config, "auto_map");
  const Json& model_class = GetMember(classes, "AutoModelForCausalLM");
  if (model_class.is_null() || (model_class.is_string() && model_class.get<std::string>().ends_with(
                                                               "modeling_phi3.Phi3ForCausalLM"))) {
    return {};
  }
  return MakeError(StatusCode::kInvalidArgument,
                   "auto_map names the custom code {}, which is not supported; remove auto_map if "
                   "that code computes the same function as transformers",
                   AbbreviateJson(model_class));
}

// Within its length, a sliding window equals full attention.
Result<uint32_t> GetContextLimit(const Json& config, const Family& family) {
  bool has_window =
      family.model_type == "mistral" ||
      ((family.model_type == "phi3" || family.model_type == "llama") &&
       config.contains("sliding_window") && GetMember(config, "use_sliding_window") != false);
  if (family.model_type.starts_with("qwen")) {
    CODEDLM_ASSIGN_OR_RETURN(has_window, GetBoolean(config, "use_sliding_window", false));
  }
  if (!has_window || (config.contains("sliding_window") && config["sliding_window"].is_null())) {
    return ModelConfig::kMaxContextLength;
  }
  CODEDLM_ASSIGN_OR_RETURN(const uint32_t window,
                           GetPositiveInteger(config, "sliding_window", kDefaultSlidingWindow));
  return std::min(window, ModelConfig::kMaxContextLength);
}

Result<ModelConfig> ParseDimensions(const Json& config, const Family& family) {
  ModelConfig model = {.has_qkv_bias = family.has_qkv_bias, .has_qk_norm = family.has_qk_norm};
  CODEDLM_ASSIGN_OR_RETURN(model.layer_count, GetPositiveInteger(config, "num_hidden_layers"));
  CODEDLM_ASSIGN_OR_RETURN(model.hidden_size, GetPositiveInteger(config, "hidden_size"));
  CODEDLM_ASSIGN_OR_RETURN(model.head_count, GetPositiveInteger(config, "num_attention_heads"));
  CODEDLM_ASSIGN_OR_RETURN(model.kv_head_count,
                           GetPositiveInteger(config, "num_key_value_heads", model.head_count));
  const uint32_t head_size =
      family.default_head_size.value_or(model.hidden_size / model.head_count);
  CODEDLM_ASSIGN_OR_RETURN(model.head_size, GetPositiveInteger(config, "head_dim", head_size));
  CODEDLM_ASSIGN_OR_RETURN(model.feed_forward_size,
                           GetPositiveInteger(config, "intermediate_size"));
  CODEDLM_ASSIGN_OR_RETURN(model.vocabulary_size, GetPositiveInteger(config, "vocab_size"));
  CODEDLM_ASSIGN_OR_RETURN(const double epsilon,
                           GetPositiveNumber(config, "rms_norm_eps", family.default_norm_epsilon));
  if (epsilon > 1e-3) return MakeUnsupportedError(config, "rms_norm_eps", "at most 0.001");
  model.norm_epsilon = static_cast<uint32_t>(
      std::llround(std::ldexp(epsilon, ModelConfig::kNormEpsilonFractionBits)));
  CODEDLM_ASSIGN_OR_RETURN(model.context_length, GetContextLimit(config, family));
  return model;
}

// Returns the largest context length that the files state besides max_position_embeddings.
std::optional<double> FindStatedLength(const Json& config, const Json& tokenizer_config) {
  std::optional<double> length;
  for (const Json& value : {GetMember(config, "max_sequence_length"),
                            GetMember(tokenizer_config, "model_max_length")}) {
    if (value.is_number()) length = std::max(length.value_or(0), value.get<double>());
  }
  return length;
}

Result<SourceConfig> ParseSourceConfig(const Json& file_config, const Json& tokenizer_config,
                                       uint32_t weight_bits) {
  CODEDLM_ASSIGN_OR_RETURN(const TextModel text_model, FindTextModel(file_config));
  const auto& [family, config, is_multimodal] = text_model;
  CODEDLM_RETURN_IF_ERROR(RefuseUnsupportedFunctions(config, family));
  CODEDLM_RETURN_IF_ERROR(RefuseUnsupportedSettings(config));
  CODEDLM_RETURN_IF_ERROR(RefuseCustomCode(config));
  CODEDLM_RETURN_IF_ERROR(RefuseUnknownKeys(text_model));
  SourceConfig source = {.has_gemma_layers = family.has_gemma_layers,
                         .is_multimodal = is_multimodal,
                         .has_fused_matrices = family.has_fused_matrices};
  ModelConfig& model = source.model;
  CODEDLM_ASSIGN_OR_RETURN(model, ParseDimensions(config, family));
  // Bounds the layer count and the head size before they size the precisions and the frequencies.
  model.weight_bits = 8;
  CODEDLM_RETURN_IF_ERROR(ValidateModelConfig(model));
  SetDefaultPrecision(weight_bits, model);
  CODEDLM_ASSIGN_OR_RETURN(
      const uint32_t max_position_count,
      GetPositiveInteger(config, "max_position_embeddings", family.default_max_position_count));
  CODEDLM_RETURN_IF_ERROR(ParseSourceLayers(text_model, max_position_count,
                                            FindStatedLength(config, tokenizer_config), source));
  for (const RopeSettings& rope : source.rope_tables) {
    model.context_length =
        static_cast<uint32_t>(std::min<double>(model.context_length, rope.context_length));
  }
  CODEDLM_RETURN_IF_ERROR(ValidateModelConfig(model));
  CODEDLM_ASSIGN_OR_RETURN(source.has_tied_embeddings,
                           GetBoolean(config, "tie_word_embeddings", false));
  return source;
}

}  // namespace

Result<SourceConfig> ReadSourceConfig(const std::filesystem::path& directory,
                                      uint32_t weight_bits) {
  const std::filesystem::path path = directory / "config.json";
  CODEDLM_ASSIGN_OR_RETURN(const Json config, ReadJsonFile(path));
  // The import of the tokenizer reports errors of this optional file.
  const Result<Json> tokenizer_config = ReadJsonFile(directory / "tokenizer_config.json");
  Result<SourceConfig> source =
      ParseSourceConfig(config, tokenizer_config.IsOk() ? *tokenizer_config : Json(), weight_bits);
  CODEDLM_RETURN_IF_ERROR(source.GetStatus().AddContext(path.string()));
  return source;
}

}  // namespace codedlm::model
