#include "kernels/fixed_point.h"

#include <algorithm>
#include <bit>
#include <cstdlib>
#include <utility>

#include "base/bytes.h"
#include "base/status.h"
#include "kernels/fixed_point_inline.h"
#include "kernels/instruction_set.h"

namespace codedlm::kernels {
namespace {

constexpr int kMantissaBits = 15;
constexpr int kNarrowLimitBits = 30;
constexpr int kWideLimitBits = 60;
constexpr int kNormalizedBits = 23;
constexpr int kRotationInputBits = 20;
constexpr int kMaxRotationPassCount = 10;
static_assert(kRotationInputBits + kMaxRotationPassCount <= kNarrowLimitBits);

int64_t ClampMagnitude(int64_t value, int64_t limit) {
  return std::min(std::max(value, -limit), limit);
}

// Multiplies by 2^exponent, rounds, and saturates to 2^limit_bits, without a branch per value.
// Values are at most 2^61 in magnitude.
class SaturatingShift {
 public:
  SaturatingShift(int exponent, int limit_bits)
      : right_shift_(std::clamp(-exponent, 0, 62)),
        left_shift_(std::clamp(exponent, 0, limit_bits)),
        limit_(int64_t{1} << (limit_bits - left_shift_)) {}

  int64_t ShiftValue(int64_t value) const {
    return ClampMagnitude(ShiftRounding(value, right_shift_), limit_) << left_shift_;
  }

