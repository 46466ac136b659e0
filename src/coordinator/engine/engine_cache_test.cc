#include <gmock/gmock.h>

#include "coordinator/cache/cache_round.h"
#include "coordinator/engine/engine_fixture.h"

namespace codedlm::coordinator {
namespace {

using std::chrono::seconds;
using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::IsEmpty;

// By default no block is resident, so every full block is read from the devices.
class EngineCacheTest : public EngineFixture {
 protected:
  EngineCacheTest() { resident_block_count_ = 0; }
};

class ResidentBudgetTest : public EngineFixture, public ::testing::WithParamInterface<uint64_t> {};

TEST_P(ResidentBudgetTest, GivesTheReferenceTokensWithinTheBudget) {
  resident_block_count_ = GetParam();
  StartStation();
  StartJob(0, "long", MakePrompt(1, 500), 80);
  StartJob(0, "short", MakePrompt(2, 60), 80);
  ExpectReferenceAnswers();
  const model::KvLayout layout(model_.GetConfig());
  const uint64_t block_bytes = layout.GetBlockValueSize();
  const uint64_t max_bytes =
      std::min(GetParam() * block_bytes,
               2 * block_bytes + 9 * layout.GetSealedLayout(1).GetBlockValueSize());
  EXPECT_LE(engines_[0]->status.resident_cache_bytes, max_bytes);
  // Blocks differ in size, so only a budget that holds all of them is used exactly.
  EXPECT_GT(engines_[0]->status.resident_cache_bytes + (GetParam() < 11 ? block_bytes : 1),
            max_bytes);
  EXPECT_EQ(SumCounter(&GeneratorCounters::cache_rounds) > 0, GetParam() < 11);
  EXPECT_EQ(SumCounter(&GeneratorCounters::recomputed_tokens), 0);
}

INSTANTIATE_TEST_SUITE_P(BlockCounts, ResidentBudgetTest, ::testing::Values(0, 1, 5, 100));

TEST_F(EngineCacheTest, OnlyOneOfEquallyLongSessionsLosesBlocks) {
  constexpr size_t kSessionCount = 4;
  const model::KvLayout layout(model_.GetConfig());
  const size_t session_bytes =
      layout.GetBlockValueSize() + 7 * layout.GetSealedLayout(1).GetBlockValueSize();
  resident_block_count_ = (2 * kSessionCount - 1) * session_bytes / 2 / layout.GetBlockValueSize();
  tuning_.spreads_prompts = false;
  StartStation();
  for (size_t i = 0; i < kSessionCount; ++i)
    StartJob(0, fmt::format("job{}", i), MakePrompt(i, 8 * model::kBlockPositions), 63);
  WaitForTokens("job3", 15);
  const auto& sessions = engines_[0]->engine.GetSessions().GetAdmittedSessions();
  ASSERT_EQ(sessions.size(), kSessionCount);
  EXPECT_EQ(std::ranges::count_if(sessions,
                                  [](const auto& session) {
                                    return session->sequence->FindCommonSlots().has_value();
                                  }),
            1);
  ExpectReferenceAnswers();
}

TEST_F(EngineCacheTest, RemovesThePaddingOfCodesThatDoNotDivideABlock) {
  code_ = *coding::Code::Create(kDeviceCount, 9, 2);
  StartStation();
  StartJob(0, "job", MakePrompt(1, 300), 20);
  ExpectReferenceAnswers();
}

// A round that started earlier would not ask the devices whose acknowledgements are under way.
TEST_F(EngineCacheTest, BlockStaysResidentBrieflyForItsLastAcknowledgement) {
  StartStation();
  engines_[0]->filter.should_drop = [](uint32_t slot, const Frame&) { return slot == 13; };
  StartJob(0, "job", MakePrompt(1, model::kBlockPositions), 4);
  ExpectReferenceAnswers();
  scheduler_.RunFor(seconds(1));
  EXPECT_EQ(SumCounter(&GeneratorCounters::cache_rounds), 0);
  EXPECT_EQ(engines_[0]->status.resident_cache_bytes, 0);
}

// Each of the pass's groups of rows would run cache rounds of its own, one after the other.
TEST_F(EngineCacheTest, BlockThatIsEvictedDuringAPassIsStillReadLocally) {
  tuning_.spreads_prompts = false;
  tuning_.max_pass_row_count = model::kBlockPositions;
  StartStation();
  StartJob(0, "job", MakePrompt(1, 2 * model::kBlockPositions - 1), 1);
  const BlockCache& cache = engines_[0]->engine.GetCache();
  WaitUntil([&] { return cache.GetResidentBytes() > 0; });
  WaitUntil([&] { return cache.GetResidentBytes() == 0; });
  ASSERT_THAT(answers_["job"], IsEmpty());
  ExpectReferenceAnswers();
  EXPECT_EQ(SumCounter(&GeneratorCounters::cache_rounds), 0);
}

TEST_F(EngineCacheTest, ExcludesLiarsInAttentionRounds) {
  StartStation();
  SetLie(1, testing::LieMode::kOffByOne, testing::LieScope::kAttention);
  SetLie(6, testing::LieMode::kZeroSum, testing::LieScope::kAttention);
  StartJob(0, "job", MakePrompt(1, 100), 20);
  ExpectReferenceAnswers();
  EXPECT_THAT(accused_slots_, ElementsAre(1, 6));
}

TEST_F(EngineCacheTest, PausesWhileEveryDeviceLiesAboutAttention) {
  StartStation();
  StartJob(0, "job", MakePrompt(1, 100), 40);
  WaitForTokens("job", 20);
  for (uint32_t slot = 0; slot < kDeviceCount; ++slot) {
    SetLie(slot, testing::LieMode::kRandomInRange, testing::LieScope::kAttention);
  }
  engines_[0]->engine.StopJob("job");
  StartJob(0, "long", MakePrompt(2, 1000), 2);
  WaitUntil([&] { return !engines_[0]->status.pause_reason.empty(); });
  EXPECT_THAT(engines_[0]->status.pause_reason, HasSubstr("attention cache"));
  for (uint32_t slot = 0; slot < kDeviceCount; ++slot) SetLie(slot, testing::LieMode::kNone);
  ResumeJob(0, "job");
  ExpectReferenceAnswers();
  EXPECT_THAT(accused_slots_, IsEmpty());
}

TEST_F(EngineCacheTest, SimultaneousOwnersComputeASharedPrefixOnce) {
  StartStation();
  for (uint32_t i = 0; i < 6; ++i) {
    std::vector<TokenId> prompt = MakePrompt(1, 5 * model::kBlockPositions + 10);
    prompt.back() = i;
    StartJob(2 - i % 3, fmt::format("job{}", i), prompt, 3);
  }
  ExpectReferenceAnswers();
  EXPECT_EQ(SumCounter(&GeneratorCounters::prefilled_tokens), 5 * model::kBlockPositions + 6 * 10);
  EXPECT_EQ(SumCounter(&GeneratorCounters::cached_tokens), 5 * 5 * model::kBlockPositions);
}

TEST_F(EngineCacheTest, StandbyWaitsForAPrefixWhoseSharesAreWrittenLate) {
  tuning_.spreads_prompts = false;
  StartStation();
  scheduler_.RunFor(std::chrono::seconds(20));  // No block counts as lost just after a start.
  const std::vector<TokenId> prompt = MakePrompt(1, 2 * model::kBlockPositions + 10);
  StartJob(0, "first", prompt, 3);
  engines_[0]->engine.SetStandby("first", 1);
  WaitUntil([&] {
    const auto& sessions = engines_[0]->engine.GetSessions().GetAdmittedSessions();
    return !sessions.empty() && sessions[0]->sequence->GetComputedCount() > 0;
  });
  for (uint32_t slot = 0; slot < kDeviceCount; ++slot) network_.BlockLink(0, kEngineCount + slot);
  scheduler_.RunFor(std::chrono::milliseconds(5));
  StartJob(1, "second", prompt, 3);
  scheduler_.RunFor(std::chrono::seconds(1));
  network_.HealPartitions();
  ExpectReferenceAnswers();
  EXPECT_EQ(cached_counts_["second"], 2 * model::kBlockPositions);
}

TEST_F(EngineCacheTest, FollowUpOnAnotherOwnerReusesTheAnswerAndMakesItResident) {
  resident_block_count_ = 100;
  StartStation();
  StartJob(0, "first", MakePrompt(1, 100), 40);
  ExpectReferenceAnswers();
  std::vector<TokenId> prompt = jobs_["first"].tokens;
  prompt.insert(prompt.end(), answers_["first"].begin(), answers_["first"].end());
  StartJob(1, "second", prompt, 30);
  ExpectReferenceAnswers();
  EXPECT_EQ(cached_counts_["first"], 0);
  EXPECT_EQ(cached_counts_["second"], prompt.size() - 1);
  const model::KvLayout layout(model_.GetConfig());
  EXPECT_EQ(engines_[1]->status.resident_cache_bytes,
            layout.GetBlockValueSize() + layout.GetSealedLayout(1).GetBlockValueSize());
}

TEST_F(EngineCacheTest, ScopesShareOnlyTheSharedPrefixes) {
  shared_prefixes_ = {MakePrompt(2, 200), MakePrompt(1, 2 * model::kBlockPositions)};
  StartStation();
  const std::vector<TokenId> prompt = MakePrompt(1, 4 * model::kBlockPositions + 1);
  StartJob(0, "first", prompt, 1, "alice");
  ExpectReferenceAnswers();
  StartJob(0, "same owner", prompt, 1, "bob");
  StartJob(1, "other owner", prompt, 1, "carol");
  StartJob(2, "same user", prompt, 1, "alice");
  ExpectReferenceAnswers();
  EXPECT_EQ(cached_counts_["same owner"], 2 * model::kBlockPositions);
  EXPECT_EQ(cached_counts_["other owner"], 2 * model::kBlockPositions);
  EXPECT_EQ(cached_counts_["same user"], 4 * model::kBlockPositions);
}

TEST_F(EngineCacheTest, WholeBlockPromptStillComputesItsLastToken) {
  StartStation();
  StartJob(0, "first", MakePrompt(1, 2 * model::kBlockPositions), 2);
  ExpectReferenceAnswers();
  StartJob(0, "second", MakePrompt(1, 2 * model::kBlockPositions), 2);
  ExpectReferenceAnswers();
  EXPECT_EQ(cached_counts_["second"], model::kBlockPositions);
}

TEST_F(EngineCacheTest, EvictsTheEndOfTheOldestSequenceFirst) {
  tuning_.spreads_prompts = false;  // Otherwise the peers know the evicted blocks.
  block_capacity_ = 3 * 4;
  StartStation();
  for (const char* id : {"old", "new"}) {
    StartJob(0, id, MakePrompt(jobs_.size(), 3 * model::kBlockPositions + 1), 1);
    ExpectReferenceAnswers();
  }
  StartJob(0, "repeated", jobs_["old"].tokens, 1);
  ExpectReferenceAnswers();
  EXPECT_EQ(cached_counts_["repeated"], model::kBlockPositions);
}

TEST_F(EngineCacheTest, EvictsStandbyCopiesBeforeOwnBlocks) {
  block_capacity_ = 3 * 4;
  StartStation();
  StartJob(0, "own", MakePrompt(1, 3 * model::kBlockPositions + 1), 1);
  ExpectReferenceAnswers();
  StartJob(1, "other", MakePrompt(2, 3 * model::kBlockPositions + 1), 10);
  engines_[1]->engine.SetStandby("other", 0);
  WaitForTokens("other", 10);
  engines_[1]->engine.StopJob("other");
  scheduler_.RunFor(seconds(5));
  StartJob(0, "repeated", jobs_["own"].tokens, 1);
  ExpectReferenceAnswers();
  EXPECT_EQ(cached_counts_["repeated"], 3 * model::kBlockPositions);
}

TEST_F(EngineCacheTest, SessionsWaitForMemory) {
  block_capacity_ = 3 * 4;
  StartStation();
  StartJob(0, "first", MakePrompt(1, 170), 30);
  StartJob(0, "second", MakePrompt(2, 170), 30);
  WaitForTokens("first", 29);
  EXPECT_EQ(engines_[0]->status.waiting_job_count, 1);
  EXPECT_THAT(answers_["second"], IsEmpty());
  ExpectReferenceAnswers();
}

class RepairTest : public EngineFixture, public ::testing::WithParamInterface<uint64_t> {};

TEST_P(RepairTest, RebuiltSharesAreCorrectDespiteLiars) {
  resident_block_count_ = GetParam();
  StartStation();
  SetLie(12, testing::LieMode::kOffByOne, testing::LieScope::kRebuild);
  SetLie(13, testing::LieMode::kRandomInRange, testing::LieScope::kRebuild);
  StartJob(0, "job", MakePrompt(1, 400), 200);
  WaitForTokens("job", 5);
  disks_[1] = {};
  StartDevice(0);
  StartDevice(1);
  WaitUntil([&] { return SumCounter(&GeneratorCounters::repaired_block_shares) >= 12; });
  WaitUntilReady(kDeviceCount - accused_slots_.size());
  // Only a bare quorum remains, which includes the rebuilt devices.
  for (uint32_t slot = 2; slot < 6; ++slot) devices_.erase(slot);
  ASSERT_LT(answers_["job"].size(), 150);
  ExpectReferenceAnswers();
  EXPECT_EQ(SumCounter(&GeneratorCounters::recomputed_tokens), 0);
  EXPECT_THAT(accused_slots_, ElementsAre(12, 13));
}

INSTANTIATE_TEST_SUITE_P(BlockCounts, RepairTest, ::testing::Values(0, 3));

TEST_F(EngineCacheTest, RepairKeepsToItsRate) {
  tuning_.repair_bytes_per_second = 1000;
  StartStation();
  StartJob(0, "job", MakePrompt(1, 400), 100);
  WaitForTokens("job", 1);
  StartDevice(0);
  scheduler_.RunFor(seconds(2));
  const DeviceReport report = engines_[0]->status.devices[0];
  EXPECT_EQ(report.state, DeviceState::kRebuilding);
  EXPECT_EQ(report.missing_block_count, 6);
  ExpectReferenceAnswers();
}

TEST_F(EngineCacheTest, DeviceThatKeepsRestartingDoesNotStarveTheRepairOfAnother) {
  tuning_.repair_bytes_per_second = 4000;
  StartStation();
  StartJob(0, "job", MakePrompt(1, 1000), 7000);
  WaitForTokens("job", 1);
  for (auto& [slot, node] : devices_) node->faults.SetConfig({.throttle = {1, 200, 200}});
  StartDevice(1);
  const PeriodicTimer timer(engines_[0]->loop, seconds(2), [&] { StartDevice(0); });
  scheduler_.RunFor(seconds(1));
  const auto is_repaired = [&] { return engines_[0]->status.devices[1].missing_block_count == 0; };
  ASSERT_FALSE(is_repaired());
  // It takes 6.5 s alone, and each block now has two shares to send.
  EXPECT_TRUE(scheduler_.RunUntil(is_repaired, seconds(20)));
}

TEST_F(EngineCacheTest, RecomputesAfterEveryDeviceRestarts) {
  StartStation();
  StartJob(0, "job", MakePrompt(1, 200), 40);
  WaitForTokens("job", 20);
  for (uint32_t slot = 0; slot < kDeviceCount; ++slot) StartDevice(slot);
  ExpectReferenceAnswers();
  EXPECT_GE(SumCounter(&GeneratorCounters::recomputed_tokens), 200);
}

TEST_F(EngineCacheTest, RecomputesWhileOneDeviceKeepsRestarting) {
  StartStation();
  StartJob(0, "job", MakePrompt(1, 200), 40);
  WaitForTokens("job", 20);
  for (uint32_t slot = 0; slot < kDeviceCount; ++slot) StartDevice(slot);
  for (int restart_count = 0; restart_count < 10; ++restart_count) {
    scheduler_.RunFor(seconds(1));
    StartDevice(0);
  }
  EXPECT_EQ(answers_["job"].size(), 40);
  ExpectReferenceAnswers();
}

// The parameter is the mode of a second liar.
class WithheldCacheShareTest : public EngineCacheTest,
                               public ::testing::WithParamInterface<testing::LieMode> {};

// A paused owner loses its jobs, which cancels their rounds before they can time out.
TEST_P(WithheldCacheShareTest, RecomputesWithoutReportingAPause) {
  StartStation();
  StartJob(0, "first", MakePrompt(1, 200), 1);
  ExpectReferenceAnswers();
  const uint32_t restart_count = GetParam() == testing::LieMode::kNone ? 4 : 3;
  for (uint32_t slot = 2; slot < 2 + restart_count; ++slot) StartDevice(slot);
  WaitUntilReady(kDeviceCount);
  SetLie(1, GetParam(), testing::LieScope::kAttention);
  engines_[0]->filter.should_drop = [](uint32_t slot, const Frame& frame) {
    proto::CoordinatorMessage message;
    return slot == 0 && message.ParseFromString(frame.header) && message.has_round();
  };
  StartJob(0, "second", MakePrompt(1, 200), 20);
  const std::string& pause_reason = engines_[0]->status.pause_reason;
  WaitUntil([&] { return answers_["second"].size() == 20 || !pause_reason.empty(); });
  EXPECT_THAT(pause_reason, IsEmpty());
  ExpectReferenceAnswers();
}

INSTANTIATE_TEST_SUITE_P(LieModes, WithheldCacheShareTest,
                         ::testing::Values(testing::LieMode::kNone, testing::LieMode::kOffByOne,
                                           testing::LieMode::kWithholdShare));

TEST_F(EngineCacheTest, WithheldSharesOfSeveralFetchRoundsCauseNoPause) {
  tuning_.spreads_prompts = false;
  StartStation();
  const size_t block_count = 2 * GetFetchBlockCount(model::KvLayout(model_.GetConfig())) + 2;
  const size_t prefix_length = block_count * model::kBlockPositions;
  StartJob(0, "first", MakePrompt(1, prefix_length + 1), 1);
  ExpectReferenceAnswers();
  for (const uint32_t slot : {11, 12, 13}) StartDevice(slot);
  WaitUntilReady(kDeviceCount);
  engines_[0]->filter.should_drop = [](uint32_t slot, const Frame& frame) {
    proto::CoordinatorMessage message;
    return slot < 2 && message.ParseFromString(frame.header) && message.has_round();
  };
  StartJob(0, "second", MakePrompt(1, prefix_length + 40), 4);
  const std::string& pause_reason = engines_[0]->status.pause_reason;
  WaitUntil([&] { return answers_["second"].size() == 4 || !pause_reason.empty(); });
  EXPECT_THAT(pause_reason, IsEmpty());
  ExpectReferenceAnswers();
}

TEST_F(EngineCacheTest, BriefPartitionOfARequiredDeviceCausesNoRecomputation) {
  StartStation();
  StartJob(0, "job", MakePrompt(1, 200), 40);
  WaitForTokens("job", 20);
  for (uint32_t slot = 1; slot < 5; ++slot) StartDevice(slot);
  network_.BlockLink(0, kEngineCount);
  scheduler_.RunFor(std::chrono::milliseconds(2500));
  network_.HealPartitions();
  ExpectReferenceAnswers();
  EXPECT_EQ(SumCounter(&GeneratorCounters::recomputed_tokens), 0);
}

TEST_F(EngineCacheTest, StandbyTakesOverWithoutRecomputing) {
  StartStation();
  StartJob(0, "job", MakePrompt(1, 600), 40);
  engines_[0]->engine.SetStandby("job", 1);
  WaitForTokens("job", 20);
  scheduler_.RunFor(std::chrono::milliseconds(5));
  engines_.erase(0);
  answers_["job"].resize(18);  // The last tokens were not committed.
  ResumeJob(1, "job");
  ExpectReferenceAnswers();
  EXPECT_EQ(SumCounter(&GeneratorCounters::recomputed_tokens), 0);
}

// As when an owner and its standby fail together.
TEST_F(EngineCacheTest, MovePastTheStandbyRecomputesOnlyTheOpenBlock) {
  StartStation();
  StartJob(0, "job", MakePrompt(1, 100), 40);
  engines_[0]->engine.SetStandby("job", 1);
  WaitForTokens("job", 24);
  engines_[0]->engine.StopJob("job");
  ResumeJob(2, "job");
  ExpectReferenceAnswers();
  const uint64_t recomputed_count = SumCounter(&GeneratorCounters::recomputed_tokens);
  EXPECT_LT(recomputed_count, model::kBlockPositions);
  EXPECT_GT(recomputed_count, 0);
}

TEST_F(EngineCacheTest, StandbyKeepsItsOpenBlockWhileCommitsAreDelayed) {
  StartStation();
  StartJob(0, "job", MakePrompt(1, model::kBlockPositions - 15), 60);
  engines_[0]->engine.SetStandby("job", 1);
  WaitForTokens("job", 10);
  engines_[0]->engine.SetLagState({.committed_block_indexes = {{"job", 0}}});
  WaitForTokens("job", 50);
  engines_.erase(0);
  answers_["job"].resize(10);  // The committed tokens end in the first block.
  ResumeJob(1, "job");
  ExpectReferenceAnswers();
  EXPECT_EQ(SumCounter(&GeneratorCounters::recomputed_tokens), 0);
}

TEST_F(EngineCacheTest, TakeoverNeedsNoCacheRoundIfTheRoundTripIsLong) {
  tuning_.spreads_prompts = false;
  resident_block_count_ = 3;
  StartStation();
  scheduler_.RunFor(seconds(6));  // The round trip of 2 ms is known by then.
  // These blocks fill the standby's budget, and make room for the copies.
  StartJob(1, "finished", MakePrompt(2, 3 * model::kBlockPositions + 1), 1);
  ExpectReferenceAnswers();
  StartJob(0, "job", MakePrompt(1, 2 * model::kBlockPositions + 1), 60);
  engines_[0]->engine.SetStandby("job", 1);
  WaitUntil([&] { return engines_[1]->engine.GetSessions().GetLoad().defers_moves(); });
  scheduler_.RunFor(std::chrono::milliseconds(250));
  EXPECT_THAT(engines_[0]->engine.GetSessions().ListStaleStandbyRequests(),
              ::testing::ElementsAre("job"));
  WaitUntil([&] { return engines_[0]->engine.GetSessions().ListStaleStandbyRequests().empty(); });
  WaitForTokens("job", answers_["job"].size() + 1);
  scheduler_.RunFor(std::chrono::milliseconds(5));  // The standby receives its position.
  engines_.erase(0);
  ResumeJob(1, "job");
  ExpectReferenceAnswers();
  EXPECT_EQ(SumCounter(&GeneratorCounters::cache_rounds), 0);
  EXPECT_EQ(SumCounter(&GeneratorCounters::recomputed_tokens), 0);
}

TEST_F(EngineCacheTest, AnswersOfAFailedOwnerShareOnePassWithTheOthersIfTheRoundTripIsLong) {
  StartStation();
  scheduler_.RunFor(seconds(6));
  StartJob(1, "own", MakePrompt(1, 1), 40);
  for (const std::string id : {"first", "second"}) {
    StartJob(0, id, MakePrompt(id.size(), 1), 40);
    engines_[0]->engine.SetStandby(id, 1);
  }
  WaitForTokens("second", 10);
  engines_.erase(0);
  WaitForTokens("own", answers_["own"].size() + 1);
  scheduler_.RunFor(std::chrono::milliseconds(10));  // Its next pass is ahead of theirs.
  const size_t own_count = answers_["own"].size();
  const size_t second_count = answers_["second"].size();
  ResumeJob(1, "first");
  ResumeJob(1, "second");
  EXPECT_TRUE(engines_[1]->engine.GetSessions().GetLoad().defers_moves());
  WaitForTokens("own", own_count + 1);
  EXPECT_EQ(answers_["second"].size(), second_count + 1);
  EXPECT_FALSE(engines_[1]->engine.GetSessions().GetLoad().defers_moves());
  ExpectReferenceAnswers();
}

TEST_F(EngineCacheTest, NewStandbyGetsNothingDuringTheFirstPassAfterAFailover) {
  StartStation();
  scheduler_.RunFor(seconds(6));
  StartJob(1, "own", MakePrompt(1, 1), 60);
  engines_[1]->engine.SetStandby("own", 2);
  for (const std::string id : {"first", "second"}) {
    StartJob(0, id, MakePrompt(id.size(), 1), 60);
    engines_[0]->engine.SetStandby(id, 1);
  }
  WaitForTokens("second", 10);
  engines_.erase(0);
  scheduler_.RunFor(std::chrono::milliseconds(5));  // The standby receives the last positions.
  for (uint32_t slot = 0; slot < kDeviceCount; ++slot)
    network_.PartitionNodes(1, kEngineCount + slot);
  ResumeJob(1, "first");
  ResumeJob(1, "second");
  engines_[1]->engine.SetStandby("first", 2);
  const StandbyStore& standby = engines_[2]->engine.GetSessions().GetStandbyStore();
  scheduler_.RunFor(std::chrono::milliseconds(300));
  EXPECT_FALSE(standby.HasSession("first"));
  EXPECT_TRUE(engines_[1]->engine.GetSessions().ListStaleStandbyRequests().contains("own"));
  network_.HealPartitions();
  WaitUntil([&] { return standby.HasSession("first"); });
  ExpectReferenceAnswers();
}

TEST_F(EngineCacheTest, TakeoverDoesNotWaitForTheFormerOwnersNewestBlock) {
  StartStation();
  StartJob(0, "job", MakePrompt(1, model::kBlockPositions - 20), 40);
  engines_[0]->engine.SetStandby("job", 1);
  WaitForTokens("job", 21);  // This pass has sealed the first block.
  network_.PartitionNodes(0, 1);
  engines_[0]->engine.StopJob("job");
  ResumeJob(1, "job");
  scheduler_.RunFor(std::chrono::milliseconds(200));
  EXPECT_GT(answers_["job"].size(), 21);
  ExpectReferenceAnswers();
}

TEST_F(EngineCacheTest, FormerOwnerTakesAnAnswerBackWithoutRecomputation) {
  StartStation();
  StartJob(0, "job", MakePrompt(1, 90), 40);
  WaitForTokens("job", 10);
  engines_[0]->engine.StopJob("job");
  scheduler_.RunFor(seconds(1));  // Its next owner fails at once.
  ResumeJob(0, "job");
  ExpectReferenceAnswers();
  EXPECT_EQ(SumCounter(&GeneratorCounters::recomputed_tokens), 0);
}

TEST_F(EngineCacheTest, StandbyKeepsAFinishedAnswerWhoseLastTokensAreNotCommitted) {
  StartStation();
  StartJob(0, "job", MakePrompt(1, 90), 20);
  engines_[0]->engine.SetStandby("job", 1);
  WaitForTokens("job", 20);
  scheduler_.RunFor(seconds(4));  // The owner's store stalls, until the request moves.
  engines_.erase(0);
  answers_["job"].resize(17);
  ResumeJob(1, "job");
  ExpectReferenceAnswers();
  EXPECT_EQ(SumCounter(&GeneratorCounters::recomputed_tokens), 0);
}

TEST_F(EngineCacheTest, TakeoverWithoutAStandbyRecomputes) {
  tuning_.spreads_prompts = false;  // Otherwise the peers know the blocks of the prompt.
  StartStation();
  StartJob(0, "job", MakePrompt(1, 200), 40);
  WaitForTokens("job", 20);
  engines_.erase(0);
  ResumeJob(1, "job");
  ExpectReferenceAnswers();
  EXPECT_EQ(SumCounter(&GeneratorCounters::recomputed_tokens), 219);
}

using EngineRepairTest = EngineFixture;

// Each block is on 12 devices, but only a bare quorum has both, and one of those withholds it.
TEST_F(EngineRepairTest, UrgentRepairReplacesARateLimitedOneThatWaitsForAWithheldShare) {
  resident_block_count_ = 0;
  tuning_.spreads_prompts = false;
  StartStation();
  std::map<std::string, uint32_t> block_indexes;
  bool is_withholding = false;
  engines_[0]->filter.should_drop = [&](uint32_t slot, const Frame& frame) {
    proto::CoordinatorMessage message;
    message.ParseFromString(frame.header);
    if (is_withholding) return slot == 13 && message.round().has_cache();
    if (!message.has_store_block()) return false;
    return slot / 2 ==
           block_indexes.emplace(message.store_block().names(), block_indexes.size()).first->second;
  };
  const std::vector<TokenId> prompt = MakePrompt(1, 2 * model::kBlockPositions + 1);
  StartJob(0, "first", prompt, 1);
  ExpectReferenceAnswers();
  scheduler_.RunFor(std::chrono::seconds(10));
  is_withholding = true;
  const TimePoint start_time = scheduler_.GetTime();
  StartJob(0, "second", prompt, 1);
  ExpectReferenceAnswers();
  EXPECT_EQ(cached_counts_["second"], 2 * model::kBlockPositions);
  EXPECT_LT(scheduler_.GetTime() - start_time, std::chrono::seconds(5));
}

}  // namespace
}  // namespace codedlm::coordinator
