#include "request/parameter_reader.h"

#include <algorithm>

namespace codedlm::request {
namespace {

// Parameters of the OpenAI, vLLM, llama-server and Ollama APIs that are not implemented, or not on
// every route. Each maps to the values that leave the answer unchanged, or to "any".
const Json& GetNeutralValues() {
  static const Json kValues = Json::parse(R"({
    "cache_prompt": "any", "id_slot": "any", "keep_alive": "any", "metadata": "any",
    "n_keep": "any", "num_batch": "any", "num_ctx": "any", "num_gpu": "any", "num_keep": "any",
    "num_thread": "any", "parallel_tool_calls": "any", "priority": "any",
    "prompt_cache_key": "any", "prompt_cache_options": "any", "prompt_cache_retention": "any",
    "request_id": "any", "return_progress": "any", "store": "any",
    "timings_per_token": "any", "use_mlock": "any", "use_mmap": "any",
    "chat_id": "any", "conversation_id": "any", "id": "any", "session_id": "any", "usage": "any",

    "extra_body": [{}], "options": [{}],
    "include_reasoning": [true], "reasoning_format": ["auto", "deepseek"],

    "dry_multiplier": [0], "dry_allowed_length": "any", "dry_base": "any",
    "dry_penalty_last_n": "any", "dry_sequence_breakers": "any",
    "dynatemp_range": [0], "dynatemp_exponent": "any",
    "mirostat": [0], "mirostat_eta": "any", "mirostat_tau": "any",
    "use_beam_search": [false], "early_stopping": "any", "length_penalty": "any",
    "xtc_probability": [0], "xtc_threshold": "any",

    "add_generation_prompt": [true], "audio": [], "bad_words": [[]], "best_of": [1],
    "echo": [false], "function_call": ["none", "auto"], "functions": [[]], "grammar": [""],
    "include_stop_str_in_output": [false], "min_keep": [0, 1], "min_tokens": [0],
    "modalities": [["text"]], "moderation": [], "n": [1], "n_probs": [0], "prediction": "any",
    "prompt_logprobs": [], "skip_special_tokens": [true], "spaces_between_special_tokens": "any",
    "suffix": [""], "tfs_z": [1], "tool_choice": ["none", "auto"], "tools": [[]], "top_a": [0],
    "top_logprobs": [0], "top_n_sigma": [-1, 0], "typical_p": [1], "verbosity": ["medium"],
    "web_search_options": []
  })");
  return kValues;
}

Status CheckNeutralValue(std::string_view name, const Json& value) {
  const Json& neutral_values = GetMember(GetNeutralValues(), name);
  if (value.is_null() || neutral_values.is_string()) return {};
  if (neutral_values.is_null()) return MakeUnknownParameterError(name);
  if (std::find(neutral_values.begin(), neutral_values.end(), value) != neutral_values.end()) {
    return {};
  }
  const Json neutral_value = neutral_values.empty() ? Json() : neutral_values.front();
  return MakeParameterError(name, fmt::format("is not implemented: omit it or set it to {}, got {}",
                                              FormatJson(neutral_value), AbbreviateJson(value)));
}

}  // namespace

const Json& ParameterReader::GetDefault(std::string_view name) const {
  static const Json kNull;
  return defaults_ == nullptr ? kNull : GetMember(*defaults_, name);
}

const Json& ParameterReader::ReadValue(std::string_view name) {
  read_names_.insert(name);
  return IsInBody(name) ? GetMember(body_, name) : GetDefault(name);
}

Result<OrderedJson> ParameterReader::ReadOrderedValue(std::string_view name) {
  read_names_.insert(name);
  if (!IsInBody(name)) return OrderedJson();
  if (!ordered_body_) {
    CODEDLM_ASSIGN_OR_RETURN(ordered_body_, ParseOrderedJson(text_));
  }
  return (*ordered_body_)[std::string(name)];
}

const Json& ParameterReader::ReadExactValue(std::string_view name) {
  read_names_.insert(name);
  if (!exact_body_ && IsInBody(name)) {
    exact_body_ = schema::ParseExactJson(ReplaceUnpairedSurrogates(std::string(text_)),
                                         kMaxJsonDepth, &member_info_);
  }
  return GetMember(exact_body_ ? *exact_body_ : body_, name);
}

Result<bool> ParameterReader::ReadFlag(std::string_view name, bool fallback) {
  const Json& value = ReadValue(name);
  if (value.is_null()) return fallback;
  if (value.is_boolean()) return value.get<bool>();
  return MakeParameterError(name, "true or false", value);
}

Result<double> ParameterReader::ReadNumber(std::string_view name, double minimum, double maximum,
                                           double fallback) {
  const Json& value = ReadValue(name);
  if (value.is_null()) return fallback;
  if (value.is_number() && value >= minimum && value <= maximum) return value.get<double>();
  return MakeParameterError(name, fmt::format("a number from {} to {}", minimum, maximum), value);
}

Result<std::optional<int64_t>> ParameterReader::ReadInteger(std::string_view name, int64_t minimum,
                                                            int64_t maximum) {
  const Json& value = ReadValue(name);
  const std::optional<int64_t> integer = ConvertToInteger(value);
  if (value.is_null() || (integer >= minimum && integer <= maximum)) return integer;
  return MakeParameterError(name,
                            maximum == INT64_MAX
                                ? fmt::format("an integer of at least {}", minimum)
                                : fmt::format("an integer from {} to {}", minimum, maximum),
                            value);
}

Status ParameterReader::CheckUnreadParameters() const {
  for (const auto& [name, value] : body_.items()) {
    if (!read_names_.contains(name)) CODEDLM_RETURN_IF_ERROR(CheckNeutralValue(name, value));
  }
  return {};
}

}  // namespace codedlm::request
