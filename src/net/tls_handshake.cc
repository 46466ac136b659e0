#include "net/tls_handshake.h"

#include <openssl/err.h>

namespace codedlm::net {
namespace {

// An ALPN list with the one protocol, which stands for RecordKeys::ocb_secret.
constexpr std::string_view kOcbProtocolList = "\013codedlm-ocb";

int SelectProtocol(SSL* /*ssl*/, const uint8_t** protocol, uint8_t* protocol_bytes,
                   const uint8_t* offers, unsigned offer_bytes, void* /*argument*/) {
  uint8_t* match = nullptr;
  const ByteView list = ViewBytes(kOcbProtocolList);
  if (SSL_select_next_proto(&match, protocol_bytes, list.data(), list.size(), offers,
                            offer_bytes) != OPENSSL_NPN_NEGOTIATED) {
    return SSL_TLSEXT_ERR_NOACK;
  }
  *protocol = match;
  return SSL_TLSEXT_ERR_OK;
}

}  // namespace

TlsHandshake::TlsHandshake(SSL_CTX& context, TlsSide side) : ssl_(SSL_new(&context)) {
  BIO* input = BIO_new(BIO_s_mem());
  BIO* output = BIO_new(BIO_s_mem());
  CODEDLM_CHECK(ssl_ != nullptr && input != nullptr && output != nullptr);
  SSL_set_bio(ssl_.get(), input, output);
  SSL_set_app_data(ssl_.get(), this);
  SSL_CTX_set_keylog_callback(&context, RecordSecret);
  if (side == TlsSide::kServer) {
    SSL_CTX_set_alpn_select_cb(&context, SelectProtocol, nullptr);
    SSL_set_accept_state(ssl_.get());
  } else {
    const ByteView list = ViewBytes(kOcbProtocolList);
    CODEDLM_CHECK(SSL_set_alpn_protos(ssl_.get(), list.data(), list.size()) == 0);
    SSL_set_connect_state(ssl_.get());
  }
}

// OpenSSL 3.0 gives the traffic secrets only as lines of "LABEL CLIENT_RANDOM SECRET".
void TlsHandshake::RecordSecret(const SSL* ssl, const char* line) {
  const std::string_view text = line;
  const bool is_client = text.starts_with("CLIENT_TRAFFIC_SECRET_0 ");
  if (!is_client && !text.starts_with("SERVER_TRAFFIC_SECRET_0 ")) return;
  const auto sender = static_cast<size_t>(is_client ? TlsSide::kClient : TlsSide::kServer);
  static_cast<TlsHandshake*>(SSL_get_app_data(ssl))->secrets_[sender] =
      ParseHexDigest(text.substr(text.rfind(' ') + 1));
}

Result<bool> TlsHandshake::ProcessInput(std::span<uint8_t>& input, Bytes& output) {
  BIO* input_bio = SSL_get_rbio(ssl_.get());
  CODEDLM_CHECK(input.empty() ||
                BIO_write(input_bio, input.data(), static_cast<int>(input.size())) > 0);
  ERR_clear_error();
  const int result = SSL_do_handshake(ssl_.get());
  const int error = SSL_get_error(ssl_.get(), result);
  // OpenSSL reads nothing past the handshake's last record.
  input = input.last(BIO_ctrl_pending(input_bio));
  CODEDLM_CHECK(BIO_reset(input_bio) == 1);

  BIO* output_bio = SSL_get_wbio(ssl_.get());
  const size_t offset = output.size();
  output.resize(offset + BIO_ctrl_pending(output_bio));
  BIO_read(output_bio, output.data() + offset, static_cast<int>(output.size() - offset));
  if (result == 1 || error == SSL_ERROR_WANT_READ) return result == 1;

  std::string reason = TakeOpenSslError();
  if (const auto verdict = SSL_get_verify_result(ssl_.get()); verdict != X509_V_OK) {
    reason = fmt::format("the peer's certificate is not from the expected CA of this station ({})",
                         X509_verify_cert_error_string(verdict));
  } else if ((SSL_get_shutdown(ssl_.get()) & SSL_RECEIVED_SHUTDOWN) != 0) {
    reason = fmt::format("the peer ended the session ({})", reason);
  }
  return MakeError(StatusCode::kUnavailable, "TLS error: {}", reason);
}

const X509& TlsHandshake::GetPeerCertificate() const {
  const X509* certificate = SSL_get0_peer_certificate(ssl_.get());
  CODEDLM_CHECK(certificate != nullptr);
  return *certificate;
}

RecordKeys TlsHandshake::GetKeys(TlsSide sender) const {
  const std::optional<TrafficSecret>& secret = secrets_[static_cast<size_t>(sender)];
  CODEDLM_CHECK(secret.has_value());
  const auto suite = SSL_CIPHER_get_id(SSL_get_current_cipher(ssl_.get()));
  if (suite == TLS1_3_CK_CHACHA20_POLY1305_SHA256) {
    return {AeadAlgorithm::kChaCha20Poly1305, *secret};
  }
  CODEDLM_CHECK(suite == TLS1_3_CK_AES_128_GCM_SHA256);
  RecordKeys keys{AeadAlgorithm::kAes128Gcm, *secret};
  const uint8_t* protocol = nullptr;
  unsigned protocol_bytes = 0;
  SSL_get0_alpn_selected(ssl_.get(), &protocol, &protocol_bytes);
  if (ViewText({protocol, protocol_bytes}) != kOcbProtocolList.substr(1)) return keys;
  const std::string_view label =
      sender == TlsSide::kClient ? "EXPORTER-codedlm-ocb-client" : "EXPORTER-codedlm-ocb-server";
  TrafficSecret& ocb_secret = keys.ocb_secret.emplace();
  CODEDLM_CHECK(SSL_export_keying_material(ssl_.get(), ocb_secret.data(), ocb_secret.size(),
                                           label.data(), label.size(), nullptr, 0, 0) == 1);
  return keys;
}

}  // namespace codedlm::net
