#pragma once

#include <bit>
#include <concepts>
#include <cstddef>
#include <cstdint>
#include <type_traits>

#include "kernels/simd.h"

#if defined(__x86_64__)
#include <immintrin.h>
#elif defined(__aarch64__)
#include <arm_neon.h>
#endif

// Loops over 32-bit lanes, for the operations that g++ vectorizes badly on x86-64: it shuffles the
// operands of every widening instruction. Such a loop is written once, for Lanes<T, kBytes>, which
// is a vector with AVX2 or AVX-512. Elsewhere, and for the last elements, it is a plain T, and the
// compiler's own NEON code is good. Internal to this module.

namespace codedlm::kernels {

template <typename T, size_t kBytes>
using Lanes = std::conditional_t<kBytes == sizeof(T), T, Vector<T, kBytes>>;

// Calls function(VectorWidth<kBytes>(), begin, end) for ranges that partition [0, count). The size
// of a range is a multiple of kBytes / 4.
template <typename Function>
void RunOnLanes(size_t count, Function function) {
  RunWithVectorWidth([=]<size_t kBytes>(VectorWidth<kBytes> width) {
    size_t vector_end = 0;
    if constexpr (kBytes > 16) {
      vector_end = count - count % (kBytes / sizeof(int32_t));
      function(width, 0, vector_end);
    }
    if (vector_end < count) function(VectorWidth<sizeof(int32_t)>(), vector_end, count);
  });
}

// Loads one uint8 or int16 value into each lane.
template <std::integral L, typename Source>
L LoadWidened(const Source* source) {
  return *source;
}

// Returns left * right >> 16, for lanes below 2^16.
inline uint32_t MultiplyHigh16(uint32_t left, uint32_t right) { return left * right >> 16; }

// Returns (left * right + addend) >> 32.
inline int32_t MultiplyHigh32(int32_t left, int32_t right, int64_t addend) {
  return static_cast<int32_t>((int64_t{left} * right + addend) >> 32);
}

inline void StoreWideProducts(int32_t left, int32_t right, int64_t* products) {
  *products = int64_t{left} * right;
}

// Calls function(value) for each lane.
void ForEachLane(std::integral auto value, const auto& function) { function(value); }

#if defined(__x86_64__)
namespace internal {

// Vectors are passed by reference, because a caller that is not inlined has another instruction set
// and would pass values in other registers. The masks avoid a false warning of g++ 12.
[[CODEDLM_TARGET_AVX2]] inline void WidenLanes(const uint8_t* source, __m256i& result) {
  result = _mm256_cvtepu8_epi32(_mm_loadu_si64(source));
}
[[CODEDLM_TARGET_AVX512]] inline void WidenLanes(const uint8_t* source, __m512i& result) {
  result = _mm512_maskz_cvtepu8_epi32(0xffff, LoadUnaligned<__m128i>(source));
}
[[CODEDLM_TARGET_AVX2]] inline void WidenLanes(const int16_t* source, __m256i& result) {
  result = _mm256_cvtepi16_epi32(LoadUnaligned<__m128i>(source));
}
[[CODEDLM_TARGET_AVX512]] inline void WidenLanes(const int16_t* source, __m512i& result) {
  result = _mm512_maskz_cvtepi16_epi32(0xffff, *reinterpret_cast<const __m256i_u*>(source));
}
[[CODEDLM_TARGET_AVX2]] inline void MultiplyHighWords(const __m256i& factors, __m256i& values) {
  values = _mm256_mulhi_epu16(values, factors);
}
[[CODEDLM_TARGET_AVX512]] inline void MultiplyHighWords(const __m512i& factors, __m512i& values) {
  values = _mm512_mulhi_epu16(values, factors);
}
[[CODEDLM_TARGET_AVX2]] inline void MultiplyEvenLanes(const __m256i& factors, __m256i& values) {
  values = _mm256_mul_epi32(values, factors);
}
[[CODEDLM_TARGET_AVX512]] inline void MultiplyEvenLanes(const __m512i& factors, __m512i& values) {
  values = _mm512_maskz_mul_epi32(0xff, values, factors);
}

template <typename L>
using RegisterOf = Vector<long long, sizeof(L)>;

// Returns the 64-bit products of the even lanes, or of the odd ones.
template <bool kIsOdd, typename L>
RegisterOf<L> MultiplyLanesWidening(L left, L right) {
  const auto select_lanes = [](L lanes) {
    return std::bit_cast<RegisterOf<L>>(std::bit_cast<Vector<uint64_t, sizeof(L)>>(lanes) >>
                                        (kIsOdd ? 32 : 0));
  };
  RegisterOf<L> products = select_lanes(left);
  MultiplyEvenLanes(select_lanes(right), products);
  return products;
}

}  // namespace internal

template <typename V>
concept LaneVector = sizeof(V) > sizeof(int32_t);

template <LaneVector V, typename Source>
V LoadWidened(const Source* source) {
  internal::RegisterOf<V> result;
  internal::WidenLanes(source, result);
  return std::bit_cast<V>(result);
}

template <LaneVector V>
V MultiplyHigh16(V left, V right) {
  auto result = std::bit_cast<internal::RegisterOf<V>>(left);
  internal::MultiplyHighWords(std::bit_cast<internal::RegisterOf<V>>(right), result);
  return std::bit_cast<V>(result);
}

template <LaneVector V>
V MultiplyHigh32(V left, V right, int64_t addend) {
  const auto even = internal::MultiplyLanesWidening<false>(left, right) + addend;
  const auto odd = internal::MultiplyLanesWidening<true>(left, right) + addend;
  return SelectLanes<[](size_t i) { return i % 2 * (sizeof(V) / 4) + i; }>(
      std::bit_cast<V>(std::bit_cast<Vector<uint64_t, sizeof(V)>>(even) >> 32),
      std::bit_cast<V>(odd));
}

template <LaneVector V>
void StoreWideProducts(V left, V right, int64_t* products) {
  constexpr size_t kCount = sizeof(V) / sizeof(int64_t);
  const auto even = internal::MultiplyLanesWidening<false>(left, right);
  const auto odd = internal::MultiplyLanesWidening<true>(left, right);
  StoreUnaligned(SelectLanes<[](size_t i) { return i % 2 * kCount + i / 2; }>(even, odd), products);
  StoreUnaligned(SelectLanes<[](size_t i) { return i % 2 * kCount + (kCount + i) / 2; }>(even, odd),
                 products + kCount);
}

template <LaneVector V>
void ForEachLane(V lanes, const auto& function) {
  for (size_t lane = 0; lane < sizeof(V) / sizeof(int32_t); ++lane) function(lanes[lane]);
}
#elif defined(__aarch64__)
inline uint16x8_t MultiplyHigh16(uint16x8_t left, uint16x8_t right) {
  return vuzp2q_u16(vreinterpretq_u16_u32(vmull_u16(vget_low_u16(left), vget_low_u16(right))),
                    vreinterpretq_u16_u32(vmull_high_u16(left, right)));
}

inline void StoreWideProducts(int32x4_t left, int32x4_t right, int64_t* products) {
  vst1q_s64(products, vmull_s32(vget_low_s32(left), vget_low_s32(right)));
  vst1q_s64(products + 2, vmull_high_s32(left, right));
}
#endif

template <typename L>
L SelectMinimum(L left, L right) {
  return left < right ? left : right;
}

template <typename L>
L SelectMaximum(L left, L right) {
  return left > right ? left : right;
}

template <typename L>
L ComputeMagnitude(L value) {
  return value < 0 ? -value : value;
}

}  // namespace codedlm::kernels
