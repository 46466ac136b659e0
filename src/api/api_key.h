#pragma once

#include <algorithm>
#include <array>
#include <string>
#include <string_view>

#include "base/digest.h"
#include "base/random.h"

namespace codedlm::api {

inline constexpr std::string_view kUserKeyPrefix = "cdlm-user-";
inline constexpr size_t kUserKeySecretSize = 16;
inline constexpr size_t kMaxUserNameSize = 64;
inline constexpr std::string_view kUserNameRule =
    "up to 64 ASCII letters, digits and ._-@, starting with a letter or digit";

// A random value with which a repeated POST /v1/keys returns the same key.
inline constexpr const char* kKeyNonceHeader = "x-key-nonce";

inline std::string GenerateUserKey() {
  std::array<uint8_t, kUserKeySecretSize> secret{};
  FillSecureRandom(secret);
  return std::string(kUserKeyPrefix) + FormatHex(secret);
}

// The store holds only this digest. Keys are random, so it needs no salt.
inline Digest ComputeKeyDigest(std::string_view key) { return ComputeDigest(ViewBytes(key)); }

// A valid name needs no escaping in a URL path, a log line or a shell command.
inline bool IsValidUserName(std::string_view name) {
  const auto is_alphanumeric = [](char byte) {
    return (byte >= 'a' && byte <= 'z') || (byte >= 'A' && byte <= 'Z') ||
           (byte >= '0' && byte <= '9');
  };
  return !name.empty() && name.size() <= kMaxUserNameSize && is_alphanumeric(name.front()) &&
         std::all_of(name.begin(), name.end(), [&](char byte) {
           return is_alphanumeric(byte) || byte == '.' || byte == '_' || byte == '-' || byte == '@';
         });
}

}  // namespace codedlm::api
