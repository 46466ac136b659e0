#pragma once

#include <deque>
#include <filesystem>
#include <mutex>
#include <optional>
#include <thread>

#include "base/board_readings.h"
#include "base/event_loop.h"
#include "base/link_monitor.h"

namespace codedlm {

// Summarizes the last 12 sync times by the third longest, so that one stall, which every SD card
// has, does not mark a disk as slow.
class SyncTimeWindow {
 public:
  void AddSample(Duration sync_time);
  // Returns nullopt before the third sample.
  std::optional<Duration> GetUpperQuartile() const;

 private:
  std::deque<Duration> samples_;
};

struct BoardMonitorOptions {
  std::filesystem::path data_directory;  // Gets the file "disk-probe".
  bool uses_network = true;              // False for a station on the loopback interface.
  std::optional<uint64_t> memory_bytes;  // The node's budget, which is only passed on.
  std::filesystem::path sysfs_class_directory = "/sys/class";
  Duration period = std::chrono::seconds(2);
};

// Measures the board on a thread of its own, so that a disk that hangs delays nothing else. Every
// fifth period it writes and syncs one block, which is 35 MB a day.
class BoardMonitor {
 public:
  explicit BoardMonitor(BoardMonitorOptions options);

  // Thread-safe.
  BoardReadings GetReadings() const;

 private:
  void RunMeasurements(const std::stop_token& stop);
  void ReadSensors();
  void ProbeDisk();

  const BoardMonitorOptions options_;
  LinkMonitor link_;
  mutable std::mutex mutex_;  // Guards the next three members.
  BoardReadings readings_;
  SyncTimeWindow sync_times_;
  std::optional<TimePoint> probe_start_time_;  // Set while a probe runs.
  std::jthread thread_;
};

}  // namespace codedlm
