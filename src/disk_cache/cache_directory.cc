#include "disk_cache/cache_directory.h"

#include <fcntl.h>

#include "base/file.h"

namespace codedlm::disk_cache {
namespace {

// The node has the content in its own memory, and a board has no room for a second copy.
void DropCachedPages(const File& file) {
  posix_fadvise(file.GetDescriptor(), 0, 0, POSIX_FADV_DONTNEED);
}

}  // namespace

std::map<std::string, uint64_t> LocalCacheDirectory::ListFiles() {
  std::map<std::string, uint64_t> sizes;
  for (const std::filesystem::path& path : ListReadableEntries(path_)) {
    std::error_code error;
    const uint64_t size = std::filesystem::file_size(path, error);
    if (!error) sizes[path.filename()] = size;
  }
  return sizes;
}

Result<Bytes> LocalCacheDirectory::ReadFile(const std::string& name, uint64_t max_bytes) {
  CODEDLM_ASSIGN_OR_RETURN(const File file, File::OpenForReading(path_ / name));
  CODEDLM_ASSIGN_OR_RETURN(const uint64_t size, file.GetSize());
  if (size > max_bytes) {
    return MakeError(StatusCode::kCorruption, "the file has {} bytes, more than the limit of {}",
                     size, max_bytes);
  }
  Bytes content(size);
  CODEDLM_RETURN_IF_ERROR(file.ReadBytes(0, content));
  DropCachedPages(file);
  return content;
}

Status LocalCacheDirectory::WriteFile(const std::string& name, ByteView content, bool is_atomic) {
  CODEDLM_RETURN_IF_ERROR(CreatePrivateDirectory(path_));
  if (is_atomic) return WriteFileAtomically(path_ / name, {content}, 0600);
  CODEDLM_ASSIGN_OR_RETURN(const File file, File::OpenForWriting(path_ / name, 0600));
  CODEDLM_RETURN_IF_ERROR(file.WriteBytes(0, content));
  // Unlike fsync, this forces no commit of the file system's journal, which would wear the card.
  sync_file_range(file.GetDescriptor(), 0, 0, SYNC_FILE_RANGE_WAIT_AFTER);
  DropCachedPages(file);
  return {};
}

void LocalCacheDirectory::RemoveFile(const std::string& name) {
  std::error_code error;
  std::filesystem::remove(path_ / name, error);
}

uint64_t LocalCacheDirectory::GetFreeBytes() {
  std::error_code error;
  const bool has_directory = CreatePrivateDirectory(path_).IsOk();
  const uint64_t free_bytes = std::filesystem::space(path_, error).available;
  return has_directory && !error ? free_bytes : 0;
}

}  // namespace codedlm::disk_cache
