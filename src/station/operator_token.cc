#include "station/operator_token.h"

#include <openssl/err.h>

#include "base/digest.h"
#include "base/status.h"
#include "station/node_signature.h"

namespace codedlm::station {
namespace {

constexpr size_t kMaxTokenSignatureBytes = 72;  // ECDSA with P-256, as DER.
constexpr std::string_view kTokenPurpose = "operator token";

}  // namespace

std::string SignOperatorToken(EVP_PKEY& authority_key, std::string_view revision) {
  return std::string(kOperatorTokenPrefix) +
         FormatHex(ViewBytes(SignWithKey(authority_key, kTokenPurpose, revision)));
}

bool VerifyOperatorToken(const X509& authority, std::string_view revision, std::string_view token) {
  if (!token.starts_with(kOperatorTokenPrefix)) return false;
  const std::string hex_signature(token.substr(kOperatorTokenPrefix.size()));
  std::array<uint8_t, kMaxTokenSignatureBytes> signature{};
  size_t size = 0;
  const bool is_valid = OPENSSL_hexstr2buf_ex(signature.data(), signature.size(), &size,
                                              hex_signature.c_str(), '\0') == 1 &&
                        VerifyWithCertificate(authority, kTokenPurpose, revision,
                                              ViewText(ByteView(signature).first(size)));
  ERR_clear_error();  // TLS connections of this thread read the same error queue.
  return is_valid;
}

}  // namespace codedlm::station
