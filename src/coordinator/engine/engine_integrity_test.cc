#include <gmock/gmock.h>

#include "coordinator/engine/engine_fixture.h"
#include "testing/bit_flips/coordinator_memory.h"

namespace codedlm::coordinator {
namespace {

class EngineIntegrityTest : public EngineFixture {
 protected:
  std::vector<ByteView> ListMemory(uint32_t id, testing::EngineMemory kind) const {
    return testing::ListEngineMemory(engines_.at(id)->engine, kind);
  }

  // Changes many bytes, so that the answer would certainly differ if they were used.
  static void DamageRange(ByteView range) {
    for (size_t index = 0; index < range.size(); index += 4) {
      const_cast<uint8_t&>(range[index]) ^= 0x40;
    }
  }

  uint64_t GetDamageCount(uint32_t id, DamageKind kind) const {
    return engines_.at(id)->status.damage_counts[static_cast<size_t>(kind)];
  }

  void StartAnswer() {
    StartStation();
    StartJob(0, "job", MakePrompt(1, 200), 80);
    WaitForTokens("job", 20);
  }

  void ExpectNoWrongAnswerOrAccusation() {
    ExpectReferenceAnswers();
    EXPECT_THAT(accused_slots_, ::testing::IsEmpty());
  }

  SplitMix64 random_{1};
};

struct DamageCase {
  testing::EngineMemory memory;
  uint64_t resident_block_count;
  DamageKind expected_kind;
};

class DamagedMemoryTest : public EngineIntegrityTest,
                          public ::testing::WithParamInterface<DamageCase> {};

TEST_P(DamagedMemoryTest, IsCountedOnceAndRepaired) {
  resident_block_count_ = GetParam().resident_block_count;
  StartAnswer();
  DamageRange(ListMemory(0, GetParam().memory).front());
  ExpectNoWrongAnswerOrAccusation();
  DamageCounts expected{};
  expected[static_cast<size_t>(GetParam().expected_kind)] = 1;
  EXPECT_EQ(engines_[0]->status.damage_counts, expected);
}

INSTANTIATE_TEST_SUITE_P(
    Kinds, DamagedMemoryTest,
    ::testing::Values(DamageCase{testing::EngineMemory::kResidentValues, 100,
                                 DamageKind::kResidentBlock},
                      DamageCase{testing::EngineMemory::kScales, 100, DamageKind::kBlockMetadata},
                      DamageCase{testing::EngineMemory::kScales, 0, DamageKind::kBlockMetadata},
                      DamageCase{testing::EngineMemory::kSketches, 0, DamageKind::kBlockMetadata},
                      DamageCase{testing::EngineMemory::kBlockNames, 0, DamageKind::kBlockMetadata},
                      DamageCase{testing::EngineMemory::kOpenBlocks, 100, DamageKind::kOpenBlock},
                      DamageCase{testing::EngineMemory::kTokens, 100, DamageKind::kJob},
                      DamageCase{testing::EngineMemory::kJobParameters, 100, DamageKind::kJob},
                      DamageCase{testing::EngineMemory::kCacheKeys, 0, DamageKind::kCheckKeys},
                      DamageCase{testing::EngineMemory::kCacheKeys, 100, DamageKind::kCheckKeys}));

TEST_F(EngineIntegrityTest, RestoresResidentBlocksFromTheDevicesAndReportsRepeatedDamage) {
  StartStation();
  StartJob(0, "job", MakePrompt(1, 200), 150);
  for (uint64_t count = 1; count <= 5; ++count) {
    WaitForTokens("job", 20 * count);
    EXPECT_EQ(engines_[0]->status.impairment_reason, "");
    ASSERT_TRUE(
        testing::FlipRandomBit(ListMemory(0, testing::EngineMemory::kResidentValues), random_));
    WaitUntil([&] { return GetDamageCount(0, DamageKind::kResidentBlock) == count; });
  }
  ExpectNoWrongAnswerOrAccusation();
  EXPECT_EQ(SumCounter(&GeneratorCounters::recomputed_tokens), 0);
  EXPECT_EQ(ListMemory(0, testing::EngineMemory::kResidentValues).size(), 5);
  EXPECT_THAT(engines_[0]->status.impairment_reason, ::testing::HasSubstr("memory was damaged"));
  scheduler_.RunFor(std::chrono::minutes(10));
  EXPECT_EQ(engines_[0]->status.impairment_reason, "");
}

// The parameter is the resident budget in blocks. With 0, activations also wait for cache rounds.
class DamagedActivationsTest : public EngineIntegrityTest,
                               public ::testing::WithParamInterface<uint64_t> {
 protected:
  DamagedActivationsTest() { resident_block_count_ = GetParam(); }

  // Damages one of the pipeline's buffers at a random time. Returns false if it has none then.
  bool DamageRandomBuffer(const PassPipeline& pipeline) {
    scheduler_.RunFor(std::chrono::microseconds(random_.DrawBelow(40'000)));
    const std::vector<ByteView> ranges = pipeline.ListMemory();
    if (ranges.empty()) return false;
    DamageRange(ranges[random_.DrawBelow(ranges.size())]);
    return true;
  }
};

TEST_P(DamagedActivationsTest, ChangeNoTokenOfAnAnswer) {
  StartStation();
  StartJob(0, "job", MakePrompt(1, 100), 300);
  uint64_t damage_count = 0;
  while (answers_["job"].size() < 290 && !HasFailure()) {
    WaitForTokens("job", answers_["job"].size() + 1);
    if (DamageRandomBuffer(engines_[0]->engine.GetFirstAnswerPipeline())) ++damage_count;
  }
  ExpectNoWrongAnswerOrAccusation();
  // The residual stream is not read after the last layer.
  EXPECT_GT(GetDamageCount(0, DamageKind::kRoundState), damage_count / 2);
  EXPECT_LE(GetDamageCount(0, DamageKind::kRoundState), damage_count);
}

TEST_P(DamagedActivationsTest, DoNotReachTheCacheOfAPrompt) {
  StartStation();
  StartJob(0, "first", MakePrompt(1, 600), 20);
  for (int count = 0; count < 30; ++count)
    DamageRandomBuffer(engines_[0]->engine.GetPromptPipeline());
  ExpectReferenceAnswers();
  StartJob(1, "repeated", jobs_["first"].tokens, 20);
  ExpectNoWrongAnswerOrAccusation();
  EXPECT_GE(cached_counts_["repeated"], 9 * model::kBlockPositions);
  EXPECT_GT(GetDamageCount(0, DamageKind::kRoundState), 0);
}

INSTANTIATE_TEST_SUITE_P(BlockCounts, DamagedActivationsTest, ::testing::Values(0, 100));

TEST_F(EngineIntegrityTest, RepairsAJobWhosePassCannotFinish) {
  StartAnswer();
  for (const auto& [slot, device] : devices_) device->loop.PauseTasks();
  scheduler_.RunFor(std::chrono::seconds(1));
  DamageRange(ListMemory(0, testing::EngineMemory::kJobParameters).at(1));  // max_token_count
  scheduler_.RunFor(std::chrono::seconds(1));
  EXPECT_EQ(GetDamageCount(0, DamageKind::kJob), 1);
  for (const auto& [slot, device] : devices_) device->loop.ResumeTasks();
  ExpectNoWrongAnswerOrAccusation();
}

TEST_F(EngineIntegrityTest, ReloadsDamagedRowScales) {
  StartAnswer();
  DamageRange(ViewBytes(model_.GetParameters().row_scales[2].mantissas));
  ExpectNoWrongAnswerOrAccusation();
  EXPECT_EQ(GetDamageCount(0, DamageKind::kModelParameters), 1);
}

// The parameter is the time in milliseconds within the pass that completes and seals a block.
class SealingDamageTest : public EngineIntegrityTest, public ::testing::WithParamInterface<int> {};

TEST_P(SealingDamageTest, DamagedOpenBlockDoesNotReachOtherOwners) {
  StartStation();
  StartJob(0, "job", MakePrompt(1, 120), 20);
  WaitForTokens("job", 8);
  scheduler_.RunFor(std::chrono::milliseconds(GetParam()));
  ASSERT_EQ(answers_["job"].size(), 8);
  DamageRange(ListMemory(0, testing::EngineMemory::kOpenBlocks).front());
  ExpectReferenceAnswers();
  std::vector<TokenId> prompt = jobs_["job"].tokens;
  prompt.insert(prompt.end(), answers_["job"].begin(), answers_["job"].end());
  StartJob(1, "follow-up", prompt, 20);
  ExpectNoWrongAnswerOrAccusation();
  EXPECT_GE(cached_counts_["follow-up"], 2 * model::kBlockPositions);
  EXPECT_EQ(engines_[1]->status.damage_counts, DamageCounts{});
}

INSTANTIATE_TEST_SUITE_P(Times, SealingDamageTest, ::testing::Range(0, 24, 3));

TEST_F(EngineIntegrityTest, DamageDuringSealingDoesNotReachOtherOwners) {
  StartStation();
  StartJob(0, "job", MakePrompt(1, 120), 20);
  WaitForTokens("job", 8);  // The pass in progress completes the second block.
  scheduler_.RunFor(std::chrono::milliseconds(15));
  ASSERT_EQ(answers_["job"].size(), 8);
  // The first layer is attended and sealed by now, so the next pass finds the damage.
  const OpenBlock& block =
      engines_[0]->engine.GetSessions().GetAdmittedSessions()[0]->sequence->GetOpenBlock();
  DamageRange(ViewBytes(std::span(block.GetSealedLayerView(0).values, 1024)));
  ExpectReferenceAnswers();
  std::vector<TokenId> prompt = jobs_["job"].tokens;
  prompt.insert(prompt.end(), answers_["job"].begin(), answers_["job"].end());
  StartJob(1, "follow-up", prompt, 20);
  ExpectNoWrongAnswerOrAccusation();
  EXPECT_GE(cached_counts_["follow-up"], 2 * model::kBlockPositions);
  EXPECT_EQ(GetDamageCount(0, DamageKind::kResidentBlock), 1);
  EXPECT_EQ(engines_[1]->status.damage_counts, DamageCounts{});
}

TEST_F(EngineIntegrityTest, RepairFromADamagedBlockAccusesNoDevice) {
  StartAnswer();
  engines_[0]->engine.SetStandby("job", 1);
  // Without a quorum no pass reads the blocks, so the repair is their first user.
  for (uint32_t slot = 0; slot < 6; ++slot) devices_.erase(slot);
  scheduler_.RunFor(std::chrono::seconds(1));
  for (const ByteView values : ListMemory(0, testing::EngineMemory::kResidentValues))
    DamageRange(values);
  StartDevice(0);
  WaitUntil([&] { return GetDamageCount(0, DamageKind::kResidentBlock) == 3; });
  EXPECT_EQ(SumCounter(&GeneratorCounters::repaired_block_shares), 0);
  for (uint32_t slot = 1; slot < 6; ++slot) StartDevice(slot);
  WaitForTokens("job", 30);
  engines_.erase(0);
  ResumeJob(1, "job");
  ExpectNoWrongAnswerOrAccusation();
}

TEST_F(EngineIntegrityTest, TakeoverRecomputesDamagedStandbyState) {
  StartAnswer();
  engines_[0]->engine.SetStandby("job", 1);
  WaitForTokens("job", 30);
  engines_.erase(0);
  DamageRange(ListMemory(1, testing::EngineMemory::kStandbyBlocks).front());
  ResumeJob(1, "job");
  ExpectNoWrongAnswerOrAccusation();
  EXPECT_EQ(GetDamageCount(1, DamageKind::kStandbyState), 1);
  EXPECT_LT(SumCounter(&GeneratorCounters::recomputed_tokens), model::kBlockPositions);
}

TEST_F(EngineIntegrityTest, DamagedSliceIsNotGivenToItsOwner) {
  StartStation();
  StartJob(0, "job", MakePrompt(1, 900), 5);
  WaitUntil([&] { return !ListMemory(1, testing::EngineMemory::kResidentValues).empty(); });
  DamageRange(ListMemory(1, testing::EngineMemory::kResidentValues).front());
  ExpectNoWrongAnswerOrAccusation();
  EXPECT_EQ(GetDamageCount(1, DamageKind::kResidentBlock), 1);
  EXPECT_EQ(engines_[0]->status.damage_counts, DamageCounts{});
}

TEST_F(EngineIntegrityTest, DamagedMetadataIsNotGivenToPeers) {
  tuning_.spreads_prompts = false;  // Otherwise the peers know the blocks of the prompt.
  StartAnswer();
  ExpectReferenceAnswers();
  for (const ByteView scales : ListMemory(0, testing::EngineMemory::kScales)) DamageRange(scales);
  StartJob(1, "repeated", jobs_["job"].tokens, 20);
  ExpectNoWrongAnswerOrAccusation();
  EXPECT_EQ(GetDamageCount(0, DamageKind::kBlockMetadata), 1);
  EXPECT_EQ(engines_[1]->status.damage_counts, DamageCounts{});
}

// The fixture verifies each evidence file against the model.
TEST_F(EngineIntegrityTest, EvidenceAgainstALiarHasNoDamagedTokenOrChecksum) {
  resident_block_count_ = 0;
  StartAnswer();
  for (const auto& [slot, memory] : {std::pair(3U, testing::EngineMemory::kTokens),
                                     {4U, testing::EngineMemory::kBlockChecksums}}) {
    // The share checksums follow those of the heads, which attention checks.
    const ByteView range = ListMemory(0, memory).front();
    DamageRange(range.subspan(64));
    SetLie(slot, testing::LieMode::kOffByOne, testing::LieScope::kAttention);
    WaitUntil([&, liar = slot] { return accused_slots_.contains(liar); });
    WaitForTokens("job", answers_["job"].size() + 2);
  }
  ExpectReferenceAnswers();
}

TEST_F(EngineIntegrityTest, DamagedSketchIsFoundWithoutWaitingForASilentDevice) {
  resident_block_count_ = 0;
  StartAnswer();
  SetLie(3, testing::LieMode::kWithholdShare);
  DamageRange(ListMemory(0, testing::EngineMemory::kSketches).front());
  scheduler_.RunFor(std::chrono::seconds(1));
  EXPECT_EQ(GetDamageCount(0, DamageKind::kBlockMetadata), 1);
  ExpectNoWrongAnswerOrAccusation();
}

}  // namespace
}  // namespace codedlm::coordinator
