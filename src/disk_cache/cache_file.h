#pragma once

#include <cstdint>

#include "base/digest.h"
#include "base/status.h"

// The files of a disk cache. docs/reference/disk-cache-format.md specifies the bytes.

namespace codedlm::disk_cache {

inline constexpr uint32_t kCacheFileFormat = 1;
inline constexpr size_t kCacheFileOverheadBytes = 40;

Bytes EncryptCacheFile(const Digest& key, ByteView content);
// Fails with kCorruption unless `file` is an unchanged result of EncryptCacheFile with `key`.
Result<Bytes> DecryptCacheFile(const Digest& key, Bytes file);

}  // namespace codedlm::disk_cache
