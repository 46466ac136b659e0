#pragma once

#include <cstdint>
#include <span>
#include <utility>
#include <vector>

namespace codedlm::model {

// A distribution of int8 weights for generated models. A seed gives the same weights on every
// machine. Thread-safe.
class WeightDistribution {
 public:
  // Uniform in [-128, 127].
  static WeightDistribution MakeUniform();
  // The sum of two triangular distributions: bell-shaped in [-6, 6].
  static WeightDistribution MakeTriangularSum();
  // A discrete normal distribution within [-127, 127], with probabilities in units of 2^-16.
  static WeightDistribution MakeNormal(double deviation);

  double GetDeviation() const { return deviation_; }
  void DrawWeights(uint64_t seed, std::span<int8_t> weights) const;

 private:
  enum class Kind : uint8_t { kUniform, kTriangularSum, kNormal };

  WeightDistribution(Kind kind, double deviation, std::vector<int8_t> quantiles = {})
      : kind_(kind), deviation_(deviation), quantiles_(std::move(quantiles)) {}

  Kind kind_;
  double deviation_;
  std::vector<int8_t> quantiles_;  // For kNormal: the weight of each 16-bit random number.
};

}  // namespace codedlm::model
