#include "station/node_signature.h"

#include <openssl/err.h>
#include <openssl/evp.h>
#include <openssl/x509.h>

#include <memory>

#include "base/bytes.h"
#include "base/status.h"

namespace codedlm::station {
namespace {

auto CreateSigningContext() {
  return std::unique_ptr<EVP_MD_CTX, decltype(&EVP_MD_CTX_free)>(EVP_MD_CTX_new(), EVP_MD_CTX_free);
}

// The prefix is no valid DER, and TLS 1.3 signs only texts that start with 64 spaces.
std::string FormatSignedInput(std::string_view purpose, std::string_view message) {
  return fmt::format("codedlm {}\n{}", purpose, message);
}

}  // namespace

std::string SignWithKey(EVP_PKEY& private_key, std::string_view purpose, std::string_view message) {
  const std::string input = FormatSignedInput(purpose, message);
  Bytes signature(EVP_PKEY_get_size(&private_key));
  size_t size = signature.size();
  const auto context = CreateSigningContext();
  CODEDLM_CHECK(EVP_DigestSignInit(context.get(), nullptr, EVP_sha256(), nullptr, &private_key) ==
                    1 &&
                EVP_DigestSign(context.get(), signature.data(), &size, ViewBytes(input).data(),
                               input.size()) == 1);
  return std::string(ViewText(ByteView(signature).first(size)));
}

bool VerifyWithCertificate(const X509& certificate, std::string_view purpose,
                           std::string_view message, std::string_view signature) {
  const std::string input = FormatSignedInput(purpose, message);
  const auto context = CreateSigningContext();
  const bool is_valid =
      EVP_DigestVerifyInit(context.get(), nullptr, EVP_sha256(), nullptr,
                           X509_get0_pubkey(&certificate)) == 1 &&
      EVP_DigestVerify(context.get(), ViewBytes(signature).data(), signature.size(),
                       ViewBytes(input).data(), input.size()) == 1;
  ERR_clear_error();  // TLS connections of this thread read the same error queue.
  return is_valid;
}

}  // namespace codedlm::station
