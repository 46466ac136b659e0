#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstdint>
#include <span>
#include <vector>

#include "kernels/instruction_set.h"

// Floating-point vector operations for the importer.

namespace codedlm::model {

// Returns the sum of get_term(i). Separate lanes let the compiler vectorize a floating-point sum.
template <typename Function>
float SumTerms(size_t count, const Function& get_term) {
  return kernels::RunVectorized([=] {
    constexpr size_t kLaneCount = 16;
    std::array<float, kLaneCount> sums{};
    size_t i = 0;
    for (; i + kLaneCount <= count; i += kLaneCount) {
#pragma GCC unroll 1
      for (size_t lane = 0; lane < kLaneCount; ++lane) sums[lane] += get_term(i + lane);
    }
    float sum = 0;
    for (; i < count; ++i) sum += get_term(i);
    for (const float lane_sum : sums) sum += lane_sum;
    return sum;
  });
}

// Returns the sum of get_term(i)^2.
template <typename Function>
float SumSquares(size_t count, const Function& get_term) {
  return SumTerms(count, [=](size_t i) {
    const float term = get_term(i);
    return term * term;
  });
}

inline float SumSquares(std::span<const float> values) {
  return SumSquares(values.size(), [=](size_t i) { return values[i]; });
}

// Rounds `value`, whose magnitude is below 2^20, to the nearest level in [-max_level - 1,
// max_level].
inline int32_t RoundToLevel(float value, int32_t max_level) {
  constexpr float kIntegerOffset = 0x1.8p23F;  // Adding it leaves the integer in the low bits.
  const int32_t level =
      std::bit_cast<int32_t>(value + kIntegerOffset) - std::bit_cast<int32_t>(kIntegerOffset);
  return std::min(std::max(level, -max_level - 1), max_level);
}

// `values` is not empty. For an even count, returns the upper of the two middle values.
template <typename T>
T FindMedian(std::vector<T> values) {
  const auto middle = values.begin() + std::ssize(values) / 2;
  std::ranges::nth_element(values, middle);
  return *middle;
}

void MultiplyVector(float factor, std::span<float> values);
// Scales `values` to Euclidean norm 1, unless they are all zero.
void NormalizeVector(std::span<float> values);

// Multiplies an even number of `values` by the rotation H of docs/reference/arithmetic.md, which is
// 2^(passes / 2) times an orthogonal matrix.
void RotateFloats(std::span<float> values);
// Multiplies by the transpose of H.
void UnrotateFloats(std::span<float> values);
// Writes the unit vector that H maps to a multiple of `rotated`, or zeros.
void UnrotateToUnitVector(std::span<const int8_t> rotated, std::span<float> values);

}  // namespace codedlm::model
