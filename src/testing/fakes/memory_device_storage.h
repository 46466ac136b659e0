#pragma once

#include <algorithm>
#include <map>
#include <optional>

#include "device/device_storage.h"

namespace codedlm::testing {

// A simulated device's disk. Tests damage, wipe or fill it through the public members.
struct MemoryDeviceStorage final : device::DeviceStorage {
  Result<device::ShardBuffer> ReadShardFile(uint32_t matrix_index, uint64_t max_bytes) override {
    const auto file = shard_files.find(matrix_index);
    if (file == shard_files.end()) return Status(StatusCode::kNotFound, "no such shard file");
    if (file->second.size() > max_bytes) return Status(StatusCode::kCorruption, "file too large");
    device::ShardBuffer buffer(file->second.size());
    std::copy(file->second.begin(), file->second.end(), buffer.GetBytes().begin());
    read_shard_bytes += file->second.size();
    return buffer;
  }

  Status ReadShardPrefix(uint32_t matrix_index, std::span<uint8_t> prefix) override {
    const auto file = shard_files.find(matrix_index);
    if (file == shard_files.end()) return Status(StatusCode::kNotFound, "no such shard file");
    if (file->second.size() < prefix.size())
      return Status(StatusCode::kCorruption, "file too short");
    std::copy_n(file->second.begin(), prefix.size(), prefix.begin());
    read_shard_bytes += prefix.size();
    return {};
  }

  Status WriteShardFile(uint32_t matrix_index, ByteView content) override {
    CODEDLM_RETURN_IF_ERROR(CheckFreeSpace());
    shard_files[matrix_index] = CopyBytes(content);
    return {};
  }

  void RemoveExcessShardFiles(uint32_t matrix_count) override {
    shard_files.erase(shard_files.lower_bound(matrix_count), shard_files.end());
  }

  Result<Bytes> ReadWitnessFile() override {
    if (!witness_file) return Status(StatusCode::kNotFound, "no witness file");
    return *witness_file;
  }

  Status WriteWitnessFile(ByteView content) override {
    CODEDLM_RETURN_IF_ERROR(CheckFreeSpace());
    witness_file = CopyBytes(content);
    return {};
  }

  Status CheckFreeSpace() const {
    return is_full ? Status(StatusCode::kResourceExhausted, "the disk is full") : Status();
  }

  std::map<uint32_t, Bytes> shard_files;
  std::optional<Bytes> witness_file;
  uint64_t read_shard_bytes = 0;
  bool is_full = false;
};

}  // namespace codedlm::testing
