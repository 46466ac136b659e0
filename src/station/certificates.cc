#include "station/certificates.h"

#include <openssl/err.h>
#include <openssl/pem.h>
#include <openssl/x509v3.h>

#include <array>

#include "base/digest.h"
#include "base/file.h"
#include "base/random.h"
#include "net/endpoint.h"

namespace codedlm::station {
namespace {

namespace fs = std::filesystem;

void AddSubjectAttribute(X509& certificate, int id, const std::string& value) {
  if (value.empty()) return;
  CODEDLM_CHECK(X509_NAME_add_entry_by_NID(X509_get_subject_name(&certificate), id, MBSTRING_UTF8,
                                           ViewBytes(value).data(), static_cast<int>(value.size()),
                                           -1, 0) == 1);
}

void AddExtension(X509& subject, X509& issuer, int id, const std::string& value) {
  X509V3_CTX context{};
  X509V3_set_ctx(&context, &issuer, &subject, nullptr, nullptr, 0);
  const net::OpenSslPointer<X509_EXTENSION> extension(
      X509V3_EXT_conf_nid(nullptr, &context, id, value.c_str()));
  CODEDLM_CHECK(extension != nullptr && X509_add_ext(&subject, extension.get(), -1) == 1);
}

std::string FormatAlternativeNames(const std::string& host) {
  std::string names = "DNS:localhost,IP:127.0.0.1,IP:::1";
  if (host == "localhost" || host == "127.0.0.1" || host == "::1") return names;
  return fmt::format("{},{}", FormatAlternativeName(host), names);
}

// Returns the text that `encode` gives to a BIO.
template <typename Encoder>
std::string FormatPem(Encoder encode) {
  const net::OpenSslPointer<BIO> bio(BIO_new(BIO_s_mem()));
  CODEDLM_CHECK(bio != nullptr && encode(bio.get()) == 1);
  char* text = nullptr;
  const auto size = static_cast<size_t>(BIO_get_mem_data(bio.get(), &text));
  return {text, size};
}

template <typename T>
Result<net::OpenSslPointer<T>> ReadPemFile(const fs::path& path, std::string_view kind,
                                           T* (*decode)(BIO*, T**, pem_password_cb*, void*)) {
  const net::OpenSslPointer<BIO> bio(BIO_new_file(path.c_str(), "r"));
  net::OpenSslPointer<T> value(bio ? decode(bio.get(), nullptr, nullptr, nullptr) : nullptr);
  if (value) return value;
  return MakeError(StatusCode::kInvalidArgument, "cannot read {} {}: {}", kind, path.string(),
                   net::TakeOpenSslError());
}

}  // namespace

net::OpenSslPointer<EVP_PKEY> GenerateKey() {
  net::OpenSslPointer<EVP_PKEY> key(EVP_PKEY_Q_keygen(nullptr, nullptr, "EC", "P-256"));
  CODEDLM_CHECK(key != nullptr);
  return key;
}

net::OpenSslPointer<X509> CreateCertificate(const CertificateProfile& profile, EVP_PKEY& key,
                                            const CertifiedKey* issuer) {
  net::OpenSslPointer<X509> result(X509_new());
  X509* certificate = result.get();
  uint64_t serial_number = 0;
  FillSecureRandom(std::span(reinterpret_cast<uint8_t*>(&serial_number), sizeof(serial_number)));
  CODEDLM_CHECK(
      certificate != nullptr && X509_set_version(certificate, X509_VERSION_3) == 1 &&
      ASN1_INTEGER_set_uint64(X509_get_serialNumber(certificate), serial_number | 1) == 1 &&
      ASN1_TIME_set(X509_getm_notBefore(certificate), profile.start_unix_seconds) != nullptr &&
      ASN1_TIME_set(X509_getm_notAfter(certificate), profile.expiry_unix_seconds) != nullptr &&
      X509_set_pubkey(certificate, &key) == 1);
  AddSubjectAttribute(*certificate, NID_commonName, profile.common_name);
  AddSubjectAttribute(*certificate, NID_organizationName, profile.organization);
  AddSubjectAttribute(*certificate, NID_serialNumber, profile.board_serial);
  X509& issuer_certificate = issuer != nullptr ? *issuer->certificate : *certificate;
  CODEDLM_CHECK(X509_set_issuer_name(certificate, X509_get_subject_name(&issuer_certificate)) == 1);
  for (const auto& [id, value] : profile.extensions) {
    AddExtension(*certificate, issuer_certificate, id, value);
  }
  AddExtension(*certificate, issuer_certificate, NID_subject_key_identifier, "hash");
  AddExtension(*certificate, issuer_certificate, NID_authority_key_identifier, "keyid:always");
  EVP_PKEY* signing_key = issuer != nullptr ? issuer->key.get() : &key;
  CODEDLM_CHECK(X509_sign(certificate, signing_key, EVP_sha256()) > 0);
  return result;
}

CertifiedKey CreateAuthority(net::NodeRole role) {
  // A distinct name lets one trust store hold the CAs of several stations.
  std::array<uint8_t, 8> suffix{};
  FillSecureRandom(suffix);
  const CertificateProfile profile{
      .common_name = fmt::format("codedlm {} CA {}", net::GetRoleName(role), FormatHex(suffix)),
      .extensions = {{NID_basic_constraints, "critical,CA:TRUE,pathlen:0"},
                     {NID_key_usage, "critical,keyCertSign"}}};
  CertifiedKey authority{.key = GenerateKey()};
  authority.certificate = CreateCertificate(profile, *authority.key, nullptr);
  return authority;
}

net::OpenSslPointer<X509> CertifyNodeKey(const CertifiedKey& authority, EVP_PKEY& key,
                                         net::NodeRole role, const PeerIdentity& identity,
                                         const std::string& host, const std::string& board_serial) {
  CertificateProfile profile{.common_name = net::FormatCommonName(role, identity),
                             .board_serial = board_serial,
                             .extensions = {{NID_basic_constraints, "critical,CA:FALSE"},
                                            {NID_key_usage, "critical,digitalSignature"}}};
  if (role == net::NodeRole::kDevice) {
    profile.extensions.emplace_back(NID_ext_key_usage, "clientAuth");
  } else {
    profile.extensions.emplace_back(NID_ext_key_usage, "serverAuth,clientAuth");
    profile.extensions.emplace_back(NID_subject_alt_name, FormatAlternativeNames(host));
  }
  return CreateCertificate(profile, key, &authority);
}

CertifiedKey IssueCertificate(const CertifiedKey& authority, net::NodeRole role,
                              const PeerIdentity& identity, const std::string& host) {
  CertifiedKey node{.key = GenerateKey()};
  node.certificate = CertifyNodeKey(authority, *node.key, role, identity, host, "");
  return node;
}

std::string FormatAlternativeName(const std::string& host) {
  CODEDLM_CHECK(net::IsValidHost(host));
  return (net::IsIpAddress(host) ? "IP:" : "DNS:") + host;
}

bool ListsHost(X509& certificate, const std::string& host) {
  return 1 == (net::IsIpAddress(host)
                   ? X509_check_ip_asc(&certificate, host.c_str(), 0)
                   : X509_check_host(&certificate, host.data(), host.size(),
                                     X509_CHECK_FLAG_NEVER_CHECK_SUBJECT, nullptr));
}

std::string GetSubjectAttribute(const X509& certificate, int id) {
  std::array<char, 256> buffer{};
  X509_NAME_get_text_by_NID(X509_get_subject_name(&certificate), id, buffer.data(), buffer.size());
  return buffer.data();
}

int64_t GetExpiryUnixSeconds(const X509& certificate) {
  tm expiry{};
  return ASN1_TIME_to_tm(X509_get0_notAfter(&certificate), &expiry) == 1 ? timegm(&expiry) : 0;
}

bool IsSignedBy(X509& certificate, const X509& authority) {
  const bool is_signed = X509_verify(&certificate, X509_get0_pubkey(&authority)) == 1;
  ERR_clear_error();
  return is_signed;
}

Result<CertificateChain> ParseCertificates(std::string_view pem_text) {
  const net::OpenSslPointer<BIO> bio(
      BIO_new_mem_buf(pem_text.data(), static_cast<int>(pem_text.size())));
  CertificateChain chain;
  // Without this callback, an encrypted block would prompt for a password.
  pem_password_cb* refuse_password = [](char*, int, int, void*) { return -1; };
  while (X509* certificate = PEM_read_bio_X509(bio.get(), nullptr, refuse_password, nullptr)) {
    chain.emplace_back(certificate);
  }
  const std::string reason = net::TakeOpenSslError();
  if (!chain.empty()) return chain;
  return MakeError(StatusCode::kInvalidArgument, "expected a PEM certificate: {}", reason);
}

Result<net::OpenSslPointer<X509>> ReadCertificate(const fs::path& path) {
  return ReadPemFile(path, "certificate", PEM_read_bio_X509);
}

Result<net::OpenSslPointer<EVP_PKEY>> ReadPrivateKey(const fs::path& path) {
  return ReadPemFile(path, "private key", PEM_read_bio_PrivateKey);
}

Result<net::OpenSslPointer<EVP_PKEY>> ReadPublicKey(const fs::path& path) {
  return ReadPemFile(path, "public key", PEM_read_bio_PUBKEY);
}

Result<CertifiedKey> ReadCertifiedKey(const fs::path& certificate_file, const fs::path& key_file) {
  CertifiedKey result;
  CODEDLM_ASSIGN_OR_RETURN(result.certificate, ReadCertificate(certificate_file));
  CODEDLM_ASSIGN_OR_RETURN(result.key, ReadPrivateKey(key_file));
  if (X509_check_private_key(result.certificate.get(), result.key.get()) != 1) {
    return MakeError(StatusCode::kInvalidArgument, "{} is not the key of {}: {}", key_file.string(),
                     certificate_file.string(), net::TakeOpenSslError());
  }
  return result;
}

std::string FormatCertificate(const X509& certificate) {
  return FormatPem([&](BIO* bio) { return PEM_write_bio_X509(bio, &certificate); });
}

Status WriteCertificate(const X509& certificate, const fs::path& path) {
  return WriteFileAtomically(path, {ViewBytes(FormatCertificate(certificate))});
}

Status WritePublicKey(const EVP_PKEY& key, const fs::path& path) {
  const std::string text = FormatPem([&](BIO* bio) { return PEM_write_bio_PUBKEY(bio, &key); });
  return WriteFileAtomically(path, {ViewBytes(text)});
}

Status WritePrivateKey(const EVP_PKEY& key, const fs::path& path) {
  const std::string text = FormatPem([&](BIO* bio) {
    return PEM_write_bio_PrivateKey(bio, &key, nullptr, nullptr, 0, nullptr, nullptr);
  });
  return WriteFileAtomically(path, {ViewBytes(text)}, 0600);
}

Status WriteCertifiedKey(const CertifiedKey& certified_key, const fs::path& certificate_file,
                         const fs::path& key_file) {
  CODEDLM_RETURN_IF_ERROR(WritePrivateKey(*certified_key.key, key_file));
  return WriteCertificate(*certified_key.certificate, certificate_file);
}

}  // namespace codedlm::station
