#pragma once

#include <bit>
#include <cstdint>
#include <string>

#include "base/bytes.h"

namespace codedlm {

// One message: a serialized protobuf header, and tensor bytes that are never copied per recipient.
struct Frame {
  std::string header;
  SharedBytes payload;  // May be null when sending; never null when received.
};

// The identity that a peer's certificate proves.
struct PeerIdentity {
  uint32_t index = 0;           // A device's slot, or a coordinator's id.
  uint32_t generation = 0;      // Increases each time that an operator replaces the node.
  std::string address;          // The connection's remote IP address, which no certificate proves.
  std::string key_fingerprint;  // Of the certificate's public key.
};

// Receives a transport's events on its event loop, never from inside a call to the transport.
class TransportHandler {
 public:
  virtual ~TransportHandler() = default;

  // Called before an authenticated connection replaces any other one with the same index.
  virtual bool IsPeerAllowed(const PeerIdentity& /*peer*/) { return true; }
  // For each index, OnConnected and OnDisconnected alternate, with OnFrame only between them.
  virtual void OnConnected(const PeerIdentity& peer) = 0;
  virtual void OnFrame(uint32_t peer_index, Frame frame) = 0;
  virtual void OnDisconnected(uint32_t peer_index) = 0;
};

// Authenticated connections to one kind of peer, at most one per index, which reconnect by
// themselves. A connection delivers a prefix of the frames sent on it, intact and in order.
class Transport {
 public:
  virtual ~Transport() = default;

  // Events start after this call. `handler` must outlive the loop's last task.
  virtual void SetHandler(TransportHandler& handler) = 0;
  // Never blocks. Drops `frame` if the peer is not connected; closes the connection if its send
  // queue passes the transport's limit, so bulk senders watch GetQueuedBytes.
  virtual void SendFrame(uint32_t peer_index, Frame frame) = 0;
  // SendFrame to each peer whose bit is set in `peer_mask`. Returns the number of copies sent,
  // which multicast reduces. With `allows_relays`, peers may get the frame from each other.
  virtual uint32_t SendToMany(uint32_t peer_mask, const Frame& frame, bool /*allows_relays*/) {
    for (uint32_t mask = peer_mask; mask != 0; mask &= mask - 1) {
      SendFrame(std::countr_zero(mask), frame);
    }
    return std::popcount(peer_mask);
  }
  // Returns the bytes accepted by SendFrame that the operating system has not yet taken.
  virtual size_t GetQueuedBytes(uint32_t peer_index) const = 0;
  virtual void CloseConnection(uint32_t peer_index) = 0;
};

}  // namespace codedlm
