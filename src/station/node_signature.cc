#include "station/node_signature.h"

#include <openssl/evp.h>
#include <openssl/x509.h>

#include "cooperative/signature.h"

namespace codedlm::station {

std::string SignWithKey(EVP_PKEY& private_key, std::string_view purpose, std::string_view message) {
  return cooperative::CreateSignature(private_key, EVP_sha256(), purpose, message);
}

bool VerifyWithCertificate(const X509& certificate, std::string_view purpose,
                           std::string_view message, std::string_view signature) {
  return cooperative::VerifySignature(X509_get0_pubkey(&certificate), EVP_sha256(), purpose,
                                      message, signature);
}

}  // namespace codedlm::station
