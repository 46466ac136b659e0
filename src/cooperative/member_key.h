#pragma once

#include <openssl/types.h>

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/status.h"

// A member key is an API key that the cooperative has signed, so any station can check it alone.
// Its user is "NAME#ID", and a station's own users never contain '#'. The key's ID has:
//
// - 8 random hexadecimal digits;
// - 8 digits for the serial that legacy_revocations.h needs, which keys of version 0.2.0 lack;
// - if the member was revoked before, the number of those revocations and then their ids, in
//   hexadecimal and each after an 'x'. Keys of version 0.4.0 list only the last four.

namespace codedlm::cooperative {

inline constexpr std::string_view kMemberKeyPrefix = "cdlm-coop1-";
inline constexpr size_t kMaxMemberNameBytes = 128;

// Returns `text` in Unicode NFC, without invisible marks, and with single spaces between its words
// only. Fails if it is not UTF-8.
Result<std::string> NormalizeText(std::string_view text);
// As NormalizeText, and fails unless the result is valid as a person's name.
Result<std::string> ParseMemberName(std::string_view text);
// Returns a value that is equal for normalized names that differ only in case or character width.
std::string FoldName(std::string_view name);
// Returns the permanent id of the member with the normalized `name`. It is a function of the name,
// so copies of the registry agree on it without an exchange, and the keys of every version have
// one. As FoldName, and also equates the dotted and the dotless i, whose capitals depend on the
// language.
std::string GetMemberId(std::string_view name);
// Whether normalized `text` has a decimal digit of any script.
bool ContainsDigit(std::string_view text);

// Returns the user of a new key, which the revocations with `revocation_ids` do not cover.
std::string GenerateMemberUser(std::string_view name, uint32_t legacy_serial = 0,
                               const std::vector<uint32_t>& revocation_ids = {});
inline std::string_view GetMemberName(std::string_view user) {
  return user.substr(0, user.find('#'));
}
inline std::string_view GetKeyId(std::string_view user) { return user.substr(user.find('#') + 1); }

struct KeyIdFields {
  uint32_t legacy_serial = 0;
  std::optional<uint32_t> revocation_count;
  std::vector<uint32_t> revocation_ids;
};

KeyIdFields ParseKeyId(std::string_view user);

// The keys of a name, or the key with an ID. A text that can be either sets both members.
struct KeySelector {
  bool MatchesUser(std::string_view user) const;

  std::string member_id;
  std::string id;
};

// Parses "NAME", "NAME#ID", "#ID" or "ID".
Result<KeySelector> ParseKeySelector(std::string_view text);

// The same arguments always give the same key, so no file needs to hold it.
std::string IssueMemberKey(EVP_PKEY& signing_key, std::string_view user);
// Returns the user of `key`, if the cooperative has issued it. It may have been revoked.
std::optional<std::string> VerifyMemberKey(EVP_PKEY& public_key, std::string_view key);

}  // namespace codedlm::cooperative
