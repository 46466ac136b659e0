#include <gmock/gmock.h>

#include "coordinator/engine/engine_fixture.h"

namespace codedlm::coordinator {
namespace {

class EngineSpreadingTest : public EngineFixture {
 protected:
  EngineSpreadingTest() : EngineFixture(4) {
    tuning_.lanes = {.max_lane_count = 2, .min_lane_row_count = 8};
    tuning_.max_pass_row_count = 30;
  }

  uint64_t GetSliceTokenCount(uint32_t id) { return engines_[id]->status.counters.slice_tokens; }

  // Returns the time until the first token of a new prompt on engine 0.
  Duration MeasurePrompt(size_t token_count) {
    const std::string id = fmt::format("job{}", jobs_.size());
    const TimePoint start_time = scheduler_.GetTime();
    StartJob(0, id, MakePrompt(jobs_.size(), token_count), 2);
    WaitForTokens(id, 1);
    return scheduler_.GetTime() - start_time;
  }

  // Starts a long prompt on engine 0, and returns while its peers are in the middle of a slice.
  void StartSpreadPrompt() {
    StartJob(0, "long", MakePrompt(1, 900), 3);
    WaitUntil([&] { return engines_[0]->engine.GetCache().GetBlocks().size() >= 2; });
    scheduler_.RunFor(std::chrono::milliseconds(8));
    ASSERT_THAT(answers_["long"], ::testing::IsEmpty());
  }

