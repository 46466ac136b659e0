#pragma once

#include <optional>

#include "net/multicast/multicast.pb.h"
#include "net/multicast/multicast_message.h"

namespace codedlm::net {

// One frame for one recipient, as datagrams. Their message number is the frame's sequence plus 1,
// and their indexes count down to 0. Their bodies concatenate to the frame's payload, its header
// and the header's 32-bit size, sealed by AES-OCB with the message number as the nonce.

// Of a frame's header and payload together.
inline constexpr size_t kMaxReplyFrameBytes = 10'000;

// Returns the memory that a stored frame takes, with an allowance for its allocations.
size_t GetStoredSize(const Frame& frame);

// Either end of one connection's datagrams. A key must be new for each connection.
class ReplyCipher {
 public:
  explicit ReplyCipher(const MulticastKey& key) : cipher_(AeadAlgorithm::kAes128Ocb, key) {}

  // Returns the concatenated datagrams. No two frames may have the same `sequence`.
  Bytes EncodeFrame(uint32_t stream_id, uint64_t sequence, const Frame& frame);
  // Takes an untrusted datagram, and returns the frame that it completes, if that is authentic.
  // A frame is lost unless its datagrams arrive in order, and with no others between them.
  std::optional<Frame> AddDatagram(const Datagram& datagram);

 private:
  AeadCipher cipher_;
  uint64_t message_number_ = kProbeMessageNumber;
  Bytes message_;
};

// A control frame ends with a FrameTrailer that no other frame has.
Frame EncodeReplyControl(const proto::ReplyControl& control);
// Returns nullopt for any other frame, and a message without a body for a malformed one.
std::optional<proto::ReplyControl> DecodeReplyControl(const Frame& frame);

}  // namespace codedlm::net
