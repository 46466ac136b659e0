#include "model/sampling/token_sampler.h"

#include <algorithm>
#include <utility>

#include "model/sampling/sampler.h"
#include "model/sampling/stop_rule.h"

namespace codedlm {
namespace {

// These bound the work per token. They exceed the limits of the request parser, which adds the
// model's end tokens.
constexpr size_t kMaxStopCount = 1024;
constexpr size_t kMaxStopStringSize = 1024;

}  // namespace

TokenSampler::TokenSampler(TextCodec codec, GenerationParameters parameters,
                           uint32_t prompt_token_count)
    : codec_(std::move(codec)),
      parameters_(std::move(parameters)),
      prompt_token_count_(prompt_token_count) {}

SampledToken TokenSampler::SampleToken(std::span<const int32_t> logits,
                                       std::span<const TokenId> tokens) {
  // Scratch memory of the vocabulary's size is kept per thread, not per session.
  thread_local Sampler sampler;
  SampledToken sampled{.token = sampler.SampleToken(logits, parameters_.sampling, tokens.size())};
  sampled.finish_reason =
      FindFinishReason(codec_, parameters_, tokens.subspan(prompt_token_count_), sampled.token);
  return sampled;
}

Status CheckGenerationParameters(const TextCodec& codec, const GenerationParameters& parameters) {
  const SamplingParameters& sampling = parameters.sampling;
  const bool is_valid =
      parameters.max_token_count >= 1 && parameters.max_token_count < codec.GetContextLength() &&
      parameters.stop_token_ids.size() + parameters.stop_strings.size() <= kMaxStopCount &&
      std::ranges::all_of(parameters.stop_strings,
                          [](const std::string& stop) {
                            return !stop.empty() && stop.size() <= kMaxStopStringSize;
                          }) &&
      sampling.temperature <= SamplingParameters::kMaxTemperature &&
      sampling.top_p <= SamplingParameters::kOne;
  if (is_valid) return {};
  return MakeError(StatusCode::kInvalidArgument, "a generation parameter is out of range");
}

}  // namespace codedlm
