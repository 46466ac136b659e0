#include "disk_cache/disk_cache.h"

#include <gmock/gmock.h>
#include <spdlog/spdlog.h>

#include "base/temporary_directory.h"
#include "disk_cache/cache_file.h"
#include "testing/fakes/simulated_disk.h"
#include "testing/fakes/simulated_loop.h"

namespace codedlm::disk_cache {
namespace {

using namespace std::chrono_literals;
using ::testing::HasSubstr;

constexpr Digest kKey{7};
constexpr size_t kContentBytes = 100'000;

TEST(CacheFileTest, RejectsEveryFlippedBitEveryTruncationAndAnotherKey) {
  const std::string_view text = "a dose of 5 ml";
  const Bytes file = EncryptCacheFile(kKey, ViewBytes(text));
  EXPECT_EQ(ViewText(*DecryptCacheFile(kKey, file)), text);
  EXPECT_EQ(ViewText(file).find("dose"), std::string_view::npos);
  EXPECT_NE(file, EncryptCacheFile(kKey, ViewBytes(text)));
  EXPECT_FALSE(DecryptCacheFile(Digest{8}, file).IsOk());
  for (size_t bit = 0; bit < 8 * file.size(); ++bit) {
    Bytes damaged = file;
    damaged[bit / 8] ^= 1 << bit % 8;
    EXPECT_FALSE(DecryptCacheFile(kKey, damaged).IsOk()) << bit;
    EXPECT_FALSE(DecryptCacheFile(kKey, CopyBytes(ByteView(file).first(bit / 8))).IsOk()) << bit;
  }
}

TEST(CacheFileTest, NamesBothVersionsForALaterFormat) {
  Bytes file = EncryptCacheFile(kKey, {});
  file[8] = 2;
  EXPECT_THAT(DecryptCacheFile(kKey, file).GetStatus().GetMessage(),
              HasSubstr("format version 2, and this program reads version 1"));
}

TEST(LocalCacheDirectoryTest, StoresPrivateFiles) {
  const TemporaryDirectory data;
  LocalCacheDirectory directory(data.GetPath() / "node");
  EXPECT_GT(directory.GetFreeBytes(), 0);
  ASSERT_TRUE(directory.WriteFile("a", ViewBytes(std::string_view("abc")), false).IsOk());
  ASSERT_TRUE(directory.WriteFile("b", {}, true).IsOk());
  EXPECT_EQ(ViewText(*directory.ReadFile("a", 3)), "abc");
  EXPECT_FALSE(directory.ReadFile("a", 2).IsOk());
  EXPECT_EQ(std::filesystem::status(data.GetPath() / "node/disk-cache").permissions(),
            std::filesystem::perms::owner_all);
  directory.RemoveFile("b");
  EXPECT_THAT(directory.ListFiles(), ::testing::ElementsAre(::testing::Pair("a", 3)));
}

class DiskCacheTest : public ::testing::Test {
 protected:
  DiskCacheTest() { spdlog::set_level(spdlog::level::off); }

  // As after a power cut.
  void RestartCache() {
    cache_.reset();
    failures_ = std::make_shared<FailureCounts>();
    cache_.emplace(loop_, disk_.GetDisk(), DiskCache::Options{index_key_, failures_});
    cache_->SetLimits(limits_);
    scheduler_.RunFor(100ms);
  }

  bool TryWrite(uint8_t id) {
    if (!cache_->IsWriterIdle() || !cache_->CanWrite(kContentBytes)) return false;
    cache_->WriteFile({id}, kKey, {MakeSharedBytes(Bytes(kContentBytes, id))});
    scheduler_.RunFor(100ms);
    return true;
  }

  bool CanRead(uint8_t id) {
    std::optional<SharedBytes> content;
    cache_->ReadFile({id}, kKey, kContentBytes, [&](SharedBytes result) { content = result; });
    scheduler_.RunFor(100ms);
    return content.value() != nullptr && **content == Bytes(kContentBytes, id);
  }

