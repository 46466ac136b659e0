#include "model/text/request_parameters.h"

#include <algorithm>

#include "model/text/utf8.h"

namespace codedlm {
namespace {

constexpr size_t kMaxNameSize = 80;

// Parameters of the OpenAI and vLLM APIs that are not implemented. Each maps to the values that
// leave the answer unchanged, or to "any".
const Json& GetNeutralValues() {
  static const Json kValues = Json::parse(R"({
    "metadata": "any", "parallel_tool_calls": "any", "prompt_cache_key": "any",
    "prompt_cache_retention": "any", "safety_identifier": "any", "service_tier": "any",
    "store": "any", "user": "any",
    "add_generation_prompt": [true], "audio": [], "best_of": [1], "echo": [false],
    "frequency_penalty": [0], "function_call": ["none", "auto"], "functions": [[]],
    "include_stop_str_in_output": [false], "logit_bias": [{}], "logprobs": [false], "min_p": [0],
    "min_tokens": [0], "modalities": [["text"]], "n": [1], "prediction": [],
    "presence_penalty": [0], "reasoning_effort": [], "repetition_penalty": [1],
    "response_format": [{"type": "text"}], "skip_special_tokens": [true], "suffix": [""],
    "tool_choice": ["none", "auto"], "tools": [[]], "top_k": [0, -1], "top_logprobs": [0],
    "verbosity": ["medium"], "web_search_options": []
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

Status MakeParameterError(std::string_view name, std::string_view problem) {
  return MakeError(StatusCode::kInvalidArgument, "'{}' {}", name, problem);
}

Status MakeParameterError(std::string_view name, std::string_view expected, const Json& actual) {
  return MakeParameterError(name,
                            fmt::format("must be {}, got {}", expected, AbbreviateJson(actual)));
}

Status MakeUnknownParameterError(std::string_view name) {
  return MakeParameterError(TruncateUtf8(name, kMaxNameSize), "is not a parameter of this route");
}

std::optional<std::string> GetParameterName(const Status& error) {
  const std::string& message = error.GetMessage();
  if (!message.starts_with('\'')) return std::nullopt;
  return message.substr(1, message.find('\'', 1) - 1);
}

const Json& ParameterReader::ReadValue(std::string_view name) {
  read_names_.insert(name);
  return GetMember(body_, name);
}

Result<bool> ParameterReader::ReadFlag(std::string_view name) {
  const Json& value = ReadValue(name);
  if (value.is_null() || value.is_boolean()) return value == true;
  return MakeParameterError(name, "true or false", value);
}

Result<double> ParameterReader::ReadNumber(std::string_view name, double minimum, double maximum,
                                           double fallback) {
  const Json& value = ReadValue(name);
  if (value.is_null()) return fallback;
  if (value.is_number() && value >= minimum && value <= maximum) return value.get<double>();
  return MakeParameterError(name, fmt::format("a number from {} to {}", minimum, maximum), value);
}

Result<std::optional<uint64_t>> ParameterReader::ReadCount(std::string_view name) {
  const Json& value = ReadValue(name);
  if (value.is_null()) return std::optional<uint64_t>();
  if (value.is_number_unsigned() && value != 0) return std::optional(value.get<uint64_t>());
  return MakeParameterError(name, "an integer of at least 1", value);
}

Status ParameterReader::CheckUnreadParameters() const {
  for (const auto& [name, value] : body_.items()) {
    if (!read_names_.contains(name)) CODEDLM_RETURN_IF_ERROR(CheckNeutralValue(name, value));
  }
  return {};
}

}  // namespace codedlm
