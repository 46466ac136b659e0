#include "coding/packed_integers.h"

#include <gmock/gmock.h>

#include "coding/test_support.h"
#include "kernels/instruction_set_fixture.h"

namespace codedlm::coding {
namespace {

using PackedIntegersTest = kernels::InstructionSetTest;
CODEDLM_INSTANTIATE_FOR_INSTRUCTION_SETS(PackedIntegersTest);

// The format of docs/design/coding.md, bit by bit.
Bytes PackBitByBit(std::span<const int64_t> values) {
  Bytes bytes;
  for (size_t begin = 0; begin < values.size(); begin += kGroupValueCount) {
    const auto group = values.subspan(begin, std::min(kGroupValueCount, values.size() - begin));
    uint32_t width = 0;
    for (const int64_t value : group) {
      while (value != 0 && (width == 0 || value >> (width - 1) != value >> 63)) ++width;
    }
    const size_t depth = DivideRoundingUp(group.size(), 16);
    bytes.push_back(width);
    for (uint32_t first_bit = 0; first_bit < width; first_bit += 32) {
      const uint32_t plane_width = std::min(32U, width - first_bit);
      const size_t offset = bytes.size();
      bytes.resize(offset + DivideRoundingUp(depth * plane_width, 32) * 64, 0);
      for (size_t i = 0; i < group.size(); ++i) {
        for (uint32_t bit = 0; bit < plane_width; ++bit) {
          const size_t position = i / 16 * plane_width + bit;
          bytes[offset + position / 32 * 64 + i % 16 * 4 + position % 32 / 8] |=
              (group[i] >> (first_bit + bit) & 1) << position % 8;
        }
      }
    }
  }
  return bytes;
}

TEST_P(PackedIntegersTest, MatchesTheSpecificationAtEveryWidth) {
  SplitMix64 random(1);
  for (uint32_t width = 1; width <= 64; ++width) {
    for (const size_t count : {0, 1, 15, 16, 17, 100, 511, 512, 513, 1100}) {
      SCOPED_TRACE(fmt::format("width {}, count {}", width, count));
      const auto values = DrawIntegers<int64_t>(random, count, width);
      const Bytes packed = PackIntegers(values);
      ASSERT_EQ(packed, PackBitByBit(values));
      ASSERT_LE(packed.size(), ComputePackedSizeBound(count, width));
      ASSERT_TRUE(std::ranges::equal(*UnpackIntegers(packed, count), values));
      if (width > 32) continue;
      ASSERT_EQ(PackIntegers(std::vector<int32_t>(values.begin(), values.end())), packed);
    }
  }
}

TEST_P(PackedIntegersTest, EachGroupHasItsOwnWidth) {
  std::vector<int32_t> values(3 * kGroupValueCount);
  values[kGroupValueCount] = 128;
  values.back() = -128;
  const Bytes packed = PackIntegers(values);
  EXPECT_EQ(packed.size(), 3 + (0 + 9 + 8) * kGroupValueCount / 8);
  EXPECT_EQ(*ValidatePackedIntegers(packed, values.size()), 9);
  EXPECT_TRUE(std::ranges::equal(*UnpackIntegers(packed, values.size()), values));
}

TEST_P(PackedIntegersTest, RejectsEveryOtherSize) {
  SplitMix64 random(2);
  Bytes packed = PackIntegers(DrawIntegers<int32_t>(random, 600, 7));
  for (size_t size = 0; size < packed.size(); ++size) {
    EXPECT_FALSE(UnpackIntegers(ByteView(packed).first(size), 600).IsOk()) << size;
  }
  packed.push_back(0);
  EXPECT_EQ(UnpackIntegers(packed, 600).GetStatus().GetCode(), StatusCode::kCorruption);
}

TEST_P(PackedIntegersTest, RejectsWidthAbove64) {
  Bytes packed(1 + 3 * 64, 0);
  packed[0] = 65;
  EXPECT_THAT(UnpackIntegers(packed, 16).GetStatus().GetMessage(),
              ::testing::HasSubstr("width of 65 bits"));
}

}  // namespace
}  // namespace codedlm::coding
