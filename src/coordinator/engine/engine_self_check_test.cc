// What leaves an engine before a check of its code, and what remains after a failed one.

#include <gmock/gmock.h>

#include "coordinator/engine/engine_fixture.h"

namespace codedlm::coordinator {
namespace {

using model::kBlockPositions;

class EngineSelfCheckTest : public EngineFixture {
 protected:
  // The checks of engine 0 end only in PassChecks.
  void HoldChecks() {
    self_checks_[0].gate = [this](EventLoop::Task task) { held_tasks_.push_back(std::move(task)); };
    self_checks_[0].urgent_gate = self_checks_[0].gate;
  }

  void PassChecks() {
    for (EventLoop::Task& task : std::exchange(held_tasks_, {}))
      engines_[0]->loop.PostTask(std::move(task));
    scheduler_.RunFor(std::chrono::milliseconds(300));
  }

  // Records a failure on the coordinator itself, as its process does, and waits for the others.
  void FailSelfCheck(uint32_t id) {
    FailureCounts& failures = *self_checks_[id].failures;
    failures.RaiseCount(id, failures.GetCount(id) + 1);
    scheduler_.RunFor(std::chrono::milliseconds(300));
  }

  size_t CountBlocks(uint32_t id) { return engines_[id]->engine.GetCache().GetBlocks().size(); }

  size_t CountTails(uint32_t id) {
    return engines_[id]->engine.GetSessions().GetTailStore().GetTails().size();
  }

  // Counts the messages of engine 0 to the devices for which `has_field` is true.
  void CountDeviceMessages(bool (proto::CoordinatorMessage::*has_field)() const, size_t& count) {
    engines_[0]->filter.should_drop = [has_field, &count](uint32_t /*slot*/, const Frame& frame) {
      proto::CoordinatorMessage message;
      count += message.ParseFromString(frame.header) && (message.*has_field)() ? 1 : 0;
      return false;
    };
  }

