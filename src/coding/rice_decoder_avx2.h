#pragma once

#if defined(__x86_64__)

#include <immintrin.h>

#include <array>
#include <cstddef>
#include <cstdint>

#include "coding/rice_group.h"
#include "coding/simd.h"

// The Rice decoder's last step for AVX2, with fewer instructions than the compiler's own loops.
// JoinBytes and JoinWords join the parts of a group (rice_group.h) into values, and return the OR
// of the quotients. Entry i + 1 of `positions` is the end of quotient i, modulo 256.

namespace codedlm::coding::vector_join {

inline constexpr size_t kVectorBytes = 32;

// For each width of a remainder: which bytes, and which shifts, align 8 remainders.
struct RemainderLayout {
  // A remainder is moved to the top of a 16-bit lane. The second array is for the next 8.
  std::array<std::array<uint16_t, 8>, 2> short_indexes;
  std::array<uint16_t, 8> short_factors;
  // A remainder is moved to the bottom of a 32-bit lane.
  std::array<uint32_t, 8> word_indexes;
  std::array<uint32_t, 8> word_shifts;
};

inline constexpr std::array<RemainderLayout, 8> kRemainderLayouts = [] {
  std::array<RemainderLayout, 8> layouts{};
  for (uint32_t bit_count = 1; bit_count < layouts.size(); ++bit_count) {
    RemainderLayout& layout = layouts[bit_count];
    for (uint32_t i = 0; i < 8; ++i) {
      const uint32_t offset = i * bit_count;
      layout.word_indexes[i] = 0x0100 + 0x0101 * (offset / 8);
      layout.word_shifts[i] = offset % 8;
      layout.short_indexes[0][i] = static_cast<uint16_t>(layout.word_indexes[i]);
      layout.short_indexes[1][i] =
          static_cast<uint16_t>(layout.word_indexes[i] + 0x0101 * bit_count);
      layout.short_factors[i] = static_cast<uint16_t>(1 << (16 - bit_count - offset % 8));
    }
  }
  return layouts;
}();

[[CODEDLM_TARGET_AVX2]] inline __m256i LoadVector(const void* source) {
  return _mm256_loadu_si256(static_cast<const __m256i_u*>(source));
}

[[CODEDLM_TARGET_AVX2]] inline __m256i LoadIntoBothHalves(const void* source) {
  return _mm256_broadcastsi128_si256(_mm_loadu_si128(static_cast<const __m128i_u*>(source)));
}

[[CODEDLM_TARGET_AVX2]] inline __m256i LoadQuotients(const uint8_t* positions) {
  return _mm256_add_epi8(LoadVector(positions + 1), ~LoadVector(positions));
}

[[CODEDLM_TARGET_AVX2]] inline uint8_t JoinByteBits(__m256i bits) {
  const __m128i halves = _mm256_castsi256_si128(bits) | _mm256_extracti128_si256(bits, 1);
  auto word = static_cast<uint64_t>(halves[0] | halves[1]);
  for (int shift = 32; shift >= 8; shift /= 2) word |= word >> shift;
  return static_cast<uint8_t>(word);
}

inline constexpr size_t kByteStep = 32;
inline constexpr size_t kByteReadSlack = 16;  // Bytes that it may read after the remainders.

// `shift` is below 8, and `count` a multiple of kByteStep. If a value exceeds 8 bits, its neighbor
// is wrong too.
[[CODEDLM_TARGET_AVX2]] inline uint8_t JoinBytes(const uint8_t* remainders, uint32_t shift,
                                                 const uint8_t* positions, size_t count,
                                                 int8_t* values) {
  const RemainderLayout& layout = kRemainderLayouts[shift];
  const __m256i first_indexes = LoadIntoBothHalves(&layout.short_indexes[0]);
  const __m256i second_indexes = LoadIntoBothHalves(&layout.short_indexes[1]);
  const __m256i factors = LoadIntoBothHalves(&layout.short_factors);
  const __m256i scale = _mm256_set1_epi16(static_cast<int16_t>(1 << shift));
  const __m128i remainder_shift = _mm_cvtsi32_si128(static_cast<int>(16 - shift));
  const __m256i ones = _mm256_set1_epi8(1);
  __m256i quotient_bits = {};
  for (size_t i = 0; i < count; i += kByteStep, remainders += size_t{4} * shift) {
    const __m256i bytes =
        _mm256_loadu2_m128i(reinterpret_cast<const __m128i_u*>(remainders + size_t{2} * shift),
                            reinterpret_cast<const __m128i_u*>(remainders));
    const __m256i first = _mm256_mullo_epi16(_mm256_shuffle_epi8(bytes, first_indexes), factors);
    const __m256i second = _mm256_mullo_epi16(_mm256_shuffle_epi8(bytes, second_indexes), factors);
    const __m256i quotients = LoadQuotients(positions + i);
    quotient_bits |= quotients;
    const __m256i folded = _mm256_mullo_epi16(quotients, scale) |
                           _mm256_packus_epi16(_mm256_srl_epi16(first, remainder_shift),
                                               _mm256_srl_epi16(second, remainder_shift));
    // The average with 0 is the magnitude, and an odd value is negative.
    const __m256i signs = _mm256_slli_epi16(folded, 7) | ones;
    _mm256_storeu_si256(reinterpret_cast<__m256i_u*>(values + i),
                        _mm256_sign_epi8(_mm256_avg_epu8(folded, __m256i{}), signs));
  }
  return JoinByteBits(quotient_bits);
}

inline constexpr size_t kWordStep = 8;
inline constexpr size_t kWordReadSlack = 8;

// `count` is a multiple of kWordStep. It reads up to 32 more `positions`.
template <size_t kPlaneCount>
[[CODEDLM_TARGET_AVX2]] uint8_t JoinWords(const uint8_t* planes, uint32_t bit_count,
                                          const uint8_t* positions, size_t count, int32_t* values) {
  alignas(64) uint8_t quotients[kRiceGroupValueCount];
  for (size_t i = 0; i < count; i += sizeof(__m256i)) {
    _mm256_storeu_si256(reinterpret_cast<__m256i_u*>(quotients + i), LoadQuotients(positions + i));
  }
  const __m256i indexes = LoadVector(&kRemainderLayouts[bit_count].word_indexes);
  const __m256i shifts = LoadVector(&kRemainderLayouts[bit_count].word_shifts);
  const __m256i mask = _mm256_set1_epi32((1 << bit_count) - 1);
  const __m256i quotient_shift = _mm256_set1_epi32(static_cast<int>(bit_count));
  const uint8_t* remainders = planes + kPlaneCount * count;
  __m256i quotient_bits = {};
#pragma GCC unroll 2
  for (size_t i = 0; i < count; i += kWordStep, remainders += bit_count) {
    const __m256i quotient = _mm256_cvtepu8_epi32(_mm_loadu_si64(quotients + i));
    quotient_bits |= quotient;
    const __m256i bytes = _mm256_set1_epi64x(LoadUnaligned<int64_t>(remainders));
    __m256i folded = _mm256_sllv_epi32(quotient, quotient_shift) |
                     (_mm256_srlv_epi32(_mm256_shuffle_epi8(bytes, indexes), shifts) & mask);
    for (size_t plane = kPlaneCount; plane-- > 0;) {
      folded = _mm256_slli_epi32(folded, 8) |
               _mm256_cvtepu8_epi32(_mm_loadu_si64(planes + plane * count + i));
    }
    const __m256i signs = _mm256_sub_epi32(__m256i{}, folded & _mm256_set1_epi32(1));
    _mm256_storeu_si256(reinterpret_cast<__m256i_u*>(values + i),
                        _mm256_srli_epi32(folded, 1) ^ signs);
  }
  return JoinByteBits(quotient_bits);
}

}  // namespace codedlm::coding::vector_join

#endif
