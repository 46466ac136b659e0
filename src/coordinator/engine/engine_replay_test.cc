#include "coordinator/engine/engine_fixture.h"

namespace codedlm::coordinator {
namespace {

class EngineReplayTest : public EngineFixture {
 protected:
  static constexpr uint32_t kAnswerLength = 100;

  // Replays the job "answer" on engine 1, with its first `token_count` tokens.
  void StartReplay(size_t token_count, bool is_required = false) {
    const InferenceJob& job = jobs_["answer"];
    const auto on_progress = [this](const ReplayProgress& progress) {
      is_impossible_ = progress.is_impossible;
      max_pass_sample_count_ = std::max(max_pass_sample_count_, progress.samples.size());
      samples_.resize(progress.first_index);
      for (const sampling::SampledToken& sample : progress.samples)
        samples_.push_back(sample.token);
    };
    const std::vector<TokenId>& answer = answers_["answer"];
    GetAuditor().UpdateReplays(
        {.started_jobs = {{.request_id = "answer",
                           .request = {job.tokens, job.parameters},
                           .is_required = is_required,
                           .on_progress = on_progress}},
         .appended_tokens = {{"answer", {answer.begin(), answer.begin() + token_count}}},
         .is_station_idle = !is_required});
  }

  void ComputeAnswer() {
    StartStation();
    StartJob(0, "answer", MakePrompt(1, 300), kAnswerLength);
    ExpectReferenceAnswers();
  }

  void ExpectAllSamples() {
    WaitUntil([&] { return samples_.size() == kAnswerLength; });
    EXPECT_EQ(samples_, answers_["answer"]);
  }

  Engine& GetAuditor() { return engines_[1]->engine; }

