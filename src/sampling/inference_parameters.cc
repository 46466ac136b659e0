#include "sampling/inference_parameters.h"

#include "sampling/inference_parameters.pb.h"

namespace codedlm::sampling {
namespace {

void EncodeSampling(const SamplingParameters& sampling, proto::InferenceParameters& message) {
  message.set_seed(sampling.seed);
  message.set_temperature(sampling.temperature);
  message.set_top_p(sampling.top_p);
  if (sampling.top_k != 0) message.set_top_k(sampling.top_k);
  if (sampling.min_p != 0) message.set_min_p(sampling.min_p);
  if (sampling.repetition_penalty != SamplingParameters::kOne)
    message.set_repetition_penalty(sampling.repetition_penalty);
  if (sampling.repetition_window != 0) message.set_repetition_window(sampling.repetition_window);
  if (sampling.frequency_penalty != 0) message.set_frequency_penalty(sampling.frequency_penalty);
  if (sampling.presence_penalty != 0) message.set_presence_penalty(sampling.presence_penalty);
  for (const auto& [token, bias] : sampling.logit_bias) {
    proto::InferenceParameters::LogitBias& entry = *message.add_logit_bias();
    entry.set_token(token);
    entry.set_bias(bias);
  }
}

}  // namespace

std::string EncodeInferenceParameters(const InferenceParameters& parameters) {
  proto::InferenceParameters message;
  message.set_max_token_count(parameters.max_token_count);
  message.mutable_stop_token_ids()->Add(parameters.stop_token_ids.begin(),
                                        parameters.stop_token_ids.end());
  for (const std::string& text : parameters.stop_strings) message.add_stop_strings(text);
  EncodeSampling(parameters.sampling, message);
  if (parameters.spells_special_tokens) message.set_spells_special_tokens(true);
  if (parameters.reasoning_start != text::ReasoningStart::kNone)
    message.set_reasoning_start(static_cast<uint32_t>(parameters.reasoning_start));
  if (parameters.searches_leading_whitespace) message.set_searches_leading_whitespace(true);
  if (parameters.top_logprob_count) message.set_top_logprob_count(*parameters.top_logprob_count);
  if (parameters.IsValidated()) message.set_answer_format(parameters.answer_format);
  if (parameters.IsMasked()) {
    message.set_grammar(parameters.grammar);
    if (parameters.mask_version != 1) message.set_mask_version(parameters.mask_version);
  }
  return message.SerializeAsString();
}

Result<InferenceParameters> DecodeInferenceParameters(std::string_view bytes) {
  proto::InferenceParameters message;
  if (!message.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) {
    return MakeError(StatusCode::kCorruption, "the generation parameters are malformed");
  }
  if (!message.unknown_fields().empty() ||
      message.reasoning_start() > static_cast<uint32_t>(text::ReasoningStart::kInPrompt)) {
    return MakeError(StatusCode::kInvalidArgument,
                     "the request has a generation parameter of a later version");
  }
  InferenceParameters parameters{
      .max_token_count = message.max_token_count(),
      .stop_token_ids = {message.stop_token_ids().begin(), message.stop_token_ids().end()},
      .stop_strings = {message.stop_strings().begin(), message.stop_strings().end()},
      .sampling = {.seed = message.seed(),
                   .temperature = message.temperature(),
                   .top_p = message.top_p(),
                   .top_k = message.top_k(),
                   .min_p = message.min_p(),
                   .repetition_penalty = message.repetition_penalty(),
                   .repetition_window = message.repetition_window(),
                   .frequency_penalty = message.frequency_penalty(),
                   .presence_penalty = message.presence_penalty()},
      .spells_special_tokens = message.spells_special_tokens(),
      .reasoning_start = static_cast<text::ReasoningStart>(message.reasoning_start()),
      .searches_leading_whitespace = message.searches_leading_whitespace(),
      .answer_format = message.answer_format(),
      .grammar = message.grammar()};
  for (const auto& entry : message.logit_bias())
    parameters.sampling.logit_bias[entry.token()] = entry.bias();
  if (message.has_top_logprob_count()) parameters.top_logprob_count = message.top_logprob_count();
  if (parameters.IsMasked()) parameters.mask_version = message.mask_version();
  return parameters;
}

}  // namespace codedlm::sampling
