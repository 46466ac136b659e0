#pragma once

#include <openssl/types.h>

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/status.h"

// A member key is an API key that the cooperative has signed, so any station can check it alone.
// Its user is "NAME#ID". The ID has 8 random hexadecimal digits, and then 8 for the key's serial,
// which keys of version 0.2.0 lack. If the name was revoked before, a RevocationHistory follows,
// with an 'x' before each number. A station's own users never contain '#'.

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
// As FoldName, and also equates the dotted and the dotless i, whose capitals depend on the
// language. It finds repeated names. The records of kNameRecordPrefix use FoldName.
std::string FoldNameLoosely(std::string_view name);
// Whether normalized `text` has a decimal digit of any script.
bool ContainsDigit(std::string_view text);

// The revocations of a key's name that its signer knew.
struct RevocationHistory {
  uint32_t count = 0;
  std::vector<uint32_t> tags;  // Of the latest ones.
};

std::string DrawMemberUser(std::string_view name, uint32_t serial,
                           const std::optional<RevocationHistory>& history = std::nullopt);
inline std::string_view GetMemberName(std::string_view user) {
  return user.substr(0, user.find('#'));
}
inline std::string_view GetKeyId(std::string_view user) { return user.substr(user.find('#') + 1); }
uint32_t GetKeySerial(std::string_view user);  // 0 if the ID has none.
std::optional<RevocationHistory> ParseRevocationHistory(std::string_view user);

// The keys of a name, or the key with an ID. A text that can be either sets both members.
struct KeySelector {
  bool MatchesUser(std::string_view user) const;

  std::string folded_name;
  std::string id;
};

// Parses "NAME", "NAME#ID", "#ID" or "ID".
Result<KeySelector> ParseKeySelector(std::string_view text);

// The same arguments always give the same key, so no file needs to hold it.
std::string IssueMemberKey(EVP_PKEY& signing_key, std::string_view user);
// Returns the user of `key`, if the cooperative has issued it. It may have been revoked.
std::optional<std::string> VerifyMemberKey(EVP_PKEY& public_key, std::string_view key);

}  // namespace codedlm::cooperative
