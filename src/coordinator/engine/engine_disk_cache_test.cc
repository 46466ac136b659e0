#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "coordinator/engine/engine_fixture.h"
#include "disk_cache/cache_file.h"

namespace codedlm::coordinator {
namespace {

using namespace std::chrono_literals;

class EngineDiskCacheTest : public EngineFixture {
 protected:
  static constexpr uint32_t kBlockCount = 10;
  static constexpr uint32_t kPromptTokenCount = kBlockCount * model::kBlockPositions + 5;

  EngineDiskCacheTest() {
    for (uint32_t node = 0; node < kEngineCount + kDeviceCount; ++node) cache_directories_[node];
  }

  testing::MemoryCacheDirectory& GetDeviceDirectory(uint32_t slot) {
    return cache_directories_.at(kEngineCount + slot);
  }

  // Engine 0 answers a question about the document, and all its blocks are saved.
  void SaveDocument() {
    StartStation();
    StartJob(0, "first", document_, 3, "user");
    ExpectReferenceAnswers();
    WaitUntil([&] {
      return std::ranges::all_of(cache_directories_, [](const auto& entry) {
        return entry.first == 1 || entry.first == 2 ||
               entry.second.CountBlockFiles() == kBlockCount;
      });
    });
  }

  void StartEngine(uint32_t id) {
    self_checks_[id] = {};
    engines_[id] = std::make_unique<EngineNode>(*this, id);
  }

  void CutPower(std::initializer_list<uint32_t> restarted_ids = {0, 1, 2}) {
    engines_.clear();
    devices_.clear();
    for (const uint32_t id : restarted_ids) StartEngine(id);
    for (uint32_t slot = 0; slot < kDeviceCount; ++slot) StartDevice(slot);
    WaitUntilReady(kDeviceCount);
  }

  // Returns the cached tokens of another question about the document.
  uint32_t AskAgain(uint32_t owner, const std::string& scope = "user") {
    const std::string id = fmt::format("question{}", jobs_.size());
    const TimePoint start_time = scheduler_.GetTime();
    StartJob(owner, id, document_, 3, scope);
    WaitUntil([&] {
      has_paused_ |= !engines_[owner]->status.pause_reason.empty();
      return !answers_[id].empty();
    });
    first_token_time_ = scheduler_.GetTime() - start_time;
    ExpectReferenceAnswers();
    return cached_counts_[id];
  }

