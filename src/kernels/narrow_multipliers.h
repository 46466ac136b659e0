#pragma once

#include <bit>
#include <cstddef>
#include <cstdint>

#include "kernels/instruction_set.h"
#include "kernels/neon.h"
#include "kernels/panel_layout.h"
#include "kernels/short_lanes.h"
#include "kernels/simd.h"

// The part of narrow_products.cc that depends on the instruction set. Internal to this module.
//
// AddProducts adds, to each 32-bit lane of two sums, the products of the lane's 16 digits with 16
// operands. Digits are below 32. Operands are signed for keys, and unsigned for values, whose
// digits are below 16, so any 8 products fit a signed 16-bit lane.

namespace codedlm::kernels::internal {

inline constexpr size_t kGroupWords = 4;
inline constexpr size_t kGroupColumns = kGroupWords * kWordSize;

// [word of columns][vector of rows]
template <typename Multiplier>
using DigitGroup = typename Multiplier::Register[kGroupWords][2];

template <size_t kBytes>
struct MultiplierBase {
  using Register = Vector<long long, kBytes>;
  static constexpr size_t kMaxQueryCount = 5;

  static void RunFunction(const auto& function) { RunFlattened(function); }

  // Returns (byte >> shift) & mask for each byte. `mask` has no bit that the shift clears.
  static Register ExtractBits(Register bytes, int shift, uint8_t mask) {
#if defined(__x86_64__)
    using Bytes = Vector<uint8_t, kBytes>;
    using Shifted = Vector<uint16_t, kBytes>;  // x86-64 has no shift of bytes.
    return std::bit_cast<Register>(std::bit_cast<Bytes>(std::bit_cast<Shifted>(bytes) >> shift) &
                                   mask);
#else
    const uint8x16_t shifted = std::bit_cast<uint8x16_t>(bytes) >> shift;
    return std::bit_cast<Register>(mask == UINT8_MAX >> shift ? shifted : shifted & mask);
#endif
  }

  static Register ExtractKeyWord(const Register* lines, size_t word) {
#if defined(__x86_64__)
    Register digits = {};
    CODEDLM_UNROLL for (const BitField& field : kFiveBitFields) {
      if (field.word == word) digits |= ExtractBits(lines[field.line], field.shift, field.mask);
    }
    return digits;
#else
    return std::bit_cast<Register>(ExtractFiveBitWord(
        [lines](size_t line) { return std::bit_cast<uint8x16_t>(lines[line]); }, word));
#endif
  }

  static void LoadAndCheck(const int8_t* address, const int8_t* weights, Register& stored,
                           Register& checksum) {
    stored = LoadUnaligned<Register>(address);
    checksum = std::bit_cast<Register>(kernels::AddPairProducts(
        std::bit_cast<Shorts<kBytes>>(stored), LoadUnaligned<Shorts<kBytes>>(weights),
        std::bit_cast<Ints<kBytes>>(checksum)));
  }

 private:
  [[gnu::flatten, gnu::noinline]] static void RunFlattened(const auto& function) { function(); }
};

struct PortableMultiplier : MultiplierBase<16> {
  template <bool kIsKey>
  static void AddProducts(const DigitGroup<MultiplierBase>& digits, const int8_t* operands,
                          Register& first, Register& second) {
    using Operand = std::conditional_t<kIsKey, int8_t, uint8_t>;
    Shorts<16> products[2] = {};
    for (size_t word = 0; word < kGroupWords; ++word) {
      const auto* bytes = reinterpret_cast<const Operand*>(operands) + word * kWordSize;
      const Shorts<16> even = {bytes[0], bytes[2], bytes[0], bytes[2],
                               bytes[0], bytes[2], bytes[0], bytes[2]};
      const Shorts<16> odd = {bytes[1], bytes[3], bytes[1], bytes[3],
                              bytes[1], bytes[3], bytes[1], bytes[3]};
      for (size_t half = 0; half < 2; ++half) {
        const auto pairs = std::bit_cast<Shorts<16>>(digits[word][half]);
        products[half] += (pairs & 0xff) * even + (pairs >> 8) * odd;
      }
    }
    first = AddAdjacentLanes(products[0], first);
    second = AddAdjacentLanes(products[1], second);
  }

 private:
  static Register AddAdjacentLanes(Shorts<16> products, Register sums) {
    const auto pairs = std::bit_cast<Ints<16>>(products);
    return std::bit_cast<Register>(std::bit_cast<Ints<16>>(sums) + (pairs << 16 >> 16) +
                                   (pairs >> 16));
  }
};

#if defined(__x86_64__)

// Vectors are passed by reference, because a caller that is not inlined has another instruction set
// and would pass values in other registers.
struct Avx2Multiplier : MultiplierBase<32> {
  static constexpr size_t kMaxQueryCount = 10;

  static void RunFunction(const auto& function) { RunWithAvx2(function); }

