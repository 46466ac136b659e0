#pragma once

#include <optional>

#include "base/bytes.h"
#include "base/status.h"
#include "net/tls_context.h"
#include "net/tls_records.h"

namespace codedlm::net {

enum class TlsSide { kClient, kServer };

// One TLS handshake by OpenSSL, between memory buffers. It yields the keys of the record layer.
class TlsHandshake {
 public:
  // Sets callbacks of `context`, which must be one of CreateMutualTlsContext that only
  // TlsHandshake uses.
  TlsHandshake(SSL_CTX& context, TlsSide side);
  TlsHandshake(const TlsHandshake&) = delete;
  TlsHandshake& operator=(const TlsHandshake&) = delete;

  // Removes the handshake's bytes from `input`, and appends the bytes to send to `output`, also
  // after an error. Returns whether the handshake is complete; if not, it needs more input.
  Result<bool> ProcessInput(std::span<uint8_t>& input, Bytes& output);

  // These require a complete handshake.
  const X509& GetPeerCertificate() const;
  RecordKeys GetKeys(TlsSide sender) const;

 private:
  static void RecordSecret(const SSL* ssl, const char* line);

  OpenSslPointer<SSL> ssl_;
  std::array<std::optional<TrafficSecret>, 2> secrets_;  // By the sender's TlsSide.
};

}  // namespace codedlm::net
