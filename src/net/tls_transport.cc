#include "net/tls_transport.h"

#include <fcntl.h>
#include <malloc.h>
#include <spdlog/spdlog.h>

#include <list>
#include <vector>

#include "base/backoff.h"
#include "net/tcp_dialer.h"
#include "net/tcp_listener.h"
#include "net/tls_connection.h"

namespace codedlm::net {
namespace {

using boost::asio::ip::tcp;
using std::chrono::milliseconds;
using std::chrono::seconds;

// Sent in place of the greeting.
constexpr const char* kRevocationNotice = "codedlm/revoked";
constexpr uint32_t kTransportVersion = 1;
// Past this many accepted connections that are not yet authenticated, the oldest is closed.
constexpr size_t kMaxPendingConnections = 128;
constexpr Duration kMinRedialDelay = milliseconds(10);
constexpr Duration kMaxRedialDelay = milliseconds(500);
// A connection that lasts this long resets the redial delay.
constexpr Duration kStableConnectionAge = seconds(1);
constexpr Duration kConnectTimeout = milliseconds(2500);
// Peers can cause failures at will, so each kind is logged at most once per interval.
constexpr Duration kFailureLogInterval = seconds(30);

// With its default thresholds, malloc returns a round's payloads to the kernel and takes page
// faults on the next round's. These values are the upper limits of its own adaptive thresholds.
void RetainFreedHeapMemory() {
  mallopt(M_MMAP_THRESHOLD, 32 << 20);  // NOLINT(concurrency-mt-unsafe): it takes malloc's lock.
  mallopt(M_TRIM_THRESHOLD, 64 << 20);  // NOLINT(concurrency-mt-unsafe)
}

std::optional<uint32_t> ConvertToIpv4(const boost::asio::ip::address& address) {
  if (address.is_v4()) return address.to_v4().to_uint();
  if (!address.to_v6().is_v4_mapped()) return std::nullopt;
  return make_address_v4(boost::asio::ip::v4_mapped, address.to_v6()).to_uint();
}

// After the TLS handshake the dialer sends a greeting frame, and the listener answers with its own
// if it admits the dialer. Each side reports the connection when it receives the greeting.
class TlsTransport final : public StationTransport, private TlsConnection::Observer {
 public:
  TlsTransport(AsioEventLoop& loop, TlsTransportOptions options, TlsContext context,
               std::unique_ptr<TcpListener> listener)
      : loop_(loop),
        options_(std::move(options)),
        greeting_(fmt::format("codedlm/{}/{}", kTransportVersion, options_.channel_name)),
        context_(std::move(context)),
        listener_(std::move(listener)),
        peers_(options_.peer_count) {}

  ~TlsTransport() override {
    for (const PendingConnection& pending : pending_) pending.connection->DetachAndClose();
    for (const Peer& peer : peers_) {
      if (peer.connection) peer.connection->DetachAndClose();
    }
  }

  void SetHandler(TransportHandler& handler) override {
    handler_ = &handler;
    loop_.PostTask(guard_.WrapCallback([this] {
      is_started_ = true;
      for (const auto& [index, endpoint] : options_.dial_endpoints) DialPeer(index);
      if (!listener_) return;
      listener_->StartAccepting(
          [this](tcp::socket socket) { StartConnection(std::move(socket), std::nullopt); });
    }));
  }

  void SendFrame(uint32_t peer_index, Frame frame) override {
    if (TlsConnection* connection = FindConnection(peer_index)) {
      connection->SendFrame(std::move(frame));
    }
  }

  size_t GetQueuedBytes(uint32_t peer_index) const override {
    const TlsConnection* connection = FindConnection(peer_index);
    return connection != nullptr ? connection->GetQueuedBytes() : 0;
  }

  void CloseConnection(uint32_t peer_index) override {
    if (TlsConnection* connection = FindConnection(peer_index)) {
      connection->CloseConnection("closed by this node");
    }
  }

