#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "base/status.h"
#include "net/openssl_pointer.h"

namespace codedlm::station {

inline constexpr size_t kMaxJoinAddressCount = 256;

struct JoinFile {
  net::OpenSslPointer<X509> root;
  std::vector<std::string> addresses;  // Of enrollment servers whose announcements cannot arrive.
};

Result<JoinFile> ReadJoinFile(const std::filesystem::path& path);

}  // namespace codedlm::station
