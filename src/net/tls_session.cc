#include "net/tls_session.h"

#include <openssl/err.h>

namespace codedlm::net {
namespace {

// RFC 8446, section 5.5, allows 2^24.5 records per AES-GCM key. OpenSSL does not enforce it.
constexpr uint64_t kRecordsPerKey = 1 << 23;
constexpr size_t kShortRecordBytes = 1024;

}  // namespace

TlsSession::TlsSession(SSL_CTX& context, TlsSide side) : ssl_(SSL_new(&context)) {
  BIO* bio = BIO_new(GetBioMethod());
  CODEDLM_CHECK(ssl_ != nullptr && bio != nullptr);
  BIO_set_data(bio, this);
  BIO_set_init(bio, 1);
  SSL_set_bio(ssl_.get(), bio, bio);
  SSL_set_msg_callback(ssl_.get(), CountMessage);
  SSL_set_msg_callback_arg(ssl_.get(), this);
  if (side == TlsSide::kServer) {
    SSL_set_accept_state(ssl_.get());
  } else {
    SSL_set_connect_state(ssl_.get());
  }
}

void TlsSession::ConsumeOutput(size_t byte_count) {
  output_offset_ += byte_count;
  if (output_offset_ == output_.size()) {
    output_.clear();
    output_offset_ = 0;
  }
}

Result<bool> TlsSession::ContinueHandshake() {
  ERR_clear_error();
  const int result = SSL_do_handshake(ssl_.get());
  if (result == 1) return true;
  if (SSL_get_error(ssl_.get(), result) == SSL_ERROR_WANT_READ) return false;
  return MakeSessionError();
}

const X509& TlsSession::GetPeerCertificate() const {
  const X509* certificate = SSL_get0_peer_certificate(ssl_.get());
  CODEDLM_CHECK(certificate != nullptr);
  return *certificate;
}

Status TlsSession::EncryptBytes(ByteView plaintext) {
  sent_record_count_ += DivideRoundingUp(plaintext.size(), kMaxRecordBytes);
  if (sent_record_count_ >= kRecordsPerKey) {
    if (SSL_key_update(ssl_.get(), SSL_KEY_UPDATE_NOT_REQUESTED) != 1) return MakeSessionError();
    sent_record_count_ = 0;
  }
  size_t byte_count = 0;
  if (SSL_write_ex(ssl_.get(), plaintext.data(), plaintext.size(), &byte_count) != 1) {
    return MakeSessionError();
  }
  return {};
}

Result<size_t> TlsSession::DecryptBytes(std::span<uint8_t> plaintext) {
  size_t byte_count = 0;
  if (input_.empty() && SSL_pending(ssl_.get()) == 0) return byte_count;
  if (SSL_read_ex(ssl_.get(), plaintext.data(), plaintext.size(), &byte_count) == 1) {
    return byte_count;
  }
  // Unlike SSL_get_error, this does not need the thread's error queue cleared before each read.
  if (SSL_want_read(ssl_.get()) && input_.empty()) return size_t{0};
  return MakeSessionError();
}

const BIO_METHOD* TlsSession::GetBioMethod() {
  static const BIO_METHOD* const kMethod = [] {
    BIO_METHOD* method = BIO_meth_new(BIO_get_new_index() | BIO_TYPE_SOURCE_SINK, "TlsSession");
    BIO_meth_set_read_ex(method, ReadInput);
    BIO_meth_set_write_ex(method, WriteOutput);
    // NOLINTNEXTLINE(google-runtime-int): OpenSSL fixes the signature.
    BIO_meth_set_ctrl(method, [](BIO*, int command, long, void*) -> long {
      return command == BIO_CTRL_FLUSH ? 1 : 0;
    });
    return method;
  }();
  return kMethod;
}

int TlsSession::ReadInput(BIO* bio, char* destination, size_t capacity, size_t* byte_count) {
  auto& session = *static_cast<TlsSession*>(BIO_get_data(bio));
  BIO_clear_retry_flags(bio);
  // OpenSSL would otherwise process any number of key updates within one read.
  if (session.HasExcessKeyUpdates()) return 0;
  if (session.input_.empty()) {
    BIO_set_retry_read(bio);
    return 0;
  }
  *byte_count = std::min(capacity, session.input_.size());
  std::copy_n(session.input_.data(), *byte_count, reinterpret_cast<uint8_t*>(destination));
  session.input_ = session.input_.subspan(*byte_count);
  return 1;
}

int TlsSession::WriteOutput(BIO* bio, const char* source, size_t size, size_t* byte_count) {
  auto& session = *static_cast<TlsSession*>(BIO_get_data(bio));
  AppendBytes(session.output_, ViewBytes(std::span(source, size)));
  *byte_count = size;
  return 1;
}

void TlsSession::CountMessage(int is_sent, int /*version*/, int content_type, const void* message,
                              size_t size, SSL* /*ssl*/, void* session) {
  if (is_sent != 0) return;
  auto& self = *static_cast<TlsSession*>(session);
  const auto* bytes = static_cast<const uint8_t*>(message);
  if (content_type == SSL3_RT_HEADER && size == SSL3_RT_HEADER_LENGTH) {
    ++self.received_record_count_;
    if (bytes[3] * size_t{256} + bytes[4] < kShortRecordBytes) ++self.short_record_count_;
  } else if (content_type == SSL3_RT_HANDSHAKE && size > 0 && bytes[0] == SSL3_MT_KEY_UPDATE) {
    ++self.received_key_update_count_;
  }
}

bool TlsSession::HasExcessKeyUpdates() const {
  return received_key_update_count_ > 1 + received_record_count_ / kRecordsPerKey;
}

Status TlsSession::MakeSessionError() const {
  std::string reason = TakeOpenSslError();
  if (const auto result = SSL_get_verify_result(ssl_.get()); result != X509_V_OK) {
    reason = fmt::format("the peer's certificate is not from the expected CA of this station ({})",
                         X509_verify_cert_error_string(result));
  } else if (HasExcessKeyUpdates()) {
    reason = "the peer sent too many key updates";
  } else if ((SSL_get_shutdown(ssl_.get()) & SSL_RECEIVED_SHUTDOWN) != 0) {
    reason = fmt::format("the peer ended the session ({})", reason);
  }
  return MakeError(StatusCode::kUnavailable, "TLS error: {}", reason);
}

}  // namespace codedlm::net
