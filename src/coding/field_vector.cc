#include "coding/field_vector.h"

#include <algorithm>
#include <array>

#include "coding/simd.h"

#if defined(__x86_64__)
#include <immintrin.h>
#endif

namespace codedlm::coding {
namespace {

constexpr int kNarrowLimbBits = 16;
constexpr int kWideLimbBits = 21;
constexpr size_t kWideLimbCount = WideFieldVector::kLimbCount;

// Splits `element` into limbs in [-2^(kBits - 1), 2^(kBits - 1)), and returns limb number `index`.
template <int kBits>
constexpr int32_t GetLimb(FieldElement element, size_t index) {
  constexpr uint64_t kHalf = uint64_t{1} << (kBits - 1);
  // Adding kHalf to every limb makes them the unsigned digits of the sum.
  uint64_t biased = element.GetValue();
  for (int shift = 0; shift < FieldElement::kBits; shift += kBits) biased += kHalf << shift;
  return static_cast<int32_t>(biased >> (index * kBits) & (2 * kHalf - 1)) -
         static_cast<int32_t>(kHalf);
}

template <int kBits, size_t kLimbCount>
FieldElement JoinLimbs(const std::array<int64_t, kLimbCount>& limbs) {
  FieldElement sum;
  for (size_t limb = 0; limb < kLimbCount; ++limb) {
    sum += FieldElement::FromSigned(limbs[limb]).MultiplyByPowerOfTwo(limb * kBits);
  }
  return sum;
}

template <int kBits, size_t kLimbCount, typename Limb>
void SplitElements(std::span<const FieldElement> elements, Buffer<Limb>& limbs) {
  limbs.clear();
  limbs.resize(kLimbCount * elements.size());
  kernels::RunVectorized([elements, output = limbs.data()] {
    for (size_t limb = 0; limb < kLimbCount; ++limb) {
      for (size_t i = 0; i < elements.size(); ++i) {
        output[limb * elements.size() + i] = static_cast<Limb>(GetLimb<kBits>(elements[i], limb));
      }
    }
  });
}

// Returns the dot product of each limb's plane with `values`. The sums must fit Sum.
template <typename Sum, size_t kLimbCount, typename Limb, typename T>
std::array<Sum, kLimbCount> MultiplyLimbs(const Limb* limbs, size_t stride, const T* values,
                                          size_t count) {
  std::array<Sum, kLimbCount> sums{};
  for (size_t i = 0; i < count; ++i) {
    const auto value = static_cast<Limb>(values[i]);
    for (size_t limb = 0; limb < kLimbCount; ++limb) {
      sums[limb] += static_cast<Sum>(limbs[limb * stride + i]) * value;
    }
  }
  return sums;
}

template <size_t kBytes, typename T>
std::array<int64_t, kWideLimbCount> MultiplyWideLimbs(VectorWidth<kBytes> /*width*/,
                                                      const int32_t* limbs, size_t stride,
                                                      const T* values, size_t count) {
  return MultiplyLimbs<int64_t, kWideLimbCount>(limbs, stride, values, count);
}

#if defined(__x86_64__)
// x86 multiplies the even 32-bit lanes into 64 bits. The compiler does not find the form that needs
// no shuffles, so it is written out here.
//
// The vectors are references because a caller that is not inlined, as in a debug build, has another
// instruction set and would pass values in other registers.
[[CODEDLM_TARGET_AVX512]] inline void AddEvenProducts(const __m512i& left, const __m512i& right,
                                                      __m512i& sums) {
  sums += _mm512_maskz_mul_epi32(0xff, left, right);
}

[[CODEDLM_TARGET_AVX2]] inline void AddEvenProducts(const __m256i& left, const __m256i& right,
                                                    __m256i& sums) {
  sums += _mm256_mul_epi32(left, right);
}

template <size_t kBytes, typename T>
requires(kBytes >
         16) std::array<int64_t, kWideLimbCount> MultiplyWideLimbs(VectorWidth<kBytes> /*width*/,
                                                                   const int32_t* limbs,
                                                                   size_t stride, const T* values,
                                                                   size_t count) {
  using V = Vector<long long, kBytes>;
  constexpr size_t kLanes = kBytes / sizeof(int32_t);
  const auto get_odd_lanes = [](V lanes) {
    return reinterpret_cast<V>(reinterpret_cast<Vector<uint64_t, kBytes>>(lanes) >> 32);
  };
  V even_sums[kWideLimbCount] = {};
  V odd_sums[kWideLimbCount] = {};
  size_t i = 0;
  for (; i + kLanes <= count; i += kLanes) {
    const auto factors = reinterpret_cast<V>(__builtin_convertvector(
        LoadUnaligned<Vector<T, kLanes * sizeof(T)>>(values + i), Vector<int32_t, kBytes>));
    for (size_t limb = 0; limb < kWideLimbCount; ++limb) {
      const V row = LoadUnaligned<V>(limbs + limb * stride + i);
      AddEvenProducts(row, factors, even_sums[limb]);
      AddEvenProducts(get_odd_lanes(row), get_odd_lanes(factors), odd_sums[limb]);
    }
  }
  auto sums = MultiplyLimbs<int64_t, kWideLimbCount>(limbs + i, stride, values + i, count - i);
  for (size_t limb = 0; limb < kWideLimbCount; ++limb) {
    const V lanes = even_sums[limb] + odd_sums[limb];
    for (size_t lane = 0; lane < kLanes / 2; ++lane) sums[limb] += lanes[lane];
  }
  return sums;
}
#endif

template <typename T>
FieldElement MultiplyWideLimbs(const int32_t* limbs, size_t size, std::span<const T> values) {
  CODEDLM_CHECK(values.size() <= size);
  // Each product is at most 2^20 * 2^31.
  static constexpr size_t kMaxTermCount = 2048;
  return RunWithVectorWidth([=](auto width) {
    FieldElement sum;
    for (size_t begin = 0; begin < values.size(); begin += kMaxTermCount) {
      sum += JoinLimbs<kWideLimbBits>(
          MultiplyWideLimbs(width, limbs + begin, size, &values[begin],
                            std::min(kMaxTermCount, values.size() - begin)));
    }
    return sum;
  });
}

// Adds to `limb_sums`, shaped [limb][column_count]. Each product is at most 2^20 * 2^7, so 8 of
// them sum in int32.
template <size_t kRowCount>
void AddRowGroup(const FieldElement* coefficients, const int8_t* __restrict rows,
                 size_t column_count, int64_t* __restrict limb_sums) {
  static_assert(kRowCount <= 8);
  std::array<std::array<int32_t, kRowCount>, kWideLimbCount> limbs;
  for (size_t limb = 0; limb < kWideLimbCount; ++limb) {
    for (size_t row = 0; row < kRowCount; ++row) {
      limbs[limb][row] = GetLimb<kWideLimbBits>(coefficients[row], limb);
    }
  }
  for (size_t column = 0; column < column_count; ++column) {
    for (size_t limb = 0; limb < kWideLimbCount; ++limb) {
      int32_t sum = 0;
      for (size_t row = 0; row < kRowCount; ++row) {
        sum += limbs[limb][row] * rows[row * column_count + column];
      }
      limb_sums[limb * column_count + column] += sum;
    }
  }
}

}  // namespace

std::vector<FieldElement> DeriveSecretElements(const StationSecret& secret, std::string_view label,
                                               size_t count) {
  const Digest key = Hasher().AddBytes(secret).AddText(label).FinishDigest();
  std::vector<FieldElement> elements;
  for (uint64_t counter = 0; elements.size() < count; ++counter) {
    const Digest digest = Hasher().AddBytes(key).AddInteger(counter).FinishDigest();
    for (const uint64_t word : std::bit_cast<std::array<uint64_t, 4>>(digest)) {
      const uint64_t value = word & FieldElement::kModulus;
      if (value != FieldElement::kModulus) elements.push_back(FieldElement::FromUnsigned(value));
    }
  }
  elements.resize(count);
  return elements;
}

FieldElement ComputeDotProduct(std::span<const FieldElement> elements,
                               std::span<const int64_t> values) {
  CODEDLM_CHECK(values.size() <= elements.size());
  FieldElement sum;
  for (size_t i = 0; i < values.size(); ++i) {
    sum += elements[i] * FieldElement::FromSigned(values[i]);
  }
  return sum;
}

void AddElements(std::span<const FieldElement> addends, std::span<FieldElement> sums) {
  CODEDLM_CHECK(addends.size() == sums.size());
  kernels::RunVectorized([=] {
    for (size_t i = 0; i < sums.size(); ++i) sums[i] += addends[i];
  });
}

void NarrowFieldVector::Assign(std::span<const FieldElement> elements) {
  size_ = elements.size();
  SplitElements<kNarrowLimbBits, kLimbCount>(elements, limbs_);
}

FieldElement NarrowFieldVector::ComputeDotProduct(std::span<const int8_t> values) const {
  CODEDLM_CHECK(values.size() <= size_);
  // Each product is at most 2^15 * 2^7, so 511 of them sum in int32.
  static constexpr size_t kMaxTermCount = 448;
  return kernels::RunVectorized([values, limbs = limbs_.data(), size = size_] {
    std::array<int64_t, kLimbCount> sums{};
    for (size_t begin = 0; begin < values.size(); begin += kMaxTermCount) {
      const auto partial_sums = MultiplyLimbs<int32_t, kLimbCount>(
          limbs + begin, size, &values[begin], std::min(kMaxTermCount, values.size() - begin));
      for (size_t limb = 0; limb < kLimbCount; ++limb) sums[limb] += partial_sums[limb];
    }
    return JoinLimbs<kNarrowLimbBits>(sums);
  });
}

void WideFieldVector::Assign(std::span<const FieldElement> elements) {
  size_ = elements.size();
  SplitElements<kWideLimbBits, kLimbCount>(elements, limbs_);
}

FieldElement WideFieldVector::ComputeDotProduct(std::span<const int32_t> values) const {
  return MultiplyWideLimbs(limbs_.data(), size_, values);
}

FieldElement WideFieldVector::ComputeDotProduct(std::span<const uint16_t> values) const {
  return MultiplyWideLimbs(limbs_.data(), size_, values);
}

RowCombiner::RowCombiner(size_t column_count)
    : column_count_(column_count), limb_sums_(kWideLimbCount * column_count, 0) {}

void RowCombiner::AddRows(std::span<const FieldElement> coefficients,
                          std::span<const int8_t> rows) {
  CODEDLM_CHECK(rows.size() == coefficients.size() * column_count_);
  kernels::RunVectorized(
      [coefficients, rows, column_count = column_count_, sums = limb_sums_.data()] {
        size_t row = 0;
        for (; row + 8 <= coefficients.size(); row += 8) {
          AddRowGroup<8>(&coefficients[row], &rows[row * column_count], column_count, sums);
        }
        for (; row < coefficients.size(); ++row) {
          AddRowGroup<1>(&coefficients[row], &rows[row * column_count], column_count, sums);
        }
      });
}

void RowCombiner::TakeSums(std::span<FieldElement> sums) {
  CODEDLM_CHECK(sums.size() == column_count_);
  for (size_t column = 0; column < column_count_; ++column) {
    std::array<int64_t, kWideLimbCount> limbs;
    for (size_t limb = 0; limb < kWideLimbCount; ++limb) {
      limbs[limb] = std::exchange(limb_sums_[limb * column_count_ + column], 0);
    }
    sums[column] = JoinLimbs<kWideLimbBits>(limbs);
  }
}

}  // namespace codedlm::coding
