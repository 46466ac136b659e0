#pragma once

#include <cstdint>
#include <filesystem>
#include <span>
#include <utility>

#include "base/bytes.h"
#include "base/status.h"
#include "device/shard_buffer.h"

namespace codedlm::device {

// A device's files. Calls block, and come from one thread at a time. A missing file is kNotFound.
class DeviceStorage {
 public:
  virtual ~DeviceStorage() = default;

  // A file larger than `max_bytes` is kCorruption.
  virtual Result<ShardBuffer> ReadShardFile(uint32_t matrix_index, uint64_t max_bytes) = 0;
  // Fills `prefix` with the first bytes of the file. Fails if the file is shorter.
  virtual Status ReadShardPrefix(uint32_t matrix_index, std::span<uint8_t> prefix) = 0;
  // Neither atomic nor durable: the device checks what it reads, and can download it again.
  virtual Status WriteShardFile(uint32_t matrix_index, ByteView content) = 0;
  // Removes the files whose matrix index is `matrix_count` or more.
  virtual void RemoveExcessShardFiles(uint32_t matrix_count) = 0;

  virtual Result<Bytes> ReadWitnessFile() = 0;
  // Atomic and durable.
  virtual Status WriteWitnessFile(ByteView content) = 0;
};

// Stores the files under `data_directory`, which it creates when needed.
class DiskDeviceStorage final : public DeviceStorage {
 public:
  explicit DiskDeviceStorage(std::filesystem::path data_directory)
      : data_directory_(std::move(data_directory)) {}

  Result<ShardBuffer> ReadShardFile(uint32_t matrix_index, uint64_t max_bytes) override;
  Status ReadShardPrefix(uint32_t matrix_index, std::span<uint8_t> prefix) override;
  Status WriteShardFile(uint32_t matrix_index, ByteView content) override;
  void RemoveExcessShardFiles(uint32_t matrix_count) override;
  Result<Bytes> ReadWitnessFile() override;
  Status WriteWitnessFile(ByteView content) override;

 private:
  std::filesystem::path GetShardDirectory() const { return data_directory_ / "shards"; }
  std::filesystem::path GetShardPath(uint32_t matrix_index) const;
  std::filesystem::path GetWitnessPath() const { return data_directory_ / "witness"; }

  std::filesystem::path data_directory_;
};

}  // namespace codedlm::device
