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

 private:
  // Returns where the stream's next bytes belong. Never empty.
  std::span<uint8_t> GetDestination();

  uint32_t max_header_bytes_;
  uint32_t max_payload_bytes_;
  size_t offset_ = 0;  // Within the current frame's encoding.
  FramePrefix prefix_;
  std::string header_;
  Bytes payload_;
};

}  // namespace codedlm::net
