#include "store/log_inspection.h"

#include <fmt/format.h>
#include <sys/syscall.h>

#include <fstream>
#include <string>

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

}  // namespace codedlm::store