  const std::vector<TokenId> document_ = MakePrompt(1, kPromptTokenCount);
  Duration first_token_time_{};
  bool has_paused_ = false;
};

TEST_F(EngineDiskCacheTest, DocumentIsCachedAfterAPowerCutOnAnyOwnerAndOnlyForItsUser) {
  SaveDocument();
  for (const uint32_t owner : {0, 1}) {
    CutPower();
    EXPECT_EQ(AskAgain(owner), 640);
    EXPECT_EQ(SumCounter(&GeneratorCounters::restored_blocks), kBlockCount);
    EXPECT_EQ(SumCounter(&GeneratorCounters::repaired_block_shares), 0);
  }
  EXPECT_EQ(AskAgain(0, "other user"), 0);
}

TEST_F(EngineDiskCacheTest, AnswerThatHasHadTwoOwnersResumesOnAThird) {
  StartStation();
  StartJob(0, "job", MakePrompt(1, 200), 250);
  WaitForTokens("job", 90);
  engines_[0]->engine.StopJob("job");
  ResumeJob(1, "job");
  WaitForTokens("job", 230);
  // Only the first owner's disk has the first blocks.
  std::erase_if(cache_directories_[1].files, [&](const auto& file) {
    return file.first != "index" && cache_directories_[0].files.contains(file.first);
  });
  CutPower();
  ResumeJob(2, "job");
  ExpectReferenceAnswers();
  EXPECT_LT(SumCounter(&GeneratorCounters::recomputed_tokens), model::kBlockPositions);
}

TEST_F(EngineDiskCacheTest, AnswerContinuesAfterEveryDeviceRestarts) {
  resident_block_count_ = 0;
  SaveDocument();
  StartJob(0, "job", document_, 50, "user");
  WaitForTokens("job", 5);
  for (uint32_t slot = 0; slot < kDeviceCount; ++slot) StartDevice(slot);
  ExpectReferenceAnswers();
  EXPECT_EQ(SumCounter(&GeneratorCounters::recomputed_tokens), 0);
}

TEST_F(EngineDiskCacheTest, CoordinatorThatStartsLateSuppliesTheRest) {
  SaveDocument();
  tuning_.max_pass_row_count = 2;
  CutPower({1, 2});
  StartJob(1, "job", document_, 3, "user");
  WaitUntil([&] { return SumCounter(&GeneratorCounters::prefilled_tokens) > 0; });
  StartEngine(0);
  ExpectReferenceAnswers();
  EXPECT_GT(cached_counts_["job"], 400);
}

TEST_F(EngineDiskCacheTest, DamagedFilesOfAFewDevicesCostNothing) {
  SaveDocument();
  for (const uint32_t slot : {0, 3, 9, 13}) {
    auto& files = GetDeviceDirectory(slot).files;
    const Bytes index = files["index"];
    GetDeviceDirectory(slot).DamageFiles(scheduler_.GetRandom(), 1);
    files["index"] = index;
  }
  CutPower();
  EXPECT_EQ(AskAgain(0), 640);
  EXPECT_THAT(accused_slots_, ::testing::IsEmpty());
}

TEST_F(EngineDiskCacheTest, LostMetadataFilesCostOnlyTheirBlocksOnAnyOwner) {
  SaveDocument();
  for (const auto& [name, block] : engines_[0]->engine.GetCache().GetBlocks()) {
    const Digest id = Hasher().AddText("codedlm metadata file").AddBytes(name).FinishDigest();
    if (block.index == 2 || block.index == 6) cache_directories_[0].files.erase(FormatHex(id));
  }
  const auto remaining_files = cache_directories_[0].files;
  // Each pass then ends at a block's boundary.
  tuning_.max_pass_row_count = model::kBlockPositions;
  tuning_.spreads_prompts = false;
  for (const uint32_t owner : {0, 1}) {
    engines_.clear();
    cache_directories_[0].files = remaining_files;
    CutPower();
    EXPECT_EQ(AskAgain(owner), (kBlockCount - 2) * model::kBlockPositions) << "owner " << owner;
  }
}

TEST_F(EngineDiskCacheTest, DamagedFilesOfAllNodesCostOnlyARecomputation) {
  SaveDocument();
  for (int repetition = 0; repetition < 5; ++repetition) {
    for (auto& [node, directory] : cache_directories_)
      directory.DamageFiles(scheduler_.GetRandom(), 4);
    CutPower();
    AskAgain(repetition % kEngineCount);
  }
  EXPECT_THAT(accused_slots_, ::testing::IsEmpty());
}

TEST_F(EngineDiskCacheTest, ShareThatWasDamagedBeforeItsEncryptionExcludesNoDevice) {
  SaveDocument();
  for (const auto& [name, block] : engines_[0]->engine.GetCache().GetBlocks()) {
    const Digest key =
        Hasher().AddText("codedlm share key").AddBytes(name).AddInteger(0).FinishDigest();
    Bytes& file = GetDeviceDirectory(0).files.at(FormatHex(block.storage_name));
    Bytes share = *disk_cache::DecryptCacheFile(key, file);
    share[share.size() / 3] ^= 1;
    file = disk_cache::EncryptCacheFile(key, share);
  }
  CutPower();
  EXPECT_EQ(AskAgain(0), 640);
  EXPECT_THAT(accused_slots_, ::testing::IsEmpty());
  EXPECT_EQ(SumCounter(&GeneratorCounters::wrong_shares), 0);
}

TEST_F(EngineDiskCacheTest, LiarsAboutLoadedSharesAreExcluded) {
  SaveDocument();
  CutPower();
  for (const uint32_t slot : {1, 2})
    SetLie(slot, testing::LieMode::kOffByOne, testing::LieScope::kAttention);
  EXPECT_EQ(AskAgain(0), 640);
  EXPECT_THAT(accused_slots_, ::testing::ElementsAre(1, 2));
}

// Only k + f = 10 devices have loaded their shares when the first fetch starts.
TEST_F(EngineDiskCacheTest, LiarAmongTheFirstDevicesToLoadDiscardsNoBlock) {
  SaveDocument();
  CutPower();
  SetLie(2, testing::LieMode::kOffByOne, testing::LieScope::kAttention);
  for (uint32_t slot = 10; slot < kDeviceCount; ++slot)
    GetDeviceDirectory(slot).latency = {100ms, 100ms};
  EXPECT_EQ(AskAgain(0), 640);
  EXPECT_THAT(accused_slots_, ::testing::IsSubsetOf({2U}));
  EXPECT_FALSE(has_paused_);
}

TEST_F(EngineDiskCacheTest, LiarBesideHangingDisksDelaysAnAnswerBriefly) {
  SaveDocument();
  CutPower();
  SetLie(2, testing::LieMode::kOffByOne, testing::LieScope::kAttention);
  for (uint32_t slot = 10; slot < kDeviceCount; ++slot) GetDeviceDirectory(slot).latency = {1h, 1h};
  EXPECT_EQ(AskAgain(0), 0);
  EXPECT_LT(first_token_time_, 6s);
  EXPECT_FALSE(has_paused_);
}

TEST_F(EngineDiskCacheTest, HangingDisksDelayAnAnswerBrieflyAndWithoutAPause) {
  SaveDocument();
  CutPower();
  for (uint32_t slot = 0; slot < 5; ++slot) GetDeviceDirectory(slot).latency = {1h, 1h};
  EXPECT_EQ(AskAgain(0), 0);
  EXPECT_LT(first_token_time_, 6s);
  CutPower();
  cache_directories_[0].latency = {1h, 1h};
  EXPECT_EQ(AskAgain(1), 0);
  EXPECT_LT(first_token_time_, 6s);
  EXPECT_FALSE(has_paused_);
}

TEST_F(EngineDiskCacheTest, DeviceThatKeepsReconnectingWithoutLoadingCannotHoldAnAnswer) {
  SaveDocument();
  for (uint32_t slot = 0; slot < 4; ++slot) GetDeviceDirectory(slot).files.clear();
  CutPower();
  engines_[0]->filter.should_drop = [](uint32_t slot, const Frame& frame) {
    proto::CoordinatorMessage message;
    return slot == 4 && message.ParseFromString(frame.header) && message.has_load_shares();
  };
  const PeriodicTimer timer(engines_[0]->loop, 1s, [&] { StartDevice(4); });
  EXPECT_EQ(AskAgain(0), 0);
  EXPECT_LT(first_token_time_, 10s);
}

TEST_F(EngineDiskCacheTest, DiskThatHangsFromTheStartDelaysNoPrompt) {
  cache_directories_[0].latency = {1h, 1h};
  StartStation();
  EXPECT_EQ(AskAgain(0), 0);
  EXPECT_LT(first_token_time_, 1s);
}

TEST_F(EngineDiskCacheTest, BlockWithADamagedStorageNameIsComputedAgain) {
  resident_block_count_ = 0;
  SaveDocument();
  for (uint32_t slot = 0; slot < kDeviceCount; ++slot) StartDevice(slot);
  WaitUntilReady(kDeviceCount);
  for (const auto& [name, block] : engines_[0]->engine.GetCache().GetBlocks()) {
    if (block.index == 3) const_cast<CacheBlock&>(block).storage_name[0] ^= 1;
  }
  EXPECT_LT(AskAgain(0), 640);
}

// Nodes of release 0.4.0 have no disk cache, and ignore its messages.
TEST_F(EngineDiskCacheTest, NodesWithoutADiskCacheDelayNothing) {
  for (const uint32_t node : {1, 3, 4, 5, 6}) cache_directories_.erase(node);
  SaveDocument();
  CutPower();
  EXPECT_EQ(AskAgain(0), 640);
  EXPECT_LT(first_token_time_, 1s);
  cache_directories_.erase(7);
  CutPower();
  AskAgain(1);
  EXPECT_LT(first_token_time_, 4s);
}

TEST_F(EngineDiskCacheTest, AnotherCodeFindsNoBlock) {
  SaveDocument();
  code_ = *coding::Code::Create(kDeviceCount, 7, 2);
  CutPower();
  EXPECT_EQ(AskAgain(0), 0);
}

TEST_F(EngineDiskCacheTest, BlocksOfAFailedProducerStayRevokedOnAReadOnlyDisk) {
  SaveDocument();
  cache_directories_[0].is_read_only = true;
  self_checks_[1].failures->RaiseCount(0, 1);
  scheduler_.RunFor(2s);
  CutPower();
  EXPECT_EQ(AskAgain(0), 0);
  EXPECT_EQ(cache_directories_[0].CountBlockFiles(), kBlockCount);
}

TEST_F(EngineDiskCacheTest, FilesAreDeletedAfterTheRetentionPeriod) {
  disk_limits_.retention = 20s;
  SaveDocument();
  scheduler_.RunFor(15s);
  AskAgain(0);
  scheduler_.RunFor(15s);
  EXPECT_EQ(cache_directories_[0].CountBlockFiles(), kBlockCount);
  EXPECT_EQ(GetDeviceDirectory(0).CountBlockFiles(), kBlockCount);
  scheduler_.RunFor(7s);
  for (const auto& [node, directory] : cache_directories_)
    EXPECT_EQ(directory.CountBlockFiles(), 0) << node;
}

TEST_F(EngineDiskCacheTest, ReusedDocumentIsSavedBeforeOtherPrompts) {
  StartStation();
  cache_directories_[0].latency = {500ms, 500ms};
  AskAgain(0);
  AskAgain(0);
  StartJob(0, "other", MakePrompt(2, kPromptTokenCount), 3);
  WaitUntil([&] { return cache_directories_[0].CountBlockFiles() == kBlockCount; });
  cache_directories_[0].latency = {};
  CutPower();
  EXPECT_EQ(AskAgain(0), 640);
}

TEST_F(EngineDiskCacheTest, ExhaustedBudgetLeavesAUsablePrefix) {
  disk_limits_.write_bytes_per_day = 800'000;
  StartStation();
  for (uint32_t id = 0; id < kEngineCount; ++id)
    StartJob(id, fmt::format("job{}", id), id == 0 ? document_ : MakePrompt(id + 1, 640), 40,
             "user");
  ExpectReferenceAnswers();
  const size_t saved_count = cache_directories_[0].CountBlockFiles();
  EXPECT_EQ(engines_[0]->status.counters.saved_blocks, saved_count);
  EXPECT_THAT(saved_count, ::testing::AllOf(::testing::Gt(0), ::testing::Lt(kBlockCount)));
  for (const auto& [node, directory] : cache_directories_)
    EXPECT_LE(directory.written_bytes, disk_limits_.write_bytes_per_day / 2);
  CutPower();
  EXPECT_EQ(AskAgain(0), saved_count * model::kBlockPositions);
}

// journal/bugs/duplicates-use-write-budget.md
TEST_F(EngineDiskCacheTest, KnownIssueSecondOwnerSpendsItsBudgetOnSavedBlocks) {
  disk_limits_.write_bytes_per_day = 800'000;
  const auto count_files_of_next_document = [&](uint32_t owner) {
    const size_t former_count = cache_directories_[owner].CountBlockFiles();
    StartJob(owner, fmt::format("next{}", owner), MakePrompt(owner + 1, 640), 40, "user");
    ExpectReferenceAnswers();
    return cache_directories_[owner].CountBlockFiles() - former_count;
  };
  StartStation();
  StartJob(0, "first", document_, 40, "user");
  ExpectReferenceAnswers();
  const size_t saved_count = cache_directories_[0].CountBlockFiles();
  const std::vector<TokenId> saved_prefix(
      document_.begin(), document_.begin() + saved_count * model::kBlockPositions + 1);
  StartJob(1, "second", saved_prefix, 40, "user");
  ExpectReferenceAnswers();
  EXPECT_EQ(count_files_of_next_document(2), saved_count);
  EXPECT_NONFATAL_FAILURE(EXPECT_GT(count_files_of_next_document(1), 0), "count_files");
}

TEST_F(EngineDiskCacheTest, FilesWaitForTheLedgerAndAreValidOnlyInTheEpochOfTheirProducers) {
  epochs_[0] = 5;
  SaveDocument();
  ledgerless_ids_ = {0};
  CutPower();
  StartJob(1, "early", document_, 3, "user");
  WaitForTokens("early", 1);
  EXPECT_EQ(cached_counts_["early"], 0);
  EXPECT_EQ(cache_directories_[0].CountBlockFiles(), kBlockCount);
  ExpectReferenceAnswers();
  ledgerless_ids_ = {};
  CutPower({0, 2});
  EXPECT_EQ(AskAgain(0), kBlockCount * model::kBlockPositions);
  epochs_[0] = 6;
  CutPower({0, 2});
  EXPECT_EQ(AskAgain(0), 0);
}

}  // namespace
}  // namespace codedlm::coordinator
