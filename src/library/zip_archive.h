#pragma once

#include <cstddef>
#include <map>
#include <string>
#include <string_view>

#include "base/status.h"

namespace codedlm::library {

struct ZipMember {
  bool is_encrypted = false;
  bool is_compressed = false;
  uint32_t crc = 0;
  uint32_t size_bytes = 0;  // After decompression, as the archive claims it.
  std::string_view data;    // Points into the archive.
};

// Returns the members of the untrusted ZIP archive `bytes` by name. It may not use ZIP64.
Result<std::map<std::string, ZipMember>> ListZipMembers(std::string_view bytes);

// Allocates member.size_bytes. Fails with kCorruption unless the content has that size and the CRC.
Result<std::string> ReadZipMember(const ZipMember& member);

}  // namespace codedlm::library