  template <bool kIsKey>
  [[CODEDLM_TARGET_AVX2]] static void AddProducts(const DigitGroup<MultiplierBase>& digits,
                                                  const int8_t* operands, Register& first,
                                                  Register& second) {
    Register products[2] = {};
    CODEDLM_UNROLL for (size_t word = 0; word < kGroupWords; ++word) {
      const Register operand = _mm256_set1_epi32(LoadUnaligned<int32_t>(operands + 4 * word));
      CODEDLM_UNROLL for (size_t half = 0; half < 2; ++half) {
        const Register pairs = kIsKey ? _mm256_maddubs_epi16(digits[word][half], operand)
                                      : _mm256_maddubs_epi16(operand, digits[word][half]);
        Register sum = word == 0 ? pairs : _mm256_add_epi16(products[half], pairs);
        asm volatile("" : "+x"(sum));  // Stops g++ from reordering, which spills the products.
        products[half] = sum;
      }
    }
    first = _mm256_add_epi32(first, _mm256_madd_epi16(products[0], _mm256_set1_epi16(1)));
    second = _mm256_add_epi32(second, _mm256_madd_epi16(products[1], _mm256_set1_epi16(1)));
  }
};

struct Avx512Multiplier : MultiplierBase<64> {
  static constexpr size_t kMaxQueryCount = 10;

  static void RunFunction(const auto& function) { RunWithAvx512(function); }

  template <bool kIsKey>
  [[CODEDLM_TARGET_AVX512]] static void AddProducts(const DigitGroup<MultiplierBase>& digits,
                                                    const int8_t* operands, Register& first,
                                                    Register& second) {
    CODEDLM_UNROLL for (size_t word = 0; word < kGroupWords; ++word) {
      const Register operand = _mm512_set1_epi32(LoadUnaligned<int32_t>(operands + 4 * word));
      CODEDLM_UNROLL for (size_t half = 0; half < 2; ++half) {
        // With the intrinsic, g++ 12 copies and spills the sums.
        asm("vpdpbusd %2, %1, %0"
            : "+v"(half == 0 ? first : second)
            : "v"(kIsKey ? digits[word][half] : operand),
              "v"(kIsKey ? operand : digits[word][half]));
      }
    }
  }
};

#else

// ARMv8.0 (Cortex-A72).
struct NeonMultiplier : MultiplierBase<16> {
  template <bool kIsKey>
  static void AddProducts(const DigitGroup<MultiplierBase>& digits, const int8_t* operands,
                          Register& first, Register& second) {
    int16x8_t products[2][2] = {};
    CODEDLM_UNROLL for (size_t word = 0; word < kGroupWords; ++word) {
      const auto operand = BroadcastLane<Ints<16>>(LoadUnaligned<int32_t>(operands + 4 * word));
      CODEDLM_UNROLL for (size_t half = 0; half < 2; ++half) {
        AddByteProducts<kIsKey>(std::bit_cast<int8x16_t>(digits[word][half]),
                                std::bit_cast<int8x16_t>(operand), products[half]);
      }
    }
    first = AddRowProducts(products[0], first);
    second = AddRowProducts(products[1], second);
  }

 private:
  template <bool kIsSigned>
  static void AddByteProducts(int8x16_t left, int8x16_t right, int16x8_t (&sums)[2]) {
    if (kIsSigned) {
      sums[0] = vmlal_s8(sums[0], vget_low_s8(left), vget_low_s8(right));
      sums[1] = vmlal_high_s8(sums[1], left, right);
      return;
    }
    const uint8x16_t bytes = vreinterpretq_u8_s8(left);
    const uint8x16_t operands = vreinterpretq_u8_s8(right);
    sums[0] = vreinterpretq_s16_u16(
        vmlal_u8(vreinterpretq_u16_s16(sums[0]), vget_low_u8(bytes), vget_low_u8(operands)));
    sums[1] = vreinterpretq_s16_u16(vmlal_high_u8(vreinterpretq_u16_s16(sums[1]), bytes, operands));
  }

  static Register AddRowProducts(const int16x8_t (&products)[2], Register sums) {
    return std::bit_cast<Register>(
        vpadalq_s16(std::bit_cast<int32x4_t>(sums), vpaddq_s16(products[0], products[1])));
  }
};

// ARMv8.2 (Cortex-A76).
struct NeonDotProductMultiplier : MultiplierBase<16> {
  static void RunFunction(const auto& function) { RunWithDotProduct(function); }

  template <bool kIsKey>
  static void AddProducts(const DigitGroup<MultiplierBase>& digits, const int8_t* operands,
                          Register& first, Register& second) {
    const auto words = LoadUnaligned<Register>(operands);
    [&]<int... kWord>(std::integer_sequence<int, kWord...>) {
      ((AddLaneDotProducts<kIsKey, kWord>(digits[kWord][0], words, first),
        AddLaneDotProducts<kIsKey, kWord>(digits[kWord][1], words, second)),
       ...);
    }
    (std::make_integer_sequence<int, kGroupWords>());
  }
};

#endif

// Calls visit(multiplier) for the instruction set in use. AVX-512 needs `has_panel_pairs`.
void VisitNarrowMultiplier([[maybe_unused]] bool has_panel_pairs, const auto& visit) {
  const InstructionSet instruction_set = GetInstructionSet();
#if defined(__x86_64__)
  if (instruction_set == InstructionSet::kAvx512Vnni && has_panel_pairs) {
    return visit(Avx512Multiplier());
  }
  if (instruction_set != InstructionSet::kScalar) return visit(Avx2Multiplier());
#else
  if (instruction_set == InstructionSet::kNeonDotProduct) return visit(NeonDotProductMultiplier());
  if (instruction_set == InstructionSet::kNeon) return visit(NeonMultiplier());
#endif
  visit(PortableMultiplier());
}

}  // namespace codedlm::kernels::internal
