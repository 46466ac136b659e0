#include "text/generation_settings.h"

#include "text/settings_file.h"
#include "text/token_id_reader.h"

namespace codedlm::text {
namespace {

constexpr std::string_view kSamplingKeys =
    "temperature top_p top_k min_p repetition_penalty frequency_penalty presence_penalty";
constexpr std::string_view kOtherUsedKeys = "do_sample eos_token_id";
// These change the tokens unless they are 1.
constexpr std::string_view kUnsupportedFactorKeys =
    "encoder_repetition_penalty guidance_scale num_beam_groups num_beams typical_p";
// These change the tokens when they are set.
constexpr std::string_view kUnsupportedRuleKeys =
    "bad_words_ids begin_suppress_tokens constraints dola_layers encoder_no_repeat_ngram_size "
    "epsilon_cutoff eta_cutoff exponential_decay_length_penalty force_words_ids "
    "forced_bos_token_id min_length min_new_tokens no_repeat_ngram_size penalty_alpha "
    "sequence_bias stop_strings suppress_tokens token_healing top_h watermarking_config";
constexpr std::string_view kHarmlessGenerationKeys =
    // Metadata, and ids that generation of one sequence does not use.
    "_* *_version bos_token_id decoder_start_token_id pad_token_id "
    // Each request decides the length and the form of its answer.
    "forced_eos_token_id max_length max_new_tokens max_time num_return_sequences "
    "output_attentions output_hidden_states output_logits output_past output_scores "
    "return_dict_in_generate "
    // Options of beam search.
    "diversity_penalty early_stopping length_penalty low_memory "
    // Options of speed and memory.
    "*assistant* *compile* cache_config cache_implementation max_cache_len use_cache "
    "attn_implementation continuous_batching_config "
    "max_matching_ngram_size prefill_chunk_size prompt_lookup_num_tokens remove_invalid_values "
    "renormalize_logits speculation_type target_lookbehind use_mtp";

// Returns the generation keys of config.json. Those of the top level override those of text_config.
Json SelectGenerationKeys(const Json& model_config) {
  Json settings = Json::object();
  for (const Json* config : {&GetMember(model_config, "text_config"), &model_config}) {
    for (const auto& [name, value] : config->items()) {
      if (!value.is_null() && IsGenerationKey(name)) settings[name] = value;
    }
  }
  return settings;
}

Result<Json> ParseSamplingDefaults(const Json& settings) {
  Json defaults;
  Json other_settings;
  for (const auto& [name, value] : settings.items()) {
    if (MatchesAnyPattern(name, kSamplingKeys) && value.is_number()) {
      defaults[name] = value;
    } else if (value != 1 || !MatchesAnyPattern(name, kUnsupportedFactorKeys)) {
      other_settings[name] = value;
    }
  }
  CODEDLM_RETURN_IF_ERROR(RefuseUnknownMembers(
      other_settings, fmt::format("{} {}", kOtherUsedKeys, kHarmlessGenerationKeys)));
  if (const Json& samples = GetMember(settings, "do_sample");
      !samples.is_null() && !samples.get<bool>()) {
    defaults["temperature"] = 0;
  }
  return defaults;
}

}  // namespace

bool IsGenerationKey(const std::string& name) {
  return MatchesAnyPattern(
      name, fmt::format("{} {} {} {} {}", kSamplingKeys, kOtherUsedKeys, kUnsupportedFactorKeys,
                        kUnsupportedRuleKeys, kHarmlessGenerationKeys));
}

Result<GenerationSettings> ReadGenerationSettings(const std::filesystem::path& directory) {
  CODEDLM_ASSIGN_OR_RETURN(const Json model_config,
                           ReadOptionalJsonFile(directory / "config.json"));
  const Json model_settings = SelectGenerationKeys(model_config);
  std::filesystem::path path = directory / "generation_config.json";
  CODEDLM_ASSIGN_OR_RETURN(Json settings, ReadOptionalJsonFile(path));
  if (settings.is_null()) {
    settings = model_settings;
    path = directory / "config.json";
  }
  Result<Json> defaults = ParseSamplingDefaults(settings);
  CODEDLM_RETURN_IF_ERROR(defaults.GetStatus().AddContext(path.string()));
  const bool has_end_tokens = !GetMember(settings, "eos_token_id").is_null();
  return GenerationSettings{
      ReadTokenIds(GetMember(has_end_tokens ? settings : model_settings, "eos_token_id")),
      *std::move(defaults)};
}

}  // namespace codedlm::text
