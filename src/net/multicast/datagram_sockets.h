#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "base/bytes.h"
#include "base/status.h"

namespace codedlm::net {

// The sockets of multicast fan-out. They may lose, duplicate, reorder or forge datagrams.

struct UdpAddress {
  uint32_t address = 0;  // IPv4, in host byte order.
  uint16_t port = 0;
};

class DatagramWriter {
 public:
  virtual ~DatagramWriter() = default;

  // `datagrams` are concatenated; all but the last have kMaxDatagramBytes. The destinations, of
  // which there is at least one, progress together. Never blocks.
  virtual void SendDatagrams(SharedBytes datagrams, std::vector<UdpAddress> destinations) = 0;
  // Returns the bytes that the operating system has not yet taken for every destination.
  virtual size_t GetQueuedBytes() const = 0;
};

class SenderSocket {
 public:
  virtual ~SenderSocket() = default;

  // Directs the output to the network interface that serves the most connected peers. Returns false
  // if there is no such interface; nothing may be sent before a call has returned true.
  virtual bool SelectInterface() = 0;
  virtual std::optional<uint32_t> FindPeerAddress(uint32_t peer_index) const = 0;
  virtual DatagramWriter& GetWriter() = 0;
};

class ReceiverSocket {
 public:
  // Receives one or more concatenated datagrams. It must not destroy the socket.
  using Callback = std::function<void(ByteView datagrams)>;

  virtual ~ReceiverSocket() = default;

  virtual uint16_t GetPort() const = 0;
  // Passes what has arrived to the callback now, instead of from a later task.
  virtual void DeliverPendingDatagrams() = 0;
  // While reading is disabled, what arrives waits in the socket's buffer or is lost.
  virtual void SetReadEnabled(bool is_enabled) = 0;
  virtual DatagramWriter& GetWriter() = 0;
};

// Opens a socket on the network interface that serves the connection to the peer: a member of
// `group`, or without one, a socket with a port of its own.
using ReceiverSocketOpener = std::function<Result<std::unique_ptr<ReceiverSocket>>(
    uint32_t peer_index, std::optional<UdpAddress> group, ReceiverSocket::Callback callback)>;

}  // namespace codedlm::net
