#include "model/import/float_vector.h"

#include <cmath>
#include <utility>

#include "base/bytes.h"
#include "kernels/fixed_point.h"

namespace codedlm::model {
namespace {

// Calls run_pass(source, half size, destination) for each pass of the rotation.
template <typename Function>
void RunPasses(std::span<float> values, Function run_pass) {
  Buffer<float> scratch(values.size());
  kernels::RunVectorized([=, other = scratch.data()] {
    float* source = values.data();
    float* destination = other;
    for (int pass = kernels::GetRotationPassCount(values.size()); pass > 0; --pass) {
      run_pass(source, values.size() / 2, destination);
      std::swap(source, destination);
    }
    if (source == other) std::copy_n(other, values.size(), values.data());
  });
}

}  // namespace

void MultiplyVector(float factor, std::span<float> values) {
  kernels::RunVectorized([=] {
    for (float& value : values) value *= factor;
  });
}

void NormalizeVector(std::span<float> values) {
  const float norm = std::sqrt(SumSquares(values));
  if (norm > 0) MultiplyVector(1 / norm, values);
}

void RotateFloats(std::span<float> values) {
  RunPasses(values, [](const float* source, size_t half_size, float* destination) {
    kernels::RunButterflyPass(source, half_size, destination, destination + half_size);
  });
}

void UnrotateFloats(std::span<float> values) {
  RunPasses(values,
            [](const float* __restrict source, size_t half_size, float* __restrict destination) {
              for (size_t i = 0; i < half_size; ++i) {
                destination[2 * i] = source[i] + source[half_size + i];
                destination[2 * i + 1] = source[i] - source[half_size + i];
              }
            });
}

void UnrotateToUnitVector(std::span<const int8_t> rotated, std::span<float> values) {
  std::copy(rotated.begin(), rotated.end(), values.begin());
  UnrotateFloats(values);
  NormalizeVector(values);
}

}  // namespace codedlm::model
