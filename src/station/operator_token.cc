#include "station/operator_token.h"

#include <openssl/err.h>

#include "base/digest.h"
#include "base/status.h"

namespace codedlm::station {
namespace {

constexpr size_t kMaxTokenSignatureBytes = 72;  // ECDSA with P-256, as DER.

auto CreateTokenContext() {
  return std::unique_ptr<EVP_MD_CTX, decltype(&EVP_MD_CTX_free)>(EVP_MD_CTX_new(), EVP_MD_CTX_free);
}

// The prefix is no valid DER, so the signature cannot serve as that of a certificate.
std::string FormatTokenInput(std::string_view revision) {
  return fmt::format("codedlm operator token\n{}", revision);
}

}  // namespace

std::string SignOperatorToken(EVP_PKEY& authority_key, std::string_view revision) {
  const std::string input = FormatTokenInput(revision);
  Bytes signature(EVP_PKEY_get_size(&authority_key));
  size_t size = signature.size();
  const auto context = CreateTokenContext();
  CODEDLM_CHECK(EVP_DigestSignInit(context.get(), nullptr, EVP_sha256(), nullptr, &authority_key) ==
                    1 &&
                EVP_DigestSign(context.get(), signature.data(), &size, ViewBytes(input).data(),
                               input.size()) == 1);
  return std::string(kOperatorTokenPrefix) + FormatHex({signature.data(), size});
}

bool VerifyOperatorToken(const X509& authority, std::string_view revision, std::string_view token) {
  if (!token.starts_with(kOperatorTokenPrefix)) return false;
  const std::string input = FormatTokenInput(revision);
  const std::string hex_signature(token.substr(kOperatorTokenPrefix.size()));
  std::array<uint8_t, kMaxTokenSignatureBytes> signature{};
  size_t size = 0;
  const auto context = CreateTokenContext();
  const bool is_valid = OPENSSL_hexstr2buf_ex(signature.data(), signature.size(), &size,
                                              hex_signature.c_str(), '\0') == 1 &&
                        EVP_DigestVerifyInit(context.get(), nullptr, EVP_sha256(), nullptr,
                                             X509_get0_pubkey(&authority)) == 1 &&
                        EVP_DigestVerify(context.get(), signature.data(), size,
                                         ViewBytes(input).data(), input.size()) == 1;
  ERR_clear_error();  // TLS connections of this thread read the same error queue.
  return is_valid;
}

}  // namespace codedlm::station
