#include "store/log_extents.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>

#include <utility>

#include "base/bytes.h"
#include "store/log_inspection.h"

namespace codedlm::store {
namespace {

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

void LogExtentInitializer::InitializeNextExtent(pid_t pid) {
  const std::optional<LogPosition> end = FindLogEnd(pid);
  if (!end) return;
  const LogPosition extent{end->path, RoundUp(end->offset, kLogExtentBytes)};
  if (std::exchange(last_extent_, extent) != extent) MarkExtentDirty(extent.path, extent.offset);
}

}  // namespace codedlm::store
