#include "model/import/source_family.h"

#include <fmt/format.h>

#include <array>
#include <boost/algorithm/string/predicate.hpp>

#include "model/import/json_file.h"
#include "text/generation_settings.h"

namespace codedlm::model {
namespace {

constexpr std::array<Family, 8> kFamilies = {{
    {"llama", "LlamaForCausalLM", 2048},
    {.model_type = "mistral",
     .architecture = "MistralForCausalLM",
     .default_max_position_count = 131072,
     .multimodal_type = "mistral3",
     .multimodal_architecture = "Mistral3ForConditionalGeneration"},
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
                           "tie_word_embeddings": true})",
     .other_keys = "no_rope_layer_interval no_rope_layers"},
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
     .other_keys = "hidden_activation query_pre_attn_scalar rope_local_base_freq "
                   "sliding_window_pattern",
     .multimodal_type = "gemma3",
     .multimodal_architecture = "Gemma3ForConditionalGeneration"},
}};

// The keys of config.json that the import uses, or refuses by their value.
constexpr std::string_view kTextModelKeys =
    "attention_bias attention_chunk_size head_dim hidden_act hidden_size intermediate_size "
    "is_causal layer_types max_position_embeddings max_sequence_length mlp_bias "
    "num_attention_heads num_hidden_layers num_key_value_heads original_max_position_embeddings "
    "partial_rotary_factor per_layer_config pruned_heads rms_norm_eps rope_interleaved "
    "rope_parameters rope_scaling rope_theta sliding_window use_sliding_window vocab_size";
constexpr std::string_view kMultimodalKeys =
    "text_config "
    // The vision model is not imported.
    "*image* *projector* mm_* spatial_merge_size vision_*";
constexpr std::string_view kCommonKeys =
    "architectures auto_map model_type quantization_config tie_word_embeddings "
    "transformers_weights "
    // The following change nothing. Metadata:
    "_* *_version *_token_id *_token_index *dtype *name_or_path finetuning_task id2label "
    "is_llama_config label2id model_name num_labels problem_type task_specific_params "
    "tokenizer_class transformers.js_config unsloth_* "
    // Options of training:
    "*dropout *_pdrop gradient_checkpointing initializer_range max_seq_len seq_length "
    // Options of the implementation. The context ends before any layer's window matters.
    "*flash_attn* *flash_attention* chunk_size_feed_forward is_decoder max_window_layers "
    "pretraining_tp return_dict torchscript use_bfloat16";

Status RefuseOtherKeys(const Json& config, std::string_view own_keys) {
  Json model_keys;
  for (const auto& [name, value] : config.items()) {
    if (!text::IsGenerationKey(name)) model_keys[name] = value;
  }
  return text::RefuseUnknownMembers(model_keys, fmt::format("{} {}", kCommonKeys, own_keys));
}

// A family's default for RoPE must not contradict a value that `config` has under another key.
void InsertFamilyDefaults(const Family& family, Json& config) {
  Json defaults = Json::parse(family.other_defaults);
  for (const char* key : {"rope_parameters", "rope_scaling"}) {
    if (GetMember(config, key).contains("rope_theta")) defaults.erase("rope_theta");
  }
  if (IsSet(GetMember(config, "rope_scaling"))) defaults.erase("rope_parameters");
  if (config.contains("rope_theta") && defaults.contains("rope_parameters"))
    defaults["rope_parameters"].erase("rope_theta");
  config.insert(defaults.begin(), defaults.end());
}

bool HasTextModel(const Json& config, const Family& family) {
  const Json& type = GetMember(GetMember(config, "text_config"), "model_type");
  // The configuration classes have these defaults.
  return type.is_null() ? family.model_type != "ministral3" : type == family.model_type;
}

Status CheckArchitectures(const Json& config, std::string_view expected) {
  for (const Json& architecture : GetMember(config, "architectures")) {
    // Training wrappers add a prefix, and the first Llama checkpoints have another case.
    if (!architecture.is_string() ||
        !boost::algorithm::iends_with(architecture.get<std::string>(), expected)) {
      return MakeUnsupportedError(config, "architectures", expected);
    }
  }
  return {};
}

Result<Json> ExtractTextConfig(const Json& config, const Family& family) {
  CODEDLM_RETURN_IF_ERROR(CheckArchitectures(config, family.multimodal_architecture));
  Json text_config = GetMember(config, "text_config");
  if (!text_config.is_object()) return MakeUnsupportedError(config, "text_config", "an object");
  // Some checkpoints repeat keys of the text model at the top level.
  Json outer_keys = config;
  for (const auto& [name, value] : text_config.items()) {
    if (GetMember(config, name) == value) outer_keys.erase(name);
  }
  CODEDLM_RETURN_IF_ERROR(RefuseOtherKeys(outer_keys, kMultimodalKeys));
  for (const char* key : {"quantization_config", "auto_map", "transformers_weights"}) {
    if (!GetMember(config, key).is_null()) text_config[key] = config[key];
  }
  text_config["tie_word_embeddings"] = config.value("tie_word_embeddings", Json(true));
  return text_config;
}

}  // namespace

Status RefuseUnknownKeys(const TextModel& model) {
  return RefuseOtherKeys(model.config,
                         fmt::format("{} {}", kTextModelKeys, model.family.other_keys));
}

Result<TextModel> FindTextModel(const Json& config) {
  const Json& type = GetMember(config, "model_type");
  std::vector<std::string_view> text_types;
  for (const Family& family : kFamilies) {
    TextModel model = {.family = family, .config = config};
    if (type == family.model_type) {
      CODEDLM_RETURN_IF_ERROR(CheckArchitectures(config, family.architecture));
    } else if (!family.multimodal_type.empty() && type == family.multimodal_type) {
      text_types.push_back(family.model_type);
      if (!HasTextModel(config, family)) continue;
      model.is_multimodal = true;
      CODEDLM_ASSIGN_OR_RETURN(model.config, ExtractTextConfig(config, family));
    } else {
      continue;
    }
    InsertFamilyDefaults(family, model.config);
    return model;
  }
  if (!text_types.empty()) {
    return MakeUnsupportedError(GetMember(config, "text_config"), "model_type",
                                fmt::format("{}", fmt::join(text_types, " or ")))
        .AddContext("text_config");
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
