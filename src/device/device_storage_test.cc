#include "device/device_storage.h"

#include <gtest/gtest.h>

#include <fstream>

#include "base/temporary_directory.h"

namespace codedlm::device {
namespace {

constexpr std::string_view kContent = "content";

TEST(DiskDeviceStorageTest, ReadsWhatItWroteToNewDirectory) {
  const TemporaryDirectory directory;
  DiskDeviceStorage storage(directory.GetPath() / "data");
  EXPECT_EQ(storage.ReadShardFile(3, 100).GetStatus().GetCode(), StatusCode::kNotFound);
  EXPECT_EQ(storage.ReadWitnessFile().GetStatus().GetCode(), StatusCode::kNotFound);
  ASSERT_TRUE(storage.WriteWitnessFile(ViewBytes(kContent)).IsOk());
  ASSERT_TRUE(storage.WriteShardFile(3, ViewBytes(kContent)).IsOk());
  EXPECT_EQ(ViewText(*storage.ReadWitnessFile()), kContent);
  EXPECT_EQ(ViewText(storage.ReadShardFile(3, 100)->GetBytes()), kContent);
  EXPECT_EQ(storage.ReadShardFile(3, 6).GetStatus().GetCode(), StatusCode::kCorruption);
}

TEST(DiskDeviceStorageTest, RemovesOnlyExcessShardFiles) {
  const TemporaryDirectory directory;
  DiskDeviceStorage storage(directory.GetPath());
  for (const uint32_t index : {4, 5}) {
    ASSERT_TRUE(storage.WriteShardFile(index, ViewBytes(kContent)).IsOk());
  }
  const std::filesystem::path other_file = directory.GetPath() / "shards" / "7.txt";
  std::ofstream(other_file) << kContent;
  storage.RemoveExcessShardFiles(5);
  EXPECT_TRUE(storage.ReadShardFile(4, 100).IsOk());
  EXPECT_FALSE(storage.ReadShardFile(5, 100).IsOk());
  EXPECT_TRUE(std::filesystem::exists(other_file));
}

}  // namespace
}  // namespace codedlm::device
