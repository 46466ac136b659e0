#include <array>
#include <bit>

#include "kernels/fixed_point.h"
#include "kernels/fixed_point_inline.h"
#include "kernels/instruction_set.h"
#include "kernels/panel_layout.h"
#include "kernels/short_lanes.h"

namespace codedlm::kernels {
namespace {

// A quintic for power / (1 + power), in units of 2^-16.
constexpr std::array<uint16_t, 5> kTailCoefficients = {7332, 28744, 51844, 63045, 65381};

// 0.044715 / (2 sqrt(2 / pi) log2(e))^2, in units of 2^-24.
constexpr uint64_t kGeluCubicCoefficient = 141542;

// `argument` is the magnitude of the sigmoid's argument, which has the sign of `gate`.
int64_t ComputeGatedValue(int32_t gate, uint32_t argument, int32_t up) {
  const uint32_t power = ComputeExp2(std::min<uint32_t>(argument, kExp2Cutoff)) >> 15;
  // The limit changes `tail` only for a gate of -1 to 1, whose activation does not depend on it.
  const uint32_t factor = std::min(2 * power, 65535U);
  uint32_t tail = 0;
  for (const uint16_t coefficient : kTailCoefficients) {
    tail = MultiplyHigh16(factor, coefficient - tail);
  }
  // The sigmoid is `tail` for a negative gate, and otherwise 65536 - tail.
  return (std::max(gate, 0) + (int64_t{-std::abs(gate)} * tail >> 16)) * up;
}

int64_t ComputeGatedValue(int32_t gate, int32_t up) {
  return ComputeGatedValue(gate, static_cast<uint32_t>(std::abs(gate)), up);
}

// ComputeGatedValue with the polynomials in 16-bit lanes. Each 32-bit lane holds those of two
// values.
template <size_t kBytes>
struct GatedUnitKernel {
  using Halves = Vector<uint16_t, kBytes>;
  using Words = Vector<uint32_t, kBytes>;
  static constexpr size_t kLaneCount = kBytes / sizeof(int32_t);
  // The polynomials are long chains, so this many are interleaved.
  static constexpr size_t kChainCount = 4;
  static constexpr size_t kValueCount = 2 * kChainCount * kLaneCount;
  using Chains = std::array<Halves, kChainCount>;

  template <size_t kHalf>
  static Halves JoinHalves(Words first, Words second) {
#if defined(__x86_64__)
    const Words low = kHalf == 0 ? first : first >> 16;
    const Words high = kHalf == 0 ? second << 16 : second;
    return SelectLanes<[](size_t i) { return i + i % 2 * 2 * kLaneCount; }>(
        std::bit_cast<Halves>(low), std::bit_cast<Halves>(high));
#else
    return SelectLanes<[](size_t i) { return i / 2 * 2 + kHalf + i % 2 * 2 * kLaneCount; }>(
        std::bit_cast<Halves>(first), std::bit_cast<Halves>(second));
#endif
  }

  // Returns x * (c[n] - x * (c[n - 1] - ... x * c[0])), with each product shifted right by 16.
  template <size_t kCount>
  static Chains EvaluatePolynomial(const Chains& x, const std::array<uint16_t, kCount>& c) {
    Chains values = {};
    CODEDLM_UNROLL for (const uint16_t coefficient : c) {
      CODEDLM_UNROLL for (size_t i = 0; i < kChainCount; ++i) {
        values[i] = MultiplyHigh16(x[i], coefficient - values[i]);
      }
    }
    return values;
  }

  // Returns max(gate, 0) + (-|gate| * tail >> 16).
  static Ints<kBytes> ComputeActivations(Ints<kBytes> gate, Words tail) {
    const Ints<kBytes> negative = -ComputeMagnitude(gate);
#if defined(__x86_64__)
    // With `negative` in two halves, the product stays in 32 bits.
    const auto product = (negative >> 16) * std::bit_cast<Ints<kBytes>>(tail) +
                         MultiplyHigh16(negative, std::bit_cast<Ints<kBytes>>(tail));
#else
    const auto product = vqdmulhq_s32(negative, std::bit_cast<Ints<kBytes>>(tail << 15));
#endif
    return SelectMaximum(gate, Ints<kBytes>{}) + product;
  }

