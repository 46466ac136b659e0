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
    ASSERT_EQ(directory_.ReadMarker(), 42);
  }

  TemporaryDirectory root_;
  MemberDirectory directory_{root_.GetPath()};
};

TEST_F(MemberDirectoryTest, DamagedMarkerProvesNothing) {
  CreateData();
  std::fstream(directory_.GetDataDirectory() / "marker", std::ios::in | std::ios::out).seekp(17)
      << 'x';
  EXPECT_EQ(directory_.ReadMarker(), 0);
  EXPECT_TRUE(directory_.HasData());
}

TEST_F(MemberDirectoryTest, MarkerWithoutDataProvesNothing) {
  CreateData();
  fs::remove_all(directory_.GetDataDirectory() / "member");
  EXPECT_FALSE(directory_.HasData());
  EXPECT_EQ(directory_.ReadMarker(), 0);
}

TEST_F(MemberDirectoryTest, DiscardsTheMarkerWithTheData) {
  CreateData();
  ASSERT_TRUE(directory_.DiscardData().IsOk());
  EXPECT_TRUE(fs::is_empty(root_.GetPath()));
}

}  // namespace
}  // namespace codedlm::store
