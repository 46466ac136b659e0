#include "store/member_directory.h"

#include <gtest/gtest.h>

#include <fstream>

#include "base/temporary_directory.h"

namespace codedlm::store {
namespace {

namespace fs = std::filesystem;

class MemberDirectoryTest : public ::testing::Test {
 protected:
  void CreateData() {
    fs::create_directories(directory_.GetDataDirectory() / "member/wal");
    std::ofstream(directory_.GetDataDirectory() / "member/wal/0.wal") << "log";
    proto::StoredMarker marker;
    marker.set_marker(42);
    ASSERT_TRUE(directory_.WriteMarker(marker).IsOk());
    ASSERT_EQ(directory_.ReadStoredMarker().marker(), 42);
  }

  void DamageFile(const std::string& name) {
    std::fstream(directory_.GetDataDirectory() / name, std::ios::in | std::ios::out).seekp(17)
        << 'x';
  }

  TemporaryDirectory root_;
  MemberDirectory directory_{root_.GetPath()};
};

TEST_F(MemberDirectoryTest, DamagedMarkerYieldsThePreviousOneAndTwoProveNothing) {
  CreateData();
  proto::StoredMarker marker;
  marker.set_marker(43);
  ASSERT_TRUE(directory_.WriteMarker(marker).IsOk());
  DamageFile("marker");
  EXPECT_EQ(directory_.ReadStoredMarker().marker(), 42);
  EXPECT_TRUE(directory_.ReadStoredMarker().is_backup());
  DamageFile("marker.previous");
  EXPECT_EQ(directory_.ReadStoredMarker().marker(), 0);
  EXPECT_TRUE(directory_.HasData());
}

TEST_F(MemberDirectoryTest, DamagedMarkerForgetsNoEpochAndNoDamage) {
  CreateData();
  proto::StoredMarker marker;
  marker.set_marker(MakeMarker(1, 42));
  marker.set_needs_new_cluster(true);
  for (const bool is_damaged : {false, true}) {
    ASSERT_TRUE(directory_.WriteMarker(marker).IsOk());
    marker.clear_needs_new_cluster();
    marker.set_is_damaged(is_damaged);
    ASSERT_TRUE(directory_.WriteMarker(marker).IsOk());
    DamageFile("marker");
    EXPECT_EQ(directory_.ReadStoredMarker().marker(), marker.marker());
    EXPECT_FALSE(directory_.ReadStoredMarker().needs_new_cluster());
    EXPECT_EQ(directory_.ReadStoredMarker().is_damaged(), is_damaged);
  }
}

TEST_F(MemberDirectoryTest, MarkerWithoutDataProvesNothing) {
  CreateData();
  fs::remove_all(directory_.GetDataDirectory() / "member");
  EXPECT_FALSE(directory_.HasData());
  EXPECT_EQ(directory_.ReadStoredMarker().marker(), 0);
}

TEST_F(MemberDirectoryTest, DiscardsTheMarkerWithTheData) {
  CreateData();
  ASSERT_TRUE(directory_.DiscardData().IsOk());
  EXPECT_TRUE(fs::is_empty(root_.GetPath()));
}

}  // namespace
}  // namespace codedlm::store
