#include "base/board_monitor.h"

#include <gtest/gtest.h>

#include <fstream>

#include "base/temporary_directory.h"
#include "base/version.h"

namespace codedlm {
namespace {

class BoardMonitorTest : public ::testing::Test {
 protected:
  void WriteSysfsFile(const std::string& name, const std::string& text) const {
    const std::filesystem::path path = directory_.GetPath() / name;
    std::filesystem::create_directories(path.parent_path());
    std::ofstream(path) << text << '\n';
  }

  BoardReadings WaitForReadings() {
    WriteSysfsFile("thermal/thermal_zone0/temp", "-5000");
    const BoardMonitor monitor(options_);
    while (!monitor.GetReadings().temperature_millicelsius) std::this_thread::yield();
    return monitor.GetReadings();
  }

  const TemporaryDirectory directory_;
  BoardMonitorOptions options_{.data_directory = directory_.GetPath() / "data",
                               .sysfs_class_directory = directory_.GetPath()};
};

TEST_F(BoardMonitorTest, ReportsTheHottestZoneAndTheDisk) {
  WriteSysfsFile("thermal/thermal_zone1/temp", "61850");
  WriteSysfsFile("thermal/thermal_zone2/temp", "unreadable");
  const BoardReadings readings = WaitForReadings();
  EXPECT_EQ(readings.temperature_millicelsius, 61850);
  EXPECT_EQ(readings.version, GetVersion());
  EXPECT_GT(readings.disk_free_bytes, 0U);
  EXPECT_FALSE(readings.has_disk_error);
  EXPECT_EQ(readings.link_mbit_per_second, std::nullopt);
}

TEST_F(BoardMonitorTest, ReportsTheSpeedOfTheBusiestInterface) {
  WriteSysfsFile("net/lo/statistics/rx_bytes", "90000000000");
  WriteSysfsFile("net/eth0/statistics/rx_bytes", "50000000000");
  WriteSysfsFile("net/eth0/speed", "100");
  WriteSysfsFile("net/eth1/statistics/rx_bytes", "7000");
  WriteSysfsFile("net/eth1/speed", "1000");
  EXPECT_EQ(WaitForReadings().link_mbit_per_second, 100U);
  options_.uses_network = false;
  EXPECT_EQ(WaitForReadings().link_mbit_per_second, std::nullopt);
  options_.uses_network = true;
  WriteSysfsFile("net/eth0/speed", "-1");
  EXPECT_EQ(WaitForReadings().link_mbit_per_second, std::nullopt);
}

TEST_F(BoardMonitorTest, ReportsAFailedWrite) {
  std::filesystem::create_directories(options_.data_directory / "disk-probe");
  EXPECT_TRUE(WaitForReadings().has_disk_error);
}

TEST(SyncTimeWindowTest, IgnoresTwoStallsAndDropsOldSamples) {
  constexpr Duration kFast = std::chrono::milliseconds(5);
  constexpr Duration kStall = std::chrono::milliseconds(1500);
  SyncTimeWindow window;
  window.AddSample(kStall);
  window.AddSample(kStall);
  EXPECT_EQ(window.GetUpperQuartile(), std::nullopt);
  for (int index = 0; index < 9; ++index) window.AddSample(kFast);
  EXPECT_EQ(window.GetUpperQuartile(), kFast);
  window.AddSample(kStall);
  EXPECT_EQ(window.GetUpperQuartile(), kStall);
  window.AddSample(kFast);
  EXPECT_EQ(window.GetUpperQuartile(), kFast);
}

}  // namespace
}  // namespace codedlm
