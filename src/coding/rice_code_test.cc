#include "coding/rice_code.h"

#include <gmock/gmock.h>

#include <cmath>
#include <numbers>
#include <random>

#include "coding/packed_group.h"
#include "kernels/instruction_set_fixture.h"

namespace codedlm::coding {
namespace {

using RiceCodeTest = kernels::InstructionSetTest;
CODEDLM_INSTANTIATE_FOR_INSTRUCTION_SETS(RiceCodeTest);

// The format of docs/design/coding.md, bit by bit.
void AppendRiceGroupBitByBit(std::span<const int64_t> values, Bytes& bytes) {
  std::vector<uint64_t> folded;
  __uint128_t sum = values.size() / 2;
  for (const int64_t value : values) {
    folded.push_back(value >= 0 ? 2 * static_cast<uint64_t>(value)
                                : 2 * static_cast<uint64_t>(-(value + 1)) + 1);
    sum += folded.back();
  }
  const uint64_t largest = std::ranges::max(folded);
  if (largest == 0) return bytes.push_back(0);
  uint32_t shift = 0;
  while (largest >> shift > 255 || (sum - sum / 21) / values.size() >> shift > 1) ++shift;
  bytes.push_back(shift + 1);
  for (uint32_t plane = 0; plane < shift / 8; ++plane) {
    for (const uint64_t value : folded) bytes.push_back(value >> 8 * plane & 255);
  }
  size_t bit_count = 0;
  const auto append_bit = [&](uint64_t bit) {
    if (bit_count % 8 == 0) bytes.push_back(0);
    bytes.back() |= bit << bit_count++ % 8;
  };
  for (const uint64_t value : folded) {
    for (uint32_t bit = shift / 8 * 8; bit < shift; ++bit) append_bit(value >> bit & 1);
  }
  bit_count = 0;
  for (const uint64_t value : folded) {
    for (uint64_t zero = 0; zero < value >> shift; ++zero) append_bit(0);
    append_bit(1);
  }
}

template <typename T>
void ExpectRiceRoundTripAs(std::span<const int64_t> wide_values, const Bytes& expected) {
  const uint32_t width = ComputeWidth(wide_values.data(), wide_values.size());
  std::vector<T> output(wide_values.size(), 1);
  if (width > 8 * sizeof(T)) {
    EXPECT_EQ(DecodeRiceCode(expected, output).GetStatus().GetCode(), StatusCode::kCorruption);
    return;
  }
  const std::vector<T> values(wide_values.begin(), wide_values.end());
  Bytes bytes;
  bytes.reserve(ComputeRiceSizeBound(values.size(), width));
  const uint8_t* storage = bytes.data();
  AppendRiceCode(values, bytes);
  ASSERT_EQ(bytes, expected);
  EXPECT_EQ(bytes.data(), storage);

  // The bytes that follow an encoding do not change its values.
  bytes.resize(bytes.size() + 1000, 0xA5);
  for (const Bytes& input : {expected, bytes}) {
    const Result<DecodedRiceCode> decoded = DecodeRiceCode(input, output);
    ASSERT_TRUE(decoded.IsOk()) << decoded.GetStatus().GetMessage();
    EXPECT_EQ(decoded->byte_count, expected.size());
    EXPECT_EQ(decoded->width, width);
    ASSERT_EQ(output, values);
  }
}

void ExpectRiceRoundTrip(std::span<const int64_t> values) {
  Bytes expected;
  for (size_t begin = 0; begin < values.size(); begin += 1024) {
    AppendRiceGroupBitByBit(values.subspan(begin, std::min<size_t>(1024, values.size() - begin)),
                            expected);
  }
  ExpectRiceRoundTripAs<int8_t>(values, expected);
  ExpectRiceRoundTripAs<int32_t>(values, expected);
  ExpectRiceRoundTripAs<int64_t>(values, expected);
}

std::vector<int64_t> DrawGaussianValues(size_t count, double deviation) {
  std::mt19937_64 generator(count);
  std::normal_distribution<> distribution(0, deviation);
  std::vector<int64_t> values(count);
  for (int64_t& value : values) value = std::llround(distribution(generator));
  return values;
}

TEST_P(RiceCodeTest, MatchesTheFormatAtEveryWidthAndLength) {
  for (int exponent = -3; exponent <= 60; ++exponent) {
    for (const size_t count : {0, 1, 7, 16, 32, 63, 64, 65, 96, 200, 1024, 1025, 2100}) {
      SCOPED_TRACE(fmt::format("{} values of deviation 2^{}", count, exponent));
      ExpectRiceRoundTrip(DrawGaussianValues(count, std::exp2(exponent)));
    }
  }
}

TEST_P(RiceCodeTest, BoundsTheSizeOfExtremesAndOutliers) {
  for (uint32_t width = 1; width <= 64; ++width) {
    const int64_t minimum = INT64_MIN >> (64 - width);
    for (const size_t count : {1, 9, 1024}) {
      SCOPED_TRACE(fmt::format("{} values of {} bits", count, width));
      ExpectRiceRoundTrip(std::vector<int64_t>(count, minimum));
      ExpectRiceRoundTrip(std::vector<int64_t>(count, ~minimum));
      for (const size_t outlier_count : {1, 8, 40, 500}) {
        std::vector<int64_t> values(count, 0);
        std::fill_n(values.rbegin(), std::min(count, outlier_count), minimum);
        ExpectRiceRoundTrip(values);
      }
    }
  }
}

TEST_P(RiceCodeTest, IsWithinAFifthOfABitOfTheEntropy) {
  for (int step = 16; step <= 40; ++step) {
    const double deviation = std::exp2(step <= 24 ? step / 8.0 : 8 + step / 16.0);
    Bytes bytes;
    AppendRiceCode(DrawGaussianValues(100'000, deviation), bytes);
    EXPECT_LT(8 * static_cast<double>(bytes.size()) / 100'000,
              std::log2(deviation * std::sqrt(2 * std::numbers::pi * std::numbers::e)) + 0.2)
        << "deviation " << deviation;
  }
}

TEST_P(RiceCodeTest, RejectsEveryTruncation) {
  Bytes bytes;
  AppendRiceCode(DrawGaussianValues(1100, 1000), bytes);
  std::vector<int32_t> values(1100);
  for (size_t size = 0; size < bytes.size(); ++size) {
    EXPECT_FALSE(DecodeRiceCode(CopyBytes(ByteView(bytes).first(size)), values).IsOk()) << size;
  }
}

TEST_P(RiceCodeTest, BoundsTheValuesOfArbitraryBytes) {
  size_t valid_count = 0;
  for (size_t count = 1; count < 1200; count += 3) {
    std::vector<uint8_t> bytes = DrawValues<uint8_t>(3 * count, 0, 255);
    bytes[0] = count % 35;
    std::vector<int32_t> values(count);
    const Result<DecodedRiceCode> decoded = DecodeRiceCode(bytes, values);
    if (!decoded.IsOk()) continue;
    ++valid_count;
    EXPECT_LE(decoded->byte_count, bytes.size());
    EXPECT_LE(ComputeWidth(values.data(), count), decoded->width);
    EXPECT_LE(decoded->width, 32);
  }
  EXPECT_GT(valid_count, 100);
}

// Evidence relies on every machine reading the same values from any bytes.
TEST_P(RiceCodeTest, ReadsArbitraryBytesAsTheScalarDecoderDoes) {
  const auto decode_bytes = []<typename T>(ByteView bytes, std::vector<T> values) {
    const Result<DecodedRiceCode> decoded = DecodeRiceCode(bytes, values);
    if (!decoded.IsOk()) return std::tuple(size_t{0}, uint32_t{0}, std::vector<T>());
    return std::tuple(decoded->byte_count, decoded->width, values);
  };
  for (size_t trial = 0; trial < 3000; ++trial) {
    const size_t count = 8 * (1 + trial % 40);
    std::vector<uint8_t> bytes = DrawValues<uint8_t>(count * (1 + trial % 11) / 2 + 2, 0, 255);
    bytes[0] = trial % 2 == 0 ? trial % 9 : trial % 33;
    std::fill_n(&bytes[bytes.size() / 2], std::min(trial % 37, bytes.size() / 2), 0);
    const auto decode_both_types = [&] {
      return std::pair(decode_bytes(bytes, std::vector<int8_t>(count)),
                       decode_bytes(bytes, std::vector<int32_t>(count)));
    };
    kernels::SelectInstructionSet(kernels::InstructionSet::kScalar);
    const auto expected = decode_both_types();
    kernels::SelectInstructionSet(GetParam());
    ASSERT_EQ(decode_both_types(), expected) << trial;
  }
}

}  // namespace
}  // namespace codedlm::coding
