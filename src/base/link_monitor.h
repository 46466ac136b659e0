#pragma once

#include <deque>
#include <filesystem>
#include <string>

#include "base/board_readings.h"
#include "base/event_loop.h"

namespace codedlm {

// The period that BoardReadings::link_down_count and link_errors_per_million_frames cover.
inline constexpr std::chrono::minutes kLinkHistoryDuration{15};

// Watches the network interface that has received most, since rounds are nearly all of a board's
// traffic. Not thread-safe.
class LinkMonitor {
 public:
  // `net_directory` has the layout of /sys/class/net.
  explicit LinkMonitor(std::filesystem::path net_directory)
      : net_directory_(std::move(net_directory)) {}

  // Takes a sample, and sets the members of `readings` that describe the link.
  void UpdateReadings(TimePoint time, BoardReadings& readings);

 private:
  struct Sample {
    TimePoint time;
    int64_t down_count = 0;
    int64_t frame_count = 0;
    int64_t error_count = 0;
  };

  void AddSample(const std::filesystem::path& interface, TimePoint time);

  const std::filesystem::path net_directory_;
  std::filesystem::path interface_;  // Of `samples_`.
  std::deque<Sample> samples_;
};

}  // namespace codedlm
