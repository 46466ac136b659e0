#include <gmock/gmock.h>

#include "coordinator/engine/engine_fixture.h"
#include "testing/bit_flips/coordinator_memory.h"

namespace codedlm::coordinator {
namespace {

// Engine 0 has room for the blocks of one session only if it trims most of their sketches.
class EngineSketchTest : public EngineFixture {
 protected:
  static constexpr uint32_t kBlockCount = 12;

  EngineSketchTest() {
    tuning_.spreads_prompts = false;
    const MemoryPlan plan =
        *MakeMemoryPlan(model_.GetConfig(), code_, {kEngineCount, kMemoryBytes, kMemoryBytes, {}});
    value_bytes_ = plan.first_block.value_bytes + (kBlockCount - 1) * plan.block.value_bytes;
    cache_bytes_[0] = plan.session_bytes + value_bytes_ * 16 / 15 + plan.block.metadata_bytes +
                      kBlockCount * plan.block.trimmed_metadata_bytes;
  }

  // The answer seals no block, and the slow network makes it outlast the retention of sketches.
  void StartLongSession() {
    StartStation();
    network_.SetOptions({.delay = {std::chrono::milliseconds(20), std::chrono::milliseconds(20)}});
    StartJob(0, "job", MakePrompt(1, kBlockCount * model::kBlockPositions + 1), 62);
    WaitUntil([&] {
      return CountTrimmedBlocks() >= kBlockCount / 2 &&
             GetCache().GetResidentBytes() == value_bytes_;
    });
    ASSERT_LT(answers_["job"].size(), 50);
  }

  const BlockCache& GetCache() const { return engines_.at(0)->engine.GetCache(); }

  size_t CountTrimmedBlocks() const {
    return std::ranges::count_if(GetCache().GetBlocks(), [&](const auto& entry) {
      return !GetCache().GetMetadataLayout(entry.second.index).HasSketch(*entry.second.metadata);
    });
  }

  const CacheBlock& FindFirstBlock() const {
    return *engines_.at(0)
                ->engine.GetSessions()
                .GetAdmittedSessions()
                .at(0)
                ->sequence->GetBlocks()[0];
  }

  void ExpectNoRecomputation() {
    ExpectReferenceAnswers();
    EXPECT_EQ(SumCounter(&GeneratorCounters::recomputed_tokens), 0);
    EXPECT_THAT(accused_slots_, ::testing::IsEmpty());
  }

  uint64_t value_bytes_ = 0;
};

TEST_F(EngineSketchTest, TrimmingKeepsASessionResidentWithinItsMemory) {
  StartLongSession();
  scheduler_.RunFor(std::chrono::milliseconds(500));
  const uint64_t round_count = SumCounter(&GeneratorCounters::cache_rounds);
  EXPECT_LE(GetCache().GetResidentBytes() + GetCache().GetMetadataBytes(), cache_bytes_[0]);
  ExpectNoRecomputation();
  EXPECT_EQ(SumCounter(&GeneratorCounters::cache_rounds), round_count);
}

TEST_F(EngineSketchTest, LoadedBlockEvictsNoOtherBlockOfItsSession) {
  std::map<uint64_t, std::string> fetched_names;  // By round id.
  StartStation();
  engines_[0]->filter.should_drop = [&](uint32_t /*slot*/, const Frame& frame) {
    proto::CoordinatorMessage message;
    message.ParseFromString(frame.header);
    const proto::CacheRound& round = message.round().cache();
    if (!answers_["job"].empty() && message.round().has_cache() && round.layer() == 0 &&
        round.operation() == proto::CacheRound::FETCH) {
      fetched_names[message.round().round_id()] = round.block_names();
    }
    return false;
  };
  network_.SetOptions({.delay = {std::chrono::milliseconds(20), std::chrono::milliseconds(20)}});
  StartJob(0, "job", MakePrompt(1, kBlockCount * model::kBlockPositions + 1), 62);
  WaitForTokens("job", 1);
  WaitUntil([&] {
    return GetCache().GetResidentBytes() == value_bytes_ && CountTrimmedBlocks() >= kBlockCount / 2;
  });
  std::map<Digest, uint32_t> fetch_counts;
  for (const auto& [round_id, names] : fetched_names) {
    const std::vector<Digest> blocks = *protocol::SplitBlockNames(names);
    for (const Digest& name : blocks) ++fetch_counts[name];
  }
  EXPECT_THAT(fetch_counts, ::testing::AllOf(::testing::Not(::testing::IsEmpty()),
                                             ::testing::Each(::testing::Pair(::testing::_, 1))));
  ExpectNoRecomputation();
}

TEST_F(EngineSketchTest, EvictedBlocksGetTheirSketchesBack) {
  StartLongSession();
  StartJob(0, "other", MakePrompt(2, 10 * model::kBlockPositions), 5);
  WaitUntil([&] { return !GetCache().GetBlocks().empty() && answers_["other"].size() == 5; });
  ExpectNoRecomputation();
  for (const auto& [name, block] : GetCache().GetBlocks()) {
    EXPECT_TRUE(block.values != nullptr ||
                GetCache().GetMetadataLayout(block.index).HasSketch(*block.metadata));
  }
  StartJob(0, "repeated", jobs_["job"].tokens, 5);
  ExpectNoRecomputation();
  EXPECT_EQ(cached_counts_["repeated"], kBlockCount * model::kBlockPositions);
  EXPECT_EQ(engines_[0]->status.damage_counts, DamageCounts{});
}

TEST_F(EngineSketchTest, LateStandbyTakesOverTrimmedBlocks) {
  StartLongSession();
  engines_[0]->engine.SetStandby("job", 1);
  WaitUntil([&] { return engines_[1]->engine.GetCache().GetBlocks().size() == kBlockCount; });
  ASSERT_LT(answers_["job"].size(), 62);
  engines_.erase(0);
  ResumeJob(1, "job");
  ExpectReferenceAnswers();
  EXPECT_LT(SumCounter(&GeneratorCounters::recomputed_tokens), model::kBlockPositions);
}

TEST_F(EngineSketchTest, OtherOwnerReusesTrimmedBlocks) {
  StartLongSession();
  StartJob(1, "repeated", jobs_["job"].tokens, 5);
  ExpectNoRecomputation();
  EXPECT_EQ(cached_counts_["repeated"], kBlockCount * model::kBlockPositions);
}

TEST_F(EngineSketchTest, DamagedBlockWithoutASketchComesBackFromTheStandby) {
  StartLongSession();
  engines_[0]->engine.SetStandby("job", 1);
  WaitUntil([&] { return engines_[1]->engine.GetCache().GetBlocks().size() == kBlockCount; });
  WaitUntil([&] { return !GetCache().GetMetadataLayout(0).HasSketch(*FindFirstBlock().metadata); });
  SplitMix64 random(1);
  testing::FlipRandomBit({*FindFirstBlock().values}, random);
  ExpectReferenceAnswers();
  EXPECT_EQ(engines_[0]->status.damage_counts[static_cast<size_t>(DamageKind::kResidentBlock)], 1);
  EXPECT_LT(SumCounter(&GeneratorCounters::recomputed_tokens), model::kBlockPositions);
}

}  // namespace
}  // namespace codedlm::coordinator
