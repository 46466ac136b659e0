#include "kernels/narrow_attention.h"

#include <gmock/gmock.h>

#include <cmath>
#include <numeric>
#include <set>

#include "base/bytes.h"
#include "kernels/instruction_set_fixture.h"

namespace codedlm::kernels {
namespace {

// A narrow block's steps, followed by the memory of its mean key.
struct StepsWithMean {
  NarrowSteps steps;
  std::array<int8_t, kMaxHeadSize> mean_key;
};

double DecodeStepCode(uint8_t code) { return std::ldexp(8 + code % 8, code / 8 - 19); }

int64_t MultiplyQ15(int64_t left, int64_t right) { return (left * right + (1 << 14)) >> 15; }

class NarrowAttentionTest : public InstructionSetTest {
 protected:
  static constexpr std::array<size_t, 5> kHeadSizes = {16, 48, 64, 128, 256};

  Buffer<NarrowQuery> DrawQueries(size_t count, size_t head_size, int min_step, int max_step) {
    Buffer<NarrowQuery> queries(count);
    for (NarrowQuery& query : queries) {
      query.Assign(DrawValues<int8_t>(head_size, -127, 127),
                   DrawValues<uint8_t>(1, min_step, max_step)[0]);
    }
    return queries;
  }

  static std::vector<int8_t> PackKeys(const std::vector<int8_t>& digits) {
    std::vector<int8_t> tile(GetNarrowKeyTileSize(digits.size() / kTilePositions));
    PackNarrowKeyTile(digits, tile.data());
    return tile;
  }

  static std::vector<int8_t> PackValues(const std::vector<int8_t>& digits) {
    std::vector<int8_t> tile(GetNarrowValueTileSize(digits.size() / kTilePositions));
    PackNarrowValueTile(digits, tile.data());
    return tile;
  }

  // Returns the checksum of the product.
  static uint32_t ExpectExactScores(const std::vector<int8_t>& keys,
                                    const Buffer<NarrowQuery>& queries) {
    const size_t head_size = keys.size() / kTilePositions;
    const std::vector tile = PackKeys(keys);
    Buffer<BlockVector<int32_t>> scores(queries.size());
    const uint32_t checksum =
        ComputeNarrowScores({tile.data(), head_size, tile.data()}, queries, scores);
    for (size_t query = 0; query < queries.size(); ++query) {
      BlockVector<int32_t> expected;
      for (size_t position = 0; position < kTilePositions; ++position) {
        const int8_t* values = queries[query].values.data();
        expected[position] =
            std::inner_product(values, values + head_size, &keys[position * head_size],
                               std::accumulate(values, values + head_size, 0) >> 1);
      }
      EXPECT_EQ(scores[query], expected) << head_size << " channels, query " << query;
    }
    return checksum;
  }

  // Returns the checksum of the product.
  uint32_t ExpectExactSums(const std::vector<int8_t>& values, size_t query_count, int min_weight) {
    const size_t head_size = values.size() / kTilePositions;
    std::vector sums = DrawValues<int32_t>(query_count * head_size, -1000, 1000);
    std::vector expected = sums;
    Buffer<NarrowWeights> weights(query_count);
    for (size_t query = 0; query < query_count; ++query) {
      std::ranges::copy(DrawValues<uint8_t>(kTilePositions, min_weight, 255),
                        weights[query].bytes.begin());
      weights[query].shift = DrawValues<int32_t>(1, 0, 8)[0];
      weights[query].bias_correction = 0;
      for (size_t position = 0; position < kTilePositions; ++position) {
        const int32_t weight = weights[query].bytes[position] << weights[query].shift;
        weights[query].bias_correction -= 8 * weights[query].bytes[position];
        for (size_t i = 0; i < head_size; ++i) {
          expected[query * head_size + i] += weight * values[position * head_size + i];
        }
      }
    }
    const std::vector tile = PackValues(values);
    const uint32_t checksum =
        AccumulateNarrowValueSums({tile.data(), head_size, tile.data()}, weights, sums);
    EXPECT_EQ(sums, expected) << head_size << " channels, " << query_count << " queries";
    return checksum;
  }

