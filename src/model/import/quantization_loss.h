#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "base/thread_pool.h"
#include "base/token_id.h"

namespace codedlm::model {

// Compares a model's predictions with those of a reference model. Means are over tokens.
class QuantizationLoss {
 public:
  // Both logits are [token][vocabulary] and narrow. The prediction from the first token alone is
  // left out: some models are very sensitive only there, and it would dominate short sequences.
  void AddSequence(std::span<const TokenId> tokens, std::span<const int32_t> reference_logits,
                   std::span<const int32_t> logits, ThreadPool& pool);

  size_t GetTokenCount() const { return comparisons_.size(); }
  // Returns the mean Kullback-Leibler divergence, in nats.
  double GetDivergence() const { return ComputeMean(&Comparison::divergence); }
  // Returns the model's perplexity divided by the reference's.
  double GetPerplexityRatio() const;
  // Returns the fraction of positions at which both models have the same most likely token.
  double GetTopTokenAgreement() const { return ComputeMean(&Comparison::agreement); }

 private:
  struct Comparison {
    double divergence;
    double log_probability_loss;
    double agreement;
  };

  double ComputeMean(double Comparison::*member) const;

  std::vector<Comparison> comparisons_;
};

}  // namespace codedlm::model
