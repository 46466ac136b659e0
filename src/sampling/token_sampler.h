#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <span>
#include <utility>

#include "sampling/inference_parameters.h"
#include "sampling/sampled_token.h"
#include "schema/token_matcher.h"
#include "text/text_codec.h"

namespace codedlm::sampling {

// Chooses the tokens of one answer, for the engine and the reference alike. Each result is a
// function of the constructor's and the call's arguments alone, so a new sampler continues a
// partial answer identically. Any thread may call it, one call at a time.
class TokenSampler {
 public:
  // `parameters` passed CheckInferenceParameters. Construction is cheap.
  TokenSampler(text::TextCodec codec, InferenceParameters parameters, uint32_t prompt_token_count);

  // `tokens` is the prompt and the unfinished answer, and `logits` follow its last token. An answer
  // that breaks its grammar or a limit of the matcher ends with FinishReason::kError.
  SampledToken SampleToken(std::span<const int32_t> logits, std::span<const TokenId> tokens);
  // Continues a result that has a `lookahead`. `tokens` are those of the SampleToken call and then
  // lookahead.GetTokens(), and `logits` follow them. The result is for the position of that call,
  // and may have a lookahead again.
  SampledToken ResolveLookahead(Lookahead lookahead, std::span<const int32_t> logits,
                                std::span<const TokenId> tokens);

  // Returns whether the sampler's copies of the constructor's arguments equal these.
  bool HasArguments(const InferenceParameters& parameters, uint32_t prompt_token_count) const {
    return parameters_ == parameters && prompt_token_count_ == prompt_token_count;
  }
  // Returns whether a damaged matcher was created again since the last call. No token was affected.
  bool TakeRepairFlag() { return std::exchange(was_repaired_, false); }

 private:
  using Branches = std::vector<std::vector<TokenId>>;

  struct AnswerMatcher {
    std::unique_ptr<schema::TokenMatcher> matcher;  // Created by the first call that needs it.
    std::vector<TokenId> matched_tokens;
  };

  TokenId SampleAllowedToken(std::span<const int32_t> logits, std::span<const TokenId> tokens,
                             std::span<const uint64_t> mask, size_t position_offset = 0) const;
  // `branches` are those of a Lookahead, or empty.
  SampledToken SampleWithBranches(std::span<const int32_t> logits, std::span<const TokenId> tokens,
                                  const Branches& branches);
  // Returns nullopt if the two matchers disagree.
  std::optional<SampledToken> SampleWithMatchers(std::span<const int32_t> logits,
                                                 std::span<const TokenId> tokens,
                                                 const Branches& branches);
  // Returns `model_token`, its replacement, or the token of a branch that must be longer.
  Result<schema::TokenSelection> SelectToken(schema::TokenMatcher& matcher, TokenId model_token,
                                             std::span<const int32_t> logits,
                                             std::span<const TokenId> tokens,
                                             const Branches& branches) const;
  // Returns the text of the branch that starts with `token` at `position`, or of `token` alone.
  // At most `max_token_count` tokens follow `token`.
  schema::ModelText ReadBranch(const Branches& branches, TokenId token, size_t position,
                               size_t max_token_count) const;
  // Returns the tokens that the grammar allows after `answer`.
  Result<std::span<const uint64_t>> AdvanceMatcher(size_t index, std::span<const TokenId> answer);

  text::TextCodec codec_;
  InferenceParameters parameters_;
  uint32_t prompt_token_count_;
  // They share no memory, so a bit flip that matters makes their masks differ.
  std::array<AnswerMatcher, 2> matchers_;
  bool was_repaired_ = false;
};

// Checks parameters from an untrusted source against the limits of the sampler.
Status CheckInferenceParameters(const text::TextCodec& codec,
                                const InferenceParameters& parameters);

}  // namespace codedlm::sampling
