#include "coding/field_vector.h"

#include "coding/test_support.h"
#include "kernels/instruction_set_fixture.h"

namespace codedlm::coding {
namespace {

using FieldVectorTest = kernels::InstructionSetTest;
CODEDLM_INSTANTIATE_FOR_INSTRUCTION_SETS(FieldVectorTest);

constexpr __int128_t kModulus = FieldElement::kModulus;

uint64_t Reduce(__int128_t value) {
  return static_cast<uint64_t>((value % kModulus + kModulus) % kModulus);
}

template <typename T>
uint64_t ComputeExpectedDotProduct(std::span<const FieldElement> elements,
                                   const std::vector<T>& values) {
  __int128_t sum = 0;
  for (size_t i = 0; i < values.size(); ++i) sum += __int128_t{values[i]} * elements[i].GetValue();
  return Reduce(sum);
}

// Random elements, and constant ones whose limbs have the largest magnitudes.
std::vector<std::vector<FieldElement>> ListElementVectors(size_t count) {
  std::vector<std::vector<FieldElement>> vectors = {DeriveSecretElements(kTestSecret, "a", count)};
  for (const uint64_t value : {FieldElement::kModulus - 1, uint64_t{0x0fff7fff7fff8000},
                               uint64_t{0x0ffffdfffff00000}, uint64_t{0x0ffffdffffefffff}}) {
    vectors.emplace_back(count, FieldElement::FromUnsigned(value));
  }
  return vectors;
}

template <typename T>
std::vector<std::vector<T>> ListValueVectors(SplitMix64& random, size_t count) {
  return {DrawIntegers<T>(random, count, 8 * sizeof(T)),
          std::vector<T>(count, std::numeric_limits<T>::min()),
          std::vector<T>(count, std::numeric_limits<T>::max())};
}

template <typename FieldVector, typename T>
void ExpectExactDotProducts() {
  SplitMix64 random(1);
  for (const auto& elements : ListElementVectors(10'000)) {
    const FieldVector vector(elements);
    for (const size_t count : {0, 1, 63, 64, 449, 10'000}) {
      for (const std::vector<T>& values : ListValueVectors<T>(random, count)) {
        EXPECT_EQ(vector.ComputeDotProduct(values).GetValue(),
                  ComputeExpectedDotProduct(elements, values));
      }
    }
  }
}

TEST(FieldTest, MatchesWideIntegerArithmetic) {
  SplitMix64 random(1);
  auto values = DrawIntegers<int64_t>(random, 60, 64);
  values.insert(values.end(), {0, 1, -1, kModulus, -kModulus, kModulus - 1, kModulus + 1});
  for (const int64_t left : values) {
    const FieldElement element = FieldElement::FromSigned(left);
    EXPECT_EQ(element.MultiplyByPowerOfTwo(48).GetValue(), Reduce(__int128_t{left} << 48));
    for (const int64_t right : values) {
      const FieldElement other = FieldElement::FromSigned(right);
      EXPECT_EQ((element + other).GetValue(), Reduce(__int128_t{left} + right));
      EXPECT_EQ((element - other).GetValue(), Reduce(__int128_t{left} - right));
      EXPECT_EQ((element * other).GetValue(), Reduce(__int128_t{left} * right));
    }
  }
}

TEST(FieldTest, SecretElementsDependOnSecretAndLabel) {
  const auto elements = DeriveSecretElements(kTestSecret, "a", 9);
  EXPECT_TRUE(
      std::ranges::equal(DeriveSecretElements(kTestSecret, "a", 5), std::span(elements).first(5)));
  EXPECT_NE(DeriveSecretElements(kTestSecret, "b", 9), elements);
  EXPECT_NE(DeriveSecretElements(StationSecret{}, "a", 9), elements);
  EXPECT_NE(elements[0], elements[4]);
}

TEST_P(FieldVectorTest, DotProductsAreExactAtExtremeValues) {
  ExpectExactDotProducts<NarrowFieldVector, int8_t>();
  ExpectExactDotProducts<WideFieldVector, uint16_t>();
  ExpectExactDotProducts<WideFieldVector, int32_t>();
}

TEST_P(FieldVectorTest, RowCombinerIsExactAtExtremeValues) {
  constexpr size_t kCombinedRowCount = 43;
  constexpr size_t kColumnCount = 70;
  SplitMix64 random(2);
  RowCombiner combiner(kColumnCount);
  for (const auto& coefficients : ListElementVectors(kCombinedRowCount)) {
    for (const auto& rows : ListValueVectors<int8_t>(random, kCombinedRowCount * kColumnCount)) {
      std::vector<FieldElement> sums(kColumnCount);
      combiner.AddRows(coefficients, rows);
      combiner.TakeSums(sums);
      for (size_t column = 0; column < kColumnCount; ++column) {
        std::vector<int8_t> values;
        for (size_t i = column; i < rows.size(); i += kColumnCount) values.push_back(rows[i]);
        ASSERT_EQ(sums[column].GetValue(), ComputeExpectedDotProduct(coefficients, values));
      }
    }
  }
}

}  // namespace
}  // namespace codedlm::coding
