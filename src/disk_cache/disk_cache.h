#pragma once

#include <cstdint>
#include <deque>
#include <functional>
#include <map>
#include <optional>
#include <vector>

#include "base/digest.h"
#include "base/event_loop.h"
#include "base/failure_counts.h"
#include "disk_cache/cache_directory.h"

namespace codedlm::disk_cache {

struct Limits {
  uint64_t capacity_bytes = 0;
  // A token bucket that holds half of this.
  uint64_t write_bytes_per_day = 0;
  // A file is deleted when the node has run for this long after its last use.
  std::chrono::seconds retention{};
};

// Encrypted files that may be lost at any time, within Limits. It runs on `loop`, and no method
// waits for the disk. docs/design/disk-cache.md has the rules.
class DiskCache {
 public:
  // Twice the free space below which a station reports a board's disk.
  static constexpr uint64_t kReservedDiskBytes = uint64_t{1} << 30;
  static constexpr size_t kMaxFileCount = 20'000;

  struct Options {
    Digest index_key{};
    // The index stores these counts, and raises them at the next start. Each rise deletes all
    // files.
    std::shared_ptr<FailureCounts> failures = std::make_shared<FailureCounts>();
    // Called when IsWriterIdle may have become true.
    std::function<void()> on_writer_idle = [] {};
  };

  // Returns what a file counts towards both byte limits, with the file system's own writes.
  static uint64_t GetChargedBytes(uint64_t content_bytes);

  // The members of `disk` outlive this object.
  DiskCache(EventLoop& loop, Disk disk, Options options);
  ~DiskCache() { disk_.tasks->CancelTasks(0); }

  // Nothing is written, and nothing expires, before the first call.
  void SetLimits(const Limits& limits);
  // Until then, it lists no file.
  bool IsOpen() const { return is_open_; }
  bool HasFile(const Digest& id) const { return files_.contains(id); }
  // Restarts the file's retention. Returns HasFile.
  bool TouchFile(const Digest& id);

  // After each write, the writer pauses for as long as that took.
  bool IsWriterIdle() const { return is_open_ && limits_ && !is_writing_; }
  bool CanWrite(uint64_t content_bytes) const;
  bool IsAllowanceBelowHalf() const { return allowance_bytes_ < GetMaxAllowance() / 2; }
  // Requires IsWriterIdle and CanWrite. The content is the concatenated `parts`.
  void WriteFile(const Digest& id, const Digest& key, std::vector<SharedBytes> parts);
  // `on_done` gets null if the file is missing or damaged; it is then deleted.
  void ReadFile(const Digest& id, const Digest& key, uint64_t max_content_bytes,
                std::function<void(SharedBytes)> on_done);
  void RemoveFile(const Digest& id);

 private:
  struct Entry {
    uint64_t charged_bytes = 0;
    TimePoint use_time;
    bool is_indexed = false;  // Otherwise only its file shows that the budget has paid for it.
  };
  struct Listing;

  // Operations run one at a time, in this order.
  void QueueOperation(std::function<void(CacheDirectory&)> work, std::function<void()> on_done);
  void StartOperation();
  void LoadListing(const Listing& listing);
  void RemoveFiles(std::vector<std::string> names);
  void EndWrite(const Status& status, Duration duration);
  double GetMaxAllowance() const { return limits_ ? limits_->write_bytes_per_day / 2.0 : 0; }
  void HandleTimer();
  void InspectDirectory();
  void RemoveAllFiles();
  // Deletes the expired files, and then the least recently used until `new_bytes` more fit.
  void EvictFiles(uint64_t new_bytes);
  void WriteIndex();

  EventLoop& loop_;
  const Disk disk_;
  const Options options_;
  std::optional<Limits> limits_;
  std::deque<ComputeTask> operations_;  // The first one is running.
  std::map<Digest, Entry> files_;
  uint64_t used_bytes_ = 0;
  // The charged bytes that the files can have without using kReservedDiskBytes.
  uint64_t available_bytes_ = 0;
  double allowance_bytes_ = 0;
  TimePoint refill_time_ = loop_.GetTime();
  std::vector<uint32_t> failure_counts_;  // When the files were last deleted for them.
  bool is_open_ = false;
  bool is_writing_ = false;
  bool has_write_error_ = false;
  bool has_written_index_ = false;
  bool is_index_current_ = false;  // It lists no file, and has the full allowance.
  Duration index_interval_{};
  TimePoint index_time_;
  PeriodicTimer timer_;
  CallbackGuard guard_;
};

}  // namespace codedlm::disk_cache
