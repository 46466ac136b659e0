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

// Returns the encoding of `frame` from `offset`: either a view of the payload, or a copy in
// `scratch` that joins the prefix, the header and the start of the payload. The result has
// min(scratch.size(), remaining) bytes.
ByteView EncodeFramePart(const Frame& frame, size_t offset, std::span<uint8_t> scratch);

// Reassembles frames from an untrusted byte stream, which the caller writes directly into each
// frame's final storage.
class FrameDecoder {
 public:
  FrameDecoder(uint32_t max_header_bytes, uint32_t max_payload_bytes)
      : max_header_bytes_(max_header_bytes), max_payload_bytes_(max_payload_bytes) {}

  // Returns where the stream's next bytes belong. Never empty.
  std::span<uint8_t> GetDestination();
  // Records that the first `byte_count` bytes of GetDestination() are written, and returns the
  // frame that they complete, if any. The decoder is unusable after an error.
  Result<std::optional<Frame>> CommitBytes(size_t byte_count);

 private:
  uint32_t max_header_bytes_;
  uint32_t max_payload_bytes_;
  size_t offset_ = 0;  // Within the current frame's encoding.
  FramePrefix prefix_;
  std::string header_;
  Bytes payload_;
};

}  // namespace codedlm::net
