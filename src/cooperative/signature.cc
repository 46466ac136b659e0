#include "cooperative/signature.h"

#include <openssl/err.h>
#include <openssl/evp.h>

#include <memory>

#include "base/bytes.h"
#include "base/status.h"

namespace codedlm::cooperative {
namespace {

constexpr size_t kSignatureBytes = 64;

auto CreateSignatureContext() {
  return std::unique_ptr<EVP_MD_CTX, decltype(&EVP_MD_CTX_free)>(EVP_MD_CTX_new(), EVP_MD_CTX_free);
}

// The prefix is no valid DER, and TLS 1.3 signs only texts that start with 64 spaces.
std::string PrependPurpose(std::string_view purpose, std::string_view message) {
  return fmt::format("codedlm {}\n{}", purpose, message);
}

}  // namespace

std::string CreateSignature(EVP_PKEY& private_key, const EVP_MD* digest, std::string_view purpose,
                            std::string_view message) {
  const std::string input = PrependPurpose(purpose, message);
  Bytes signature(EVP_PKEY_get_size(&private_key));
  size_t size = signature.size();
  const auto context = CreateSignatureContext();
  CODEDLM_CHECK(EVP_DigestSignInit(context.get(), nullptr, digest, nullptr, &private_key) == 1 &&
                EVP_DigestSign(context.get(), signature.data(), &size, ViewBytes(input).data(),
                               input.size()) == 1);
  return std::string(ViewText(ByteView(signature).first(size)));
}

bool VerifySignature(EVP_PKEY* public_key, const EVP_MD* digest, std::string_view purpose,
                     std::string_view message, std::string_view signature) {
  const std::string input = PrependPurpose(purpose, message);
  const auto context = CreateSignatureContext();
  const bool is_valid =
      EVP_DigestVerifyInit(context.get(), nullptr, digest, nullptr, public_key) == 1 &&
      EVP_DigestVerify(context.get(), ViewBytes(signature).data(), signature.size(),
                       ViewBytes(input).data(), input.size()) == 1;
  ERR_clear_error();  // TLS connections of this thread read the same error queue.
  return is_valid;
}

std::string SignMessage(EVP_PKEY& private_key, std::string_view purpose, std::string_view message) {
  return CreateSignature(private_key, nullptr, purpose, message).append(message);
}

std::optional<std::string_view> VerifyMessage(EVP_PKEY& public_key, std::string_view purpose,
                                              std::string_view signed_message) {
  if (signed_message.size() < kSignatureBytes) return std::nullopt;
  const std::string_view signature = signed_message.substr(0, kSignatureBytes);
  const std::string_view message = signed_message.substr(kSignatureBytes);
  if (!VerifySignature(&public_key, nullptr, purpose, message, signature)) return std::nullopt;
  return message;
}

}  // namespace codedlm::cooperative
