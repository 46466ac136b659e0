#include "model/import/quantization_loss.h"

#include <algorithm>
#include <cmath>

namespace codedlm::model {
namespace {

// The softmax of narrow logits.
class Distribution {
 public:
  explicit Distribution(std::span<const int32_t> logits)
      : logits_(logits), top_token_(std::ranges::max_element(logits) - logits.begin()) {
    double sum = 0;
    for (size_t token = 0; token < logits.size(); ++token) sum += std::exp(GetLogWeight(token));
    log_sum_ = static_cast<float>(std::log(sum));
  }

  size_t GetTopToken() const { return top_token_; }
  float GetLogProbability(size_t token) const { return GetLogWeight(token) - log_sum_; }

 private:
  float GetLogWeight(size_t token) const {
    return static_cast<float>(int64_t{logits_[token]} - logits_[top_token_]) * 0x1p-16F;
  }

  std::span<const int32_t> logits_;
  size_t top_token_;
  float log_sum_ = 0;
};

}  // namespace

void QuantizationLoss::AddSequence(std::span<const TokenId> tokens,
                                   std::span<const int32_t> reference_logits,
                                   std::span<const int32_t> logits, ThreadPool& pool) {
  const size_t vocabulary_size = logits.size() / tokens.size();
  const size_t first_index = comparisons_.size();
  comparisons_.resize(first_index + tokens.size() - 2);
  pool.ParallelFor(tokens.size() - 2, [&](size_t index, size_t /*thread_index*/) {
    const size_t position = index + 1;
    const size_t offset = position * vocabulary_size;
    const Distribution expected(reference_logits.subspan(offset, vocabulary_size));
    const Distribution actual(logits.subspan(offset, vocabulary_size));
    const auto get_loss = [&](size_t token) {
      return expected.GetLogProbability(token) - actual.GetLogProbability(token);
    };
    double divergence = 0;
    for (size_t token = 0; token < vocabulary_size; ++token) {
      divergence += std::exp(expected.GetLogProbability(token)) * get_loss(token);
    }
    comparisons_[first_index + index] = {
        .divergence = divergence,
        .log_probability_loss = get_loss(tokens[position + 1]),
        .agreement = expected.GetTopToken() == actual.GetTopToken() ? 1.0 : 0.0};
  });
}

double QuantizationLoss::GetPerplexityRatio() const {
  return std::exp(ComputeMean(&Comparison::log_probability_loss));
}

double QuantizationLoss::ComputeMean(double Comparison::*member) const {
  double sum = 0;
  for (const Comparison& comparison : comparisons_) sum += comparison.*member;
  return sum / static_cast<double>(std::max<size_t>(comparisons_.size(), 1));
}

}  // namespace codedlm::model
