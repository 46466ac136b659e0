#include "sampling/token_sampler.h"

#include <algorithm>
#include <utility>

#include "sampling/delivery_checker.h"
#include "sampling/discarded_call_checker.h"
#include "sampling/sampler.h"
#include "sampling/stop_rule.h"

namespace codedlm::sampling {
namespace {

// These bound the work per token. They exceed the limits of the request parser, which adds the
// model's end tokens.
constexpr size_t kMaxStopCount = 1024;
constexpr size_t kMaxStopStringSize = 1024;
// The draw within a mask follows a refused draw without it, and must not reuse its random number.
constexpr size_t kReplacementPositionOffset = size_t{1} << 31;
// A date-time has up to 30 tokens if each digit is one.
constexpr size_t kMaxLookaheadTokenCount = 32;
// For the search for a discarded tool call.
constexpr size_t kMaxCallLookaheadTokenCount = 128;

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

Result<std::unique_ptr<schema::TokenMatcher>> CreateMatcher(const text::TextCodec& codec,
                                                            const InferenceParameters& parameters,
                                                            size_t copy_index) {
  if (parameters.mask_version != InferenceParameters::kMaskVersion) {
    return MakeError(StatusCode::kInvalidArgument,
                     "the request was accepted with mask_version {}, and this program has version "
                     "{}; submit it again",
                     parameters.mask_version, InferenceParameters::kMaskVersion);
  }
  return schema::TokenMatcher::Create(parameters.grammar, codec.GetTokenVocabulary(copy_index));
}

}  // namespace

TokenSampler::TokenSampler(text::TextCodec codec, InferenceParameters parameters,
                           uint32_t prompt_token_count)
    : codec_(std::move(codec)),
      parameters_(std::move(parameters)),
      prompt_token_count_(prompt_token_count) {}

Result<std::span<const uint64_t>> TokenSampler::AdvanceMatcher(size_t index,
                                                               std::span<const TokenId> answer) {
  auto& [matcher, matched_tokens] = matchers_[index];
  if (matcher == nullptr ||
      std::ranges::mismatch(matched_tokens, answer).in1 != matched_tokens.end()) {
    CODEDLM_ASSIGN_OR_RETURN(matcher, CreateMatcher(codec_, parameters_, index));
    matched_tokens.clear();
  }
  // Only a faulty peer station can supply a token that the grammar rejects, and it is skipped.
  for (const TokenId token : answer.subspan(matched_tokens.size())) {
    std::ignore = matcher->AcceptToken(token);
    matched_tokens.push_back(token);
  }
  return matcher->ComputeMask();
}

TokenId TokenSampler::SampleAllowedToken(std::span<const int32_t> logits,
                                         std::span<const TokenId> tokens,
                                         std::span<const uint64_t> mask,
                                         size_t position_offset) const {
  Sampler& sampler = GetThreadSampler();
  const SamplingParameters& sampling = parameters_.sampling;
  return sampler.SampleToken(
      sampler.AdjustLogits(logits, sampling, tokens, prompt_token_count_, mask), sampling,
      tokens.size() + position_offset);
}

schema::ModelText TokenSampler::ReadBranch(const Branches& branches, TokenId token, size_t position,
                                           size_t max_token_count) const {
  using enum schema::ModelText::End;
  std::span<const TokenId> branch(&token, 1);
  for (const std::vector<TokenId>& other_branch : branches) {
    if (other_branch.front() == token) branch = other_branch;
  }
  branch = branch.first(std::min(branch.size(), max_token_count + 1));
  schema::ModelText text;
  for (const TokenId branch_token : branch) {
    if (std::ranges::count(codec_.GetEndTokens(), branch_token) > 0)
      return {text.bytes, kAnswer, text.tokens};
    text.tokens.push_back(branch_token);
    text.bytes += codec_.GetTokenBytes(branch_token);
  }
  if (branch.size() > max_token_count || position + branch.size() > codec_.GetContextLength()) {
    text.end = kTooLong;
  }
  return text;
}

Result<schema::TokenSelection> TokenSampler::SelectToken(schema::TokenMatcher& matcher,
                                                         TokenId model_token,
                                                         std::span<const int32_t> logits,
                                                         std::span<const TokenId> tokens,
                                                         const Branches& branches) const {
  const auto sample_token = [&](std::span<const uint64_t> mask) {
    return SampleAllowedToken(logits, tokens, mask, kReplacementPositionOffset);
  };
  const auto read_lookahead = [&](TokenId token) {
    return ReadBranch(branches, token, tokens.size(), kMaxLookaheadTokenCount);
  };
  CODEDLM_ASSIGN_OR_RETURN(const schema::TokenSelection selection,
                           matcher.SelectToken(model_token, sample_token, read_lookahead));
  if (selection.needs_lookahead) return selection;
  const std::span answer = tokens.subspan(prompt_token_count_);
  const size_t remaining_count =
      parameters_.max_token_count - std::min<size_t>(parameters_.max_token_count, answer.size());
  return CheckDiscardedCall(
      codec_, matcher, answer, model_token, selection.token,
      [&](TokenId token) {
        return ReadBranch(
            branches, token, tokens.size(),
            std::clamp(remaining_count, kMaxLookaheadTokenCount, kMaxCallLookaheadTokenCount));
      },
      [&](TokenId token) {
        return ReadBranch(branches, token, tokens.size(), kMaxCallLookaheadTokenCount);
      });
}

std::optional<SampledToken> TokenSampler::SampleWithMatchers(std::span<const int32_t> logits,
                                                             std::span<const TokenId> tokens,
                                                             const Branches& branches) {
  const std::span answer = tokens.subspan(prompt_token_count_);
  const std::array masks = {AdvanceMatcher(0, answer), AdvanceMatcher(1, answer)};
  if (masks[0].GetStatus().GetMessage() != masks[1].GetStatus().GetMessage()) return std::nullopt;
  // The request log and the peer protocol end an answer only together with a token.
  const auto end_without_text = [&](const Status& status) {
    return SampledToken{.token = codec_.GetEndTokens().empty() ? 0 : codec_.GetEndTokens().front(),
                        .finish_reason = FinishReason::kError,
                        .error = status.GetMessage()};
  };
  if (!masks[0].IsOk()) return end_without_text(masks[0].GetStatus());
  if (!std::ranges::equal(*masks[0], *masks[1])) return std::nullopt;
  schema::TokenMatcher& first_matcher = *matchers_[0].matcher;
  schema::TokenMatcher& second_matcher = *matchers_[1].matcher;
  const TokenId model_token = SampleAllowedToken(logits, tokens, {});
  const std::array selections = {
      SelectToken(first_matcher, model_token, logits, tokens, branches),
      SelectToken(second_matcher, model_token, logits, tokens, branches)};
  const std::string& error = selections[0].GetStatus().GetMessage();
  if (error != selections[1].GetStatus().GetMessage()) return std::nullopt;
  if (!selections[0].IsOk())
    return SampledToken{
        .token = model_token, .finish_reason = FinishReason::kError, .error = error};
  if (*selections[0] != *selections[1]) return std::nullopt;
  SampledToken sampled{.token = selections[0]->token};
  if (selections[0]->needs_lookahead) {
    Lookahead& lookahead = sampled.lookahead.emplace();
    lookahead = {{logits.begin(), logits.end()}, branches};
    if (branches.empty() || lookahead.GetTokens().front() != sampled.token)
      lookahead.branches.push_back({sampled.token});
    return sampled;
  }
  const auto check_calls = [&](const schema::TokenMatcher& matcher) {
    return CheckReleasedCalls(codec_, parameters_, matcher, answer, sampled.token);
  };
  const Status call_status = check_calls(first_matcher);
  if (call_status.GetMessage() != check_calls(second_matcher).GetMessage()) return std::nullopt;
  if (!call_status.IsOk()) return end_without_text(call_status);
  sampled.finish_reason = FindFinishReason(codec_, parameters_, answer, sampled.token);
  // With ignore_eos, the first end token completes the text without ending the answer.
  const auto is_end_token = [&](TokenId token) {
    return std::ranges::count(codec_.GetEndTokens(), token) > 0;
  };
  if ((!sampled.finish_reason && !is_end_token(sampled.token)) ||
      (!answer.empty() && is_end_token(answer.back()))) {
    return sampled;
  }
  std::vector<TokenId> whole_answer(answer.begin(), answer.end());
  whole_answer.push_back(sampled.token);
  const bool is_truncated =
      sampled.finish_reason == FinishReason::kLength && !is_end_token(sampled.token);
  const auto check_answer = [&](const schema::TokenMatcher& matcher) {
    CODEDLM_RETURN_IF_ERROR(matcher.CheckAnswer(whole_answer));
    return CheckDelivery(codec_, parameters_, matcher, whole_answer, is_truncated);
  };
  sampled.error = check_answer(first_matcher).GetMessage();
  if (sampled.error != check_answer(second_matcher).GetMessage()) return std::nullopt;
  if (!sampled.error.empty()) sampled.finish_reason = FinishReason::kError;
  return sampled;
}

SampledToken TokenSampler::SampleToken(std::span<const int32_t> logits,
                                       std::span<const TokenId> tokens) {
  return SampleWithBranches(logits, tokens, {});
}

SampledToken TokenSampler::SampleWithBranches(std::span<const int32_t> logits,
                                              std::span<const TokenId> tokens,
                                              const Branches& branches) {
  std::optional<SampledToken> sampled;
  if (parameters_.grammar.empty()) {
    const TokenId token = SampleAllowedToken(logits, tokens, {});
    sampled = {token,
               FindFinishReason(codec_, parameters_, tokens.subspan(prompt_token_count_), token)};
  }
  while (!sampled) {
    sampled = SampleWithMatchers(logits, tokens, branches);
    if (sampled) break;
    matchers_ = {};
    codec_.DiscardTokenVocabularies();
    was_repaired_ = true;
  }
  if (parameters_.top_logprob_count && !sampled->lookahead) {
    sampled->logprobs =
        GetThreadSampler().ComputeLogprobs(logits, sampled->token, *parameters_.top_logprob_count);
  }
  return *std::move(sampled);
}

SampledToken TokenSampler::ResolveLookahead(Lookahead lookahead, std::span<const int32_t> logits,
                                            std::span<const TokenId> tokens) {
  const std::span answer_tokens = tokens.first(tokens.size() - lookahead.GetTokens().size());
  // The draw is that of an answer with these tokens, so the answer repeats a verified branch.
  lookahead.branches.back().push_back(SampleAllowedToken(logits, tokens, {}));
  return SampleWithBranches(lookahead.logits, answer_tokens, lookahead.branches);
}

Status CheckInferenceParameters(const text::TextCodec& codec,
                                const InferenceParameters& parameters) {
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
  return CreateMatcher(codec, parameters, 0).GetStatus();
}

}  // namespace codedlm::sampling
