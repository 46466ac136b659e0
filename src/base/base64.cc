#include "base/base64.h"

#include <openssl/evp.h>

#include "base/bytes.h"

namespace codedlm {

std::string EncodeBase64(std::string_view bytes) {
  std::string text(DivideRoundingUp(bytes.size(), 3) * 4, '\0');
  EVP_EncodeBlock(reinterpret_cast<uint8_t*>(text.data()), ViewBytes(bytes).data(), bytes.size());
  return text;
}

std::optional<std::string> DecodeBase64(std::string_view text) {
  if (text.empty()) return std::string();
  std::string bytes(DivideRoundingUp(text.size(), 4) * 3, '\0');
  if (EVP_DecodeBlock(reinterpret_cast<uint8_t*>(bytes.data()), ViewBytes(text).data(),
                      text.size()) < 0) {
    return std::nullopt;
  }
  bytes.resize((text.find_last_not_of('=') + 1) * 3 / 4);
  return bytes;
}

}  // namespace codedlm