  std::optional<Ipv4Path> FindIpv4Path(uint32_t peer_index) const override {
    const TlsConnection* connection = FindConnection(peer_index);
    if (connection == nullptr) return std::nullopt;
    const std::optional<uint32_t> local = ConvertToIpv4(connection->GetLocalAddress());
    const std::optional<uint32_t> remote = ConvertToIpv4(connection->GetRemoteAddress());
    if (!local || !remote) return std::nullopt;
    return Ipv4Path{*local, *remote, connection->GetPathMtu()};
  }

  void AddPeerStation(std::string name, std::string_view ca_pem_text,
                      std::optional<Endpoint> dial_endpoint) override {
    const auto index = static_cast<uint32_t>(peers_.size());
    peers_.emplace_back();
    stations_.push_back({std::move(name), AddTrustedAuthority(*context_, ca_pem_text)});
    if (!dial_endpoint) return;
    options_.dial_endpoints[index] = *dial_endpoint;
    if (is_started_) DialPeer(index);
  }

  void RemovePeerStation(uint32_t peer_index) override {
    stations_.at(peer_index).authority = nullptr;
    options_.dial_endpoints.erase(peer_index);
    CloseConnection(peer_index);
    for (const PendingConnection& pending : pending_) {
      if (pending.identity.index == peer_index) pending.connection->CloseConnection("removed");
    }
  }

 private:
  struct Station {
    std::string name;
    OpenSslPointer<X509> authority;  // Null once the station is removed.
  };

  struct PendingConnection {
    std::shared_ptr<TlsConnection> connection;
    std::optional<uint32_t> dialed_index;
    PeerIdentity identity;  // Set after the TLS handshake.
  };

  struct Peer {
    // Non-null from OnConnected to OnDisconnected.
    std::shared_ptr<TlsConnection> connection;
    uint32_t generation = 0;
    TimePoint connect_time;
    Duration redial_delay = kMinRedialDelay;
    TimePoint next_failure_log_time;
  };

  TlsConnection* FindConnection(uint32_t peer_index) const {
    return peer_index < peers_.size() ? peers_[peer_index].connection.get() : nullptr;
  }

  std::optional<uint32_t> FindPeerIndex(const TlsConnection& connection) const {
    for (uint32_t index = 0; index < peers_.size(); ++index) {
      if (peers_[index].connection.get() == &connection) return index;
    }
    return std::nullopt;
  }

  std::list<PendingConnection>::iterator FindPending(const TlsConnection& connection) {
    const auto pending = std::ranges::find_if(
        pending_, [&](const auto& entry) { return entry.connection.get() == &connection; });
    CODEDLM_CHECK(pending != pending_.end());
    return pending;
  }

  std::string DescribePeer(uint32_t index) const {
    if (index < stations_.size()) return "station " + stations_[index].name;
    return fmt::format("{} {}", GetRoleName(options_.peer_role), index);
  }

  std::optional<PeerIdentity> IdentifyPeer(const X509& certificate) const {
    std::optional<PeerIdentity> identity = ReadPeerIdentity(certificate, options_.peer_role);
    if (!identity || stations_.empty()) return identity;
    const OpenSslPointer<X509> copy(X509_dup(&certificate));  // X509_verify is not const.
    for (uint32_t index = 0; index < stations_.size(); ++index) {
      X509* authority = stations_[index].authority.get();
      if (authority != nullptr &&
          X509_NAME_cmp(X509_get_issuer_name(&certificate), X509_get_subject_name(authority)) ==
              0 &&
          X509_verify(copy.get(), X509_get0_pubkey(authority)) == 1) {
        return PeerIdentity{index, identity->generation};
      }
    }
    return std::nullopt;
  }

  void LogFailure(TimePoint& next_log_time, const std::string& message) {
    const bool is_due = loop_.GetTime() >= next_log_time;
    if (is_due) next_log_time = loop_.GetTime() + kFailureLogInterval;
    spdlog::log(is_due ? spdlog::level::warn : spdlog::level::debug, "channel {}: {}",
                options_.channel_name, message);
  }