  static void Run(const int32_t* gate, const int32_t* up, int64_t* output) {
    const auto load_magnitudes = [gate](size_t vector) {
      // From this magnitude on, the power is 0.
      constexpr int32_t kCutoff = 15 << 16 | 2;
      const auto values = LoadUnaligned<Ints<kBytes>>(gate + vector * kLaneCount);
      return std::bit_cast<Words>(
          SelectMinimum(ComputeMagnitude(values), Ints<kBytes>{} + kCutoff));
    };
    Chains fractions;
    Chains exponents;
    CODEDLM_UNROLL for (size_t i = 0; i < kChainCount; ++i) {
      fractions[i] = JoinHalves<0>(load_magnitudes(2 * i), load_magnitudes(2 * i + 1)) & 0xfffe;
      exponents[i] = JoinHalves<1>(load_magnitudes(2 * i), load_magnitudes(2 * i + 1));
    }
    Chains factors = EvaluatePolynomial(fractions, kExp2Coefficients);
    CODEDLM_UNROLL for (size_t i = 0; i < kChainCount; ++i) {
      // The mantissa is 65536 less the polynomial. If that is 0, this takes 65535 and adds 1 later.
      const auto correction = std::bit_cast<Halves>(factors[i] == 0);
      const auto power = std::bit_cast<Halves>(ShiftRightByLanes(
                             std::bit_cast<Shorts<kBytes>>((correction - factors[i]) >> 1),
                             std::bit_cast<Shorts<kBytes>>(exponents[i]))) -
                         correction;
      factors[i] = power + SelectMinimum(power, Halves{} + INT16_MAX);
    }
    const Chains tails = EvaluatePolynomial(factors, kTailCoefficients);
    CODEDLM_UNROLL for (size_t vector = 0; vector < 2 * kChainCount; ++vector) {
      const size_t offset = vector * kLaneCount;
      const auto pairs = std::bit_cast<Words>(tails[vector / 2]);
      const auto activations = ComputeActivations(LoadUnaligned<Ints<kBytes>>(gate + offset),
                                                  vector % 2 == 0 ? pairs & 0xffff : pairs >> 16);
      StoreWideProducts(activations, LoadUnaligned<Ints<kBytes>>(up + offset), output + offset);
    }
  }
};

#if defined(__x86_64__)
constexpr size_t kMinVectorBytes = 32;
#else
constexpr size_t kMinVectorBytes = 16;
#endif

}  // namespace

void ApplyGatedUnit(std::span<const int32_t> gate, std::span<const int32_t> up,
                    std::span<int64_t> output) {
  RunWithVectorWidth([=]<size_t kBytes>(VectorWidth<kBytes>) {
    size_t i = 0;
    if constexpr (kBytes >= kMinVectorBytes) {
      using Kernel = GatedUnitKernel<kBytes>;
      for (; i + Kernel::kValueCount <= gate.size(); i += Kernel::kValueCount) {
        Kernel::Run(&gate[i], &up[i], &output[i]);
      }
    }
    for (; i < gate.size(); ++i) output[i] = ComputeGatedValue(gate[i], up[i]);
  });
}

void ApplyGeluGatedUnit(std::span<const int32_t> gate, std::span<const int32_t> up,
                        std::span<int64_t> output) {
  RunVectorized([=] {
    for (size_t i = 0; i < gate.size(); ++i) {
      const uint32_t magnitude = std::min<uint32_t>(std::abs(gate[i]), 16 << kNarrowFractionBits);
      const auto square = static_cast<uint32_t>(uint64_t{magnitude} * magnitude >> 16);
      const auto cube = static_cast<uint32_t>(uint64_t{square} * magnitude >> 16);
      const auto cubic_term = static_cast<uint32_t>(cube * kGeluCubicCoefficient >> 24);
      output[i] = ComputeGatedValue(gate[i], magnitude + cubic_term, up[i]);
    }
  });
}

}  // namespace codedlm::kernels
