#include <gmock/gmock.h>

#include "coordinator/engine/engine_fixture.h"

namespace codedlm::coordinator {
namespace {

using std::chrono::milliseconds;
using std::chrono::seconds;
using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::IsEmpty;

class EngineRoundsTest : public EngineFixture {};

// Returns a filter that leaves the rounds of one matrix with k shares, but without a quorum.
auto DropRequestsBeyondNineDevices(uint32_t matrix_index) {
  return [matrix_index](uint32_t slot, const Frame& frame) {
    proto::CoordinatorMessage message;
    return slot > 8 && message.ParseFromString(frame.header) && message.round().has_weights() &&
           message.round().weights().matrix_index() == matrix_index;
  };
}

TEST_F(EngineRoundsTest, ExcludesExactlyTheLiars) {
  StartStation();
  SetLie(2, testing::LieMode::kOffByOne);
  SetLie(11, testing::LieMode::kRandomInRange);
  StartJob(0, "job", MakePrompt(1, 20), 20);
  ExpectReferenceAnswers();
  EXPECT_THAT(accused_slots_, ElementsAre(2, 11));
}

TEST_F(EngineRoundsTest, ExcludesLiarsInTilesAndDigests) {
  tuning_.rounds.min_tile_weight_count = 0;
  StartStation();
  for (uint32_t slot = 0; slot < 4; ++slot) {
    devices_[3 * slot]->faults.SetConfig(
        {.lie = {.mode = testing::LieMode::kOffByOne, .probability = 0.05, .seed = slot}});
  }
  StartJob(0, "job", MakePrompt(1, 20), 40);
  ExpectReferenceAnswers();
  EXPECT_THAT(accused_slots_, ElementsAre(0, 3, 6, 9));
}

TEST_F(EngineRoundsTest, RequestsTheSharesBehindDigestsWhenDevicesPause) {
  StartStation();
  StartJob(0, "job", MakePrompt(1, 20), 30);
  WaitForTokens("job", 5);
  for (const uint32_t slot : {1, 4, 7, 10}) devices_[slot]->loop.PauseTasks();
  scheduler_.RunFor(milliseconds(500));
  EXPECT_GE(answers_["job"].size(), 15);
  ExpectReferenceAnswers();
  EXPECT_GT(SumCounter(&GeneratorCounters::hedged_rounds), 0);
}

TEST_F(EngineRoundsTest, DoesNotAccuseWithoutSavedEvidence) {
  is_disk_full_ = true;
  StartStation();
  SetLie(2, testing::LieMode::kOffByOne);
  StartJob(0, "job", MakePrompt(1, 20), 20);
  ExpectReferenceAnswers();
  EXPECT_THAT(accused_slots_, IsEmpty());
  EXPECT_GT(SumCounter(&GeneratorCounters::wrong_shares), 1);
}

TEST_F(EngineRoundsTest, MalformedSharesAreNotEvidence) {
  StartStation();
  SetLie(0, testing::LieMode::kMalformedMessage);
  StartJob(0, "job", MakePrompt(1, 20), 20);
  ExpectReferenceAnswers();
  EXPECT_THAT(accused_slots_, IsEmpty());
}

TEST_F(EngineRoundsTest, DeviceWithWrongDigestsBecomesUnavailableAndCausesFewHedges) {
  StartStation();
  for (const uint32_t slot : {8, 9}) SetLie(slot, testing::LieMode::kWrongDigest);
  StartJob(0, "job", MakePrompt(1, 20), 40);
  ExpectReferenceAnswers();
  const GeneratorStatus& status = engines_[0]->status;
  EXPECT_EQ(status.devices[8].state, DeviceState::kUnavailable);
  EXPECT_EQ(status.devices[9].state, DeviceState::kUnavailable);
  EXPECT_LT(status.counters.hedged_rounds, status.counters.weight_rounds / 10);
  EXPECT_THAT(accused_slots_, IsEmpty());
}

// k correct shares pass the Freivalds check, so the lane reaches its last round.
TEST_F(EngineRoundsTest, ReturnsNoTokenWithoutAQuorumOfCorrectReplies) {
  StartStation();
  for (uint32_t slot = 8; slot < 13; ++slot) devices_[slot]->loop.PauseTasks();
  StartJob(0, "job", MakePrompt(1, 4), 5);
  scheduler_.RunFor(seconds(2));
  EXPECT_THAT(answers_["job"], IsEmpty());
  devices_[8]->loop.ResumeTasks();
  ExpectReferenceAnswers();
}

// The simulator audits only the quorum of the LM head.
TEST_F(EngineRoundsTest, ReturnsNoTokenWhileAnyOneRoundLacksItsQuorum) {
  StartStation();
  for (uint32_t index = 0; index < model_.GetConfig().GetMatrixCount(); ++index) {
    engines_[0]->filter.should_drop = DropRequestsBeyondNineDevices(index);
    const std::string id = std::to_string(index);
    StartJob(0, id, MakePrompt(index, 4), 1);
    scheduler_.RunFor(seconds(2));
    EXPECT_THAT(answers_[id], IsEmpty()) << "matrix " << index;
    engines_[0]->filter.should_drop = nullptr;
    WaitForTokens(id, 1);
  }
  ExpectReferenceAnswers();
}

TEST_F(EngineRoundsTest, ReturnsNoTokenOrBlockWhileARoundOfARemoteSliceLacksItsQuorum) {
  StartStation();
  engines_[1]->filter.should_drop = DropRequestsBeyondNineDevices(0);
  StartJob(0, "job", MakePrompt(1, 120), 1);
  // The pass takes 50 ms, and its owner waits 1 s for a slice.
  scheduler_.RunFor(milliseconds(800));
  EXPECT_THAT(answers_["job"], IsEmpty());
  for (const auto& [id, node] : engines_) EXPECT_EQ(node->status.resident_cache_bytes, 0) << id;
  ExpectReferenceAnswers();
}

TEST_F(EngineRoundsTest, DoesNotWaitForPausedDevices) {
  StartStation();
  StartJob(0, "job", MakePrompt(1, 20), 30);
  WaitForTokens("job", 5);
  for (const uint32_t slot : {1, 2, 3, 4}) devices_[slot]->loop.PauseTasks();
  // Virtual time: ten tokens take 90 rounds of at most 4 ms, and the ping timeout is 3 s.
  scheduler_.RunFor(milliseconds(500));
  EXPECT_GE(answers_["job"].size(), 15);
  ExpectReferenceAnswers();
}

TEST_F(EngineRoundsTest, PausesWithoutAQuorumAndResumes) {
  StartStation();
  StartJob(0, "job", MakePrompt(1, 20), 30);
  WaitForTokens("job", 5);
  for (uint32_t slot = 0; slot < 5; ++slot) devices_.erase(slot);
  scheduler_.RunFor(seconds(30));
  EXPECT_EQ(answers_["job"].size(), 5);
  EXPECT_THAT(engines_[0]->status.pause_reason, HasSubstr("9 of 14 devices are ready"));
  StartDevice(0);
  ExpectReferenceAnswers();
  EXPECT_THAT(engines_[0]->status.pause_reason, IsEmpty());
}

TEST_F(EngineRoundsTest, PausesWhileEveryDeviceLies) {
  StartStation();
  for (uint32_t slot = 0; slot < kDeviceCount; ++slot)
    SetLie(slot, testing::LieMode::kRandomInRange);
  StartJob(0, "job", MakePrompt(1, 20), 10);
  scheduler_.RunFor(seconds(10));
  EXPECT_THAT(answers_["job"], IsEmpty());
  EXPECT_THAT(engines_[0]->status.pause_reason, HasSubstr("correct shares"));
  EXPECT_THAT(accused_slots_, IsEmpty());
  for (uint32_t slot = 0; slot < kDeviceCount; ++slot) SetLie(slot, testing::LieMode::kNone);
  ExpectReferenceAnswers();
}

TEST_F(EngineRoundsTest, StaysPausedWithoutJobsUntilAPassSucceeds) {
  StartStation();
  for (uint32_t slot = 0; slot < kDeviceCount; ++slot)
    SetLie(slot, testing::LieMode::kRandomInRange);
  StartJob(0, "job", MakePrompt(1, 20), 10);
  const GeneratorStatus& status = engines_[0]->status;
  WaitUntil([&] { return !status.pause_reason.empty(); });
  engines_[0]->engine.StopJob("job");
  EXPECT_FALSE(scheduler_.RunUntil([&] { return status.pause_reason.empty(); }, seconds(30)));

  for (uint32_t slot = 0; slot < kDeviceCount; ++slot) SetLie(slot, testing::LieMode::kNone);
  WaitUntil([&] { return status.pause_reason.empty(); });
  EXPECT_EQ(status.running_job_count, 0);
  EXPECT_EQ(status.counters.generated_tokens, 0);
}

TEST_F(EngineRoundsTest, DemotedOwnerComputesUntilItsJobIsStopped) {
  StartStation();
  StartJob(0, "job", MakePrompt(1, 20), 30);
  WaitForTokens("job", 5);
  engines_[0]->engine.SetLagState({.is_demoted = true});
  scheduler_.RunFor(seconds(2));
  EXPECT_EQ(answers_["job"].size(), 30);
  EXPECT_THAT(engines_[0]->status.pause_reason, IsEmpty());
  ExpectReferenceAnswers();
  EXPECT_EQ(SumCounter(&GeneratorCounters::recomputed_tokens), 0);
}

TEST_F(EngineRoundsTest, OnlyAHigherGenerationEndsAnExclusion) {
  records_[3].is_excluded = true;
  records_[4].generation = 1;
  StartStation(12);
  StartDevice(3);
  WaitUntilReady(12);
  EXPECT_EQ(engines_[0]->status.devices[3].state, DeviceState::kExcluded);
  EXPECT_EQ(engines_[0]->status.devices[4].state, DeviceState::kUnavailable);
  StartDevice(3, 1);
  WaitUntilReady(13);
}

TEST_F(EngineRoundsTest, ReloadsDamagedWeightKeysAndAccusesNobody) {
  StartStation();
  StartJob(0, "job", MakePrompt(1, 20), 20);
  WaitForTokens("job", 5);
  for (const ByteView range : weight_keys_.at(0).ListMemory()) const_cast<uint8_t&>(range[0]) ^= 4;
  ASSERT_FALSE(weight_keys_.at(0).IsIntact());
  ExpectReferenceAnswers();
  EXPECT_TRUE(weight_keys_.at(0).IsIntact());
  EXPECT_THAT(accused_slots_, IsEmpty());
}

TEST_F(EngineRoundsTest, StopsAtAStopToken) {
  StartStation();
  StartJob(0, "job", MakePrompt(1, 20), 10);
  ExpectReferenceAnswers();
  InferenceJob job = jobs_["job"];
  job.request_id = "stopped";
  job.parameters.stop_token_ids = {answers_["job"][0]};
  engines_[0]->engine.StartJob(job);
  scheduler_.RunFor(seconds(2));
  EXPECT_THAT(answers_["stopped"], ElementsAre(answers_["job"][0]));
}

TEST_F(EngineRoundsTest, PromptAndAnswerAdvanceAtTheSameTime) {
  tuning_.spreads_prompts = false;
  StartStation();
  StartJob(0, "answer", MakePrompt(1, 1), 100);
  WaitForTokens("answer", 2);
  StartJob(0, "prompt", MakePrompt(3, 400), 1);
  WaitForTokens("prompt", 1);
  // In virtual time a pass is short whatever its rows, so the prompt gets all that are free.
  const size_t full_pass_count = 400 / (tuning_.max_pass_row_count - 1);
  EXPECT_NEAR(answers_["answer"].size(), 3 + full_pass_count, 2);
  ExpectReferenceAnswers();
}

// The prompt is shorter than a block, so it needs no cache round.
TEST_F(EngineRoundsTest, AnswerWhoseCacheRoundsStallBlocksNoPrompt) {
  resident_block_count_ = 0;
  StartStation();
  StartJob(0, "answer", MakePrompt(1, 200), 40);
  WaitForTokens("answer", 10);
  engines_[0]->filter.should_drop = [](uint32_t /*slot*/, const Frame& frame) {
    proto::CoordinatorMessage message;
    return message.ParseFromString(frame.header) && message.round().has_cache();
  };
  scheduler_.RunFor(milliseconds(500));
  const TimePoint start_time = scheduler_.GetTime();
  StartJob(0, "prompt", MakePrompt(2, 20), 1);
  WaitForTokens("prompt", 1);
  EXPECT_LT((scheduler_.GetTime() - start_time) / milliseconds(1), 4000);
  EXPECT_LT(answers_["answer"].size(), 40);
  engines_[0]->filter.should_drop = nullptr;
  ExpectReferenceAnswers();
}

TEST_F(EngineRoundsTest, AnswerDoesNotWaitForThePassesOfAPrompt) {
  tuning_.spreads_prompts = false;
  tuning_.max_pass_row_count = 64;
  StartStation();
  network_.SetOptions({.delay = {milliseconds(15), milliseconds(15)}});
  StartJob(0, "answer", MakePrompt(1, 1), 40);
  WaitForTokens("answer", 2);
  const auto measure_gap = [&] {
    const TimePoint start_time = scheduler_.GetTime();
    WaitForTokens("answer", answers_["answer"].size() + 1);
    return scheduler_.GetTime() - start_time;
  };
  const Duration usual_gap = measure_gap();
  StartJob(0, "prompt", MakePrompt(2, 600), 1);
  while (answers_["prompt"].empty()) ASSERT_LT(measure_gap(), usual_gap * 11 / 10);
  ExpectReferenceAnswers();
}

TEST_F(EngineRoundsTest, NewAnswerDoesNotWaitForTheRunningPassAndLaterJoinsIt) {
  StartStation();
  network_.SetOptions({.delay = {milliseconds(15), milliseconds(15)}});
  StartJob(0, "old", MakePrompt(1, 1), 30);
  WaitForTokens("old", 3);
  scheduler_.RunFor(milliseconds(30));
  StartJob(0, "new", MakePrompt(2, 1), 30);
  WaitForTokens("new", 1);
  const TimePoint first_time = scheduler_.GetTime();
  WaitForTokens("new", 2);
  EXPECT_LT(scheduler_.GetTime() - first_time, milliseconds(10 * 30));  // A pass has 9 rounds.
  ExpectReferenceAnswers();
  EXPECT_LT(SumCounter(&GeneratorCounters::weight_rounds), 9 * 40);
}

TEST_F(EngineRoundsTest, AwaitedPrefixOvertakesShorterPrompt) {
  StartStation();
  StartJob(0, "shared", MakePrompt(1, 600), 1);
  StartJob(0, "shorter", MakePrompt(2, 500), 1);
  StartJob(0, "follower", MakePrompt(1, 600), 1);
  WaitForTokens("shared", 1);
  EXPECT_THAT(answers_["shorter"], IsEmpty());
  ExpectReferenceAnswers();
}

// The answers take turns in the passes, so the token gap of at least one is always long.
TEST_F(EngineRoundsTest, AnswersThatAreOutOfPhaseDoNotStarveAPrompt) {
  constexpr size_t kAnswerCount = 12;
  constexpr uint32_t kAnswerLength = 30;
  tuning_.max_pass_row_count = 1;
  StartStation();
  for (size_t index = 0; index < kAnswerCount; ++index)
    StartJob(0, std::to_string(index), MakePrompt(index, 1), kAnswerLength);
  WaitForTokens(std::to_string(kAnswerCount - 1), 1);
  for (auto& [slot, node] : devices_) {
    node->faults.SetConfig(
        {.throttle = {.stall_probability = 1, .stall_min_ms = 100, .stall_max_ms = 100}});
  }
  scheduler_.RunFor(std::chrono::seconds(10));
  StartJob(0, "prompt", MakePrompt(kAnswerCount, 4), 1);
  EXPECT_TRUE(
      scheduler_.RunUntil([&] { return !answers_["prompt"].empty(); }, std::chrono::seconds(20)));
  EXPECT_LT(answers_["0"].size(), kAnswerLength);
  ExpectReferenceAnswers();
}

TEST_F(EngineRoundsTest, WeightRoundsOfOverTenSecondsFinish) {
  StartStation();
  for (auto& [slot, node] : devices_) node->faults.SetConfig({.throttle = {1, 11'000, 11'000}});
  StartJob(0, "job", MakePrompt(1, 20), 1);
  // The token needs 9 rounds, so at most one attempt may time out.
  ASSERT_TRUE(scheduler_.RunUntil([&] { return !answers_["job"].empty(); }, seconds(115)));
  ExpectReferenceAnswers();
}

TEST_F(EngineRoundsTest, DevicesThatNeedOverTenSecondsForTheFirstTileFinishTheirRounds) {
  StartStation();
  // A device keeps a round in its queue until the reply delay has passed, and still answers pings.
  const auto run_with_delay = [&](std::chrono::microseconds delay) {
    engines_[0]->filter.should_drop = [this, delay](uint32_t slot, const Frame& frame) {
      proto::CoordinatorMessage message;
      if (!message.ParseFromString(frame.header) || !message.round().has_weights()) return false;
      message.mutable_round()->set_reply_delay_microseconds(delay.count());
      message.mutable_round()->set_reply_microseconds(1);  // Only a paced round is delayed.
      Frame delayed = frame;
      delayed.header = message.SerializeAsString();
      engines_[0]->devices->SendFrame(slot, std::move(delayed));
      return true;
    };
    return scheduler_.RunUntil([&] { return !answers_["job"].empty(); }, seconds(120));
  };
  StartJob(0, "job", MakePrompt(1, 4), 1);
  EXPECT_TRUE(run_with_delay(seconds(11)));
  ExpectReferenceAnswers();
}

TEST_F(EngineRoundsTest, CacheRoundsOfOverTenSecondsFinish) {
  resident_block_count_ = 0;
  StartStation();
  StartJob(0, "job", MakePrompt(1, 70), 60);
  WaitForTokens("job", 20);
  const uint64_t cache_round_count = SumCounter(&GeneratorCounters::cache_rounds);
  // A device that answers no ping would count as unavailable, so only the replies are delayed.
  for (auto& [slot, node] : devices_) {
    node->filter.should_drop = [device = node.get()](uint32_t id, const Frame& frame) {
      proto::DeviceMessage message;
      if (!message.ParseFromString(frame.header) || !message.has_reply()) return false;
      device->loop.ScheduleTask(seconds(11), [=] { device->transport->SendFrame(id, frame); });
      return true;
    };
  }
  const size_t token_count = answers_["job"].size() + 2;
  ASSERT_TRUE(
      scheduler_.RunUntil([&] { return answers_["job"].size() >= token_count; }, seconds(330)));
  EXPECT_GE(SumCounter(&GeneratorCounters::cache_rounds), cache_round_count + 4);
  for (auto& [slot, node] : devices_) node->filter.should_drop = nullptr;
  ExpectReferenceAnswers();
}

TEST_F(EngineRoundsTest, ShortPromptOvertakesLongPrompt) {
  StartStation();
  StartJob(0, "long", MakePrompt(1, 3000), 1);
  scheduler_.RunFor(milliseconds(50));
  StartJob(0, "short", MakePrompt(2, 30), 1);
  WaitForTokens("short", 1);
  EXPECT_THAT(answers_["long"], IsEmpty());
  ExpectReferenceAnswers();
}

}  // namespace
}  // namespace codedlm::coordinator
