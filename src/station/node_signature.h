#pragma once

#include <openssl/types.h>

#include <string>
#include <string_view>

namespace codedlm::station {

// Signs `message` with the P-256 key of a node or of a CA. The signature is valid only for the same
// `purpose`, and never as that of a certificate or of a TLS handshake.
std::string SignWithKey(EVP_PKEY& private_key, std::string_view purpose, std::string_view message);

bool VerifyWithCertificate(const X509& certificate, std::string_view purpose,
                           std::string_view message, std::string_view signature);

}  // namespace codedlm::station
