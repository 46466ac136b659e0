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
constexpr int kWideLimitBits = 60;
constexpr int kNormalizedBits = 23;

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

template <size_t kBytes>
int64_t SumSquares(std::span<const int32_t> values) {
  int64_t sum = 0;
  size_t i = 0;
#if defined(__x86_64__)
  if constexpr (kBytes > 16) {
    Vector<long long, kBytes> sums = {};
    for (; i + kBytes / 4 <= values.size(); i += kBytes / 4) {
      const auto lanes = LoadUnaligned<Vector<int32_t, kBytes>>(&values[i]);
      sums += internal::MultiplyLanesWidening<false>(lanes, lanes) +
              internal::MultiplyLanesWidening<true>(lanes, lanes);
    }
    for (size_t lane = 0; lane < kBytes / 8; ++lane) sum += sums[lane];
  }
#endif
  for (; i < values.size(); ++i) sum += int64_t{values[i]} * values[i];
  return sum;
}

// Returns the floor of the square root of a positive `value`.
uint64_t ComputeSquareRoot(uint64_t value) {
  uint64_t root = uint64_t{1} << ((GetBitLength(value) + 1) / 2);
  for (uint64_t next = (root + value / root) / 2; next < root; next = (root + value / root) / 2) {
    root = next;
  }
  return root;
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

// As AddRescaledToWide, for a right shift from 1 to 62, after which no product needs saturation.
void AddShiftedProducts(std::span<const int32_t> values, const int16_t* multipliers,
                        int32_t mantissa, int shift, int64_t* sums) {
  constexpr int64_t kLimit = int64_t{1} << kWideLimitBits;
  uint64_t biased_bits = 0;
  for (size_t i = 0; i < values.size(); ++i) {
    const int32_t factor = multipliers[i] * mantissa;
    sums[i] += ShiftRoundingBiased<int64_t>(int64_t{values[i]} * factor, shift);
    biased_bits |= static_cast<uint64_t>(sums[i] + kLimit);
  }
  if (biased_bits < 2 * kLimit) return;
  for (size_t i = 0; i < values.size(); ++i) sums[i] = ClampMagnitude(sums[i], kLimit);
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
    const int right_shift = -(scale.exponent + kWideFractionBits);
    if (right_shift >= 1 && right_shift <= 62) {
      return AddShiftedProducts(values, multipliers.data(), scale.mantissa, right_shift,
                                sums.data());
    }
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
  return RunWithVectorWidth([=]<size_t kBytes>(VectorWidth<kBytes>) {
    const int shift = FindReducingShift(values, kNormalizedBits);
    ShiftToInt32<kBytes>(values, shift, output.data());
    const int64_t square_sum = SumSquares<kBytes>(output.first(values.size()));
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
