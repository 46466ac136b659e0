#include "coordinator/engine/layer_attention.h"

#include <gtest/gtest.h>

#include "base/temporary_directory.h"
#include "coding/evidence.h"
#include "coding/packed_integers.h"
#include "model/presets.h"

namespace codedlm::coordinator {
namespace {

constexpr size_t kBlockBytes = 128 << 10;  // One layer of `13b`, which has 8 KV heads.

TEST(CountAttentionTasksTest, OneRowGivesEachOfFourThreadsEquallyManyHeads) {
  for (size_t block_count = 2; block_count <= 128; ++block_count) {
    const size_t task_count = CountAttentionTasks(block_count * kBlockBytes, 4, 8);
    EXPECT_TRUE(task_count == 4 || task_count == 8) << block_count << " blocks: " << task_count;
  }
}

TEST(CountAttentionTasksTest, OneThreadSplitsOnlyLongContexts) {
  EXPECT_EQ(CountAttentionTasks(4 * kBlockBytes, 1, 8), 1);
  EXPECT_EQ(CountAttentionTasks(15 * kBlockBytes, 1, 8), 2);
  EXPECT_EQ(CountAttentionTasks(63 * kBlockBytes, 1, 8), 8);
}

TEST(CountAttentionTasksTest, SmallModelUsesOneThread) {
  EXPECT_EQ(CountAttentionTasks(8 << 10, 4, 2), 1);
}

TEST(RoundScoreCountTest, ShareOfTheLargestRoundFitsOneFrameForEveryCode) {
  const model::ModelConfig config = *model::GetPresetConfig("13b");
  for (uint32_t data_shard_count = 1; data_shard_count <= 12; ++data_shard_count) {
    const coding::CacheCodec codec(*coding::Code::Create(14, data_shard_count, 1), config);
    const uint32_t block_count =
        GetMaxRoundScoreCount(data_shard_count) / model::kBlockPositions / config.head_count;
    const coding::RoundShape shape =
        codec.GetRoundShape(coding::CacheOperation::kScores, 0, 1, block_count);
    EXPECT_LE(coding::ComputePackedSizeBound(shape.GetShareValueCount()), 32 << 20)
        << data_shard_count;
  }
}

TEST(RoundBlockCountTest, EvidenceOfTheLargestRoundFitsOneFile) {
  const model::ModelConfig config = *model::GetPresetConfig("13b");
  const coding::CacheCodec codec(*coding::Code::Create(11, 6, 2), config);
  const TemporaryDirectory directory;
  const size_t layer_bytes = model::KvLayout(config).GetLayerValueSize();
  const uint32_t block_count = GetMaxRoundBlockCount(layer_bytes);
  const size_t share_bytes = coding::ComputePackedSizeBound(
      codec.GetRoundShape(coding::CacheOperation::kScores, 0, 1, block_count).GetShareValueCount());
  coding::Evidence evidence{
      .round = coding::CacheRoundDescription{
          .tokens = std::vector<TokenId>(block_count * model::kBlockPositions, 100'000),
          .block_layers = std::vector(block_count, Bytes(layer_bytes))}};
  for (uint32_t slot = 0; slot < 11; ++slot) evidence.shares[slot] = Bytes(share_bytes);
  EXPECT_TRUE(coding::WriteEvidenceFile(directory.GetPath() / "evidence", evidence).IsOk());
}

}  // namespace
}  // namespace codedlm::coordinator
