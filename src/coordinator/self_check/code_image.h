#pragma once

#include <chrono>
#include <cstdint>
#include <filesystem>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "base/status.h"

namespace codedlm::coordinator {

// The code and constants of this process: the read-only segments and the relocated read-only data
// of the program and its shared libraries. Thread-safe.
class CodeImage {
 public:
  struct Segment {
    ByteView bytes;
    bool is_relocated = false;  // Its content differs between processes.
    uint64_t checksum = 0;      // When the image was captured.
  };

  struct Object {
    std::filesystem::path path;
    std::string build_id;  // Hexadecimal; empty if the file has none.
    std::vector<Segment> segments;
  };

  // Takes the current content as the expected one. stored_digests.h verifies that content.
  static CodeImage Capture();

  // Returns kCorruption if a segment has changed since Capture, or if the comparison is defective.
  // For `max_yield_time`, it yields the core after each few microseconds of work, so that it uses
  // the idle time of a polling thread instead of preempting that thread for milliseconds.
  Status VerifyChecksums(std::chrono::nanoseconds max_yield_time = {}) const;
  // Returns whether no segment has changed since Capture. Async-signal-safe.
  bool IsIntact() const;
  // Discards this process's copies of the unrelocated segments, and the page cache's copies that no
  // other process maps. Later reads come from the disk.
  void DropCachedPages() const;

  // The program is the first object.
  const std::vector<Object>& GetObjects() const { return objects_; }

 private:
  std::vector<Object> objects_;
};

// Misses a change of one or two bits with a probability of about 2^-64, unless two flips of high
// bits cancel in one lane. It shares no code or table with the kernels.
// It yields the core between chunks until `yield_end_time`.
uint64_t ComputeCodeChecksum(ByteView bytes,
                             std::chrono::steady_clock::time_point yield_end_time = {});

}  // namespace codedlm::coordinator
