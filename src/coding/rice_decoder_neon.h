#pragma once

#if defined(__aarch64__)

#include <arm_neon.h>

#include <array>
#include <cstddef>
#include <cstdint>

// rice_decoder_avx2.h for NEON. The compiler's own loops widen with shifts, which only one of a
// Cortex-A76's two vector pipelines runs; these interleave bytes instead.

namespace codedlm::coding::vector_join {

inline constexpr size_t kVectorBytes = 16;
inline constexpr size_t kByteStep = 16;
inline constexpr size_t kWordStep = 16;
inline constexpr size_t kByteReadSlack = 16;
inline constexpr size_t kWordReadSlack = 16;

// Reads the parts of a value above its byte planes, for 16 values at a time.
class TopByteReader {
 public:
  TopByteReader(const uint8_t* remainders, uint32_t bit_count, const uint8_t* positions)
      : remainders_(remainders),
        remainder_step_(size_t{2} * bit_count),
        positions_(positions),
        factors_(vdupq_n_u8(1 << bit_count)),
        high_shifts_(vdupq_n_s8(static_cast<int8_t>(bit_count - 8))) {
    const uint8x16_t offsets = uint8x16_t{0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15} *
                               static_cast<uint8_t>(bit_count);
    indexes_ = offsets >> 3;
    shifts_ = -vreinterpretq_s8_u8(offsets & 7);
  }

  // Returns the low bytes, then the high bytes.
  std::array<uint8x16_t, 2> ReadBytes() {
    const uint8x16_t bytes = vld1q_u8(remainders_);
    const uint8x16_t remainders = vshlq_u8(vqtbl1q_u8(bytes, indexes_), shifts_) |
                                  vshlq_u8(vqtbl1q_u8(bytes, indexes_ + 1), shifts_ + 8);
    const uint8x16_t quotients = vld1q_u8(positions_ + 1) + ~vld1q_u8(positions_);
    quotient_bits_ |= quotients;
    remainders_ += remainder_step_;
    positions_ += kVectorBytes;
    return {vmlaq_u8(remainders & (factors_ - 1), quotients, factors_),
            vshlq_u8(quotients, high_shifts_)};
  }

  // Returns a byte with the bit width of the largest quotient.
  uint8_t GetQuotientBits() const { return vmaxvq_u8(quotient_bits_); }

 private:
  const uint8_t* remainders_;
  size_t remainder_step_;
  const uint8_t* positions_;
  uint8x16_t factors_;
  int8x16_t high_shifts_;
  uint8x16_t indexes_;
  int8x16_t shifts_;
  uint8x16_t quotient_bits_ = {};
};

inline uint8_t JoinBytes(const uint8_t* remainders, uint32_t shift, const uint8_t* positions,
                         size_t count, int8_t* values) {
  TopByteReader reader(remainders, shift, positions);
  for (size_t i = 0; i < count; i += kByteStep) {
    const uint8x16_t folded = reader.ReadBytes()[0];
    vst1q_s8(values + i, vreinterpretq_s8_u8(folded >> 1 ^ vtstq_u8(folded, vdupq_n_u8(1))));
  }
  return reader.GetQuotientBits();
}

template <size_t kPlaneCount>
uint8_t JoinWords(const uint8_t* planes, uint32_t bit_count, const uint8_t* positions, size_t count,
                  int32_t* values) {
  TopByteReader reader(planes + kPlaneCount * count, bit_count, positions);
  for (size_t i = 0; i < count; i += kWordStep) {
    std::array<uint8x16_t, sizeof(int32_t) + 1> bytes = {};
    for (size_t plane = 0; plane < kPlaneCount; ++plane) {
      bytes[plane] = vld1q_u8(planes + plane * count + i);
    }
    const auto [low, high] = reader.ReadBytes();
    bytes[kPlaneCount] = low;
    bytes[kPlaneCount + 1] = high;
    const uint8x16x2_t low_halves = vzipq_u8(bytes[0], bytes[1]);
    const uint8x16x2_t high_halves = vzipq_u8(bytes[2], bytes[3]);
    for (size_t half = 0; half < 2; ++half) {
      const uint16x8x2_t words = vzipq_u16(vreinterpretq_u16_u8(low_halves.val[half]),
                                           vreinterpretq_u16_u8(high_halves.val[half]));
      for (size_t quarter = 0; quarter < 2; ++quarter) {
        const uint32x4_t folded = vreinterpretq_u32_u16(words.val[quarter]);
        vst1q_s32(values + i + 8 * half + 4 * quarter,
                  vreinterpretq_s32_u32(folded >> 1 ^ vtstq_u32(folded, vdupq_n_u32(1))));
      }
    }
  }
  return reader.GetQuotientBits();
}

}  // namespace codedlm::coding::vector_join

#endif
