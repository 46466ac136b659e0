#pragma once

#include <cstdint>
#include <filesystem>
#include <map>
#include <string>
#include <utility>

#include "base/bytes.h"
#include "base/status.h"
#include "base/task_runner.h"

namespace codedlm::disk_cache {

// The directory of a disk cache. Calls block, and come from one thread at a time.
class CacheDirectory {
 public:
  virtual ~CacheDirectory() = default;

  // Returns the sizes by file name.
  virtual std::map<std::string, uint64_t> ListFiles() = 0;
  // A file larger than `max_bytes` is kCorruption.
  virtual Result<Bytes> ReadFile(const std::string& name, uint64_t max_bytes) = 0;
  // Without `is_atomic`, a power cut can leave any content. Returns once the disk has the data.
  virtual Status WriteFile(const std::string& name, ByteView content, bool is_atomic) = 0;
  virtual void RemoveFile(const std::string& name) = 0;
  virtual uint64_t GetFreeBytes() = 0;
};

// A node without a disk cache has a null `directory`.
struct Disk {
  CacheDirectory* directory = nullptr;
  // Its tasks block on the disk, so it must run nothing else, and never on the loop's thread.
  TaskRunner* tasks = nullptr;
};

// Creates `path` when needed. Only its owner has access to it.
class LocalCacheDirectory final : public CacheDirectory {
 public:
  explicit LocalCacheDirectory(const std::filesystem::path& data_directory)
      : path_(data_directory / "disk-cache") {}

  std::map<std::string, uint64_t> ListFiles() override;
  Result<Bytes> ReadFile(const std::string& name, uint64_t max_bytes) override;
  Status WriteFile(const std::string& name, ByteView content, bool is_atomic) override;
  void RemoveFile(const std::string& name) override;
  uint64_t GetFreeBytes() override;

 private:
  std::filesystem::path path_;
};

}  // namespace codedlm::disk_cache
