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

  // The engines in `ids` learn that `producer_id` has `epoch`.
  void PublishEpoch(uint32_t producer_id, uint64_t epoch,
                    std::initializer_list<uint32_t> ids = {0, 1, 2}) {
    epochs_[producer_id] = epoch;
    for (const uint32_t id : ids) self_checks_[id].failures->ApplyLedger(epochs_, 0);
    scheduler_.RunFor(std::chrono::seconds(2));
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

TEST_F(EngineSelfCheckTest, EngineWithoutTheLedgerTakesNoCacheDataAndComputesNone) {
  system_prompt_ = MakePrompt(1, 150);
  shared_prefixes_ = {system_prompt_};
  ledgerless_ids_ = {1};
  StartStation();
  WaitUntil([&] { return CountTails(2) > 0; });
  scheduler_.RunFor(std::chrono::seconds(2));
  EXPECT_EQ(CountBlocks(1) + CountTails(1) + engines_[1]->status.counters.weight_rounds, 0);
  PublishEpoch(1, FailureCounts::kInitialEpoch);
  EXPECT_EQ(CountBlocks(1), 2);
}

TEST_F(EngineSelfCheckTest, EngineInQuarantineComputesNothingAndKeepsNoJobOfItsOwn) {
  tuning_.spreads_prompts = false;
  system_prompt_ = MakePrompt(1, 20 * kBlockPositions + 5);
  shared_prefixes_ = {system_prompt_};
  ledgerless_ids_ = {1, 2};
  StartStation();
  WaitUntil([&] { return CountBlocks(0) > 0; });
  FailSelfCheck(0);
  WaitUntil([&] { return engines_[0]->engine.GetSessions().GetAdmittedSessions().size() == 1; });
  PublishEpoch(0, FailureCounts::kNoEpoch, {0});
  const uint64_t round_count = engines_[0]->status.counters.weight_rounds;
  scheduler_.RunFor(std::chrono::seconds(5));
  EXPECT_EQ(engines_[0]->status.counters.weight_rounds, round_count);
  EXPECT_EQ(CountBlocks(0) + CountTails(0) + engines_[0]->status.running_job_count, 0);
  EXPECT_EQ(engines_[0]->status.pause_reason, "");
  PublishEpoch(0, 2, {0});
  WaitUntil([&] { return CountBlocks(0) == 20; });
}

// Engine 0 learns of its purge from a peer, but never of the quarantine that comes with it.
TEST_F(EngineSelfCheckTest, DataOfAFormerEpochIsRefusedWhateverItsFailureCount) {
  StartStation();
  PublishEpoch(0, FailureCounts::kNoEpoch, {1, 2});
  self_checks_[1].failures->RaiseCount(0, 1);
  PublishEpoch(0, 2, {1, 2});
  ASSERT_EQ(self_checks_[0].failures->GetCount(0), 1);
  const std::vector<TokenId> prompt = MakePrompt(1, 8 * kBlockPositions + 5);
  StartJob(0, "former", prompt, 1);
  ExpectReferenceAnswers();
  ASSERT_GT(CountBlocks(0), 0);
  StartJob(1, "current", prompt, 1);
  ExpectReferenceAnswers();
  EXPECT_EQ(cached_counts_["current"], 0);
  for (const auto& [name, block] : engines_[1]->engine.GetCache().GetBlocks())
    EXPECT_EQ(block.provenance.GetProducerMask() & 1, 0);
}

}  // namespace
}  // namespace codedlm::coordinator