  StepsWithMean DrawSteps(int min_exponent, int max_exponent) {
    StepsWithMean block;
    std::ranges::copy(DrawValues<uint8_t>(kTilePositions, 1, 255), block.steps.key_scales.begin());
    std::ranges::copy(DrawValues<uint8_t>(kTilePositions, 1, 255),
                      block.steps.value_scales.begin());
    std::ranges::copy(DrawValues<int8_t>(kMaxHeadSize, -127, 127), block.mean_key.begin());
    block.steps.key_exponent = DrawValues<uint8_t>(1, min_exponent, max_exponent)[0];
    block.steps.value_exponent = DrawValues<uint8_t>(1, min_exponent, max_exponent)[0];
    block.steps.mean_step =
        DrawValues<uint8_t>(1, 0, std::min(8 * block.steps.key_exponent + 7, 255))[0];
    return block;
  }

  BlockVector<int32_t> DrawScores(int32_t limit) {
    BlockVector<int32_t> scores;
    std::ranges::copy(DrawValues<int32_t>(kTilePositions, -limit, limit), scores.begin());
    return scores;
  }
};

CODEDLM_INSTANTIATE_FOR_INSTRUCTION_SETS(NarrowAttentionTest);

TEST_P(NarrowAttentionTest, UnpackingRestoresEveryDigit) {
  for (const size_t head_size : kHeadSizes) {
    const std::vector keys = DrawValues<int8_t>(GetTileSize(head_size), -16, 15);
    const std::vector values = DrawValues<int8_t>(GetTileSize(head_size), -8, 7);
    std::vector<int8_t> digits(keys.size());
    UnpackNarrowKeyTile(PackKeys(keys).data(), digits);
    EXPECT_EQ(digits, keys);
    UnpackNarrowValueTile(PackValues(values).data(), digits);
    EXPECT_EQ(digits, values);
  }
}

TEST_P(NarrowAttentionTest, ProductsAndTheirChecksumsAreExact) {
  for (const size_t head_size : kHeadSizes) {
    for (const size_t query_count : {1, 2, 3, 4, 5, 7, 10, 19, 32}) {
      const std::vector keys = DrawValues<int8_t>(GetTileSize(head_size), -16, 15);
      const std::vector values = DrawValues<int8_t>(GetTileSize(head_size), -8, 7);
      const uint32_t checksum = ExpectExactScores(keys, DrawQueries(query_count, head_size, 0, 0)) +
                                ExpectExactSums(values, query_count, 0);
      EXPECT_EQ(checksum,
                ComputeNarrowChecksum(PackKeys(keys).data(), PackValues(values).data(), head_size));
    }
  }
}

TEST_P(NarrowAttentionTest, LargestOperandsDoNotSaturate) {
  Buffer<NarrowQuery> queries(2);
  queries[0].Assign(std::vector<int8_t>(kMaxHeadSize, 127), 0);
  queries[1].Assign(std::vector<int8_t>(kMaxHeadSize, -127), 0);
  for (const int8_t digit : {-16, 15}) {
    ExpectExactScores(std::vector(GetTileSize(kMaxHeadSize), digit), queries);
    ExpectExactSums(std::vector<int8_t>(GetTileSize(kMaxHeadSize), digit / 2), 5, 255);
  }
}

// Two changes cancel only if they change the checksum by opposite amounts.
TEST_P(NarrowAttentionTest, ChecksumDetectsEveryChangeOfOneOrTwoBits) {
  constexpr size_t kHeadSize = 16;
  constexpr size_t kKeySize = GetNarrowKeyTileSize(kHeadSize);
  std::vector bytes = DrawValues<int8_t>(kKeySize + GetNarrowValueTileSize(kHeadSize), -128, 127);
  const uint32_t checksum = ComputeNarrowChecksum(bytes.data(), &bytes[kKeySize], kHeadSize);
  std::set<uint32_t> changes = {0};
  for (size_t bit = 0; bit < 8 * bytes.size(); ++bit) {
    const auto mask = static_cast<int8_t>(1 << bit % 8);
    bytes[bit / 8] ^= mask;
    const uint32_t change =
        ComputeNarrowChecksum(bytes.data(), &bytes[kKeySize], kHeadSize) - checksum;
    bytes[bit / 8] ^= mask;
    ASSERT_FALSE(changes.contains(-change)) << bit;
    changes.insert(change);
  }
}

// Expects that each digit is within half a step, and that each position needs its whole step.
void ExpectNearestDigits(const std::vector<double>& real_values, const std::vector<int8_t>& digits,
                         const std::array<uint8_t, kTilePositions>& scales, int exponent, int limit,
                         double tolerance) {
  const size_t head_size = digits.size() / kTilePositions;
  const double unit = std::ldexp(1, exponent - kNarrowExponentBias);
  for (size_t position = 0; position < kTilePositions; ++position) {
    const double step = scales[position] * unit;
    double peak = 0;
    for (size_t i = position * head_size; i < (position + 1) * head_size; ++i) {
      ASSERT_TRUE(digits[i] >= -limit && digits[i] < limit);
      ASSERT_NEAR((digits[i] + 0.5) * step, real_values[i], step / 2 + tolerance);
      peak = std::max(peak, std::abs(real_values[i]));
    }
    ASSERT_LE((step - unit) * limit, peak + tolerance);
  }
}

TEST_P(NarrowAttentionTest, NarrowingIsWithinHalfAStep) {
  for (const size_t head_size : kHeadSizes) {
    for (const auto [min_code, max_code, min_value] : std::vector<std::array<int, 3>>{
             {100, 115, -127}, {0, 255, -127}, {255, 255, 127}, {0, 0, -1}, {64, 64, 120}}) {
      const std::vector codes = DrawValues<uint8_t>(kTilePositions, min_code, max_code);
      std::vector keys = DrawValues<int8_t>(GetTileSize(head_size), min_value, 127);
      std::vector values = keys;
      std::vector<double> real_values;
      for (size_t i = 0; i < keys.size(); ++i) {
        real_values.push_back(keys[i] * DecodeStepCode(codes[i / head_size]));
      }
      StepsWithMean block;
      NarrowKeys(keys, codes.data(), block.steps);
      NarrowValues(values, codes.data(), block.steps);
      const double tolerance = std::ldexp(1, std::ranges::max(codes) / 8 - kNarrowExponentBias);
      ExpectNearestDigits(real_values, values, block.steps.value_scales, block.steps.value_exponent,
                          8, tolerance);

      const double mean_step = DecodeStepCode(block.steps.mean_step);
      std::vector<double> remaining_mean(head_size);
      for (size_t i = 0; i < keys.size(); ++i) {
        real_values[i] -= block.mean_key[i % head_size] * mean_step;
        remaining_mean[i % head_size] += real_values[i] / kTilePositions;
      }
      EXPECT_THAT(remaining_mean, testing::Each(testing::DoubleNear(0, mean_step + tolerance)));
      ExpectNearestDigits(real_values, keys, block.steps.key_scales, block.steps.key_exponent, 16,
                          tolerance);
    }
  }
}

// weigh_block of docs/reference/arithmetic.md.
NarrowBlockSummary WeighBlockPlainly(const StepsWithMean& block, size_t head_size,
                                     const NarrowQuery& query, const BlockVector<int32_t>& scores,
                                     BlockVector<int16_t>& weights) {
  const NarrowSteps& steps = block.steps;
  std::vector<int64_t> scaled;
  for (size_t i = 0; i < kTilePositions; ++i) scaled.push_back(scores[i] * steps.key_scales[i]);
  const int64_t mantissa = 8 + query.step % 8;
  const int shift = std::max(28 - query.step / 8 - steps.key_exponent, 0);
  const int64_t mean_score = std::inner_product(
      block.mean_key.data(), block.mean_key.data() + head_size, query.values.data(), int64_t{0});
  const int64_t logit = (mean_score * mantissa * (8 + steps.mean_step % 8) >>
                         std::max(28 - query.step / 8 - steps.mean_step / 8, 0)) +
                        (std::ranges::max(scaled) * mantissa >> (shift + 4));
  NarrowBlockSummary summary = {.level = static_cast<int32_t>((logit >> 10) + 1)};
  for (size_t i = 0; i < kTilePositions; ++i) {
    int64_t x = std::min<int64_t>((std::ranges::max(scaled) - scaled[i]) >> shift, 32767);
    x = std::min<int64_t>(MultiplyQ15(x, mantissa << 11) + summary.level * 1024 - logit, 16383);
    const int64_t f = (x & 1023) << 5;
    const int64_t e = (32767 - MultiplyQ15(f, 22027 - MultiplyQ15(f, 5680))) >> (x >> 10);
    weights[i] = static_cast<int16_t>(MultiplyQ15(e, steps.value_scales[i] << 7));
    summary.mass += e;
  }
  summary.max_weight = std::ranges::max(weights);
  return summary;
}

TEST_P(NarrowAttentionTest, BlockSoftmaxFollowsItsDefinition) {
  constexpr size_t kQueryCount = 11;
  for (int trial = 0; trial < 200; ++trial) {
    const size_t head_size = kHeadSizes[trial % kHeadSizes.size()];
    const bool is_extreme = trial % 2 == 0;
    const StepsWithMean block = is_extreme ? DrawSteps(0, 35) : DrawSteps(8, 12);
    const Buffer<NarrowQuery> queries = is_extreme ? DrawQueries(kQueryCount, head_size, 0, 255)
                                                   : DrawQueries(kQueryCount, head_size, 64, 96);
    Buffer<BlockVector<int32_t>> scores;
    for (size_t i = 0; i < kQueryCount; ++i) scores.push_back(DrawScores(((1 << 19) >> i) - 1));
    Buffer<BlockVector<int32_t>> scratch = scores;
    Buffer<BlockVector<int16_t>> weights(kQueryCount);
    std::vector<NarrowBlockSummary> summaries(2 * kQueryCount);
    WeighNarrowBlock(block.steps, head_size, queries, scratch, weights, summaries.data(), 2);
    for (size_t i = 0; i < kQueryCount; ++i) {
      BlockVector<int16_t> expected_weights;
      const NarrowBlockSummary expected =
          WeighBlockPlainly(block, head_size, queries[i], scores[i], expected_weights);
      ASSERT_EQ(weights[i], expected_weights) << trial;
      ASSERT_THAT(summaries[2 * i],
                  testing::FieldsAre(expected.level, expected.mass, expected.max_weight,
                                     block.steps.value_exponent, 0, 0));
    }
  }
}

TEST_P(NarrowAttentionTest, RoundingFollowsItsDefinition) {
  for (uint8_t shift = 0; shift <= 16; ++shift) {
    Buffer<BlockVector<int16_t>> relative_weights(1);
    std::ranges::copy(DrawValues<int16_t>(kTilePositions, 0, std::min((256 << shift) - 1, 32640)),
                      relative_weights[0].begin());
    const NarrowBlockSummary summary = {.right_shift = shift, .left_shift = 3};
    Buffer<NarrowWeights> weights(1);
    RoundNarrowWeights(relative_weights, &summary, 1, weights);
    uint32_t sum = 0;
    for (size_t i = 0; i < kTilePositions; ++i) {
      const int expected = std::min((relative_weights[0][i] + (1 << shift >> 1)) >> shift, 255);
      ASSERT_EQ(weights[0].bytes[i], expected) << int{shift};
      sum += expected << 3;
    }
    EXPECT_EQ(weights[0].shift, 3);
    EXPECT_EQ(weights[0].GetSum(), sum);
  }
}

// Flat and peaked contexts up to the longest, with steps from the whole range.
TEST_P(NarrowAttentionTest, WeightsOfAContextStayWithinTheirBounds) {
  constexpr size_t kHeadSize = 16;
  for (int trial = 0; trial < 60; ++trial) {
    const size_t block_count = trial < 4 ? 2046 : trial;
    const bool is_flat = trial % 2 == 0;
    const Buffer<NarrowQuery> queries = DrawQueries(1, kHeadSize, 0, is_flat ? 0 : 255);
    std::vector<NarrowBlockSummary> summaries(block_count);
    Buffer<BlockVector<int16_t>> relative_weights(block_count);
    for (size_t i = 0; i < block_count; ++i) {
      StepsWithMean block = trial % 4 < 2 ? DrawSteps(4, 4) : DrawSteps(0, 35);
      if (trial % 4 == 0) block.steps.value_scales.fill(255);
      BlockVector<int32_t> scores = DrawScores(is_flat ? 0 : 30'000);
      WeighNarrowBlock(block.steps, kHeadSize, queries, {&scores, 1}, {&relative_weights[i], 1},
                       &summaries[i], 1);
    }
    std::vector scores = DrawValues<int32_t>(128, -1000, 1000);
    const std::vector steps = DrawValues<uint8_t>(128, 0, trial % 4 < 2 ? 7 : 255);
    std::vector<uint16_t> byte_weights(128);
    ComputeAttentionWeights({scores, steps, steps, queries[0].step, 65, summaries}, byte_weights);
    uint64_t sum = std::accumulate(byte_weights.begin(), byte_weights.end(), uint64_t{0});
    for (size_t i = 0; i < block_count; ++i) {
      NarrowWeights weights;
      RoundNarrowWeights({&relative_weights[i], 1}, &summaries[i], 1, {&weights, 1});
      ASSERT_LE(std::ranges::max(weights.bytes) << weights.shift, UINT16_MAX) << trial;
      sum += weights.GetSum();
    }
    EXPECT_LE(sum, kMaxAttentionWeightSum) << trial;
    if (trial % 4 == 0) {
      EXPECT_GT(sum, kMaxAttentionWeightSum / 4) << trial;
    }
  }
}

// Returns the base-2 logit of each position, for a query whose product with the mean key is 0.
std::vector<double> ComputeRealLogits(const NarrowSteps& steps, uint8_t query_step,
                                      const BlockVector<int32_t>& scores) {
  std::vector<double> logits;
  for (size_t i = 0; i < kTilePositions; ++i) {
    logits.push_back(std::ldexp(DecodeStepCode(query_step) * scores[i] * steps.key_scales[i],
                                steps.key_exponent - kNarrowExponentBias));
  }
  return logits;
}

// The digits themselves have errors of about 10%, so the softmax may add 1%.
TEST_P(NarrowAttentionTest, WeightsOfAContextAreWithinOnePercentOfARealSoftmax) {
  constexpr size_t kBlockCount = 62;
  constexpr uint8_t kStep = 100;
  NarrowQuery query;
  query.Assign(std::vector<int8_t>(16, 0), kStep);
  for (const int32_t score_limit : {0, 100, 1000, 4000}) {
    std::vector<NarrowBlockSummary> summaries(kBlockCount);
    Buffer<BlockVector<int16_t>> relative_weights(kBlockCount);
    std::vector<double> expected;
    double total = 1;  // One 8-bit position has the logit 0.
    for (size_t block = 0; block < kBlockCount; ++block) {
      const StepsWithMean steps = DrawSteps(11, 13);
      BlockVector<int32_t> scores = DrawScores(score_limit);
      for (const double logit : ComputeRealLogits(steps.steps, kStep, scores)) {
        total += std::exp2(logit);
        expected.push_back(std::exp2(logit + steps.steps.value_exponent - kNarrowExponentBias) *
                           steps.steps.value_scales[expected.size() % kTilePositions]);
      }
      WeighNarrowBlock(steps.steps, 16, {&query, 1}, {&scores, 1}, {&relative_weights[block], 1},
                       &summaries[block], 1);
    }
    int32_t byte_score = 0;
    uint16_t byte_weight = 0;
    const Scale scale = ComputeAttentionWeights(
        {{&byte_score, 1}, {&kStep, 1}, {&kStep, 1}, kStep, 1, summaries}, {&byte_weight, 1});
    double error = 0;
    double power = 0;
    for (size_t i = 0; i < expected.size(); ++i) {
      const size_t block = i / kTilePositions;
      NarrowWeights weights;
      RoundNarrowWeights({&relative_weights[block], 1}, &summaries[block], 1, {&weights, 1});
      const double weight = std::ldexp(weights.bytes[i % kTilePositions] * scale.mantissa,
                                       weights.shift + scale.exponent);
      error += std::pow(weight - expected[i] / total, 2);
      power += std::pow(expected[i] / total, 2);
    }
    EXPECT_LT(std::sqrt(error / power), 0.01) << score_limit;
  }
}

}  // namespace
}  // namespace codedlm::kernels
