#include "store/log_inspection.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <fstream>
#include <string>
#include <utility>

#include "base/file.h"

namespace codedlm::store {
namespace {

std::optional<LogPosition> ReadLogPosition(pid_t pid, const std::string& descriptor) {
  std::error_code error;
  LogPosition position{
      std::filesystem::read_symlink(fmt::format("/proc/{}/fd/{}", pid, descriptor), error)};
  if (position.path.extension() != ".wal") return std::nullopt;
  std::string label;
  std::ifstream(fmt::format("/proc/{}/fdinfo/{}", pid, descriptor)) >> label >> position.offset;
  return position;
}

bool IsThreadSuspended(const std::filesystem::path& thread) {
  std::string fields;
  std::getline(std::ifstream(thread / "stat"), fields);
  return fields.find(") T ") != std::string::npos;
}

constexpr uint64_t kLogExtentBytes = 256 << 10;

void MarkExtentDirty(const std::filesystem::path& path, uint64_t offset) {
  const int descriptor = open(path.c_str(), O_RDWR | O_CLOEXEC);
  if (descriptor < 0) return;
  void* pages = mmap(nullptr, kLogExtentBytes, PROT_READ | PROT_WRITE, MAP_SHARED, descriptor,
                     static_cast<off_t>(offset));
  close(descriptor);
  if (pages == MAP_FAILED) return;
  madvise(pages, kLogExtentBytes, MADV_RANDOM);  // Prevents readahead.
  // Unlike a store instruction, this raises no SIGBUS beyond the end of the file.
  madvise(pages, kLogExtentBytes, MADV_POPULATE_WRITE);
  munmap(pages, kLogExtentBytes);
}

}  // namespace

std::optional<LogPosition> FindLogEnd(pid_t pid) {
  std::optional<LogPosition> end;
  for (const std::filesystem::path& link : ListReadableEntries(fmt::format("/proc/{}/fd", pid))) {
    const std::optional<LogPosition> position = ReadLogPosition(pid, link.filename());
    if (position && (!end || position->path > end->path)) end = position;
  }
  return end;
}

std::optional<LogPosition> FindBlockedLogCall(pid_t pid) {
  for (const auto& thread : ListReadableEntries(fmt::format("/proc/{}/task", pid))) {
    int64_t call = -1;
    uint64_t descriptor = 0;
    std::ifstream(thread / "syscall") >> call >> std::hex >> descriptor;
    if (call != SYS_fdatasync && call != SYS_fsync && call != SYS_write) continue;
    std::optional<LogPosition> position = ReadLogPosition(pid, std::to_string(descriptor));
    // A suspended thread still shows the call that it has returned from.
    if (position && !IsThreadSuspended(thread)) return position;
  }
  return std::nullopt;
}

uint64_t MeasureDiskProgress(pid_t pid, const std::filesystem::path& snapshot_directory) {
  uint64_t byte_count = FindLogEnd(pid).value_or(LogPosition()).offset;
  for (const std::filesystem::path& path : ListReadableEntries(snapshot_directory)) {
    std::error_code error;
    const uint64_t file_bytes = std::filesystem::file_size(path, error);
    if (!error) byte_count += file_bytes;
  }
  std::ifstream counters(fmt::format("/proc/{}/io", pid));
  uint64_t value = 0;
  for (std::string label; counters >> label >> value;) {
    if (label == "read_bytes:") byte_count += value;
  }
  return byte_count;
}

void LogExtentInitializer::InitializeNextExtent(pid_t pid) {
  const std::optional<LogPosition> end = FindLogEnd(pid);
  if (!end) return;
  const LogPosition extent{end->path, RoundUp(end->offset, kLogExtentBytes)};
  if (std::exchange(last_extent_, extent) != extent) MarkExtentDirty(extent.path, extent.offset);
}

}  // namespace codedlm::store
