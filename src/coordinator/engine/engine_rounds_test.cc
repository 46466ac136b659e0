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
  tuning_.rounds.min_digest_value_count = 0;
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
  tuning_.rounds.min_digest_value_count = 0;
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
  tuning_.slice_answer_limit = 0;
  StartStation();
  StartJob(0, "answer", MakePrompt(1, 1), 100);
  WaitForTokens("answer", 2);
  StartJob(0, "prompt", MakePrompt(3, 400), 1);
  WaitForTokens("prompt", 1);
  // In virtual time every pass takes about as long, whatever its rows.
  const uint32_t pass_count = 400 / tuning_.max_bulk_row_count;
  EXPECT_NEAR(answers_["answer"].size(), 2 + pass_count, 4);
  ExpectReferenceAnswers();
}

class EnginePriorityTest : public EngineRoundsTest {
 protected:
  // Returns how many more tokens an answer of `token_count` tokens gets during a burst of prompts.
  size_t CountTokensDuringBurst(size_t token_count) {
    tuning_.slice_answer_limit = 0;
    StartStation();
    StartJob(0, "answer", MakePrompt(1, 1), token_count + 40);
    WaitForTokens("answer", token_count);
    network_.SetOptions({.delay = {std::chrono::milliseconds(15), std::chrono::milliseconds(15)}});
    WaitForTokens("answer", token_count + 6);
    StartJob(0, "first", MakePrompt(2, 250), 1);
    StartJob(0, "second", MakePrompt(3, 260), 1);
    WaitForTokens("second", 1);
    const size_t count = answers_["answer"].size() - token_count - 6;
    ExpectReferenceAnswers();
    return count;
  }
};

TEST_F(EnginePriorityTest, NewAnswerYieldsToABurst) { EXPECT_LE(CountTokensDuringBurst(1), 3); }

TEST_F(EnginePriorityTest, LongAnswerDoesNotYield) { EXPECT_GE(CountTokensDuringBurst(200), 8); }

TEST_F(EngineRoundsTest, AwaitedPrefixOvertakesShorterPrompt) {
  StartStation();
  StartJob(0, "shared", MakePrompt(1, 600), 1);
  StartJob(0, "shorter", MakePrompt(2, 500), 1);
  StartJob(0, "follower", MakePrompt(1, 600), 1);
  WaitForTokens("shared", 1);
  EXPECT_THAT(answers_["shorter"], IsEmpty());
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
