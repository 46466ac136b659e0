#pragma once

#include <filesystem>
#include <string>
#include <utility>
#include <vector>

#include "base/digest.h"
#include "base/status.h"
#include "net/tls_context.h"

namespace codedlm::station {

// A P-256 key and its certificate.
struct CertifiedKey {
  net::OpenSslPointer<X509> certificate;
  net::OpenSslPointer<EVP_PKEY> key;
};

net::OpenSslPointer<EVP_PKEY> GenerateKey();

struct CertificateProfile {
  // The subject's attributes, each of at most 64 characters. An empty one is left out.
  std::string common_name;
  std::string organization;
  std::string board_serial;  // The attribute serialNumber.
  // Certificates between nodes keep the default of 1970 to 9999, because etcd checks validity
  // against a board's clock, which may be wrong. Generations replace expiry.
  int64_t start_unix_seconds = 0;
  int64_t expiry_unix_seconds = 253'402'300'799;
  // Each NID with its value in the syntax of x509v3_config(5).
  std::vector<std::pair<int, std::string>> extensions;
};

// Certifies the public part of `key`. Without an `issuer`, the certificate is self-signed.
net::OpenSslPointer<X509> CreateCertificate(const CertificateProfile& profile, EVP_PKEY& key,
                                            const CertifiedKey* issuer);

// Returns a new self-signed CA for the nodes of one role.
CertifiedKey CreateAuthority(net::NodeRole role);

// Certifies `key` for a node. A device's certificate is a TLS client certificate and ignores
// `host`. A coordinator's is also a server certificate for `host`, which must satisfy IsValidHost,
// and for the loopback names.
net::OpenSslPointer<X509> CertifyNodeKey(const CertifiedKey& authority, EVP_PKEY& key,
                                         net::NodeRole role, const PeerIdentity& identity,
                                         const std::string& host, const std::string& board_serial);
// The same, for a new key.
CertifiedKey IssueCertificate(const CertifiedKey& authority, net::NodeRole role,
                              const PeerIdentity& identity, const std::string& host);

// Returns "IP:`host`" or "DNS:`host`".
std::string FormatAlternativeName(const std::string& host);
bool ListsHost(X509& certificate, const std::string& host);
// Returns the subject's attribute with the NID `id`, or an empty string.
std::string GetSubjectAttribute(const X509& certificate, int id);
int64_t GetExpiryUnixSeconds(const X509& certificate);
using net::GetKeyFingerprint;
bool IsSignedBy(X509& certificate, const X509& authority);

using CertificateChain = std::vector<net::OpenSslPointer<X509>>;  // The subject, then its issuers.

// Returns the one or more certificates in `pem_text`.
Result<CertificateChain> ParseCertificates(std::string_view pem_text);
Result<net::OpenSslPointer<X509>> ReadCertificate(const std::filesystem::path& path);
Result<net::OpenSslPointer<EVP_PKEY>> ReadPrivateKey(const std::filesystem::path& path);
Result<net::OpenSslPointer<EVP_PKEY>> ReadPublicKey(const std::filesystem::path& path);
// Fails unless the key belongs to the certificate.
Result<CertifiedKey> ReadCertifiedKey(const std::filesystem::path& certificate_file,
                                      const std::filesystem::path& key_file);

std::string FormatCertificate(const X509& certificate);  // As PEM.
Status WriteCertificate(const X509& certificate, const std::filesystem::path& path);
Status WritePublicKey(const EVP_PKEY& key, const std::filesystem::path& path);
// Only the owner can read the private keys that these two write.
Status WritePrivateKey(const EVP_PKEY& key, const std::filesystem::path& path);
Status WriteCertifiedKey(const CertifiedKey& certified_key,
                         const std::filesystem::path& certificate_file,
                         const std::filesystem::path& key_file);

}  // namespace codedlm::station
