#pragma once

// What the kernels for AArch64 share. Internal to this module.

#if defined(__aarch64__)

#include <arm_neon.h>

#include <cstddef>

// The dot product of ARMv8.2, which the baseline lacks.
#define CODEDLM_TARGET_DOT_PRODUCT gnu::target("arch=armv8.2-a+dotprod")

namespace codedlm::kernels::internal {

template <typename Function>
[[CODEDLM_TARGET_DOT_PRODUCT, gnu::flatten]] auto RunWithDotProduct(Function function) {
  return function();
}

// Adds, to each 32-bit lane of `sums`, the product of that lane's 4 `bytes` with the 4 bytes of
// lane kLane of `operands`. With the intrinsics, g++ 12 copies the sums between registers.
template <bool kIsSigned, int kLane>
[[CODEDLM_TARGET_DOT_PRODUCT]] void AddLaneDotProducts(auto bytes, auto operands, auto& sums) {
  if constexpr (kIsSigned) {
    asm("sdot %0.4s, %1.16b, %2.4b[%3]" : "+w"(sums) : "w"(bytes), "w"(operands), "i"(kLane));
  } else {
    asm("udot %0.4s, %1.16b, %2.4b[%3]" : "+w"(sums) : "w"(bytes), "w"(operands), "i"(kLane));
  }
}

// Returns a word of a 5-bit block with its bias, from load_line(line). SRI joins the fields of
// kFiveBitFields in the high bits of a byte, without masks.
uint8x16_t ExtractFiveBitWord(const auto& load_line, size_t word) {
  if (word == 7) {
    const uint8x16_t high_bits =
        vsriq_n_u8(vshlq_n_u8(load_line(3), 2), vshlq_n_u8(load_line(1), 2), 1);
    return vshrq_n_u8(vsriq_n_u8(high_bits, load_line(4), 2), 3);
  }
  if (word % 3 == 2) {
    return vshrq_n_u8(vsriq_n_u8(load_line(word / 3 * 2 + 1), load_line(word / 3 * 2), 2), 3);
  }
  return vandq_u8(load_line(word - word / 3), vdupq_n_u8(0x1f));
}

}  // namespace codedlm::kernels::internal

#endif
