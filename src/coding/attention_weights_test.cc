#include "coding/attention_weights.h"

#include <gtest/gtest.h>

#include "base/random.h"
#include "kernels/instruction_set_fixture.h"

namespace codedlm::coding {
namespace {

using AttentionWeightsTest = kernels::InstructionSetTest;
CODEDLM_INSTANTIATE_FOR_INSTRUCTION_SETS(AttentionWeightsTest);

// Each group has a random width, shift and density.
std::vector<uint16_t> DrawWeightGroups(SplitMix64& random, size_t group_count) {
  std::vector<uint16_t> weights;
  for (size_t group = 0; group < group_count; ++group) {
    const uint64_t width = random.DrawBelow(17);
    const uint64_t shift = random.DrawBelow(17 - width);
    const uint64_t density = random.DrawBelow(65);
    for (size_t i = 0; i < 64; ++i)
      weights.push_back(random.DrawBelow(64) < density ? random.DrawBelow(1 << width) << shift : 0);
  }
  return weights;
}

TEST_P(AttentionWeightsTest, AllRowsAndEachSingleRowDecodeToTheWeights) {
  SplitMix64 random(1);
  for (int trial = 0; trial < 300; ++trial) {
    const size_t row_count = 1 + random.DrawBelow(4);
    const std::vector weights = DrawWeightGroups(random, row_count * (1 + random.DrawBelow(9)));
    const Bytes bytes = EncodeAttentionWeights(weights, row_count);
    ASSERT_TRUE(AreAttentionWeightsValid(bytes, row_count, weights.size()));
    std::vector<uint16_t> decoded(weights.size(), 1);
    DecodeAttentionWeights(bytes, row_count, decoded);
    ASSERT_EQ(decoded, weights);

    const ByteView last_row = ByteView(bytes).last(bytes.size() / row_count);
    decoded.assign(weights.size() / row_count, 1);
    ASSERT_TRUE(AreAttentionWeightsValid(last_row, 1, decoded.size()));
    DecodeAttentionWeights(last_row, 1, decoded);
    ASSERT_TRUE(std::ranges::equal(decoded, std::span(weights).last(decoded.size())));
  }
}

TEST_P(AttentionWeightsTest, ChoosesTheShortestForm) {
  const auto get_size = [](uint16_t first, uint16_t other) {
    std::vector<uint16_t> weights(64, other);
    weights[0] = first;
    return EncodeAttentionWeights(weights, 1).size();
  };
  EXPECT_EQ(get_size(0, 0), 1);
  EXPECT_EQ(get_size(255 << 8, 0), 10);
  EXPECT_EQ(get_size(15 << 3, 1 << 3), 33);
  EXPECT_EQ(get_size(255 << 8, 1 << 8), 65);
  EXPECT_EQ(get_size(256, 1), 129);
}

TEST(AttentionWeightsValidationTest, RejectsTruncationUnknownFormsAndExcessBytes) {
  SplitMix64 random(2);
  const std::vector weights = DrawWeightGroups(random, 40);
  const Bytes bytes = EncodeAttentionWeights(weights, 1);
  for (size_t size = 0; size < bytes.size(); ++size)
    ASSERT_FALSE(AreAttentionWeightsValid(ByteView(bytes).first(size), 1, weights.size()));
  EXPECT_FALSE(AreAttentionWeightsValid(Bytes(100, 0x50), 1, 64));
  EXPECT_FALSE(AreAttentionWeightsValid(Bytes(130, 0), 1, 64));
  EXPECT_FALSE(AreAttentionWeightsValid(Bytes(3, 0), 2, 128));
}

}  // namespace
}  // namespace codedlm::coding