  std::vector<TokenId> samples_;
  size_t max_pass_sample_count_ = 0;
  bool is_impossible_ = false;
};

TEST_F(EngineReplayTest, SamplesEveryPositionWithoutTheCache) {
  resident_block_count_ = 0;
  ComputeAnswer();
  SetLie(3, testing::LieMode::kOffByOne);
  const size_t block_count = GetAuditor().GetCache().GetBlocks().size();
  const GeneratorStatus before = engines_[1]->status;
  StartReplay(kAnswerLength - 1);
  ExpectAllSamples();
  scheduler_.RunFor(std::chrono::milliseconds(200));
  EXPECT_EQ(GetAuditor().GetCache().GetBlocks().size(), block_count);
  const GeneratorStatus& after = engines_[1]->status;
  EXPECT_EQ(after.counters.cache_rounds, before.counters.cache_rounds);
  EXPECT_EQ(after.counters.prefilled_tokens, before.counters.prefilled_tokens);
  EXPECT_EQ(after.round_totals.busy_time, before.round_totals.busy_time) << "it can demote nobody";
}

TEST_F(EngineReplayTest, StartsNoRoundWhileTheStationIsBusyAndKeepsItsProgress) {
  resident_block_count_ = 0;
  ComputeAnswer();
  StartReplay(kAnswerLength - 1);
  WaitUntil([&] { return !samples_.empty(); });
  GetAuditor().UpdateReplays({.is_station_idle = false});
  const size_t sample_count = samples_.size();
  ASSERT_LT(sample_count, kAnswerLength);
  size_t request_count = 0;
  engines_[1]->filter.should_drop = [&](uint32_t /*slot*/, const Frame& frame) {
    proto::CoordinatorMessage message;
    request_count += message.ParseFromString(frame.header) && message.has_round() ? 1 : 0;
    return false;
  };
  scheduler_.RunFor(std::chrono::seconds(2));
  EXPECT_EQ(request_count, 0);
  const uint64_t round_count = engines_[1]->status.counters.weight_rounds;
  GetAuditor().UpdateReplays({.is_station_idle = true});
  ExpectAllSamples();
  scheduler_.RunFor(std::chrono::milliseconds(200));
  EXPECT_LT(engines_[1]->status.counters.weight_rounds - round_count, round_count / 2);
}

TEST_F(EngineReplayTest, OverdueReplayHasSmallPassesBesideAnswers) {
  ComputeAnswer();
  StartReplay(kAnswerLength - 1);
  GetAuditor().UpdateReplays({.is_station_idle = true, .is_beside_answers = true});
  ExpectAllSamples();
  EXPECT_EQ(max_pass_sample_count_, 8);
}

TEST_F(EngineReplayTest, RequiredReplayFollowsAnAnswerBesideOtherSessions) {
  ComputeAnswer();
  StartJob(1, "other", MakePrompt(2, 100), 200);
  StartReplay(0, /*is_required=*/true);
  const std::vector<TokenId>& answer = answers_["answer"];
  for (size_t count = 0; count + 1 < kAnswerLength; count += 9) {
    WaitUntil([&] { return samples_.size() == count + 1; });
    GetAuditor().UpdateReplays(
        {.appended_tokens = {{"answer", {&answer[count], &answer[count] + 9}}}});
  }
  ExpectAllSamples();
  ExpectReferenceAnswers();
}

TEST_F(EngineReplayTest, StatusCountsTheTokensOfOpenReplays) {
  ComputeAnswer();
  StartReplay(0, /*is_required=*/true);
  const GeneratorStatus& status = engines_[1]->status;
  WaitUntil([&] { return status.replayed_token_count == jobs_["answer"].tokens.size(); });
  GetAuditor().UpdateReplays({.stopped_ids = {"answer"}});
  WaitUntil([&] { return status.replayed_token_count == 0; });
}

TEST_F(EngineReplayTest, StopsAtATokenOutsideTheVocabulary) {
  ComputeAnswer();
  answers_["answer"][10] = UINT32_MAX;
  StartReplay(kAnswerLength - 1);
  WaitUntil([&] { return samples_.size() >= 11; });
  scheduler_.RunFor(std::chrono::seconds(1));
  EXPECT_EQ(samples_.size(), 11);
}

TEST_F(EngineReplayTest, ReplayBeyondTheMemoryIsReportedAsImpossible) {
  cache_bytes_[1] = 0;
  StartStation();
  jobs_["answer"] = {.tokens = MakePrompt(1, 4000), .prompt_token_count = 4000};
  StartReplay(0);
  EXPECT_TRUE(is_impossible_);
}

class EngineReplaySharingTest : public EngineFixture {
 protected:
  // The replay has no answer token, and a ceiling that no coordinator's memory could hold.
  void StartReplay(const std::string& id, const std::string& user, size_t prompt_size) {
    const auto on_progress = [this, id](const ReplayProgress& progress) {
      EXPECT_FALSE(progress.is_impossible) << id;
      if (!progress.samples.empty()) sampled_ids_.push_back(id);
    };
    engines_[1]->engine.UpdateReplays(
        {.started_jobs = {{.request_id = id,
                           .request = {MakePrompt(1, prompt_size), {.max_token_count = 1 << 20}},
                           .user = user,
                           .is_required = true,
                           .on_progress = on_progress}}});
  }

