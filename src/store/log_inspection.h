#pragma once

#include <sys/types.h>

#include <cstdint>
#include <filesystem>
#include <optional>

// Observes through /proc what the etcd process `pid` does with its write-ahead log.

namespace codedlm::store {

struct LogPosition {
  bool operator==(const LogPosition&) const = default;

  std::filesystem::path path;
  uint64_t offset = 0;
};

// Returns where the next entry will be written.
std::optional<LogPosition> FindLogEnd(pid_t pid);

// Returns the position of the write or sync that a thread is blocked in.
std::optional<LogPosition> FindBlockedLogCall(pid_t pid);

// Returns a number that changes while the process appends to its log, reads from its disk, or
// receives a database into `snapshot_directory`.
uint64_t MeasureDiskProgress(pid_t pid, const std::filesystem::path& snapshot_directory);

// etcd preallocates its write-ahead log with fallocate, so each sync that reaches a new block also
// commits the file system's journal, which writes three times as much as the log itself. This marks
// the blocks ahead of the log's end as dirty, so that one journal commit initializes many of them.
// It changes no byte, and so cannot race with etcd's writes.
class LogExtentInitializer {
 public:
  // Blocks. Call it about once a second while the process `pid` runs. A failure costs only wear.
  void InitializeNextExtent(pid_t pid);

 private:
  LogPosition last_extent_;
};

}  // namespace codedlm::store
