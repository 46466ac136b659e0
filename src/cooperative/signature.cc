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

std::string PrependPurpose(std::string_view purpose, std::string_view message) {
  return fmt::format("codedlm {}\n{}", purpose, message);
}

}  // namespace

std::string SignMessage(EVP_PKEY& private_key, std::string_view purpose, std::string_view message) {
  const std::string input = PrependPurpose(purpose, message);
  std::string signature(kSignatureBytes, '\0');
  size_t size = signature.size();
  const auto context = CreateSignatureContext();
  CODEDLM_CHECK(EVP_DigestSignInit(context.get(), nullptr, nullptr, nullptr, &private_key) == 1 &&
                EVP_DigestSign(context.get(), reinterpret_cast<uint8_t*>(signature.data()), &size,
                               ViewBytes(input).data(), input.size()) == 1);
  return signature.append(message);
}

std::optional<std::string_view> VerifyMessage(EVP_PKEY& public_key, std::string_view purpose,
                                              std::string_view signed_message) {
  if (signed_message.size() < kSignatureBytes) return std::nullopt;
  const std::string_view message = signed_message.substr(kSignatureBytes);
  const std::string input = PrependPurpose(purpose, message);
  const auto context = CreateSignatureContext();
  const bool is_valid =
      EVP_DigestVerifyInit(context.get(), nullptr, nullptr, nullptr, &public_key) == 1 &&
      EVP_DigestVerify(context.get(), ViewBytes(signed_message).data(), kSignatureBytes,
                       ViewBytes(input).data(), input.size()) == 1;
  ERR_clear_error();  // TLS connections of this thread read the same error queue.
  return is_valid ? std::optional(message) : std::nullopt;
}

}  // namespace codedlm::cooperative
