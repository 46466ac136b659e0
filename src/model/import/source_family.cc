#include "model/import/source_family.h"

#include <array>

#include "model/import/json_file.h"

namespace codedlm::model {
namespace {

constexpr std::array<Family, 8> kFamilies = {{
    {"llama", "LlamaForCausalLM", 2048},
    {"mistral", "MistralForCausalLM", 131072},
    {"qwen2", "Qwen2ForCausalLM", 32768, std::nullopt, /*has_qkv_bias=*/true},
    {"qwen3", "Qwen3ForCausalLM", 32768, 128, /*has_qkv_bias=*/false, /*has_qk_norm=*/true},
    {.model_type = "phi3",
     .architecture = "Phi3ForCausalLM",
     .default_max_position_count = 4096,
     .has_fused_matrices = true,
     .default_norm_epsilon = 1e-5},
    {.model_type = "smollm3",
     .architecture = "SmolLM3ForCausalLM",
     .default_max_position_count = 32768,
     .other_defaults = R"({"num_key_value_heads": 4, "rope_theta": 2000000,
                           "tie_word_embeddings": true})"},
    {.model_type = "ministral3",
     .architecture = "Ministral3ForCausalLM",
     .default_max_position_count = 262144,
     .default_norm_epsilon = 1e-5,
     .other_defaults = R"({"num_key_value_heads": 8, "head_dim": 128, "rope_parameters": {
         "rope_type": "yarn", "rope_theta": 1000000, "factor": 16, "mscale": 1, "mscale_all_dim": 1,
         "original_max_position_embeddings": 16384, "llama_4_scaling_beta": 0.1}})",
     .multimodal_type = "mistral3",
     .multimodal_architecture = "Mistral3ForConditionalGeneration"},
    {.model_type = "gemma3_text",
     .architecture = "Gemma3ForCausalLM",
     .default_max_position_count = 131072,
     .default_head_size = 256,
     .has_qk_norm = true,
     .has_gemma_layers = true,
     .other_defaults = R"({"vocab_size": 262208, "hidden_size": 2304, "intermediate_size": 9216,
         "num_hidden_layers": 26, "num_attention_heads": 8, "num_key_value_heads": 4,
         "hidden_activation": "gelu_pytorch_tanh", "query_pre_attn_scalar": 256,
         "sliding_window": 4096, "tie_word_embeddings": true})",
     .multimodal_type = "gemma3",
     .multimodal_architecture = "Gemma3ForConditionalGeneration"},
}};

Status CheckArchitectures(const Json& config, std::string_view expected) {
  for (const Json& architecture : GetMember(config, "architectures")) {
    if (architecture != expected) return MakeUnsupportedError(config, "architectures", expected);
  }
  return {};
}

Result<Json> ExtractTextConfig(const Json& config, const Family& family) {
  CODEDLM_RETURN_IF_ERROR(CheckArchitectures(config, family.multimodal_architecture));
  Json text_config = GetMember(config, "text_config");
  if (!text_config.is_object()) return MakeUnsupportedError(config, "text_config", "an object");
  const Json& type = GetMember(text_config, "model_type");
  // Only Gemma's configuration class fixes the type of its text model.
  if (type != family.model_type && !(type.is_null() && family.has_gemma_layers)) {
    return MakeUnsupportedError(text_config, "model_type", family.model_type)
        .AddContext("text_config");
  }
  for (const char* key : {"quantization_config", "auto_map", "transformers_weights"}) {
    if (!GetMember(config, key).is_null()) text_config[key] = config[key];
  }
  text_config["tie_word_embeddings"] = config.value("tie_word_embeddings", Json(true));
  return text_config;
}

}  // namespace

Result<TextModel> FindTextModel(const Json& config) {
  const Json& type = GetMember(config, "model_type");
  for (const Family& family : kFamilies) {
    TextModel model = {.family = family, .config = config};
    if (type == family.model_type) {
      CODEDLM_RETURN_IF_ERROR(CheckArchitectures(config, family.architecture));
    } else if (!family.multimodal_type.empty() && type == family.multimodal_type) {
      model.is_multimodal = true;
      CODEDLM_ASSIGN_OR_RETURN(model.config, ExtractTextConfig(config, family));
    } else {
      continue;
    }
    const Json defaults = Json::parse(family.other_defaults);
    model.config.insert(defaults.begin(), defaults.end());
    return model;
  }
  if (type.is_string() && type.get<std::string>().starts_with("gemma4")) {
    return MakeError(StatusCode::kInvalidArgument,
                     "model_type {} is not supported: the layers of Gemma 4 differ in their head "
                     "size and normalize their values, and some of its models have per-layer "
                     "embeddings, shared keys or experts; Gemma 3 is supported",
                     AbbreviateJson(type));
  }
  return MakeUnsupportedError(
      config, "model_type",
      "gemma3, gemma3_text, llama, ministral3, mistral, mistral3, phi3, qwen2, qwen3 or smollm3");
}

}  // namespace codedlm::model
