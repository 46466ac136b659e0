#pragma once

#include <optional>
#include <span>

#include "base/status.h"
#include "base/transport.h"

namespace codedlm::net {

// Precedes each frame's header and payload in the byte stream.
struct FramePrefix {
  uint32_t header_bytes = 0;
  uint32_t payload_bytes = 0;
};

inline ByteView ViewPayload(const Frame& frame) {
  return frame.payload ? ByteView(*frame.payload) : ByteView();
}

inline size_t GetEncodedSize(const Frame& frame) {
  return sizeof(FramePrefix) + frame.header.size() + ViewPayload(frame).size();
}

// Fills `destination` with the encoding of `frame` from `offset`, which must have as many bytes.
void EncodeFramePart(const Frame& frame, size_t offset, std::span<uint8_t> destination);

// Reassembles frames from an untrusted byte stream.
class FrameDecoder {
 public:
  FrameDecoder(uint32_t max_header_bytes, uint32_t max_payload_bytes)
      : max_header_bytes_(max_header_bytes), max_payload_bytes_(max_payload_bytes) {}

  // Removes bytes from the start of `input` until it is empty, or they complete a frame, which is
  // returned. The decoder is unusable after an error.
  Result<std::optional<Frame>> ConsumeBytes(ByteView& input);
  // Call before waiting for more input. If a bit of the incomplete frame flips from then on,
  // ConsumeBytes fails instead of returning that frame.
  void ProtectReceivedBytes();
  // Returns what has arrived of the payload of an incomplete frame.
  ByteView GetReceivedPayload() const;

 private:
  // Returns where the stream's next bytes belong. Never empty.
  std::span<uint8_t> GetDestination();

  // Continues `checksum` over the bytes [begin, end) of the current frame's encoding.
  uint64_t ExtendChecksum(size_t begin, size_t end, uint64_t checksum) const;
  bool AreProtectedBytesIntact() const;

  uint32_t max_header_bytes_;
  uint32_t max_payload_bytes_;
  size_t offset_ = 0;  // Within the current frame's encoding.
  FramePrefix prefix_;
  std::string header_;
  Bytes payload_;
  size_t protected_byte_count_ = 0;
  uint64_t whole_chunks_checksum_ = 0;  // Of the protected chunks that are complete.
  uint64_t checksum_ = 0;               // Of all protected bytes.
  bool is_damaged_ = false;
};

}  // namespace codedlm::net