  std::vector<std::string> sampled_ids_;
};

TEST_F(EngineReplaySharingTest, UsersTakeTurns) {
  StartStation();
  for (int index = 0; index < 4; ++index) StartReplay(std::to_string(index), "ana", 200);
  StartReplay("other", "ben", 260);
  WaitUntil([&] { return sampled_ids_.size() == 2; });
  EXPECT_EQ(sampled_ids_, (std::vector<std::string>{"0", "other"}));
}

TEST_F(EngineReplaySharingTest, ShortReplayGetsMemoryBesideLongOnesThatHoldIt) {
  const MemoryPlan plan =
      *MakeMemoryPlan(model_.GetConfig(), code_, {kEngineCount, kMemoryBytes, kMemoryBytes, {}});
  cache_bytes_[1] = 9 * (plan.session_bytes + 2 * plan.block.value_bytes);
  StartStation();
  for (int index = 0; index < 8; ++index)
    StartReplay(std::to_string(index), "ana", 2 * model::kBlockPositions);
  StartReplay("short", "ana", 3);
  WaitUntil([&] { return std::ranges::count(sampled_ids_, "short") == 1; });
  scheduler_.RunFor(std::chrono::seconds(2));
  EXPECT_EQ(std::ranges::count(sampled_ids_, "7"), 0) << "the memory holds all long replays";
  engines_[1]->engine.UpdateReplays({.stopped_ids = {"0", "1", "2", "3", "4", "5", "6", "short"}});
  WaitUntil([&] { return std::ranges::count(sampled_ids_, "7") == 1; });
}

TEST_F(EngineReplayTest, LogitsOfAPassFitTheCacheMemory) {
  const MemoryPlan plan =
      *MakeMemoryPlan(model_.GetConfig(), code_, {kEngineCount, kMemoryBytes, kMemoryBytes, {}});
  cache_bytes_[1] = plan.head_row_bytes * 20 * 8 - plan.write_back_bytes;
  ComputeAnswer();
  const uint64_t spare_bytes = GetAuditor().GetCache().GetSpareBytes();
  network_.SetOptions({.delay = {std::chrono::milliseconds(20), std::chrono::milliseconds(20)}});
  StartReplay(kAnswerLength - 1);
  scheduler_.RunFor(std::chrono::milliseconds(200));
  EXPECT_LE(GetAuditor().GetCache().GetSpareBytes(), spare_bytes - 20 * plan.head_row_bytes);
  ExpectAllSamples();
  EXPECT_EQ(max_pass_sample_count_, 20);
}

TEST_F(EngineReplaySharingTest, LaterReplaysDoNotOvertakeALongOneForever) {
  const MemoryPlan plan =
      *MakeMemoryPlan(model_.GetConfig(), code_, {kEngineCount, kMemoryBytes, kMemoryBytes, {}});
  constexpr size_t kLongTokenCount = 1000;
  cache_bytes_[1] = plan.GetReplayBytes(kLongTokenCount) * 3 / 2;
  StartStation();
  StartReplay("0", "user 0", 3);
  StartReplay("long", "analyst", kLongTokenCount);
  for (int index = 1; index < 4; ++index) {
    StartReplay(std::to_string(index), fmt::format("user {}", index), 3);
    scheduler_.RunFor(std::chrono::seconds(1));
    engines_[1]->engine.UpdateReplays({.stopped_ids = {std::to_string(index - 1)}});
  }
  WaitUntil([&] { return std::ranges::count(sampled_ids_, "long") == 1; });
}

TEST_F(EngineReplayTest, DistrustedPeersSupplyNeitherBlocksNorSlices) {
  StartStation();
  const std::vector<TokenId> prompt = MakePrompt(1, 500);
  StartJob(0, "first", prompt, 2);
  ExpectReferenceAnswers();
  const uint64_t slice_token_count = SumCounter(&GeneratorCounters::slice_tokens);
  ASSERT_GT(slice_token_count, 0);
  for (uint32_t id = 0; id < kEngineCount; ++id) {
    for (uint32_t other = 0; other < kEngineCount; ++other)
      self_checks_[id].failures->RaiseCount(other, 1);
    self_checks_[id].failures->ApplyLedger(epochs_, UINT32_MAX);
  }
  scheduler_.RunFor(std::chrono::milliseconds(300));
  for (const uint32_t owner : {0, 1}) {
    StartJob(owner, std::to_string(owner), prompt, 2);
    ExpectReferenceAnswers();
    EXPECT_EQ(cached_counts_[std::to_string(owner)], 0);
  }
  EXPECT_EQ(SumCounter(&GeneratorCounters::slice_tokens), slice_token_count);
}

}  // namespace
}  // namespace codedlm::coordinator
