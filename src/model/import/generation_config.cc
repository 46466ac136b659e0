#include "model/import/generation_config.h"

#include <array>

#include "model/import/json_file.h"

namespace codedlm::model {
namespace {

// The keys of transformers' GenerationConfig that change the tokens when they are set.
constexpr auto kUnsupportedRules =
    std::to_array<std::string_view>({"bad_words_ids",
                                     "begin_suppress_tokens",
                                     "constraints",
                                     "dola_layers",
                                     "encoder_no_repeat_ngram_size",
                                     "epsilon_cutoff",
                                     "eta_cutoff",
                                     "exponential_decay_length_penalty",
                                     "force_words_ids",
                                     "forced_bos_token_id",
                                     "min_length",
                                     "min_new_tokens",
                                     "no_repeat_ngram_size",
                                     "penalty_alpha",
                                     "sequence_bias",
                                     "stop_strings",
                                     "suppress_tokens",
                                     "token_healing",
                                     "top_h",
                                     "watermarking_config"});
// These change the tokens unless they are 1.
constexpr auto kUnsupportedFactors = std::to_array<std::string_view>(
    {"encoder_repetition_penalty", "guidance_scale", "num_beams", "typical_p"});

Status RefuseDecodingRules(const Json& config) {
  for (const std::string_view key : kUnsupportedRules) {
    if (IsSet(GetMember(config, key))) return MakeUnsupportedError(config, key, "no such key");
  }
  for (const std::string_view key : kUnsupportedFactors) {
    const Json& value = GetMember(config, key);
    if (!value.is_null() && value != 1) return MakeUnsupportedError(config, key, "1");
  }
  return {};
}

}  // namespace

Status CheckGenerationConfig(const std::filesystem::path& directory) {
  const std::filesystem::path path = directory / "generation_config.json";
  std::error_code error;
  if (!std::filesystem::exists(path, error)) return {};
  CODEDLM_ASSIGN_OR_RETURN(const Json config, ReadJsonFile(path));
  return RefuseDecodingRules(config).AddContext(path.string());
}

}  // namespace codedlm::model
