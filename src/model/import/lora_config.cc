#include "model/import/lora_config.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>

#include "model/import/json_file.h"

namespace codedlm::model {
namespace {

constexpr double kDefaultRankAndAlpha = 8;

constexpr auto kImplementedKeys =
    std::to_array<std::string_view>({"peft_type", "task_type", "init_lora_weights", "r",
                                     "rank_pattern", "lora_alpha", "alpha_pattern", "use_rslora"});

constexpr auto kIrrelevantKeys = std::to_array<std::string_view>(
    {// Metadata and training settings.
     "auto_mapping", "base_model_name_or_path", "eva_config", "inference_mode", "lora_dropout",
     "megatron_core", "peft_version", "qalora_group_size", "revision", "runtime_config",
     // These select the tensors that PEFT saves, and all saved tensors are applied.
     "bias", "ensure_weight_tying", "exclude_modules", "layers_pattern", "layers_to_transform",
     "modules_to_save", "target_modules",
     // PEFT resets it to false for torch.nn.Linear, which all supported models use.
     "fan_in_fan_out"});

// The other initializations, such as PiSSA and LoftQ, also change the base model's weights.
bool KeepsBaseWeights(const Json& initialization) {
  return initialization.is_null() || initialization.is_boolean() || initialization == "gaussian" ||
         initialization == "eva" || initialization == "orthogonal";
}

Status RefuseLoraVariants(const Json& config) {
  if (GetMember(config, "peft_type") != "LORA") {
    return MakeUnsupportedError(config, "peft_type", "LORA");
  }
  if (const Json& task = GetMember(config, "task_type"); !task.is_null() && task != "CAUSAL_LM") {
    return MakeUnsupportedError(config, "task_type", "CAUSAL_LM");
  }
  if (!KeepsBaseWeights(GetMember(config, "init_lora_weights"))) {
    return MakeUnsupportedError(config, "init_lora_weights",
                                "true, false, gaussian, eva or orthogonal");
  }
  for (const auto& [key, value] : config.items()) {
    if (IsSet(value) && std::ranges::count(kImplementedKeys, key) == 0 &&
        std::ranges::count(kIrrelevantKeys, key) == 0) {
      return MakeUnsupportedError(config, key, "plain LoRA");
    }
  }
  return {};
}

// `ordered_config` has the order of the patterns, of which the first match counts.
Result<LoraSetting> ParseLoraSetting(const Json& config, const OrderedJson& ordered_config,
                                     const std::string& key, const std::string& pattern_key) {
  LoraSetting setting;
  CODEDLM_ASSIGN_OR_RETURN(setting.default_value,
                           GetPositiveNumber(config, key, kDefaultRankAndAlpha));
  const Json& patterns = GetMember(config, pattern_key);
  if (patterns.is_null()) return setting;
  if (!patterns.is_object()) return MakeUnsupportedError(config, pattern_key, "an object");
  for (const auto& entry : ordered_config.at(pattern_key).items()) {
    const Result<double> value = GetPositiveNumber(patterns, entry.key());
    CODEDLM_RETURN_IF_ERROR(value.GetStatus().AddContext(pattern_key));
    const Result<text::SplitPattern> pattern =
        text::SplitPattern::Compile(fmt::format(R"(^(.*\.)?({})$)", entry.key()), false);
    CODEDLM_RETURN_IF_ERROR(pattern.GetStatus().AddContext(pattern_key));
    setting.patterns.emplace_back(*pattern, *value);
  }
  return setting;
}

}  // namespace

Result<double> LoraSetting::GetValue(const std::string& module) const {
  for (const auto& [pattern, value] : patterns) {
    std::vector<std::string> matches;
    CODEDLM_RETURN_IF_ERROR(pattern.SplitText(module, matches));
    if (!matches.empty()) return value;
  }
  return default_value;
}

Result<LoraConfig> ParseLoraConfig(std::string_view text) {
  CODEDLM_ASSIGN_OR_RETURN(const Json config, ParseJsonObject(text));
  CODEDLM_RETURN_IF_ERROR(RefuseLoraVariants(config));
  CODEDLM_ASSIGN_OR_RETURN(const OrderedJson ordered_config, ParseOrderedJson(text));
  LoraConfig lora;
  CODEDLM_ASSIGN_OR_RETURN(lora.rank,
                           ParseLoraSetting(config, ordered_config, "r", "rank_pattern"));
  CODEDLM_ASSIGN_OR_RETURN(lora.alpha,
                           ParseLoraSetting(config, ordered_config, "lora_alpha", "alpha_pattern"));
  CODEDLM_ASSIGN_OR_RETURN(lora.is_rank_stabilized, GetBoolean(config, "use_rslora", false));
  return lora;
}

}  // namespace codedlm::model
