#include "testing/fakes/simulated_disk.h"

#include <algorithm>

namespace codedlm::testing {

std::map<std::string, uint64_t> MemoryCacheDirectory::ListFiles() {
  std::map<std::string, uint64_t> sizes;
  for (const auto& [name, file] : files) sizes[name] = file.size();
  return sizes;
}

Result<Bytes> MemoryCacheDirectory::ReadFile(const std::string& name, uint64_t max_bytes) {
  const auto file = files.find(name);
  if (file == files.end()) return Status(StatusCode::kNotFound, "no such file");
  if (file->second.size() > max_bytes) return Status(StatusCode::kCorruption, "file too large");
  block_read_count += name != "index";
  return file->second;
}

Status MemoryCacheDirectory::WriteFile(const std::string& name, ByteView content,
                                       bool /*is_atomic*/) {
  if (is_read_only) return {StatusCode::kIoError, "the disk is read-only"};
  if (content.size() > free_bytes) return {StatusCode::kResourceExhausted, "the disk is full"};
  RemoveFile(name);
  files[name] = CopyBytes(content);
  free_bytes -= content.size();
  written_bytes += content.size();
  return {};
}

void MemoryCacheDirectory::RemoveFile(const std::string& name) {
  if (is_read_only) return;
  if (const auto file = files.extract(name)) free_bytes += file.mapped().size();
}

void MemoryCacheDirectory::DamageFiles(SplitMix64& random, uint32_t period) {
  for (auto& [name, file] : std::map(files)) {
    if (random.DrawBelow(period) != 0 || file.empty()) continue;
    const size_t offset = random.DrawBelow(file.size());
    switch (random.DrawBelow(5)) {
      case 0:
        files[name][offset] ^= 1;
        break;
      case 1:
        files[name].resize(offset);
        break;
      case 2:
        std::ranges::fill(std::span(files[name]).subspan(offset / 2), 0);
        break;
      case 3:
        files.erase(name);
        break;
      default:
        files[name] = Bytes(std::next(files.begin(), random.DrawBelow(files.size()))->second);
    }
  }
}

void SimulatedDisk::SubmitTask(ComputeTask task) {
  loop_.ScheduleTask(scheduler_.DrawDuration(directory_->latency),
                     guard_->WrapCallback([task = std::move(task)] {
                       task.work(0);
                       task.on_done();
                     }));
}

}  // namespace codedlm::testing
