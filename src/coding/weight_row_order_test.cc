#include "coding/weight_row_order.h"

#include <gmock/gmock.h>

#include "base/random.h"
#include "model/generated_model.h"

namespace codedlm::coding {
namespace {

constexpr uint32_t kGateUpIndex = 2;

model::ModelConfig MakeWavefrontConfig(uint32_t feed_forward_size) {
  model::ModelConfig config = model::kMicroModelConfig;
  config.feed_forward_size = feed_forward_size;
  config.weight_bits = 5;
  config.matrix_precisions.assign(config.GetMatrixCount(), {5, 40});
  config.arithmetic_version = 2;
  config.feed_forward_block_size = 32;
  return config;
}

// Returns [k][segment length]: the matrix row at each position, or -1 for padding. Only the first
// `row_count` rows of each segment are set, by calls of random lengths.
std::vector<int32_t> ListRows(SplitMix64& random, const WeightRowOrder& order, size_t segment_count,
                              size_t row_count) {
  std::vector<int32_t> rows(segment_count * order.GetSegmentLength(), -1);
  for (size_t segment = 0; segment < segment_count; ++segment) {
    for (size_t first = 0, count = 0; first < row_count; first += count) {
      count = 1 + random.DrawBelow(row_count - first);
      order.VisitRuns(segment, {first, count}, [&](size_t row, kernels::RowRange run) {
        for (size_t i = 0; i < run.row_count; ++i)
          rows.at(segment * order.GetSegmentLength() + row + i) =
              static_cast<int32_t>(run.first_row + i);
      });
    }
  }
  return rows;
}

TEST(WeightRowOrderTest, FirstRowsOfTheSegmentsHoldTheFirstChannels) {
  SplitMix64 random(1);
  for (int iteration = 0; iteration < 300; ++iteration) {
    const auto k = static_cast<uint32_t>(1 + random.DrawBelow(20));
    const auto size = static_cast<uint32_t>(64 + 2 * random.DrawBelow(600));
    const WeightRowOrder order(*Code::Create(k, k, 0), MakeWavefrontConfig(size), kGateUpIndex);
    ASSERT_TRUE(order.IsInterleaved());
    const size_t length = order.GetSegmentLength();
    const std::vector<int32_t> all_rows = ListRows(random, order, k, length);
    ASSERT_EQ(std::ranges::count(all_rows, -1), k * length - 2 * size);

    for (const size_t row_count : {length, random.DrawBelow(length) / 16 * 16}) {
      const size_t channel_count = order.CountChannels(row_count);
      EXPECT_GE(2 * channel_count + 16, std::min<size_t>(2 * size, row_count * k));
      std::vector<int32_t> gate(channel_count);
      std::vector<int32_t> up(channel_count);
      order.GatherChannels(ListRows(random, order, k, row_count), 0, gate, up);
      for (size_t channel = 0; channel < channel_count; ++channel) {
        ASSERT_EQ(gate[channel], channel) << k << " " << size;
        ASSERT_EQ(up[channel], size + channel) << k << " " << size;
      }
    }
  }
}

TEST(WeightRowOrderTest, OtherMatricesAndVersion1HaveConsecutiveSegments) {
  SplitMix64 random(2);
  const Code code = *Code::Create(7, 7, 0);
  for (const auto& [config, index] :
       {std::pair(MakeWavefrontConfig(96), 0U), {model::kMicroModelConfig, kGateUpIndex}}) {
    const WeightRowOrder order(code, config, index);
    const std::vector<int32_t> rows = ListRows(random, order, 7, order.GetSegmentLength());
    for (size_t row = 0; row < rows.size(); ++row)
      EXPECT_EQ(rows[row],
                row < config.GetMatrixShape(index).row_count ? static_cast<int>(row) : -1);
  }
}

}  // namespace
}  // namespace codedlm::coding
