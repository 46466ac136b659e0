#pragma once

#include <filesystem>
#include <optional>
#include <string>

#include "base/status.h"
#include "base/transport.h"
#include "net/openssl_pointer.h"

namespace codedlm::net {

// A node's PEM files. A coordinator's certificate also serves as its etcd server, peer and client
// certificate, with `coordinator_ca_file` as the only trusted CA.
struct TlsCredentials {
  std::filesystem::path certificate_file;
  std::filesystem::path key_file;
  std::filesystem::path coordinator_ca_file;
  std::filesystem::path device_ca_file;  // Empty on a device.
};

// `boost::asio::ssl::context(context.release())` adopts it.
using TlsContext = OpenSslPointer<SSL_CTX>;

// Returns a TLS 1.3 context, for clients and servers, that presents the node's certificate and
// requires a peer certificate signed by `peer_ca_file`. It ignores validity periods, because a
// board's clock may be wrong, and does not check host names.
Result<TlsContext> CreateMutualTlsContext(const TlsCredentials& credentials,
                                          const std::filesystem::path& peer_ca_file);

// Makes `context` trust the first certificate of `pem_text` too. Returns it, or null if it is
// invalid.
OpenSslPointer<X509> AddTrustedAuthority(SSL_CTX& context, std::string_view pem_text);

// Returns a TLS 1.2 and 1.3 server context that asks for no client certificate.
Result<TlsContext> CreateHttpsServerContext(const std::filesystem::path& certificate_file,
                                            const std::filesystem::path& key_file);

// Returns a client context that trusts `ca_file`, or the system's CAs if it is empty. The caller
// sets the expected host on each connection.
Result<TlsContext> CreateHttpsClientContext(const std::filesystem::path& ca_file);

// Returns the reason of this thread's oldest OpenSSL error, and clears the error queue.
std::string TakeOpenSslError();

enum class NodeRole { kCoordinator, kDevice };

constexpr std::string_view GetRoleName(NodeRole role) {
  return role == NodeRole::kDevice ? "device" : "coordinator";
}

// The common name of a node's certificate, such as "device-3-generation-0".
std::string FormatCommonName(NodeRole role, const PeerIdentity& identity);
// Returns nullopt unless the common name of `certificate` is FormatCommonName(role, ...).
std::optional<PeerIdentity> ReadPeerIdentity(const X509& certificate, NodeRole role);
// Returns the SHA-256 of the certificate's public key, in hexadecimal.
std::string GetKeyFingerprint(const X509& certificate);

}  // namespace codedlm::net
