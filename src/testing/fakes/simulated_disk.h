#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>

#include "base/random.h"
#include "disk_cache/cache_directory.h"
#include "testing/fakes/scheduler.h"

namespace codedlm::testing {

// A simulated node's disk cache. Tests damage, wipe or fill it through the public members.
struct MemoryCacheDirectory final : disk_cache::CacheDirectory {
  std::map<std::string, uint64_t> ListFiles() override;
  Result<Bytes> ReadFile(const std::string& name, uint64_t max_bytes) override;
  Status WriteFile(const std::string& name, ByteView content, bool is_atomic) override;
  void RemoveFile(const std::string& name) override;
  uint64_t GetFreeBytes() override { return free_bytes; }

  size_t CountBlockFiles() const { return files.size() - files.count("index"); }
  // Flips a bit of, truncates, zeroes, deletes or overwrites with another file each
  // `period`-th file on average.
  void DamageFiles(SplitMix64& random, uint32_t period);

  std::map<std::string, Bytes> files;
  uint64_t free_bytes = uint64_t{1} << 40;
  bool is_read_only = false;
  uint64_t written_bytes = 0;
  uint64_t block_read_count = 0;
  DurationRange latency{std::chrono::microseconds(100), std::chrono::milliseconds(5)};
};

// The disk thread of one simulated process. Each operation takes the directory's present latency.
class SimulatedDisk final : private TaskRunner {
 public:
  // `directory` is null for a node without a disk cache.
  SimulatedDisk(Scheduler& scheduler, EventLoop& loop, MemoryCacheDirectory* directory)
      : scheduler_(scheduler), loop_(loop), directory_(directory) {}

  disk_cache::Disk GetDisk() { return {directory_, this}; }

 private:
  size_t GetThreadCount() const override { return 1; }
  void SubmitTask(ComputeTask task) override;
  void CancelTasks(uint32_t /*lane*/) override { guard_.emplace(); }

  Scheduler& scheduler_;
  EventLoop& loop_;
  MemoryCacheDirectory* directory_;
  std::optional<CallbackGuard> guard_{std::in_place};
};

}  // namespace codedlm::testing
