#include "base/link_monitor.h"

#include <gtest/gtest.h>

#include <fstream>

#include "base/temporary_directory.h"

namespace codedlm {
namespace {

class LinkMonitorTest : public ::testing::Test {
 protected:
  void SetAttribute(const std::string& name, int64_t value) const {
    const std::filesystem::path path = directory_.GetPath() / name;
    std::filesystem::create_directories(path.parent_path());
    std::ofstream(path) << value << '\n';
  }

  void SetCounters(int64_t down_count, int64_t frame_count, int64_t error_count) const {
    SetAttribute("fake0/statistics/rx_bytes", 1000);
    SetAttribute("fake0/carrier_down_count", down_count);
    SetAttribute("fake0/statistics/rx_packets", frame_count);
    SetAttribute("fake0/statistics/rx_errors", error_count);
  }

  BoardReadings ReadAtMinute(int minute) {
    BoardReadings readings;
    monitor_.UpdateReadings(TimePoint(std::chrono::minutes(minute)), readings);
    return readings;
  }

  const TemporaryDirectory directory_;
  LinkMonitor monitor_{directory_.GetPath()};
};

TEST_F(LinkMonitorTest, CountsOnlyTheFaultsOfTheLastPeriod) {
  EXPECT_EQ(ReadAtMinute(0), BoardReadings());
  SetCounters(7, 1'000'000, 5000);
  EXPECT_EQ(ReadAtMinute(0).link_down_count, 0U);
  SetCounters(10, 1'099'000, 6000);
  EXPECT_EQ(ReadAtMinute(1).link_down_count, 3U);
  EXPECT_EQ(ReadAtMinute(15).link_errors_per_million_frames, 10'000U);
  const BoardReadings readings = ReadAtMinute(16);
  EXPECT_EQ(readings.link_down_count, 0U);
  EXPECT_EQ(readings.link_errors_per_million_frames, 0U);
  EXPECT_FALSE(readings.has_energy_efficient_ethernet);
}

TEST_F(LinkMonitorTest, OneErrorOnAnIdleLinkIsASmallShare) {
  SetCounters(0, 10, 0);
  ReadAtMinute(0);
  SetCounters(0, 12, 1);
  EXPECT_EQ(ReadAtMinute(1).link_errors_per_million_frames, 100U);
}

TEST_F(LinkMonitorTest, ResetOfTheStatisticsKeepsTheDownCount) {
  SetCounters(1, 1'000'000, 900);
  ReadAtMinute(0);
  SetCounters(2, 19'998, 2);
  const BoardReadings readings = ReadAtMinute(1);
  EXPECT_EQ(readings.link_down_count, 1U);
  EXPECT_EQ(readings.link_errors_per_million_frames, 100U);
}

TEST_F(LinkMonitorTest, AnotherInterfaceStartsANewHistory) {
  SetCounters(0, 0, 0);
  ReadAtMinute(0);
  SetAttribute("fake1/statistics/rx_bytes", 2000);
  SetAttribute("fake1/carrier_down_count", 9);
  EXPECT_EQ(ReadAtMinute(1).link_down_count, 0U);
}

}  // namespace
}  // namespace codedlm