 private:
  int right_shift_;
  int left_shift_;
  int64_t limit_;
};

// Returns the smallest right shift that leaves every magnitude below 2^bit_count before rounding.
int FindReducingShift(std::span<const int64_t> values, int bit_count) {
  uint64_t bits = 0;
  for (const int64_t value : values) bits |= static_cast<uint64_t>(std::abs(value));
  return std::max(GetBitLength(bits) - bit_count, 0);
}

// Returns ShiftRounding(value, shift), which must fit 32 bits, for a magnitude of at most 2^60. The
// bias makes the shift a logical one, because AVX2 has no other for 64 bits.
int32_t ShiftToInt32(int64_t value, int shift) {
  constexpr uint64_t kBias = uint64_t{1} << 62;
  const uint64_t biased = static_cast<uint64_t>(value) + (kBias + ((uint64_t{1} << shift) >> 1));
  return static_cast<int32_t>(static_cast<uint32_t>(biased >> shift) -
                              static_cast<uint32_t>(kBias >> shift));
}

// Returns the floor of the square root of a positive `value`.
uint64_t ComputeSquareRoot(uint64_t value) {
  uint64_t root = uint64_t{1} << ((GetBitLength(value) + 1) / 2);
  for (uint64_t next = (root + value / root) / 2; next < root; next = (root + value / root) / 2) {
    root = next;
  }
  return root;
}

// Two butterfly passes with half the loads and stores, for a size that is a multiple of 4. The last
// four parameters are the quarters of the output.
template <size_t kBytes>
void RunTwoButterflyPasses(const int32_t* __restrict input, size_t quarter_size,
                           int32_t* __restrict first, int32_t* __restrict second,
                           int32_t* __restrict third, int32_t* __restrict fourth) {
  size_t i = 0;
  // For AVX2, g++ moves values between the halves of a register in every pass, which is slow.
  if constexpr (kBytes == 32) {
    using V = Vector<int32_t, kBytes>;
    const auto load_groups = [&](size_t group) {
      return __builtin_shufflevector(LoadUnaligned<Vector<int32_t, 16>>(input + 4 * group),
                                     LoadUnaligned<Vector<int32_t, 16>>(input + 4 * (group + 4)), 0,
                                     1, 2, 3, 4, 5, 6, 7);
    };
    const auto run_pass = [](V left, V right) {
      // Only the floating-point shuffle takes two sources.
      using F = Vector<float, kBytes>;
      const auto even = std::bit_cast<V>(__builtin_shufflevector(
          std::bit_cast<F>(left), std::bit_cast<F>(right), 0, 2, 8, 10, 4, 6, 12, 14));
      const auto odd = std::bit_cast<V>(__builtin_shufflevector(
          std::bit_cast<F>(left), std::bit_cast<F>(right), 1, 3, 9, 11, 5, 7, 13, 15));
      return std::pair(even + odd, even - odd);
    };
    for (; i + 8 <= quarter_size; i += 8) {
      const auto low = run_pass(load_groups(i), load_groups(i + 1));
      const auto high = run_pass(load_groups(i + 2), load_groups(i + 3));
      const auto of_sums = run_pass(low.first, high.first);
      const auto of_differences = run_pass(low.second, high.second);
      StoreUnaligned(of_sums.first, first + i);
      StoreUnaligned(of_differences.first, second + i);
      StoreUnaligned(of_sums.second, third + i);
      StoreUnaligned(of_differences.second, fourth + i);
    }
  }
  for (; i < quarter_size; ++i) {
    const int32_t first_sum = input[4 * i] + input[4 * i + 1];
    const int32_t first_difference = input[4 * i] - input[4 * i + 1];
    const int32_t second_sum = input[4 * i + 2] + input[4 * i + 3];
    const int32_t second_difference = input[4 * i + 2] - input[4 * i + 3];
    first[i] = first_sum + second_sum;
    second[i] = first_difference + second_difference;
    third[i] = first_sum - second_sum;
    fourth[i] = first_difference - second_difference;
  }
}

// Returns the smallest number of `precision` significant bits that is at least 1 / `limit` of the
// largest magnitude (or of 1), with a mantissa in [2^14, 2^15).
Scale ChooseStep(std::span<const int32_t> values, int limit, int precision) {
  int32_t maximum = 1;
  for (const int32_t value : values) maximum = std::max(maximum, std::abs(value));
  constexpr int kGuardBits = 24;
  const uint64_t exact =
      DivideRoundingUp(static_cast<uint64_t>(maximum) << kGuardBits, static_cast<uint64_t>(limit));
  const uint64_t unit = uint64_t{1} << (GetBitLength(exact) - precision);
  return MakeScale((exact + unit - 1) & ~(unit - 1), -kGuardBits);
}

void DivideByStep(std::span<const int32_t> values, Scale step, int8_t* __restrict output) {
  const int right_shift = std::clamp(step.exponent + 7, 0, 31);
  const int left_shift = std::max(-(step.exponent + 7), 0);
  const int32_t reciprocal = (1 << 30) / step.mantissa;
  for (size_t i = 0; i < values.size(); ++i) {
    const int32_t reduced = (values[i] << left_shift) >> right_shift;
    output[i] = static_cast<int8_t>((reduced * reciprocal + (1 << 22)) >> 23);
  }
}

// As RescaleToNarrow, in 32-bit lanes. Returns false if the values are too large for that.
bool RescaleWithoutSaturation(std::span<const int32_t> values, std::span<const int16_t> multipliers,
                              Scale scale, std::span<int32_t> output) {
  const int shift = -(scale.exponent + kNarrowFractionBits);
  if (shift < 1 || shift > 62) return false;
  // The product is shifted right by 32, so the rest of `shift` comes before or after it.
  const int left_shift = std::max(32 - shift, 0);
  const int right_shift = std::max(shift - 32, 0);
  uint32_t magnitude_bits = 0;
  RunOnLanes(values.size(), [=, &magnitude_bits]<size_t kBytes>(VectorWidth<kBytes>, size_t begin,
                                                                size_t end) {
    using I = Lanes<int32_t, kBytes>;
    I bits = {};
    for (size_t i = begin; i < end; i += kBytes / 4) {
      const I value = LoadUnaligned<I>(&values[i]);
      bits |= value ^ (value >> 31);
      const I factor = LoadWidened<I>(&multipliers[i]) * scale.mantissa;
      const I product =
          MultiplyHigh32(value << left_shift, factor, int64_t{1} << (31 + right_shift));
      StoreUnaligned(product >> right_shift, &output[i]);
    }
    ForEachLane(bits, [&](int32_t lane) { magnitude_bits |= static_cast<uint32_t>(lane); });
  });
  // A product of at most 2^31 * 2^30 / 2^32 needs no saturation.
  return GetBitLength(magnitude_bits) + left_shift <= 31;
}

}  // namespace

Scale MakeScale(uint64_t value, int exponent) {
  const int shift = GetBitLength(value) - kMantissaBits;
  CODEDLM_CHECK(shift >= 0);
  return {static_cast<int32_t>(value >> shift), exponent + shift};
}

Scale MultiplyScales(Scale left, Scale right) {
  return MakeScale(static_cast<uint64_t>(left.mantissa) * static_cast<uint64_t>(right.mantissa),
                   left.exponent + right.exponent);
}

void RescaleToNarrow(std::span<const int32_t> values, std::span<const int16_t> multipliers,
                     Scale scale, std::span<int32_t> output) {
  if (RescaleWithoutSaturation(values, multipliers, scale, output)) return;
  RunVectorized([=] {
    const SaturatingShift shift(scale.exponent + kNarrowFractionBits, kNarrowLimitBits);
    for (size_t i = 0; i < values.size(); ++i) {
      const int32_t factor = multipliers[i] * scale.mantissa;
      output[i] = static_cast<int32_t>(shift.ShiftValue(int64_t{values[i]} * factor));
    }
  });
}

void AddRescaledToWide(std::span<const int32_t> values, std::span<const int16_t> multipliers,
                       Scale scale, std::span<int64_t> sums) {
  RunVectorized([=] {
    const SaturatingShift shift(scale.exponent + kWideFractionBits, kWideLimitBits);
    for (size_t i = 0; i < values.size(); ++i) {
      const int32_t factor = multipliers[i] * scale.mantissa;
      sums[i] = ClampMagnitude(sums[i] + shift.ShiftValue(int64_t{values[i]} * factor),
                               int64_t{1} << kWideLimitBits);
    }
  });
}

void RescaleToWide(std::span<const int32_t> values, Scale scale, std::span<int64_t> output) {
  RunVectorized([=] {
    const SaturatingShift shift(scale.exponent + kWideFractionBits, kWideLimitBits);
    for (size_t i = 0; i < values.size(); ++i) {
      output[i] = shift.ShiftValue(int64_t{values[i]} * scale.mantissa);
    }
  });
}

void AddBias(std::span<const int32_t> bias, std::span<int32_t> values) {
  RunVectorized([=] {
    for (size_t i = 0; i < values.size(); ++i) {
      values[i] = static_cast<int32_t>(
          ClampMagnitude(int64_t{values[i]} + bias[i], int64_t{1} << kNarrowLimitBits));
    }
  });
}

Scale NormalizeRms(std::span<const int64_t> values, uint32_t epsilon, std::span<int32_t> output) {
  return RunVectorized([=] {
    const int shift = FindReducingShift(values, kNormalizedBits);
    int64_t square_sum = 0;
    for (size_t i = 0; i < values.size(); ++i) {
      const auto reduced = ShiftToInt32(values[i], shift);
      output[i] = reduced;
      square_sum += int64_t{reduced} * reduced;
    }
    // The squares are in units of 2^(2 * shift - 64). Two shifts keep each below 64 bits.
    const uint64_t scaled_epsilon = ((uint64_t{epsilon} << 24) >> shift) >> shift;
    const uint64_t variance =
        static_cast<uint64_t>(square_sum) / values.size() + scaled_epsilon + 1;
    return MakeScale((uint64_t{1} << 60) / ComputeSquareRoot(variance), -60);
  });
}

void MultiplyElements(std::span<const int32_t> values, std::span<const int16_t> multipliers,
                      std::span<int64_t> output) {
  RunOnLanes(values.size(), [=]<size_t kBytes>(VectorWidth<kBytes>, size_t begin, size_t end) {
    using I = Lanes<int32_t, kBytes>;
    for (size_t i = begin; i < end; i += kBytes / 4) {
      StoreWideProducts(LoadUnaligned<I>(&values[i]), LoadWidened<I>(&multipliers[i]), &output[i]);
    }
  });
}

void ApplyGatedUnit(std::span<const int32_t> gate, std::span<const int32_t> up,
                    std::span<int64_t> output) {
  RunOnLanes(gate.size(), [=]<size_t kBytes>(VectorWidth<kBytes>, size_t begin, size_t end) {
    using I = Lanes<int32_t, kBytes>;
    using U = Lanes<uint32_t, kBytes>;
    for (size_t i = begin; i < end; i += kBytes / 4) {
      const I value = LoadUnaligned<I>(&gate[i]);
      const U power = ComputeExp2(SelectMinimum(std::bit_cast<U>(ComputeMagnitude(value)),
                                                U{} + kExp2Cutoff)) >>
                      15;
      // The limit changes `tail` only for a gate of -1 to 1, whose activation does not depend on
      // it.
      const U factor = SelectMinimum(power + power, U{} + 65535);
      // A quintic for power / (1 + power), in units of 2^-16.
      U tail = 28744 - MultiplyHigh16(factor, U{} + 7332);
      tail = 51844 - MultiplyHigh16(factor, tail);
      tail = 63045 - MultiplyHigh16(factor, tail);
      tail = 65381 - MultiplyHigh16(factor, tail);
      tail = MultiplyHigh16(factor, tail);
      // The sigmoid is `tail` for a negative gate, and otherwise 65536 - tail. With the gate's
      // negative magnitude in two halves, its product with `tail` stays in 32 bits.
      const I negative = -ComputeMagnitude(value);
      const I product = (negative >> 16) * std::bit_cast<I>(tail) +
                        std::bit_cast<I>(MultiplyHigh16(std::bit_cast<U>(negative) & 0xffff, tail));
      StoreWideProducts(SelectMaximum(value, I{}) + product, LoadUnaligned<I>(&up[i]), &output[i]);
    }
  });
}

void ComputeRopeFactors(std::span<const uint64_t> frequencies, uint32_t position,
                        std::span<int32_t> factors) {
  for (size_t i = 0; i < frequencies.size(); ++i) {
    const auto phase = static_cast<uint32_t>((frequencies[i] * position) >> 32);
    factors[i] = ComputeSine(phase + kQuarterTurn, kNarrowFractionBits);
    factors[frequencies.size() + i] = ComputeSine(phase, kNarrowFractionBits);
  }
}

void ApplyRope(std::span<const int32_t> head, std::span<const int32_t> factors,
               std::span<int64_t> output) {
  RunVectorized([=] {
    const size_t half = head.size() / 2;
    for (size_t i = 0; i < half; ++i) {
      const int64_t cosine = factors[i];
      const int64_t sine = factors[half + i];
      output[i] = head[i] * cosine - head[half + i] * sine;
      output[half + i] = head[i] * sine + head[half + i] * cosine;
    }
  });
}

int GetRotationPassCount(size_t size) {
  return std::min(GetBitLength(size) - 1, kMaxRotationPassCount);
}

int RotateVector(std::span<const int64_t> values, std::span<int32_t> rotated,
                 std::span<int32_t> scratch) {
  return RunWithVectorWidth([=]<size_t kBytes>(VectorWidth<kBytes>) {
    const int shift = FindReducingShift(values, kRotationInputBits);
    const int pass_count = GetRotationPassCount(values.size());
    const size_t half = values.size() / 2;
    int32_t* source = rotated.data();
    int32_t* destination = scratch.data();
    const int pair_count = values.size() % 4 == 0 ? pass_count / 2 : 0;
    if ((pass_count - pair_count) % 2 != 0) std::swap(source, destination);
    for (size_t i = 0; i < values.size(); ++i) {
      source[i] = ShiftToInt32(values[i], shift);
    }
    for (int pair = 0; pair < pair_count; ++pair) {
      const size_t quarter = half / 2;
      RunTwoButterflyPasses<kBytes>(source, quarter, destination, destination + quarter,
                                    destination + half, destination + half + quarter);
      std::swap(source, destination);
    }
    for (int pass = 2 * pair_count; pass < pass_count; ++pass) {
      RunButterflyPass(source, half, destination, destination + half);
      std::swap(source, destination);
    }
    return shift;
  });
}

Scale QuantizeActivations(std::span<const int32_t> values, int limit, std::span<int8_t> output) {
  return RunVectorized([=] {
    const Scale step = ChooseStep(values, limit, kMantissaBits);
    DivideByStep(values, step, output.data());
    return step;
  });
}

Scale ChooseActivationStep(std::span<const int32_t> values, int limit) {
  return RunVectorized([=] { return ChooseStep(values, limit, kMantissaBits); });
}

void DivideActivations(std::span<const int32_t> values, Scale step, std::span<int8_t> output) {
  RunVectorized([=] { DivideByStep(values, step, output.data()); });
}

uint8_t QuantizeHead(std::span<const int32_t> values, int exponent, std::span<int8_t> output) {
  return RunVectorized([=] {
    constexpr int kPrecision = 4;
    constexpr int kUnusedBits = kMantissaBits - kPrecision;
    Scale step = ChooseStep(values, INT8_MAX, kPrecision);
    int code_exponent = step.exponent + kUnusedBits + exponent + kStepCodeExponentBias;
    if (code_exponent < 0) {
      step = {1 << (kMantissaBits - 1), step.exponent - code_exponent};
      code_exponent = 0;
    }
    CODEDLM_CHECK(code_exponent < 32);
    DivideByStep(values, step, output.data());
    return static_cast<uint8_t>(8 * code_exponent + (step.mantissa >> kUnusedBits) - 8);
  });
}

}  // namespace codedlm::kernels
