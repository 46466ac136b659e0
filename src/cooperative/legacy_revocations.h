#pragma once

#include <span>
#include <string_view>

#include "cooperative/registry.h"

// The revocations by name that versions 0.3.0 and 0.4.0 have signed. They also cover keys that no
// registry lists, so they cannot be converted to key IDs, and keep the meaning that they had.

namespace codedlm::cooperative {

// Before FoldName(name). It revokes the keys of that name up to the record's serial.
inline constexpr std::string_view kLegacyNameRecordPrefix = "name/";

inline bool IsLegacyRecord(const RegistryRecord& revocation) {
  return revocation.serial < kRevocationSerialStep;
}

// Returns the serial with which a new key of `name` follows the legacy revocations in `registry`.
uint32_t GetNextLegacySerial(const Registry& registry, std::string_view name);

// `member_revocations` are the records of kMemberRevocationPrefix for the member of `user`.
bool IsRevokedByLegacyRecords(const Registry& registry, std::string_view user,
                              std::span<const RegistryRecord> member_revocations);

}  // namespace codedlm::cooperative
