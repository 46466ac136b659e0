#include "coordinator/self_check/code_image.h"

#include <fcntl.h>
#include <link.h>
#include <sched.h>
#include <sys/auxv.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <span>

#include "base/digest.h"
#include "base/file.h"
#include "base/random.h"

namespace codedlm::coordinator {
namespace {

using Clock = std::chrono::steady_clock;

constexpr size_t kYieldIntervalBytes = 256 << 10;

// ELF headers give addresses as integers.
ByteView ViewSegment(const dl_phdr_info& object, const Elf64_Phdr& header) {
  // NOLINTNEXTLINE(performance-no-int-to-ptr)
  return {reinterpret_cast<const uint8_t*>(object.dlpi_addr + header.p_vaddr), header.p_memsz};
}

std::string FindBuildId(ByteView notes, size_t alignment) {
  for (size_t offset = 0; offset + sizeof(Elf64_Nhdr) <= notes.size();) {
    const auto& note = *reinterpret_cast<const Elf64_Nhdr*>(&notes[offset]);
    offset = RoundUp(offset + sizeof(note) + note.n_namesz, alignment);
    if (note.n_type == NT_GNU_BUILD_ID && offset + note.n_descsz <= notes.size())
      return FormatHex(notes.subspan(offset, note.n_descsz));
    offset = RoundUp(offset + note.n_descsz, alignment);
  }
  return {};
}

CodeImage::Object CaptureObject(const dl_phdr_info& info) {
  CodeImage::Object object{.path = *info.dlpi_name == '\0' ? "/proc/self/exe" : info.dlpi_name};
  for (const Elf64_Phdr& header : std::span(info.dlpi_phdr, info.dlpi_phnum)) {
    const ByteView bytes = ViewSegment(info, header);
    if (header.p_type == PT_NOTE && object.build_id.empty())
      object.build_id = FindBuildId(bytes, header.p_align == 8 ? 8 : 4);
    const bool is_relocated = header.p_type == PT_GNU_RELRO;
    if (is_relocated || (header.p_type == PT_LOAD && (header.p_flags & (PF_R | PF_W)) == PF_R))
      object.segments.push_back({bytes, is_relocated, ComputeCodeChecksum(bytes)});
  }
  return object;
}

// One copy of this function compares the segments and the canary.
[[gnu::noinline]] bool IsSegmentIntact(const CodeImage::Segment& segment,
                                       Clock::time_point yield_end_time = {}) {
  return ComputeCodeChecksum(segment.bytes, yield_end_time) == segment.checksum;
}

// A damaged checksum function changes its own segment's result. A damaged comparison might accept
// anything, so it must reject a flipped bit in every check.
bool DetectsFlippedBit() {
  alignas(64) std::array<uint8_t, 256> canary{};
  const CodeImage::Segment segment{.bytes = canary, .checksum = ComputeCodeChecksum(canary)};
  canary[200] ^= 1;
  return !IsSegmentIntact(segment);
}

}  // namespace

// Fletcher sums in 8 lanes. The sanitizers would report the padding between constants.
[[gnu::noinline, gnu::no_sanitize("address", "thread", "undefined")]] uint64_t ComputeCodeChecksum(
    ByteView bytes, Clock::time_point yield_end_time) {
  using Words [[gnu::vector_size(16), gnu::aligned(1), gnu::may_alias]] = uint64_t;
  const uint8_t* position = bytes.data();
  const uint8_t* const end = position + bytes.size();
  Words sums[4] = {};
  Words weighted_sums[4] = {};
  while (end - position >= 64) {
    if (Clock::now() < yield_end_time) sched_yield();
    const uint8_t* const chunk_end =
        position + std::min<size_t>(end - position, kYieldIntervalBytes);
    for (; chunk_end - position >= 64; position += 64) {
#pragma GCC unroll 4
      for (size_t index = 0; index < 4; ++index) {
        sums[index] += *reinterpret_cast<const Words*>(position + 16 * index);
        weighted_sums[index] += sums[index];
      }
    }
  }
  uint64_t checksum = bytes.size();
  for (size_t lane = 0; lane < 8; ++lane) {
    checksum = SplitMix64::ComputeOutput(checksum ^ sums[lane / 2][lane % 2], 0);
    checksum = SplitMix64::ComputeOutput(checksum ^ weighted_sums[lane / 2][lane % 2], 0);
  }
  for (; position < end; ++position) checksum = SplitMix64::ComputeOutput(checksum ^ *position, 0);
  return checksum;
}

CodeImage CodeImage::Capture() {
  CodeImage image;
  dl_iterate_phdr(
      [](dl_phdr_info* info, size_t /*size*/, void* objects) {
        // The vDSO belongs to the operating system, and has no file.
        if (info->dlpi_addr == 0 || info->dlpi_addr != getauxval(AT_SYSINFO_EHDR))
          static_cast<std::vector<Object>*>(objects)->push_back(CaptureObject(*info));
        return 0;
      },
      &image.objects_);
  return image;
}

Status CodeImage::VerifyChecksums(std::chrono::nanoseconds max_yield_time) const {
  const Clock::time_point yield_end_time = Clock::now() + max_yield_time;
  if (!DetectsFlippedBit())
    return MakeError(StatusCode::kCorruption, "the code checksum does not detect a flipped bit");
  for (const Object& object : objects_) {
    for (const Segment& segment : object.segments) {
      if (IsSegmentIntact(segment, yield_end_time)) continue;
      return MakeError(StatusCode::kCorruption,
                       "a read-only segment of {} ({} bytes) has changed in memory",
                       object.path.string(), segment.bytes.size());
    }
  }
  return {};
}

bool CodeImage::IsIntact() const {
  return std::ranges::all_of(objects_, [](const Object& object) {
    return std::ranges::all_of(object.segments,
                               [](const Segment& segment) { return IsSegmentIntact(segment); });
  });
}

void CodeImage::DropCachedPages() const {
  const auto page_size = static_cast<size_t>(sysconf(_SC_PAGESIZE));
  for (const Object& object : objects_) {
    const Result<File> file = File::OpenForReading(object.path);
    for (const Segment& segment : object.segments) {
      if (segment.is_relocated) continue;
      const size_t offset = reinterpret_cast<uintptr_t>(segment.bytes.data()) % page_size;
      madvise(const_cast<uint8_t*>(segment.bytes.data() - offset), offset + segment.bytes.size(),
              MADV_DONTNEED);
    }
    if (file.IsOk()) posix_fadvise(file->GetDescriptor(), 0, 0, POSIX_FADV_DONTNEED);
  }
}

}  // namespace codedlm::coordinator
