#include "request/inference_request.h"

#include <algorithm>
#include <array>
#include <charconv>
#include <cmath>

namespace codedlm::request {
namespace {

using Limits = sampling::SamplingParameters;

constexpr size_t kMaxStopCount = 64;
constexpr size_t kMaxStopStringSize = 256;
// The values of the parameter reasoning_start, by ReasoningStart.
constexpr std::array<std::string_view, 3> kReasoningStartNames = {"none", "answer", "prompt"};
constexpr uint32_t kLlamaServerRepetitionWindow = 64;

int32_t ConvertToFixedPoint(double value) {
  return static_cast<int32_t>(std::lround(value * Limits::kOne));
}

// The result is exact.
double ConvertFromFixedPoint(int64_t value) { return static_cast<double>(value) / Limits::kOne; }

// The bounds, `fallback` and the result are in units of 1 / kOne.
Result<int32_t> ReadFixedPoint(ParameterReader& reader, std::string_view name, int64_t minimum,
                               int64_t maximum, int64_t fallback) {
  CODEDLM_ASSIGN_OR_RETURN(
      const double value,
      reader.ReadNumber(name, ConvertFromFixedPoint(minimum), ConvertFromFixedPoint(maximum),
                        ConvertFromFixedPoint(fallback)));
  return ConvertToFixedPoint(value);
}

std::optional<TokenId> ParseTokenId(const Json& value, const text::TextCodec& codec) {
  const std::optional<int64_t> id = ConvertToInteger(value);
  if (!id || *id < 0 || *id >= codec.GetVocabularySize()) return std::nullopt;
  return static_cast<TokenId>(*id);
}

// Returns `text` itself unless it is a decimal number.
Json ParseTokenIdText(std::string_view text) {
  TokenId id = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), id);
  return error == std::errc() && end == text.end() ? Json(id) : Json(text);
}

Result<uint64_t> ReadSeed(ParameterReader& reader, uint64_t default_seed) {
  const Json& value = reader.ReadValue("seed");
  if (value.is_number_unsigned()) return value.get<uint64_t>();
  const std::optional<int64_t> seed = ConvertToInteger(value);
  if (value.is_null() || seed == -1) return default_seed;
  if (!seed) return MakeParameterError("seed", "a 64-bit integer", value);
  return static_cast<uint64_t>(*seed);
}

// llama-server's repeat_penalty is repetition_penalty over a shorter window.
Status ReadRepetitionPenalty(ParameterReader& reader, sampling::SamplingParameters& sampling) {
  const bool has_alias = !reader.ReadValue("repeat_penalty").is_null();
  const char* name = has_alias ? "repeat_penalty" : "repetition_penalty";
  const Json& standard_value = reader.ReadValue("repetition_penalty");
  if (has_alias && reader.IsInBody("repetition_penalty") &&
      standard_value != reader.ReadValue(name)) {
    return MakeParameterError(name, "differs from repetition_penalty; send one of them");
  }
  CODEDLM_ASSIGN_OR_RETURN(
      const int32_t penalty,
      ReadFixedPoint(reader, name, 0, Limits::kMaxRepetitionPenalty, Limits::kOne));
  if (penalty == 0) return MakeParameterError(name, "positive", reader.ReadValue(name));
  CODEDLM_ASSIGN_OR_RETURN(const auto window, reader.ReadInteger("repeat_last_n", -1, INT32_MAX));
  if (penalty == Limits::kOne || window == 0) return {};
  sampling.repetition_penalty = penalty;
  sampling.repetition_window =
      std::max<int64_t>(window.value_or(has_alias ? kLlamaServerRepetitionWindow : 0), 0);
  return {};
}

// Takes OpenAI's {"ID": BIAS} and llama-server's [[ID, BIAS]], where false is the lowest bias.
Result<std::map<TokenId, int32_t>> ReadLogitBias(ParameterReader& reader,
                                                 const text::TextCodec& codec) {
  const Json& value = reader.ReadValue("logit_bias");
  if ((!value.is_null() && !value.is_structured()) || value.size() > Limits::kMaxBiasCount) {
    return MakeParameterError(
        "logit_bias", fmt::format("an object of up to {} members", Limits::kMaxBiasCount), value);
  }
  const double max_bias = ConvertFromFixedPoint(Limits::kMaxBias);
  std::map<TokenId, int32_t> biases;
  for (const auto& [key, member] : value.items()) {
    const Json entry = value.is_array() ? member : Json::array({ParseTokenIdText(key), member});
    const bool is_pair = entry.is_array() && entry.size() == 2;
    const std::optional<TokenId> token = is_pair ? ParseTokenId(entry[0], codec) : std::nullopt;
    const Json bias = !token ? Json() : entry[1] == false ? Json(-max_bias) : entry[1];
    if (!token || !bias.is_number() || std::abs(bias.get<double>()) > max_bias) {
      return MakeParameterError("logit_bias",
                                fmt::format("token ids from 0 to {} with biases from -{} to {}",
                                            codec.GetVocabularySize() - 1, max_bias, max_bias),
                                entry);
    }
    biases[*token] = ConvertToFixedPoint(bias.get<double>());
  }
  return biases;
}

