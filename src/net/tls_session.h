#pragma once

#include <span>

#include "base/bytes.h"
#include "base/status.h"
#include "net/tls_context.h"

namespace codedlm::net {

enum class TlsSide { kClient, kServer };

// One TLS session between memory buffers. The caller moves the ciphertext, so that one system call
// carries many records. The session is unusable after an error.
class TlsSession {
 public:
  static constexpr size_t kMaxRecordBytes = SSL3_RT_MAX_PLAIN_LENGTH;

  TlsSession(SSL_CTX& context, TlsSide side);
  TlsSession(const TlsSession&) = delete;
  TlsSession& operator=(const TlsSession&) = delete;

  // Supplies received ciphertext, which must stay valid until the session asks for more.
  void SetInput(ByteView ciphertext) { input_ = ciphertext; }
  // The ciphertext to send.
  ByteView GetOutput() const { return ByteView(output_).subspan(output_offset_); }
  void ConsumeOutput(size_t byte_count);

  // Returns whether the handshake is complete; if not, it needs more input.
  Result<bool> ContinueHandshake();
  // The remaining methods require a complete handshake.
  const X509& GetPeerCertificate() const;
  // Appends `plaintext`, which is not empty, to the output.
  Status EncryptBytes(ByteView plaintext);
  // Returns the number of bytes written to `plaintext`; 0 means that it needs more input.
  Result<size_t> DecryptBytes(std::span<uint8_t> plaintext);
  // Returns the number of short records received since the last call. A record costs CPU time
  // whatever its size, so the caller limits this rate.
  uint32_t TakeShortRecordCount() { return std::exchange(short_record_count_, 0); }

 private:
  static const BIO_METHOD* GetBioMethod();
  static int ReadInput(BIO* bio, char* destination, size_t capacity, size_t* byte_count);
  static int WriteOutput(BIO* bio, const char* source, size_t size, size_t* byte_count);
  static void CountMessage(int is_sent, int version, int content_type, const void* message,
                           size_t size, SSL* ssl, void* session);
  bool HasExcessKeyUpdates() const;
  Status MakeSessionError() const;

  OpenSslPointer<SSL> ssl_;
  ByteView input_;
  Bytes output_;
  size_t output_offset_ = 0;
  uint64_t sent_record_count_ = 0;  // Since the last key update.
  uint64_t received_record_count_ = 0;
  uint64_t received_key_update_count_ = 0;
  uint32_t short_record_count_ = 0;
};

}  // namespace codedlm::net
