#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

// The element-wise and per-vector operations of docs/reference/arithmetic.md, in integers only.
//
// A narrow value is an int32 in units of 2^-16, at most 2^30 in magnitude. A wide value is an int64
// in units of 2^-32, at most 2^60 in magnitude. Unless stated otherwise, the spans of one call have
// equal sizes, at most 65,536 for a sum or a rotation, and do not overlap. All functions are
// thread-safe.

namespace codedlm::kernels {

inline constexpr int kNarrowFractionBits = 16;
inline constexpr int kWideFractionBits = 32;

// The real number mantissa * 2^exponent, with |mantissa| <= 2^15.
struct Scale {
  int32_t mantissa = 0;
  int32_t exponent = 0;

  Scale MultiplyByPowerOfTwo(int power) const { return {mantissa, exponent + power}; }
  bool operator==(const Scale&) const = default;
};

// Truncates value * 2^exponent to a 15-bit mantissa. `value` is at least 2^14.
Scale MakeScale(uint64_t value, int exponent);
// Both mantissas are at least 2^14.
Scale MultiplyScales(Scale left, Scale right);

// output[i] = values[i] * multipliers[i] * scale, rounded and saturated to a narrow value.
void RescaleToNarrow(std::span<const int32_t> values, std::span<const int16_t> multipliers,
                     Scale scale, std::span<int32_t> output);
// Adds the same product, rounded and saturated to a wide value, to wide `sums`, saturating again.
void AddRescaledToWide(std::span<const int32_t> values, std::span<const int16_t> multipliers,
                       Scale scale, std::span<int64_t> sums);
// output[i] = values[i] * scale, rounded and saturated to a wide value.
void RescaleToWide(std::span<const int32_t> values, Scale scale, std::span<int64_t> output);
// Adds `bias`, which may be any int32, to narrow `values`, saturating.
void AddBias(std::span<const int32_t> bias, std::span<int32_t> values);

// RMSNorm of wide `values`, without its weights: the result is output[i] times the returned scale,
// and |output[i]| <= 2^23. `epsilon` is in units of 2^-40.
Scale NormalizeRms(std::span<const int64_t> values, uint32_t epsilon, std::span<int32_t> output);
void MultiplyElements(std::span<const int32_t> values, std::span<const int16_t> multipliers,
                      std::span<int64_t> output);

// SwiGLU in base 2, from narrow to wide values: output[i] = up[i] * gate[i] / (1 + 2^-gate[i]).
void ApplyGatedUnit(std::span<const int32_t> gate, std::span<const int32_t> up,
                    std::span<int64_t> output);
// The same with GELU in its tanh form: output[i] = up[i] * g / (1 + 2^-(g + 0.0084365 g^3)), for
// g = gate[i].
void ApplyGeluGatedUnit(std::span<const int32_t> gate, std::span<const int32_t> up,
                        std::span<int64_t> output);

// For `frequencies` in units of 2^-64 turns, writes twice as many `factors` in units of 2^-16: the
// cosines of the angles at `position`, then their sines.
void ComputeRopeFactors(std::span<const uint64_t> frequencies, uint32_t position,
                        std::span<int32_t> factors);
// Turns each pair (i, i + size / 2) of a narrow head, giving wide values.
void ApplyRope(std::span<const int32_t> head, std::span<const int32_t> factors,
               std::span<int64_t> output);

// One pass of the constant-geometry Hadamard transform, which is orthogonal for any even size.
template <typename T>
void RunButterflyPass(const T* __restrict input, size_t half_size, T* __restrict sums,
                      T* __restrict differences) {
  for (size_t i = 0; i < half_size; ++i) {
    sums[i] = input[2 * i] + input[2 * i + 1];
    differences[i] = input[2 * i] - input[2 * i + 1];
  }
}

// Returns the number of butterfly passes in the Hadamard rotation of `size` values. The rotation is
// 2^(passes / 2) times an orthogonal matrix.
int GetRotationPassCount(size_t size);
// Rotates an even number of `values`, each at most 2^60 in magnitude. Returns s such that the
// result is rotated[i] * 2^s, where |rotated[i]| <= 2^30.
int RotateVector(std::span<const int64_t> values, std::span<int32_t> rotated,
                 std::span<int32_t> scratch);

// Writes `output` in [-limit, limit], and returns the step for which values[i] is about
// output[i] * step. |values[i]| <= 2^30, and `limit` is from 1 to 127.
Scale QuantizeActivations(std::span<const int32_t> values, int limit, std::span<int8_t> output);
// The two parts of QuantizeActivations. The step of DivideActivations has a mantissa of at least
// 2^14, and is at least ChooseActivationStep(values, 127).
Scale ChooseActivationStep(std::span<const int32_t> values, int limit);
void DivideActivations(std::span<const int32_t> values, Scale step, std::span<int8_t> output);
// As QuantizeActivations with limit 127, for the real numbers values[i] * 2^exponent, which are
// below 2^22.9 in magnitude, with `exponent` at least -32. Returns the step as a code c that means
// (8 + c % 8) * 2^(c / 8 - 19).
uint8_t QuantizeHead(std::span<const int32_t> values, int exponent, std::span<int8_t> output);

inline constexpr int kStepCodeExponentBias = 19;

}  // namespace codedlm::kernels
