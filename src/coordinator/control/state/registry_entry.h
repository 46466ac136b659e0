#pragma once

#include <cstdint>
#include <map>
#include <string>

namespace codedlm::coordinator {

// A record of the cooperative's registry. The log stores it without checking its signature.
struct RegistryEntry {
  std::string name;
  uint64_t serial = 0;
  std::string revoked_user;  // The user whose key this record revokes for good, or empty.
  std::string signed_record;
};

using RegistryEntries = std::map<std::string, RegistryEntry>;  // By name.

}  // namespace codedlm::coordinator
