#pragma once

#include <openssl/types.h>

#include <optional>
#include <string>
#include <string_view>

namespace codedlm::cooperative {

// Returns the signature of `message` for `purpose`. `digest` must be null for an Ed25519 key.
std::string CreateSignature(EVP_PKEY& private_key, const EVP_MD* digest, std::string_view purpose,
                            std::string_view message);
bool VerifySignature(EVP_PKEY* public_key, const EVP_MD* digest, std::string_view purpose,
                     std::string_view message, std::string_view signature);

// Returns the Ed25519 signature of `message`, followed by `message`. The signature is valid only
// for the same `purpose`, so that a public record is never a user's key.
std::string SignMessage(EVP_PKEY& private_key, std::string_view purpose, std::string_view message);

// Returns the message within `signed_message`, if its signature is valid.
std::optional<std::string_view> VerifyMessage(EVP_PKEY& public_key, std::string_view purpose,
                                              std::string_view signed_message);

}  // namespace codedlm::cooperative