  void TearDown() override {
    for (const auto& [id, node] : engines_) {
      EXPECT_THAT(node->status.damage_counts, ::testing::Each(0)) << id;
    }
  }
};

TEST_F(EngineSpreadingTest, IdlePeersComputeTwoThirdsOfAPrompt) {
  StartStation();
  const Duration spread_time = MeasurePrompt(700);
  ExpectReferenceAnswers();
  EXPECT_GT(GetSliceTokenCount(1), 170);
  EXPECT_GT(GetSliceTokenCount(2), 170);
  EXPECT_EQ(SumCounter(&GeneratorCounters::prefilled_tokens), 700);
  EXPECT_EQ(SumCounter(&GeneratorCounters::cache_rounds), 0);

  engines_.erase(1);
  engines_.erase(2);
  EXPECT_GT(MeasurePrompt(700), spread_time * 3 / 2);
}

TEST_F(EngineSpreadingTest, OwnersThatAskEachOtherAtOnceAllFinish) {
  StartStation();
  for (uint32_t i = 0; i < 7; ++i) {
    StartJob(i % 3, fmt::format("job{}", i), MakePrompt(i, 9 + 53 * i), 5);
  }
  ExpectReferenceAnswers();
}

TEST_F(EngineSpreadingTest, PeersWithManyAnswersComputeSlices) {
  StartStation();
  for (uint32_t i = 0; i < 24; ++i) StartJob(i % 3, fmt::format("job{}", i), MakePrompt(i, 1), 30);
  WaitForTokens("job0", 2);
  MeasurePrompt(400);
  EXPECT_LT(answers_["job1"].size(), 30);
  ExpectReferenceAnswers();
  EXPECT_GT(GetSliceTokenCount(1), 80);
  EXPECT_GT(GetSliceTokenCount(2), 80);
}

TEST_F(EngineSpreadingTest, FollowUpOnAnotherOwnerFetchesItsContextOnce) {
  tuning_.spreads_prompts = false;
  StartStation();
  std::vector<TokenId> prompt = MakePrompt(1, 400);
  StartJob(0, "first", {prompt.begin(), prompt.begin() + 200}, 1);
  ExpectReferenceAnswers();
  StartJob(1, "follow-up", prompt, 1);
  ExpectReferenceAnswers();
  EXPECT_EQ(cached_counts_["follow-up"], 200);
  // One fetch round for each layer has all three blocks.
  EXPECT_EQ(SumCounter(&GeneratorCounters::cache_rounds), model_.GetConfig().layer_count);
}

TEST_F(EngineSpreadingTest, KilledPeerCostsOnePass) {
  StartStation();
  StartSpreadPrompt();
  engines_.erase(1);
  ExpectReferenceAnswers();
  EXPECT_GT(GetSliceTokenCount(2), 300);
  EXPECT_EQ(SumCounter(&GeneratorCounters::prefilled_tokens), 900);
}

TEST_F(EngineSpreadingTest, PausedPeerIsDroppedAndUsedAgainLater) {
  StartStation();
  StartSpreadPrompt();
  const TimePoint pause_time = scheduler_.GetTime();
  engines_[2]->loop.PauseTasks();
  WaitForTokens("long", 1);
  EXPECT_LT(scheduler_.GetTime() - pause_time, std::chrono::milliseconds(2500));

  engines_[2]->loop.ResumeTasks();
  scheduler_.RunFor(std::chrono::seconds(5));
  const uint64_t earlier_count = GetSliceTokenCount(2);
  MeasurePrompt(1200);
  ExpectReferenceAnswers();
  EXPECT_GT(GetSliceTokenCount(2), earlier_count);
}

TEST_F(EngineSpreadingTest, ResponsivePeerWithoutProgressIsDropped) {
  StartStation();
  StartSpreadPrompt();
  const TimePoint partition_time = scheduler_.GetTime();
  for (uint32_t slot = 0; slot < kDeviceCount; ++slot) {
    network_.PartitionNodes(1, kEngineCount + slot);
  }
  WaitForTokens("long", 1);
  EXPECT_LT(scheduler_.GetTime() - partition_time, std::chrono::milliseconds(2500));
  ExpectReferenceAnswers();
}

TEST_F(EngineSpreadingTest, PeerThatReceivesNothingDelaysNoPrompt) {
  StartStation();
  for (uint32_t node = 0; node < kEngineCount + kDeviceCount; ++node) network_.BlockLink(node, 1);
  scheduler_.RunFor(std::chrono::milliseconds(1500));
  EXPECT_LT(MeasurePrompt(200), std::chrono::seconds(1));
  ExpectReferenceAnswers();
}

TEST_F(EngineSpreadingTest, DemotedPeerIsDroppedAtOnceAndGetsNoSlices) {
  StartStation();
  StartSpreadPrompt();
  for (uint32_t slot = 0; slot < kDeviceCount; ++slot) {
    network_.PartitionNodes(1, kEngineCount + slot);
  }
  engines_[1]->engine.SetLagState({.is_demoted = true});
  const size_t block_count = engines_[0]->engine.GetCache().GetBlocks().size();
  scheduler_.RunFor(std::chrono::milliseconds(800));
  EXPECT_GT(engines_[0]->engine.GetCache().GetBlocks().size(), block_count + 2);

  network_.HealPartitions();
  scheduler_.RunFor(std::chrono::seconds(5));
  const uint64_t earlier_count = GetSliceTokenCount(1);
  MeasurePrompt(700);
  ExpectReferenceAnswers();
  EXPECT_EQ(GetSliceTokenCount(1), earlier_count);
}

TEST_F(EngineSpreadingTest, PeersReleaseTheSlicesOfAPausedOwner) {
  StartStation();
  StartSpreadPrompt();
  engines_[0]->loop.PauseTasks();
  scheduler_.RunFor(std::chrono::milliseconds(1500));
  const uint64_t earlier_count = GetSliceTokenCount(2);
  ResumeJob(1, "long");
  ExpectReferenceAnswers();
  EXPECT_EQ(cached_counts_["long"], 2 * model::kBlockPositions);
  EXPECT_GT(GetSliceTokenCount(2), earlier_count + 250);
}

TEST_F(EngineSpreadingTest, StoppedJobReleasesItsPeers) {
  StartStation();
  StartSpreadPrompt();
  engines_[0]->engine.StopJob("long");
  jobs_.erase("long");
  scheduler_.RunFor(std::chrono::milliseconds(300));
  const uint64_t earlier_count = GetSliceTokenCount(2);
  StartJob(1, "next", MakePrompt(2, 90), 2);
  ExpectReferenceAnswers();
  EXPECT_EQ(GetSliceTokenCount(0), 30);
  EXPECT_EQ(GetSliceTokenCount(2), earlier_count + 30);
}

TEST_F(EngineSpreadingTest, PeersReceiveACachedContextOnlyIfEnoughRowsFollow) {
  StartStation();
  std::vector<TokenId> prompt = MakePrompt(1, 1800);
  StartJob(0, "first", {prompt.begin(), prompt.begin() + 640}, 1);
  ExpectReferenceAnswers();
  engines_.erase(1);
  engines_.erase(2);
  engines_[1] = std::make_unique<EngineNode>(*this, 1);
  WaitUntilReady(kDeviceCount);

  StartJob(0, "short", {prompt.begin(), prompt.begin() + 670}, 1);
  WaitForTokens("short", 1);
  scheduler_.RunFor(std::chrono::milliseconds(300));
  EXPECT_EQ(engines_[1]->status.resident_cache_bytes, 0);
  StartJob(0, "long", prompt, 1);
  ExpectReferenceAnswers();
  EXPECT_GT(GetSliceTokenCount(1), 200);
}

TEST_F(EngineSpreadingTest, PeerWithOtherBlockNamesContributesNothing) {
  StartStation();
  engines_.erase(1);
  secret_ = ComputeDigest(ViewBytes("another secret"));
  engines_[1] = std::make_unique<EngineNode>(*this, 1);
  WaitUntilReady(kDeviceCount);
  MeasurePrompt(200);
  ExpectReferenceAnswers();
  EXPECT_EQ(GetSliceTokenCount(1), 0);
  EXPECT_GT(GetSliceTokenCount(2), 60);
}

TEST_F(EngineSpreadingTest, RecoveryOfAnAnswerIsSpread) {
  StartStation();
  StartJob(0, "job", MakePrompt(1, 200), 40);
  WaitForTokens("job", 30);
  engines_.clear();
  StartStation();
  ResumeJob(1, "job");
  ExpectReferenceAnswers();
  EXPECT_GT(SumCounter(&GeneratorCounters::slice_tokens), 120);
}

TEST_F(EngineSpreadingTest, OwnersThatWaitForASharedPrefixComputeSlicesOfIt) {
  StartStation();
  for (uint32_t id = 0; id < kEngineCount; ++id) {
    std::vector<TokenId> prompt = MakePrompt(1, 640);
    prompt.push_back(id);
    StartJob(id, fmt::format("job{}", id), prompt, 2);
  }
  ExpectReferenceAnswers();
  EXPECT_EQ(SumCounter(&GeneratorCounters::prefilled_tokens), 643);
  EXPECT_GT(SumCounter(&GeneratorCounters::slice_tokens), 320);
}

}  // namespace
}  // namespace codedlm::coordinator
