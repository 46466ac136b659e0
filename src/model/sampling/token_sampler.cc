#include "model/sampling/token_sampler.h"

#include <algorithm>
#include <utility>

#include "model/sampling/sampler.h"
#include "model/sampling/stop_rule.h"

namespace codedlm::model {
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

}  // namespace

TokenSampler::TokenSampler(TextCodec codec, InferenceParameters parameters,
                           uint32_t prompt_token_count)
    : codec_(std::move(codec)),
      parameters_(std::move(parameters)),
      prompt_token_count_(prompt_token_count) {}

std::span<const uint64_t> TokenSampler::ComputeMask(std::span<const TokenId> answer) {
  if (parameters_.grammar.empty()) return {};
  while (true) {
    const std::span mask = AdvanceMatcher(0, answer);
    if (std::ranges::equal(mask, AdvanceMatcher(1, answer))) return mask;
    matchers_ = {};
    codec_.DiscardTokenVocabularies();
    was_repaired_ = true;
  }
}

std::span<const uint64_t> TokenSampler::AdvanceMatcher(size_t index,
                                                       std::span<const TokenId> answer) {
  auto& [matcher, matched_tokens] = matchers_[index];
  if (matcher == nullptr ||
      std::ranges::mismatch(matched_tokens, answer).in1 != matched_tokens.end()) {
    auto created = TokenMatcher::Create(parameters_.grammar, codec_.GetTokenVocabulary(index));
    if (!created.IsOk()) return {};  // The grammar is damaged, so HasArguments fails.
    matcher = *std::move(created);
    matched_tokens.clear();
  }
  // Only a faulty peer station can supply a token that the grammar rejects, and it is skipped.
  for (const TokenId token : answer.subspan(matched_tokens.size())) {
    std::ignore = matcher->AcceptToken(token);
    matched_tokens.push_back(token);
  }
  return matcher->ComputeMask();
}

SampledToken TokenSampler::SampleToken(std::span<const int32_t> logits,
                                       std::span<const TokenId> tokens) {
  // Scratch memory of the vocabulary's size is kept per thread, not per session.
  thread_local Sampler sampler;
  const SamplingParameters& sampling = parameters_.sampling;
  const std::span answer = tokens.subspan(prompt_token_count_);
  const std::span adjusted_logits =
      sampler.AdjustLogits(logits, sampling, tokens, prompt_token_count_, ComputeMask(answer));
  SampledToken sampled{.token = sampler.SampleToken(adjusted_logits, sampling, tokens.size())};
  sampled.finish_reason = FindFinishReason(codec_, parameters_, answer, sampled.token);
  if (parameters_.top_logprob_count) {
    sampled.logprobs =
        sampler.ComputeLogprobs(logits, sampled.token, *parameters_.top_logprob_count);
  }
  return sampled;
}

Status CheckInferenceParameters(const TextCodec& codec, const InferenceParameters& parameters) {
  const bool is_valid =
      parameters.max_token_count >= 1 && parameters.max_token_count < codec.GetContextLength() &&
      parameters.stop_token_ids.size() + parameters.stop_strings.size() <= kMaxStopCount &&
      std::ranges::all_of(parameters.stop_strings,
                          [](const std::string& stop) {
                            return !stop.empty() && stop.size() <= kMaxStopStringSize;
                          }) &&
      IsInRange(parameters.sampling, codec.GetVocabularySize()) &&
      parameters.top_logprob_count <= InferenceParameters::kMaxTopLogprobCount;
  if (!is_valid)
    return MakeError(StatusCode::kInvalidArgument, "a generation parameter is out of range");
  if (parameters.grammar.empty()) return {};
  return TokenMatcher::Create(parameters.grammar, codec.GetTokenVocabulary()).GetStatus();
}

}  // namespace codedlm::model
