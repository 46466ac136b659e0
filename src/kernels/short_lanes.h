#pragma once

#include <bit>
#include <cstddef>
#include <cstdint>
#include <type_traits>
#include <utility>

#include "kernels/simd.h"

#if defined(__x86_64__)
#include <immintrin.h>
#elif defined(__aarch64__)
#include <arm_neon.h>
#endif

// Operations on 16-bit lanes that the compiler's vector types lack, for loops that
// RunWithVectorWidth runs.

namespace codedlm::kernels {

template <size_t kBytes>
using Shorts = Vector<int16_t, kBytes>;
template <size_t kBytes>
using Ints = Vector<int32_t, kBytes>;

template <typename V>
using LaneType = std::remove_cvref_t<decltype(V{}[0])>;

namespace internal {

// Each function changes its last argument. Vectors are passed by reference, because a caller that
// is not inlined has another instruction set and would pass values in other registers.

#if defined(__x86_64__)

inline void MultiplyFractions(const __m128i& factors, __m128i& values) {
  const __m128i low = _mm_srli_epi16(_mm_mullo_epi16(values, factors), 14);
  values = _mm_add_epi16(_mm_slli_epi16(_mm_mulhi_epi16(values, factors), 1),
                         _mm_avg_epu16(low, _mm_setzero_si128()));
}
[[CODEDLM_TARGET_AVX2]] inline void MultiplyFractions(const __m256i& factors, __m256i& values) {
  values = _mm256_mulhrs_epi16(values, factors);
}
[[CODEDLM_TARGET_AVX512]] inline void MultiplyFractions(const __m512i& factors, __m512i& values) {
  values = _mm512_mulhrs_epi16(values, factors);
}

inline void AddPairProducts(const __m128i& left, const __m128i& right, __m128i& sums) {
  sums = _mm_add_epi32(sums, _mm_madd_epi16(left, right));
}
[[CODEDLM_TARGET_AVX2]] inline void AddPairProducts(const __m256i& left, const __m256i& right,
                                                    __m256i& sums) {
  sums = _mm256_add_epi32(sums, _mm256_madd_epi16(left, right));
}
[[CODEDLM_TARGET_AVX512]] inline void AddPairProducts(const __m512i& left, const __m512i& right,
                                                      __m512i& sums) {
  sums = _mm512_add_epi32(sums, _mm512_madd_epi16(left, right));
}

// These two interleave the 128-bit parts of their operands.
inline void PackToShorts(const __m128i& second, __m128i& first) {
  first = _mm_packs_epi32(first, second);
}
[[CODEDLM_TARGET_AVX2]] inline void PackToShorts(const __m256i& second, __m256i& first) {
  first = _mm256_packs_epi32(first, second);
}
[[CODEDLM_TARGET_AVX512]] inline void PackToShorts(const __m512i& second, __m512i& first) {
  first = _mm512_packs_epi32(first, second);
}

inline void PackToBytes(const __m128i& second, __m128i& first) {
  first = _mm_packus_epi16(first, second);
}
[[CODEDLM_TARGET_AVX2]] inline void PackToBytes(const __m256i& second, __m256i& first) {
  first = _mm256_packus_epi16(first, second);
}
[[CODEDLM_TARGET_AVX512]] inline void PackToBytes(const __m512i& second, __m512i& first) {
  first = _mm512_packus_epi16(first, second);
}

inline void WidenBytes(const void* source, __m128i& result) {
  result = _mm_unpacklo_epi8(_mm_loadu_si64(source), _mm_setzero_si128());
}
[[CODEDLM_TARGET_AVX2]] inline void WidenBytes(const void* source, __m256i& result) {
  result = _mm256_cvtepu8_epi16(LoadUnaligned<__m128i>(source));
}
[[CODEDLM_TARGET_AVX512]] inline void WidenBytes(const void* source, __m512i& result) {
  result = _mm512_cvtepu8_epi16(*static_cast<const __m256i_u*>(source));
}

inline void BroadcastValue(int16_t value, __m128i& result) { result = _mm_set1_epi16(value); }
[[CODEDLM_TARGET_AVX2]] inline void BroadcastValue(int16_t value, __m256i& result) {
  result = _mm256_set1_epi16(value);
}
[[CODEDLM_TARGET_AVX512]] inline void BroadcastValue(int16_t value, __m512i& result) {
  result = _mm512_set1_epi16(value);
}
inline void BroadcastValue(int32_t value, __m128i& result) { result = _mm_set1_epi32(value); }
[[CODEDLM_TARGET_AVX2]] inline void BroadcastValue(int32_t value, __m256i& result) {
  result = _mm256_set1_epi32(value);
}
[[CODEDLM_TARGET_AVX512]] inline void BroadcastValue(int32_t value, __m512i& result) {
  result = _mm512_set1_epi32(value);
}

// AVX2 has no variable shift of 16-bit lanes, so this looks up both bytes of 2^(15 - count).
[[CODEDLM_TARGET_AVX2]] inline void ShiftRightByLanes(const __m256i& counts, __m256i& values) {
  constexpr long long kPowers = 0x0102040810204080;
  const __m256i indexes = _mm256_add_epi16(_mm256_mullo_epi16(counts, _mm256_set1_epi16(0x0101)),
                                           _mm256_set1_epi16(0x0800));
  values = _mm256_mulhi_epu16(_mm256_add_epi16(values, values),
                              _mm256_shuffle_epi8(__m256i{0, kPowers, 0, kPowers}, indexes));
}

template <typename V>
auto ToRegister(V vector) {
  return std::bit_cast<Vector<long long, sizeof(V)>>(vector);
}

// Restores the order of lanes after PackToShorts or PackToBytes.
template <typename Register>
Register OrderPackedLanes(Register packed) {
  constexpr size_t kHalf = sizeof(Register) / 16;
  return SelectLanes<[](size_t i) { return i % kHalf * 2 + i / kHalf; }>(packed, packed);
}

#endif

}  // namespace internal

// Returns `value` in each 16-bit or 32-bit lane. From `V{} + value`, g++ 12 builds a wide vector
// lane by lane.
template <typename V>
V BroadcastLane(std::make_signed_t<LaneType<V>> value) {
#if defined(__x86_64__)
  Vector<long long, sizeof(V)> result;
  internal::BroadcastValue(value, result);
  return std::bit_cast<V>(result);
#else
  return V{} + static_cast<LaneType<V>>(value);
#endif
}

// Returns (left * right + 2^14) >> 15. No lane of `right` is -2^15.
template <typename S>
S MultiplyFractions(S left, S right) {
#if defined(__x86_64__)
  auto values = internal::ToRegister(left);
  internal::MultiplyFractions(internal::ToRegister(right), values);
  return std::bit_cast<S>(values);
#else
  return vqrdmulhq_s16(left, right);
#endif
}

// Adds two of the products left[i] * right[i] to each lane of `sums`, modulo 2^32. Which two
// depends on the instruction set.
template <typename S>
Ints<sizeof(S)> AddPairProducts(S left, S right, Ints<sizeof(S)> sums) {
#if defined(__x86_64__)
  auto result = internal::ToRegister(sums);
  internal::AddPairProducts(internal::ToRegister(left), internal::ToRegister(right), result);
  return std::bit_cast<Ints<sizeof(S)>>(result);
#else
  return vmlal_high_s16(vmlal_s16(sums, vget_low_s16(left), vget_low_s16(right)), left, right);
#endif
}

// Returns the operand of AddPairProducts whose lane i gets the products of first[i] and second[i],
// which fit int16.
template <typename I>
Shorts<sizeof(I)> PairLanes(I first, I second) {
#if defined(__x86_64__)
  return std::bit_cast<Shorts<sizeof(I)>>((first & 0xffff) | second << 16);
#else
  return vuzp1q_s16(vreinterpretq_s16_s32(first), vreinterpretq_s16_s32(second));
#endif
}

// As PairLanes, with pair[0] and pair[1] in every lane.
template <size_t kBytes>
Shorts<kBytes> BroadcastPair(const int16_t* pair) {
#if defined(__x86_64__)
  return std::bit_cast<Shorts<kBytes>>(BroadcastLane<Ints<kBytes>>(LoadUnaligned<int32_t>(pair)));
#else
  return vcombine_s16(vld1_dup_s16(pair), vld1_dup_s16(pair + 1));
#endif
}

// Returns the lanes of `first` and then of `second`, saturated to int16.
template <typename I>
Shorts<sizeof(I)> PackToShorts(I first, I second) {
#if defined(__x86_64__)
  auto packed = internal::ToRegister(first);
  internal::PackToShorts(internal::ToRegister(second), packed);
  return std::bit_cast<Shorts<sizeof(I)>>(internal::OrderPackedLanes(packed));
#else
  return vqmovn_high_s32(vqmovn_s32(first), second);
#endif
}

// Returns the lanes of `first` and then of `second`, saturated to uint8.
template <typename S>
Vector<uint8_t, sizeof(S)> PackToBytes(S first, S second) {
#if defined(__x86_64__)
  auto packed = internal::ToRegister(first);
  internal::PackToBytes(internal::ToRegister(second), packed);
  return std::bit_cast<Vector<uint8_t, sizeof(S)>>(internal::OrderPackedLanes(packed));
#else
  return vqmovun_high_s16(vqmovun_s16(first), second);
#endif
}

// Loads one uint8 value into each lane.
template <size_t kBytes>
Shorts<kBytes> LoadBytesAsShorts(const void* source) {
#if defined(__x86_64__)
  Vector<long long, kBytes> result;
  internal::WidenBytes(source, result);
  return std::bit_cast<Shorts<kBytes>>(result);
#else
  return vreinterpretq_s16_u16(vmovl_u8(vld1_u8(static_cast<const uint8_t*>(source))));
#endif
}

// Returns values >> counts, for values of at least 0 and counts in [0, 15].
template <typename S>
S ShiftRightByLanes(S values, S counts) {
#if defined(__x86_64__)
  if constexpr (sizeof(S) == 32) {
    auto result = internal::ToRegister(values);
    internal::ShiftRightByLanes(internal::ToRegister(counts), result);
    return std::bit_cast<S>(result);
  }
#endif
  return values >> counts;
}

// Returns the first half of `lanes` if kIndex is 0, and the second half if it is 1.
template <size_t kIndex, typename V>
auto SelectHalf(V lanes) {
  return [&]<size_t... kLane>(std::index_sequence<kLane...>) {
    return __builtin_shufflevector(lanes, lanes, (kIndex * sizeof...(kLane) + kLane)...);
  }
  (std::make_index_sequence<sizeof(V) / sizeof(lanes[0]) / 2>());
}

// Returns the result of an associative `combine`, which takes vectors, over the first kCount lanes.
template <typename V, size_t kCount = sizeof(V) / sizeof(LaneType<V>)>
LaneType<V> ReduceLanes(V lanes, const auto& combine) {
  if constexpr (kCount == 1) {
    return lanes[0];
  } else if constexpr (sizeof(V) > 16) {
    return ReduceLanes(combine(SelectHalf<0>(lanes), SelectHalf<1>(lanes)), combine);
  } else {
    const V others = SelectLanes<[](size_t i) { return i ^ kCount / 2; }>(lanes, lanes);
    return ReduceLanes<V, kCount / 2>(combine(lanes, others), combine);
  }
}

template <typename V>
LaneType<V> SumLanes(V lanes) {
#if defined(__aarch64__)
  if constexpr (sizeof(lanes[0]) == sizeof(int16_t))
    return vaddvq_s16(lanes);
  else
    return vaddvq_u32(std::bit_cast<uint32x4_t>(lanes));
#else
  return ReduceLanes(lanes, [](auto left, auto right) { return left + right; });
#endif
}

template <typename V>
LaneType<V> FindMaxLane(V lanes) {
#if defined(__aarch64__)
  if constexpr (sizeof(lanes[0]) == sizeof(int16_t))
    return vmaxvq_s16(lanes);
  else
    return vmaxvq_s32(lanes);
#else
  return ReduceLanes(lanes, [](auto left, auto right) { return left > right ? left : right; });
#endif
}

}  // namespace codedlm::kernels