Result<sampling::SamplingParameters> ReadSampling(ParameterReader& reader,
                                                  const text::TextCodec& codec,
                                                  uint64_t default_seed) {
  constexpr int64_t kOne = Limits::kOne;
  constexpr int64_t kMaxPenalty = Limits::kMaxPenalty;
  sampling::SamplingParameters sampling;
  CODEDLM_ASSIGN_OR_RETURN(sampling.seed, ReadSeed(reader, default_seed));
  CODEDLM_ASSIGN_OR_RETURN(sampling.temperature,
                           ReadFixedPoint(reader, "temperature", 0, Limits::kMaxTemperature, kOne));
  CODEDLM_ASSIGN_OR_RETURN(const int32_t top_p, ReadFixedPoint(reader, "top_p", 0, kOne, kOne));
  sampling.top_p = std::max(top_p, 1);
  CODEDLM_ASSIGN_OR_RETURN(const auto top_k, reader.ReadInteger("top_k", -1, INT64_MAX));
  if (top_k > 0 && top_k < codec.GetVocabularySize()) sampling.top_k = top_k.value_or(0);
  CODEDLM_ASSIGN_OR_RETURN(sampling.min_p, ReadFixedPoint(reader, "min_p", 0, kOne, 0));
  CODEDLM_RETURN_IF_ERROR(ReadRepetitionPenalty(reader, sampling));
  CODEDLM_ASSIGN_OR_RETURN(
      sampling.frequency_penalty,
      ReadFixedPoint(reader, "frequency_penalty", -kMaxPenalty, kMaxPenalty, 0));
  CODEDLM_ASSIGN_OR_RETURN(sampling.presence_penalty, ReadFixedPoint(reader, "presence_penalty",
                                                                     -kMaxPenalty, kMaxPenalty, 0));
  CODEDLM_ASSIGN_OR_RETURN(sampling.logit_bias, ReadLogitBias(reader, codec));
  return sampling;
}

// A chat has a flag and a count, and a completion has only a count.
Result<std::optional<uint32_t>> ReadTopLogprobCount(ParameterReader& reader, bool is_chat) {
  constexpr int64_t kMaxCount = sampling::InferenceParameters::kMaxTopLogprobCount;
  std::optional<int64_t> count;
  if (is_chat || reader.ReadValue("logprobs").is_boolean()) {
    CODEDLM_ASSIGN_OR_RETURN(const bool is_requested, reader.ReadFlag("logprobs"));
    CODEDLM_ASSIGN_OR_RETURN(const auto top_count,
                             reader.ReadInteger("top_logprobs", 0, kMaxCount));
    if (top_count > 0 && !is_requested)
      return MakeParameterError("top_logprobs", "needs logprobs to be true");
    if (is_requested) count = top_count.value_or(0);
  } else {
    CODEDLM_ASSIGN_OR_RETURN(count, reader.ReadInteger("logprobs", 0, kMaxCount));
  }
  return std::optional<uint32_t>(count);
}

Result<std::vector<std::string>> ReadStopStrings(ParameterReader& reader) {
  const Json& value = reader.ReadValue("stop");
  const auto is_valid = [](const Json& stop) {
    return stop.is_string() && stop.get_ref<const std::string&>().size() <= kMaxStopStringSize;
  };
  // Iteration over a JSON scalar visits the scalar, and over null visits nothing.
  if (value.is_object() || value.size() > kMaxStopCount ||
      !std::all_of(value.begin(), value.end(), is_valid)) {
    return MakeParameterError(
        "stop",
        fmt::format("up to {} strings of up to {} bytes", kMaxStopCount, kMaxStopStringSize),
        value);
  }
  std::vector<std::string> stop_strings(value.begin(), value.end());
  std::erase(stop_strings, "");
  return stop_strings;
}

Result<std::vector<TokenId>> ReadStopTokens(ParameterReader& reader, const text::TextCodec& codec) {
  const Json& value = reader.ReadValue("stop_token_ids");
  if (!value.is_null() && (!value.is_array() || value.size() > kMaxStopCount)) {
    return MakeParameterError("stop_token_ids",
                              fmt::format("an array of up to {} token ids", kMaxStopCount), value);
  }
  CODEDLM_ASSIGN_OR_RETURN(auto tokens, ParseTokenIds("stop_token_ids", value, codec));
  CODEDLM_ASSIGN_OR_RETURN(const bool ignores_end_tokens, reader.ReadFlag("ignore_eos"));
  if (!ignores_end_tokens) {
    tokens.insert(tokens.end(), codec.GetEndTokens().begin(), codec.GetEndTokens().end());
  }
  return tokens;
}

// Special tokens add no text, so a stop string that names one needs more than a search of the text.
void MatchSpecialTokens(const text::TextCodec& codec, sampling::InferenceParameters& parameters) {
  for (const std::string& stop : parameters.stop_strings) {
    for (const auto& [token, name] : codec.GetSpecialTokens()) {
      if (stop == name) {
        parameters.stop_token_ids.push_back(token);
      } else if (stop.find(name) != std::string::npos) {
        parameters.spells_special_tokens = true;
      }
    }
  }
}

}  // namespace

