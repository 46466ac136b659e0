#pragma once

#include <cstdint>
#include <filesystem>
#include <string_view>

#include "base/bytes.h"
#include "base/status.h"

// Files of the form: an 8-byte signature, a 64-bit version, the content, and the SHA-256 of all
// that precedes it. Only their owner can read them.

namespace codedlm::coding {

struct ChecksummedFileFormat {
  std::string_view signature;    // 8 characters.
  std::string_view description;  // For messages, such as "an evidence file".
  uint64_t version = 0;
  uint64_t min_version = version;  // The oldest that the reader accepts.
};

// Replaces `path` atomically and durably.
Status WriteChecksummedFile(const std::filesystem::path& path, const ChecksummedFileFormat& format,
                            ByteView content);

// Returns the content. A file of another format or version, a damaged one, and one whose content is
// larger than `max_content_size` are kCorruption.
Result<Bytes> ReadChecksummedFile(const std::filesystem::path& path,
                                  const ChecksummedFileFormat& format, size_t max_content_size);

}  // namespace codedlm::coding
