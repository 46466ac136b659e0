#include "model/weight_distribution.h"

#include <array>
#include <cmath>
#include <cstring>

#include "base/bytes.h"
#include "base/random.h"
#include "kernels/instruction_set.h"

namespace codedlm::model {
namespace {

constexpr int kMaxMagnitude = 127;
constexpr uint64_t kQuantileCount = 1 << 16;

// Returns about 2^32 * exp(-x). Unlike std::exp, these operations are exactly defined by IEEE 754.
uint64_t ComputeDensity(double x) {
  constexpr int kSquaringCount = 24;
  double power = 1 - std::ldexp(x, -kSquaringCount);
  for (int i = 0; i < kSquaringCount; ++i) power *= power;
  return static_cast<uint64_t>(std::ldexp(power, 32));
}

Buffer<uint64_t> DrawWords(uint64_t seed, size_t byte_count) {
  Buffer<uint64_t> storage(DivideRoundingUp(byte_count, sizeof(uint64_t)));
  kernels::RunVectorized([=, words = std::span(storage)] {
    for (size_t i = 0; i < words.size(); ++i) words[i] = SplitMix64::ComputeOutput(seed, i);
  });
  return storage;
}

}  // namespace

WeightDistribution WeightDistribution::MakeUniform() {
  return {Kind::kUniform, std::sqrt(65536.0 / 12)};
}

WeightDistribution WeightDistribution::MakeTriangularSum() {
  return {Kind::kTriangularSum, std::sqrt(5.0)};
}

WeightDistribution WeightDistribution::MakeNormal(double deviation) {
  std::array<uint64_t, 2 * kMaxMagnitude + 1> cumulative{};
  uint64_t total = 0;
  for (int weight = -kMaxMagnitude; weight <= kMaxMagnitude; ++weight) {
    total += ComputeDensity(weight * weight / (2 * deviation * deviation));
    cumulative[weight + kMaxMagnitude] = total;
  }
  std::vector<int8_t> quantiles;
  for (int weight = -kMaxMagnitude; weight <= kMaxMagnitude; ++weight) {
    const uint64_t end = (cumulative[weight + kMaxMagnitude] * kQuantileCount + total / 2) / total;
    quantiles.resize(end, static_cast<int8_t>(weight));
  }
  return {Kind::kNormal, deviation, std::move(quantiles)};
}

void WeightDistribution::DrawWeights(uint64_t seed, std::span<int8_t> weights) const {
  if (kind_ == Kind::kNormal) {
    const Buffer<uint64_t> words = DrawWords(seed, 2 * weights.size());
    const int8_t* quantiles = quantiles_.data();
    const uint8_t* bytes = ViewBytes(words).data();
    for (size_t i = 0; i < weights.size(); ++i) {
      uint16_t number = 0;
      std::memcpy(&number, bytes + 2 * i, sizeof(number));
      weights[i] = quantiles[number];
    }
    return;
  }
  std::memcpy(weights.data(), DrawWords(seed, weights.size()).data(), weights.size());
  if (kind_ == Kind::kUniform) return;
  kernels::RunVectorized([=] {
    for (int8_t& weight : weights) {
      const auto bits = static_cast<uint8_t>(weight);
      const auto pair_sums = static_cast<uint8_t>((bits & 0x33) + ((bits >> 2) & 0x33));
      weight = static_cast<int8_t>((pair_sums & 15) - (pair_sums >> 4));
    }
  });
}

}  // namespace codedlm::model
