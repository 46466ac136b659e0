#include "net/tls_context.h"

#include <openssl/err.h>
#include <openssl/pem.h>

#include <array>
#include <charconv>
#include <chrono>
#include <system_error>

#include "base/digest.h"
#include "net/ciphers.h"

namespace codedlm::net {
namespace {

namespace fs = std::filesystem;

// A node's certificate takes about 600 bytes.
constexpr int kMaxCertificateChainBytes = 8192;
constexpr std::string_view kGenerationInfix = "-generation-";

// Returns the shortest of several times to encrypt one TLS record.
std::chrono::nanoseconds TimeCipher(AeadAlgorithm algorithm) {
  std::array<uint8_t, SSL3_RT_MAX_PLAIN_LENGTH> record{};
  AeadCipher cipher(algorithm, std::span(record).first(GetKeySize(algorithm)));
  return MeasureShortestTime([&] { cipher.SealMessage({}, std::span(record).first(1), record); });
}

// ChaCha20 wins without AES instructions, as on a Raspberry Pi 4.
bool IsAesFasterThanChaCha() {
  static const bool kIsFaster =
      TimeCipher(AeadAlgorithm::kAes128Ocb) < TimeCipher(AeadAlgorithm::kChaCha20Poly1305);
  return kIsFaster;
}

Status MakeLoadError(std::string_view kind, const fs::path& path) {
  return MakeError(StatusCode::kInvalidArgument, "cannot load {} {}: {}", kind, path.string(),
                   TakeOpenSslError());
}

TlsContext CreateContext(int min_version) {
  TlsContext context(SSL_CTX_new(TLS_method()));
  CODEDLM_CHECK(context != nullptr);
  SSL_CTX_set_min_proto_version(context.get(), min_version);
  SSL_CTX_set_options(context.get(), SSL_OP_NO_RENEGOTIATION);
  return context;
}

Status LoadKeyPair(SSL_CTX* context, const fs::path& certificate_file, const fs::path& key_file) {
  if (SSL_CTX_use_certificate_chain_file(context, certificate_file.c_str()) != 1) {
    return MakeLoadError("certificate", certificate_file);
  }
  if (SSL_CTX_use_PrivateKey_file(context, key_file.c_str(), SSL_FILETYPE_PEM) != 1 ||
      SSL_CTX_check_private_key(context) != 1) {
    return MakeLoadError("private key", key_file);
  }
  return {};
}

// Consumes `prefix` and a decimal number from the start of `text`.
bool ConsumeField(std::string_view& text, std::string_view prefix, uint32_t& value) {
  if (!text.starts_with(prefix)) return false;
  const auto result = std::from_chars(text.begin() + prefix.size(), text.end(), value);
  text = {result.ptr, text.end()};
  return result.ec == std::errc();
}

}  // namespace

Result<TlsContext> CreateMutualTlsContext(const TlsCredentials& credentials,
                                          const fs::path& peer_ca_file) {
  TlsContext context = CreateContext(TLS1_3_VERSION);
  CODEDLM_RETURN_IF_ERROR(
      LoadKeyPair(context.get(), credentials.certificate_file, credentials.key_file));
  if (SSL_CTX_load_verify_file(context.get(), peer_ca_file.c_str()) != 1) {
    return MakeLoadError("CA certificate", peer_ca_file);
  }
  SSL_CTX_set_verify(context.get(), SSL_VERIFY_PEER | SSL_VERIFY_FAIL_IF_NO_PEER_CERT, nullptr);
  SSL_CTX_set_verify_depth(context.get(), 0);
  SSL_CTX_set_max_cert_list(context.get(), kMaxCertificateChainBytes);
  X509_VERIFY_PARAM_set_flags(SSL_CTX_get0_param(context.get()), X509_V_FLAG_NO_CHECK_TIME);
  // Without resumption, every connection proves possession of the certificate's key.
  SSL_CTX_set_num_tickets(context.get(), 0);
  SSL_CTX_set_session_cache_mode(context.get(), SSL_SESS_CACHE_OFF);
  // The result is ChaCha20 if either side prefers it.
  SSL_CTX_set_options(context.get(), SSL_OP_CIPHER_SERVER_PREFERENCE | SSL_OP_PRIORITIZE_CHACHA);
  SSL_CTX_set_ciphersuites(context.get(),
                           IsAesFasterThanChaCha()
                               ? "TLS_AES_128_GCM_SHA256:TLS_CHACHA20_POLY1305_SHA256"
                               : "TLS_CHACHA20_POLY1305_SHA256:TLS_AES_128_GCM_SHA256");
  return context;
}

OpenSslPointer<X509> AddTrustedAuthority(SSL_CTX& context, std::string_view pem_text) {
  const OpenSslPointer<BIO> text(BIO_new_mem_buf(pem_text.data(), pem_text.size()));
  OpenSslPointer<X509> authority(PEM_read_bio_X509(text.get(), nullptr, nullptr, nullptr));
  if (authority) X509_STORE_add_cert(SSL_CTX_get_cert_store(&context), authority.get());
  return authority;
}

Result<TlsContext> CreateHttpsServerContext(const fs::path& certificate_file,
                                            const fs::path& key_file) {
  TlsContext context = CreateContext(TLS1_2_VERSION);
  CODEDLM_RETURN_IF_ERROR(LoadKeyPair(context.get(), certificate_file, key_file));
  return context;
}

Result<TlsContext> CreateHttpsClientContext(const fs::path& ca_file) {
  TlsContext context = CreateContext(TLS1_2_VERSION);
  const int result = ca_file.empty() ? SSL_CTX_set_default_verify_paths(context.get())
                                     : SSL_CTX_load_verify_file(context.get(), ca_file.c_str());
  if (result != 1) return MakeLoadError("CA certificate", ca_file);
  SSL_CTX_set_verify(context.get(), SSL_VERIFY_PEER, nullptr);
  return context;
}

std::string TakeOpenSslError() {
  const auto error = ERR_get_error();
  ERR_clear_error();
  if (ERR_SYSTEM_ERROR(error)) return std::generic_category().message(ERR_GET_REASON(error));
  const char* reason = ERR_reason_error_string(error);
  return reason != nullptr ? reason : "unknown OpenSSL error";
}

std::string FormatCommonName(NodeRole role, const PeerIdentity& identity) {
  return fmt::format("{}-{}{}{}", GetRoleName(role), identity.index, kGenerationInfix,
                     identity.generation);
}

std::string GetKeyFingerprint(const X509& certificate) {
  Digest digest{};
  CODEDLM_CHECK(X509_pubkey_digest(&certificate, EVP_sha256(), digest.data(), nullptr) == 1);
  return FormatHex(digest);
}

std::optional<PeerIdentity> ReadPeerIdentity(const X509& certificate, NodeRole role) {
  std::array<char, 64> buffer{};
  const int length = X509_NAME_get_text_by_NID(X509_get_subject_name(&certificate), NID_commonName,
                                               buffer.data(), buffer.size());
  if (length < 0) return std::nullopt;
  std::string_view name(buffer.data(), length);
  PeerIdentity identity;
  const bool is_valid = ConsumeField(name, fmt::format("{}-", GetRoleName(role)), identity.index) &&
                        ConsumeField(name, kGenerationInfix, identity.generation) && name.empty();
  return is_valid ? std::optional(identity) : std::nullopt;
}

}  // namespace codedlm::net
