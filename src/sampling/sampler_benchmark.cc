#include <benchmark/benchmark.h>

#include "base/random.h"
#include "sampling/token_sampler.h"

namespace codedlm::sampling {
namespace {

constexpr uint32_t kVocabularySize = 152064;
constexpr uint32_t kOne = SamplingParameters::kOne;

// Times one token after a prompt of 3,000 tokens and an answer of 1,000.
void SampleToken(benchmark::State& state, const InferenceParameters& parameters) {
  SplitMix64 random(1);
  std::vector<int32_t> logits(kVocabularySize);
  for (int32_t& logit : logits) logit = static_cast<int32_t>(random.DrawBelow(uint64_t{20} * kOne));
  std::vector<TokenId> tokens(4000);
  for (TokenId& token : tokens) token = random.DrawBelow(kVocabularySize);
  TokenSampler sampler(text::TextCodec::CreateByteLevel(kVocabularySize, 8192), parameters, 3000);
  while (state.KeepRunning()) benchmark::DoNotOptimize(sampler.SampleToken(logits, tokens));
}

BENCHMARK_CAPTURE(SampleToken, plain, InferenceParameters{});
BENCHMARK_CAPTURE(SampleToken, top_p, InferenceParameters{.sampling = {.top_p = kOne * 4 / 5}});
BENCHMARK_CAPTURE(SampleToken, top_k, InferenceParameters{.sampling = {.top_k = 20}});
BENCHMARK_CAPTURE(SampleToken, penalty,
                  InferenceParameters{.sampling = {.repetition_penalty = kOne * 21 / 20}});
BENCHMARK_CAPTURE(SampleToken, logprobs, InferenceParameters{.top_logprob_count = 20});

}  // namespace
}  // namespace codedlm::sampling
