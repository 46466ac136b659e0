#include "sampling/token_sampler.h"

#include <algorithm>
#include <utility>

#include "answer/answer_validator.h"
#include "sampling/sampler.h"
#include "sampling/stop_rule.h"

namespace codedlm::sampling {
namespace {

// These bound the work per token. They exceed the limits of the request parser, which adds the
// model's end tokens.
constexpr size_t kMaxStopCount = 1024;
constexpr size_t kMaxStopStringSize = 1024;

bool IsInRange(const SamplingParameters& sampling, uint32_t vocabulary_size) {
  using Limits = SamplingParameters;
  const auto is_within = [](int64_t value, int64_t limit) { return std::abs(value) <= limit; };
  return sampling.temperature <= Limits::kMaxTemperature && sampling.top_p <= Limits::kOne &&
         sampling.min_p <= Limits::kOne && sampling.repetition_penalty > 0 &&
         sampling.repetition_penalty <= Limits::kMaxRepetitionPenalty &&
         is_within(sampling.frequency_penalty, Limits::kMaxPenalty) &&
         is_within(sampling.presence_penalty, Limits::kMaxPenalty) &&
         sampling.logit_bias.size() <= Limits::kMaxBiasCount &&
         std::ranges::all_of(sampling.logit_bias, [&](const auto& entry) {
           return entry.first < vocabulary_size && is_within(entry.second, Limits::kMaxBias);
         });
}

// Scratch memory of the vocabulary's size is kept per thread, not per session.
Sampler& GetThreadSampler() {
  thread_local Sampler sampler;
  return sampler;
}

}  // namespace

TokenSampler::TokenSampler(text::TextCodec codec, InferenceParameters parameters,
                           uint32_t prompt_token_count)
    : codec_(std::move(codec)),
      parameters_(std::move(parameters)),
      prompt_token_count_(prompt_token_count) {}

SampledToken TokenSampler::SampleToken(std::span<const int32_t> logits,
                                       std::span<const TokenId> tokens) const {
  Sampler& sampler = GetThreadSampler();
  const SamplingParameters& sampling = parameters_.sampling;
  const TokenId token = sampler.SampleToken(
      sampler.AdjustLogits(logits, sampling, tokens, prompt_token_count_), sampling, tokens.size());
  const std::span answer = tokens.subspan(prompt_token_count_);
  SampledToken sampled{token, FindFinishReason(codec_, parameters_, answer, token)};
  if (sampled.finish_reason && parameters_.IsValidated()) {
    std::vector<TokenId> whole_answer(answer.begin(), answer.end());
    whole_answer.push_back(token);
    sampled.error =
        answer::ValidateAnswer(codec_, parameters_.GetStopOptions(), parameters_.answer_format,
                               whole_answer, sampled.finish_reason == FinishReason::kLength)
            .GetMessage();
    if (!sampled.error.empty()) sampled.finish_reason = FinishReason::kError;
  }
  if (parameters_.IsMasked()) {
    // The request log and the peer protocol end an answer only together with a token.
    sampled = {.token = codec_.GetEndTokens().empty() ? 0 : codec_.GetEndTokens().front(),
               .finish_reason = FinishReason::kError,
               .error =
                   "the request was accepted with token masks, which this version does not apply; "
                   "submit it again"};
  }
  if (parameters_.top_logprob_count)
    sampled.logprobs =
        sampler.ComputeLogprobs(logits, sampled.token, *parameters_.top_logprob_count);
  return sampled;
}

Status CheckInferenceParameters(const text::TextCodec& codec,
                                const InferenceParameters& parameters) {
  const bool is_valid =
      !parameters.IsMasked() && parameters.max_token_count >= 1 &&
      parameters.max_token_count < codec.GetContextLength() &&
      parameters.stop_token_ids.size() + parameters.stop_strings.size() <= kMaxStopCount &&
      std::ranges::all_of(parameters.stop_strings,
                          [](const std::string& stop) {
                            return !stop.empty() && stop.size() <= kMaxStopStringSize;
                          }) &&
      IsInRange(parameters.sampling, codec.GetVocabularySize()) &&
      parameters.top_logprob_count <= InferenceParameters::kMaxTopLogprobCount;
  if (!is_valid)
    return MakeError(StatusCode::kInvalidArgument, "a generation parameter is out of range");
  return {};
}

}  // namespace codedlm::sampling
