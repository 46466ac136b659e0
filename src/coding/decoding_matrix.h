#pragma once

#include <cstdint>
#include <vector>

#include "coding/code.h"

namespace codedlm::coding {

// No basis of any code has a larger shift, so 64-bit lanes always hold an int32 result.
// CodeTest.DISABLED_EveryCodeIsDecodable checks all 8.6 billion bases.
inline constexpr uint32_t kMaxDecodingShift = 32;

// Recovers the segments that a *basis* of k roles lacks in plain form, with wrapping arithmetic.
//
// The inverse of the basis's generator rows has denominators of the form 2^s * odd. Odd numbers are
// invertible modulo any power of two, so 2^s times the inverse is an integer matrix modulo 2^64.
// Applying it in B-bit lanes and shifting right by s gives each value modulo 2^(B - s).
struct DecodingMatrix {
  uint32_t shift = 0;  // s
  // [missing segment][basis role], both in ascending order.
  std::vector<uint64_t> coefficients;
};

// `basis` has exactly k roles.
DecodingMatrix ComputeDecodingMatrix(const Code& code, RoleMask basis);

}  // namespace codedlm::coding