Result<std::vector<TokenId>> ParseTokenIds(std::string_view name, const Json& value,
                                           const text::TextCodec& codec) {
  std::vector<TokenId> tokens;
  for (const Json& element : value) {
    const std::optional<TokenId> token = ParseTokenId(element, codec);
    if (!token) {
      return MakeParameterError(
          name, fmt::format("has the unknown token id {} at index {}; ids are from 0 to {}",
                            AbbreviateJson(element), tokens.size(), codec.GetVocabularySize() - 1));
    }
    tokens.push_back(*token);
  }
  return tokens;
}

Result<sampling::InferenceParameters> ReadInferenceParameters(ParameterReader& reader,
                                                              const text::TextCodec& codec,
                                                              bool is_chat, uint64_t default_seed) {
  sampling::InferenceParameters parameters;
  CODEDLM_ASSIGN_OR_RETURN(parameters.sampling, ReadSampling(reader, codec, default_seed));
  CODEDLM_ASSIGN_OR_RETURN(parameters.stop_strings, ReadStopStrings(reader));
  CODEDLM_ASSIGN_OR_RETURN(parameters.stop_token_ids, ReadStopTokens(reader, codec));
  MatchSpecialTokens(codec, parameters);
  CODEDLM_ASSIGN_OR_RETURN(parameters.top_logprob_count, ReadTopLogprobCount(reader, is_chat));
  if (reader.IsInBody("token_grammar")) {
    return MakeParameterError(
        "token_grammar",
        "needs token masks, which version 0.5.0 removed; use response_format, "
        "or replay the body with the release that wrote it");
  }
  return parameters;
}

Result<text::ReasoningStart> ReadReasoningStart(ParameterReader& reader) {
  const Json& value = reader.ReadValue("reasoning_start");
  if (value.is_null()) return text::ReasoningStart::kNone;
  for (size_t index = 0; index < kReasoningStartNames.size(); ++index) {
    if (value == Json(kReasoningStartNames[index])) return static_cast<text::ReasoningStart>(index);
  }
  return MakeParameterError("reasoning_start", "none, answer or prompt", value);
}

Json FormatReplayRequest(const text::TextCodec& codec, std::span<const TokenId> prompt,
                         const sampling::InferenceParameters& parameters) {
  // The parser appends the end tokens and the special tokens of stop strings again.
  std::vector<TokenId> stop_tokens = parameters.stop_token_ids;
  const bool has_end_tokens = std::ranges::all_of(codec.GetEndTokens(), [&](TokenId token) {
    return std::ranges::count(stop_tokens, token) > 0;
  });
  sampling::InferenceParameters implied{
      .stop_token_ids = has_end_tokens ? codec.GetEndTokens() : std::vector<TokenId>(),
      .stop_strings = parameters.stop_strings};
  MatchSpecialTokens(codec, implied);
  for (const TokenId token : implied.stop_token_ids) std::erase(stop_tokens, token);
  // A record of version 0.3.0 or earlier may list an end token that has no embedding.
  std::erase_if(stop_tokens, [&](TokenId token) { return token >= codec.GetVocabularySize(); });

  const sampling::SamplingParameters& sampling = parameters.sampling;
  Json body = {
      {"prompt", prompt},
      {"max_tokens", parameters.max_token_count},
      {"stop", parameters.stop_strings},
      {"stop_token_ids", stop_tokens},
      {"ignore_eos", !has_end_tokens},
      {"seed", sampling.seed},
      {"temperature", ConvertFromFixedPoint(sampling.temperature)},
      {"top_p", ConvertFromFixedPoint(sampling.top_p)},
      {"top_k", sampling.top_k},
      {"min_p", ConvertFromFixedPoint(sampling.min_p)},
      {"repetition_penalty", ConvertFromFixedPoint(sampling.repetition_penalty)},
      {"repeat_last_n", sampling.repetition_window == 0 ? -1 : int64_t{sampling.repetition_window}},
      {"frequency_penalty", ConvertFromFixedPoint(sampling.frequency_penalty)},
      {"presence_penalty", ConvertFromFixedPoint(sampling.presence_penalty)}};
  for (const auto& [token, bias] : sampling.logit_bias) {
    body["logit_bias"][std::to_string(token)] = ConvertFromFixedPoint(bias);
  }
  if (parameters.reasoning_start != text::ReasoningStart::kNone)
    body["reasoning_start"] = kReasoningStartNames[static_cast<size_t>(parameters.reasoning_start)];
  if (parameters.searches_leading_whitespace) body["searches_leading_whitespace"] = true;
  if (parameters.top_logprob_count) body["logprobs"] = *parameters.top_logprob_count;
  if (parameters.IsValidated())
    body["answer_format"] =
        Json::parse(parameters.answer_format, nullptr, /*allow_exceptions=*/false);
  if (parameters.IsMasked()) {
    body["token_grammar"] = parameters.grammar;
    body["mask_version"] = parameters.mask_version;
  }
  return body;
}

}  // namespace codedlm::request