  const uint64_t file_bytes_ = DiskCache::GetChargedBytes(kContentBytes);
  Limits limits_{100 * file_bytes_, 100 * file_bytes_, 1h};
  Digest index_key_{};
  testing::Scheduler scheduler_{1};
  testing::SimulatedLoop loop_{scheduler_, 0};
  testing::MemoryCacheDirectory directory_;
  testing::SimulatedDisk disk_{scheduler_, loop_, &directory_};
  std::shared_ptr<FailureCounts> failures_;
  std::optional<DiskCache> cache_;
};

TEST_F(DiskCacheTest, KeepsFilesOverARestartAndDeletesDamagedAndForeignOnes) {
  RestartCache();
  for (const uint8_t id : {1, 2, 3}) ASSERT_TRUE(TryWrite(id));
  directory_.files[FormatHex(Digest{2})].pop_back();
  directory_.files[FormatHex(Digest{3})].clear();
  directory_.files["index.tmp"] = {1};
  RestartCache();
  EXPECT_TRUE(CanRead(1));
  EXPECT_FALSE(CanRead(2));
  EXPECT_EQ(directory_.CountBlockFiles(), 1);
}

TEST_F(DiskCacheTest, SavesFilesAgainAfterItsDirectoryWasDeleted) {
  RestartCache();
  ASSERT_TRUE(TryWrite(1));
  directory_.files.clear();
  scheduler_.RunFor(2s);
  EXPECT_FALSE(cache_->TouchFile({1}));
  ASSERT_TRUE(TryWrite(1));
  RestartCache();
  EXPECT_TRUE(CanRead(1));
}

TEST_F(DiskCacheTest, DeletesAllFilesOfAnotherStation) {
  RestartCache();
  ASSERT_TRUE(TryWrite(1));
  index_key_ = {1};
  RestartCache();
  EXPECT_EQ(directory_.CountBlockFiles(), 0);
}

TEST_F(DiskCacheTest, RestartsDoNotRefillTheWriteBudget) {
  limits_.write_bytes_per_day = 10 * file_bytes_;
  uint8_t count = 0;
  for (int start = 0; start < 10; ++start) {
    RestartCache();
    count += TryWrite(count);
  }
  EXPECT_EQ(count, 5);
  scheduler_.RunFor(5h);
  while (TryWrite(count)) ++count;
  EXPECT_EQ(count, 7);
}

TEST_F(DiskCacheTest, RestartsDoNotRefundEvictedFiles) {
  limits_ = {2 * file_bytes_, 40 * file_bytes_, 1h};
  uint8_t count = 0;
  for (int start = 0; start < 10; ++start) {
    RestartCache();
    for (int attempt = 0; attempt < 7; ++attempt) count += TryWrite(count);
  }
  EXPECT_EQ(count, 20);
}

TEST_F(DiskCacheTest, EvictsTheLeastRecentlyUsedFile) {
  limits_.capacity_bytes = 2 * file_bytes_;
  RestartCache();
  ASSERT_TRUE(TryWrite(1) && TryWrite(2) && cache_->TouchFile({1}) && TryWrite(3));
  EXPECT_TRUE(CanRead(1) && CanRead(3));
  EXPECT_EQ(directory_.CountBlockFiles(), 2);
  limits_.capacity_bytes = 0;
  RestartCache();
  EXPECT_EQ(directory_.CountBlockFiles(), 0);
  EXPECT_FALSE(TryWrite(1));
}

TEST_F(DiskCacheTest, RetentionContinuesOverRestarts) {
  RestartCache();
  ASSERT_TRUE(TryWrite(1) && TryWrite(2));
  for (int start = 0; start < 12; ++start) {
    scheduler_.RunFor(10min);
    EXPECT_TRUE(start > 4 || cache_->HasFile({1}));
    RestartCache();
    EXPECT_TRUE(cache_->TouchFile({2}));
  }
  EXPECT_EQ(directory_.CountBlockFiles(), 1);
}

TEST_F(DiskCacheTest, EmptyCacheStopsWriting) {
  RestartCache();
  const uint64_t written_bytes = directory_.written_bytes;
  scheduler_.RunFor(1h);
  EXPECT_EQ(directory_.written_bytes, written_bytes);
}

TEST_F(DiskCacheTest, FreesSpaceWhenSomethingElseFillsTheDisk) {
  RestartCache();
  ASSERT_TRUE(TryWrite(1) && TryWrite(2));
  directory_.free_bytes = DiskCache::kReservedDiskBytes - kContentBytes / 2;
  scheduler_.RunFor(3s);
  EXPECT_EQ(directory_.CountBlockFiles(), 1);
  directory_.free_bytes = 0;
  scheduler_.RunFor(3s);
  EXPECT_EQ(directory_.CountBlockFiles(), 0);
  EXPECT_FALSE(TryWrite(3));
}

TEST_F(DiskCacheTest, ReadOnlyDiskServesItsFilesAndIsTriedOnceAMinute) {
  RestartCache();
  ASSERT_TRUE(TryWrite(1));
  directory_.is_read_only = true;
  RestartCache();
  ASSERT_TRUE(TryWrite(2));
  EXPECT_TRUE(CanRead(1));
  EXPECT_FALSE(cache_->HasFile({2}));
  EXPECT_FALSE(cache_->IsWriterIdle());
  scheduler_.RunFor(60s);
  EXPECT_TRUE(cache_->IsWriterIdle());
}

TEST_F(DiskCacheTest, WriterLeavesASlowDiskIdleForHalfOfTheTime) {
  RestartCache();
  directory_.latency = {400ms, 400ms};
  ASSERT_TRUE(TryWrite(1));
  scheduler_.RunFor(650ms);
  EXPECT_FALSE(cache_->IsWriterIdle());
  scheduler_.RunFor(100ms);
  EXPECT_TRUE(cache_->IsWriterIdle());
}

TEST_F(DiskCacheTest, FailureDeletesAllFilesAndIsKnownAfterARestart) {
  RestartCache();
  ASSERT_TRUE(TryWrite(1));
  failures_->RaiseCount(2, 3);
  scheduler_.RunFor(1s);
  EXPECT_EQ(directory_.CountBlockFiles(), 0);
  ASSERT_TRUE(TryWrite(2));
  RestartCache();
  EXPECT_EQ(failures_->GetCount(2), 3);
  EXPECT_TRUE(CanRead(2));
}

}  // namespace
}  // namespace codedlm::disk_cache
