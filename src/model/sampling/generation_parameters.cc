#include "model/sampling/generation_parameters.h"

#include "model/sampling/generation_parameters.pb.h"

namespace codedlm {

std::string EncodeGenerationParameters(const GenerationParameters& parameters) {
  const SamplingParameters& sampling = parameters.sampling;
  proto::GenerationParameters message;
  message.set_max_token_count(parameters.max_token_count);
  message.mutable_stop_token_ids()->Add(parameters.stop_token_ids.begin(),
                                        parameters.stop_token_ids.end());
  for (const std::string& text : parameters.stop_strings) message.add_stop_strings(text);
  message.set_seed(sampling.seed);
  message.set_temperature(sampling.temperature);
  message.set_top_p(sampling.top_p);
  if (parameters.spells_special_tokens) message.set_spells_special_tokens(true);
  return message.SerializeAsString();
}

Result<GenerationParameters> DecodeGenerationParameters(std::string_view bytes) {
  proto::GenerationParameters message;
  if (!message.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) {
    return MakeError(StatusCode::kCorruption, "the generation parameters are malformed");
  }
  if (!message.unknown_fields().empty()) {
    return MakeError(StatusCode::kInvalidArgument,
                     "the request has a generation parameter of a later version");
  }
  return GenerationParameters{
      .max_token_count = message.max_token_count(),
      .stop_token_ids = {message.stop_token_ids().begin(), message.stop_token_ids().end()},
      .stop_strings = {message.stop_strings().begin(), message.stop_strings().end()},
      .sampling = {.seed = message.seed(),
                   .temperature = message.temperature(),
                   .top_p = message.top_p()},
      .spells_special_tokens = message.spells_special_tokens()};
}

bool HasExtendedParameters(const GenerationParameters& parameters) {
  const SamplingParameters& sampling = parameters.sampling;
  return parameters != GenerationParameters{.max_token_count = parameters.max_token_count,
                                            .stop_token_ids = parameters.stop_token_ids,
                                            .stop_strings = parameters.stop_strings,
                                            .sampling = {.seed = sampling.seed,
                                                         .temperature = sampling.temperature,
                                                         .top_p = sampling.top_p}};
}

}  // namespace codedlm