  void DialPeer(uint32_t index) {
    if (!options_.dial_endpoints.contains(index)) return;
    DialTcp(loop_, options_.dial_endpoints.at(index), kConnectTimeout,
            guard_.WrapCallback([this, index](Result<tcp::socket> socket) {
              if (socket.IsOk()) return StartConnection(*std::move(socket), index);
              HandleDialFailure(index, socket.GetStatus().GetMessage());
            }));
  }

  void HandleDialFailure(uint32_t index, const std::string& reason) {
    if (!options_.dial_endpoints.contains(index)) return;
    // The first attempts fail whenever the peer is merely starting.
    if (peers_[index].redial_delay == kMaxRedialDelay) {
      LogFailure(peers_[index].next_failure_log_time,
                 fmt::format("cannot connect to {} at {}: {}", DescribePeer(index),
                             FormatEndpoint(options_.dial_endpoints.at(index)), reason));
    }
    ScheduleRedial(index);
  }

  void ScheduleRedial(uint32_t index) {
    Duration& delay = peers_[index].redial_delay;
    loop_.ScheduleTask(delay, guard_.WrapCallback([this, index] { DialPeer(index); }));
    delay = IncreaseBackoff(delay, kMinRedialDelay, kMaxRedialDelay);
  }

  void StartConnection(tcp::socket socket, std::optional<uint32_t> dialed_index) {
    if (pending_.size() >= kMaxPendingConnections + options_.dial_endpoints.size()) {
      const auto oldest =
          std::ranges::find_if(pending_, [](const auto& entry) { return !entry.dialed_index; });
      oldest->connection->DetachAndClose();
      pending_.erase(oldest);
    }
    fcntl(socket.native_handle(), F_SETFD, FD_CLOEXEC);
    const auto connection = std::make_shared<TlsConnection>(
        loop_, std::move(socket), *context_, dialed_index ? TlsSide::kClient : TlsSide::kServer,
        options_.limits, static_cast<TlsConnection::Observer&>(*this));
    pending_.push_back({connection, dialed_index, {}});
    connection->StartHandshake();
  }

  void OnHandshakeDone(TlsConnection& connection) override {
    PendingConnection& pending = *FindPending(connection);
    const auto identity = IdentifyPeer(connection.GetPeerCertificate());
    if (!identity) return connection.CloseConnection("the certificate names no node of this role");
    const bool is_expected =
        pending.dialed_index
            ? identity->index == *pending.dialed_index
            : identity->index < peers_.size() && !options_.dial_endpoints.contains(identity->index);
    if (!is_expected) {
      return connection.CloseConnection(fmt::format(
          "the certificate names {}, which is not expected here", DescribePeer(identity->index)));
    }
    pending.identity = *identity;
    pending.identity.address = connection.GetRemoteAddress().to_string();
    pending.identity.key_fingerprint = GetKeyFingerprint(connection.GetPeerCertificate());
    if (pending.dialed_index) connection.SendFrame({greeting_, nullptr});
  }

  void OnFrame(TlsConnection& connection, Frame frame) override {
    if (const auto index = FindPeerIndex(connection)) {
      return handler_->OnFrame(*index, std::move(frame));
    }
    if (FindPending(connection)->dialed_index && frame.header == kRevocationNotice) {
      return connection.CloseConnection(
          "this node's generation is revoked, because the station has recorded a later one, "
          "or has approved another board with it");
    }
    if (frame.header != greeting_) {
      return connection.CloseConnection(fmt::format(
          "the peer's greeting is not {}: check its ports and software version", greeting_));
    }
    AdmitConnection(FindPending(connection));
  }

