#include <gmock/gmock.h>

#include "coordinator/engine/engine_fixture.h"

namespace codedlm::coordinator {
namespace {

using std::chrono::milliseconds;
using std::chrono::seconds;

// The devices hold exactly the station's block capacity, and no block is resident.
class EngineDeviceMemoryTest : public EngineFixture {
 protected:
  static constexpr uint32_t kOwnerBlockCount = 12;

  EngineDeviceMemoryTest() {
    resident_block_count_ = 0;
    block_capacity_ = kEngineCount * kOwnerBlockCount;
    tuning_.spreads_prompts = false;
    SetDeviceMemory(/*session_count=*/kEngineCount);
  }

  // As in CountDeviceBlocks, each session's first block is larger than the others.
  void SetDeviceMemory(uint32_t session_count) {
    const MemoryPlan plan =
        *MakeMemoryPlan(model_.GetConfig(), code_, {kEngineCount, kMemoryBytes, kMemoryBytes, {}});
    // shard_bytes is an estimate within 2%. The margin must not add room for a block.
    const uint64_t margin_bytes = plan.shard_bytes / 50;
    EXPECT_LT(margin_bytes, plan.block.share_bytes);
    device_memory_bytes_ = plan.shard_bytes + margin_bytes +
                           session_count * plan.first_block.share_bytes +
                           (block_capacity_ - session_count) * plan.block.share_bytes;
  }

  std::string StartJobWithBlocks(uint32_t owner, uint32_t block_count, uint32_t answer_length = 2) {
    std::string id = fmt::format("job{}", jobs_.size());
    StartJob(owner, id, MakePrompt(jobs_.size(), block_count * model::kBlockPositions + 1),
             answer_length);
    return id;
  }

  void FillDevices() {
    for (uint32_t owner = 0; owner < kEngineCount; ++owner)
      StartJobWithBlocks(owner, kOwnerBlockCount);
    ExpectReferenceAnswers();
  }

  // A standby keeps its copy until StopJob, and no owner's limit counts those blocks.
  void FillDevicesWithStandbyCopies() {
    for (uint32_t owner = 0; owner < kEngineCount; ++owner) {
      const std::string id = StartJobWithBlocks(owner, kOwnerBlockCount, 10);
      engines_[owner]->engine.SetStandby(id, (owner + 1) % kEngineCount);
    }
    ExpectReferenceAnswers();
  }

  void ExpectAnswersWithoutPause() {
    std::string pause_reasons;
    WaitUntil([&] {
      for (const auto& [id, node] : engines_) pause_reasons += node->status.pause_reason;
      return !pause_reasons.empty() || std::ranges::all_of(jobs_, [&](const auto& entry) {
        return answers_[entry.first].size() == entry.second.parameters.max_token_count;
      });
    });
    ASSERT_EQ(pause_reasons, "");
    ExpectReferenceAnswers();
    // A device that rejects a share causes a repair.
    EXPECT_EQ(SumCounter(&GeneratorCounters::repaired_block_shares), 0);
  }
};

TEST_F(EngineDeviceMemoryTest, BlocksOfFinishedJobsDelayNoWrite) {
  StartStation();
  FillDevicesWithStandbyCopies();
  for (uint32_t i = 0; i < 2 * kEngineCount; ++i)
    StartJobWithBlocks(i % kEngineCount, kOwnerBlockCount);
  ExpectAnswersWithoutPause();
}

TEST_F(EngineDeviceMemoryTest, OthersUseTheMemoryOfAPausedOwnersSession) {
  StartStation();
  FillDevices();
  const std::string paused_id = StartJobWithBlocks(2, kOwnerBlockCount, 40);
  WaitForTokens(paused_id, 1);
  engines_[2]->loop.PauseTasks();
  auto paused_job = jobs_.extract(paused_id);
  scheduler_.RunFor(seconds(2));
  for (const uint32_t owner : {0, 1}) {
    const std::string id = fmt::format("half{}", owner);
    StartJob(owner, id, MakePrompt(100 + owner, block_capacity_ / 2 * model::kBlockPositions), 40);
  }
  ExpectAnswersWithoutPause();

  // The owner learns of the evictions, and computes the blocks again.
  jobs_.insert(std::move(paused_job));
  engines_[2]->loop.ResumeTasks();
  ExpectReferenceAnswers();
  EXPECT_GT(engines_[2]->status.counters.recomputed_tokens, 0);
  EXPECT_THAT(accused_slots_, ::testing::IsEmpty());
}

TEST_F(EngineDeviceMemoryTest, OwnerLearnsThatAnUnusedBlockWasEvicted) {
  StartStation();
  FillDevices();
  engines_[2]->loop.PauseTasks();
  scheduler_.RunFor(seconds(7));
  for (const uint32_t owner : {0, 1}) StartJobWithBlocks(owner, block_capacity_ / 2);
  ExpectAnswersWithoutPause();
  engines_[2]->loop.ResumeTasks();
  scheduler_.RunFor(seconds(1));
  const BlockCache& cache = engines_[2]->engine.GetCache();
  ASSERT_EQ(cache.GetBlocks().size(), kOwnerBlockCount);
  for (const auto& [name, block] : cache.GetBlocks()) EXPECT_FALSE(cache.IsStored(block));
}

TEST_F(EngineDeviceMemoryTest, ReconnectionLeavesUnusedBlocksEvictable) {
  StartStation();
  FillDevicesWithStandbyCopies();
  for (uint32_t owner = 0; owner < kEngineCount; ++owner) {
    for (uint32_t slot = 0; slot < kDeviceCount; ++slot)
      network_.ResetConnections(owner, kEngineCount + slot);
  }
  WaitUntilReady(kDeviceCount);
  StartJobWithBlocks(0, kOwnerBlockCount);
  ExpectAnswersWithoutPause();
}

TEST_F(EngineDeviceMemoryTest, BrokenLinkBetweenOwnersRaisesNoLimit) {
  SetDeviceMemory(/*session_count=*/2 * kEngineCount);
  StartStation();
  FillDevices();
  network_.PartitionNodes(1, 2);
  scheduler_.RunFor(seconds(10));
  for (const auto& [id, node] : engines_) EXPECT_EQ(node->status.block_limit, kOwnerBlockCount);
  for (uint32_t i = 0; i < 3 * kEngineCount; ++i)
    StartJobWithBlocks(i % kEngineCount, kOwnerBlockCount / 2);
  ExpectAnswersWithoutPause();
}

TEST_F(EngineDeviceMemoryTest, WaitingPromptsLeaveRoomForATakeover) {
  StartStation();
  for (uint32_t owner = 0; owner < kEngineCount; ++owner)
    StartJobWithBlocks(owner, kOwnerBlockCount, 60);
  engines_[2]->engine.SetStandby("job2", 0);
  WaitForTokens("job2", 1);
  for (const uint32_t owner : {0, 1}) StartJobWithBlocks(owner, kOwnerBlockCount / 2, 60);
  engines_.erase(2);
  scheduler_.RunFor(milliseconds(300));
  ResumeJob(0, "job2");
  uint32_t reserved_block_count = 0;
  for (const auto& [id, node] : engines_)
    reserved_block_count += node->engine.GetSessions().GetLoad().reserved_block_count();
  EXPECT_EQ(reserved_block_count, block_capacity_);
  ExpectAnswersWithoutPause();
}

}  // namespace
}  // namespace codedlm::coordinator