  std::vector<EventLoop::Task> held_tasks_;
  size_t message_count_ = 0;
};

TEST_F(EngineSelfCheckTest, SharesBlocksAndTailsWaitForTheGate) {
  tuning_.spreads_prompts = false;
  HoldChecks();
  StartStation();
  CountDeviceMessages(&proto::CoordinatorMessage::has_store_block, message_count_);
  StartJob(0, "job", MakePrompt(1, 2 * kBlockPositions + 5), 10);
  engines_[0]->engine.SetStandby("job", 1);
  ExpectReferenceAnswers();
  scheduler_.RunFor(std::chrono::seconds(4));
  EXPECT_EQ(message_count_, 0);
  EXPECT_EQ(CountTails(1), 0);
  PassChecks();
  EXPECT_EQ(message_count_, 2 * kDeviceCount);
  EXPECT_EQ(CountTails(1), 1);

  StartJob(0, "second", MakePrompt(1, 2 * kBlockPositions + 9), 1000);
  engines_[0]->engine.SetStandby("second", 1);
  WaitForTokens("second", 10);
  const StandbyStore& standby = engines_[1]->engine.GetSessions().GetStandbyStore();
  EXPECT_EQ(CountBlocks(1) + standby.ListOpenBlocks().size(), 0);
  PassChecks();
  EXPECT_EQ(CountBlocks(1), 2);
  EXPECT_EQ(standby.ListOpenBlocks().size(), 1);
}

TEST_F(EngineSelfCheckTest, OwnerCommitsNoSliceBeforeItsServerHasPassedACheck) {
  HoldChecks();
  StartStation();
  StartJob(1, "job", MakePrompt(1, 8 * kBlockPositions), 1);
  WaitUntil([&] { return engines_[0]->status.counters.slice_tokens > 0; });
  scheduler_.RunFor(std::chrono::milliseconds(300));
  EXPECT_EQ(CountBlocks(1), 0);
  PassChecks();
  EXPECT_GT(CountBlocks(1), 0);
  ExpectReferenceAnswers();
}

TEST_F(EngineSelfCheckTest, WeightShardsWaitForTheGate) {
  HoldChecks();
  engines_[0] = std::make_unique<EngineNode>(*this, 0);
  CountDeviceMessages(&proto::CoordinatorMessage::has_shard_fragment, message_count_);
  for (uint32_t id = 1; id < kEngineCount; ++id)
    engines_[id] = std::make_unique<EngineNode>(*this, id);
  for (uint32_t slot = 0; slot < kDeviceCount; ++slot) StartDevice(slot);
  WaitUntil([&] { return !held_tasks_.empty(); });
  scheduler_.RunFor(std::chrono::milliseconds(500));
  EXPECT_EQ(message_count_, 0);
  PassChecks();
  EXPECT_GT(message_count_, 0);
}

TEST_F(EngineSelfCheckTest, FailurePurgesTheProducersBlocksAndAllThatFollowThem) {
  tuning_.spreads_prompts = false;
  StartStation();
  StartJob(0, "producer", MakePrompt(1, 2 * kBlockPositions + 5), 1);
  StartJob(2, "unrelated", MakePrompt(2, kBlockPositions + 5), 1);
  ExpectReferenceAnswers();
  StartJob(1, "derived", MakePrompt(1, 4 * kBlockPositions + 5), 1);
  ExpectReferenceAnswers();
  ASSERT_GE(cached_counts_["derived"], 2 * kBlockPositions);
  ASSERT_EQ(CountBlocks(1), 4);
  ASSERT_EQ(CountTails(2), 3);

  CountDeviceMessages(&proto::CoordinatorMessage::has_release_blocks, message_count_);
  FailSelfCheck(0);
  EXPECT_EQ(CountBlocks(0) + CountBlocks(1), 0);
  EXPECT_EQ(CountBlocks(2), 1);
  EXPECT_EQ(CountTails(2), 1);
  EXPECT_EQ(message_count_, 2 * kDeviceCount);

  StartJob(0, "after", jobs_["derived"].tokens, 5);
  StartJob(1, "unrelated again", jobs_["unrelated"].tokens, 1);
  ExpectReferenceAnswers();
  EXPECT_EQ(cached_counts_["after"], 0);
  EXPECT_EQ(cached_counts_["unrelated again"], kBlockPositions + 4);
  StartJob(2, "new blocks", jobs_["derived"].tokens, 1);
  ExpectReferenceAnswers();
  EXPECT_EQ(cached_counts_["new blocks"], 4 * kBlockPositions + 4);
}

TEST_F(EngineSelfCheckTest, RunningAnswerRecomputesWhatItTookFromTheFailedOwner) {
  tuning_.spreads_prompts = false;
  StartStation();
  StartJob(0, "job", MakePrompt(1, 20), 200);
  engines_[0]->engine.SetStandby("job", 1);
  WaitForTokens("job", 20);
  engines_[0]->engine.StopJob("job");
  scheduler_.RunFor(std::chrono::milliseconds(50));
  ResumeJob(1, "job");
  WaitForTokens("job", 80);
  ASSERT_LE(SumCounter(&GeneratorCounters::recomputed_tokens), 1);
  FailSelfCheck(0);
  ExpectReferenceAnswers();
  EXPECT_GE(SumCounter(&GeneratorCounters::recomputed_tokens), 20 + 79);
  EXPECT_THAT(accused_slots_, ::testing::IsEmpty());
}

TEST_F(EngineSelfCheckTest, FailureOfASliceServerPurgesTheOwnersBlocks) {
  StartStation();
  StartJob(0, "job", MakePrompt(1, 8 * kBlockPositions), 1);
  ExpectReferenceAnswers();
  ASSERT_GT(engines_[1]->status.counters.slice_tokens, 0);
  ASSERT_EQ(CountBlocks(0), 8);
  FailSelfCheck(1);
  EXPECT_EQ(CountBlocks(0) + CountBlocks(1) + CountBlocks(2), 0);
}

TEST_F(EngineSelfCheckTest, CoordinatorThatMissedTheFailureLearnsItFromAThirdOne) {
  tuning_.spreads_prompts = false;
  StartStation();
  StartJob(0, "producer", MakePrompt(1, kBlockPositions + 5), 1);
  ExpectReferenceAnswers();
  StartJob(2, "copy", jobs_["producer"].tokens, 1);
  ExpectReferenceAnswers();
  ASSERT_EQ(CountBlocks(2), 1);
  network_.PartitionNodes(0, 2);
  FailSelfCheck(0);
  WaitUntil([&] { return CountBlocks(2) == 0; });
}

}  // namespace
}  // namespace codedlm::coordinator
