#include "cooperative/legacy_revocations.h"

#include <algorithm>

namespace codedlm::cooperative {
namespace {

// A key of version 0.4.0 lists this many revocations, whose serials number them.
constexpr uint32_t kListedRevocationCount = 4;

}  // namespace

uint32_t GetNextLegacySerial(const Registry& registry, std::string_view name) {
  const RegistryRecord* revocation = registry.FindRecord(kLegacyNameRecordPrefix, FoldName(name));
  return revocation != nullptr ? revocation->serial + 1 : 0;
}

bool IsRevokedByLegacyRecords(const Registry& registry, std::string_view user,
                              std::span<const RegistryRecord> member_revocations) {
  const KeyIdFields key = ParseKeyId(user);
  const auto covers_key = [&](const RegistryRecord& revocation) {
    if (!IsLegacyRecord(revocation)) return false;
    if (!key.revocation_count) return key.legacy_serial <= revocation.created_unix_seconds;
    return member_revocations.size() > *key.revocation_count ||
           (revocation.serial + kListedRevocationCount > *key.revocation_count &&
            std::ranges::count(key.revocation_ids, ParseRevocationId(revocation)) == 0);
  };
  return key.legacy_serial < GetNextLegacySerial(registry, GetMemberName(user)) ||
         std::ranges::any_of(member_revocations, covers_key);
}

}  // namespace codedlm::cooperative
