#include "net/frame_codec.h"

namespace codedlm::net {

ByteView EncodeFramePart(const Frame& frame, size_t offset, std::span<uint8_t> scratch) {
  const ByteView payload = ViewPayload(frame);
  const size_t payload_offset = sizeof(FramePrefix) + frame.header.size();
  const size_t size = std::min(scratch.size(), payload_offset + payload.size() - offset);
  if (offset >= payload_offset) return payload.subspan(offset - payload_offset, size);

  const FramePrefix prefix{static_cast<uint32_t>(frame.header.size()),
                           static_cast<uint32_t>(payload.size())};
  size_t copied_bytes = 0;
  for (ByteView part : {ViewBytes(std::span(&prefix, 1)), ViewBytes(frame.header), payload}) {
    const size_t skipped_bytes = std::min(offset, part.size());
    offset -= skipped_bytes;
    part = part.subspan(skipped_bytes, std::min(part.size() - skipped_bytes, size - copied_bytes));
    std::copy(part.begin(), part.end(), scratch.data() + copied_bytes);
    copied_bytes += part.size();
  }
  return scratch.first(size);
}

std::span<uint8_t> FrameDecoder::GetDestination() {
  if (offset_ < sizeof(prefix_)) {
    return std::span(reinterpret_cast<uint8_t*>(&prefix_), sizeof(prefix_)).subspan(offset_);
  }
  const size_t body_offset = offset_ - sizeof(prefix_);
  if (body_offset < header_.size()) {
    return std::span(reinterpret_cast<uint8_t*>(header_.data()), header_.size())
        .subspan(body_offset);
  }
  return std::span(payload_).subspan(body_offset - header_.size());
}

Result<std::optional<Frame>> FrameDecoder::CommitBytes(size_t byte_count) {
  offset_ += byte_count;
  if (offset_ == sizeof(prefix_)) {
    if (prefix_.header_bytes > max_header_bytes_ || prefix_.payload_bytes > max_payload_bytes_) {
      return MakeError(StatusCode::kResourceExhausted,
                       "a frame has {} header bytes and {} payload bytes; the limits are {} and {}",
                       prefix_.header_bytes, prefix_.payload_bytes, max_header_bytes_,
                       max_payload_bytes_);
    }
    header_.resize(prefix_.header_bytes);
    payload_.resize(prefix_.payload_bytes);
  }
  if (offset_ < sizeof(prefix_) + header_.size() + payload_.size()) return std::optional<Frame>();
  offset_ = 0;
  return std::optional(
      Frame{std::exchange(header_, {}), MakeSharedBytes(std::exchange(payload_, {}))});
}

}  // namespace codedlm::net
