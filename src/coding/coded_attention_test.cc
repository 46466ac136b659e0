#include "coding/coded_attention.h"

#include <gtest/gtest.h>

#include "coding/packed_integers.h"
#include "kernels/instruction_set_fixture.h"

namespace codedlm::coding {
namespace {

// Two rows attend to one block of each width, up to the widest that a share can have.
class CodedAttentionTest : public kernels::InstructionSetTest {
 protected:
  static constexpr std::array<int, 5> kWidths = {1, 5, 16, 17, 9};
  static constexpr size_t kQueryCount = 12;

  static std::vector<CacheSegmentLayout> ListLayouts() {
    std::vector<CacheSegmentLayout> layouts;
    for (const uint32_t head_size : {16, 48, 128}) {
      for (const uint32_t segment_count : {1, 3, 8, 11}) {
        layouts.emplace_back(
            *Code::Create(14, segment_count, 0),
            model::ModelConfig{
                .layer_count = 1, .head_count = 6, .kv_head_count = 2, .head_size = head_size});
      }
    }
    return layouts;
  }

  static size_t GetKvHead(size_t query) { return query % 6 / 3; }

  void DrawParts(size_t length) {
    values_.clear();
    packed_parts_.clear();
    for (const int width : kWidths) {
      values_.push_back(DrawValues<int32_t>(length, -(1 << (width - 1)), (1 << (width - 1)) - 1));
      // The first KV head has the largest magnitude, where sums are the first to overflow.
      std::fill_n(values_.back().begin(), length / 2, -(1 << (width - 1)));
      packed_parts_.push_back(PackIntegers(values_.back()));
    }
  }
  int64_t GetValue(size_t block, size_t index) const { return values_[block][index]; }
  std::vector<ByteView> ListParts() const { return {packed_parts_.begin(), packed_parts_.end()}; }

 private:
  std::vector<std::vector<int32_t>> values_;  // [block]
  std::vector<Bytes> packed_parts_;
};

CODEDLM_INSTANTIATE_FOR_INSTRUCTION_SETS(CodedAttentionTest);

TEST_P(CodedAttentionTest, ScoresAreExactAtEveryWidth) {
  for (const CacheSegmentLayout& layout : ListLayouts()) {
    DrawParts(layout.key_part_length);
    const size_t head_size = layout.config.head_size;
    const size_t score_count = kWidths.size() * layout.key_positions;
    const std::vector queries = DrawValues<int8_t>(kQueryCount * head_size, -128, 127);
    Buffer<int32_t> expected(kQueryCount * score_count, 0);
    for (size_t i = 0; i < expected.size(); ++i) {
      const size_t query = i / score_count;
      const size_t key = GetKvHead(query) * layout.key_positions + i % layout.key_positions;
      for (size_t channel = 0; channel < head_size; ++channel) {
        expected[i] += queries[query * head_size + channel] *
                       GetValue(i % score_count / layout.key_positions, key * head_size + channel);
      }
    }
    EXPECT_EQ(ComputeCodedScores(layout, ListParts(), queries), expected);
  }
}

TEST_P(CodedAttentionTest, ValueSumsAreExactAtEveryWidthAndWeight) {
  constexpr size_t kWeightCount = kWidths.size() * model::kBlockPositions;
  for (const CacheSegmentLayout& layout : ListLayouts()) {
    DrawParts(layout.value_part_length);
    const size_t channel_count = layout.value_channels;
    for (const int max_weight : {0, 1023, 2047, 32767, 32768, 65535}) {
      std::vector weights = DrawValues<uint16_t>(kQueryCount * kWeightCount, 0, max_weight);
      std::fill_n(weights.begin(), kWeightCount, max_weight);
      Buffer<int64_t> expected(kQueryCount * channel_count, 0);
      for (size_t i = 0; i < weights.size(); ++i) {
        const size_t query = i / kWeightCount;
        const size_t row = GetKvHead(query) * model::kBlockPositions + i % model::kBlockPositions;
        for (size_t channel = 0; channel < channel_count; ++channel) {
          expected[query * channel_count + channel] +=
              weights[i] *
              GetValue(i % kWeightCount / model::kBlockPositions, row * channel_count + channel);
        }
      }
      EXPECT_EQ(ComputeCodedValueSums(layout, ListParts(), weights), expected) << max_weight;
    }
  }
}

}  // namespace
}  // namespace codedlm::coding
