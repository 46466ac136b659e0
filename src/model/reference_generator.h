#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <memory>
#include <span>
#include <vector>

#include "base/status.h"
#include "base/thread_pool.h"
#include "model/model.h"
#include "sampling/token_sampler.h"

namespace codedlm::model {

struct ReferenceJob {
  std::vector<TokenId> prompt;               // Not empty, and each token below vocabulary_size.
  sampling::InferenceParameters parameters;  // prompt.size() + max_token_count <= context_length.
  // Optional, not together with on_head_input, and each token below vocabulary_size. These tokens
  // are computed in chunks like a prompt, which is faster than one by one. They change no token of
  // the answer, but it ends after the first token that differs from them.
  std::vector<TokenId> expected_answer;
  // Optional. Receives, in order, the logits that follow the token at each position of the prompt
  // and of the answer except its last.
  std::function<void(uint32_t position, std::span<const int32_t> logits)> on_logits;
  // Optional, and not together with on_logits. Receives the LM head's input for each generated
  // token.
  std::function<void(std::span<const int8_t> input)> on_head_input;
  // Optional. Receives each generated token.
  std::function<void(const sampling::SampledToken& token)> on_token;
  // Called once, from RunStep. It must not call the generator.
  std::function<void(std::vector<TokenId> answer)> on_answer;
};

// The single-machine reference: ForwardPass on local matrices, with continuous batching, chunked
// prefill and reuse of common prefixes. Not thread-safe.
class ReferenceGenerator {
 public:
  static constexpr uint64_t kDefaultCacheBytes = uint64_t{4} << 30;

  // Maps and checks every matrix. `pool` must outlive the generator. Jobs wait while the attention
  // cache of the running ones could exceed `cache_bytes`; one job always runs.
  static Result<ReferenceGenerator> Create(const Model& model, ThreadPool& pool,
                                           uint64_t cache_bytes = kDefaultCacheBytes);
  ReferenceGenerator(ReferenceGenerator&&) noexcept;
  ReferenceGenerator& operator=(ReferenceGenerator&&) noexcept;
  ~ReferenceGenerator();

  const text::TextCodec& GetTextCodec() const;

  // Jobs start in this order, and may finish in any order.
  void AddJob(ReferenceJob job);
  size_t GetUnfinishedJobCount() const;
  // Runs one forward pass. At least one job must be unfinished. Fails if the model is damaged, and
  // the generator is then unusable.
  Status RunStep();

  // Adds a job and runs steps until it has generated exactly `token_count` tokens. Aborts if a
  // step fails.
  std::vector<TokenId> GenerateTokens(std::span<const TokenId> prompt, uint32_t token_count,
                                      const sampling::SamplingParameters& sampling);

 private:
  class Scheduler;
  explicit ReferenceGenerator(std::unique_ptr<Scheduler> scheduler);

  std::unique_ptr<Scheduler> scheduler_;
};

}  // namespace codedlm::model
