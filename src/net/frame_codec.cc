#include "net/frame_codec.h"

namespace codedlm::net {

void EncodeFramePart(const Frame& frame, size_t offset, std::span<uint8_t> destination) {
  const ByteView payload = ViewPayload(frame);
  const FramePrefix prefix{static_cast<uint32_t>(frame.header.size()),
                           static_cast<uint32_t>(payload.size())};
  for (ByteView part : {ViewBytes(std::span(&prefix, 1)), ViewBytes(frame.header), payload}) {
    const size_t skipped_bytes = std::min(offset, part.size());
    offset -= skipped_bytes;
    part = part.subspan(skipped_bytes, std::min(part.size() - skipped_bytes, destination.size()));
    std::copy(part.begin(), part.end(), destination.data());
    destination = destination.subspan(part.size());
  }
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

Result<std::optional<Frame>> FrameDecoder::ConsumeBytes(ByteView& input) {
  while (!input.empty()) {
    const std::span<uint8_t> destination = GetDestination();
    const size_t byte_count = std::min(input.size(), destination.size());
    std::copy_n(input.data(), byte_count, destination.data());
    input = input.subspan(byte_count);
    offset_ += byte_count;
    if (offset_ == sizeof(prefix_)) {
      if (prefix_.header_bytes > max_header_bytes_ || prefix_.payload_bytes > max_payload_bytes_) {
        return MakeError(
            StatusCode::kResourceExhausted,
            "a frame has {} header bytes and {} payload bytes; the limits are {} and {}",
            prefix_.header_bytes, prefix_.payload_bytes, max_header_bytes_, max_payload_bytes_);
      }
      header_.resize(prefix_.header_bytes);
      payload_.resize(prefix_.payload_bytes);
    }
    if (offset_ < sizeof(prefix_) + header_.size() + payload_.size()) continue;
    offset_ = 0;
    return std::optional(
        Frame{std::exchange(header_, {}), MakeSharedBytes(std::exchange(payload_, {}))});
  }
  return std::optional<Frame>();
}

}  // namespace codedlm::net
