#include "device/device_storage.h"

#include <charconv>
#include <string>

#include "base/file.h"

namespace codedlm::device {

Result<ShardBuffer> DiskDeviceStorage::ReadShardFile(uint32_t matrix_index, uint64_t max_bytes) {
  CODEDLM_ASSIGN_OR_RETURN(const File file, File::OpenForReading(GetShardPath(matrix_index)));
  CODEDLM_ASSIGN_OR_RETURN(const uint64_t size, file.GetSize());
  if (size > max_bytes) {
    return MakeError(StatusCode::kCorruption, "{} has {} bytes, more than the limit of {}",
                     file.GetPath().string(), size, max_bytes);
  }
  ShardBuffer buffer(size);
  CODEDLM_RETURN_IF_ERROR(file.ReadBytes(0, buffer.GetBytes()));
  return buffer;
}

Status DiskDeviceStorage::ReadShardPrefix(uint32_t matrix_index, std::span<uint8_t> prefix) {
  CODEDLM_ASSIGN_OR_RETURN(const File file, File::OpenForReading(GetShardPath(matrix_index)));
  return file.ReadBytes(0, prefix);
}

Status DiskDeviceStorage::WriteShardFile(uint32_t matrix_index, ByteView content) {
  CODEDLM_RETURN_IF_ERROR(CreateDirectories(GetShardDirectory()));
  CODEDLM_ASSIGN_OR_RETURN(const File file, File::OpenForWriting(GetShardPath(matrix_index)));
  return file.WriteBytes(0, content);
}

void DiskDeviceStorage::RemoveExcessShardFiles(uint32_t matrix_count) {
  // A file that cannot be removed only occupies disk space.
  std::error_code error;
  for (std::filesystem::directory_iterator entry(GetShardDirectory(), error), end; entry != end;
       entry.increment(error)) {
    const std::string name = entry->path().filename().string();
    uint32_t matrix_index = 0;
    std::from_chars(name.data(), name.data() + name.size(), matrix_index);
    if (matrix_index >= matrix_count && entry->path() == GetShardPath(matrix_index)) {
      std::filesystem::remove(entry->path(), error);
    }
  }
}

Result<Bytes> DiskDeviceStorage::ReadWitnessFile() { return ReadFile(GetWitnessPath()); }

Status DiskDeviceStorage::WriteWitnessFile(ByteView content) {
  CODEDLM_RETURN_IF_ERROR(CreateDirectories(data_directory_));
  return WriteFileAtomically(GetWitnessPath(), {content});
}

std::filesystem::path DiskDeviceStorage::GetShardPath(uint32_t matrix_index) const {
  return GetShardDirectory() / fmt::format("{}.shard", matrix_index);
}

}  // namespace codedlm::device
