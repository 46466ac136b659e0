#include "coordinator/engine/engine_fixture.h"

namespace codedlm::coordinator {
namespace {

// Slots 0 to 5 are excluded, which leaves exactly k devices.
class EngineProbationTest : public EngineFixture {
 protected:
  EngineProbationTest() {
    for (uint32_t slot = 0; slot < 6; ++slot) records_[slot].is_excluded = true;
    StartStation(8);
  }

  const DeviceReport& GetReport(uint32_t slot) { return engines_[0]->status.devices[slot]; }

  void GrantProbation(uint32_t slot) {
    records_[slot] = {.generation = 1, .reinstatement_count = 1, .is_on_probation = true};
    PublishRecords();
  }

  void WaitForState(uint32_t slot, DeviceState state) {
    WaitUntil([&] { return GetReport(slot).state == state; });
  }
};

TEST_F(EngineProbationTest, OnlyACorrectDevicePassesTheKnownAnswerTest) {
  WaitUntil([&] { return GetReport(0).tested_generation == 0; });
  SetLie(1, testing::LieMode::kOffByOne);
  SetLie(2, testing::LieMode::kOffByOne, testing::LieScope::kOutputProjection);
  SetLie(3, testing::LieMode::kMalformedMessage);
  scheduler_.RunFor(std::chrono::seconds(60));
  for (uint32_t slot = 0; slot < 6; ++slot)
    EXPECT_EQ(GetReport(slot).tested_generation.has_value(), slot == 0 || slot > 3) << slot;
  EXPECT_TRUE(accused_slots_.empty());

  SetLie(1, testing::LieMode::kNone);
  WaitUntil([&] { return GetReport(1).tested_generation == 0; });
}

TEST_F(EngineProbationTest, ProbationRestoresTheQuorumOfKPlusF) {
  GrantProbation(0);
  GrantProbation(1);
  StartJob(0, "strict", MakePrompt(1, 70), 10);
  ExpectReferenceAnswers();
  EXPECT_EQ(GetReport(0).state, DeviceState::kExcluded);

  GrantProbation(2);
  WaitForState(0, DeviceState::kProbation);
  devices_.erase(13);
  StartJob(0, "probation", MakePrompt(2, 70), 10);
  ExpectReferenceAnswers();

  devices_.erase(12);
  WaitUntil([&] { return !engines_[0]->status.pause_reason.empty(); });
  EXPECT_EQ(engines_[0]->status.pause_reason,
            "9 of 14 devices are ready, and a verified result needs 10");
}

TEST_F(EngineProbationTest, DeviceOnProbationIsAccusedAgainAndNeverRetested) {
  for (uint32_t slot = 0; slot < 4; ++slot) GrantProbation(slot);
  WaitForState(3, DeviceState::kProbation);
  SetLie(3, testing::LieMode::kOffByOne);
  StartJob(0, "request", MakePrompt(1, 70), 40);
  ExpectReferenceAnswers();
  EXPECT_EQ(accused_slots_, std::set<uint32_t>{3});

  SetLie(3, testing::LieMode::kNone);
  devices_.erase(13);
  WaitUntil([&] { return GetReport(4).tested_generation == 0; });
  scheduler_.RunFor(std::chrono::seconds(5));
  EXPECT_EQ(GetReport(3).tested_generation, std::nullopt);
}

TEST_F(EngineProbationTest, ShareThatArrivedBeforeAnExclusionDoesNotCount) {
  for (uint32_t slot = 0; slot < 4; ++slot) GrantProbation(slot);
  WaitForState(3, DeviceState::kProbation);
  // Nine of the twelve ready devices receive the LM head round.
  uint32_t first_dropped_slot = 11;
  bool has_head_round = false;
  engines_[0]->filter.should_drop = [&](uint32_t slot, const Frame& frame) {
    proto::CoordinatorMessage message;
    EXPECT_TRUE(message.ParseFromString(frame.header));
    const bool is_head_round =
        message.round().weights().matrix_index() + 1 == model_.GetConfig().GetMatrixCount();
    has_head_round |= is_head_round && !message.round().is_background();
    return is_head_round && slot >= first_dropped_slot;
  };
  StartJob(0, "request", MakePrompt(1, 3), 1);
  WaitUntil([&] { return has_head_round; });
  scheduler_.RunFor(std::chrono::seconds(1));

  records_[6].is_excluded = true;
  PublishRecords();
  StartDevice(first_dropped_slot++);
  scheduler_.RunFor(std::chrono::seconds(2));
  EXPECT_TRUE(answers_["request"].empty());

  StartDevice(first_dropped_slot++);
  ExpectReferenceAnswers();
}

TEST_F(EngineProbationTest, DevicesOnProbationStopServingOnceTheOthersHaveAMargin) {
  for (uint32_t slot = 0; slot < 3; ++slot) GrantProbation(slot);
  WaitForState(0, DeviceState::kProbation);
  StartDevice(5, /*generation=*/1);
  WaitForState(0, DeviceState::kExcluded);
  StartJob(0, "request", MakePrompt(1, 70), 10);
  ExpectReferenceAnswers();
}

}  // namespace
}  // namespace codedlm::coordinator