  void AdmitConnection(std::list<PendingConnection>::iterator pending) {
    const auto [connection, dialed_index, identity] = *pending;
    Peer& peer = peers_[identity.index];
    if ((peer.connection && identity.generation < peer.generation) ||
        !handler_->IsPeerAllowed(identity)) {
      connection->SendFrame({kRevocationNotice, nullptr});
      return connection->CloseConnection(fmt::format(
          "generation {} of {} is revoked", identity.generation, DescribePeer(identity.index)));
    }
    pending_.erase(pending);
    if (peer.connection) DropPeer(identity.index, "a new connection replaces it");
    connection->CancelHandshakeTimeout();
    if (!dialed_index) connection->SendFrame({greeting_, nullptr});
    peer.connection = connection;
    peer.generation = identity.generation;
    peer.connect_time = loop_.GetTime();
    handler_->OnConnected(identity);
  }

  void DropPeer(uint32_t index, const std::string& reason) {
    std::exchange(peers_[index].connection, nullptr)->DetachAndClose();
    LogFailure(peers_[index].next_failure_log_time,
               fmt::format("the connection to {} ended: {}", DescribePeer(index), reason));
    handler_->OnDisconnected(index);
  }

  void OnClosed(TlsConnection& connection, const std::string& reason) override {
    if (const auto index = FindPeerIndex(connection)) {
      Peer& peer = peers_[*index];
      if (loop_.GetTime() - peer.connect_time >= kStableConnectionAge) {
        peer.redial_delay = kMinRedialDelay;
      }
      if (options_.dial_endpoints.contains(*index)) ScheduleRedial(*index);
      return DropPeer(*index, reason);
    }
    const auto pending = FindPending(connection);
    if (const auto index = pending->dialed_index) {
      HandleDialFailure(*index, reason);
    } else {
      LogFailure(next_refusal_log_time_,
                 fmt::format("refused a connection from {}: {}",
                             connection.GetRemoteAddress().to_string(), reason));
    }
    pending_.erase(pending);
  }

  AsioEventLoop& loop_;
  TlsTransportOptions options_;
  const std::string greeting_;
  TlsContext context_;
  std::vector<Station> stations_;  // By peer index; empty for peers of the own station.
  bool is_started_ = false;
  std::unique_ptr<TcpListener> listener_;
  TransportHandler* handler_ = nullptr;
  std::vector<Peer> peers_;
  std::list<PendingConnection> pending_;  // Oldest first.
  TimePoint next_refusal_log_time_;
  CallbackGuard guard_;
};

Result<std::unique_ptr<StationTransport>> OpenTlsTransport(AsioEventLoop& loop,
                                                           TlsTransportOptions options,
                                                           bool trusts_own_station) {
  for (const auto& [index, endpoint] : options.dial_endpoints) {
    CODEDLM_CHECK(index < options.peer_count);
  }
  const TlsCredentials& credentials = options.credentials;
  CODEDLM_ASSIGN_OR_RETURN(
      TlsContext context,
      CreateMutualTlsContext(credentials, options.peer_role == NodeRole::kDevice
                                              ? credentials.device_ca_file
                                              : credentials.coordinator_ca_file));
  if (!trusts_own_station) SSL_CTX_set_cert_store(context.get(), X509_STORE_new());
  std::unique_ptr<TcpListener> listener;
  if (options.listen_endpoint) {
    CODEDLM_ASSIGN_OR_RETURN(listener,
                             TcpListener::Listen(loop, *options.listen_endpoint, AcceptLimits()));
  }
  RetainFreedHeapMemory();
  return std::unique_ptr<StationTransport>(std::make_unique<TlsTransport>(
      loop, std::move(options), std::move(context), std::move(listener)));
}

}  // namespace

Result<std::unique_ptr<SocketTransport>> CreateTlsTransport(AsioEventLoop& loop,
                                                            TlsTransportOptions options) {
  CODEDLM_ASSIGN_OR_RETURN(std::unique_ptr<SocketTransport> transport,
                           OpenTlsTransport(loop, std::move(options), /*trusts_own_station=*/true));
  return transport;
}

Result<std::unique_ptr<StationTransport>> CreateStationTransport(AsioEventLoop& loop,
                                                                 TlsTransportOptions options) {
  CODEDLM_CHECK(options.peer_count == 0);
  return OpenTlsTransport(loop, std::move(options), /*trusts_own_station=*/false);
}

}  // namespace codedlm::net
