#include "base/board_monitor.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <condition_variable>

#include "base/busy_time.h"
#include "base/file.h"
#include "base/sysfs.h"
#include "base/version.h"

namespace codedlm {
namespace {

constexpr size_t kSyncSampleCount = 12;
constexpr size_t kUpperQuartileRank = kSyncSampleCount / 4;
constexpr uint64_t kPeriodsPerProbe = 5;
// A probe that has run for this long is reported without waiting for its end.
constexpr Duration kHungProbeAge = std::chrono::seconds(10);

std::optional<int32_t> ReadHighestTemperature(const std::filesystem::path& thermal_directory) {
  std::optional<int64_t> highest;
  for (const std::filesystem::path& zone : ListReadableEntries(thermal_directory)) {
    highest = std::max(highest, ReadSysfsInteger(zone / "temp"));
  }
  return highest;
}

// Overwrites the file in place, so that the file system's journal is not written too.
bool WriteProbeFile(const std::filesystem::path& directory) {
  if (!CreateDirectories(directory).IsOk()) return false;
  const int descriptor =
      open((directory / "disk-probe").c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0644);
  if (descriptor < 0) return false;
  const bool is_written = write(descriptor, "\n", 1) == 1 && fdatasync(descriptor) == 0;
  close(descriptor);
  return is_written;
}

}  // namespace

void SyncTimeWindow::AddSample(Duration sync_time) {
  samples_.push_back(sync_time);
  if (samples_.size() > kSyncSampleCount) samples_.pop_front();
}

std::optional<Duration> SyncTimeWindow::GetUpperQuartile() const {
  if (samples_.size() < kUpperQuartileRank) return std::nullopt;
  std::array<Duration, kUpperQuartileRank> longest{};
  std::ranges::partial_sort_copy(samples_, longest, std::greater());
  return longest.back();
}

BoardMonitor::BoardMonitor(BoardMonitorOptions options)
    : options_(std::move(options)),
      link_(options_.sysfs_class_directory / "net"),
      readings_{.version = std::string(GetVersion()), .memory_bytes = options_.memory_bytes},
      thread_([this](const std::stop_token& stop) { RunMeasurements(stop); }) {}

BoardReadings BoardMonitor::GetReadings() const {
  const std::lock_guard lock(mutex_);
  const TimePoint time = std::chrono::steady_clock::now();
  const Duration probe_age = time - probe_start_time_.value_or(time);
  const std::optional<Duration> sync_time =
      probe_age >= kHungProbeAge ? probe_age : sync_times_.GetUpperQuartile();
  BoardReadings readings = readings_;
  readings.busy_microseconds = GetBusyTime() / std::chrono::microseconds(1);
  if (sync_time) {
    readings.disk_sync_microseconds =
        std::min<int64_t>(*sync_time / std::chrono::microseconds(1), UINT32_MAX);
  }
  return readings;
}

void BoardMonitor::RunMeasurements(const std::stop_token& stop) {
  std::condition_variable_any stop_signal;
  for (uint64_t period_index = 0; !stop.stop_requested(); ++period_index) {
    if (period_index % kPeriodsPerProbe == 0) ProbeDisk();
    ReadSensors();
    std::unique_lock lock(mutex_);
    stop_signal.wait_for(lock, stop, options_.period, [] { return false; });
  }
}

void BoardMonitor::ReadSensors() {
  BoardReadings readings = readings_;  // Only this thread writes it.
  if (options_.uses_network) link_.UpdateReadings(std::chrono::steady_clock::now(), readings);
  std::error_code error;
  const uint64_t free_bytes = std::filesystem::space(options_.data_directory, error).available;
  readings.disk_free_bytes = error ? std::nullopt : std::optional(free_bytes);
  readings.temperature_millicelsius =
      ReadHighestTemperature(options_.sysfs_class_directory / "thermal");
  const std::lock_guard lock(mutex_);
  readings_ = std::move(readings);
}

void BoardMonitor::ProbeDisk() {
  const TimePoint start_time = std::chrono::steady_clock::now();
  std::unique_lock lock(mutex_);
  probe_start_time_ = start_time;
  lock.unlock();
  const bool is_written = WriteProbeFile(options_.data_directory);
  lock.lock();
  probe_start_time_.reset();
  readings_.has_disk_error = !is_written;
  if (is_written) sync_times_.AddSample(std::chrono::steady_clock::now() - start_time);
}

}  // namespace codedlm
