#include "net/frame_codec.h"

#include "kernels/checksum.h"

namespace codedlm::net {
namespace {

// Checksums are chained over chunks of this size, so they do not depend on how the bytes arrived.
constexpr size_t kChecksumChunkBytes = 4096;

}  // namespace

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

ByteView FrameDecoder::GetReceivedPayload() const {
  return ByteView(payload_).first(offset_ - std::min(offset_, sizeof(prefix_) + header_.size()));
}

uint64_t FrameDecoder::ExtendChecksum(size_t begin, size_t end, uint64_t checksum) const {
  for (; begin < end; begin += kChecksumChunkBytes) {
    size_t skipped_bytes = begin;
    size_t remaining_bytes = std::min(kChecksumChunkBytes, end - begin);
    for (ByteView part :
         {ViewBytes(std::span(&prefix_, 1)), ViewBytes(header_), ByteView(payload_)}) {
      const size_t offset = std::min(skipped_bytes, part.size());
      part = part.subspan(offset, std::min(part.size() - offset, remaining_bytes));
      skipped_bytes -= offset;
      remaining_bytes -= part.size();
      if (!part.empty()) checksum = kernels::ComputeChecksum(part, checksum);
    }
  }
  return checksum;
}

void FrameDecoder::ProtectReceivedBytes() {
  if (offset_ == protected_byte_count_) return;
  // The last chunk is summed again with its new bytes, which must not hide an earlier flip.
  const size_t begin = protected_byte_count_ / kChecksumChunkBytes * kChecksumChunkBytes;
  is_damaged_ |= protected_byte_count_ > 0 &&
                 ExtendChecksum(begin, protected_byte_count_, whole_chunks_checksum_) != checksum_;
  const size_t end = offset_ / kChecksumChunkBytes * kChecksumChunkBytes;
  whole_chunks_checksum_ = ExtendChecksum(begin, end, whole_chunks_checksum_);
  checksum_ = ExtendChecksum(end, offset_, whole_chunks_checksum_);
  protected_byte_count_ = offset_;
}

bool FrameDecoder::AreProtectedBytesIntact() const {
  return !is_damaged_ && ExtendChecksum(0, protected_byte_count_, 0) == checksum_;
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
    if (protected_byte_count_ > 0 && !AreProtectedBytesIntact())
      return MakeError(StatusCode::kCorruption, "a frame has changed in memory during its arrival");
    offset_ = protected_byte_count_ = whole_chunks_checksum_ = 0;
    return std::optional(
        Frame{std::exchange(header_, {}), MakeSharedBytes(std::exchange(payload_, {}))});
  }
  return std::optional<Frame>();
}

}  // namespace codedlm::net
